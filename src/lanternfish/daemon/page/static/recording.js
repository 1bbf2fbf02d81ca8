// Plays one recording at a time. It goes on while the user browses, and is followed by the next in its folder.
//
// The media element belongs to no component. It moves between the viewer and a bar at the foot of the window,
// and a browser does not interrupt an element that is moved in one step.

import { Fetching } from "./fetching.js";
import { currentRoute, keepPlace, open, placeIn } from "./navigation.js";
import { html, useLayoutEffect, useRef, useState } from "./vendor/preact.js";
import { Notice } from "./widgets.js";
import { nameOf, t } from "./words.js";

// The elements are reused, because a phone lets only one that the user has started go on by itself.
const ELEMENTS = { audio: newElement("audio"), video: newElement("video") };
const perch = document.createElement("div"); // The element's place in the bar.
const watchers = new Set();
let playing = null; // The `file`, with its collection's `link`, `files`, `address` and `route`.
let turnViewer = null; // While the viewer shows the recording, this makes it show another.

const folderOf = ({ path }) => path.slice(0, path.lastIndexOf("/") + 1);

function tellWatchers() {
  for (const redraw of watchers) redraw({});
}

function newElement(kind) {
  const element = Object.assign(document.createElement(kind), { controls: true, playsInline: true });
  element.onwaiting = element.oncanplay = element.onerror = element.onseeked = tellWatchers;
  element.ontimeupdate = () => playing?.file.media === kind && element.readyState && keepPlace(playing.link, playing.file, element.ended ? 0 : Math.floor(element.currentTime));
  element.onended = playNext;
  return element;
}

function play(recording) {
  stopPlaying();
  const { link, file, address } = (playing = recording);
  const element = ELEMENTS[file.media];
  element.setAttribute("aria-label", file.path);
  element.src = `${address(file)}?play`;
  element.currentTime = placeIn(link, file) ?? 0;
  perch.append(element);
  element.play().catch(tellWatchers); // If the browser forbids this, the user presses Play.
}

function playNext() {
  const { file, files } = playing;
  const alike = files.filter((one) => one.media === file.media && folderOf(one) === folderOf(file));
  const next = alike.includes(file) && alike[alike.indexOf(file) + 1];
  if (!next) return turnViewer || stopPlaying();
  keepPlace(playing.link, next, 0);
  play({ ...playing, file: next });
  turnViewer?.(next);
}

export function stopPlaying() {
  if (!playing) return;
  const element = ELEMENTS[playing.file.media];
  element.ontimeupdate();
  playing = null;
  // Otherwise the browser would go on loading the file.
  element.removeAttribute("src");
  element.load();
  element.remove();
  tellWatchers();
}

function useWatcher() {
  const [, redraw] = useState();
  useLayoutEffect(() => (watchers.add(redraw), () => watchers.delete(redraw)), []);
}

export function Recording({ link, file, files, address, onTurn, failure, waiting }) {
  const ref = useRef();
  const element = ELEMENTS[file.media];
  const isCurrent = () => playing?.link === link && playing.file.index === file.index;
  useWatcher();
  useLayoutEffect(() => {
    if (!isCurrent()) play({ link, file, files, address, route: currentRoute() });
    ref.current.append(element);
    turnViewer = onTurn;
    tellWatchers();
    return () => {
      turnViewer = null;
      element.paused || element.error ? stopPlaying() : perch.append(element);
      tellWatchers();
    };
  }, []);
  function state() {
    if (isCurrent() && element.error) return failure;
    if (!isCurrent() || (element.readyState < element.HAVE_FUTURE_DATA && !element.paused)) return html`<${Fetching} waiting=${waiting} />`;
    return element.readyState > 0 && element.videoWidth === 0 && html`<${Notice}>${t("viewer.noPicture")}<//>`;
  }
  return html`<div ref=${ref}></div>${state()}`;
}

// The bar that holds the recording while the viewer does not. The recording ends with it.
export function NowPlaying() {
  const ref = useRef();
  useWatcher();
  useLayoutEffect(() => (ref.current.append(perch), stopPlaying), []);
  return html`
    <aside id="playing" aria-label=${t("viewer.playing")} hidden=${!playing || Boolean(turnViewer)}>
      <button class="quiet" dir="auto" onClick=${() => open({ ...playing.route, file: playing.file.path })}>${playing && nameOf(playing.file)}</button>
      <div ref=${ref}></div>
      <button onClick=${stopPlaying}>${t("viewer.stop")}</button>
    </aside>`;
}
