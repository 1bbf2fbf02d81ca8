// The pages for publishing a catalogue with descriptions, and for sharing one folder by link. The daemon
// previews every change, so the user sees which files would be published before any are.

import { call, useAction, useQuery } from "./api.js";
import { OTHER_FIELDS } from "./collection.js";
import { send } from "./connection.js";
import { go, open, updateRoute } from "./navigation.js";
import { Moved, Status } from "./transfers.js";
import { html, useLayoutEffect, useRef, useState } from "./vendor/preact.js";
import { Busy, Check, Collapsible, CopyButton, DefinitionList, Dialog, Field, FolderPicker, Notice } from "./widgets.js";
import { decodeText, filesAndSize, foldCase, joinWithDots, size, t } from "./words.js";

// A CSV file larger than this many bytes is refused, since it would not fit in an API request.
const MAX_CSV_BYTES = 32_000_000;
const EXPORT_LIFETIME_MS = 60_000; // The browser has this long to begin saving an export.
const ROWS_PER_PAGE = 20;
const STATUS_COLOURS = { new: "good", changed: "warm", removed: "bad" };
const ANSWER_LABELS = { damage_question: "review.vouch", question: "review.confirm", late_question: "review.others" };
const PICTURE = /\.(jpe?g|png|gif|webp|tiff?|bmp)$/i;

const PublishModeTabs = ({ page }) => html`
  <div class="chips">
    ${["publish", "share"].map((one) => html`
      <button aria-pressed=${one === page} onClick=${() => go({ page: one })}>${t(`ways.${one}`)}</button>`)}
  </div>`;

const split = (text, separator) => text.split(separator).map((part) => part.trim()).filter(Boolean);

// Stores the restrictions among a path's rules. If they touch what the catalogue lists, the daemon takes it down.
const store = (path, { exclude = [], hidden }) =>
  (exclude.length > 0 || hidden === false) && call("exclude", { path, exclude, hidden: hidden === false ? false : null });

// Says how far the home's takedown has got, whether or not anything is publishing.
function TakedownNotice() {
  const { result: takedown } = useQuery("takedown");
  return takedown && html`<${Notice} bad=${!takedown.announced}><p id="takedown" role="status" dir="auto">${takedown.message}</p><//>`;
}

// Offers a takedown while the editor cannot, as when an edition is being read. It needs no preview of the edition.
function Takedowns() {
  const { result: paths } = useQuery("published_paths");
  const [dialog, setDialog] = useState(null);
  const [words, setWords] = useState("");
  const { act, errorMessage } = useAction();
  if (!paths?.length) return null;
  const collections = paths.map((path) => ({ path, name: path.split(/[\\/]/).pop(), about: {} }));
  function row(one) {
    const { path, name } = one;
    const review = () => setDialog(html`<${ReviewDialog} collection=${one} onSave=${(rules) => store(path, rules)} onClose=${() => setDialog(null)} />`);
    return html`
      <li key=${path} class="actions">
        <bdi class="grow">${path}</bdi>
        <button aria-label=${t("publish.reviewNamed", { name })} onClick=${review}>${t("publish.review")}</button>
        <button aria-label=${t("publish.takeDownNamed", { name })} onClick=${act(() => call("exclude", { path, whole: true }))}>${t("publish.takeDown")}</button>
      </li>`;
  }
  return html`
    <section class="panel stack" aria-labelledby="takedowns">
      <h2 id="takedowns">${t("publish.takedowns")}</h2>
      ${errorMessage}
      ${paths.length > ROWS_PER_PAGE && html`
        <input type="search" value=${words} aria-label=${t("publish.search")} placeholder=${t("publish.search")}
          autocomplete="off" spellcheck=${false} dir="auto" onInput=${({ target }) => setWords(target.value)} />`}
      <${Rows} collections=${withWords(collections, words)} row=${row} />
    </section>
    ${dialog}`;
}

