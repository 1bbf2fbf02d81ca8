// The list of this computer's downloads, shares, published catalogues and mirrors, and the panels that
// describe one of them.

import { call, lookForEdition, useAction, useQuery } from "./api.js";
import { Circuits, Pieces, Speed } from "./charts.js";
import { Custody, MirrorFacts } from "./mirrors.js";
import { currentRoute, open, updateRoute } from "./navigation.js";
import { html, useState } from "./vendor/preact.js";
import { Check, Collapsible, DefinitionList, Dialog, FolderPicker, Notice } from "./widgets.js";
import { date, duration, has, joinWithDots, seeders, sentence, size, speed, t, waitingFor } from "./words.js";

const ROWS_PER_PAGE = 50;
const FINDINGS_PER_PAGE = 10;
const DAY_S = 86400;
// Polling this often is cheap, because the daemon repeats only those seeder counts that are out of date.
const SEEDER_COUNT_POLLING = { every: 5000 };
const CHECK_INTERVALS_S = [7 * DAY_S, 30 * DAY_S, 365 * DAY_S];
const STATUS_COLOURS = { downloading: "warm", stalled: "warm", saved: "good", seeding: "good", failed: "bad" };

export const isCatalogue = ({ kind }) => kind === "publish" || kind === "mirror";
// Whether a download's folder is missing, in which case the page offers to download it again.
export const isFolderMissing = ({ waiting }) => waiting?.stage === "disk";
const isUnfinished = ({ kind, saved }) => kind === "get" && !saved;
const hasFailedCheck = ({ fixity }) => fixity?.state === "damaged" || fixity?.state === "failed";
const lacksSeeders = ({ kind, waiting }) => kind === "get" && ["lookup", "meeting", "transfer"].includes(waiting?.stage);
const isStalled = ({ state, waiting }) =>
  state === "downloading" && waiting !== null && (has(`wait.${waiting.stage}`) || waiting.stage === "blocked");

function State({ transfer, ...attributes }) {
  const state = isStalled(transfer) ? "stalled" : transfer.waiting?.stage === "turn" ? "waiting" : transfer.state;
  const variant = transfer.part ? "Part" : transfer.public ? "Public" : "";
  const key = has(`state.${state}${variant}`) ? state + variant : state;
  return html`<span class="pill" data-tone=${STATUS_COLOURS[state]} ...${attributes}>${t(`state.${key}`)}</span>`;
}

function Progress({ transfer: { saved, verified_bytes, total_bytes } }) {
  if (saved || !total_bytes || verified_bytes === total_bytes) return null;
  return html`<progress aria-label=${t("status.progress")} value=${verified_bytes / total_bytes}></progress>`;
}

function figures(transfer) {
  const { verified_bytes, total_bytes, part, rate, left_s } = transfer;
  const amount = part
    ? t("status.part", { files: part.files, count: part.total_files, done: size(part.bytes), size: size(part.total_bytes) })
    : total_bytes !== null && (verified_bytes === total_bytes ? size(total_bytes) : t("status.amount", { done: size(verified_bytes), size: size(total_bytes) }));
  if (isStalled(transfer)) return joinWithDots(amount);
  // Estimates of more than a day are not shown as figures, because seeders come and go over such periods.
  return joinWithDots(amount, rate && speed(rate), left_s > DAY_S ? t("status.long") : left_s && t("status.left", { time: duration(left_s) }));
}

function explanation(transfer) {
  const { error, waiting, notice, verified_bytes, newer_edition } = transfer;
  if (!waiting) return notice;
  if (error) return [sentence(error), waiting.retry_s && t("status.retry", { time: duration(waiting.retry_s) })].join(" ");
  if (!has(`wait.${waiting.stage}`)) return waitingFor(waiting);
  if (newer_edition && lacksSeeders(transfer)) return waitingFor(waiting);
  const outlook = lacksSeeders(transfer) ? "status.ifShared" : "status.goesOn";
  return [waitingFor(waiting), verified_bytes && t("status.safe"), t(outlook)].filter(Boolean).join(" ");
}

