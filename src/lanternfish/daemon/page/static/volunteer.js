// The section of the settings in which the user runs a relay for others.

import { call, useAction, useQuery } from "./api.js";
import { html, useState } from "./vendor/preact.js";
import { Check, DefinitionList, Dialog, Field, Notice } from "./widgets.js";
import { BYTES_PER_MEGABIT, parseNumber, sentence, size, t } from "./words.js";

const PROPOSED = { upload: 10 * BYTES_PER_MEGABIT, monthly_quota: 200e9, hours: null, port: 7400 };
const MAX_LIMIT = 1_000_000; // In the unit of its field.

export function Volunteering() {
  const { result } = useQuery("volunteering");
  const { act, errorMessage } = useAction();
  const [isAsking, setAsking] = useState(false);
  if (!result) return null;
  const { state, terms, error, refusal, relay } = result;
  const isOn = state !== "off" && state !== "stopping";
  return html`
    <section id="volunteer" class="panel stack">
      <h2>${t("volunteer.title")}</h2>
      <p aria-live="polite">${t(`relay.${state}`)}</p>
      ${error && html`<${Notice} bad>${sentence(error)}<//>`}
      ${state === "testing" && relay.registration.waiting && html`<small>${sentence(relay.registration.waiting)}</small>`}
      ${isOn && terms && html`<${DefinitionList} facts=${figures(terms, relay)} />`}
      ${refusal && !isOn ? html`<${Notice}>${t("volunteer.refused")}<//>` : html`
        <div class="actions">
          <button onClick=${() => setAsking(true)}>${t(isOn ? "volunteer.change" : "volunteer.button")}</button>
          ${isOn && html`<button onClick=${act(() => call("stop_volunteering"))}>${t("volunteer.stop")}</button>`}
        </div>`}
      ${errorMessage}
    </section>
    ${isAsking && html`<${TermsDialog} terms=${terms ?? PROPOSED} isOn=${isOn} onClose=${() => setAsking(false)} />`}`;
}

function figures({ upload, monthly_quota, hours }, relay) {
  const used = relay && size(relay.month.used_bytes);
  const [from, until] = hours?.split("-") ?? [];
  return [
    [t("volunteer.speed"), t("volunteer.megabits", { number: upload / BYTES_PER_MEGABIT })],
    [t("volunteer.hours"), hours ? t("files.range", { first: from, last: until }) : t("volunteer.always")],
    ...(relay ? [
      [t("volunteer.now"), t("volunteer.routes", { count: relay.circuits })],
      [t("volunteer.carried"), t("volunteer.amount", { count: relay.circuits_admitted, size: size(relay.carried_bytes) })],
      [t("volunteer.month"), monthly_quota ? t("status.amount", { done: used, size: size(monthly_quota) }) : used],
    ] : []),
  ];
}

// Returns a field's number in bytes, or null if the field is empty.
function bytesIn(typed, unit, label) {
  const number = parseNumber(typed);
  if (number === null || (number >= 1 && number <= MAX_LIMIT)) return number && Math.round(number * unit);
  throw new Error(t("volunteer.badNumber", { label, max: String(MAX_LIMIT) }));
}

function TermsDialog({ terms, isOn, onClose }) {
  const [hasHours, setHasHours] = useState(Boolean(terms.hours));
  const [from, until] = (terms.hours ?? "22:00-07:00").split("-");
  const submit = (typed) => call("volunteer", {
    upload: bytesIn(typed.upload.trim() || "0", BYTES_PER_MEGABIT, t("volunteer.upload")),
    monthly_quota: bytesIn(typed.quota, 1e9, t("volunteer.quota")),
    hours: hasHours ? `${typed.from}-${typed.until}` : null,
    port: Number(typed.port),
  });
  return html`
    <${Dialog} title=${t("volunteer.title")} action=${t(isOn ? "common.save" : "volunteer.start")} onSubmit=${submit} onClose=${onClose}>
      <div class="notice" tabindex="-1" autofocus>
        <div class="stack tight">
          <p>${t("volunteer.reveals")}</p>
          <p>${t("volunteer.watched")}</p>
          <p>${t("volunteer.noHiding")}</p>
        </div>
      </div>
      <${Field} name="upload" label=${t("volunteer.upload")} inputmode="decimal" required defaultValue=${terms.upload / BYTES_PER_MEGABIT} />
      <${Field} name="quota" label=${t("volunteer.quota")} inputmode="decimal" placeholder=${t("common.noLimit")}
        hint=${t("volunteer.quotaHint")} defaultValue=${terms.monthly_quota ? terms.monthly_quota / 1e9 : ""} />
      <${Check} label=${t("volunteer.someHours")} checked=${hasHours} onChange=${({ target }) => setHasHours(target.checked)} />
      ${hasHours && html`
        <div class="pair">
          <${Field} name="from" type="time" label=${t("volunteer.from")} required defaultValue=${from} />
          <${Field} name="until" type="time" label=${t("volunteer.until")} required defaultValue=${until} />
        </div>`}
      <${Field} name="port" type="number" min="1" max="65535" label=${t("volunteer.port")} hint=${t("volunteer.portHint")} required defaultValue=${terms.port} />
    <//>`;
}