export function PublishPage() {
  const { result: key } = useQuery("key");
  const { result: own } = useQuery("list", { kind: "publish" });
  const [backsUp, setBacksUp] = useState(true);
  if (key === undefined || !own) return null;
  const [publication] = own.transfers;
  return html`
    <${PublishModeTabs} page="publish" />
    <h1 dir="auto">${publication?.name ?? t("publish.title")}</h1>
    ${!publication && html`<p class="prose">${t("publish.lead")}</p>`}
    ${publication && html`
      <${Status} transfer=${publication}>
        <button onClick=${() => open({ page: "collection", id: publication.id })}>${t("care.title")}</button>
      <//>`}
    ${!publication && key?.has_edition && html`<${TakedownNotice} />`}
    ${key && html`<${Key} ...${key} />`}
    ${publication?.state === "reading" ? html`<${Takedowns} />` : html`<${Edition} publication=${publication} hasEdition=${Boolean(key?.has_edition)}
      needsBackup=${!key || (key.needs_backup && !key.has_edition)} backsUp=${backsUp} setBacksUp=${setBacksUp} />`}`;
}

function Key({ link, fingerprint, backup, needs_backup }) {
  const [picking, setPicking] = useState(false);
  const button = html`<button class=${needs_backup ? "primary" : ""} onClick=${() => setPicking(true)}>${t("key.backUp")}</button>`;
  return html`
    ${needs_backup && html`<${Notice} bad><p><strong>${t("key.urge")}</strong> ${t("key.why")}</p>${button}<//>`}
    <section class="panel stack" aria-labelledby="giving">
      <h2 id="giving">${t("key.title")}</h2>
      <p>${t("key.lead")}</p>
      <${DefinitionList} facts=${[
        [t("key.link"), html`<code id="catalogue-link">${link}</code>`],
        [t("library.fingerprint"), html`<code id="fingerprint">${fingerprint}</code>`],
        [t("key.backup"), !needs_backup && backup],
      ]} />
      <div class="actions">
        <${CopyButton} text=${link} /> <${CopyButton} text=${fingerprint} label=${t("key.copy")} /> ${!needs_backup && button}
      </div>
    </section>
    ${picking && html`
      <${FolderPicker} title=${t("key.where")} onChoose=${(folder) => call("back_up_key", { folder })} onClose=${() => setPicking(false)}>
        <small>${t("key.secret")}</small>
      <//>`}`;
}

// Asks each question that a preview has, with a box of its own. An answer is valid only for that list of files. The
// `late_question` comes from the last attempt, since it arises only once the files have been read.
function useQuestions(preview) {
  const [answers, setAnswers] = useState([]);
  const asked = Object.keys(ANSWER_LABELS).filter((name) => preview?.[name]).map((name) => ({ name, ...preview[name] }));
  const given = asked.map(({ code }) => code).filter((code) => answers.includes(code));
  const questions = asked.map(({ name, text, lines = [text], code }) => html`
    <${Notice} key=${name} bad>
      <div id=${name} class="stack tight">
        ${lines.map((line) => html`<p dir="auto">${line.endsWith(":") ? html`<strong>${line}</strong>` : line} </p>`)}
      </div>
      ${name === "damage_question" && html`<p>${t("review.repairFirst")}</p>`}
      <${Check} label=${t(ANSWER_LABELS[name])} checked=${given.includes(code)}
        onChange=${() => setAnswers(given.includes(code) ? given.filter((one) => one !== code) : [...given, code])} />
    <//>`);
  return { questions, confirm: given.join("-") || null, isUnanswered: given.length < asked.length };
}

// The daemon keeps the draft of an edition, so that it outlasts the tab, and is the same in every tab.
let drafted = { draft: {}, heading: {} };
let showDraft;
export function adoptDraft(next) {
  drafted = next ?? drafted;
  showDraft?.({});
}

// Returns the `draft`, its `heading`, and a function that changes them. What was last `sent` becomes the draft again if
// the publication has failed or has a question, and no edition has been signed since.
function useDraft(publication) {
  const [, redraw] = useState();
  useLayoutEffect(() => ((showDraft = redraw), () => (showDraft = null)), []);
  function update(edit) {
    adoptDraft({ ...drafted, returned: null, ...edit(drafted) });
    send({ draft: drafted });
  }
  const hasStopped = (one, sent) => (one?.question ? one.question.code !== sent.answered : one?.state === "failed");
  const editionNumber = async () => ((await call("key"))?.has_edition ? (await call("preview_edition", { keep: true })).kept_from[0] : 0);
  // A request that has failed is tried again. If that succeeds, the draft that `returned` untouched has been published.
  useLayoutEffect(() => {
    const { returned } = drafted;
    const clear = (number) => number !== returned.follows && returned === drafted.returned && update(() => ({ draft: {}, heading: {} }));
    if (returned && publication?.state !== "failed" && !publication?.question) editionNumber().then(clear, () => {});
  }, [publication?.state, drafted.returned]);
  async function restore() {
    // What is shown may be from before the draft was sent.
    const { sent } = drafted;
    if (!hasStopped((await call("list", { kind: "publish" })).transfers[0], sent)) return;
    const number = await editionNumber();
    if (sent !== drafted.sent) return;
    update(({ draft, heading }) =>
      sent.follows === number ? { draft: { ...sent.draft, ...draft }, heading: { ...sent.heading, ...heading }, sent: null, returned: sent } : { sent: null });
  }
  useLayoutEffect(() => {
    if (drafted.sent && hasStopped(publication, drafted.sent)) restore().catch(() => {}); // The edition's own preview shows any error.
  }, [publication, drafted.sent]);
  return { ...drafted, update };
}

