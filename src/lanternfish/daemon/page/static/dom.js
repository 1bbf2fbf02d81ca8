// Small functions for building the page. Strangers name the files, so text is only ever set as text.

export const $ = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Leaves unchanged text alone, so that a selection survives and a screen reader does not repeat itself.
export function say(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

// Brings a list up to date without replacing its rows, which would take the keyboard's focus away.
export function reconcile(list, items, keyOf, make, update) {
  const keys = new Set(items.map((item) => String(keyOf(item))));
  const rows = new Map([...list.children].map((row) => [row.dataset.key, row]));
  for (const [key, row] of rows) if (!keys.has(key)) row.remove();
  items.forEach((item, position) => {
    const row = rows.get(String(keyOf(item))) ?? make(item);
    row.dataset.key = keyOf(item);
    if (list.children[position] !== row) list.insertBefore(row, list.children[position] ?? null);
    update(row, item);
  });
}

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1000;
  return `${bytes.toFixed(unit === 0 || bytes >= 99.95 ? 0 : 1)} ${units[unit]}`;
}

export const speed = (rate) => `${size(rate)}/s`;

export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export function duration(seconds) {
  for (const [unit, length] of [["days", 86400], ["h", 3600], ["min", 60]]) {
    if (seconds >= 2 * length) return `${Math.round(seconds / length)} ${unit}`;
  }
  return `${Math.max(1, Math.round(seconds))} s`;
}
