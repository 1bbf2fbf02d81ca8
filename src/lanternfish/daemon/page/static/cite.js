// Gives out lasting links, and tells a reader who has opened an edition that has been replaced.

import { addressOf } from "./addresses.js";
import { call, useQuery } from "./api.js";
import { IS_GATEWAY } from "./connection.js";
import { open } from "./navigation.js";
import { html } from "./vendor/preact.js";
import { CopyButton, Notice } from "./widgets.js";
import { t } from "./words.js";

// The parameters of `cite`. If a catalogue has `listed` the collection, the link follows its editions.
export const citing = (link, listed, path) =>
  ({ link, catalogue: listed?.catalogue_link, name: listed?.lasting_name, collection_id: listed?.collection_id, path });

// Copies a link to a collection, or to the place in a file that `start` returns. A gateway's visitor gets a web
// address, which holds the link, so Lanternfish opens it too.
export function Cite({ link, listed, file, start }) {
  async function text() {
    const [place, params] = [Math.floor(start?.()) || null, citing(link, listed, file?.path)];
    // A browser does not send the place to a gateway, so there it is no part of the link's checksum.
    return IS_GATEWAY ? addressOf(await call("cite", params)) + (place > 1 ? `#${place}` : "") : call("cite", { ...params, start: place });
  }
  return html`<${CopyButton} text=${text} label=${t(file ? "cite.file" : "common.copyLink")} />`;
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
