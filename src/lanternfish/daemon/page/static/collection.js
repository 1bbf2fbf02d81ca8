// The page for one collection: its description, its files, and its download or share if this computer has
// one. Published catalogues and mirrors use this page too, without the files. The route has either a `link`
// or a transfer's `id`.

import { call, POLL_MS, useAction, useQuery } from "./api.js";
import { Cite, ReplacedNotice } from "./cite.js";
import { go, open, placeIn, updateRoute, useRetainedState } from "./navigation.js";
import { Connections, FixityPanel, isCatalogue, isFolderMissing, Status } from "./transfers.js";
import { buildTree, matching, SelectionCheckbox, Tree } from "./tree.js";
import { html, useMemo, useState } from "./vendor/preact.js";
import { revealViewer, Viewer } from "./viewer.js";
import { Busy, Collapsible, CopyButton, Cover, DefinitionList, Dialog, FolderPicker, Notice } from "./widgets.js";
import { filesAndSize, joinWithDots, languageName, nameOf, sentence, t, waitingFor } from "./words.js";

const MAIN_FIELDS = ["creator", "date", "language", "rights"];
export const OTHER_FIELDS = ["publisher", "contributor", "coverage", "type", "format", "identifier", "source", "relation"];

// Returns what the collection's own list of files says, and how a catalogue has `listed` it.
export function useLook(link, catalogue) {
  // This is a long poll: the daemon delays its reply until the file list arrives, so repeat it immediately
  // until then.
  const { result: answer, error } = useQuery(link && "look", { link, catalogue }, { every: ({ name }) => (name === null ? 0 : POLL_MS) });
  const { result: found } = useQuery(link && "search", { link, catalogue, limit: 1 }, {
    every: ({ collections }) => (collections[0]?.described?.awaited ? POLL_MS : null),
  });
  return { looked: answer?.link === link ? answer : null, listed: found?.collections[0], error };
}

