// The list of a collection's files: choosing among them, and playing them.

import { call } from "./api.js";
import { $, count, html, reconcile, say, size } from "./dom.js";

const PAGE = 100;

let act = null; // does something, and then refreshes the page
let transfer = null;
let shown = PAGE;
let listing = null;
let choice = null; // while choosing: the size of each ticked file by its index, or null for all of them
let wish = null; // a transfer's id, and the path of a file to be played as soon as it is listed
let playing = null; // the file that is in the player
let ahead = null; // the photo that is likely to be asked for next, as an image that is already loading

export const hasWish = () => wish !== null;
export const playWhenListed = (id, path) => (wish = { id, path });

async function grantWish() {
  const { id, path } = wish;
  const file = (await matching(path)).find((one) => one.path === path && one.wanted);
  if (!file || wish?.path !== path || transfer.id !== id) return;
  wish = null;
  play(file);
}

export async function showFiles(current) {
  // A share keeps its id when its files change, and then each index may mean another file.
  if (current.id !== transfer?.id || current.link !== transfer.link) {
    [shown, choice, $("search").value] = [PAGE, null, ""];
    $("files").replaceChildren();
    closePlayer();
  }
  transfer = current;
  if (current.file_count === null) {
    $("contents").hidden = true;
    return;
  }
  const fresh = await call("files", { id: current.id, search: $("search").value, limit: shown });
  if (current.id !== transfer.id || current.link !== transfer.link) return;
  listing = fresh;
  draw();
  drawPaging();
  if (wish?.id === transfer.id) await grantWish();
}

function draw() {
  const choosing = transfer.state === "choosing";
  const filtered = $("search").value !== "";
  const bytes = choice ? [...choice.values()].reduce((sum, one) => sum + one, 0) : transfer.total_bytes;
  const ticked = choice ? choice.size : transfer.file_count;
  $("contents").hidden = false;
  $("chooser").hidden = !choosing;
  $("more").hidden = listing.files.length >= listing.matches;
  $("all").checked = filtered ? listing.files.every(isTicked) : ticked === transfer.file_count;
  $("all").indeterminate = !$("all").checked && listing.files.some(isTicked);
  $("fetch").disabled = ticked === 0;
  say($("all-label"), filtered ? "All that match" : "All files");
  say($("fetch"), `Download ${count(ticked, "file")}, ${size(bytes)}`);
  say($("file-count"), (filtered ? `${listing.matches} of ` : "") + count(transfer.file_count, "file"));
  reconcile($("files"), listing.files, (file) => file.index, makeRow, (row, file) => {
    const [label, , progress, action, add] = row.children;
    // A recording or a photo that was not chosen can still be viewed. The daemon then stores none of it.
    const usable = file.media !== null || (!choosing && file.wanted && file.verified_bytes === file.size);
    Object.assign(label.firstChild, { hidden: !choosing, checked: isTicked(file) });
    progress.value = file.size ? file.verified_bytes / file.size : 1;
    progress.style.visibility = file.wanted ? "" : "hidden";
    action.style.visibility = usable ? "" : "hidden";
    add.hidden = choosing || file.wanted;
    action.hidden = !add.hidden && !usable;
    progress.hidden = !add.hidden && usable; // to make room for both buttons
  });
}

const isTicked = (file) => choice?.has(file.index) ?? true;
const address = (file) => `content/${transfer.id}/${transfer.ticket}/${file.index}`;

function makeRow(file) {
  const box = html("input", { type: "checkbox" });
  box.onchange = () => tick([file], box.checked);
  const verb = { audio: "Play", video: "Play", image: "View" }[file.media] ?? "Save";
  const label = { "aria-label": `${verb} ${file.path}` };
  const action = file.media
    ? html("button", label, verb)
    : html("a", { ...label, class: "button", href: address(file), download: "" }, verb);
  if (file.media) action.onclick = () => play(file);
  const add = html("button", { "aria-label": `Get ${file.path} too` }, "Get too");
  add.onclick = () => choose([file.index]);
  return html(
    "li",
    {},
    html("label", { class: "check" }, box, html("bdi", {}, file.path)),
    html("span", { class: "minor" }, size(file.size)),
    html("progress", { "aria-label": "Verified" }),
    action,
    add,
  );
}

