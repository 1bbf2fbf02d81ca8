// One collection: its description, its files, and its download or share if this computer has one.
// A publication or a mirror is shown here too, without files. The place gives a `link`, or a transfer's `id`.

import { call, useAction, useAnswer } from "./api.js";
import { amend, go, open, useKept } from "./navigation.js";
import { Care, Connections, isAway, isCatalogue, Status } from "./transfers.js";
import { growTree, matching, Tick, Tree } from "./tree.js";
import { html, useMemo, useState } from "./vendor/preact.js";
import { Viewer } from "./viewer.js";
import { Busy, CopyButton, Cover, Dialog, Facts, FolderPicker, Fold, Notice } from "./widgets.js";
import { dotted, extent, languageName, sentence, t, waitingFor } from "./words.js";

const MAIN_FIELDS = ["creator", "date", "language", "rights"];
export const OTHER_FIELDS = ["publisher", "contributor", "coverage", "type", "format", "identifier", "source", "relation"];

export function CollectionPage({ here, node }) {
  const { result: named, error: lost } = useAnswer(here.id && "summary", { id: here.id });
  const link = here.link ?? (named && !isCatalogue(named) ? named.link : null);
  // The daemon holds this request until the list of files arrives, so it is repeated at once until then.
  const { result: answer, error } = useAnswer(link && "look", { link }, { every: ({ name }) => (name === null ? 0 : 1000) });
  const looked = answer?.link === link ? answer : null;
  const id = here.id ?? looked?.transfer;
  const { result: transfer } = useAnswer(id && "show", { id });
  const { result: found } = useAnswer(link && "search", { link, catalogue: here.catalogue, limit: 1 }, { every: null });
  const listed = found?.collections[0];
  const title = listed?.title ?? looked?.name ?? transfer?.title ?? t("collection.untitled");
  const waiting = looked?.waiting ?? transfer?.waiting;
  const download = useDownload(link, looked?.name ?? listed?.name, transfer, node);
  const isWhole = looked?.yours || (transfer && !(transfer.part || transfer.state === "choosing" || isAway(transfer)));
  const [count, bytes] = [looked?.file_count ?? listed?.files, looked?.total_bytes ?? listed?.bytes];
  function contents() {
    if (looked?.name) {
      return html`<${Contents} key=${link} looked=${looked} here=${here} transfer=${transfer} waiting=${waiting} download=${download} />`;
    }
    if (error) return html`<${Notice} bad>${sentence(error)}<//>`;
    if (!link || transfer) return null; // a transfer's status says what it is waiting for
    if (looked?.yours) return html`<${Notice}>${t("collection.notShared")}<//>`;
    return html`<${Busy}>${t("collection.fetching")} ${waiting && waiting.stage !== "transfer" && waitingFor(waiting)}<//>`;
  }
  if (lost && !named) return html`<${Notice} bad>${lost}<//>`;
  return html`
    <${Description} title=${title} listed=${listed}>
      ${link && !isWhole && html`<button class="primary" onClick=${download.begin(null)}>${t("collection.download")}</button>`}
      ${(link ?? transfer?.link) && html`<${CopyButton} text=${link ?? transfer.link} />`}
      ${listed?.news && html`<span class="pill" data-tone="warm">${t(`news.${listed.news}`)}</span>`}
      ${count !== undefined && html`<small>${extent(count, bytes)}</small>`}
    <//>
    ${download.outlet}
    ${transfer && html`<${Status} transfer=${transfer} />`}
    ${contents()}
    ${transfer?.fixity && html`<${Care} transfer=${transfer} />`}
    ${transfer && html`<${Connections} transfer=${transfer} />`}`;
}

