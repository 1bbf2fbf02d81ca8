// Shows one untrusted file from a collection. The browser never loads such a file as a document:
//
// Audio, video and images go to the browser's decoders, which run no scripts and may load only the daemon's
// URLs. Text, including HTML and SVG, is displayed as plain text. A PDF is rendered by PDF.js inside
// pdf.html, a sandboxed frame that has no API token and cannot load any URL.

import { html, useEffect, useLayoutEffect, useMemo, useRef, useState } from "./vendor/preact.js";
import { Busy, Notice } from "./widgets.js";
import { decodeText, LANGUAGE, size, t, waitingFor } from "./words.js";

const MAX_TEXT_BYTES = 1_000_000; // Only this many bytes of a text file are shown.
// What a reader may choose for a file that is not in UTF-8.
const OLD_ENCODINGS = [
  ...[1252, 1250, 1251, 1253, 1254, 1255, 1256, 1257, 1258, 874].map((page) => `windows-${page}`),
  ...["iso-8859-2", "koi8-r", "macintosh", "shift_jis", "euc-kr", "gb18030", "big5"],
];
// The largest PDF that can be previewed, since it is held in memory. A larger one must be downloaded.
const MAX_PDF_BYTES = 300_000_000;
const PDF_TOOLS = ["pdf.js", "pdf.worker.js", "jbig2.wasm", "openjpeg.wasm"];
// The reason for a delay is shown only after this long, because shorter waits are normal.
const EXPLAIN_AFTER_MS = 15_000;

// The file viewer. Previous and Next move among `files`, and `address` returns the URL of a file's content.
export function Viewer({ file, files, address, waiting, onTurn, onClose, children }) {
  const [attempt, setAttempt] = useState(0);
  const [step, setStep] = useState(1);
  const [zoomed, setZoomed] = useState(false);
  const ref = useRef();
  const alike = files.filter(({ media }) => media === file.media);
  const at = alike.indexOf(file);
  useLayoutEffect(() => {
    ref.current.focus({ preventScroll: true });
    ref.current.scrollIntoView({ block: "nearest" });
  }, [file.media]);
  function turn(by) {
    if (!alike[at + by]) return;
    setStep(by);
    onTurn(alike[at + by]);
  }
  function onKeyDown({ key, altKey }) {
    if (key === "Escape") onClose();
    if (file.media === "image" && !zoomed && !altKey && key in ARROW_KEY_STEPS) turn(ARROW_KEY_STEPS[key]);
  }
  const Stage = VIEWERS_BY_MEDIA[file.media] ?? Unknown;
  const failure = html`<${Notice} bad><p>${t("viewer.failed")}</p><button onClick=${() => setAttempt(attempt + 1)}>${t("common.retry")}</button><//>`;
  return html`
    <section ref=${ref} id="viewer" class="panel stack" tabindex="-1" aria-label=${file.path} onKeyDown=${onKeyDown}>
      <div class="actions">
        <h2 class="grow" dir="auto">${file.path.split("/").pop()}</h2>
        <button key="close" onClick=${onClose}>${t("common.close")}</button>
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
        <${Stage} key=${`${attempt} ${file.media === "image" || file.index}`} file=${file} ahead=${alike[at + step]} zoomed=${zoomed}
          address=${address} failure=${failure} waiting=${waiting} />
      </div>
    </section>`;
}

function Fetching({ waiting, children = t("viewer.fetching") }) {
  const [isLong, setLong] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setLong(true), EXPLAIN_AFTER_MS);
    return () => clearTimeout(timer);
  }, [children]);
  return html`<${Busy}>${children} ${isLong && waiting && waitingFor(waiting)}<//>`;
}

// A media element that stops loading when it is removed. Otherwise the browser would keep loading it, and the
// daemon would keep prioritising its pieces.
function Media({ as, onGone, ...attributes }) {
  const ref = useRef();
  useLayoutEffect(() => {
    const element = ref.current;
    return () => {
      element.removeAttribute("src");
      element.load?.();
      onGone?.();
    };
  }, []);
  return html`<${as} ref=${ref} ...${attributes} />`;
}