async function matching(search) {
  return (await call("files", { id: transfer.id, search, limit: transfer.file_count })).files;
}

async function tick(files, ticked) {
  if (choice === null) {
    const all = listing.files.length === transfer.file_count ? listing.files : await matching("");
    choice ??= new Map(all.map((file) => [file.index, file.size]));
  }
  for (const file of files) ticked ? choice.set(file.index, file.size) : choice.delete(file.index);
  draw();
}

const choose = (files) =>
  act(async () => {
    await call("choose", { id: transfer.id, files });
    $("name").focus();
  });

// The nearest photo in the list after the one that is shown, or before it if `step` is -1.
function neighbour(step) {
  if (playing?.media !== "image") return undefined;
  const photos = listing.files.filter((file) => file.media === "image" && (file.index - playing.index) * step > 0);
  return photos.at(step > 0 ? 0 : -1);
}

function drawPaging() {
  for (const [id, step] of [["previous", -1], ["next", 1]]) {
    $(id).hidden = playing?.media !== "image";
    $(id).setAttribute("aria-disabled", !neighbour(step));
  }
}

function turn(step) {
  const file = neighbour(step);
  if (!file) return;
  const focused = document.activeElement;
  play(file, step);
  if (focused.isConnected) focused.focus();
  if (step > 0 && !neighbour(step)) $("more").click(); // the list may go on
}

function load(file) {
  const media =
    file.media === "image"
      ? html("img", { alt: file.path, tabindex: -1 })
      : html(file.media, { controls: "", autoplay: "", "aria-label": file.path });
  media.src = address(file);
  return media;
}

// The browser may not cache content, so the image itself is kept. It begins only once the photo before it has
// arrived, or the two would compete.
async function loadAhead(media, step) {
  await media.decode().catch(() => {});
  const file = media.isConnected && neighbour(step);
  if (file) ahead = load(file);
}

function play(file, step = 1) {
  const isAhead = ahead?.getAttribute("src") === address(file) && !(ahead.complete && !ahead.naturalWidth);
  const media = isAhead ? ahead : load(file);
  if (isAhead) ahead = null;
  closePlayer();
  playing = file;
  media.onerror = () => say($("player-note"), "This cannot be played here. Once it is saved, try another program.");
  $("stage").append(media);
  if (file.media === "image") loadAhead(media, step);
  drawPaging();
  $("player").hidden = false;
  say($("playing"), file.path);
  say($("player-note"), "Only verified pieces are played. Jump anywhere, and that part is fetched first.");
  media.focus();
}

export function closePlayer() {
  const media = $("stage").firstChild;
  media?.removeAttribute("src");
  media?.load?.(); // ends its request, and with that the hurry for its pieces
  ahead?.removeAttribute("src");
  ahead = null;
  playing = null;
  $("stage").replaceChildren();
  $("player").hidden = true;
}

export function wireFiles(perform) {
  act = perform;
  $("search").oninput = () => act(async () => (shown = PAGE));
  $("more").onclick = () => act(async () => (shown += PAGE));
  $("previous").onclick = () => turn(-1);
  $("next").onclick = () => turn(1);
  $("player").onkeydown = ({ key }) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (step) turn(step);
  };
  $("stop").onclick = () => {
    closePlayer();
    $("search").focus();
  };
  $("all").onchange = ({ target: { checked } }) =>
    act(async () => {
      if ($("search").value) await tick(await matching($("search").value), checked);
      else choice = checked ? null : new Map();
    });
  $("fetch").onclick = () => choose(choice && [...choice.keys()]);
}
