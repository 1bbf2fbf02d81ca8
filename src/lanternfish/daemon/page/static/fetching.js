// How the viewers fetch a file's bytes and their own libraries, and what they show meanwhile.

import { html, useEffect, useState } from "./vendor/preact.js";
import { Busy } from "./widgets.js";
import { nameOf, t, waitingFor } from "./words.js";

// The reason for a delay is shown only after this long, because shorter waits are normal.
const EXPLAIN_AFTER_MS = 15_000;

export function Fetching({ waiting, children = t("viewer.fetching") }) {
  const [isLong, setLong] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setLong(true), EXPLAIN_AFTER_MS);
    return () => clearTimeout(timer);
  }, [children]);
  return html`<${Busy}>${children} ${isLong && waiting && waitingFor(waiting)}<//>`;
}

// Resolves to the bytes at a URL from `begin` up to `end`, and rejects unless all of them arrive.
export async function fetchBytes(address, begin, end, signal, onProgress) {
  const bytes = new Uint8Array(end - begin);
  if (begin === end) return bytes;
  const response = await fetch(address, { headers: { Range: `bytes=${begin}-${end - 1}` }, signal });
  if (response.status !== 206) throw new Error(response.statusText);
  const reader = response.body.getReader();
  for (let received = 0; received < bytes.length; onProgress?.(received)) {
    const { value } = await reader.read();
    bytes.set(value, received);
    received += value.length;
  }
  return bytes;
}

// Fetches the first `length` bytes at a URL. Returns the count `received` so far, and finally either `bytes`
// or `failed`.
export function useBytes(address, length) {
  const [state, setState] = useState({ received: 0 });
  useEffect(() => {
    const control = new AbortController();
    fetchBytes(address, 0, length, control.signal, (received) => setState({ received }))
      .then((bytes) => setState({ bytes }), () => control.signal.aborted || setState({ failed: true }));
    return () => control.abort();
  }, [address]);
  return state;
}

const libraries = {};

// Resolves to some of the page's own files, by their names. A sandboxed frame cannot load them itself.
export async function fetchLibraries(paths) {
  async function one(path) {
    if (!libraries[path]) {
      const response = await fetch(path);
      if (!response.ok) throw new Error(response.statusText);
      libraries[path] = await response.blob();
    }
    return [nameOf({ path }), libraries[path]];
  }
  return Object.fromEntries(await Promise.all(paths.map(one)));
}
