// Looks up the page's text, all of which is in en.json, and has the browser format numbers and dates.
//
// That file is in i18next's format, which translation tools read: {{name}} stands for a value, and a text that
// depends on a {{count}} has a key for each plural form, such as files_one and files_other.

export const LANGUAGE = "en";

const TEXT = await (await fetch(`${LANGUAGE}.json`)).json();
const LOCALE = navigator.languages.find((one) => one.split("-")[0] === LANGUAGE)?.split("@")[0] ?? LANGUAGE;
const PLURALS = new Intl.PluralRules(LANGUAGE);
const NUMBERS = new Intl.NumberFormat(LOCALE);
const LANGUAGES = new Intl.DisplayNames(LOCALE, { type: "language" });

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

export function languageName(code) {
  try {
    return /^[a-z]{2,3}(-\w+)*$/i.test(code) ? LANGUAGES.of(code) : code;
  } catch {
    return code;
  }
}

export const speed = (rate) => t("units.perSecond", { size: size(rate) });
export const date = (time) => new Date(time).toLocaleDateString(LOCALE, { dateStyle: "long" });
export const extent = (count, bytes) => t("units.extent", { count, size: size(bytes) });
export const dotted = (...parts) => parts.filter(Boolean).join(" · ");
export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
export const seeders = (count) => (count ? t("care.seeders", { count }) : t("care.noSeeder"));

// Natural order, in which "tape 2" comes before "tape 10".
export const { compare } = new Intl.Collator(LANGUAGE, { numeric: true });

// Lower case without accents, for matching what was typed.
export const folded = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();

// Why nothing is arriving. The daemon's own causes are used for the stages that the page has no words for.
export const waitingFor = ({ stage, cause }) => (has(`wait.${stage}`) ? t(`wait.${stage}`) : sentence(cause));

// Older archives, and spreadsheets, hold text in UTF-16 and in the Windows code page as well as in UTF-8.
export function decodeText(bytes, isCut = false) {
  const marked = { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.subarray(0, 2).join()];
  try {
    return new TextDecoder(marked, { fatal: true }).decode(bytes, { stream: isCut });
  } catch {
    return new TextDecoder("windows-1252").decode(bytes);
  }
}