// The editor for the catalogue's next edition. Its draft holds only the user's changes, as parameters for
// `publish`.
function Edition({ publication, hasEdition, needsBackup, backsUp, setBacksUp }) {
  const { draft, heading, update } = useDraft(publication);
  const setDraft = (edit) => update((old) => ({ draft: edit(old.draft) }));
  const setHeading = (heading) => update(() => ({ heading }));
  const [dialog, setDialog] = useState(null);
  const [unchecked, setUnchecked] = useState(0); // The number of changes that the daemon is still validating.
  const { act, busy: isActing, errorMessage } = useAction();
  const busy = isActing || unchecked > 0;
  const chooser = useRef();
  function request(changes) {
    const { descriptions = {}, described_files = {}, choices = {}, lasting_names = {}, ...rest } = { keep: hasEdition, ...draft, ...changes };
    const listed = (table) => Object.fromEntries(Object.entries(table).filter(([path]) => !rest.without?.includes(path)));
    return { ...rest, descriptions: listed(descriptions), described_files: listed(described_files), choices: listed(choices), lasting_names: listed(lasting_names) };
  }
  const isBegun = hasEdition || Object.keys(draft).length > 0;
  const { result: takedown } = useQuery(hasEdition && "takedown");
  const [moves, setMoves] = useState(0);
  const { result: preview, error, isStale } = useQuery(isBegun && "preview_edition", request(), { every: null, version: `${publication?.state} ${moves}` });
  const { result: usage } = useQuery(hasEdition && "usage", {}, { every: null, version: moves });
  const [words, setWords] = useState("");
  const { questions, confirm, isUnanswered } = useQuestions(isBegun ? { ...preview, late_question: publication?.question } : null);

  // Validates a change with the daemon, and adds it to the draft only if it is accepted. The user may make
  // other changes in the meantime, so each change is a function that is applied to the latest draft.
  async function change(edit, check, storing) {
    setUnchecked((count) => count + 1);
    try {
      await storing;
      const next = await call("preview_edition", request(edit(draft)));
      check?.(next);
      setDraft((latest) => ({ ...latest, ...edit(latest) }));
    } finally {
      setUnchecked((count) => count - 1);
    }
  }
  const adding = (list, path) => (old) => ({ [list]: [...new Set([...(old[list] ?? []), path])] });
  const setting = (table, path, value) => (old) => ({ [table]: { ...old[table], [path]: { ...old[table]?.[path], ...value } } });
  const restoring = (path) => (old) => ({ ...adding("paths", path)(old), without: old.without?.filter((one) => one !== path) });
  // A move is stored at once, and what the draft says about the collection goes along.
  const moving = (places) => {
    const rename = (one) => places.get(one) ?? one;
    const renamed = (value) => (Array.isArray(value) ? value.map(rename) : value && Object.fromEntries(Object.entries(value).map(([key, one]) => [rename(key), one])));
    setDraft((old) => Object.fromEntries(Object.entries(old).map(([name, value]) => [name, renamed(value)])));
    setMoves((count) => count + 1);
  };
  async function importCsv({ target }) {
    const [file] = target.files;
    const bytes = await file.slice(0, MAX_CSV_BYTES).arrayBuffer();
    target.value = "";
    if (file.size > MAX_CSV_BYTES) throw new Error(t("publish.csvTooLarge", { size: size(MAX_CSV_BYTES) }));
    const csv = decodeText(new Uint8Array(bytes));
    if (csv === null || csv.includes("\0")) throw new Error(t("publish.csvNotUtf8", { name: file.name }));
    await adopt({ descriptions: {}, csv });
  }
  // Adds to the draft what the daemon makes of a spreadsheet, or of a file's description.
  async function adopt(changes) {
    const imported = await call("preview_edition", request(changes));
    const ofFiles = Object.fromEntries(imported.collections.filter((one) => one.imported_files).map((one) => [one.path, one.imported_files]));
    setDraft((latest) => ({ ...latest, descriptions: withImported(latest.descriptions, imported), described_files: { ...latest.described_files, ...ofFiles } }));
  }
  // New exclusions are stored at once, so that they outlast the draft. Only publishing can lift one.
  const saveRules = (path, rules) => change(setting("choices", path, rules), null, store(path, rules));
  const citing = (path, name) => (old) => (name === undefined ? {} : { lasting_names: { ...old.lasting_names, [path]: name } });
  const describing = (path, { lasting_name, ...fields }) => (old) => ({ ...setting("descriptions", path, fields)(old), ...citing(path, lasting_name)(old) });
  // A description that would keep its collection from being published is refused in its dialog.
  const saveDescription = ({ path, trouble: before }, fields) => change(describing(path, fields), ({ collections }) => {
    const trouble = collections.find((one) => one.path === path)?.trouble;
    if (trouble && trouble !== before) throw new Error(trouble);
  });
  async function add(typed) {
    const { path } = await call("preview", { path: typed }); // which refuses what is missing or may not be shared
    await change(restoring(path));
  }
  const terms = { title: preview?.title ?? "", publisher: preview?.publisher ?? "", public: publication?.public ?? false, ...heading };
  // The request lists exactly the paths that are on the screen, so that a subfolder created since the preview
  // is not published unseen. The daemon refuses it if another edition has been signed since the preview.
  async function publish() {
    // The preview also removes a collection that has nothing left since its takedown.
    const isEmptied = ({ path, status }) => status === "removed" && takedown?.collections.includes(path);
    const without = [...(draft.without ?? []), ...collections.filter(isEmptied).map(({ path }) => path)];
    const { descriptions, described_files, choices, lasting_names } = request({ without });
    const naming = { title: terms.title.trim(), publisher: terms.publisher.trim() };
    await call("publish", { ...terms, ...naming, paths: listed.map(({ path }) => path), left_out: without, descriptions, described_files, choices, lasting_names, confirm,
      kept_from: preview.kept_from, unattended: false });
    update(() => ({ draft: {}, heading: {}, sent: { draft, heading, follows: preview.kept_from[0], answered: publication?.question?.code } }));
    scrollTo(0, 0);
  }
  // The first publication backs up its key before it begins, so that no catalogue depends on a single copy of it.
  const backUpAndPublish = () => setDialog(html`
    <${FolderPicker} title=${t("key.where")} onClose=${close}
      onChoose=${(folder) => call("back_up_key", { folder, before_publishing: listed.map(({ path }) => path) }).then(publish)}>
      <small>${t("key.why")} ${t("key.secret")}</small>
    <//>`);
  const discard = () => update(() => ({ draft: {}, heading: {} }));
  const close = () => setDialog(null);
  const pick = (title, onChoose, withFiles) => () =>
    setDialog(html`<${FolderPicker} title=${title} withFiles=${withFiles} onChoose=${onChoose} onClose=${close} />`);

  function row(one) {
    const { path, name, status, about, trouble } = one;
    const used = usage?.[path];
    const isDown = takedown?.collections.includes(path);
    const button = (verb, onClick) => html`
      <button aria-label=${t(`publish.${verb}Named`, { name })} onClick=${onClick}>${t(`publish.${verb}`)}</button>`;
    const describe = () => setDialog(html`
      <${Describe} collection=${one} typed=${draft.descriptions?.[path]} rules=${draft.choices?.[path]} onSave=${(fields) => saveDescription(one, fields)} onClose=${close} />`);
    const describeFile = () => setDialog(html`
      <${DescribeFile} collection=${one} rules=${draft.choices?.[path]} onClose=${close}
        onSave=${(file, about) => adopt({ descriptions: { [`${path}/${file}`]: about } })} />`);
    const review = () => setDialog(html`
      <${ReviewDialog} collection=${one} rules=${draft.choices?.[path]} onSave=${(rules) => saveRules(path, rules)} onClose=${close} />`);
    const counts = { ...one, deleted: one.deleted - one.withdrawn };
    const changes = status === "changed" ? ["added", "edited", "deleted", "damaged"].map((kind) => counts[kind] && t(`publish.${kind}`, { count: counts[kind] })) : [];
    const fields = one.fields.map((key) => t(`about.${key}`)).join(", ");
    const former = one.former_lasting_name;
    return html`
      <li key=${status === "removed" ? `${path}/` : path} class="stack tight">
        <div class="actions">
          <h3 class="grow"><bdi>${about.title ?? name}</bdi> <span class="pill" data-tone=${STATUS_COLOURS[status]}>${t(`edition.${status}`)}</span></h3>
          ${status !== "removed" && [button("describe", describe), one.files > 1 && button("describeFile", describeFile), button("review", review), button("leave", act(() => change(adding("without", path))))]}
          ${status === "removed" && !isDown && button("takeDown", act(() => call("exclude", { path, whole: true })))}
          ${status === "changed" && Boolean(trouble || counts.deleted || one.edited) && html`<${Moved} path=${path} name=${name} onMoved=${moving} />`}
          ${status === "removed" && button("restore", act(() => change(restoring(path))))}
        </div>
        <small>${joinWithDots(path, status !== "removed" && filesAndSize(one.files, one.bytes), status === "new" && !one.cover && t("publish.noCover"),
          one.described_files && t("publish.describedFiles", { count: one.described_files }), one.moved_from && t("publish.moved", { path: one.moved_from }), ...changes, fields && t("publish.described", { fields }),
          one.lasting_name && one.lasting_name !== name && t("publish.citedAs", { name: one.lasting_name }),
          used?.served_bytes && t("publish.served", { size: size(used.served_bytes), count: used.downloads }))}</small>
        ${former && html`
          <div class="actions">
            <p class="grow error">${t("publish.linkEnds", { name: former })}</p>
            ${button("keepLink", act(() => change(citing(path, former))))}
          </div>`}
        ${one.is_taken_down && !one.withdrawn && html`<p class="error">${t("publish.isDown")}</p>`}
        ${one.withdrawn > 0 && html`<p class="error">${t("publish.withdrawn", { count: one.withdrawn })}</p>`}
        ${trouble && html`<p class="error">${one.bad_names ? t("publish.badNames") : trouble}</p>`}
      </li>`;
  }

  const collections = (isBegun && preview?.collections) || [];
  const [altered, unchanged] = [false, true].map((is) => collections.filter(({ status, trouble }) => is === (status === "unchanged" && !trouble)));
  const listed = collections.filter(({ status }) => status !== "removed");
  const found = collections.length > 1 && words.trim() ? withWords(collections, words) : null;
  const isRenamed = ["title", "publisher"].some((name) => terms[name].trim() !== (preview?.[name] ?? ""));
  const field = (name) => ({ value: terms[name], onInput: ({ target }) => setHeading({ ...heading, [name]: target.value }) });
  return html`
    <section class="panel stack" aria-labelledby="edition">
      <h2 id="edition">${t(hasEdition ? "publish.next" : "publish.first")}</h2>
      <div class="actions">
        <button onClick=${pick(t("publish.addTitle"), add, true)}>${t("publish.add")}</button>
        <button onClick=${pick(t("publish.addAllTitle"), (path) => change(adding("subfolders", path)))}>${t("publish.addAll")}</button>
        <button disabled=${listed.length === 0} onClick=${() => chooser.current.click()}>${t("publish.csv")}</button>
        ${hasEdition && html`<button onClick=${act(exportCsv)}>${t("publish.export")}</button>`}
        <input ref=${chooser} type="file" accept=".csv,text/csv" hidden onChange=${act(importCsv)} />
      </div>
      <small>${t("publish.hint")}</small>
      ${errorMessage} ${error && html`<${Notice} bad>${error}<//>`}
      ${(isStale || busy) && html`<${Busy}>${t("publish.comparing")}<//>`}
      ${isBegun && preview && !isStale && !busy && html`
        <p role="status">
          ${altered.length ? joinWithDots(...Object.keys(STATUS_COLOURS).map((kind) => preview.counts[kind] && t(`news.${kind}Count`, { count: preview.counts[kind] }))) : t(isRenamed ? "publish.renamed" : "publish.same")}
        </p>`}
      ${isBegun && preview?.skipped.length > 0 && html`<p id="skipped" dir="auto">${t("publish.skipped", { names: preview.skipped.join(", ") })}</p>`}
      ${isBegun && preview?.left_out.length > 0 && html`<p id="left-out" dir="auto">${t("publish.leftOut", { names: preview.left_out.join(", ") })}</p>`}
      ${collections.length > 1 && html`
        <input type="search" value=${words} aria-label=${t("publish.search")} placeholder=${t("publish.search")}
          autocomplete="off" spellcheck=${false} dir="auto" onInput=${({ target }) => setWords(target.value)} />`}
      ${found?.length === 0 && html`<p role="status">${t("publish.nothing")}</p>`}
      <${Rows} id="altered" collections=${found ?? altered} row=${row} />
      ${!found && unchanged.length > 0 && html`
        <${Collapsible} summary=${t("publish.unchanged", { count: unchanged.length })}><${Rows} collections=${unchanged} row=${row} /><//>`}
      <form class="stack" onSubmit=${act(needsBackup && backsUp ? backUpAndPublish : publish)}>
        <div class="pair">
          <${Field} label=${t("publish.name")} required ...${field("title")} />
          <${Field} label=${t("publish.publisher")} ...${field("publisher")} />
        </div>
        <${Check} label=${t("common.public")} checked=${terms.public} onChange=${() => setHeading({ ...heading, public: !terms.public })} />
        ${needsBackup && html`<${Check} label=${t("key.first")} checked=${backsUp} onChange=${() => setBacksUp(!backsUp)} />`}
        ${questions}
        <div class="actions">
          <button id="go" class="primary" disabled=${busy || isUnanswered || isStale || Boolean(error) || (listed.length === 0 && !(hasEdition && altered.length)) || listed.some(({ trouble }) => trouble)}>
            ${hasEdition ? t("publish.goAgain") : listed.length ? t("publish.go", { count: listed.length }) : t("tabs.publish")}
          </button>
          ${Object.keys({ ...draft, ...heading }).length > 0 && html`<button type="button" onClick=${discard}>${t("publish.discard")}</button>`}
        </div>
      </form>
    </section>
    ${(isBegun ? error : publication) && html`<${Takedowns} />`}
    ${dialog}`;
}

async function exportCsv() {
  const href = URL.createObjectURL(new Blob([await call("export")], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: t("publish.exportName") }).click();
  setTimeout(() => URL.revokeObjectURL(href), EXPORT_LIFETIME_MS);
}

// Returns the collections that have all these words in their path or their description.
function withWords(collections, text) {
  const words = split(foldCase(text), /\s+/);
  const folded = (one) => (one.folded ??= foldCase([one.path, ...Object.values(one.about)].join(" ")));
  return collections.filter((one) => words.every((word) => folded(one).includes(word)));
}

// Adds to `descriptions` every field that a preview has from a CSV file, so that the file is treated like
// typed input.
function withImported(descriptions, preview) {
  const result = { ...descriptions };
  for (const { path, imported } of preview.collections) {
    if (imported) result[path] = { ...result[path], ...imported };
  }
  return result;
}

// Lists an edition's collections. Those with errors come first, since they prevent publishing.
function Rows({ id, collections, row }) {
  const [shown, setShown] = useState(ROWS_PER_PAGE);
  const sorted = collections.toSorted((a, b) => Boolean(b.trouble) - Boolean(a.trouble));
  return html`
    <ul id=${id} class="lines">${sorted.slice(0, shown).map(row)}</ul>
    ${shown < sorted.length && html`<button class="centred" onClick=${() => setShown(shown + 10 * ROWS_PER_PAGE)}>${t("common.more")}</button>`}`;
}

function Describe({ collection: { path, name, about, cover, lasting_name }, typed, rules, onSave, onClose }) {
  const pictures = useQuery("preview", { path, ...rules }, { every: null }).result?.files.names.filter((one) => PICTURE.test(one)) ?? [];
  // The preview has no description of a collection that is in trouble, but the draft still has what was typed.
  const known = { ...typed, ...about, cover: cover ?? typed?.cover, lasting_name };
  const before = { ...known, subject: known.subject?.join("; ") };
  const field = (key, attributes) => html`
    <${Field} label=${t(`about.${key}`)} name=${key} defaultValue=${before[key] ?? ""} ...${attributes} />`;
  // Unchanged fields are not sent, so that they keep following the metadata in the collection's BagIt bag.
  function save(fields) {
    // A one-line field drops line breaks, and a text area normalises them.
    const shown = (key) => (before[key] ?? "").replace(/\r\n?|\n/g, key === "description" ? "\n" : "");
    const changed = Object.entries(fields).filter(([key, value]) => value !== shown(key));
    return onSave(Object.fromEntries(changed.map(([key, value]) => [key, key === "subject" ? split(value, ";") : value.trim()])));
  }
  return html`
    <${Dialog} title=${t("publish.describeNamed", { name })} action=${t("common.save")} onSubmit=${save} onClose=${onClose}>
      ${field("title", { placeholder: name })} ${field("description", { as: "textarea", rows: 3 })}
      <div class="pair">
        ${field("creator")} ${field("date", { placeholder: t("hint.date") })}
        ${field("language", { placeholder: t("hint.language") })} ${field("rights", { placeholder: t("hint.rights") })}
      </div>
      ${field("subject", { hint: t("hint.subject") })} ${field("cover", { list: "pictures", hint: t("hint.cover") })}
      <datalist id="pictures">${pictures.map((one) => html`<option value=${one}></option>`)}</datalist>
      <details><summary>${t("collection.more")}</summary><div class="pair">${[...OTHER_FIELDS, "lasting_name"].map((key) => field(key))}</div></details>
    <//>`;
}