export function CollectionPage({ here, node }) {
  const { result: named, error: lost } = useQuery(here.id && "summary", { id: here.id });
  const link = here.link ?? (named && !isCatalogue(named) ? named.link : null);
  const { looked, listed, error } = useLook(link, here.catalogue);
  const id = here.id ?? looked?.transfer;
  const { result: transfer } = useQuery(id && "show", { id });
  const title = listed?.title ?? transfer?.title ?? looked?.name ?? t("collection.untitled");
  const waiting = looked?.waiting ?? transfer?.waiting;
  const download = useDownload(link, looked?.name ?? listed?.name, transfer, node);
  const isWhole = looked?.yours || (transfer && !(transfer.part || transfer.state === "choosing" || isFolderMissing(transfer)));
  const [count, bytes] = [looked?.file_count ?? listed?.files, looked?.total_bytes ?? listed?.bytes];
  function contents() {
    if (looked?.name) {
      return html`<${Contents} key=${link} looked=${looked} listed=${listed} here=${here} transfer=${transfer} waiting=${waiting} download=${download} />`;
    }
    if (error) return html`<${Notice} bad>${sentence(error)}<//>`;
    // If there is a transfer, its status panel already says what it is waiting for.
    if (!link || transfer) return null;
    if (looked?.yours) return html`<${Notice}>${t("collection.notShared")}<//>`;
    return html`<${Busy}>${t("collection.fetching")} ${waiting && waiting.stage !== "transfer" && waitingFor(waiting)}<//>`;
  }
  if (lost) return html`<${Notice} bad>${lost}<//>`;
  return html`
    <${Description} title=${title} listed=${listed}>
      ${link && !isWhole && html`<button class="primary" onClick=${download.begin(null)}>${t("collection.download")}</button>`}
      ${link && !isWhole && !transfer && html`
        <button title=${t("status.backgroundHint")} onClick=${download.begin(null, null, { background: true })}>${t("collection.later")}</button>`}
      ${link ? html`<${Cite} link=${link} listed=${listed} />` : transfer?.link && html`<${CopyButton} text=${transfer.link} />`}
      ${listed?.news && html`<span class="pill" data-tone="warm">${t(`news.${listed.news}`)}</span>`}
      ${count !== undefined && html`<small>${filesAndSize(count, bytes)}</small>`}
    <//>
    ${here.notice && html`<${Notice}>${here.notice}<//>`}
    ${link && !transfer && html`<${ReplacedNotice} link=${link} here=${here} />`}
    ${download.prompts}
    ${transfer && html`<${Status} transfer=${transfer} />`}
    ${contents()}
    ${transfer?.fixity && html`<${FixityPanel} transfer=${transfer} />`}
    ${transfer && html`<${Connections} transfer=${transfer} />`}`;
}

function factOf(about, name) {
  const value = about[name];
  return [t(`about.${name}`), value && (name === "language" ? languageName(value) : name === "subject" ? value.join("; ") : value)];
}

export function Description({ title, listed, children }) {
  const about = listed?.about ?? {};
  const shelf = (changes) => () => open({ page: "library", catalogue: listed.catalogue_link, ...changes });
  const fact = (name) => factOf(about, name);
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
          <${DefinitionList} facts=${MAIN_FIELDS.map(fact)} />
          ${about.subject?.length > 0 && html`
            <div class="chips" role="group" aria-label=${t("about.subject")}>
              ${about.subject.map((subject) => html`<button dir="auto" onClick=${shelf({ filters: { subject } })}>${subject}</button>`)}
            </div>`}
          <${Collapsible} summary=${joinWithDots(listed.publisher && t("library.publishedBy", { publisher: listed.publisher }), t("collection.more"))}>
            <${DefinitionList} facts=${[...OTHER_FIELDS.map(fact), [t("library.fingerprint"), html`<code>${listed.signer}</code>`],
              [t("cite.exact"), html`<code>${listed.link}</code>`]]} />
          <//>`}
        <div class="actions">${children}</div>
      </div>
    </div>`;
}

// Returns `begin(files)`, which makes a click handler that downloads those file indexes, or every file for
// null. If a catalogue says that this is the new edition of a saved download, the user is first asked whether
// to update that. Any other download of the same name is another collection, so another folder is asked for.
// The returned `prompts` element renders those questions.
function useDownload(link, name, transfer, node) {
  const { act, errorMessage } = useAction();
  const [clash, setClash] = useState(null);
  const { result: earlier, isStale } = useQuery(link && !transfer && "earlier_edition", { link });
  const isNamesake = (one) => one.name === name && one.path === node.folder && one.link !== link;
  const get = (terms) => call("get", { link, to: node.folder, seed: node.seed, public: node.seed && node.public, ...terms });
  const update = (terms, { folder, name }) => get({ ...terms, to: folder, replace: name });
  async function beginAnew(terms) {
    const earlier = await call("earlier_edition", { link });
    if (earlier) return earlier.saved ? setClash({ terms, earlier }) : update(terms, earlier);
    const namesakes = name ? (await call("list", { search: name, kind: "get" })).transfers.filter(isNamesake) : [];
    return namesakes.every((one) => one.newer_edition?.link === link) ? get(terms) : setClash({ terms });
  }
  const begin = (files, then, terms) =>
    act(async () => {
      if (transfer && isFolderMissing(transfer)) {
        await get({ files, to: transfer.path });
      } else if (transfer) {
        await call("choose", { id: transfer.id, files });
      } else {
        await beginAnew({ files, ...terms });
      }
      then?.();
    });
  const close = () => setClash(null);
  const question = clash?.earlier
    ? html`
      <${Dialog} title=${t("clash.title", { name: clash.earlier.name })} action=${t("clash.update")} onClose=${close}
        onSubmit=${() => update(clash.terms, clash.earlier)}>
        <p>${t("clash.lead")}</p>
        <button type="button" onClick=${() => setClash({ terms: clash.terms })}>${t("clash.elsewhere")}</button>
      <//>`
    : clash && html`
      <${FolderPicker} title=${t("clash.pick", { name })} start=${node.folder} onClose=${close}
        onChoose=${(to) => get({ ...clash.terms, to })} />`;
  const note = earlier && !isStale && html`<${Notice}>${t(earlier.saved ? "clash.note" : "clash.unfinished", { name: earlier.name })}<//>`;
  return { begin, prompts: html`${note}${errorMessage}${question}` };
}

