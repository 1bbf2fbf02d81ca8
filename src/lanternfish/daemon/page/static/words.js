// Looks up the page's translatable text in en.json, and formats numbers and dates for the user's locale.
//
// en.json is in i18next's format, which translation tools can read: {{name}} is a placeholder, and a text
// that depends on a {{count}} has a key for each plural form, such as files_one and files_other.

export const LANGUAGE = "en";

const TEXT = await (await fetch(`${LANGUAGE}.json`)).json();
const LOCALE = navigator.languages.find((one) => one.split("-")[0] === LANGUAGE)?.split("@")[0] ?? LANGUAGE;
const PLURALS = new Intl.PluralRules(LANGUAGE);
const NUMBERS = new Intl.NumberFormat(LOCALE);
const LANGUAGES = new Intl.DisplayNames(LOCALE, { type: "language" });

export const BYTES_PER_MEGABIT = 125_000;

const lookUp = (key) => key.split(".").reduce((part, name) => part?.[name], TEXT);
export const has = (key) => lookUp(key) !== undefined;

export function t(key, values = {}) {
  const text = lookUp(key) ?? lookUp(`${key}_${PLURALS.select(values.count)}`);
  if (text === undefined) throw new Error(`${LANGUAGE}.json has no text for ${key}`);
  const shown = (value) => (typeof value === "number" ? NUMBERS.format(value) : value);
  return text.replace(/{{(\w+)}}/g, (_, name) => shown(values[name]));
}

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1000;
  return t(`units.${units[unit]}`, { number: Number(bytes.toFixed(bytes >= 99.95 ? 0 : 1)) });
}

export function duration(seconds) {
  const [unit, length] = [["day", 86400], ["hour", 3600], ["minute", 60]].find(([, one]) => seconds >= 2 * one) ?? ["second", 1];
  return Math.max(1, Math.round(seconds / length)).toLocaleString(LOCALE, { style: "unit", unit, unitDisplay: "long" });
}

// Reads a number with a decimal point or comma. Returns null for no text, and NaN for a comma that may set off thousands.
export function parseNumber(typed) {
  const text = typed.normalize("NFKC").trim();
  if (!text) return null;
  return /^\d*[.,]?\d*$/.test(text) && !/^[1-9]\d{0,2},\d{3}$/.test(text) ? Number(text.replace(",", ".")) : NaN;
}

export function languageName(code) {
  try {
    return /^[a-z]{2,3}(-\w+)*$/i.test(code) ? LANGUAGES.of(code) : code;
  } catch {
    return code;
  }
}

export const speed = (rate) => t("units.perSecond", { size: size(rate) });
export const date = (time) => new Date(time).toLocaleDateString(LOCALE, { dateStyle: "long" });
export const filesAndSize = (count, bytes) => t("units.extent", { count, size: size(bytes) });
export const nameOf = ({ path }) => path.split("/").pop();
export const joinWithDots = (...parts) => parts.filter(Boolean).join(" · ");
export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
export const seeders = (count) => (count ? t("care.seeders", { count }) : t("care.noSeeder"));

// Compares names in natural order, in which "tape 2" comes before "tape 10".
export const { compare } = new Intl.Collator(LANGUAGE, { numeric: true });

// Converts text to lower case without accents, for matching against a search.
export const foldCase = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();

// Explains why a transfer is waiting. If the page has no text for that stage, the daemon's own explanation is
// used.
export const waitingFor = ({ stage, cause }) => (has(`wait.${stage}`) ? t(`wait.${stage}`) : sentence(cause));

// The encoding of a text file: UTF-8, unless a byte-order mark announces UTF-16. No other is ever guessed.
export const encodingOf = (bytes) => ({ "255,254": "utf-16le", "254,255": "utf-16be" })[bytes.subarray(0, 2).join()] ?? "utf-8";

// Returns the text of a file, or null if it is not in that encoding. A file that is cut may end inside a character.
export function decodeText(bytes, isCut = false) {
  try {
    return new TextDecoder(encodingOf(bytes), { fatal: true }).decode(bytes, { stream: isCut });
  } catch {
    return null;
  }
}
