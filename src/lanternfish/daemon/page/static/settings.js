// The settings page. Each change is saved and takes effect immediately.

import { call, useAction, useQuery } from "./api.js";
import { html, useEffect, useRef, useState } from "./vendor/preact.js";
import { Volunteering } from "./volunteer.js";
import { Check, DefinitionList, Dialog, Field, FolderPicker } from "./widgets.js";
import { BYTES_PER_MEGABIT, parseNumber, t } from "./words.js";

const TYPING_PAUSE_MS = 700;
const MAX_LIMIT = 1_000_000; // In the unit of its field.
const LIMITS = [
  { name: "download_limit", unit: BYTES_PER_MEGABIT, min: 0.1 },
  { name: "upload_limit", unit: BYTES_PER_MEGABIT, min: 0.1 },
  { name: "monthly_limit", unit: 1e9, min: 0.001 },
];

export function SettingsPage({ node }) {
  const { result: settings } = useQuery("settings", {}, { every: null });
  const { act, errorMessage } = useAction();
  // For each setting that the user has touched, whether what the page shows has been saved.
  const [saved, setSaved] = useState({});
  const edits = useRef({}); // Each setting's number of edits, so that a late reply vouches for no later one.
  const [picking, setPicking] = useState(false);
  const [bookmark, setBookmark] = useState(null);
  if (!settings) return null;
  const isFixed = (name) => settings.fixed.includes(name);
  function edit(name) {
    // Only a limit's field goes on showing a value that was refused.
    setSaved((old) => ({ ...Object.fromEntries(LIMITS.map((one) => [one.name, old[one.name]])), [name]: false }));
    return (edits.current[name] = (edits.current[name] ?? 0) + 1);
  }
  async function save(name, value) {
    const mine = edit(name);
    await call("configure", { [name]: value });
    if (mine === edits.current[name]) setSaved((old) => ({ ...old, [name]: true }));
  }
  const states = Object.values(saved);
  const status = states.includes(false) ? "unsaved" : states.length ? "saved" : "lead";
  const limit = ({ name, unit, min }) => html`
    <${Limit} key=${name} label=${t(`settings.${name}`)} min=${min} defaultValue=${settings[name] ? settings[name] / unit : ""}
      disabled=${isFixed(name)} hint=${isFixed(name) && t("settings.fixed")}
      onEdit=${() => edit(name)} onSave=${(number) => act(() => save(name, number && Math.round(number * unit)))()} />`;
  const option = (name) => html`
    <${Switch} label=${t(`settings.${name}`)} value=${settings[name]} disabled=${isFixed(name)}
      onChange=${(value, undo) => act(() => save(name, value).catch((error) => (undo(), Promise.reject(error))))()} />`;
  return html`
    <div class="sheet stack">
      <div class="actions"><h1 class="grow">${t("tabs.settings")}</h1><small role="status">${t(`settings.${status}`)}</small></div>
      ${errorMessage}
      <section class="panel stack">
        <h2>${t("settings.downloads")}</h2>
        <div class="actions">
          <div class="grow"><${DefinitionList} facts=${[[t("settings.folder"), settings.folder]]} /></div>
          <button disabled=${isFixed("folder")} onClick=${() => setPicking(true)}>${t("settings.change")}</button>
        </div>
        ${isFixed("folder") && html`<small>${t("settings.fixed")}</small>`}
        ${option("seed")}
        <small>${t("settings.seedCaution")}</small>
        ${option("public")}
        <small>${t("settings.publicCaution")}</small>
      </section>
      <section class="panel stack">
        <h2>${t("settings.limits")}</h2>
        ${LIMITS.map(limit)}
      </section>
      <section class="panel stack">
        <h2>${t("settings.starting")}</h2>
        ${option("at_login")}
        <div class="actions"><button onClick=${act(async () => setBookmark((await call("bookmark")).url))}>${t("bookmark.button")}</button></div>
      </section>
      <${Volunteering} />
      ${node.network.name && html`<${DefinitionList} facts=${[[t("settings.network"), node.network.name]]} />`}
    </div>
    ${picking && html`
      <${FolderPicker} title=${t("settings.folder")} start=${settings.folder} onChoose=${(folder) => save("folder", folder)} onClose=${() => setPicking(false)} />`}
    ${bookmark && html`
      <${Dialog} title=${t("bookmark.title")} onClose=${() => setBookmark(null)}>
        <p>${t("bookmark.lead")}</p>
        <p><a href=${bookmark}>${t("app.name")}</a></p>
        <small id="bookmark-url">${bookmark}</small>
      <//>`}`;
}

// A field for a limit, which is saved when typing pauses, and when the user leaves the field or the page. An
// empty field lifts the limit, so a pause does not save that.
function Limit({ onEdit, onSave, min, hint, ...attributes }) {
  const [complaint, setComplaint] = useState("");
  const pending = useRef(null); // The field, while it has text that has not been sent.
  const timer = useRef();
  function send() {
    const field = pending.current;
    if (!field) return;
    pending.current = null;
    const number = parseNumber(field.value);
    const isValid = number === null || (number >= min && number <= MAX_LIMIT);
    setComplaint(isValid ? "" : t("settings.badLimit", { min, max: String(MAX_LIMIT) }));
    if (isValid) onSave(number);
  }
  function type({ target }) {
    pending.current = target;
    onEdit();
    clearTimeout(timer.current);
    if (target.value.trim()) timer.current = setTimeout(send, TYPING_PAUSE_MS);
  }
  useEffect(() => {
    addEventListener("beforeunload", send);
    return () => (removeEventListener("beforeunload", send), send());
  }, []);
  return html`
    <${Field} inputmode="decimal" placeholder=${t("common.noLimit")} onInput=${type} onChange=${send} onBlur=${send}
      hint=${complaint ? html`<span class="error" role="alert">${complaint}</span>` : hint} ...${attributes} />`;
}

// A checkbox that shows a click immediately, and keeps showing it until the daemon reports it.
// `onChange` receives the new state, and a function to call if the daemon refuses it.
function Switch({ value, onChange, ...attributes }) {
  const [asked, setAsked] = useState(null);
  useEffect(() => setAsked((latest) => (latest === value ? null : latest)), [value, asked]);
  function change({ target: { checked } }) {
    setAsked(checked);
    onChange(checked, () => setAsked(null));
  }
  return html`<${Check} checked=${asked ?? value} onChange=${change} ...${attributes} />`;
}
