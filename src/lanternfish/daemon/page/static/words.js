// Looks up the page's text in the file of its language, and formats numbers and dates for the user's locale.
//
// Those files, such as en.json, are in i18next's format, which translation tools can read: {{name}} is a placeholder,
// and a text that depends on a {{count}} has a key for each plural form, such as files_one and files_other.

export const LANGUAGES = {
  en: { name: "English" },
  es: { name: "Español", isByMachine: true },
  fr: { name: "Français", isByMachine: true },
  pt: { name: "Português", isByMachine: true },
  ar: { name: "العربية", isByMachine: true, isRightToLeft: true },
};
export const BYTES_PER_MEGABIT = 125_000;

const BROWSER_LOCALES = navigator.languages.map((one) => one.split("@")[0]);
const languageOf = (locale) => locale.split("-")[0].toLowerCase();

export let LANGUAGE;
let TEXT, LOCALE, PLURALS, NUMBERS, LANGUAGE_NAMES, COLLATOR;
let latest; // The language that was asked for last, whose file may still be on its way.

// Turns to a language, or for null to the first of the browser's that the page has. The caller then draws the page anew.
export async function speak(chosen) {
  const language = (latest = [chosen, ...BROWSER_LOCALES.map(languageOf), "en"].find((one) => Object.hasOwn(LANGUAGES, one)));
  const text = language === LANGUAGE ? TEXT : await (await fetch(`${language}.json`)).json();
  if (language !== latest) return;
  [LANGUAGE, TEXT] = [language, text];
  LOCALE = BROWSER_LOCALES.find((one) => languageOf(one) === language) ?? language;
  PLURALS = new Intl.PluralRules(LOCALE);
  NUMBERS = new Intl.NumberFormat(LOCALE);
  LANGUAGE_NAMES = new Intl.DisplayNames(LOCALE, { type: "language" });
  COLLATOR = new Intl.Collator(language, { numeric: true });
  Object.assign(document.documentElement, { lang: language, dir: isRightToLeft() ? "rtl" : "ltr" });
}

export const isRightToLeft = () => Boolean(LANGUAGES[LANGUAGE].isRightToLeft);

// Lets a name or a path keep its own direction within a right-to-left sentence.
export const isolate = (text) => (isRightToLeft() ? `\u2068${text}\u2069` : text);

const lookUp = (key) => key.split(".").reduce((part, name) => part?.[name], TEXT);
export const has = (key) => lookUp(key) !== undefined;

export function t(key, values = {}) {
  // Spanish, French and Portuguese have a plural form for whole millions, which a translator may leave out.
  const text = lookUp(key) ?? lookUp(`${key}_${PLURALS.select(values.count)}`) ?? lookUp(`${key}_other`);
  if (text === undefined) throw new Error(`${LANGUAGE}.json has no text for ${key}`);
  const shown = (value) => (typeof value === "number" ? NUMBERS.format(value) : isolate(value));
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

// Replaces wide and Arabic digits, and the Arabic decimal mark, with those that `Number` reads.
export const plainDigits = (text) =>
  text.normalize("NFKC").replace(/[\u0660-\u0669\u06f0-\u06f9]/g, (digit) => digit.charCodeAt(0) % 16).replace("\u066b", ".");

// Reads a number with a decimal point or comma. Returns null for no text, and NaN for a mark that may set off thousands.
export function parseNumber(typed) {
  const text = plainDigits(typed).trim();
  if (!text) return null;
  const thousands = NUMBERS.format(0.5).includes(",") ? /^[1-9]\d{0,2}[.,]\d{3}$/ : /^[1-9]\d{0,2},\d{3}$/;
  return /^\d*[.,]?\d*$/.test(text) && !thousands.test(text) ? Number(text.replace(",", ".")) : NaN;
}

export function languageName(code) {
  try {
    return /^[a-z]{2,3}(-\w+)*$/i.test(code) ? LANGUAGE_NAMES.of(code) : code;
  } catch {
    return code;
  }
}

export const speed = (rate) => t("units.perSecond", { size: size(rate) });
export const date = (time) => new Date(time).toLocaleDateString(LOCALE, { dateStyle: "long" });
export const filesAndSize = (count, bytes) => t("units.extent", { count, size: size(bytes) });
export const nameOf = ({ path }) => path.split("/").pop();
export const joinWithDots = (...parts) => parts.filter(Boolean).map(isolate).join(" · ");
export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
export const seeders = (count) => (count ? t("care.seeders", { count }) : t("care.noSeeder"));

// Compares names in natural order, in which "tape 2" comes before "tape 10".
export const compare = (one, other) => COLLATOR.compare(one, other);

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
