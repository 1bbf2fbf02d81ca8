// Asks the daemon how things stand once a second, and after every action, and shows the answer.

import { call, watchAddress } from "./api.js";
import { drawCircuits, drawPieces, drawSpeed } from "./charts.js";
import { $, count, duration, html, reconcile, say, size, speed } from "./dom.js";
import { closePlayer, hasWish, playWhenListed, showFiles, wireFiles } from "./files.js";
import { browse, showLibrary, subscribe, wireLibrary } from "./library.js";
import { editCatalogue, editShare, wirePublishing } from "./publish.js";
import { amount, explanation, isStalled, lastCheck, seeders, sentence, stateOf, timeLeft } from "./words.js";

const REFRESH_MS = 1000;
const HURRIED_REFRESH_MS = 100; // while somebody waits for a file to be listed, so that it can be played
const HURRY_MS = 10_000;
const RECOUNT_TURNS = 5; // how often to ask for seeders to be counted; the daemon knows which counts are old
const PAGE = 50;
const KINDS = { publish: "Your catalogue", mirror: "Mirror" };

let view = "collections";
let selected = null; // a transfer's id
let current = null; // what was last shown of it
let shown = PAGE;
let newest = 0; // an answer to an older refresh than this is stale

async function refresh() {
  const mine = ++newest;
  try {
    const overview = await call("list", { search: $("filter").value, at_risk: $("at-risk").checked, limit: shown });
    const show = (id) => (id ? call("show", { id }).catch(() => null) : null); // it may just have been removed
    const detail = (await show(selected)) ?? (await show(overview.transfers[0]?.id));
    if (mine !== newest) return;
    [selected, current] = [detail?.id, detail];
    showOverview(overview);
    $("welcome").hidden = overview.total > 0;
    $("detail").hidden = !detail;
    if (detail) await showDetail(detail);
    if (view === "library") await showLibrary();
    $("trouble").hidden = true;
  } catch (error) {
    if (mine !== newest) return;
    say($("trouble"), error.message);
    $("trouble").hidden = false;
  }
}

function turnTo(name) {
  view = name;
  for (const tab of document.querySelectorAll("[data-view]")) {
    tab.setAttribute("aria-current", tab.dataset.view === name);
    $(`${tab.dataset.view}-view`).hidden = tab.dataset.view !== name;
  }
}

function showOverview({ transfers, matches, total, relays, download_rate, upload_rate, month, folder, upgrade, warnings }) {
  say($("network"), relays === null ? "joining…" : count(relays, "relay"));
  say($("down"), speed(download_rate));
  say($("up"), speed(upload_rate));
  say($("month"), size(month.used_bytes) + (month.limit_bytes ? ` of ${size(month.limit_bytes)}` : ""));
  const notices = [upgrade, ...warnings].filter(Boolean);
  reconcile($("warnings"), notices, String, (text) => html("li", { class: "notice" }, sentence(text)), () => {});
  $("to").defaultValue = folder;
  $("sieve").hidden = total < 2 && matches === total;
  $("more-transfers").hidden = transfers.length >= matches;
  say($("listed"), transfers.length < total ? `${transfers.length} of ${count(total, "collection")}` : "");
  reconcile($("transfers"), transfers, ({ id }) => id, makeRow, (row, transfer) => {
    const button = row.firstChild;
    const [name, state, progress, summary, risk] = button.children;
    button.setAttribute("aria-current", transfer.id === selected);
    button.dataset.state = tone(transfer);
    progress.value = fraction(transfer);
    say(name, title(transfer));
    say(state, stateOf(transfer));
    const pace = isStalled(transfer) ? [] : [transfer.rate && speed(transfer.rate), transfer.left_s && `${timeLeft(transfer)} left`];
    say(summary, [KINDS[transfer.kind], amount(transfer), ...pace].filter(Boolean).join(" · "));
    risk.hidden = !transfer.at_risk;
    if (transfer.at_risk) say(risk, isUnsound(transfer) ? lastCheck(transfer.fixity) : seeders(transfer.seeders));
  });
}

function makeRow({ id }) {
  const parts = [html("strong"), html("span", { class: "pill" }), html("progress", { "aria-hidden": true })];
  const button = html("button", {}, ...parts, html("span", { class: "minor" }), html("span", { class: "minor risk" }));
  button.onclick = () => select(id);
  return html("li", {}, button);
}

