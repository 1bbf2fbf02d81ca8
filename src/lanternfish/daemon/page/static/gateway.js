// The shell that a gateway's visitors get in place of main.js: the library and its collections, read-only.

import { linkInAddress, showAddress } from "./addresses.js";
import { POLL_MS, useQuery } from "./api.js";
import { Cite, citing } from "./cite.js";
import { Contents, Description, useLook } from "./collection.js";
import { keepFocusNearby } from "./focus.js";
import { LanguageSwitch } from "./languages.js";
import { LibraryPage } from "./library.js";
import { routeTo } from "./links.js";
import { currentRoute, open, placeIn, routesOfThisTab, updateRoute, watchRoute } from "./navigation.js";
import { NowPlaying } from "./recording.js";
import { html, render, useEffect, useLayoutEffect, useState } from "./vendor/preact.js";
import { Busy, Notice } from "./widgets.js";
import { filesAndSize, has, joinWithDots, LANGUAGE, nameOf, speak, t, waitingFor } from "./words.js";

const useTitle = (...names) => useLayoutEffect(() => void (document.title = joinWithDots(...names, t("gateway.name"))), [...names, LANGUAGE]);

// Resolves the address again and again, for as long as `isNeeded`. Returns why it leads nowhere.
function useResolving(isNeeded, onRoute) {
  const [error, setError] = useState();
  useEffect(() => {
    let timer, isOver;
    async function resolve() {
      await routeTo(linkInAddress()).then((route) => isOver || onRoute(route), ({ message }) => setError(message));
      if (!isOver) timer = setTimeout(resolve, POLL_MS);
    }
    if (isNeeded && linkInAddress()) resolve();
    return () => ((isOver = true), clearTimeout(timer));
  }, [isNeeded]);
  return error;
}

// Stands in for the page at an address that has just been opened.
function AddressPage() {
  const error = useResolving(true, updateRoute);
  useTitle();
  return error ? html`<${Notice} bad>${error} ${t("gateway.gone")}<//>` : html`<${Busy}>${t("viewer.fetching")}<//>`;
}

// Keeps the browser's address at the open file and page. It does not follow a recording, since each second would
// become an entry in the browser's history.
function useAddress({ link, file: path }, listed) {
  const { result: cited, isStale } = useQuery(listed && "cite", citing(link, listed, path), { every: null });
  useLayoutEffect(() => {
    function show() {
      const place = path && placeIn(link, { path });
      showAddress(cited + (place > 1 ? `#${place}` : ""));
    }
    const showPage = () => document.querySelector("#stage :is(audio, video), #playing:not([hidden])") || show();
    if (!cited || isStale) return;
    show();
    addEventListener("place", showPage);
    return () => removeEventListener("place", showPage);
  }, [cited, isStale]);
}

function GatewayLibrary({ here, catalogues = [] }) {
  const chosen = catalogues.length === 1 ? catalogues[0] : catalogues.find(({ link }) => link === here.catalogue);
  useLayoutEffect(() => showAddress(chosen?.link ?? here.catalogue));
  useTitle(chosen?.title);
  return html`<${LibraryPage} here=${here} />`;
}

function CollectionPage({ here }) {
  const { looked, listed, error } = useLook(here.link, here.catalogue);
  useAddress(here, listed);
  useTitle(here.file && nameOf({ path: here.file }), listed?.title);
  // A new edition has another exact link, to which the lasting one in the address leads.
  useResolving(Boolean(error), (route) => route.link === here.link || updateRoute(route));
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

// A gateway remembers nothing of its visitors, so the browser keeps a chosen language.
function withStorage(use) {
  try {
    return use(localStorage);
  } catch {
    return null; // The browser forbids storage, so the choice lasts until a reload.
  }
}

let chosenLanguage = withStorage((storage) => storage.getItem("language"));

async function chooseLanguage(language) {
  await speak(language);
  chosenLanguage = language;
  withStorage((storage) => (language ? storage.setItem("language", language) : storage.removeItem("language")));
  draw();
}

function App({ here }) {
  const { result: catalogues, error } = useQuery("catalogues");
  const Page = { collection: CollectionPage, address: AddressPage }[here.page] ?? GatewayLibrary;
  return html`
    <header>
      <p id="operator" class="testing">${t("gateway.operator")} ${isSecureContext || t("gateway.unencrypted")}</p>
      <div class="masthead">
        <p class="brand"><img src="icon.svg" alt="" width="32" height="32" />${t("gateway.name")}</p>
        <button onClick=${() => open({ page: "library" })}>${t("tabs.library")}</button>
      </div>
    </header>
    <main class="stack" tabindex="-1">
      <div id="warnings" role="alert">${error && Page === GatewayLibrary && html`<${Notice} bad>${error}<//>`}</div>
      ${catalogues?.length === 0 ? html`<p>${t("gateway.empty")}</p>` : html`<${Page} key=${here.link} here=${here} catalogues=${catalogues} />`}
    </main>
    <footer>
      <p>${t("gateway.about")}</p>
      <${LanguageSwitch} chosen=${chosenLanguage} onChoose=${chooseLanguage} />
    </footer>
    <${NowPlaying} />`;
}

const draw = () => render(html`<${App} here=${currentRoute()} />`, document.body);

await speak(chosenLanguage);
keepFocusNearby();
const routes = routesOfThisTab();
watchRoute({ routes }, draw);
// After a reload, the tab knows better than its address where it was.
!(history.state in routes) && linkInAddress() ? updateRoute({ page: "address" }) : draw();
