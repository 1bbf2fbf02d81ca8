// Asks the daemon how things stand once a second, and after every action, and shows the answer.

import { call, watchAddress } from "./api.js";
import { drawCircuits, drawPieces, drawSpeed } from "./charts.js";
import { $, count, duration, html, reconcile, say, size, speed } from "./dom.js";
import { closePlayer, showFiles, wireFiles } from "./files.js";

const REFRESH_MS = 1000;
const STATES = {
  reading: "Reading files",
  announcing: "Announcing",
  looking: "Looking",
  choosing: "Choose files",
  downloading: "Downloading",
  seeding: "Seeding",
  saved: "Saved",
  paused: "Paused",
  waiting: "Waiting",
  failed: "Failed",
};

let selected = null; // a transfer's id
let current = null; // what was last shown of it
let newest = 0; // an answer to an older refresh than this is stale

async function refresh() {
  const mine = ++newest;
  try {
    const overview = await call("list");
    const chosen = overview.transfers.find(({ id }) => id === selected) ?? overview.transfers[0];
    const detail = chosen && (await call("show", { id: chosen.id }));
    if (mine !== newest) return;
    [selected, current] = [chosen?.id, detail];
    showOverview(overview);
    $("welcome").hidden = Boolean(detail);
    $("detail").hidden = !detail;
    $("trouble").hidden = true;
    if (detail) await showDetail(detail);
  } catch (error) {
    if (mine !== newest) return;
    say($("trouble"), error.message);
    $("trouble").hidden = false;
  }
}

function showOverview({ transfers, relays, download_rate, upload_rate, month, folder }) {
  say($("network"), relays === null ? "joining…" : count(relays, "relay"));
  say($("down"), speed(download_rate));
  say($("up"), speed(upload_rate));
  say($("month"), size(month.used_bytes) + (month.limit_bytes ? ` of ${size(month.limit_bytes)}` : ""));
  $("to").defaultValue = folder;
  reconcile($("transfers"), transfers, ({ id }) => id, makeRow, (row, transfer) => {
    const button = row.firstChild;
    const [name, state, progress, summary] = button.children;
    button.setAttribute("aria-current", transfer.id === selected);
    button.dataset.state = transfer.state;
    progress.value = fraction(transfer);
    say(name, title(transfer));
    say(state, STATES[transfer.state]);
    const parts = [amount(transfer), transfer.rate && speed(transfer.rate)];
    say(summary, [...parts, transfer.left_s && `${duration(transfer.left_s)} left`].filter(Boolean).join(" · "));
  });
}

function makeRow({ id }) {
  const parts = [html("strong"), html("span", { class: "pill" }), html("progress", { "aria-hidden": true })];
  const button = html("button", {}, ...parts, html("span", { class: "minor" }));
  button.onclick = () => select(id);
  return html("li", {}, button);
}

async function select(id) {
  selected = id;
  say($("detail-error"), "");
  await refresh();
  $("name").focus();
}

const title = ({ name }) => name ?? "New collection";
const fraction = ({ verified_bytes, total_bytes }) => (total_bytes ? verified_bytes / total_bytes : 0);
const stopped = ({ state }) => state === "paused" || state === "failed";

function amount({ verified_bytes, total_bytes }) {
  if (total_bytes === null) return "";
  return verified_bytes === total_bytes ? size(total_bytes) : `${size(verified_bytes)} of ${size(total_bytes)}`;
}

function explanation({ error, waiting, notice }) {
  if (!waiting) return notice ?? "";
  const retry = waiting.retry_s ? ` Trying again in ${duration(waiting.retry_s)}.` : "";
  return `${error ? "Failed" : `Waiting (${waiting.stage})`}: ${waiting.cause}.${retry}`;
}

function showDetail(transfer) {
  $("detail").dataset.state = transfer.state;
  $("progress").value = fraction(transfer);
  $("copy").hidden = transfer.link === null;
  $("pause").hidden = transfer.state === "saved";
  $("why").hidden = !explanation(transfer);
  $("why").classList.toggle("bad", Boolean(transfer.error));
  say($("why"), explanation(transfer));
  say($("name"), title(transfer));
  say($("state"), STATES[transfer.state] + (transfer.public ? " publicly" : ""));
  say($("pause"), stopped(transfer) ? "Resume" : "Pause");
  say($("verified"), amount(transfer) || "–");
  say($("speed"), transfer.rate ? speed(transfer.rate) : "–");
  say($("left"), transfer.left_s ? duration(transfer.left_s) : "–");
  say($("where"), transfer.saved ?? transfer.path);
  $("charts").hidden = transfer.state === "choosing" || transfer.state === "saved";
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

function wireForm(form, field, request) {
  form.onsubmit = (event) => {
    event.preventDefault();
    act(async () => {
      const { id } = await request();
      field.value = "";
      await select(id);
    }, form.querySelector(".error"));
  };
}

async function suggestFolders({ target }) {
  const folders = await call("folders", { prefix: target.value }).catch(() => []);
  $("folders").replaceChildren(...folders.map((value) => html("option", { value })));
}

wireFiles(act);
wireForm($("get"), $("link"), () =>
  call("get", { link: $("link").value, to: $("to").value, seed: $("seed").checked, files: [] }),
);
wireForm($("share"), $("path"), () => call("share", { path: $("path").value, public: $("public").checked }));
for (const field of [$("to"), $("path")]) field.oninput = field.onfocus = suggestFolders;
$("pause").onclick = () => act(() => call(stopped(current) ? "resume" : "pause", { id: selected }));
$("remove").onclick = () => {
  $("confirm").returnValue = "";
  $("discard").checked = false;
  $("discarding").hidden = current.kind === "share" || current.saved !== null;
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

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