// Without `download`, as at a gateway, the browser saves files itself.
export function Contents({ looked: { link, content, file_count, yours }, listed, here, transfer, waiting, download }) {
  // The list is fetched again when the files' descriptions arrive or change, and meanwhile stays as it was.
  const described = listed?.described && !listed.described.awaited ? listed.described.id : null;
  const [whole, setWhole] = useRetainedState("tree", link, null);
  const isOutdated = !whole || (listed && whole.described !== described);
  const described_by = described && listed.catalogue_link;
  const [typed, setFilter] = useRetainedState("filter", link, null);
  const [selection, setSelection] = useRetainedState("selection", link, null);
  const { result: listing, error, isStale } = useQuery(isOutdated && "files", { id: link, limit: file_count, described_by }, { every: null });
  if (listing && isOutdated && !isStale && !error) setWhole({ ...buildTree(listing.files), described });
  const file = useMemo(() => whole?.files.find((one) => one.path === here.file), [whole, here.file]);
  // A link may name a folder, or a file that this edition lacks. That name is then searched for.
  const filter = typed ?? (whole && !file && here.file ? here.file : "");
  const root = useMemo(() => (whole && filter.trim() ? buildTree(matching(whole.files, filter)) : whole), [whole, filter]);
  if (!root) return error ? html`<${Notice} bad>${error}<//>` : html`<${Busy}>${t("collection.fetching")}<//>`;

  const address = ({ index }) => `${content}/${index}`;
  const isHere = yours || Boolean(transfer?.saved && !transfer.part);
  // The parameters with which to ask for a picture's preview. A picture that is here needs none but the publisher's own.
  const previewOf = listed?.has_previews && (yours || !isHere) ? ({ index }, kind) => ({ link, catalogue: listed.catalogue_link, index, kind }) : null;
  const canDownload = download && !yours && (!transfer?.saved || transfer.part);
  const chosen = selection ? whole.files.filter(({ index }) => selection.has(index)) : [];
  const chosenBytes = chosen.reduce((sum, { size }) => sum + size, 0);
  function close() {
    document.querySelector("#files [aria-current=true]")?.focus();
    go({ ...here, file: null });
  }
  return html`
    <div class="desk ${file ? "open" : ""}">
      ${file && html`
        <${Viewer} link=${link} file=${file} files=${root.files} address=${address} previewOf=${previewOf} isHere=${isHere} waiting=${waiting} isDescribed=${Boolean(listed)}
          onTurn=${(other) => updateRoute({ file: other.path })} onClose=${close}
          caption=${file.about && html`<${Caption} key=${file.index} link=${link} file=${file} described_by=${described_by} />`}>
          <${Cite} link=${link} listed=${listed} file=${file} start=${() => placeIn(link, file)} />
          ${canDownload && html`<${DownloadOne} key=${file.index} link=${link} file=${file} isOver=${Boolean(transfer?.saved)} download=${download} />`}
          ${!download && html`<a class="button" href=${address(file)} download=${nameOf(file)}>${t("gateway.save")}</a>`}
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
              <${SelectionCheckbox} node=${root} selection=${selection} onSelect=${setSelection} />
              <span>${t(root === whole ? "files.all" : "files.allMatching")}</span>
            </label>
            <button class="primary" disabled=${chosen.length === 0} onClick=${download.begin([...selection], () => setSelection(null))}>
              ${t("files.download", { extent: filesAndSize(chosen.length, chosenBytes) })}
            </button>
          </div>`}
        ${listed?.described?.awaited && html`<small>${t("files.undescribed")}</small>`}
        ${root.files.length === 0 && html`<p role="status">${t("files.nothing")}</p>`}
        <${Tree} link=${link} root=${root} address=${address} previewOf=${previewOf} current=${file} selection=${selection} onSelect=${setSelection}
          isDownloading=${transfer?.kind === "get"} onOpen=${(one) => (one === file ? revealViewer() : go({ ...here, file: one.path }))} />
      </section>
    </div>`;
}

// What the catalogue says of one file. The list of files has all but its long description.
function Caption({ link, file, described_by }) {
  const about = useQuery(described_by && "files", { id: link, indices: [file.index], described_by }, { every: null }).result?.files[0].about ?? file.about;
  const facts = [...MAIN_FIELDS, "subject", ...OTHER_FIELDS].map((name) => factOf(about, name));
  return html`
    <div id="caption" class="stack tight">
      ${about.description && html`<p class="prose" dir="auto">${about.description}</p>`}
      <${DefinitionList} facts=${[...facts, [t("about.file"), file.path]]} />
    </div>`;
}

// Once the download `isOver`, a chosen file that is not in its folder has been deleted.
function DownloadOne({ link, file, isOver, download }) {
  const [state] = useQuery("files", { id: link, indices: [file.index] }).result?.files ?? [];
  if (state?.wanted && (state.saved || !isOver)) return html`<small>${t(state.saved ? "files.saved" : "files.chosen")}</small>`;
  return html`<button onClick=${download.begin([file.index])}>${t("viewer.download")}</button>`;
}
