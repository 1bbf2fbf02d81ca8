// What this computer downloads, shares, publishes and mirrors: the list, and the parts that describe one of them.

import { call, useAction, useAnswer } from "./api.js";
import { Circuits, Pieces, Speed } from "./charts.js";
import { amend, open, place } from "./navigation.js";
import { html, useState } from "./vendor/preact.js";
import { Check, Dialog, Facts, Fold, Notice } from "./widgets.js";
import { date, dotted, duration, has, seeders, sentence, size, speed, t, waitingFor } from "./words.js";

const PAGE = 50;
const DAY = 86400;
const RECOUNT = { every: 5000 }; // the daemon knows which counts of seeders are old, and repeats only those
const PERIODS = [7 * DAY, 30 * DAY, 365 * DAY];
const TONES = { downloading: "warm", stalled: "warm", saved: "good", seeding: "good", failed: "bad" };

export const isCatalogue = ({ kind }) => kind === "publish" || kind === "mirror";
export const isAway = ({ waiting }) => waiting?.stage === "disk"; // its folder has gone, so it can be downloaded anew
const isUnsound = ({ fixity }) => fixity?.state === "damaged" || fixity?.state === "failed";
const isStalled = ({ state, waiting }) =>
  state === "downloading" && waiting !== null && (has(`wait.${waiting.stage}`) || waiting.stage === "blocked");

function State({ transfer, ...attributes }) {
  const state = isStalled(transfer) ? "stalled" : transfer.state;
  const variant = transfer.part ? "Part" : transfer.public ? "Public" : "";
  const key = has(`state.${state}${variant}`) ? state + variant : state;
  return html`<span class="pill" data-tone=${TONES[state]} ...${attributes}>${t(`state.${key}`)}</span>`;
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
  if (isStalled(transfer)) return dotted(amount);
  // Nobody can foresee what seeders will do for days on end.
  return dotted(amount, rate && speed(rate), left_s > DAY ? t("status.long") : left_s && t("status.left", { time: duration(left_s) }));
}

function explanation({ error, waiting, notice, verified_bytes }) {
  if (!waiting) return notice;
  if (error) return [sentence(error), waiting.retry_s && t("status.retry", { time: duration(waiting.retry_s) })].join(" ");
  if (!has(`wait.${waiting.stage}`)) return waitingFor(waiting);
  return `${waitingFor(waiting)} ${t(verified_bytes ? "status.safe" : "status.goesOn")}`;
}

function lastCheck({ state, time, checking, part }) {
  if (checking || state === "unchecked") return t(checking ? "care.checking" : "care.unchecked");
  return dotted(t(`fixity.${state}`), part && t("care.part", { files: part.files, count: part.total_files }), date(time));
}

export function TransfersPage({ here: { search = "", atRisk = false, shown = PAGE }, node }) {
  const { result } = useAnswer("list", { search, at_risk: atRisk, limit: shown });
  useAnswer("count_seeders", {}, RECOUNT);
  if (!result) return null;
  const { transfers, matches, total } = result;
  const { used_bytes, limit_bytes } = node.month;
  const row = (transfer) => html`
    <li key=${transfer.id} class="stack tight">
      <div class="actions">
        <h2 class="grow">
          <button class="title" dir="auto" onClick=${() => open({ page: "collection", id: transfer.id })}>${transfer.title ?? t("collection.untitled")}</button>
        </h2>
        ${transfer.at_risk && html`
          <span class="pill" data-tone="bad">${isUnsound(transfer) ? lastCheck(transfer.fixity) : seeders(transfer.seeders)}</span>`}
        <${State} transfer=${transfer} />
      </div>
      <${Progress} transfer=${transfer} />
      <small>${dotted(transfer.kind !== "get" && t(`kind.${transfer.kind}`), figures(transfer))}</small>
    </li>`;
  return html`
    <h1>${t("tabs.transfers")}</h1>
    ${total === 0 && html`<p>${t("transfers.empty")}</p>`}
    ${(total > 1 || matches < total) && html`
      <div class="actions">
        <input class="grow" type="search" value=${search} aria-label=${t("transfers.filter")} placeholder=${t("transfers.filter")}
          autocomplete="off" onInput=${({ target }) => amend({ search: target.value, shown: PAGE })} />
        <${Check} label=${t("transfers.atRisk")} checked=${atRisk} onChange=${() => amend({ atRisk: !atRisk, shown: PAGE })} />
      </div>`}
    ${transfers.length < total && html`<small role="status">${t("transfers.listed", { shown: transfers.length, count: total })}</small>`}
    <ul id="transfers" class="lines">${transfers.map(row)}</ul>
    ${transfers.length < matches && html`<button class="centred" onClick=${() => amend({ shown: shown + PAGE })}>${t("common.more")}</button>`}
    <${Facts} facts=${[
      [t("transfers.down"), speed(node.download_rate)],
      [t("transfers.up"), speed(node.upload_rate)],
      [t("transfers.month"), limit_bytes ? t("status.amount", { done: size(used_bytes), size: size(limit_bytes) }) : size(used_bytes)],
    ]} />`;
}

