// Thumbnails, and the scans that browsers cannot read: TIFF and JPEG 2000. All are decoded inside picture.html.

import { call } from "./api.js";
import { fetchBytes, Fetching, fetchLibraries, useBytes } from "./fetching.js";
import { keepPlace, placeIn } from "./navigation.js";
import { html, useEffect, useLayoutEffect, useRef, useState } from "./vendor/preact.js";
import { Icon, Notice } from "./widgets.js";
import { size, t } from "./words.js";

const LIBRARIES = ["sandboxed/tiff.js", "vendor/utif.js", "vendor/pako.js", "vendor/pdf.images.js", "vendor/openjpeg.wasm", "vendor/jbig2.wasm"];
const MAX_SCAN_BYTES = 500_000_000; // A scan is decoded in memory. A larger one must be downloaded.
// The most pixels on the longer side. Phones refuse a canvas that is larger than a scan's.
const [SCAN_SIDE, THUMBNAIL_SIDE] = [4096, 240];
const MAX_KEPT_THUMBNAILS = 300; // The oldest is made again if it comes back on screen.
const SETTLE_MS = 300; // A picture that is scrolled past more quickly than this is not fetched.

export const isScan = ({ path }) => /\.(tiff?|jp2|j2k|jpf|jpx)$/i.test(path);

let decoder; // Resolves to the frame's window, once a picture has needed it.

// Resolves to the `pixels` of one of a picture's `pages`, at most `side` wide and high. There are none if the page is
// damaged, or `isUnsupported`.
async function decode(bytes, side, page, signal) {
  decoder ??= new Promise((resolve) => {
    const frame = Object.assign(document.createElement("iframe"), { sandbox: "allow-scripts", src: "picture.html", hidden: true });
    frame.onload = () => resolve(frame.contentWindow);
    document.documentElement.append(frame);
  });
  const [frame, files] = await Promise.all([decoder, fetchLibraries(LIBRARIES)]);
  signal.throwIfAborted();
  const { port1, port2 } = new MessageChannel();
  frame.postMessage({ picture: new Blob([bytes]), side, page, files }, "*", [port2]);
  signal.addEventListener("abort", () => port1.postMessage(null));
  const { data } = await new Promise((resolve) => (port1.onmessage = resolve));
  port1.close();
  return { pixels: data?.pixels instanceof ImageData && data.pixels, pages: Number(data?.pages), isUnsupported: Boolean(data?.isUnsupported), page };
}

function Pixels({ pixels, ...attributes }) {
  const ref = useRef();
  useLayoutEffect(() => ref.current.getContext("2d").putImageData(pixels, 0, 0), [pixels]);
  return html`<canvas ref=${ref} width=${pixels.width} height=${pixels.height} ...${attributes}></canvas>`;
}

export const Scan = (props) => (props.file.size > MAX_SCAN_BYTES ? html`<p>${t("viewer.tooLarge")}</p>` : html`<${DecodedScan} ...${props} />`);

function DecodedScan({ link, file, zoomed, address, failure, waiting }) {
  const { bytes, received, failed } = useBytes(address(file), file.size);
  const [page, setPage] = useState((placeIn(link, file) || 1) - 1);
  const [shown, setShown] = useState({});
  useEffect(() => {
    const control = new AbortController();
    const fail = () => control.signal.aborted || setShown(({ pages }) => ({ pages, page }));
    // A link may name a page that this edition of the file lacks.
    const show = (decoded) => control.signal.aborted || (page > 0 && page >= decoded.pages ? setPage(Math.max(0, decoded.pages - 1)) : setShown(decoded));
    if (bytes) decode(bytes, SCAN_SIDE, page, control.signal).then(show, fail);
    return () => control.abort();
  }, [bytes, page]);
  useLayoutEffect(() => void (shown.pages > 1 && keepPlace(link, file, page + 1)), [page, shown.pages]);
  function turn(to, label) {
    const exists = to >= 0 && to < shown.pages;
    return html`<button aria-disabled=${!exists} onClick=${() => exists && setPage(to)}>${label}</button>`;
  }
  const refusal = shown.isUnsupported ? html`<${Notice}>${t("viewer.unsupportedTiff")}<//>` : failure;
  const progress = bytes ? t("common.working") : t("viewer.fetched", { received: size(received ?? 0), size: size(file.size) });
  return html`
    ${shown.pages > 1 && html`
      <div class="actions">
        ${turn(page - 1, t("book.previous"))} ${turn(page + 1, t("book.next"))}
        <small>${t("book.position", { number: page + 1, count: shown.pages })}</small>
      </div>`}
    ${failed || (shown.page === page && !shown.pixels) ? refusal : html`
      <div key="mount" class="mount ${zoomed ? "zoomed" : ""}" tabindex=${zoomed ? 0 : null}>
        ${shown.pixels && html`<${Pixels} pixels=${shown.pixels} role="img" aria-label=${file.path} />`}
        ${shown.page !== page && html`<${Fetching} waiting=${!bytes && waiting}>${progress}<//>`}
      </div>`}`;
}

