// Shows one untrusted file from a collection. The browser never loads such a file as a document:
//
// Audio, video and images go to the browser's decoders, which run no scripts and may load only the daemon's
// URLs. Text, including HTML and SVG, is displayed as plain text. A PDF is rendered by PDF.js inside
// pdf.html, a sandboxed frame that has no API token and cannot load any URL. TIFF and JPEG 2000 are decoded
// inside picture.html, which is confined likewise.

import { Pdf } from "./book.js";
import { Fetching, useBytes } from "./fetching.js";
import { isScan, Preview, Scan } from "./pictures.js";
import { Recording, stopPlaying } from "./recording.js";
import { html, useLayoutEffect, useMemo, useRef, useState } from "./vendor/preact.js";
import { Notice } from "./widgets.js";
import { decodeText, isRightToLeft, nameOf, size, t } from "./words.js";

const MAX_TEXT_BYTES = 1_000_000; // Only this many bytes of a text file are shown.
const MAX_PRELOADED_BYTES = 2_000_000; // A larger photo is fetched only when it is asked for.
// A picture of the first size has a large preview, if its collection has any. One of the second is never fetched unasked.
const [MIN_PREVIEWED_BYTES, MIN_ANNOUNCED_BYTES] = [1_000_000, 20_000_000];
// What a reader may choose for a file that is not in UTF-8.
const OLD_ENCODINGS = [
  ...[1252, 1250, 1251, 1253, 1254, 1255, 1256, 1257, 1258, 874].map((page) => `windows-${page}`),
  ...["iso-8859-2", "koi8-r", "macintosh", "shift_jis", "euc-kr", "gb18030", "big5"],
];

// Brings the viewer on screen, and gives it the focus unless one of its controls has that.
export function revealViewer() {
  const viewer = document.querySelector("#viewer");
  if (!viewer.contains(document.activeElement)) viewer.focus({ preventScroll: true });
  viewer.scrollIntoView({ block: viewer.getBoundingClientRect().top < 0 ? "start" : "nearest" });
}

// The file viewer. Previous and Next move among `files`, and `address` returns the URL of a file's content.
// `previewOf` is given if the collection has previews, and `isHere` if its files are on this computer.
// `isDescribed` says that the collection's description has arrived, which pushes the viewer down.
export function Viewer({ link, file, files, address, previewOf, isHere, waiting, isDescribed, onTurn: onTurned, onClose, caption, children }) {
  const [attempt, setAttempt] = useState(0);
  const [step, setStep] = useState(1);
  const [zoomed, setZoomed] = useState(false);
  const ref = useRef();
  const alike = files.filter(({ media }) => media === file.media);
  const at = alike.indexOf(file);
  // A recording also turns by itself, while its listener may be busy elsewhere on the page.
  const turnedTo = useRef();
  const onTurn = (other) => onTurned((turnedTo.current = other));
  useLayoutEffect(() => {
    if (turnedTo.current?.index !== file.index) revealViewer();
    turnedTo.current = null;
  }, [file.index, isDescribed]);
  const [wanted, setWanted] = useState(); // The index of the large picture whose original has been asked for.
  const isSlow = file.media === "image" && !isHere && file.size >= (previewOf ? MIN_PREVIEWED_BYTES : MIN_ANNOUNCED_BYTES);
  const Stage = isSlow && wanted !== file.index ? Preview : isScan(file) ? Scan : (VIEWERS_BY_MEDIA[file.media] ?? Unknown);
  function close() {
    if (Stage === Recording) stopPlaying();
    onClose();
  }
  function turn(by) {
    if (!alike[at + by]) return;
    setStep(by);
    onTurn(alike[at + by]);
  }
  function onKeyDown({ key, altKey }) {
    if (key === "Escape") close();
    if (file.media === "image" && !zoomed && !altKey && key in ARROW_KEY_STEPS) turn(ARROW_KEY_STEPS[key] * (isRightToLeft() ? -1 : 1));
  }
  const failure = html`<${Notice} bad><p>${t(waiting?.stage === "monthly limit" ? "viewer.limit" : "viewer.failed")}</p><button onClick=${() => setAttempt(attempt + 1)}>${t("common.retry")}</button><//>`;
  return html`
    <section ref=${ref} id="viewer" class="panel stack" tabindex="-1" aria-label=${file.path} onKeyDown=${onKeyDown}>
      <div class="actions">
        <h2 class="grow" dir="auto">${file.about?.title ?? nameOf(file)}</h2>
        <button key="close" onClick=${close}>${t("common.close")}</button>
      </div>
      <div class="actions">
        ${file.media && at >= 0 && alike.length > 1 && html`
          <button aria-disabled=${at === 0} onClick=${() => turn(-1)}>${t("viewer.previous")}</button>
          <button aria-disabled=${at === alike.length - 1} onClick=${() => turn(1)}>${t("viewer.next")}</button>
          <small role="status">${t("viewer.position", { number: at + 1, count: alike.length })}</small>`}
        <span class="grow"></span>
        ${file.media === "image" && html`
          <button onClick=${() => setZoomed(!zoomed)}>${t(zoomed ? "viewer.fit" : "viewer.zoom")}</button>`}
        ${["image", "pdf"].includes(file.media) && document.fullscreenEnabled && html`
          <button onClick=${() => (document.fullscreenElement ? document.exitFullscreen() : ref.current.requestFullscreen())}>${t("viewer.fullScreen")}</button>`}
        ${children}
      </div>
      <div id="stage" class="stack" data-media=${file.media}>
        <${Stage} key=${`${attempt} ${Stage === Photo || file.index}`} file=${file} ahead=${alike[at + step]} zoomed=${zoomed}
          previewOf=${previewOf} onOriginal=${() => setWanted(file.index)}
          link=${link} files=${files} address=${address} failure=${failure} waiting=${waiting} onTurn=${onTurn} onClose=${close} />
      </div>
      ${caption}
    </section>`;
}

