// The speed graph, the piece map and the picture of circuits.

import { $, count, html, say, speed, svg } from "./dom.js";

const HISTORY_S = 120;
const LOSSY = 0.3; // four to six ordinary links lose up to a quarter of the cells between them
const MOST_DRAWN = 12;

export function drawSpeed(history) {
  const [left, right, top, bottom] = [0, 400, 16, 108];
  const peak = Math.max(1000, ...history);
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const ceiling = magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= peak);
  const x = (index) => right - ((history.length - 1 - index) * (right - left)) / (HISTORY_S - 1);
  const y = (rate) => bottom - (rate / ceiling) * (bottom - top);
  const points = history.map((rate, index) => `${x(index)},${y(rate)}`).join(" ");
  $("graph").setAttribute("aria-label", `At most ${speed(Math.max(0, ...history))} in the last two minutes`);
  $("graph").replaceChildren(
    ...[0, ceiling / 2, ceiling].map((r) => svg("line", { class: "rule", x1: left, x2: right, y1: y(r), y2: y(r) })),
    svg("polygon", { class: "area", points: `${x(0)},${bottom} ${points} ${right},${bottom}` }),
    svg("polyline", { class: "curve", points }),
    ...[ceiling / 2, ceiling].map((rate) => svg("text", { x: left, y: y(rate) - 4 }, speed(rate))),
  );
}

export function drawPieces({ map, held, wanted }) {
  const kinds = { "#": "all", "+": "some", ".": "none", " ": "skipped" };
  let columns = 12;
  while (Math.ceil(map.length / columns) * (400 / columns) > 110) columns++;
  const step = 400 / columns;
  const summary = `${held.toLocaleString("en")} of ${wanted.toLocaleString("en")} verified`;
  say($("piece-count"), summary);
  $("pieces").setAttribute("aria-label", summary);
  $("pieces").replaceChildren(
    ...[...map].map((mark, index) =>
      svg("rect", {
        class: `piece ${kinds[mark]}`,
        x: (index % columns) * step + 1,
        y: Math.floor(index / columns) * step + 1,
        width: step - 2,
        height: step - 2,
        rx: 2,
      }),
    ),
  );
}

const health = (circuit) => (circuit.health === "flowing" && circuit.loss > LOSSY ? "lossy" : circuit.health);

export function drawCircuits(circuits, farEnd) {
  say($("circuit-count"), count(circuits.length, "circuit"));
  $("health").replaceChildren(
    ...circuits.map((circuit) =>
      html(
        "tr",
        {},
        html("td", {}, html("span", { class: "pill", "data-state": health(circuit) }, health(circuit))),
        html("td", {}, circuit.rate ? speed(circuit.rate) : "–"),
        html("td", {}, circuit.rtt_ms ? `${Math.round(circuit.rtt_ms)} ms` : "–"),
        html("td", {}, circuit.loss == null ? "–" : `${Math.round(circuit.loss * 100)}%`),
      ),
    ),
  );
  drawPaths(circuits.slice(0, MOST_DRAWN), farEnd);
}

// One column for each hop, in which a relay appears once. A public seeder's circuits have only the last hop.
function drawPaths(circuits, farEnd) {
  const width = Math.max(300, $("circuits").clientWidth);
  const height = 190;
  const x = (column) => 26 + (column * (width - 56)) / 4;
  const paths = circuits.map(({ relays }) => [...Array(3 - relays.length).fill(null), ...relays]);
  const sorted = paths.toSorted((a, b) => a.join().localeCompare(b.join())); // so that few lines cross
  const columns = [0, 1, 2].map((hop) => [...new Set(sorted.map((path) => path[hop]).filter(Boolean))]);
  const spread = (place, places) => 22 + ((place + 0.5) * (height - 26)) / places;
  const at = (hop, relay) => [x(hop + 1), spread(columns[hop].indexOf(relay), columns[hop].length)];
  const [you, them] = [[x(0), spread(0, 1)], [x(4), spread(0, 1)]];
  const fastest = Math.max(1, ...circuits.map(({ rate }) => rate));
  const curve = ([first, ...rest]) =>
    rest.reduce((d, [toX, toY], index) => {
      const [fromX, fromY] = index ? rest[index - 1] : first;
      return `${d} C${(fromX + toX) / 2},${fromY} ${(fromX + toX) / 2},${toY} ${toX},${toY}`;
    }, `M${first}`);
  const lines = circuits.flatMap((circuit, index) => {
    const hops = paths[index].flatMap((relay, hop) => (relay ? [at(hop, relay)] : []));
    const look = { "data-state": health(circuit), "stroke-width": 1.5 + (2.5 * circuit.rate) / fastest };
    return [
      svg("path", { ...look, class: "circuit", d: curve([you, ...hops]) }),
      svg("path", { ...look, class: "circuit beyond", d: curve([hops.at(-1), them]) }),
    ];
  });
  const dot = (kind, [cx, cy], r, ...title) => svg("circle", { class: kind, cx, cy, r }, ...title);
  $("circuits").setAttribute("viewBox", `0 0 ${width} ${height}`);
  $("circuits").replaceChildren(
    ...["You", "Entry", "Middle", "Meeting", farEnd].map((label, column) =>
      svg("text", { x: x(column), y: 12, "text-anchor": "middle" }, label),
    ),
    ...lines,
    ...columns.flatMap((relays, hop) =>
      relays.map((relay) => dot("relay", at(hop, relay), 6, svg("title", {}, `Relay ${relay}`))),
    ),
    dot("you halo", you, 17),
    dot("you", you, 9),
    dot("relay", them, 11),
    svg("text", { x: them[0], y: them[1] + 4, "text-anchor": "middle" }, "?"),
  );
}