function DescribeFile({ collection: { path, name }, rules, onSave, onClose }) {
  const names = useQuery("preview", { path, ...rules }, { every: null }).result?.files.names ?? [];
  const field = (key, attributes) => html`<${Field} label=${t(`about.${key}`)} name=${key} ...${attributes} />`;
  function save({ file, isAfresh, ...fields }) {
    const cleared = isAfresh && { ...Object.fromEntries([...Object.keys(fields), "language", ...OTHER_FIELDS].map((key) => [key, ""])), subject: [] };
    return onSave(file, { ...cleared, ...Object.fromEntries(Object.entries(fields).map(([key, value]) => [key, value.trim()]).filter(([, value]) => value)) });
  }
  return html`
    <${Dialog} title=${t("publish.describeFileNamed", { name })} action=${t("common.save")} onSubmit=${save} onClose=${onClose}>
      ${field("file", { list: "names", required: true, hint: t("hint.file") })}
      <datalist id="names">${names.map((one) => html`<option value=${one}></option>`)}</datalist>
      ${field("title")} ${field("description", { as: "textarea", rows: 3 })}
      <div class="pair">${field("creator")} ${field("date")} ${field("rights")}</div>
      <${Check} label=${t("publish.afresh")} name="isAfresh" />
    <//>`;
}

