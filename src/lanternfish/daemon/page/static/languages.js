// The switch between the page's languages.

import { useAction } from "./api.js";
import { html, useEffect, useState } from "./vendor/preact.js";
import { LANGUAGE, LANGUAGES, t } from "./words.js";

// `chosen` is null while the page follows the browser.
export function LanguageSwitch({ chosen, onChoose }) {
  const { act, errorMessage } = useAction();
  // A choice is shown at once, so that the arrow keys can go on from it before it has been saved.
  const [shown, setShown] = useState(chosen);
  useEffect(() => setShown(chosen), [chosen]);
  function choose({ target }) {
    const language = target.value || null;
    setShown(language);
    return onChoose(language).catch((error) => (setShown(chosen), Promise.reject(error)));
  }
  return html`
    <div id="language" class="stack tight">
      <label class="actions">
        <span id="language-label">${t("language.label")}</span>
        <select autocomplete="off" aria-labelledby="language-label" value=${shown ?? ""} onChange=${act(choose)}>
          <option value="">${t("language.automatic")}</option>
          ${Object.entries(LANGUAGES).map(([code, { name }]) => html`<option key=${code} value=${code} lang=${code}>${name}</option>`)}
        </select>
      </label>
      ${LANGUAGES[LANGUAGE].isByMachine && html`<p>${t("language.note")}</p>`} ${errorMessage}
    </div>`;
}
