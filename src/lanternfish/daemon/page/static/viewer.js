// Shows one of a stranger's files. None of them is ever given to the browser as a document:
//
// - Recordings and photos go to the browser's own decoders, which run nothing and may load only the daemon's addresses.
// - Text, including HTML and SVG, is set as plain text.
// - A PDF is drawn by PDF.js inside pdf.html, a sandboxed frame that has no token and can load no address.

import { html, useEffect, useLayoutEffect, useMemo, useRef, useState } from "./vendor/preact.js";
import { Busy, Notice } from "./widgets.js";
import { decodeText, LANGUAGE, size, t, waitingFor } from "./words.js";

const MAX_TEXT = 1_000_000; // bytes; only the beginning of a longer file is shown
const MAX_PDF = 300_000_000; // bytes, all held in memory; a larger one must be downloaded
const PDF_TOOLS = ["pdf.js", "pdf.worker.js", "jbig2.wasm", "openjpeg.wasm"];
const EXPLAIN_AFTER_MS = 15_000; // a shorter wait is ordinary, and needs no reason

// `files` are those among which Previous and Next move. `address` gives a file's content.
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
    if (file.media === "image" && !zoomed && !altKey && key in STEPS) turn(STEPS[key]);
  }
  const Stage = STAGES[file.media] ?? Unknown;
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

// An element that is only removed goes on loading, and the daemon would go on hurrying for its pieces.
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

// The browser may not cache content, so the next photo loads in a hidden element that is later shown. It begins
// only once the photo on the screen has arrived, or the two would compete.
function Photo({ file, ahead, zoomed, address, failure, waiting }) {
  const states = useRef(new Map()).current; // "ready" or "failed", by file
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

// Reads the first `length` bytes at an address. Returns how many have been `received`, and then `bytes` or `failed`.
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
  const { bytes, failed } = useBytes(address(file), Math.min(file.size, MAX_TEXT));
  const text = useMemo(() => bytes && decodeText(bytes, file.size > MAX_TEXT), [bytes]);
  if (!bytes) return failed ? failure : html`<${Fetching} waiting=${waiting} />`;
  return html`
    <pre tabindex="0" role="document" dir="auto">${text}</pre>
    ${file.size > MAX_TEXT && html`<small>${t("viewer.cut", { size: size(MAX_TEXT) })}</small>`}`;
}

function Pdf({ file, address, failure, waiting }) {
  const { bytes, received, failed } = useBytes(address(file), file.size > MAX_PDF ? 0 : file.size);
  if (file.size > MAX_PDF) return html`<p>${t("viewer.tooLarge")}</p>`;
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
    async function hear({ source, data }) {
      if (source !== ref.current.contentWindow) return;
      if (sent) return setNews((old) => ({ pages: Number(data.pages) || old.pages, failed: Boolean(data.failed) }));
      sent = true;
      source.postMessage({ data: bytes, files: await tools, language: LANGUAGE }, "*", [bytes.buffer]);
    }
    addEventListener("message", hear);
    return () => removeEventListener("message", hear);
  }, []);
  return html`
    <iframe ref=${ref} sandbox="allow-scripts" src="pdf.html" title=${title} hidden=${failed && !pages}></iframe>
    ${failed ? failure : pages && html`<small>${t("viewer.pages", { count: pages })}</small>`}`;
}

const Unknown = () => html`<p>${t("viewer.unknown")}</p>`;

const STEPS = { ArrowLeft: -1, ArrowRight: 1 };
const STAGES = { audio: Recording, video: Recording, image: Photo, text: Text, pdf: Pdf };
