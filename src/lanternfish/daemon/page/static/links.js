// The first start, and whatever arrives from outside: an invitation, a catalogue's link or a collection's link.

import { call, useAction, useAnswer } from "./api.js";
import { amend, open } from "./navigation.js";
import { html, useRef } from "./vendor/preact.js";
import { Facts, Field, Notice } from "./widgets.js";
import { t } from "./words.js";

const MAX_INVITATION = 16_384; // bytes; the rest of a file is not read

const isInvitation = (text) => /lanternfish:invitation-/i.test(text);
const isCatalogue = (text) => /^\s*lanternfish-catalogue:/i.test(text);
export const isLink = (text) => isInvitation(text) || isCatalogue(text) || /^\s*lanternfish:/i.test(text);

async function askToJoin(text) {
  await call("invitation", { text });
  open({ page: "link", link: text });
}

export async function follow(text) {
  if (isInvitation(text)) return askToJoin(text);
  const link = text.trim().toLowerCase();
  if (isCatalogue(link)) {
    await call("subscribe", { link });
    return open({ page: "library", catalogue: link });
  }
  await call("look", { link, patience: 0 });
  open({ page: "collection", link });
}

export function LinkForm({ label = t("link.label"), onText = follow }) {
  const { act, complaint } = useAction();
  const chooser = useRef();
  async function read({ target }) {
    const text = await target.files[0].slice(0, MAX_INVITATION).text();
    target.value = "";
    await askToJoin(text);
  }
  return html`
    <form class="stack" onSubmit=${act(({ target }) => onText(target.elements.link.value))}>
      <${Field} label=${label} name="link" required />
      ${complaint}
      <div class="actions">
        <button class="primary">${t("link.open")}</button>
        <button type="button" onClick=${() => chooser.current.click()}>${t("link.file")}</button>
        <input ref=${chooser} type="file" hidden onChange=${act(read)} />
      </div>
    </form>`;
}

export const WelcomePage = () => html`
  <section class="sheet stack">
    <img src="icon.svg" alt="" width="72" height="72" />
    <h1>${t("welcome.title")}</h1>
    <p>${t("welcome.lead")}</p>
    <${LinkForm} label=${t("welcome.label")} onText=${askToJoin} />
    <small>${t("welcome.none")}</small>
  </section>`;

export function LinkPage({ here: { link }, node }) {
  if (link && isInvitation(link)) return html`<${Invitation} text=${link} />`;
  if (node.network === null) return html`<${Notice}>${t("link.joinFirst")}<//><${WelcomePage} />`;
  if (link) return html`<${ClickedLink} link=${link} />`;
  return html`
    <section class="sheet stack">
      <h1>${t("link.title")}</h1>
      <p>${t("link.lead")}</p>
      <${LinkForm} />
    </section>`;
}

const leave = () => amend({ page: "library", link: null });

// Any web site can have a link opened, and even looking inside tells its seeder that somebody clicked.
function ClickedLink({ link }) {
  const { act, complaint } = useAction();
  return html`
    <section class="sheet stack">
      <h1>${t("link.ask")}</h1>
      <p><code>${link}</code></p>
      <p>${t("link.warning")}</p>
      ${complaint}
      <div class="actions">
        <button class="primary" onClick=${act(() => follow(link))}>${t("link.open")}</button>
        <button onClick=${leave}>${t("common.cancel")}</button>
      </div>
    </section>`;
}

function Invitation({ text }) {
  const { result, error } = useAnswer("invitation", { text }, { every: null });
  const { act, busy, complaint } = useAction();
  if (!result) return error && html`<${Notice} bad>${error}<//><${LinkForm} />`;
  const { name, fingerprint, testing, catalogues, network } = result;
  return html`
    <section class="sheet stack">
      <p class="eyebrow">${t("invitation.from")}</p>
      <h1 dir="auto">${name}</h1>
      ${testing && html`<${Notice}>${t("app.testing")}<//>`}
      ${catalogues.length > 0 && html`
        <p>${t("invitation.catalogues", { count: catalogues.length })}</p>
        <ul class="lines">
          ${catalogues.map(({ title, signer }) => html`<li><strong dir="auto">${title ?? t("library.signed", { signer })}</strong></li>`)}
        </ul>`}
      <${Facts} facts=${[[t("invitation.fingerprint"), html`<code>${fingerprint}</code>`]]} />
      <p>${t("invitation.trust")}</p>
      ${network === "other" && html`<${Notice} bad>${t("invitation.other")}<//>`}
      ${complaint}
      <div class="actions">
        ${network !== "other" && html`
          <button class="primary" disabled=${busy} onClick=${act(() => call("join", { text }).then(leave))}>${t("invitation.join")}</button>`}
        <button onClick=${leave}>${t("common.cancel")}</button>
      </div>
    </section>`;
}
