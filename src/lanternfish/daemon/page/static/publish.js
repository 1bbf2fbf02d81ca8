// Choosing folders, seeing what would go out, and then sharing them or publishing them as a catalogue.

import { call } from "./api.js";
import { $, count, html, reconcile, say, size } from "./dom.js";

let app = null; // what main.js lends: act and select
let drafts = []; // each has a path, its preview, the choices made here, and a description

const inCatalogue = () => $("as-catalogue").checked;
const act = (action) => app.act(action, $("publish-error"));
const isBlocked = ({ preview }) => preview.trouble !== null || (preview.unacceptable.count && !preview.rules.skip_bad_names);

async function add(path, description = "") {
  const preview = await call("preview", { path });
  if (!drafts.some((draft) => draft.path === preview.path)) drafts.push({ path: preview.path, preview, description });
  draw();
}

function draw() {
  $("no-drafts").hidden = drafts.length > 0;
  $("naming").hidden = !inCatalogue();
  $("go").disabled = drafts.length === 0 || drafts.some(isBlocked);
  say($("go"), `${inCatalogue() ? "Publish" : "Share"}${drafts.length ? ` ${count(drafts.length, "collection")}` : ""}`);
  reconcile($("drafts"), drafts, ({ path }) => path, makeDraft, (row, { preview }) => {
    const part = (name) => row.querySelector(`[data-part=${name}]`);
    part("describing").hidden = !inCatalogue();
    if (row.preview === preview) return;
    row.preview = preview;
    const skipping = preview.rules.skip_bad_names;
    const headings = {
      files: `${count(preview.files.count, "file")} will go out, ${size(preview.bytes)}`,
      hidden: `Left out as hidden or system files: ${preview.hidden.count}`,
      excluded: `Excluded: ${preview.excluded.count}`,
      unacceptable: `${skipping ? "Skipped, as they cannot" : "Cannot"} be shared: ${preview.unacceptable.count}`,
    };
    for (const [name, heading] of Object.entries(headings)) {
      const { count: total, names } = preview[name];
      const rest = total > names.length ? [`and ${total - names.length} more`] : [];
      part(name).hidden = total === 0;
      say(part(name).querySelector("summary"), heading);
      part(name).querySelector("ul").replaceChildren(...[...names, ...rest].map((text) => html("li", {}, text)));
    }
    part("skipping").hidden = preview.unacceptable.count === 0;
    say(part("trouble"), preview.trouble ?? "");
  });
}

function makeDraft(draft) {
  const row = $("draft").content.firstElementChild.cloneNode(true);
  const part = (name) => row.querySelector(`[data-part=${name}]`);
  const { name, rules } = draft.preview;
  say(part("name"), name);
  say(part("path"), draft.path);
  [part("take-hidden").checked, part("skip").checked] = [rules.hidden, rules.skip_bad_names];
  [part("exclude").value, part("description").value] = [rules.exclude.join(", "), draft.description];
  part("description").oninput = ({ target }) => Object.assign(draft, { description: target.value, described: true });
  part("take-hidden").onchange = part("skip").onchange = part("exclude").oninput = () => {
    const typed = part("exclude").value.split(",").map((pattern) => pattern.trim()).filter(Boolean);
    // Patterns are added to those that the daemon has. An empty one ends those, so it is sent only for a removal.
    const exclude = rules.exclude.every((pattern) => typed.includes(pattern)) ? typed : ["", ...typed];
    const asked = (draft.asked = { hidden: part("take-hidden").checked, skip_bad_names: part("skip").checked, exclude });
    $("go").disabled = true; // until what is shown is what was asked for
    act(async () => {
      const preview = await call("preview", { path: draft.path, ...asked });
      if (asked !== draft.asked) return;
      draft.preview = preview;
      draw();
    });
  };
  part("drop").setAttribute("aria-label", `Leave ${name} out`);
  part("drop").onclick = () => {
    drafts = drafts.filter((other) => other !== draft);
    draw();
    $("path").focus();
  };
  return row;
}

export function editShare(share) {
  [drafts, $("as-links").checked, $("public").checked] = [[], true, share.public];
  draw();
  return add(share.path);
}

// A new edition replaces the last, so it starts from all that the last one listed.
export async function editCatalogue() {
  $("as-catalogue").checked = true;
  draw();
  const own = (await call("list")).transfers.find(({ kind }) => kind === "publish");
  if (!own) return;
  const { collections, name, link } = await call("show", { id: own.id });
  const heading = (await call("catalogues")).find((one) => one.link === link);
  const described = new Map();
  for (let offset = 0; offset < (heading?.collections ?? 0); offset += 1000) {
    const found = await call("search", { catalogue: link, offset, limit: 1000 });
    for (const one of found.collections) described.set(one.link, one.description);
  }
  [$("title").value, $("publisher").value, $("public").checked] = [name ?? "", heading?.publisher ?? "", own.public];
  const lost = [];
  for (const one of collections) await add(one.path, described.get(one.link)).catch((error) => lost.push(error.message));
  if (lost.length) throw new Error(`The new edition would no longer list these. ${lost.join(" ")}`);
}

async function publish() {
  const public_ = $("public").checked;
  let added;
  if (inCatalogue()) {
    added = await call("publish", {
      paths: drafts.map(({ path }) => path),
      title: $("title").value.trim(),
      publisher: $("publisher").value.trim(),
      descriptions: Object.fromEntries(drafts.filter((draft) => draft.described).map((draft) => [draft.path, draft.description])),
      choices: Object.fromEntries(drafts.map((draft) => [draft.path, draft.asked ?? {}])),
      public: public_,
    });
  } else {
    for (const { path, asked } of drafts) added = await call("share", { path, ...asked, public: public_ });
  }
  drafts = [];
  $("as-links").checked = true;
  draw();
  await app.select(added.id);
}

async function look(path) {
  const { path: here, parent, entries, count: total } = await call("browse", { path });
  const choose = (chosen) =>
    app.act(async () => {
      await add(chosen);
      $("browser").close();
    }, $("browser-error"));
  const enter = (folder) => app.act(() => look(folder), $("browser-error"));
  say($("here"), here);
  say($("entries-note"), total > entries.length ? `And ${total - entries.length} more: type the path instead.` : total ? "" : "It is empty.");
  $("parent").disabled = parent === null;
  $("parent").onclick = () => enter(parent);
  $("choose-here").onclick = () => choose(here);
  $("entries").replaceChildren(
    ...entries.map((entry) => {
      const button = html("button", {}, entry.name + (entry.folder ? "/" : ""));
      button.onclick = () => (entry.folder ? enter(entry.path) : choose(entry.path));
      return html("li", {}, button);
    }),
  );
  if (!$("browser").open) $("browser").showModal();
  $("here").focus();
}

export function wirePublishing(lent) {
  app = lent;
  const complaint = $("share").querySelector(".error");
  $("share").onsubmit = (event) => {
    event.preventDefault();
    app.act(async () => {
      await add($("path").value);
      $("path").value = "";
    }, complaint);
  };
  $("browse").onclick = () => app.act(() => look($("path").value || $("here").textContent || "~"), complaint);
  $("browser-cancel").onclick = () => $("browser").close();
  $("as-links").onchange = draw;
  $("as-catalogue").onchange = () => act(editCatalogue);
  $("publishing").onsubmit = (event) => {
    event.preventDefault();
    act(async () => {
      if (inCatalogue() && !$("title").value.trim()) throw new Error("Give the catalogue a title.");
      await publish();
    });
  };
  draw();
}
