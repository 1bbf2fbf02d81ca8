// The application's shell: the header, the warnings, and the routing to the current page.

import { call, useQuery } from "./api.js";
import { CollectionPage } from "./collection.js";
import { connect } from "./connection.js";
import { keepFocusNearby } from "./focus.js";
import { UnconfirmedHome } from "./home.js";
import { LanguageSwitch } from "./languages.js";
import { LibraryPage } from "./library.js";
import { LinkPage, WelcomePage } from "./links.js";
import { currentRoute, open, watchRoute } from "./navigation.js";
import { adoptDraft, PublishPage, SharePage } from "./publish.js";
import { NowPlaying } from "./recording.js";
import { SettingsPage } from "./settings.js";
import { TransfersPage } from "./transfers.js";
import { html, render, useLayoutEffect, useState } from "./vendor/preact.js";
import { Notice } from "./widgets.js";
import { date, sentence, size, speak, t } from "./words.js";

const TABS = ["library", "transfers", "publish", "settings"];
const PAGES = {
  library: LibraryPage,
  collection: CollectionPage,
  transfers: TransfersPage,
  publish: PublishPage,
  share: SharePage,
  settings: SettingsPage,
  link: LinkPage,
};

function MonthlyLimit({ used_bytes, limit_bytes, isInSettings }) {
  if (!limit_bytes || used_bytes < limit_bytes) return null;
  const today = new Date();
  const renewal = Date.UTC(today.getUTCFullYear(), today.getUTCMonth() + 1);
  return html`
    <${Notice} bad>
      <p id="limit">${t("app.monthlyLimit", { size: size(limit_bytes), date: date(renewal) })}</p>
      ${!isInSettings && html`<button onClick=${() => open({ page: "settings" })}>${t("app.raiseLimit")}</button>`}
    <//>`;
}

// The daemon remembers the language, since the page has a new origin at each start. Returns false until the page is in it.
function useLanguage(node) {
  const [spoken, setSpoken] = useState(null);
  useLayoutEffect(() => void (node && speak(node.language).finally(() => setSpoken({}))), [node?.language]);
  return Boolean(spoken);
}

function App({ here, ending }) {
  const { result, error = ending } = useQuery(!ending && "list", { limit: 0 });
  const node = useLanguage(result) ? result : undefined;
  const joined = node && node.network !== null;
  const Page = joined || here.page === "link" ? PAGES[here.page] : WelcomePage;
  const tab = (page) => html`
    <button aria-current=${here.page === page ? "page" : null} onClick=${() => open({ page })}>${t(`tabs.${page}`)}</button>`;
  return html`
    <header>
      ${node?.network?.testing && html`<p class="testing">${t("app.testing")}</p>`}
      <div class="masthead">
        <p class="brand"><img src="icon.svg" alt="" width="32" height="32" />${t("app.name")}</p>
        ${joined && html`
          <nav>${TABS.map(tab)}</nav>
          <button onClick=${() => open({ page: "link" })}>${t("link.title")}</button>`}
      </div>
    </header>
    <main class="stack" tabindex="-1">
      <div id="warnings" class="stack" role="alert">
        ${[error, node?.blocked].map((text) => text && html`<${Notice} bad>${sentence(text)}<//>`)}
        ${node && html`<${MonthlyLimit} ...${node.month} isInSettings=${here.page === "settings"} />`}
        ${node && [node.upgrade, ...node.warnings].map((text) => text && html`<${Notice}>${sentence(text)}<//>`)}
      </div>
      ${node?.unconfirmed && html`<${UnconfirmedHome} />`}
      ${node && html`<${Page} key=${here.page + (here.link ?? here.id)} here=${here} node=${node} />`}
    </main>
    <footer>
      ${joined && !error && !node.unconfirmed && html`<p>${node.relays === null ? t("app.connecting") : `${t("app.connected", { count: node.relays })} ${node.transport === "tcp" ? t("app.overTcp") : node.transport ? t("app.overUdp") : ""}`}</p>`}
      <p>${t("app.caution")}</p>
      ${node && html`<${LanguageSwitch} chosen=${node.language} onChoose=${(language) => call("configure", { language })} />`}
    </footer>
    <${NowPlaying} />`;
}

let ending;
// The key makes an ended tab start afresh, with no player, no query and nothing that the user was looking at.
const draw = () => render(html`<${App} key=${ending} here=${currentRoute()} ending=${ending} />`, document.body);

await speak(null);
keepFocusNearby();
const greeting = await connect((why) => {
  ending = why;
  draw();
}, adoptDraft);
watchRoute(greeting, draw);
draw();