async function select(id) {
  selected = id;
  turnTo("collections");
  say($("detail-error"), "");
  await refresh();
  $("name").focus();
}

const title = ({ name }) => name ?? "New collection";
function fraction({ verified_bytes, total_bytes, part }) {
  if (part) return part.bytes < part.total_bytes ? part.bytes / part.total_bytes : part.files / part.total_files;
  return total_bytes ? verified_bytes / total_bytes : 0;
}

const stopped = ({ state }) => state === "paused" || state === "failed";
const tone = (transfer) => (isStalled(transfer) ? "stalled" : transfer.state);
const isUnsound = ({ fixity }) => fixity?.state === "damaged" || fixity?.state === "failed";

function showCare(transfer) {
  const { fixity, kind } = transfer;
  $("care").hidden = fixity === null;
  if (fixity === null) return;
  say($("fixity"), lastCheck(fixity));
  $("fixity").dataset.state = isUnsound(transfer) ? "failed" : "";
  $("fixity-note").hidden = !fixity.message;
  $("fixity-note").classList.toggle("bad", isUnsound(transfer));
  if (fixity.message) say($("fixity-note"), `${fixity.path}: ${fixity.message}`);
  $("accepting").hidden = fixity.state !== "damaged" || fixity.checking;
  $("accept").hidden = kind !== "share" && kind !== "publish";
  $("seeders").parentNode.hidden = transfer.state !== "seeding";
  $("seeders").dataset.state = transfer.seeders !== null && transfer.seeders < 2 ? "scarce" : "";
  say($("seeders-label"), kind in KINDS ? "Its scarcest collection, counting you" : "Seeders, counting you");
  say($("seeders"), transfer.seeders === null ? "Counting…" : seeders(transfer.seeders));
  if (document.activeElement === $("every")) return;
  $("every").value = fixity.every_s ?? 0;
  if ($("every").value) return;
  say($("other-period"), `Every ${duration(fixity.every_s)}`);
  $("every").value = "other";
}

function showDetail(transfer) {
  $("detail").dataset.state = tone(transfer);
  $("inside").hidden = !(transfer.kind in KINDS && transfer.link);
  $("revise").hidden = transfer.kind !== "publish" && transfer.kind !== "share";
  $("why").title = transfer.waiting?.cause ?? "";
  showCare(transfer);
  $("progress").value = fraction(transfer);
  $("copy").hidden = transfer.link === null;
  $("pause").hidden = transfer.state === "saved";
  $("why").hidden = !explanation(transfer);
  $("why").classList.toggle("bad", Boolean(transfer.error));
  say($("why"), explanation(transfer));
  say($("name"), title(transfer));
  say($("state"), stateOf(transfer) + (transfer.public ? " publicly" : ""));
  say($("pause"), stopped(transfer) ? "Resume" : "Pause");
  say($("verified"), amount(transfer) || "–");
  say($("speed"), transfer.rate && !isStalled(transfer) ? speed(transfer.rate) : "–");
  say($("left"), timeLeft(transfer) || "–");
  say($("where"), transfer.kind === "publish" ? count(transfer.collections.length, "collection") : (transfer.saved ?? transfer.path));
  $("charts").hidden = transfer.file_count === null || transfer.state === "choosing" || transfer.state === "saved";
  if (!$("charts").hidden) {
    drawSpeed(transfer.history);
    drawPieces(transfer.pieces);
    drawCircuits(transfer.circuits, transfer.state === "seeding" ? "Readers" : "Seeders");
  }
  return showFiles(transfer);
}

// Does something, shows what went wrong if anything did, and then shows how things stand.
async function act(action, complaint = $("detail-error")) {
  try {
    await action();
    say(complaint, "");
  } catch (error) {
    say(complaint, error.message);
  }
  await refresh();
}