function NewerEdition({ transfer: { saved, newer_edition: { link, catalogue } } }) {
  return html`
    <${Notice}>
      <div class="actions">
        <p id="newer" class="grow">${t(saved ? "status.newer" : "status.replaced")}</p>
        <button class="primary" onClick=${() => open({ page: "collection", link, catalogue })}>${t("status.openNewer")}</button>
      </div>
    <//>`;
}

function CheckForEditions() {
  const { act, errorMessage } = useAction();
  const followed = useQuery("catalogues").result?.filter(({ yours }) => !yours) ?? [];
  const check = act(() => Promise.all(followed.map(({ link }) => lookForEdition(link))));
  const label = followed.some(({ updating }) => updating) ? "library.updating" : "library.update";
  return followed.length > 0 && html`<div class="actions"><button onClick=${check}>${t(label)}</button></div>${errorMessage}`;
}

function lastCheck({ state, time, checking, repairing, part, differs_from_link }) {
  if (repairing) return t("care.repairing");
  if (checking || state === "unchecked") return t(checking ? "care.checking" : "care.unchecked");
  const verdict = differs_from_link && !hasFailedCheck({ fixity: { state } }) ? "differs" : state;
  return joinWithDots(t(`fixity.${verdict}`), part && t("care.part", { files: part.files, count: part.total_files }), date(time));
}

export function TransfersPage({ here: { search = "", atRisk = false, shown = ROWS_PER_PAGE }, node }) {
  const { result } = useQuery("list", { search, at_risk: atRisk, limit: shown });
  useQuery("count_seeders", {}, SEEDER_COUNT_POLLING);
  const { act, errorMessage } = useAction();
  if (!result) return null;
  const { transfers, matches, total } = result;
  const { used_bytes, limit_bytes } = node.month;
  const canReorder = transfers.filter(isUnfinished).length > 1 || transfers.length < total;
  const move = ({ id }, place) => html`<button onClick=${act(() => call("prioritise", { id, place }))}>${t(`place.${place}`)}</button>`;
  const row = (transfer) => html`
    <li key=${transfer.id} class="stack tight">
      <div class="actions">
        <h2 class="grow">
          <button class="title" dir="auto" onClick=${() => open({ page: "collection", id: transfer.id })}>${transfer.title ?? t("collection.untitled")}</button>
        </h2>
        ${transfer.at_risk && html`
          <span class="pill" data-tone="bad">${hasFailedCheck(transfer) ? lastCheck(transfer.fixity) : seeders(transfer.seeders)}</span>`}
        ${transfer.newer_edition && html`<span class="pill" data-tone="warm">${t("transfers.newer")}</span>`}
        ${transfer.taken_down_by && html`<span class="pill" data-tone="warm">${t("transfers.takenDown")}</span>`}
        ${canReorder && isUnfinished(transfer) && [move(transfer, "first"), move(transfer, "last")]}
        <${State} transfer=${transfer} />
      </div>
      <${Progress} transfer=${transfer} />
      <small>${joinWithDots(transfer.kind !== "get" && t(`kind.${transfer.kind}`), isUnfinished(transfer) && transfer.background && t("status.background"), figures(transfer))}</small>
    </li>`;
  return html`
    <h1>${t("tabs.transfers")}</h1>
    ${total === 0 && html`<p>${t("transfers.empty")}</p>`}
    ${(total > 1 || matches < total) && html`
      <div class="actions">
        <input class="grow" type="search" value=${search} aria-label=${t("transfers.filter")} placeholder=${t("transfers.filter")}
          autocomplete="off" onInput=${({ target }) => updateRoute({ search: target.value, shown: ROWS_PER_PAGE })} />
        <${Check} label=${t("transfers.atRisk")} checked=${atRisk} onChange=${() => updateRoute({ atRisk: !atRisk, shown: ROWS_PER_PAGE })} />
      </div>`}
    ${transfers.length < total && html`<small role="status">${t("transfers.listed", { shown: transfers.length, count: total })}</small>`}
    ${errorMessage}
    <ul id="transfers" class="lines">${transfers.map(row)}</ul>
    ${transfers.length < matches && html`<button class="centred" onClick=${() => updateRoute({ shown: shown + ROWS_PER_PAGE })}>${t("common.more")}</button>`}
    <${DefinitionList} facts=${[
      [t("transfers.down"), speed(node.download_rate)],
      [t("transfers.up"), speed(node.upload_rate)],
      [t("transfers.month"), limit_bytes ? t("status.amount", { done: size(used_bytes), size: size(limit_bytes) }) : size(used_bytes)],
    ]} />`;
}

