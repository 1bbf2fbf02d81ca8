// Small components that several pages use. Preact inserts every value as text, so untrusted text cannot
// become markup.

import { call, useAction } from "./api.js";
import { html, useEffect, useLayoutEffect, useRef, useState } from "./vendor/preact.js";
import { compare, joinWithDots, t } from "./words.js";

const COPIED_MS = 2000;
const SHEET = "M6 3h8l5 5v13H6zM14 3v5h5";
const ICONS = {
  folder: "M3 6h6l2 2h10v11H3z",
  file: SHEET,
  text: `${SHEET}M9 13h7M9 17h7`,
  pdf: "M12 6c-2-1.5-5-2-9-2v14c4 0 7 .5 9 2 2-1.5 5-2 9-2V4c-4 0-7 .5-9 2zv14",
  audio: "M4 10v4M8 7v10M12 4v16M16 8v8M20 11v2",
  video: "M3 5h18v14H3zM10 9l5 3-5 3z",
  image: "M3 5h18v14H3zM3 16l5-5 5 5 3-3 5 5M16 9h.01",
  arrow: "M9 6l6 6-6 6",
};

export const Icon = ({ name }) => html`<svg class="icon ${name}" viewBox="0 0 24 24" aria-hidden="true"><path d=${ICONS[name]} /></svg>`;

// A collection's cover image. Without one, it shows the title's first letter on a colour derived from the
// title.
export function Cover({ title, cover }) {
  if (cover) return html`<img class="cover" src=${cover} alt="" />`;
  const letters = [...title.slice(0, 100)];
  const hue = letters.reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 360, 0);
  return html`<div class="cover plain" style=${{ "--hue": `${hue}` }} data-initial=${letters[0]} aria-hidden="true"></div>`;
}

// A file's title, creator and date if it has been described, and in any case its name.
export function FileName({ name, about }) {
  const details = about && joinWithDots(about.title && name, about.creator, about.date);
  return html`<bdi>${about?.title ?? name}${details && html`<small class="details">${details}</small>`}</bdi>`;
}

export const Field = ({ label, hint, as = "input", ...attributes }) => html`
  <label class="field">
    <span>${label}</span>
    <${as} autocomplete="off" spellcheck=${false} dir="auto" ...${attributes} />
    ${hint && html`<small>${hint}</small>`}
  </label>`;

export const Check = ({ label, ...attributes }) => html`
  <label class="check"><input type="checkbox" ...${attributes} /><span>${label}</span></label>`;

// Renders [name, value] pairs as a definition list, omitting those that have no value.
export const DefinitionList = ({ facts }) => html`
  <dl class="facts">
    ${facts.map(([name, value]) => value && html`<div key=${name}><dt>${name}</dt><dd><bdi>${value}</bdi></dd></div>`)}
  </dl>`;

export const Notice = ({ bad, children }) => html`<div class="notice ${bad ? "bad" : ""}">${children}</div>`;
export const Busy = ({ children }) => html`<p class="busy" role="status">${children}</p>`;

// A collapsible section whose contents are rendered only while it is open, so that a long list costs nothing
// until then.
export function Collapsible({ summary, open = false, children }) {
  const [isOpen, setOpen] = useState(open);
  return html`
    <details open=${isOpen} ontoggle=${({ target }) => setOpen(target.open)}>
      <summary>${summary}</summary>
      ${isOpen && html`<div class="stack">${children}</div>`}
    </details>`;
}

// `text` may be a function that fetches it. Safari writes to the clipboard only during the click, so it is
// given a promise.
export function CopyButton({ text, label = t("common.copyLink") }) {
  const [copied, setCopied] = useState(false);
  const [shown, setShown] = useState(null);
  async function copy() {
    const promised = () => new ClipboardItem({ "text/plain": text().then((got) => new Blob([got], { type: "text/plain" })) });
    await (typeof text === "function" ? navigator.clipboard.write([promised()]) : navigator.clipboard.writeText(text));
    setCopied(true);
    setTimeout(() => setCopied(false), COPIED_MS);
  }
  // A gateway that is reached by plain HTTP has no clipboard, so the link is shown instead.
  const show = async () => setShown(typeof text === "function" ? await text() : text);
  return html`
    <button type="button" onClick=${navigator.clipboard ? copy : show}>${copied ? t("common.copied") : label}</button>
    ${shown && html`
      <${Dialog} title=${label} onClose=${() => setShown(null)}>
        <${Field} label=${t("common.copyByHand")} as="textarea" rows="4" readonly value=${shown} onFocus=${({ target }) => target.select()} />
      <//>`}`;
}