// Stands in for a picture that is slow to fetch, until the reader asks for the original.
export function Preview({ file, zoomed, previewOf, waiting, onOriginal }) {
  // It is asked for once. A query would be repeated, at its full size, after every action.
  const [source, setSource] = useState();
  useEffect(() => void (previewOf && call("picture", previewOf(file, "large")).then(setSource, () => setSource(null))), [Boolean(previewOf)]);
  const isComing = previewOf && source === undefined;
  return html`
    <div class="actions">
      <small class="grow">${t(isComing || source ? (isScan(file) ? "viewer.previewOfScan" : "viewer.preview") : "viewer.noPreview")}</small>
      <button id="original" onClick=${onOriginal}>${t("viewer.original", { size: size(file.size) })}</button>
    </div>
    ${(isComing || source) && html`
      <div class="mount ${zoomed ? "zoomed" : ""}" tabindex=${zoomed ? 0 : null}>
        ${source ? html`<img src=${source} alt=${file.path} />` : html`<${Fetching} waiting=${waiting} />`}
      </div>`}`;
}

const thumbnails = new Map(); // Their pixels by address, oldest first.
// The thumbnails that are on screen and not yet made. Few are fetched at once, so that the viewer still gets
// some of the browser's six connections.
const queue = new Set();
let freeConnections = 3;

async function makeThumbnails() {
  const [make] = queue;
  if (!make || !freeConnections) return;
  queue.delete(make);
  freeConnections--;
  await make();
  freeConnections++;
  makeThumbnails();
}

async function pixelsOf(source) {
  const image = Object.assign(new Image(), { src: source });
  await image.decode();
  const canvas = Object.assign(document.createElement("canvas"), { width: image.width, height: image.height }).getContext("2d");
  canvas.drawImage(image, 0, 0);
  return { pixels: canvas.getImageData(0, 0, image.width, image.height) };
}

// A thumbnail is fetched only while it is on screen. Unless its publisher has made one, which `previewOf` asks for, it
// costs the whole file, and so is made only if that `isAllowed`.
export function Thumbnail({ file, address, previewOf, isAllowed }) {
  const [pixels, setPixels] = useState(thumbnails.get(address));
  const ref = useRef();
  useEffect(() => {
    const mayFetch = isAllowed && file.size <= MAX_SCAN_BYTES;
    if (pixels || !(mayFetch || previewOf)) return;
    let control, timer;
    async function make() {
      const { signal } = (control = new AbortController());
      const ofOriginal = () => mayFetch && fetchBytes(address, 0, file.size, signal).then((bytes) => decode(bytes, THUMBNAIL_SIDE, 0, signal));
      const preview = previewOf && (await call("picture", previewOf(file, "thumbnail")).catch(() => null));
      const made = await Promise.resolve(preview ? pixelsOf(preview) : ofOriginal()).catch(() => null);
      if (!made?.pixels) return;
      thumbnails.set(address, made.pixels);
      if (thumbnails.size > MAX_KEPT_THUMBNAILS) thumbnails.delete(thumbnails.keys().next().value);
      setPixels(made.pixels);
    }
    const cancel = () => (clearTimeout(timer), queue.delete(make), control?.abort());
    const watcher = new IntersectionObserver((entries) => {
      cancel();
      if (entries.at(-1).isIntersecting) timer = setTimeout(() => (queue.add(make), makeThumbnails()), SETTLE_MS);
    });
    watcher.observe(ref.current);
    return () => (watcher.disconnect(), cancel());
  }, [isAllowed, Boolean(previewOf), pixels]);
  return html`<span ref=${ref} class="thumbnail">${pixels ? html`<${Pixels} pixels=${pixels} />` : html`<${Icon} name="image" />`}</span>`;
}
