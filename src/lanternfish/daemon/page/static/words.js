// How the page puts things, in a reader's words.

import { count, duration, size } from "./dom.js";

const DAY = 86400;
const STATES = {
  reading: "Reading files",
  announcing: "Announcing",
  looking: "Looking",
  choosing: "Choose files",
  downloading: "Downloading",
  seeding: "Seeding",
  saved: "Saved",
  paused: "Paused",
  waiting: "Waiting",
  failed: "Failed",
};
const NOBODY = "Nobody who has this collection can be reached just now.";
// By the stage of a wait. The causes of the others are plain enough as they are.
const WAITS = {
  "relay list": "Lanternfish has not reached the network yet.",
  lookup: "Nobody who has this collection has been found yet.",
  meeting: NOBODY,
  transfer: "Nothing is arriving from those who have this collection.",
  busy: "The network is busy.",
  catalogue: "The catalogue has not arrived yet.",
};

export const isStalled = ({ state, waiting }) =>
  state === "downloading" && waiting !== null && (waiting.stage in WAITS || waiting.stage === "blocked");
export function stateOf(transfer) {
  if (isStalled(transfer)) return "Stalled";
  if (transfer.part && transfer.state === "saved") return "Partly saved";
  if (transfer.part && transfer.state === "seeding") return "Seeding a part";
  return STATES[transfer.state];
}

export const sentence = (text) => text[0].toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
export const date = (time) => new Date(time).toLocaleDateString("en-GB", { dateStyle: "medium" });

// Nobody can foresee what seeders will do for days on end.
export const timeLeft = ({ left_s }) => (left_s > DAY ? "over a day" : left_s ? duration(left_s) : "");

const filesOf = ({ files, total_files }) => `${files} of ${count(total_files, "file")}`;

export function amount({ verified_bytes, total_bytes, part }) {
  if (part) return `${filesOf(part)}, ${size(part.bytes)} of ${size(part.total_bytes)}`;
  if (total_bytes === null) return "";
  return verified_bytes === total_bytes ? size(total_bytes) : `${size(verified_bytes)} of ${size(total_bytes)}`;
}

export function explanation(transfer) {
  const { error, waiting, notice, verified_bytes } = transfer;
  if (!waiting) return notice ?? "";
  if (error) return `${sentence(error)} It is tried again in ${duration(waiting.retry_s)}.`;
  if (!(waiting.stage in WAITS)) return sentence(waiting.cause);
  const lead = waiting.stage === "lookup" && isStalled(transfer) ? NOBODY : WAITS[waiting.stage];
  return `${lead} ${verified_bytes ? "What you have is safe, and it" : "It"} will go on by itself.`;
}

export const seeders = (number) =>
  number === 0 ? "No seeder found" : number === 1 ? "Only 1 seeder" : `About ${count(number, "seeder")}`;

export function lastCheck({ state, time, checking, part }) {
  if (checking) return "Checking…";
  const verdict = { intact: "Intact", repaired: "Repaired", recorded: "Recorded", damaged: "Damaged", failed: "Failed" };
  const scope = part ? ` (only ${filesOf(part)})` : "";
  return state === "unchecked" ? "Not checked yet" : `${verdict[state]}${scope}, ${date(time)}`;
}
