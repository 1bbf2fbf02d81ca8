// The daemon's API (docs/api.md), and the hooks through which the page asks it questions and gives it orders.

import { html, useEffect, useState } from "./vendor/preact.js";
import { t } from "./words.js";

const POLL_MS = 1000;

export async function call(method, params = {}) {
  let reply;
  try {
    const response = await fetch(`api/${method}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}`, "Content-Type": "application/json" },
      body: JSON.stringify(params),
    });
    reply = response.status === 401 ? { error: t("app.noKey") } : await response.json();
  } catch {
    throw new Error(t("app.notRunning"));
  }
  if ("error" in reply) throw new Error(reply.error);
  return reply.result;
}

const askers = new Set(); // each repeats one question that is on the screen
// The last few answers of these methods. With them Back draws a page at once, and so can restore its scrolling.
const recent = { catalogues: [], search: [], look: [], list: [] };
const MAX_RECENT = 3;

function remember(method, question, result) {
  if (method in recent) recent[method] = [{ question, result }, ...recent[method].filter((one) => one.question !== question)].slice(0, MAX_RECENT);
}

export const refresh = () => askers.forEach((ask) => ask());
document.addEventListener("visibilitychange", () => document.hidden || refresh());
addEventListener("focus", refresh); // the person may have been changing files in another window

// Returns the latest `{ result, error }` of a query, with `isStale` while they still belong to earlier `params`.
// The query is repeated after `every` milliseconds (or never, for null), after each action, and when `params` or
// `version` change. No question is asked while `method` is false.
export function useAnswer(method, params = {}, { every = POLL_MS, version = null } = {}) {
  const question = JSON.stringify(params);
  const [answer, setAnswer] = useState(recent[method]?.find((one) => one.question === question) ?? {});
  useEffect(() => {
    if (!method) return setAnswer({});
    let newest = 0; // the answer to an earlier request than this one is out of date
    let timer;
    async function ask() {
      clearTimeout(timer);
      const mine = ++newest;
      const fresh = await call(method, params).then((result) => ({ result }), ({ message }) => ({ error: message }));
      if (mine !== newest) return;
      if (!fresh.error) remember(method, question, fresh.result);
      setAnswer(({ result }) => ({ result, ...fresh, question }));
      const pause = fresh.error ? POLL_MS : typeof every === "function" ? every(fresh.result) : every;
      if (pause !== null) timer = setTimeout(() => document.hidden || ask(), pause);
    }
    askers.add(ask);
    ask();
    return () => {
      newest++;
      clearTimeout(timer);
      askers.delete(ask);
    };
  }, [method, question, version]);
  return { ...answer, isStale: Boolean(method) && answer.question !== question };
}

// `act` makes an event handler of an async function. If that function fails, `complaint` shows why.
export function useAction() {
  const [{ busy, error }, setState] = useState({});
  const act = (action) => async (event) => {
    if (event?.type === "submit") event.preventDefault();
    setState({ busy: true });
    try {
      await action(event);
      setState({});
    } catch ({ message }) {
      setState({ error: message });
    }
    refresh();
  };
  return { act, busy, forget: () => error && setState({}), complaint: html`<p class="error" role="alert">${error}</p>` };
}
