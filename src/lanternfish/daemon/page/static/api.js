// Calls the daemon's API (docs/api.md), and provides the hooks through which components run queries and
// actions.

import { IS_GATEWAY, request } from "./connection.js";
import { html, useEffect, useState } from "./vendor/preact.js";

export const POLL_MS = IS_GATEWAY ? 5000 : 1000;

export async function call(method, params = {}) {
  const reply = await request(method, params);
  if ("error" in reply) throw Object.assign(new Error(reply.error), { reason: reply.reason });
  return reply.result;
}

// One function for each query that a visible component uses. Calling the function repeats the query.
const activeQueries = new Set();
// The last few results of these API methods. The cache lets the Back button render a page immediately, so
// that the browser can restore the scroll position.
const recent = { catalogues: [], search: [], look: [], list: [] };
const MAX_CACHED_RESULTS = 3;

function remember(method, question, result) {
  if (method in recent) recent[method] = [{ question, result }, ...recent[method].filter((one) => one.question !== question)].slice(0, MAX_CACHED_RESULTS);
}

export const refresh = () => activeQueries.forEach((ask) => ask());
document.addEventListener("visibilitychange", () => document.hidden || refresh());
// Refresh on focus, because the user may have changed files in another window.
addEventListener("focus", refresh);

// Runs an API query, and returns its latest `{ result, error }`. `isStale` is true while those still belong
// to earlier `params`. The query is repeated after `every` milliseconds (never, if null), after each action,
// and when `params` or `version` change. No query is sent while `method` is false.
export function useQuery(method, params = {}, { every = POLL_MS, version = null } = {}) {
  const question = JSON.stringify(params);
  const [answer, setAnswer] = useState(recent[method]?.find((one) => one.question === question) ?? {});
  useEffect(() => {
    if (!method) return setAnswer({});
    let newest = 0; // The number of the latest request. Replies to earlier requests are ignored.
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
    activeQueries.add(ask);
    ask();
    return () => {
      newest++;
      clearTimeout(timer);
      activeQueries.delete(ask);
    };
  }, [method, question, version]);
  return { ...answer, isStale: Boolean(method) && answer.question !== question };
}

// Returns `act`, which wraps an async function as an event handler, and `errorMessage`, which shows that
// function's error if it fails.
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
  return { act, busy, forget: () => error && setState({}), errorMessage: html`<p class="error" role="alert">${error}</p>` };
}

// A catalogue that was only cited must not become a subscription, which a gateway would offer.
export const lookForEdition = (link) => call("subscribe", { link, only_followed: true });
