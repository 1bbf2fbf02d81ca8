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
    const usable = !choosing && file.wanted && (file.media !== null || file.verified_bytes === file.size);
    Object.assign(label.firstChild, { hidden: !choosing, checked: isTicked(file) });
    progress.value = file.size ? file.verified_bytes / file.size : 1;
    progress.style.visibility = file.wanted ? "" : "hidden";
    action.style.visibility = usable ? "" : "hidden";
    add.hidden = choosing || file.wanted;
    action.hidden = !add.hidden;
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

function play(file) {
  closePlayer();
  const media =
    file.media === "image"
      ? html("img", { alt: file.path, tabindex: -1 })
      : html(file.media, { controls: "", autoplay: "", "aria-label": file.path });
  media.onerror = () => say($("player-note"), "This cannot be played here. Once it is saved, try another program.");
  media.src = address(file);
  $("stage").append(media);
  $("player").hidden = false;
  say($("playing"), file.path);
  say($("player-note"), "Only verified pieces are played. Jump anywhere, and that part is fetched first.");
  media.focus();
}

export function closePlayer() {
  const media = $("stage").firstChild;
  media?.removeAttribute("src");
  media?.load?.(); // ends its request, and with that the hurry for its pieces
  $("stage").replaceChildren();
  $("player").hidden = true;
}

export function wireFiles(perform) {
  act = perform;
  $("search").oninput = () => act(async () => (shown = PAGE));
  $("more").onclick = () => act(async () => (shown += PAGE));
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