// The button with which an owner says where a collection's folder is now. If that is another collection's
// place, it asks where that one is, and so on. The moves are made together or not at all.
export function Moved({ path, name, onMoved }) {
  const [earlier, setEarlier] = useState(null); // The moves that wait for the answer, or null if nothing is asked.
  const { act, errorMessage } = useAction();
  const from = earlier?.at(-1)?.[1] ?? path;
  const close = () => setEarlier((now) => (now === earlier ? null : now));
  async function move(place) {
    const moved = [...earlier, [from, place]];
    try {
      await call("move", { moved });
    } catch (error) {
      if (error.reason !== "occupied" || moved.some(([old]) => old === place)) throw error;
      return setEarlier(moved);
    }
    onMoved?.(new Map(moved));
  }
  async function replace() {
    await call("move", { moved: [...earlier, [from, `${from} (replaced)`]] });
    onMoved?.(new Map(earlier));
    close();
  }
  const title = earlier?.length ? t("moved.otherTitle") : t("moved.title", { name });
  return html`
    <button aria-label=${t("moved.buttonNamed", { name })} onClick=${() => setEarlier([])}>${t("moved.button")}</button>
    ${earlier && html`
      <${FolderPicker} key=${from} title=${title} withFiles onChoose=${move} onClose=${close}>
        <small>${earlier.length ? t("moved.otherHint", { path: from }) : t("moved.hint")}</small>
        ${earlier.length > 0 && html`<div class="actions"><button type="button" onClick=${act(replace)}>${t("moved.gone")}</button></div>`}
        ${errorMessage}
      <//>`}`;
}

