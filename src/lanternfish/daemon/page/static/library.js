// Catalogues: following them, and finding things in them. The daemon searches its own copies.

import { call } from "./api.js";
import { $, count, html, reconcile, say, size } from "./dom.js";
import { date, seeders } from "./words.js";

const PAGE = 20;
const MAX_SHOWN = 1000;

let app = null; // what main.js lends: act, open and select
let within = null; // the link of the catalogue that is being browsed
let shown = PAGE;
let newest = 0;

export async function showLibrary() {
  const mine = ++newest;
  const catalogues = await call("catalogues");
  const catalogue = catalogues.find(({ link }) => link === within);
  within = catalogue?.link ?? null;
  const words = $("words").value;
  const found = await call("search", { words, catalogue: within, scarce_first: $("scarce").checked, limit: shown });
  if (mine !== newest) return;
  reconcile($("catalogues"), catalogues, ({ link }) => link, makeCatalogue, (row, one) => {
    const [title, signer, state] = row.firstChild.children;
    row.firstChild.setAttribute("aria-current", one.link === within);
    say(title, one.title ?? "New catalogue");
    say(signer, `Signed by ${one.signer}`);
    say(state, condition(one));
  });
  $("no-catalogues").hidden = catalogues.length > 0;
  $("finder").hidden = catalogues.length === 0;
  $("catalogue").hidden = !catalogue;
  if (catalogue) showCatalogue(catalogue);
  $("words").placeholder = `Search ${catalogue ? "this catalogue" : "all your catalogues"}`;
  say($("matches"), words && !found.matches ? "Nothing has all of those words." : count(found.matches, "collection"));
  $("more-results").hidden = shown >= Math.min(found.matches, MAX_SHOWN);
  const keyOf = ({ signer, link, name, description, names }) => JSON.stringify([signer, link, name, description, names]);
  const distinct = new Map(found.collections.map((one) => [keyOf(one), one]));
  reconcile($("results"), [...distinct.values()], keyOf, makeResult, (row, one) => {
    const pill = row.querySelector(".pill");
    pill.hidden = one.seeders === null;
    pill.dataset.state = one.seeders < 2 ? "scarce" : "seeding";
    say(pill, one.seeders === null ? "" : seeders(one.seeders));
  });
}

export function browse(link) {
  [within, shown, $("words").value, $("scarce").checked] = [link, PAGE, "", false];
}

function condition({ updating, error, collections, yours }) {
  if (updating) return "Looking for its newest edition…";
  if (collections === null) return "Not found";
  return [count(collections, "collection"), yours && "yours", error && "not updated"].filter(Boolean).join(" · ");
}

function showCatalogue({ title, signer, publisher, edition, newest_edition, error, updating, counting, yours }) {
  say($("catalogue-title"), title ?? "New catalogue");
  say($("signer"), signer);
  say($("claim"), publisher || "–");
  say($("edition"), edition ? date(edition * 1000) : "–");
  const behind = newest_edition > edition ? "There is a newer edition, which has not arrived yet." : "";
  say($("catalogue-note"), error ?? behind);
  $("catalogue-note").hidden = !(error ?? behind);
  say($("count"), counting ? "Counting…" : "Count seeders");
  say($("update"), updating ? "Looking…" : "Look for a new edition");
  $("count").hidden = !edition;
  $("mirror").hidden = yours || !edition;
  $("update").hidden = $("unsubscribe").hidden = yours;
}

function makeCatalogue({ link }) {
  const button = html("button", {}, html("strong"), html("span", { class: "minor" }), html("span", { class: "minor" }));
  button.onclick = () => act(() => browse(within === link ? null : link));
  return html("li", {}, button);
}

function makeResult(collection) {
  const { name, description, files, bytes, catalogue, signer, names } = collection;
  const complaint = html("p", { class: "error", role: "alert" });
  function button(verb, label, file, attributes = {}) {
    const node = html("button", { "aria-label": `${verb} ${label}`, ...attributes }, verb);
    node.onclick = () => app.act(() => app.open(collection.link, file), complaint);
    return node;
  }
  const rows = names.map((file) => {
    const verb = { audio: "Play", video: "Play", image: "View" }[file.media] ?? "Save";
    return html("li", {}, html("bdi", {}, file.path), button(verb, file.path, file));
  });
  const look = html("button", { "aria-label": `Look inside ${name}` }, "Look inside");
  look.onclick = () => app.act(() => app.open(collection.link, "choose"), complaint);
  const actions = html("div", { class: "actions" }, look, button("Save", `all of ${name}`, null, { class: "primary" }));
  return html(
    "li",
    { class: "card" },
    html("div", { class: "heading" }, html("h3", {}, html("bdi", {}, name)), html("span", { class: "pill" }), actions),
    html("p", { class: "description", dir: "auto" }, description),
    html("p", { class: "minor" }, `${count(files, "file")}, ${size(bytes)} · `, html("bdi", {}, catalogue), ` · signed by ${signer}`),
    html("ul", { class: "names" }, ...rows),
    complaint,
  );
}

const act = (action) => app.act(action, $("catalogue-error"));

export async function subscribe(link) {
  await call("subscribe", { link });
  $("catalogue-link").value = "";
  say($("subscribe").querySelector(".error"), "");
  browse(link.trim().toLowerCase());
}

export function wireLibrary(lent) {
  app = lent;
  $("subscribe").onsubmit = (event) => {
    event.preventDefault();
    app.act(() => subscribe($("catalogue-link").value), $("subscribe").querySelector(".error"));
  };
  $("words").oninput = $("scarce").onchange = () => act(() => (shown = PAGE));
  $("more-results").onclick = () => act(() => (shown += PAGE));
  $("everywhere").onclick = () => act(() => (within = null)).then(() => $("words").focus());
  $("update").onclick = () => act(() => call("subscribe", { link: within }));
  $("unsubscribe").onclick = () => act(() => call("unsubscribe", { link: within }));
  $("count").onclick = () =>
    act(async () => {
      await call("count_seeders", { catalogue: within });
      $("scarce").checked = true;
    });
  $("mirror").onclick = () => {
    $("mirror-to").value = `${$("to").value}/mirror`;
    say($("mirror-error"), "");
    $("mirroring").showModal();
  };
  $("mirror-cancel").onclick = () => $("mirroring").close();
  $("mirroring").querySelector("form").onsubmit = (event) => {
    event.preventDefault();
    app.act(async () => {
      const disk = $("mirror-disk").value ? Math.round($("mirror-disk").value * 1e9) : null;
      const { id } = await call("mirror", { link: within, to: $("mirror-to").value, disk, public: $("mirror-public").checked });
      $("mirroring").close();
      await app.select(id);
    }, $("mirror-error"));
  };
}
