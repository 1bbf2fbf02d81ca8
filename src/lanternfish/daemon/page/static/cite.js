// Gives out lasting links, and tells a reader who has opened an edition that has been replaced.

import { call, useQuery } from "./api.js";
import { open } from "./navigation.js";
import { html } from "./vendor/preact.js";
import { CopyButton, Notice } from "./widgets.js";
import { t } from "./words.js";

// Copies a link to a collection, or to the place in a file that `start` returns. If a catalogue has `listed` the
// collection, the link follows its editions.
export function Cite({ link, listed, file, start }) {
  const text = () =>
    call("cite", { link, catalogue: listed?.catalogue_link, name: listed?.lasting_name, collection_id: listed?.collection_id,
      path: file?.path, start: Math.floor(start?.()) || null });
  return (listed || file) && html`<${CopyButton} text=${text} label=${t(listed ? "cite.lasting" : "cite.file")} />`;
}

export function ReplacedNotice({ link, here }) {
  const newer = useQuery("resolve", { link }, { every: null }).result?.newer_link;
  return newer && html`
    <${Notice}>
      <div class="actions">
        <p class="grow">${t("status.newer")}</p>
        <button onClick=${() => open({ ...here, link: newer })}>${t("cite.openNewer")}</button>
      </div>
    <//>`;
}