export function Status({ transfer, children }) {
  const { id, kind, state, saved, path, link, error, waiting } = transfer;
  const { act, errorMessage } = useAction();
  const [removing, setRemoving] = useState(false);
  const isStopped = state === "paused" || state === "failed";
  const why = state !== "paused" && explanation(transfer);
  const takedown = transfer.takedown && !why?.includes?.(transfer.takedown.message) && transfer.takedown;
  async function remove({ discard }) {
    await call("remove", { id, discard: Boolean(discard) });
    if (currentRoute().id) updateRoute({ page: "transfers", id: null });
  }
  const usual = html`
    ${isCatalogue(transfer) && link && html`<button onClick=${() => open({ page: "library", catalogue: link })}>${t("status.browse")}</button>`}
    ${kind === "publish" && html`<button onClick=${() => open({ page: "publish" })}>${t("status.update")}</button>`}
    ${kind === "share" && html`<button onClick=${() => open({ page: "share", path, openly: transfer.public, question: transfer.question })}>${t("status.update")}</button>`}
    ${kind === "share" && html`<${Moved} path=${path} name=${transfer.name} />`}`;
  return html`
    <section class="panel stack tight" aria-label=${t(`kind.${kind}`)}>
      <div class="actions">
        <${State} id="state" role="status" transfer=${transfer} />
        <span id="figures" class="grow">${figures(transfer)}</span>
        ${children ?? usual}
        ${state !== "saved" && html`
          <button key="pause" onClick=${act(() => call(isStopped ? "resume" : "pause", { id }))}>${t(isStopped ? "status.resume" : "status.pause")}</button>`}
        ${transfer.taken_down_by && html`<button key="seed" onClick=${act(() => call("resume", { id }))}>${t("status.seedAgain")}</button>`}
        <button key="remove" onClick=${() => setRemoving(true)}>${t("status.remove")}</button>
      </div>
      <${Progress} transfer=${transfer} />
      ${kind !== "publish" && !isFolderMissing(transfer) && html`<small>${t(saved || kind === "share" ? "status.kept" : "status.saving", { path: saved ?? path })}</small>`}
      ${isUnfinished(transfer) && html`
        <div class="actions">
          <div class="grow" title=${t("status.backgroundHint")}>
            <${Check} label=${t("status.background")} checked=${transfer.background}
              onChange=${act(({ target }) => call("prioritise", { id, background: target.checked }))} />
          </div>
        </div>`}
      ${why && html`<${Notice} bad=${error}><p id="why" title=${waiting?.cause}>${why}</p><//>`}
      ${takedown && html`<${Notice} bad=${!takedown.announced}><p id="takedown" role="status" dir="auto">${takedown.message}</p><//>`}
      ${transfer.mirrors && html`<${Custody} mirrors=${transfer.mirrors} />`}
      ${kind === "mirror" && html`<${MirrorFacts} transfer=${transfer} />`}
      ${transfer.newer_edition ? html`<${NewerEdition} transfer=${transfer} />` : lacksSeeders(transfer) && html`<${CheckForEditions} />`}
      ${errorMessage}
      ${removing && html`
        <${Dialog} title=${t(`remove.${kind}`)} action=${t("remove.confirm")} onSubmit=${remove} onClose=${() => setRemoving(false)}>
          <p>${t("remove.lead")}</p>
          ${kind === "get" && !saved && html`<${Check} label=${t("remove.discard")} name="discard" />`}
        <//>`}
    </section>`;
}

// Asks which files to put back. Edits and removals may be deliberate, so they start unticked.
function RepairDialog({ path, plan, onClose }) {
  const files = plan?.files ?? [];
  const [ticked, setTicked] = useState(new Set(files.filter(({ change }) => change === "corrupted").map(({ code }) => code)));
  const tick = (codes) => ({ target }) =>
    setTicked(new Set(target.checked ? [...ticked, ...codes] : [...ticked].filter((code) => codes.length === 1 && code !== codes[0])));
  const label = ({ name, change, same_size, differs_in }) => html`
    <bdi>${name}</bdi> <small>${t(`planned.${same_size ? "editedOrDamaged" : change}`)} ${differs_in && t("care.differs", { path: differs_in })}</small>`;
  const restore = async () => {
    if (!ticked.size) throw new Error(t("care.tickOne"));
    await call("verify", { paths: [path], confirm: [...ticked] });
  };
  return html`
    <${Dialog} title=${t("care.restore")} action=${plan && t("care.restoreTicked")} onSubmit=${restore} onClose=${onClose}>
      <p>${t(plan ? "care.plan" : "care.noPlan")}</p>
      ${files.length > 1 && html`<${Check} label=${t("care.all")} checked=${ticked.size === files.length} onChange=${tick(files.map(({ code }) => code))} />`}
      ${files.map((file) => html`<${Check} key=${file.code} label=${label(file)} checked=${ticked.has(file.code)} onChange=${tick([file.code])} />`)}
    <//>`;
}