function Description({ title, listed, children }) {
  const about = listed?.about ?? {};
  const shelf = (changes) => () => open({ page: "library", catalogue: listed.catalogue_link, ...changes });
  const fact = (name) => [t(`about.${name}`), name === "language" && about[name] ? languageName(about[name]) : about[name]];
  return html`
    <div class="description ${listed?.cover ? "covered" : ""}">
      ${listed?.cover && html`<${Cover} title=${title} cover=${listed.cover} />`}
      <div class="stack">
        <div class="stack tight">
          ${listed && html`<button class="eyebrow quiet" dir="auto" onClick=${shelf()}>${listed.catalogue}</button>`}
          <h1 dir="auto">${title}</h1>
        </div>
        ${listed?.description && html`<p class="prose" dir="auto">${listed.description}</p>`}
        ${listed && html`
          <${Facts} facts=${MAIN_FIELDS.map(fact)} />
          ${about.subject?.length > 0 && html`
            <div class="chips" role="group" aria-label=${t("about.subject")}>
              ${about.subject.map((subject) => html`<button dir="auto" onClick=${shelf({ filters: { subject } })}>${subject}</button>`)}
            </div>`}
          <${Fold} summary=${dotted(listed.publisher && t("library.publishedBy", { publisher: listed.publisher }), t("collection.more"))}>
            <${Facts} facts=${[...OTHER_FIELDS.map(fact), [t("library.fingerprint"), html`<code>${listed.signer}</code>`]]} />
          <//>`}
        <div class="actions">${children}</div>
      </div>
    </div>`;
}

// `begin(files)` makes a handler that downloads those indices, or every file for null. If an earlier download has
// the collection's name, the person first says whether this is its new edition. `outlet` holds that question.
function useDownload(link, name, transfer, node) {
  const { act, complaint } = useAction();
  const [clash, setClash] = useState(null);
  const { result: downloads } = useAnswer(name && !transfer && "list", { search: name, kind: "get" }, { every: null });
  const namesake = ({ transfers }) => transfers.find((one) => one.name === name && one.path === node.folder && one.link !== link);
  const get = (terms) => call("get", { link, to: node.folder, seed: node.seed, ...terms });
  const begin = (files, then) =>
    act(async () => {
      if (transfer && isAway(transfer)) {
        await get({ files, to: transfer.path });
      } else if (transfer) {
        await call("choose", { id: transfer.id, files });
      } else {
        const earlier = name && namesake(await call("list", { search: name, kind: "get" }));
        earlier ? setClash({ files, canUpdate: earlier.saved !== null }) : await get({ files });
      }
      then?.();
    });
  const close = () => setClash(null);
  const question = clash?.canUpdate
    ? html`
      <${Dialog} title=${t("clash.title", { name })} action=${t("clash.update")} onClose=${close}
        onSubmit=${() => get({ files: clash.files, replace: name })}>
        <p>${t("clash.lead")}</p>
        <button type="button" onClick=${() => setClash({ ...clash, canUpdate: false })}>${t("clash.elsewhere")}</button>
      <//>`
    : clash && html`
      <${FolderPicker} title=${t("clash.pick", { name })} start=${node.folder} onClose=${close}
        onChoose=${(to) => get({ files: clash.files, to })} />`;
  const note = downloads && namesake(downloads)?.saved && html`<${Notice}>${t("clash.note", { name })}<//>`;
  return { begin, outlet: html`${note}${complaint}${question}` };
}

function Contents({ looked: { link, ticket, file_count, yours }, here, transfer, waiting, download }) {
  const [whole, setWhole] = useKept("tree", link, null);
  const [filter, setFilter] = useKept("filter", link, "");
  const [selection, setSelection] = useKept("selection", link, null);
  const { result: listing, error } = useAnswer(!whole && "files", { id: link, limit: file_count }, { every: null });
  if (listing && !whole) setWhole(growTree(listing.files));
  const root = useMemo(() => (whole && filter.trim() ? growTree(matching(whole.files, filter)) : whole), [whole, filter]);
  const file = useMemo(() => whole?.files.find((one) => one.path === here.file), [whole, here.file]);
  if (!root) return error ? html`<${Notice} bad>${error}<//>` : html`<${Busy}>${t("collection.fetching")}<//>`;

  const canDownload = !yours && (!transfer?.saved || transfer.part);
  const chosen = selection ? whole.files.filter(({ index }) => selection.has(index)) : [];
  const chosenBytes = chosen.reduce((sum, { size }) => sum + size, 0);
  function close() {
    document.querySelector("#files [aria-current=true]")?.focus();
    go({ ...here, file: null });
  }
  return html`
    <div class="desk ${file ? "open" : ""}">
      ${file && html`
        <${Viewer} file=${file} files=${root.files} address=${({ index }) => `content/${link}/${ticket}/${index}`} waiting=${waiting}
          onTurn=${(other) => amend({ file: other.path })} onClose=${close}>
          ${canDownload && html`<${DownloadOne} key=${file.index} link=${link} file=${file} download=${download} />`}
        <//>`}
      <section key="files" class="panel stack" aria-label=${t("files.title")}>
        <div class="actions">
          <input class="grow" type="search" value=${filter} aria-label=${t("files.filter")} placeholder=${t("files.filter")}
            autocomplete="off" spellcheck=${false} dir="auto" onInput=${({ target }) => setFilter(target.value)} />
          ${(canDownload || selection) && html`
            <button onClick=${() => setSelection(selection ? null : new Set())}>${t(selection ? "common.cancel" : "files.select")}</button>`}
        </div>
        ${selection && html`
          <div class="actions">
            <label class="check grow">
              <${Tick} node=${root} selection=${selection} onSelect=${setSelection} />
              <span>${t(root === whole ? "files.all" : "files.allMatching")}</span>
            </label>
            <button class="primary" disabled=${chosen.length === 0} onClick=${download.begin([...selection], () => setSelection(null))}>
              ${t("files.download", { extent: extent(chosen.length, chosenBytes) })}
            </button>
          </div>`}
        ${root.files.length === 0 && html`<p role="status">${t("files.nothing")}</p>`}
        <${Tree} link=${link} root=${root} current=${file} selection=${selection} onSelect=${setSelection}
          isDownloading=${transfer?.kind === "get"} onOpen=${(one) => one === file || go({ ...here, file: one.path })} />
      </section>
    </div>`;
}

function DownloadOne({ link, file, download }) {
  const [state] = useAnswer("files", { id: link, indices: [file.index] }).result?.files ?? [];
  if (state?.wanted) return html`<small>${t(state.verified_bytes === state.size ? "files.saved" : "files.chosen")}</small>`;
  return html`<button onClick=${download.begin([file.index])}>${t("viewer.download")}</button>`;
}
