// The shell that a gateway's visitors get in place of main.js: the library and its collections, read-only.

import { useQuery } from "./api.js";
import { Cite } from "./cite.js";
import { Contents, Description, useLook } from "./collection.js";
import { keepFocusNearby } from "./focus.js";
import { LibraryPage } from "./library.js";
import { currentRoute, open, routesOfThisTab, watchRoute } from "./navigation.js";
import { NowPlaying } from "./recording.js";
import { html, render } from "./vendor/preact.js";
import { Busy, Notice } from "./widgets.js";
import { filesAndSize, has, LANGUAGE, t, waitingFor } from "./words.js";

function CollectionPage({ here }) {
  const { looked, listed, error } = useLook(here.link, here.catalogue);
  const waiting = has(`wait.${looked?.waiting?.stage}`) ? looked.waiting : null;
  return html`
    <${Description} title=${listed?.title ?? t("collection.untitled")} listed=${listed}>
      ${listed && html`<small>${filesAndSize(listed.files, listed.bytes)}</small>`}
      <${Cite} link=${here.link} listed=${listed} />
    <//>
    ${error && html`<${Notice} bad>${error}<//>`}
    ${looked?.name
      ? html`<${Contents} looked=${looked} listed=${listed} here=${here} waiting=${waiting} />`
      : !error && html`<${Busy}>${t("collection.fetching")} ${waiting && waiting.stage !== "transfer" && waitingFor(waiting)}<//>`}`;
}

function App({ here }) {
  const { result: catalogues, error } = useQuery("catalogues");
  const Page = here.page === "collection" ? CollectionPage : LibraryPage;
  return html`
    <header>
      <p id="operator" class="testing">${t("gateway.operator")} ${isSecureContext || t("gateway.unencrypted")}</p>
      <div class="masthead">
        <p class="brand"><img src="icon.svg" alt="" width="32" height="32" />${t("gateway.name")}</p>
        <button onClick=${() => open({ page: "library" })}>${t("tabs.library")}</button>
      </div>
    </header>
    <main class="stack" tabindex="-1">
      <div id="warnings" role="alert">${error && Page === LibraryPage && html`<${Notice} bad>${error}<//>`}</div>
      ${catalogues?.length === 0 ? html`<p>${t("gateway.empty")}</p>` : html`<${Page} key=${here.link} here=${here} />`}
    </main>
    <footer><p>${t("gateway.about")}</p></footer>
    <${NowPlaying} />`;
}

const draw = () => render(html`<${App} here=${currentRoute()} />`, document.body);

document.documentElement.lang = LANGUAGE;
keepFocusNearby();
watchRoute({ routes: routesOfThisTab() }, draw);
draw();
