// The application's shell: the header, the warnings, and the routing to the current page.

import { refresh, useQuery } from "./api.js";
import { CollectionPage } from "./collection.js";
import { LibraryPage } from "./library.js";
import { LinkPage, WelcomePage } from "./links.js";
import { currentRoute, open, watchRoute } from "./navigation.js";
import { PublishPage, SharePage } from "./publish.js";
import { SettingsPage } from "./settings.js";
import { TransfersPage } from "./transfers.js";
import { html, render, useEffect } from "./vendor/preact.js";
import { Notice } from "./widgets.js";
import { LANGUAGE, sentence, t } from "./words.js";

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

function App({ here }) {
  const { result: node, error } = useQuery("list", { limit: 0 });
  useEffect(refresh, [sessionStorage.getItem("token")]);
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
        ${node && [node.upgrade, ...node.warnings].map((text) => text && html`<${Notice}>${sentence(text)}<//>`)}
      </div>
      ${node && html`<${Page} key=${here.page + (here.link ?? here.id)} here=${here} node=${node} />`}
    </main>
    <footer>
      ${joined && !error && html`<p>${node.relays === null ? t("app.connecting") : t("app.connected", { count: node.relays })}</p>`}
      <p>${t("app.caution")}</p>
    </footer>`;
}

const draw = () => render(html`<${App} here=${currentRoute()} />`, document.body);

document.documentElement.lang = LANGUAGE;
watchRoute(draw);
draw();
