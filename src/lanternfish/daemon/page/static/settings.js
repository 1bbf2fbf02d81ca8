// The settings page. Each change is saved and takes effect immediately.

import { call, useAction, useQuery } from "./api.js";
import { html, useEffect, useState } from "./vendor/preact.js";
import { Check, DefinitionList, Dialog, Field, FolderPicker } from "./widgets.js";
import { t } from "./words.js";

const BYTES_PER_MEGABIT = 125_000;
const LIMITS = [
  { name: "download_limit", unit: BYTES_PER_MEGABIT, min: 0.1 },
  { name: "upload_limit", unit: BYTES_PER_MEGABIT, min: 0.1 },
  { name: "monthly_limit", unit: 1e9, min: 0.001 },
];

export function SettingsPage({ node }) {
  const { result: settings } = useQuery("settings", {}, { every: null });
  const { act, errorMessage } = useAction();
  const [saved, setSaved] = useState(false);
  const [picking, setPicking] = useState(false);
  const [bookmark, setBookmark] = useState(null);
  if (!settings) return null;
  const isFixed = (name) => settings.fixed.includes(name);
  async function save(changes) {
    setSaved(false);
    await call("configure", changes);
    setSaved(true);
  }
  const limit = ({ name, unit, min }) => html`
    <${Field} label=${t(`settings.${name}`)} type="number" min=${min} step="any" placeholder=${t("common.noLimit")}
      defaultValue=${settings[name] ? settings[name] / unit : ""} disabled=${isFixed(name)} hint=${isFixed(name) && t("settings.fixed")}
      onChange=${act(({ target }) => target.reportValidity() && save({ [name]: target.value ? Math.round(target.value * unit) : null }))} />`;
  const option = (name) => html`
    <${Switch} label=${t(`settings.${name}`)} value=${settings[name]} disabled=${isFixed(name)}
      onChange=${(value, undo) => act(() => save({ [name]: value }).catch((error) => (undo(), Promise.reject(error))))()} />`;
  return html`
    <div class="sheet stack">
      <div class="actions"><h1 class="grow">${t("tabs.settings")}</h1><small role="status">${t(saved ? "settings.saved" : "settings.lead")}</small></div>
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
      ${node.network.name && html`<${DefinitionList} facts=${[[t("settings.network"), node.network.name]]} />`}
    </div>
    ${picking && html`
      <${FolderPicker} title=${t("settings.folder")} start=${settings.folder} onChoose=${(folder) => save({ folder })} onClose=${() => setPicking(false)} />`}
    ${bookmark && html`
      <${Dialog} title=${t("bookmark.title")} onClose=${() => setBookmark(null)}>
        <p>${t("bookmark.lead")}</p>
        <p><a href=${bookmark}>${t("app.name")}</a></p>
        <small id="bookmark-url">${bookmark}</small>
      <//>`}`;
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
