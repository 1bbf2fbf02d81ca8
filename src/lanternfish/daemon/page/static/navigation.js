// Where the person is, which Back and Forward change.
//
// The place is kept in the history entry's state, and the address is always "/". A browser records addresses and
// may copy them to an online account, so an address must not say what was read or searched for.

import { useState } from "./vendor/preact.js";

const HOME = { page: "library" };

let onMove = () => {};

export const place = () => history.state ?? HOME;

export function go(there) {
  history.pushState(there, "", "/");
  onMove();
}

// Changes the place without adding a step for Back, as when typing a search or turning to the next photo.
export function amend(changes) {
  history.replaceState({ ...place(), ...changes }, "", "/");
  onMove();
}

export function open(there) {
  go(there);
  scrollTo(0, 0);
  document.querySelector("main").focus({ preventScroll: true });
}

// The token comes after the # of the address, which browsers never send anywhere. It is moved from there at
// once, so that it is not seen on the screen or kept in a bookmark. A clicked link may follow it, after an &.
function takeToken() {
  if (!location.hash) return;
  const [token, link] = location.hash.slice(1).split("&");
  sessionStorage.setItem("token", token);
  history.replaceState(link ? { page: "link", link } : HOME, "", "/");
}

export function watchPlace(listener) {
  onMove = listener;
  onpopstate = () => (takeToken(), onMove());
  takeToken();
}

const kept = new Map();

// Like `useState`, but the value outlasts a visit to another page. Each name keeps the value of its last subject.
export function useKept(name, subject, initial) {
  const [, redraw] = useState();
  if (!kept.has(name) || kept.get(name).subject !== subject) kept.set(name, { subject, value: initial });
  const slot = kept.get(name);
  const set = (value) => {
    slot.value = typeof value === "function" ? value(slot.value) : value;
    redraw({});
  };
  return [slot.value, set];
}