function Recording({ file, address, failure, waiting }) {
  const [state, setState] = useState("fetching");
  return html`
    <${Media} as=${file.media} src=${address(file)} controls autoplay aria-label=${file.path} onwaiting=${() => setState("fetching")}
      oncanplay=${() => setState("ready")} onerror=${() => setState("failed")} />
    ${state === "fetching" && html`<${Fetching} waiting=${waiting} />`} ${state === "failed" && failure}`;
}

// Shows a photo, and preloads the next one in a hidden element, because the browser is forbidden to cache
// content. Preloading starts only after the visible photo has arrived, so that the two do not compete for
// bandwidth.
function Photo({ file, ahead, zoomed, address, failure, waiting }) {
  const states = useRef(new Map()).current; // The loading state of each photo: "ready" or "failed".
  const [, redraw] = useState();
  const mark = (one, state) => ({ target }) => target.isConnected && (states.set(one, state), redraw({}));
  const photos = [file, states.has(file) && ahead].filter(Boolean);
  return html`
    <div class="mount ${zoomed ? "zoomed" : ""}" tabindex=${zoomed ? 0 : null}>
      ${photos.map((one) => html`
        <${Media} key=${one.index} as="img" src=${address(one)} alt=${one.path} hidden=${one !== file || states.get(one) === "failed"}
          onload=${mark(one, "ready")} onerror=${mark(one, "failed")} onGone=${() => states.delete(one)} />`)}
      ${!states.has(file) && html`<${Fetching} key=${`wait ${file.index}`} waiting=${waiting} />`}
    </div>
    ${states.get(file) === "failed" && failure}`;
}

// Fetches the first `length` bytes at a URL. Returns the count `received` so far, and finally either `bytes`
// or `failed`.
function useBytes(address, length) {
  const [state, setState] = useState({ received: 0 });
  useEffect(() => {
    const control = new AbortController();
    async function read() {
      const bytes = new Uint8Array(length);
      if (length === 0) return bytes;
      const response = await fetch(address, { headers: { Range: `bytes=0-${length - 1}` }, signal: control.signal });
      if (!response.ok) throw new Error(response.statusText);
      const reader = response.body.getReader();
      for (let received = 0; received < length; setState({ received })) {
        const { value } = await reader.read();
        bytes.set(value, received);
        received += value.length;
      }
      return bytes;
    }
    read().then((bytes) => setState({ bytes }), () => control.signal.aborted || setState({ failed: true }));
    return () => control.abort();
  }, [address]);
  return state;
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

function Pdf({ file, address, failure, waiting }) {
  const { bytes, received, failed } = useBytes(address(file), file.size > MAX_PDF_BYTES ? 0 : file.size);
  if (file.size > MAX_PDF_BYTES) return html`<p>${t("viewer.tooLarge")}</p>`;
  if (bytes) return html`<${PdfFrame} bytes=${bytes} title=${file.path} failure=${failure} />`;
  const progress = t("viewer.fetched", { received: size(received ?? 0), size: size(file.size) });
  return failed ? failure : html`<${Fetching} waiting=${waiting}>${progress}<//>`;
}

function PdfFrame({ bytes, title, failure }) {
  const [{ pages, failed }, setNews] = useState({});
  const ref = useRef();
  useLayoutEffect(() => {
    const fetchTool = async (name) => [name, await (await fetch(`vendor/${name}`)).blob()];
    const tools = Promise.all(PDF_TOOLS.map(fetchTool)).then(Object.fromEntries);
    let sent = false;
    async function onMessage({ source, data }) {
      if (source !== ref.current.contentWindow) return;
      if (sent) return setNews((old) => ({ pages: Number(data.pages) || old.pages, failed: Boolean(data.failed) }));
      sent = true;
      source.postMessage({ data: bytes, files: await tools, language: LANGUAGE }, "*", [bytes.buffer]);
    }
    addEventListener("message", onMessage);
    return () => removeEventListener("message", onMessage);
  }, []);
  return html`
    <iframe ref=${ref} sandbox="allow-scripts" src="pdf.html" title=${title} hidden=${failed && !pages}></iframe>
    ${failed ? failure : pages && html`<small>${t("viewer.pages", { count: pages })}</small>`}`;
}

const Unknown = () => html`<p>${t("viewer.unknown")}</p>`;

const ARROW_KEY_STEPS = { ArrowLeft: -1, ArrowRight: 1 };
const VIEWERS_BY_MEDIA = { audio: Recording, video: Recording, image: Photo, text: Text, pdf: Pdf };