// Returns a form that previews which files of a path would be shared and edits its exclusion rules, and the
// resulting rules. `onLeaveOut` is given the pattern of each file whose button is pressed.
function useReview(path, initial, onLeaveOut) {
  const [asked, setAsked] = useState(initial ?? {});
  // The text of the exclusions field, or null until the user edits it.
  const [typed, setTyped] = useState(null);
  const { result: preview, error, isStale } = useQuery("preview", { path, ...asked }, { every: null });
  const stored = useRef(); // The exclusions that the path had when the form was opened.
  if (preview) stored.current ??= preview.rules.exclude;
  if (!preview) return { form: error ? html`<${Notice} bad>${error}<//>` : html`<${Busy}>${t("publish.comparing")}<//>` };
  // Hidden files are withdrawn only if the user has unticked them.
  const rules = { ...preview.rules, hidden: preview.rules.hidden || null, ...asked };
  const toggle = (name) => ({ checked: Boolean(rules[name]), onChange: () => setAsked({ ...asked, [name]: !rules[name] }) });
  const exclusions = typed ?? rules.exclude.join("\n");
  function exclude(text) {
    setTyped(text);
    const lines = text.split("\n").filter((line) => line.trim());
    const isLifting = Boolean(initial?.lift_exclusions) || stored.current.some((one) => !lines.includes(one));
    setAsked({ ...asked, exclude: lines, lift_exclusions: isLifting });
  }
  // The button that excludes one file. The leading // anchors the pattern at the collection's top folder, and
  // wildcard characters in the file's name are escaped.
  function excludeFile(file) {
    const pattern = `//${file.replace(/[[*?]/g, "[$&]")}`;
    exclude([...rules.exclude, pattern].join("\n"));
    if (preview.is_given_out) onLeaveOut?.(pattern);
  }
  const leaveOut = (file) => html`
    <button type="button" class="quiet" aria-label=${t("review.leaveNamed", { name: file })} onClick=${() => excludeFile(file)}>${t("review.leave")}</button>`;
  function list(name, summary) {
    const { count, names } = preview[name];
    return count > 0 && html`
      <${Collapsible} key=${name} summary=${summary ?? t(`review.${name}`, { count })} open>
        <ul class="listing" data-part=${name} tabindex="0">
          ${names.map((one) => html`<li key=${one} class="actions"><bdi>${one}</bdi>${name === "files" && count > 1 && leaveOut(one)}</li>`)}
          ${count > names.length && html`<li>${t("review.rest", { count: count - names.length })}</li>`}
        </ul>
      <//>`;
  }
  const form = html`
    ${list("files", t("review.files", { extent: filesAndSize(preview.files.count, preview.bytes) }))}
    ${list("hidden")} ${list("excluded")} ${list("unacceptable")}
    <p class="error" role="alert">${error ?? preview.trouble}</p>
    ${preview.unacceptable.count > 0 && html`<${Check} label=${t("review.skip")} ...${toggle("skip_bad_names")} />`}
    <${Check} label=${t("review.takeHidden")} ...${toggle("hidden")} />
    <${Field} key="exclude" as="textarea" rows="2" label=${t("review.exclude")} hint=${t("hint.exclude")} value=${exclusions}
      onInput=${({ target }) => exclude(target.value)} />`;
  return { form, rules, preview, stored: stored.current, isBlocked: isStale || Boolean(error ?? preview.trouble) || (preview.unacceptable.count > 0 && !rules.skip_bad_names) };
}

