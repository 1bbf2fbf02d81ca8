// Client-side routing, with support for the browser's Back and Forward buttons.
//
// The URL is always "/", and a history entry's state is only a random key, under which the daemon remembers
// the route. Browsers write both to disk, may sync them to an online account, and show them to the next page
// at this origin. So neither may reveal what the user read or searched for.
//
// A gateway remembers nothing of its visitors, so there the routes are kept in the tab's session storage. Its
// pages also have addresses (addresses.js).

import { IS_GATEWAY, send } from "./connection.js";
import { useState } from "./vendor/preact.js";

const HOME = { page: "library" };
const MAX_STORED_ROUTES = 200; // After a reload, going back to an older route leads to the library.

let onMove = () => {};
let routes = {};

export const currentRoute = () => routes[history.state] ?? HOME;

export function routesOfThisTab() {
  try {
    return Object.fromEntries(JSON.parse(sessionStorage.routes));
  } catch {
    return {}; // There are none yet, or the browser forbids storage.
  }
}

function storeRoutes() {
  try {
    sessionStorage.routes = JSON.stringify(Object.entries(routes).slice(-MAX_STORED_ROUTES));
  } catch {
    // Without storage, only a reload loses the place.
  }
}

function remember(key, route) {
  delete routes[key];
  routes[key] = route;
  IS_GATEWAY ? storeRoutes() : send({ key, route });
  return key;
}

// The page or the second at which a file was left. It is remembered like a route, and for as long.
export const placeIn = (link, file) => routes[`${link} ${file.path}`];

export function keepPlace(link, file, place) {
  if (place === placeIn(link, file)) return;
  remember(`${link} ${file.path}`, place);
  dispatchEvent(new Event("place"));
}

const newKey = () => crypto.getRandomValues(new Uint32Array(3)).join("-");

const push = (there) => history.pushState(remember(newKey(), there), "");

export function go(there) {
  push(there);
  onMove();
}

// Changes the current route without adding a history entry, as when typing a search or moving to the next
// photo.
export function updateRoute(changes) {
  history.replaceState(remember(history.state ?? newKey(), { ...currentRoute(), ...changes }), "");
  onMove();
}

// Goes to the top of another page. That is drawn last, since it may bring a file into view.
export function open(there) {
  push(there);
  scrollTo(0, 0);
  document.querySelector("main").focus({ preventScroll: true });
  onMove();
}

// Starts routing from the daemon's greeting, which has the earlier routes, and the link that was clicked.
export function watchRoute(greeting, listener) {
  routes = greeting.routes;
  onMove = listener;
  if (greeting.link) history.replaceState(remember(newKey(), { page: "link", link: greeting.link }), "");
}

// A new address that is opened in this tab differs only in its fragment, so the browser loads nothing.
onpopstate = () => (location.hash && !(IS_GATEWAY && history.state) ? location.reload() : onMove());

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
