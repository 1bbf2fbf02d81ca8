// Shows what a copied or restored home holds, and lets its owner confirm it.

import { call, useAction, useQuery } from "./api.js";
import { html } from "./vendor/preact.js";
import { DefinitionList, Notice } from "./widgets.js";
import { date, isolate, joinWithDots, size, t } from "./words.js";

const describeTransfer = ({ kind, paths, seeds, disk, stopped }) =>
  joinWithDots(
    `${t(`kind.${kind}`)}: ${paths.map(isolate).join(", ")}`,
    seeds && t(`home.${seeds}`),
    disk && t("home.within", { size: size(disk) }),
    stopped && t(`home.${stopped}`),
  );

// A pattern for exactly one file or folder is shown as its name.
function plainly(pattern) {
  const escaped = /\[([[*?])\]/g;
  return pattern.startsWith("//") && !/[[*?]/.test(pattern.replace(escaped, "")) ? pattern.slice(2).replace(escaped, "$1") : pattern;
}

const describeExclusions = ([path, patterns]) =>
  t(patterns.length ? "home.excluded" : "home.noneExcluded", { path, patterns: patterns.map(plainly).join(", ") });

export function UnconfirmedHome() {
  const { result: home } = useQuery("home");
  const { act, busy, errorMessage } = useAction();
  if (!home) return null;
  const lines = [
    ...home.transfers.map(describeTransfer),
    ...Object.entries(home.exclusions).map(describeExclusions),
    ...home.catalogues.map((link) => t("home.subscribes", { link })),
  ];
  return html`
    <${Notice} bad>
      <section id="unconfirmed" class="stack">
        <h2>${t("home.title")}</h2>
        <p>${t("home.advice")}</p>
        <${DefinitionList} facts=${[
          [t("home.changed"), home.changed_at && date(home.changed_at * 1000)],
          [t("home.network"), home.network],
          [t("home.kind"), t(`home.${home.kind ?? "noKind"}`)],
        ]} />
        <ul>${lines.map((line) => html`<li><bdi>${line}</bdi></li>`)}</ul>
        ${errorMessage}
        <div class="actions">
          <button class="primary" disabled=${busy} onClick=${act(() => call("confirm_home"))}>${t("home.confirm")}</button>
        </div>
      </section>
    <//>`;
}