// What the last check found in one collection, and what its owner can do about any damage.
function Finding({ finding: { path, state, time, message }, isChecking, isOwn, isFirst }) {
  const { act, errorMessage } = useAction();
  const [restoring, setRestoring] = useState(null);
  const isDamaged = state === "damaged" && !isChecking;
  // Only the files in this list can be accepted, whatever a later check may have found.
  const { result, isStale } = useQuery(isDamaged && "unsound", { path }, { every: null, version: time });
  const seen = isStale ? null : result;
  return html`
    <div class="stack" role="group" aria-label=${path}>
      <${Notice} bad=${hasFailedCheck({ fixity: { state } })}><p id=${isFirst ? "fixity-note" : null}>${path}: ${message}</p><//>
      ${isDamaged && seen && html`
        <ul id=${isFirst ? "unsound" : null} class="listing" tabindex="0" aria-label=${t("care.unsound")}>
          ${seen.map((name) => html`<li key=${name}><bdi>${name}</bdi></li>`)}
        </ul>
        <div class="actions">
          <small class="grow">${t("care.undoing")}</small>
          ${isOwn && html`<button onClick=${act(() => call("verify", { paths: [path], accept: true, seen }))}>${t("care.accept")}</button>`}
          <button onClick=${act(async () => setRestoring({ path, plan: await call("plan", { path }) }))}>${t("care.restore")}</button>
        </div>`}
      ${restoring && html`<${RepairDialog} ...${restoring} onClose=${() => setRestoring(null)} />`}
      ${errorMessage}
    </div>`;
}

export function FixityPanel({ transfer }) {
  const { id, kind, state, fixity, seeders_age_s } = transfer;
  const { act, errorMessage } = useAction();
  useQuery("count_seeders", {}, SEEDER_COUNT_POLLING);
  const [shown, setShown] = useState(FINDINGS_PER_PAGE);
  const every = fixity.every_s ?? 0;
  const findings = [fixity, ...fixity.other_failures].filter(({ message }) => message);
  const count = transfer.seeders === null ? html`<span id="seeders">${t("care.counting")}</span>` : html`
    <span id="seeders">${seeders(transfer.seeders)}</span> <small id="counted">${t("care.counted", { time: duration(seeders_age_s) })}</small>${" "}
    <button class="quiet" onClick=${act(() => call("count_seeders", { again: true }))}>${t("care.countAgain")}</button>`;
  return html`
    <section class="panel stack" aria-labelledby="care">
      <div class="actions">
        <h2 id="care" class="grow">${t("care.title")}</h2>
        <select aria-label=${t("care.period")} value=${every} onChange=${act(({ target }) => call("verify", { id, every: Number(target.value), keep_options: true }))}>
          ${[...new Set([0, ...CHECK_INTERVALS_S, every])].map((period) => html`
            <option value=${period}>${period ? t("care.every", { time: duration(period) }) : t("care.never")}</option>`)}
        </select>
        <button onClick=${act(() => call("verify", { id }))}>${t("care.check")}</button>
      </div>
      <${DefinitionList} facts=${[
        [t("care.last"), html`<span id="fixity">${lastCheck(fixity)}</span>`],
        [t(isCatalogue(transfer) ? "care.scarcest" : "care.copies"), state === "seeding" && count],
      ]} />
      ${fixity.repairing && html`
        <div class="actions">
          <p class="grow">${t("care.needsSharer")}</p>
          <button onClick=${act(() => call("stop_repairs", { id }))}>${t("care.stop")}</button>
        </div>`}
      ${findings.slice(0, shown).map((one) => html`
        <${Finding} key=${one.path} finding=${one} isFirst=${one === fixity} isChecking=${fixity.checking} isOwn=${kind === "share" || kind === "publish"} />`)}
      ${shown < findings.length && html`<button class="centred" onClick=${() => setShown(shown + FINDINGS_PER_PAGE)}>${t("common.more")}</button>`}
      ${errorMessage}
    </section>`;
}

export function Connections({ transfer: { state, file_count, history, pieces, circuits } }) {
  if (file_count === null || state === "choosing" || state === "saved") return null;
  return html`
    <${Collapsible} summary=${t("charts.title")}>
      <div class="charts">
        <${Speed} history=${history} />
        <${Pieces} pieces=${pieces} />
        <${Circuits} circuits=${circuits} farEnd=${t(state === "seeding" ? "charts.readers" : "charts.seeders")} />
      </div>
    <//>`;
}
