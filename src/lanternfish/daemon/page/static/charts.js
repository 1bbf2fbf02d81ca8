// A transfer's detailed charts: its speed graph, its map of pieces and its diagram of circuits.

import { html } from "./vendor/preact.js";
import { speed, t } from "./words.js";

const HISTORY_S = 120;
// A circuit is shown as lossy above this fraction of lost cells. An ordinary path of four to six links can
// lose up to a quarter.
const LOSSY_FRACTION = 0.3;
const MAX_CIRCUITS_DRAWN = 12;
const STATUS_COLOURS = { flowing: "good", lossy: "warm", silent: "bad" };

export function Speed({ history }) {
  const [right, top, bottom] = [400, 16, 108];
  const peak = Math.max(1000, ...history);
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const ceiling = magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= peak);
  const x = (index) => right - ((history.length - 1 - index) * right) / (HISTORY_S - 1);
  const y = (rate) => bottom - (rate / ceiling) * (bottom - top);
  const points = history.map((rate, index) => `${x(index)},${y(rate)}`).join(" ");
  return html`
    <section class="panel stack tight">
      <h2>${t("charts.speed")}</h2>
      <svg role="img" viewBox="0 0 400 110" aria-label=${t("charts.peak", { speed: speed(Math.max(0, ...history)) })}>
        ${[0, ceiling / 2, ceiling].map((rate) => html`<line class="rule" x1="0" x2=${right} y1=${y(rate)} y2=${y(rate)} />`)}
        <polygon class="area" points="${x(0)},${bottom} ${points} ${right},${bottom}" />
        <polyline class="curve" points=${points} />
        ${[ceiling / 2, ceiling].map((rate) => html`<text x="0" y=${y(rate) - 4}>${speed(rate)}</text>`)}
      </svg>
    </section>`;
}

export function Pieces({ pieces: { map, held, wanted } }) {
  const kinds = { "#": "all", "+": "some", ".": "none", " ": "skipped" };
  let columns = 12;
  while (Math.ceil(map.length / columns) * (400 / columns) > 110) columns++;
  const step = 400 / columns;
  return html`
    <section class="panel stack tight">
      <h2>${t("charts.pieces", { held, count: wanted })}</h2>
      <svg id="pieces" aria-hidden="true" viewBox="0 0 400 110">
        ${[...map].map((mark, index) => html`
          <rect class="piece ${kinds[mark]}" x=${(index % columns) * step + 1} y=${Math.floor(index / columns) * step + 1}
            width=${step - 2} height=${step - 2} rx="2" />`)}
      </svg>
    </section>`;
}

const health = (circuit) => (circuit.health === "flowing" && circuit.loss > LOSSY_FRACTION ? "lossy" : circuit.health);

export const Circuits = ({ circuits, farEnd }) => html`
  <section class="panel stack tight wide">
    <h2>${t("charts.circuits", { count: circuits.length })}</h2>
    <div class="charts">
      <${Paths} circuits=${circuits.slice(0, MAX_CIRCUITS_DRAWN)} farEnd=${farEnd} />
      <div class="listing" tabindex="0" role="region" aria-label=${t("charts.health")}>
        <table>
          <thead><tr>${["health", "rate", "roundTrip", "loss"].map((name) => html`<th>${t(`charts.${name}`)}</th>`)}</tr></thead>
          <tbody>
            ${circuits.map((circuit) => html`
              <tr>
                <td data-tone=${STATUS_COLOURS[health(circuit)]}>${t(`health.${health(circuit)}`)}</td>
                <td>${circuit.rate ? speed(circuit.rate) : "–"}</td>
                <td>${circuit.rtt_ms ? t("units.ms", { number: Math.round(circuit.rtt_ms) }) : "–"}</td>
                <td>${circuit.loss == null ? "–" : t("units.percent", { number: Math.round(circuit.loss * 100) })}</td>
              </tr>`)}
          </tbody>
        </table>
      </div>
    </div>
  </section>`;

// Draws the circuits with one column per hop, and each relay once per column. A public seeder's circuits have
// only the last hop.
function Paths({ circuits, farEnd }) {
  const [width, height] = [400, 190];
  const x = (column) => 26 + (column * (width - 56)) / 4;
  const paths = circuits.map(({ relays }) => [...Array(3 - relays.length).fill(null), ...relays]);
  // Sort the paths so that few lines cross in the diagram.
  const sorted = paths.toSorted((a, b) => a.join().localeCompare(b.join()));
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
  function lines(circuit, index) {
    const hops = paths[index].flatMap((relay, hop) => (relay ? [at(hop, relay)] : []));
    return html`
      <g data-tone=${STATUS_COLOURS[health(circuit)]} stroke-width=${1.5 + (2.5 * circuit.rate) / fastest}>
        <path class="circuit" d=${curve([you, ...hops])} />
        <path class="circuit beyond" d=${curve([hops.at(-1), them])} />
      </g>`;
  }
  const dot = (kind, [cx, cy], r) => html`<circle class=${kind} cx=${cx} cy=${cy} r=${r} />`;
  const labels = [t("charts.you"), t("charts.entry"), t("charts.middle"), t("charts.meeting"), farEnd];
  return html`
    <svg id="circuits" role="img" aria-label=${t("charts.paths")} viewBox="0 0 ${width} ${height}">
      ${labels.map((label, column) => html`<text x=${x(column)} y="12" text-anchor="middle">${label}</text>`)}
      ${circuits.map(lines)}
      ${columns.flatMap((relays, hop) => relays.map((relay) => dot("relay", at(hop, relay), 6)))}
      ${dot("you", you, 9)} ${dot("relay", them, 11)}
      <text x=${them[0]} y=${them[1] + 4} text-anchor="middle">?</text>
    </svg>`;
}
