// The welcome page, and the pages that open an invitation, a catalogue's link or a collection's link.

import { call, useAction, useQuery } from "./api.js";
import { IS_GATEWAY } from "./connection.js";
import { keepPlace, open, updateRoute } from "./navigation.js";
import { stopPlaying } from "./recording.js";
import { html, useRef } from "./vendor/preact.js";
import { Busy, DefinitionList, Field, Notice } from "./widgets.js";
import { encodingOf, t } from "./words.js";

const MAX_INVITATION_BYTES = 16_384; // Only this many bytes of an invitation file are read.

// These tell only which kind of link a pasted text has. The daemon finds the link itself.
const mentions = (scheme) => (text) => scheme.test(text.toLowerCase().replace(/[^a-z0-9:]+/g, ""));
const isInvitation = mentions(/lanternfish:invitation/);
const isCatalogue = mentions(/lanternfishcatalogue:/);
export const isLink = (text) => /lanternfish(-catalogue)?:\S/i.test(text);

async function askToJoin(text) {
  await call("invitation", { text });
  open({ page: "link", link: text });
}

// A gateway's visitor cannot subscribe, and so can open only a catalogue that is on offer.
async function findCatalogue(text) {
  if (!IS_GATEWAY) return call("subscribe", { link: text });
  const found = (await call("catalogues")).find(({ link }) => text.toLowerCase().includes(link));
  if (!found) throw new Error(t("gateway.notOffered"));
  return found;
}

export const follow = async (text) => (isInvitation(text) ? askToJoin(text) : open(await routeTo(text)));

// Resolves to the route that a link leads to, and notes the link's place in its file.
export async function routeTo(text) {
  if (isCatalogue(text)) return { page: "library", catalogue: (await findCatalogue(text)).link };
  const { link, path, start, notice } = await call("resolve", { link: text });
  if (Number.isFinite(start)) {
    stopPlaying(); // It may be this very recording, which would keep its own place.
    keepPlace(link, { path }, start);
  }
  return { page: "collection", link, file: path, notice };
}

// The field has several lines, because one line would turn the breaks in a wrapped link into spaces.
function submitOnEnter(event) {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  event.target.form.requestSubmit();
}

export function LinkForm({ label = t("link.label"), onText = follow }) {
  const { act, busy, errorMessage } = useAction();
  const chooser = useRef();
  async function read({ target }) {
    const bytes = new Uint8Array(await target.files[0].slice(0, MAX_INVITATION_BYTES).arrayBuffer());
    const text = new TextDecoder(encodingOf(bytes)).decode(bytes);
    target.value = "";
    await askToJoin(text);
  }
  return html`
    <form class="stack" onSubmit=${act(({ target }) => onText(target.elements.link.value))}>
      <${Field} label=${label} name="link" as="textarea" rows="2" required onKeyDown=${submitOnEnter} />
      ${errorMessage} ${busy && onText === follow && html`<${Busy}>${t("common.working")}<//>`}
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

const leave = () => updateRoute({ page: "library", link: null });

// Asks for confirmation before opening a clicked link. Any website can make the browser open a link, and even
// fetching the file list tells the seeder that somebody clicked.
function ClickedLink({ link }) {
  const { act, busy, errorMessage } = useAction();
  return html`
    <section class="sheet stack">
      <h1>${t("link.ask")}</h1>
      <p><code>${link}</code></p>
      <p>${t("link.warning")}</p>
      ${errorMessage} ${busy && html`<${Busy}>${t("common.working")}<//>`}
      <div class="actions">
        <button class="primary" onClick=${act(() => follow(link))}>${t("link.open")}</button>
        <button onClick=${leave}>${t("common.cancel")}</button>
      </div>
    </section>`;
}

function Invitation({ text }) {
  const { result, error } = useQuery("invitation", { text }, { every: null });
  const { act, busy, errorMessage } = useAction();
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
      <${DefinitionList} facts=${[[t("invitation.fingerprint"), html`<code>${fingerprint}</code>`]]} />
      <p>${t("invitation.trust")}</p>
      ${network === "other" && html`<${Notice} bad>${t("invitation.other")}<//>`}
      ${result.keeps_other_directories && html`<${Notice}>${t("invitation.differs")}<//>`}
      ${errorMessage}
      <div class="actions">
        ${network !== "other" && html`
          <button class="primary" disabled=${busy} onClick=${act(() => call("join", { text }).then(leave))}>${t("invitation.join")}</button>`}
        <button onClick=${leave}>${t("common.cancel")}</button>
      </div>
    </section>`;
}
