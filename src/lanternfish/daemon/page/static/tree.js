// A collection's files as a tree of folders, in natural order.
//
// Only open folders are drawn, and a long folder is cut into ranges that open like folders. So the page holds a
// few hundred rows, whatever the size of the collection.

import { useAnswer } from "./api.js";
import { useKept } from "./navigation.js";
import { html, useLayoutEffect } from "./vendor/preact.js";
import { Icon } from "./widgets.js";
import { compare, folded, size, t } from "./words.js";

const MAX_ROWS = 250; // in one folder or range
const FEW_FILES = 60; // a tree with no more than these begins with every folder open

const stem = (name) => name.replace(/\.[^.]*$/, "");

// Returns the root. A node has a `name`, a `key`, all the `files` below it in order, and `children` unless it is a file.
export function growTree(files) {
  const root = { folders: new Map(), leaves: [] };
  for (const file of files) {
    const names = file.path.split("/");
    const name = names.pop();
    let folder = root;
    for (const one of names) {
      if (!folder.folders.has(one)) folder.folders.set(one, { folders: new Map(), leaves: [] });
      folder = folder.folders.get(one);
    }
    folder.leaves.push({ name, stem: stem(name), key: file.path, files: [file] });
  }
  return arrange(root, "", "");
}

const branch = (name, key, children) => ({ name, key, children, files: children.flatMap(({ files }) => files) });

function arrange({ folders, leaves }, name, key) {
  let children = [
    ...[...folders.keys()].sort(compare).map((one) => arrange(folders.get(one), one, `${key}${one}/`)),
    ...leaves.sort((a, b) => compare(a.stem, b.stem) || compare(a.name, b.name)),
  ];
  while (children.length > MAX_ROWS) children = cutIntoRanges(children);
  return branch(name, key, children);
}

function cutIntoRanges(nodes) {
  return Array.from({ length: Math.ceil(nodes.length / MAX_ROWS) }, (_, at) => {
    const part = nodes.slice(at * MAX_ROWS, (at + 1) * MAX_ROWS);
    const [first, last] = [part[0].first ?? part[0].name, part.at(-1).last ?? part.at(-1).name];
    return { ...branch(t("files.range", { first, last }), `/${part[0].key}`, part), first, last };
  });
}

export function matching(files, filter) {
  const words = folded(filter).split(/\s+/);
  return files.filter((file) => words.every((word) => (file.folded ??= folded(file.path)).includes(word)));
}

// `selection` is a set of indices while files are being chosen, and otherwise null.
export function Tree({ link, root, current, onOpen, selection, onSelect, isDownloading }) {
  const [toggled, setToggled] = useKept("folders", link, new Map()); // whether each is open, by key
  const toggle = (keys, isOpen) => setToggled(new Map([...toggled, ...keys.map((key) => [key, isOpen])]));
  useLayoutEffect(() => {
    const keys = [];
    for (let node = root; (node = node.children?.find(({ files }) => files.includes(current))); ) keys.push(node.key);
    if (keys.length) toggle(keys, true);
  }, [current]);

  const isOpen = (node, parent) => toggled.get(node.key) ?? (root.files.length <= FEW_FILES || parent.children.length === 1);
  const visible = (parent) => parent.children.flatMap((node) => (!node.children ? node.files : isOpen(node, parent) ? visible(node) : []));
  const indices = isDownloading ? visible(root).map(({ index }) => index) : [];
  const { result } = useAnswer(isDownloading && "files", { id: link, indices, limit: indices.length });
  const saved = new Set(result?.files.filter((file) => file.wanted && file.verified_bytes === file.size).map(({ index }) => index));

  function row(node, parent) {
    const [file] = node.files;
    const box = selection && html`<${Tick} node=${node} label=${node.name} selection=${selection} onSelect=${onSelect} />`;
    if (node.children) {
      const open = isOpen(node, parent);
      return html`
        <li key=${node.key}>
          <div>
            ${box}
            <button class="row" aria-expanded=${open} onClick=${() => toggle([node.key], !open)}>
              <${Icon} name="arrow" /><bdi>${node.name}</bdi><small>${t("units.files", { count: node.files.length })}</small>
            </button>
          </div>
          ${open && html`<ul>${node.children.map((child) => row(child, node))}</ul>`}
        </li>`;
    }
    return html`
      <li key=${node.key}>
        <div>
          ${box}
          <button class="row" aria-current=${file === current} aria-label=${t(`verb.${file.media ?? "file"}`, { name: node.name })}
            onClick=${() => onOpen(file)}>
            <${Icon} name=${file.media ?? "file"} /><bdi>${node.name}</bdi><small>${size(file.size)}</small>
          </button>
          ${saved.has(file.index) && html`<span class="saved" role="img" aria-label=${t("files.saved")} title=${t("files.saved")}>✓</span>`}
        </div>
      </li>`;
  }

  return html`<ul id="files" class="tree">${root.children.map((node) => row(node, root))}</ul>`;
}

export function Tick({ node: { files }, label, selection, onSelect }) {
  const ticked = files.reduce((sum, { index }) => sum + selection.has(index), 0);
  function change() {
    const next = new Set(selection);
    for (const { index } of files) ticked === files.length ? next.delete(index) : next.add(index);
    onSelect(next);
  }
  return html`
    <input type="checkbox" aria-label=${label} checked=${ticked > 0 && ticked === files.length}
      indeterminate=${ticked > 0 && ticked < files.length} onChange=${change} />`;
}
