// The controls of the PDF reader. They command pdf.html, and fetch the ranges of the file that it asks for.
//
// The frame handles a stranger's file, so only numbers are taken from it, and it is given nothing else but PDF.js's own files.

import { fetchBytes, Fetching, fetchLibraries } from "./fetching.js";
import { keepPlace, placeIn } from "./navigation.js";
import { html, useLayoutEffect, useRef, useState } from "./vendor/preact.js";
import { Notice } from "./widgets.js";
import { LANGUAGE, plainDigits, size, t } from "./words.js";

const MAX_PDF_BYTES = 1_000_000_000; // PDF.js reserves memory for the whole file. A larger one must be downloaded.
const LIBRARIES = ["vendor/pdf.js", "vendor/pdf.worker.js", "sandboxed/ranges.js"];
// The frame asks for these when a document needs them: decoders of scans, fonts of symbols, and East Asian character maps.
const OPTIONAL_LIBRARY = /^vendor\/(\w+\.(wasm|pfb)|cmaps\/[\w-]+\.bcmap)$/;
const ZOOMS = [50, 75, 100, 150, 200, 300, 400]; // A page's width, as a percentage of the frame's.
const GATHER_RANGES_MS = 30; // Adjacent ranges that are asked for within this time are fetched together.

export function Pdf(props) {
  // PDF.js keeps the pages that it has found, so the document is opened afresh to prove their numbers.
  const [provesEveryNumber, setProvesEveryNumber] = useState(false);
  if (props.file.size > MAX_PDF_BYTES) return html`<p>${t("viewer.tooLarge")}</p>`;
  return html`<${Book} key=${String(provesEveryNumber)} ...${props} provesEveryNumber=${provesEveryNumber} onProve=${() => setProvesEveryNumber(true)} />`;
}

// Returns a function that takes a range, and later passes runs of adjacent ranges to `onRun`.
function gatherRanges(onRun) {
  const asked = [];
  function flush() {
    const runs = [];
    for (const range of asked.splice(0).sort((a, b) => a.begin - b.begin)) {
      runs.at(-1)?.at(-1).end === range.begin ? runs.at(-1).push(range) : runs.push([range]);
    }
    runs.forEach(onRun);
  }
  return (range) => asked.push(range) === 1 && setTimeout(flush, GATHER_RANGES_MS);
}