// A modal form. `onSubmit` receives the fields by name, and the dialog closes unless `onSubmit` throws.
export function Dialog({ title, action, onSubmit, onClose, children }) {
  const { act, busy, forget, errorMessage } = useAction();
  const ref = useRef();
  useLayoutEffect(() => {
    const dialog = ref.current;
    dialog.showModal();
    return () => dialog.close();
  }, []);
  const submit = act(async (event) => {
    event.stopPropagation();
    await onSubmit(Object.fromEntries(new FormData(event.target)));
    onClose();
  });
  return html`
    <dialog ref=${ref} aria-label=${title} onKeyDown=${(event) => event.stopPropagation()} onclose=${({ target }) => target.isConnected && onClose()}>
      <form class="stack" onSubmit=${submit} onInput=${forget} onClick=${forget}>
        <h2 dir="auto">${title}</h2>
        ${children} ${errorMessage} ${busy && html`<${Busy}>${t("common.working")}<//>`}
        <div class="actions end">
          <button type="button" onClick=${onClose}>${t(action ? "common.cancel" : "common.close")}</button>
          ${action && html`<button class="primary" disabled=${busy}>${action}</button>`}
        </div>
      </form>
    </dialog>`;
}

let lastFolder = "~"; // The folder in which the folder picker was last used.

// A dialog for choosing a folder. The browser's own file dialog does not reveal real paths, so the daemon
// lists the folders.
export function FolderPicker({ title, start, withFiles, onChoose, onClose, children }) {
  const { act, errorMessage } = useAction();
  const [here, setHere] = useState({ path: "", parent: null, entries: [], count: 0 });
  const [typed, setTyped] = useState("");
  const list = useRef();
  const show = (found) => (setHere(found), setTyped(found.path), (lastFolder = found.parent ?? found.path));
  const enter = (path) => act(async () => (show(await call("browse", { path })), list.current.focus()));
  useEffect(() => {
    const first = call("browse", { path: start ?? lastFolder }).catch(() => call("browse"));
    act(() => first.then((found) => (setHere(found), setTyped((text) => text || found.path))))();
  }, []);
  const entry = (icon, name, onClick) => html`
    <li key=${name}><button type="button" class="row" onClick=${onClick}><${Icon} name=${icon} /><bdi>${name}</bdi></button></li>`;
  const entries = here.entries.filter(({ folder }) => folder || withFiles).sort((a, b) => b.folder - a.folder || compare(a.name, b.name));
  return html`
    <${Dialog} title=${title} action=${t("picker.choose")} onSubmit=${(fields) => onChoose(typed, fields)} onClose=${onClose}>
      <${Field} label=${t("picker.path")} value=${typed} onInput=${({ target }) => setTyped(target.value)} required />
      <div class="actions">
        <button type="button" disabled=${here.parent === null} onClick=${enter(here.parent)}>${t("picker.up")}</button>
        <button type="button" onClick=${enter("~")}>${t("picker.home")}</button>
        ${here.drives?.map((drive) => html`<button type="button" onClick=${enter(drive)}>${drive}</button>`)}
      </div>
      <ul ref=${list} class="listing tall" tabindex="0" aria-label=${here.path}>
        ${entries.map(({ name, path, folder }) => (folder ? entry("folder", name, enter(path)) : entry("file", name, () => setTyped(path))))}
      </ul>
      ${here.count > here.entries.length && html`<small>${t("picker.more")}</small>`}
      ${children} ${errorMessage}
    <//>`;
}