// An image that stops loading when it is removed. Otherwise the browser would keep loading it, and the daemon
// would keep fetching its pieces.
function Picture({ onGone, ...attributes }) {
  const ref = useRef();
  useLayoutEffect(() => {
    const element = ref.current;
    return () => (element.removeAttribute("src"), onGone());
  }, []);
  return html`<img ref=${ref} ...${attributes} />`;
}

// Shows a photo, and preloads the next one in a hidden element, because the browser is forbidden to cache
// content. Preloading starts only after the visible photo has arrived, so that the two do not compete for
// bandwidth.
function Photo({ file, ahead, zoomed, address, previewOf, failure, waiting }) {
  const states = useRef(new Map()).current; // The loading state of each photo: "ready" or "failed".
  const [, redraw] = useState();
  const mark = (one, state) => ({ target }) => target.isConnected && (states.set(one, state), redraw({}));
  const photos = [file, states.has(file) && ahead?.size <= (previewOf ? MIN_PREVIEWED_BYTES - 1 : MAX_PRELOADED_BYTES) && ahead].filter(Boolean);
  return html`
    <div class="mount ${zoomed ? "zoomed" : ""}" tabindex=${zoomed ? 0 : null}>
      ${photos.map((one) => html`
        <${Picture} key=${one.index} src=${address(one)} alt=${one.path} hidden=${one !== file || states.get(one) === "failed"}
          onload=${mark(one, "ready")} onerror=${mark(one, "failed")} onGone=${() => states.delete(one)} />`)}
      ${!states.has(file) && html`<${Fetching} key=${`wait ${file.index}`} waiting=${waiting} />`}
    </div>
    ${states.get(file) === "failed" && failure}`;
}

function Text({ file, address, failure, waiting }) {
  const { bytes, failed } = useBytes(address(file), Math.min(file.size, MAX_TEXT_BYTES));
  const [encoding, setEncoding] = useState(OLD_ENCODINGS[0]);
  const text = useMemo(() => bytes && decodeText(bytes, file.size > MAX_TEXT_BYTES), [bytes]);
  if (!bytes) return failed ? failure : html`<${Fetching} waiting=${waiting} />`;
  return html`
    ${text === null && html`
      <label class="field">
        <span>${t("viewer.encoding")}</span>
        <select value=${encoding} onChange=${({ target }) => setEncoding(target.value)}>
          ${OLD_ENCODINGS.map((one) => html`<option key=${one} value=${one}>${one}</option>`)}
        </select>
      </label>`}
    <pre tabindex="0" role="document" dir="auto">${text ?? new TextDecoder(encoding).decode(bytes)}</pre>
    ${file.size > MAX_TEXT_BYTES && html`<small>${t("viewer.cut", { size: size(MAX_TEXT_BYTES) })}</small>`}`;
}

const Unknown = () => html`<p>${t("viewer.unknown")}</p>`;

const ARROW_KEY_STEPS = { ArrowLeft: -1, ArrowRight: 1 };
const VIEWERS_BY_MEDIA = { audio: Recording, video: Recording, image: Photo, text: Text, pdf: Pdf };
