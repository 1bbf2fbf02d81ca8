// Client-side routing, with support for the browser's Back and Forward buttons.
//
// The route is stored in the history entry's state, and the URL is always "/". Browsers record URLs and may
// sync them to an online account, so a URL must not reveal what the user read or searched for.

import { useState } from "./vendor/preact.js";

const HOME = { page: "library" };

let onMove = () => {};

export const currentRoute = () => history.state ?? HOME;

export function go(there) {
  history.pushState(there, "", "/");
  onMove();
}

// Changes the current route without adding a history entry, as when typing a search or moving to the next
// photo.
export function updateRoute(changes) {
  history.replaceState({ ...currentRoute(), ...changes }, "", "/");
  onMove();
}

export function open(there) {
  go(there);
  scrollTo(0, 0);
  document.querySelector("main").focus({ preventScroll: true });
}

// Moves the API token from the URL's fragment into session storage. Browsers never send the fragment to a
// server, and removing it keeps the token off the screen and out of bookmarks. A clicked link may follow the
// token, after an &.
function takeToken() {
  if (!location.hash) return;
  const [token, link] = location.hash.slice(1).split("&");
  sessionStorage.setItem("token", token);
  history.replaceState(link ? { page: "link", link } : HOME, "", "/");
}

export function watchRoute(listener) {
  onMove = listener;
  onpopstate = () => (takeToken(), onMove());
  takeToken();
}

const kept = new Map();

// Like `useState`, but the value survives navigation to another page. Each `name` keeps one value, which is
// reset when its `subject` changes.
export function useRetainedState(name, subject, initial) {
  const [, redraw] = useState();
  if (!kept.has(name) || kept.get(name).subject !== subject) kept.set(name, { subject, value: initial });
  const slot = kept.get(name);
  const set = (value) => {
    slot.value = typeof value === "function" ? value(slot.value) : value;
    redraw({});
  };
  return [slot.value, set];
}