// `file` is one that a catalogue names, or null for all of them, or "choose" to be shown the list first.
async function open(link, file) {
  const known = await call("summary", { id: link }).catch(() => null);
  const choice = file === "choose" ? { files: [] } : file ? { only: [file.path] } : {};
  const here = known && (known.kind !== "get" || (file?.path && (await isChosen(known.id, file.path))));
  const to = known?.path ?? $("to").value;
  const { id } = here ? known : await call("get", { link, to, seed: $("seed").checked, ...choice });
  if (file?.media) playWhenListed(id, file.path);
  await select(id);
  for (const until = performance.now() + HURRY_MS; hasWish() && performance.now() < until; await refresh()) {
    await new Promise((resolve) => setTimeout(resolve, HURRIED_REFRESH_MS));
  }
}

// Asking again for what is saved would have all of it read through before anything could be played.
async function isChosen(id, path) {
  const { files } = await call("files", { id, search: path }).catch(() => ({ files: [] }));
  return files.some((file) => file.path === path && file.wanted);
}

async function suggestFolders({ target }) {
  const folders = await call("folders", { prefix: target.value }).catch(() => []);
  $("folders").replaceChildren(...folders.map((value) => html("option", { value })));
}

wireFiles(act);
wireLibrary({ act, open, select });
wirePublishing({ act, select });
turnTo(view);
for (const tab of document.querySelectorAll("[data-view]")) tab.onclick = () => act(() => turnTo(tab.dataset.view));
$("get").onsubmit = (event) => {
  event.preventDefault();
  act(async () => {
    const link = $("link").value;
    if (/^\s*lanternfish-catalogue:/i.test(link)) await subscribe(link).then(() => turnTo("library"));
    else await select((await call("get", { link, to: $("to").value, seed: $("seed").checked, files: [] })).id);
    $("link").value = "";
  }, $("get").querySelector(".error"));
};
for (const field of [$("to"), $("path"), $("mirror-to")]) field.oninput = field.onfocus = suggestFolders;
$("filter").oninput = $("at-risk").onchange = () => act(() => (shown = PAGE));
$("more-transfers").onclick = () => act(() => (shown += PAGE));
$("verify").onclick = () => act(() => call("verify", { id: selected }));
$("accept").onclick = () => act(() => call("verify", { paths: [current.fixity.path], accept: true }));
$("undo").onclick = () => act(() => call("verify", { paths: [current.fixity.path], insist: true }));
$("every").onchange = () => act(() => call("verify", { id: selected, every: Number($("every").value) }));
$("inside").onclick = () =>
  act(() => {
    browse(current.link);
    $("scarce").checked = true;
    turnTo("library");
  });
$("revise").onclick = () => {
  turnTo("publish");
  act(() => (current.kind === "publish" ? editCatalogue() : editShare(current)), $("publish-error"));
};
$("bookmark").onclick = () =>
  act(async () => {
    const { url } = await call("bookmark");
    $("bookmark-link").href = url;
    say($("bookmark-url"), url);
    $("bookmarking").showModal();
  });
$("pause").onclick = () => act(() => call(stopped(current) ? "resume" : "pause", { id: selected }));
$("remove").onclick = () => {
  $("confirm").returnValue = "";
  $("discard").checked = false;
  $("discarding").hidden = current.kind !== "get" || current.saved !== null;
  $("confirm").showModal();
};
$("confirm").onclose = () => {
  if (!$("confirm").returnValue) return;
  closePlayer();
  act(() => call("remove", { id: selected, discard: $("discard").checked }));
  $("link").focus();
};
// Any web page can have a link opened, and even looking inside tells its seeder that somebody clicked.
watchAddress((link) => {
  say($("clicked-link"), link);
  $("clicked").returnValue = "";
  $("clicked").showModal();
});
$("clicked").onclose = async () => {
  if (!$("clicked").returnValue) return;
  turnTo("collections");
  $("link").value = $("clicked-link").textContent;
  await refresh(); // which tells where to save, in a tab that has only just opened
  $("get").requestSubmit();
};
$("copy").onclick = () =>
  act(async () => {
    await navigator.clipboard.writeText(current.link);
    say($("copy"), "Copied");
    setTimeout(() => say($("copy"), "Copy link"), 2 * REFRESH_MS);
  });

for (let turn = 0; ; turn++) {
  if (!document.hidden) await refresh();
  if (!document.hidden && turn % RECOUNT_TURNS === 0) call("count_seeders").catch(() => {});
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