function Book({ link, file, address, failure, waiting, onClose, provesEveryNumber, onProve }) {
  const [{ pages, page, failed, locked, busy, searching, found, unproved }, setNews] = useState({ busy: 1 });
  const [zoom, setZoom] = useState(ZOOMS.indexOf(100));
  const [typed, setTyped] = useState(null);
  const [frame, words, box] = [useRef(), useRef(), useRef()];
  const command = (message) => frame.current?.contentWindow.postMessage(message, "*");
  const focusDocument = () => setTimeout(() => frame.current?.focus()); // Firefox ignores this while it handles a key.
  const zoomBy = (step) => setZoom((old) => (ZOOMS[old + step] ? old + step : old));
  useLayoutEffect(() => pages && command({ zoom: ZOOMS[zoom] }), [zoom]);
  useLayoutEffect(() => {
    if (pages && document.activeElement.matches("body, #viewer, #files *")) frame.current.focus({ preventScroll: true });
  }, [pages]);
  // A new number in the box loses the selection, and what is typed next would be added to it.
  useLayoutEffect(() => void (typed === null && document.activeElement === box.current && box.current.select()), [page]);
  useLayoutEffect(() => {
    const control = new AbortController();
    const note = (news) => setNews((old) => ({ ...old, ...news }));
    const fail = () => control.signal.aborted || note({ failed: 1 });
    const ask = gatherRanges((run) => {
      const from = run[0].begin;
      const deliver = (bytes) => run.forEach(({ begin, end }) => command({ range: { begin, bytes: bytes.slice(begin - from, end - from) } }));
      fetchBytes(address(file), from, run.at(-1).end, control.signal).then(deliver, fail);
    });
    const shortcuts = new Map([["Escape", onClose], ["+", () => zoomBy(1)], ["-", () => zoomBy(-1)], ["/", () => words.current?.select()]]);
    function onMessage({ source, data }) {
      if (source !== frame.current.contentWindow) return;
      const opening = { length: file.size, page: placeIn(link, file) ?? 1, language: LANGUAGE, provesEveryNumber };
      if (data.ready) fetchLibraries(LIBRARIES).then((files) => command({ open: { ...opening, files } }), fail);
      if (typeof data.needs === "string") {
        const fetched = OPTIONAL_LIBRARY.test(data.needs) ? fetchLibraries([data.needs]) : Promise.reject();
        fetched.then((files) => command({ supply: files }), fail);
      }
      if (data.begin >= 0 && data.begin < data.end && data.end <= file.size) ask({ begin: Number(data.begin), end: Number(data.end) });
      if (data.page) keepPlace(link, file, Number(data.page));
      if (document.activeElement === frame.current) shortcuts.get(data.key)?.();
      for (const name of ["pages", "page", "failed", "locked", "busy", "searching", "found", "unproved"]) if (name in data) note({ [name]: Number(data[name]) });
    }
    addEventListener("message", onMessage);
    return () => (control.abort(), removeEventListener("message", onMessage));
  }, []);
  function goToTyped(event) {
    event.preventDefault();
    const number = Number(plainDigits(typed ?? "").replace(/[\s,.'’\u066c](?=\d{3})/g, "")); // Thousands may be set apart.
    if (number) command({ go: number });
    setTyped(null);
    if (event.type === "submit") focusDocument();
  }
  const find = (step) => (event) => (event.preventDefault(), command({ find: { words: step ? words.current.value : "", step } }));
  // In a box, Escape leads back to the document, and leaves that open.
  function leaveOnEscape(event) {
    if (event.key !== "Escape") return;
    event.stopPropagation();
    event.preventDefault();
    command({ find: { words: "", step: 0 } });
    focusDocument();
  }
  function outcome() {
    if (searching) return t("book.searching", { number: searching, size: size(file.size) });
    return found > 0 ? t("book.found", { number: found }) : found === 0 && t("book.notFound");
  }
  return html`
    ${pages > 0 && html`
      <div key="controls" class="actions">
        <form class="actions" onSubmit=${goToTyped}>
          <input ref=${box} id="page" inputmode="numeric" autocomplete="off" aria-label=${t("book.page")} value=${typed ?? page}
            onInput=${({ target }) => setTyped(target.value)} onFocus=${({ target }) => target.select()} onBlur=${goToTyped} onKeyDown=${leaveOnEscape} />
          <small>${t("book.of", { count: pages })}</small>
        </form>
        <button aria-label=${t("book.zoomOut")} aria-disabled=${zoom === 0} onClick=${() => zoomBy(-1)}>−</button>
        <small>${t("units.percent", { number: ZOOMS[zoom] })}</small>
        <button aria-label=${t("viewer.zoom")} aria-disabled=${zoom === ZOOMS.length - 1} onClick=${() => zoomBy(1)}>+</button>
        <form class="actions find" role="search" onSubmit=${find(1)}>
          <input ref=${words} type="search" aria-label=${t("book.search")} placeholder=${t("book.search")} autocomplete="off" spellcheck=${false} dir="auto"
            onKeyDown=${leaveOnEscape} />
          <button type="button" aria-label=${t("book.findPrevious")} onClick=${find(-1)}>↑</button>
          <button aria-label=${t("book.findNext")}>↓</button>
        </form>
      </div>`}
    <div key="pages" class="pages" hidden=${failed && !pages}>
      <iframe ref=${frame} sandbox="allow-scripts" src="pdf.html" title=${file.path}></iframe>
      <div class="actions">
        ${busy > 0 && !failed && !searching && html`<${Fetching} waiting=${waiting} />`}
        ${outcome() && html`<small id="found" role="status">${outcome()}</small>`}
        ${searching > 0 && html`<button onClick=${find(0)}>${t("viewer.stop")}</button>`}
        ${unproved > 0 && !searching && html`
          <small id="unproved">${t("book.unproved", { size: size(file.size / 2) })}</small>
          <button onClick=${onProve}>${t("book.prove")}</button>`}
      </div>
    </div>
    ${failed > 0 && (locked ? html`<${Notice}>${t("viewer.locked")}<//>` : failure)}`;
}
