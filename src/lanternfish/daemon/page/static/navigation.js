// Client-side routing, with support for the browser's Back and Forward buttons.
//
// The URL is always "/", and a history entry's state is only a random key, under which the daemon remembers
// the route. Browsers write both to disk, may sync them to an online account, and show them to the next page
// at this origin. So neither may reveal what the user read or searched for.

import { send } from "./connection.js";
import { useState } from "./vendor/preact.js";

const HOME = { page: "library" };

let onMove = () => {};
let routes = {};

export const currentRoute = () => routes[history.state] ?? HOME;

function remember(key, route) {
  routes[key] = route;
  send({ key, route });
  return key;
}

const newKey = () => crypto.getRandomValues(new Uint32Array(3)).join("-");

export function go(there) {
  history.pushState(remember(newKey(), there), "", "/");
  onMove();
}

// Changes the current route without adding a history entry, as when typing a search or moving to the next
// photo.
export function updateRoute(changes) {
  history.replaceState(remember(history.state ?? newKey(), { ...currentRoute(), ...changes }), "", "/");
  onMove();
}

export function open(there) {
  go(there);
  scrollTo(0, 0);
  document.querySelector("main").focus({ preventScroll: true });
}

// Starts routing from the daemon's greeting, which has the earlier routes, and the link that was clicked.
export function watchRoute(greeting, listener) {
  routes = greeting.routes;
  onMove = listener;
  if (greeting.link) history.replaceState(remember(newKey(), { page: "link", link: greeting.link }), "", "/");
}

// A new address that is opened in this tab differs only in its fragment, so the browser loads nothing.
onpopstate = () => (location.hash ? location.reload() : onMove());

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
