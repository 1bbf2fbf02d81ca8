// Shows a collection's files as a tree of folders, in natural order.
//
// Only open folders are rendered, and a long folder is split into ranges that open like subfolders. The page
// therefore holds only a few hundred rows, however large the collection is.

import { useQuery } from "./api.js";
import { useRetainedState } from "./navigation.js";
import { Thumbnail } from "./pictures.js";
import { html, useLayoutEffect } from "./vendor/preact.js";
import { Check, FileName, Icon, Notice } from "./widgets.js";
import { compare, foldCase, size, t } from "./words.js";

const MAX_ROWS = 250; // A folder with more rows than this is split into ranges.
const MAX_FILES_SHOWN_EXPANDED = 60; // A tree with at most this many files starts with every folder open.
const MAX_UNASKED_THUMBNAIL_BYTES = 2_000_000; // The user is asked before larger pictures are fetched for thumbnails.

const stem = (name) => name.replace(/\.[^.]*$/, "");

// Builds the folder tree and returns its root. A node has a `name`, a `key`, a sorted list of all `files`
// below it, and `children` unless it is a file.
export function buildTree(files) {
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
  const words = foldCase(filter).split(/\s+/);
  return files.filter((file) => words.every((word) => (file.folded ??= foldCase([file.path, ...Object.values(file.about ?? {})].join(" "))).includes(word)));
}

// Renders the tree. `selection` is a set of file indexes while the user is selecting files, and null
// otherwise.
export function Tree({ link, root, address, previewOf, current, onOpen, selection, onSelect, isDownloading }) {
  // Whether each folder that the user has toggled is open, by the folder's key.
  const [toggled, setToggled] = useRetainedState("folders", link, new Map());
  // The size up to which pictures get thumbnails, or 0 while they are listed like other files.
  const [thumbnailBytes, setThumbnailBytes] = useRetainedState("thumbnails", link, 0);
  const toggle = (keys, isOpen) => setToggled(new Map([...toggled, ...keys.map((key) => [key, isOpen])]));
  useLayoutEffect(() => {
    const keys = [];
    for (let node = root; (node = node.children?.find(({ files }) => files.includes(current))); ) keys.push(node.key);
    if (keys.length) toggle(keys, true);
  }, [current]);

  const isOpen = (node, parent) => toggled.get(node.key) ?? (root.files.length <= MAX_FILES_SHOWN_EXPANDED || parent.children.length === 1);
  const visible = (parent) => parent.children.flatMap((node) => (!node.children ? node.files : isOpen(node, parent) ? visible(node) : []));
  const listed = visible(root);
  const pictures = listed.filter(({ media }) => media === "image");
  const large = thumbnailBytes && !previewOf ? pictures.filter((file) => file.size > thumbnailBytes) : [];
  const largest = large.reduce((most, file) => Math.max(most, file.size), 0);
  const indices = isDownloading ? listed.map(({ index }) => index) : [];
  const { result } = useQuery(isDownloading && "files", { id: link, indices, limit: indices.length });
  const saved = new Set(result?.files.filter((file) => file.wanted && file.saved).map(({ index }) => index));

  function row(node, parent) {
    const [file] = node.files;
    const box = selection && html`<${SelectionCheckbox} node=${node} label=${node.name} selection=${selection} onSelect=${onSelect} />`;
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
    const isTile = thumbnailBytes > 0 && file.media === "image";
    return html`
      <li key=${node.key} class=${isTile ? "tile" : null}>
        <div>
          ${box}
          <button class="row" aria-current=${file === current} aria-label=${t(`verb.${file.media ?? "file"}`, { name: file.about?.title ?? node.name })}
            onClick=${() => onOpen(file)}>
            ${isTile
              ? html`<${Thumbnail} file=${file} address=${address(file)} previewOf=${previewOf} isAllowed=${file.size <= thumbnailBytes} />`
              : html`<${Icon} name=${file.media ?? "file"} />`}
            <${FileName} name=${node.name} about=${file.about} /><small>${size(file.size)}</small>
          </button>
          ${saved.has(file.index) && html`<span class="saved" role="img" aria-label=${t("files.saved")} title=${t("files.saved")}>✓</span>`}
        </div>
      </li>`;
  }

  return html`
    ${pictures.length > (thumbnailBytes ? 0 : 1) && html`
      <${Check} label=${t("files.thumbnails")} checked=${thumbnailBytes > 0}
        onChange=${() => setThumbnailBytes(thumbnailBytes ? 0 : MAX_UNASKED_THUMBNAIL_BYTES)} />`}
    ${large.length > 0 && html`
      <${Notice}>
        <p>${t("files.large", { count: large.length, size: size(largest) })}</p>
        <button onClick=${() => setThumbnailBytes(largest)}>${t("files.fetchLarge")}</button>
      <//>`}
    <ul key="tree" id="files" class="tree">${root.children.map((node) => row(node, root))}</ul>`;
}

export function SelectionCheckbox({ node: { files }, label, selection, onSelect }) {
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
