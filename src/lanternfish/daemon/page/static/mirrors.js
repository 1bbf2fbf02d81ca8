// What a publisher sees of its mirrors, and what a mirror's operator sees beside its progress.

import { call, useAction } from "./api.js";
import { html, useState } from "./vendor/preact.js";
import { Check, DefinitionList, Dialog, Field, Notice } from "./widgets.js";
import { size, t } from "./words.js";

const MAX_FILES_SHOWN = 200;

export function Custody({ mirrors }) {
  const { act, errorMessage } = useAction();
  const [naming, setNaming] = useState(false);
  const holding = ({ reported, collections }) =>
    reported ? t("custody.holds", { held: collections, listed: mirrors.collections }) : t("custody.silent");
  return html`
    <${Notice}><p id="custody" role="status">${mirrors.message}</p><//>
    ${mirrors.named.map((one) => html`
      <div key=${one.name} class="actions">
        <span class="grow"><bdi>${one.label || one.name}</bdi> <small>${holding(one)}</small></span>
        <button onClick=${act(() => call("name_mirror", { name: one.name, forget: true }))}>${t("custody.forget")}</button>
      </div>`)}
    <div class="actions"><button onClick=${() => setNaming(true)}>${t("custody.button")}</button></div>
    ${errorMessage}
    ${naming && html`
      <${Dialog} title=${t("custody.title")} action=${t("custody.rely")} onSubmit=${(terms) => call("name_mirror", terms)} onClose=${() => setNaming(false)}>
        <p>${t("custody.lead")}</p>
        <${Field} label=${t("custody.name")} name="name" required />
        <${Field} label=${t("custody.label")} name="label" maxlength="200" />
      <//>`}`;
}

export function MirrorFacts({ transfer: { link, path, mirror_name, served_bytes, disk } }) {
  const { act, errorMessage } = useAction();
  const [plan, setPlan] = useState(null);
  const facts = [[t("mirror.disk"), disk && disk / 1e9], [t("mirror.served"), size(served_bytes)], [t("mirror.name"), mirror_name]];
  return html`
    <${DefinitionList} facts=${facts} />
    <div class="actions">
      <button onClick=${act(async () => setPlan(await call("prune", { link, to: path })))}>${t("prune.button")}</button>
    </div>
    ${errorMessage}
    ${plan && html`<${Pruning} terms=${{ link, to: path }} plan=${plan} onClose=${() => setPlan(null)} />`}`;
}

// A possible last copy goes only if its own box is ticked, so there is no box for all of them.
function Pruning({ terms, plan: { copies, passed_over, code }, onClose }) {
  const prune = (ticked) => call("prune", { ...terms, confirm: code, also: Object.keys(ticked) });
  return html`
    <${Dialog} title=${t("prune.title")} action=${copies.length ? t("prune.confirm") : null} onSubmit=${prune} onClose=${onClose}>
      ${copies.length ? html`<p>${t("prune.lead")}</p>` : !passed_over.length && html`<p>${t("prune.nothing")}</p>`}
      ${passed_over.map(({ path, message }) => html`<p key=${path}><bdi>${path}</bdi> <small lang="en">${message}</small></p>`)}
      ${copies.map(({ path, duplicates, last_copies }) => html`
        <div key=${path} class="stack tight">
          <p><bdi>${path}</bdi> <small>${t("prune.duplicates", { files: duplicates })}</small></p>
          ${last_copies.slice(0, MAX_FILES_SHOWN).map((file) => html`
            <${Check} key=${file.path} name=${file.path}
              label=${html`<bdi>${file.path.slice(path.length + 1) || file.path}</bdi> <small>${t("prune.lastCopy", { size: size(file.bytes) })}</small>`} />`)}
        </div>`)}
    <//>`;
}
