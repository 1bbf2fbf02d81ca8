// The library page, which lists and searches the subscribed catalogues. Searches run locally, in the daemon.

import { addressOf } from "./addresses.js";
import { call, lookForEdition, useAction, useQuery } from "./api.js";
import { IS_GATEWAY } from "./connection.js";
import { follow, isLink, LinkForm } from "./links.js";
import { go, open, updateRoute } from "./navigation.js";
import { html, useEffect, useState } from "./vendor/preact.js";
import { Busy, Check, Collapsible, CopyButton, Cover, DefinitionList, Dialog, Field, FileName, Icon, Notice } from "./widgets.js";
import { date, filesAndSize, joinWithDots, languageName, seeders, sentence, t } from "./words.js";

const ROWS_PER_PAGE = 24;
const MAX_SEARCH_RESULTS = 1000; // The most search results that the daemon returns for one request.
const FACETS = ["subject", "creator", "decade", "language", "rights"];

// Catalogues are checked for new editions once per page load. A gateway checks by itself.
let hasLookedForEditions = IS_GATEWAY;

export function LibraryPage({ here, node }) {
  const { result: catalogues } = useQuery("catalogues");
  useEffect(() => {
    if (!catalogues || hasLookedForEditions || catalogues.some(({ indexing }) => indexing)) return;
    hasLookedForEditions = true;
    for (const { link, yours, updating } of catalogues) if (!yours && !updating) lookForEdition(link).catch(() => {});
  }, [catalogues]);
  if (!catalogues) return null;
  if (catalogues.length === 0) {
    return html`
      <section class="sheet stack">
        <h1>${t("library.emptyTitle")}</h1>
        <p>${t("library.emptyLead")}</p>
        <${LinkForm} />
      </section>`;
  }
  const chosen = catalogues.length === 1 ? catalogues[0] : catalogues.find(({ link }) => link === here.catalogue);
  const shown = chosen ? [chosen] : catalogues;
  const chip = (link, title) => html`
    <button aria-pressed=${link === chosen?.link} onClick=${() => go({ page: "library", catalogue: link })}><bdi>${title}</bdi></button>`;
  return html`
    ${catalogues.length > 1 && html`
      <div class="chips">
        ${chip(undefined, t("library.all"))} ${catalogues.map(({ link, title, signer }) => chip(link, title ?? signer))}
      </div>`}
    ${chosen ? html`<${Catalogue} key=${chosen.link} catalogue=${chosen} node=${node} />` : html`<h1>${t("tabs.library")}</h1>`}
    ${shown.some(({ edition, updating }) => !edition && updating) && html`<${Busy}>${t("library.fetching")}<//>`}
    ${shown.some(({ edition }) => edition) && html`<${CollectionSearch} here=${here} catalogues=${shown} within=${chosen?.link} />`}`;
}

function Catalogue({ catalogue, node }) {
  const { link, title, publisher, signer, edition, newest_edition, dark, error, updating, counting, yours } = catalogue;
  const { act, errorMessage } = useAction();
  const [dialog, setDialog] = useState(null);
  const close = () => setDialog(null);
  const count = () => call("count_seeders", { catalogue: link }).then(() => updateRoute({ scarce: true }));
  const update = html`
    <button onClick=${act(() => lookForEdition(link))}>${t(updating ? "library.updating" : "library.update")}</button>`;
  const controls = html`
    ${!yours && update}
    ${edition && html`<button onClick=${act(count)}>${t(counting ? "care.counting" : "library.count")}</button>`}
    ${edition && !yours && html`<button onClick=${() => setDialog(() => Mirror)}>${t("mirror.button")}</button>`}
    ${!yours && html`<button onClick=${() => setDialog(() => Unsubscribe)}>${t("library.unsubscribe")}</button>`}`;
  return html`
    <div class="stack tight">
      <h1 dir="auto">${title ?? t("tabs.library")}</h1>
      ${publisher && html`<p dir="auto">${t("library.publishedBy", { publisher })}</p>`}
      <${Collapsible} summary=${t("library.about")}>
        <${DefinitionList} facts=${[
          [t("library.fingerprint"), html`<code id="signer">${signer}</code>`],
          [t("library.edition"), edition && date(edition * 1000)],
        ]} />
        <small>${t("library.compare")}</small>
        ${edition && error && html`<${Notice}>${sentence(error)}<//>`}
        <div class="actions">
          <${CopyButton} text=${IS_GATEWAY ? addressOf(link) : link} />
          ${IS_GATEWAY ? html`<a href=${`feed?link=${link}`}>${t("gateway.feed")}</a>` : controls}
        </div>
      <//>
    </div>
    ${!edition && error && html`<${Notice} bad><p>${sentence(error)}</p>${update}<//>`}
    ${edition && (dark || newest_edition !== edition) && html`<${Notice}>${t(dark ? "library.dark" : "library.behind")}<//>`}
    ${errorMessage} ${dialog && html`<${dialog} link=${link} node=${node} onClose=${close} />`}`;
}

const Unsubscribe = ({ link, onClose }) => html`
  <${Dialog} title=${t("library.unsubscribeTitle")} action=${t("library.unsubscribe")} onClose=${onClose}
    onSubmit=${() => call("unsubscribe", { link })}>
    <p>${t("library.unsubscribeLead")}</p>
  <//>`;

function Mirror({ link, node, onClose }) {
  const { result } = useQuery("list", { kind: "mirror" }, { every: null });
  const present = result?.transfers.find((one) => one.link === link);
  async function begin({ to, disk, openly }) {
    const limit = disk ? Math.round(disk * 1e9) : null;
    const { id } = await call("mirror", { link, to, disk: limit, keep: (limit && present?.keep) || [], public: Boolean(openly) });
    open({ page: "collection", id });
  }
  return result && html`
    <${Dialog} title=${t("mirror.title")} action=${t("mirror.start")} onSubmit=${begin} onClose=${onClose}>
      <p>${t("mirror.lead")}</p>
      <${Field} label=${t("mirror.folder")} name="to" defaultValue=${present?.path ?? `${node.folder}/mirror`} required />
      <${Field} label=${t("mirror.disk")} name="disk" type="number" min="0.001" step="any" placeholder=${t("common.noLimit")}
        defaultValue=${present?.disk ? present.disk / 1e9 : ""} />
      <${Check} label=${t("mirror.public")} name="openly" defaultChecked=${Boolean(present?.public)} />
    <//>`;
}

function CollectionSearch({ here: { words = "", filters = {}, news = false, scarce = false, shown = ROWS_PER_PAGE }, catalogues, within }) {
  const { act, busy, errorMessage } = useAction();
  const openTyped = act(() => isLink(words) && follow(words));
  const { result: found, error } = useQuery(
    "search",
    { words, catalogue: within, filters, only_news: news, scarce_first: scarce, limit: shown },
    { every: null, version: JSON.stringify(catalogues) },
  );
  const narrow = (changes) => updateRoute({ ...changes, shown: ROWS_PER_PAGE });
  const total = (kind) => catalogues.reduce((sum, one) => sum + (one.news?.[kind] ?? 0), 0);
  const changeCounts = ["new", "changed", "removed"].map((kind) => total(kind) && t(`news.${kind}Count`, { count: total(kind) }));

  function facet(name) {
    const values = found?.facets[name] ?? [];
    if (!filters[name] && values.length === 0) return null;
    const label = (value) => (name === "language" ? languageName(value) : value);
    const listed = !filters[name] || values.some(({ value }) => value === filters[name]);
    return html`
      <select key=${name} aria-label=${t(`about.${name}`)} value=${filters[name] ?? ""} class=${filters[name] ? "set" : ""}
        autocomplete="off" onChange=${({ target }) => narrow({ filters: { ...filters, [name]: target.value || undefined } })}>
        <option value="">${t(`any.${name}`)}</option>
        ${(listed ? values : [{ value: filters[name], count: 0 }]).map(({ value, count }) => html`
          <option key=${value} value=${value}>${t("library.facet", { value: label(value), count })}</option>`)}
      </select>`;
  }

  const isNarrowed = words || news || Object.values(filters).some(Boolean);
  return html`
    ${changeCounts.some(Boolean) && html`
      <${Notice}>
        <p><strong>${t(IS_GATEWAY ? "news.title" : "news.unseenTitle")}</strong> ${joinWithDots(...changeCounts)}</p>
        <${Check} label=${t("news.only")} checked=${news} onChange=${() => narrow({ news: !news })} />
      <//>`}
    <form role="search" class="stack tight" onSubmit=${openTyped}>
      <input id="words" type="search" value=${words} aria-label=${t("library.search")} placeholder=${t("library.search")}
        autocomplete="off" spellcheck=${false} dir="auto" onInput=${({ target }) => narrow({ words: target.value })} />
      <div class="filters">${FACETS.map(facet)}</div>
    </form>
    ${errorMessage} ${error && !found && html`<${Notice} bad>${error}<//>`}
    ${isLink(words) ? html`
      <${Notice}>
        <p role="status">${t("library.isLink")}</p>
        <button class="primary" disabled=${busy} onClick=${openTyped}>${t("library.openLink")}</button>
      <//>` : found && html`
      <div class="actions">
        <small role="status">${isNarrowed && !found.matches ? t("library.nothing") : t("units.collections", { count: found.matches })}</small>
        ${isNarrowed && html`<button class="quiet" onClick=${() => narrow({ words: "", filters: {}, news: false })}>${t("library.clear")}</button>`}
        ${found.collections.some((one) => one.seeders !== null) && html`
          <${Check} label=${t("library.scarce")} checked=${scarce} onChange=${() => narrow({ scarce: !scarce })} />`}
      </div>
      <ul id="results" class="shelf">
        ${found.collections.map((one) => html`<${Card} collection=${one} withSource=${!within} withSeeders=${scarce} />`)}
      </ul>
      ${shown < Math.min(found.matches, MAX_SEARCH_RESULTS) && html`
        <button class="centred" onClick=${() => updateRoute({ shown: Math.min(shown + ROWS_PER_PAGE, MAX_SEARCH_RESULTS) })}>${t("common.more")}</button>`}`}`;
}

function Card({ collection, withSource, withSeeders }) {
  const { link, title, cover, about, description, files, bytes, news, names } = collection;
  const there = { page: "collection", link, catalogue: collection.catalogue_link };
  const named = collection.matching_files ? names : [];
  return html`
    <li class="card">
      <${Cover} title=${title} cover=${cover} />
      <div class="stack tight">
        <h2><button class="title" dir="auto" onClick=${() => open(there)}>${title}</button></h2>
        <small dir="auto">${joinWithDots(about.creator, about.date)}</small>
        <p class="blurb" dir="auto">${description}</p>
        ${named.length > 0 && html`
          <ul class="names">
            ${named.map(({ path, media, about }) => html`
              <li>
                <button class="row" aria-label=${t(`verb.${media ?? "file"}`, { name: about?.title ?? path })} onClick=${() => open({ ...there, file: path })}>
                  <${Icon} name=${media ?? "file"} /><${FileName} name=${path} about=${about} />
                </button>
              </li>`)}
          </ul>
          ${collection.matching_files > named.length && html`<small>${t("library.moreFiles", { count: collection.matching_files - named.length })}</small>`}`}
      </div>
      <div class="actions">
        <small>${joinWithDots(filesAndSize(files, bytes), withSource && collection.catalogue)}</small>
        ${news && html`<span class="pill" data-tone="warm">${t(`news.${news}`)}</span>`}
        ${withSeeders && collection.seeders !== null && html`
          <span class="pill" data-tone=${collection.seeders < 2 ? "bad" : "good"}>${seeders(collection.seeders)}</span>`}
      </div>
    </li>`;
}