function ReviewDialog({ collection: { path, name, status }, rules: initial, onSave, onClose }) {
  const { form, rules } = useReview(path, initial);
  return html`
    <${Dialog} title=${t("publish.reviewNamed", { name })} action=${rules && t("common.save")} onSubmit=${() => onSave(rules)} onClose=${onClose}>
      ${form}
      ${status !== "new" && html`<small>${t("review.stopsAll")}</small>`}
    <//>`;
}

export function SharePage({ here: { path, openly = false, question } }) {
  const [picking, setPicking] = useState(false);
  const choose = async (typed) => updateRoute({ question: null, path: (await call("preview", { path: typed })).path });
  return html`
    <${PublishModeTabs} page="share" />
    <h1>${t("share.title")}</h1>
    <p class="prose">${t("share.lead")}</p>
    <div class="actions"><button class=${path ? "" : "primary"} onClick=${() => setPicking(true)}>${t("share.choose")}</button></div>
    ${path && html`<${Share} key=${path} path=${path} openly=${openly} question=${question} />`}
    ${picking && html`<${FolderPicker} title=${t("publish.addTitle")} withFiles onChoose=${choose} onClose=${() => setPicking(false)} />`}`;
}

function Share({ path, openly, question }) {
  const { act, busy, errorMessage } = useAction();
  const [saved, setSaved] = useState({ exclude: [] }); // The restrictions that this screen has stored.
  const save = act(async ({ exclude, hidden }) => {
    await store(path, { exclude, hidden });
    setSaved((old) => ({ exclude: [...old.exclude, ...exclude], hidden: hidden ?? old.hidden }));
  });
  // A file that has been given out stops at once, since its owner may well leave the screen.
  const { form, rules, preview, stored, isBlocked } = useReview(path, undefined, (pattern) => save({ exclude: [pattern] }));
  const { questions, confirm, isUnanswered } = useQuestions({ ...preview, late_question: question });
  const isUnsaved = preview?.is_given_out && !busy &&
    (rules.exclude.some((one) => ![...stored, ...saved.exclude].includes(one)) || (rules.hidden === false && saved.hidden !== false));
  const hasSaved = saved.exclude.length > 0 || saved.hidden === false;
  const takedown = useQuery(hasSaved && "takedown").result;
  const share = async () => open({ page: "collection", id: (await call("share", { path, ...rules, public: openly, confirm, unattended: false })).id });
  return html`
    <section class="panel stack">
      <h2 dir="auto">${path}</h2>
      ${form}
      ${hasSaved && html`<${Notice}><p id="stopped" role="status">${t("share.stopped")} ${takedown?.message}</p><//>`}
      ${isUnsaved && html`
        <${Notice} bad>
          <div class="actions">
            <p id="unsaved" class="grow">${t("share.unsaved")}</p>
            <button onClick=${() => save(rules)}>${t("share.stopNow")}</button>
          </div>
        <//>`}
      <${Check} label=${t("common.public")} checked=${openly} onChange=${() => updateRoute({ openly: !openly })} />
      ${questions} ${errorMessage}
      <div class="actions"><button class="primary" disabled=${busy || !rules || isBlocked || isUnanswered} onClick=${act(share)}>${t("share.go")}</button></div>
    </section>`;
}
