// The tab's one connection to the daemon (daemon/page/tabs.py is the other end).
//
// The connection is never reopened. Once the daemon has stopped, any account on this machine can take its
// port, so the tab ends, and sends nothing more. It also leaves its address, where a reload would show that
// account's page.

import { LANGUAGE, t } from "./words.js";

// A gateway's visitor has no such connection. Each call is a request of its own, and may be tried again.
export const IS_GATEWAY = "gateway" in document.documentElement.dataset;

const replies = new Map(); // What to do with each awaited reply, by the id of its call.
let calls = 0;
let socket;
let ending = null; // Why the tab has ended, as a sentence.

// Replaces the page with a sentence, at an address that exists only inside the browser.
function leaveAddress(sentence) {
  const notice = document.implementation.createHTMLDocument(t("app.name"));
  Object.assign(notice.documentElement, { lang: LANGUAGE, dir: document.dir });
  notice.head.append(Object.assign(notice.createElement("meta"), { name: "color-scheme", content: "light dark" }));
  notice.body.append(Object.assign(notice.createElement("p"), { role: "alert", textContent: sentence }));
  location.replace(URL.createObjectURL(new Blob([notice.documentElement.outerHTML], { type: "text/html;charset=utf-8" })));
}

// Connects, and resolves to the daemon's greeting. Calls `onEnd` with a sentence when the tab ends, and `onDraft` with
// the next edition's draft, at first and whenever another tab changes it.
export function connect(onEnd, onDraft) {
  // The token in the address is spent by this connection. The one that replaces it serves for a reload.
  // A browser writes session storage to disk, so that token is stored only as the tab ends, and then soon expires.
  let own = sessionStorage.getItem("token");
  sessionStorage.removeItem("token");
  addEventListener("pagehide", () => {
    // Firefox has closed the connection by now, so a tab that has ended must store its token too.
    if (own) sessionStorage.setItem("token", own);
    socket.close();
  });
  // The browser may bring a page back as it was, without its connection.
  addEventListener("pageshow", ({ persisted }) => persisted && sessionStorage.removeItem("token"));
  const tokens = [location.hash.slice(1), own].filter((one) => /^[0-9a-f]+$/.test(one));
  history.replaceState(history.state, "", "/");
  socket = new WebSocket(`ws://${location.host}/tab`, ["lanternfish", ...new Set(tokens)]);
  let isAdmitted = false;
  let isUnloading = false; // Firefox closes the connection as a reload begins, and that reload must go ahead.
  addEventListener("beforeunload", () => (isUnloading = true));
  socket.onclose = ({ wasClean }) => {
    ending = t(isAdmitted ? "app.notRunning" : "app.noKey");
    replies.forEach((settle) => settle({ error: ending }));
    replies.clear();
    onEnd(ending);
    if (!wasClean && !isUnloading) leaveAddress(ending);
  };
  return new Promise((greet) => {
    socket.onmessage = ({ data }) => {
      const message = JSON.parse(data);
      if ("draft" in message) onDraft(message.draft);
      if (isAdmitted) {
        replies.get(message.id)?.(message);
        return replies.delete(message.id);
      }
      isAdmitted = true;
      own = message.token;
      greet(message);
    };
  });
}

export const send = (message) => ending ?? socket.send(JSON.stringify(message));

// Resolves to `{ result }` or `{ error, reason }`.
export function request(method, params) {
  if (IS_GATEWAY) {
    const asked = fetch(`api/${method}`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(params) });
    return asked.then((reply) => reply.json()).catch(() => ({ error: t("gateway.away") }));
  }
  if (ending) return { error: ending };
  const id = ++calls;
  send({ id, method, params });
  return new Promise((settle) => replies.set(id, settle));
}
