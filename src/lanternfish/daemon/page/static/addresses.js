// A gateway's addresses, which can be bookmarked and cited: its front page, followed by "?link=" and a link.
//
// Only a gateway uses them. The owner's own page keeps every name out of the browser's history (navigation.js).

// A link has a colon, unless a program has encoded it once more. `daemon/page/gateway.py` reads it likewise.
export function linkInAddress() {
  const [, link] = location.search.match(/[?&]link=([^&]*)/) ?? [];
  return link && (link.includes(":") ? link : new URLSearchParams(location.search).get("link")) + location.hash;
}

export const addressOf = (link) => new URL(link ? `./?link=${link}` : "./", location.href).href;

export function showAddress(link) {
  if (addressOf(link) !== location.href) history.replaceState(history.state, "", addressOf(link));
}