export function Status({ transfer, children }) {
  const { id, kind, state, saved, path, link, error, waiting } = transfer;
  const { act, complaint } = useAction();
  const [removing, setRemoving] = useState(false);
  const isStopped = state === "paused" || state === "failed";
  const why = state !== "paused" && explanation(transfer);
  async function remove({ discard }) {
    await call("remove", { id, discard: Boolean(discard) });
    if (place().id) amend({ page: "transfers", id: null });
  }
  const usual = html`
    ${isCatalogue(transfer) && link && html`<button onClick=${() => open({ page: "library", catalogue: link })}>${t("status.browse")}</button>`}
    ${kind === "publish" && html`<button onClick=${() => open({ page: "publish" })}>${t("status.update")}</button>`}
    ${kind === "share" && html`<button onClick=${() => open({ page: "share", path, openly: transfer.public })}>${t("status.update")}</button>`}`;
  return html`
    <section class="panel stack tight" aria-label=${t(`kind.${kind}`)}>
      <div class="actions">
        <${State} id="state" role="status" transfer=${transfer} />
        <span id="figures" class="grow">${figures(transfer)}</span>
        ${children ?? usual}
        ${state !== "saved" && html`
          <button key="pause" onClick=${act(() => call(isStopped ? "resume" : "pause", { id }))}>${t(isStopped ? "status.resume" : "status.pause")}</button>`}
        <button key="remove" onClick=${() => setRemoving(true)}>${t("status.remove")}</button>
      </div>
      <${Progress} transfer=${transfer} />
      ${kind !== "publish" && !isAway(transfer) && html`<small>${t(saved || kind === "share" ? "status.kept" : "status.saving", { path: saved ?? path })}</small>`}
      ${why && html`<${Notice} bad=${error}><p id="why" title=${waiting?.cause}>${why}</p><//>`}
      ${complaint}
      ${removing && html`
        <${Dialog} title=${t(`remove.${kind}`)} action=${t("remove.confirm")} onSubmit=${remove} onClose=${() => setRemoving(false)}>
          <p>${t("remove.lead")}</p>
          ${kind === "get" && !saved && html`<${Check} label=${t("remove.discard")} name="discard" />`}
        <//>`}
    </section>`;
}

export function Care({ transfer }) {
  const { id, kind, state, fixity } = transfer;
  const { act, complaint } = useAction();
  useAnswer("count_seeders", {}, RECOUNT);
  const verify = (terms) => act(() => call("verify", terms));
  const every = fixity.every_s ?? 0;
  const count = transfer.seeders === null ? t("care.counting") : seeders(transfer.seeders);
  return html`
    <section class="panel stack" aria-labelledby="care">
      <div class="actions">
        <h2 id="care" class="grow">${t("care.title")}</h2>
        <select aria-label=${t("care.period")} value=${every} onChange=${act(({ target }) => call("verify", { id, every: Number(target.value) }))}>
          ${[...new Set([0, ...PERIODS, every])].map((period) => html`
            <option value=${period}>${period ? t("care.every", { time: duration(period) }) : t("care.never")}</option>`)}
        </select>
        <button onClick=${verify({ id })}>${t("care.check")}</button>
      </div>
      <${Facts} facts=${[
        [t("care.last"), html`<span id="fixity">${lastCheck(fixity)}</span>`],
        [t(isCatalogue(transfer) ? "care.scarcest" : "care.copies"), state === "seeding" && html`<span id="seeders">${count}</span>`],
      ]} />
      ${fixity.message && html`<${Notice} bad=${isUnsound(transfer)}><p id="fixity-note">${fixity.path}: ${fixity.message}</p><//>`}
      ${fixity.state === "damaged" && !fixity.checking && html`
        <div class="actions">
          <small class="grow">${t("care.undoing")}</small>
          ${(kind === "share" || kind === "publish") && html`
            <button onClick=${verify({ paths: [fixity.path], accept: true })}>${t("care.accept")}</button>`}
          <button onClick=${verify({ paths: [fixity.path], insist: true })}>${t("care.restore")}</button>
        </div>`}
      ${complaint}
    </section>`;
}

export function Connections({ transfer: { state, file_count, history, pieces, circuits } }) {
  if (file_count === null || state === "choosing" || state === "saved") return null;
  return html`
    <${Fold} summary=${t("charts.title")}>
      <div class="charts">
        <${Speed} history=${history} />
        <${Pieces} pieces=${pieces} />
        <${Circuits} circuits=${circuits} farEnd=${t(state === "seeding" ? "charts.readers" : "charts.seeders")} />
      </div>
    <//>`;
}
