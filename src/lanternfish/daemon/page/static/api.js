// The daemon's API (docs/api.md).

// The token comes after the # of the address, which browsers never send anywhere. It is moved from there at
// once, so that it is not seen on the screen or kept in a bookmark. A clicked link may follow it, after an &.
export function watchAddress(onLink) {
  function take() {
    if (!location.hash) return;
    const [token, link] = location.hash.slice(1).split("&");
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", "/");
    if (link) onLink(link);
  }
  take();
  addEventListener("hashchange", take);
}

export async function call(method, params = {}) {
  let response;
  try {
    response = await fetch(`api/${method}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}`, "Content-Type": "application/json" },
      body: JSON.stringify(params),
    });
  } catch {
    throw new Error("The daemon is not answering. If it was restarted, use your bookmark, or run: lanternfish open");
  }
  const reply = await response.json();
  if ("error" in reply) throw new Error(reply.error);
  return reply.result;
}
