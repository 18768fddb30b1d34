// Rates over the time that the view has been open. Prometheus has the longer past.

import { duration, scaled } from "./format.js";
import { html } from "./html.js";

const [WIDTH, HEIGHT] = [600, 100];
const LONGEST_GAP_S = 4;

// A counter that has started again leaves a gap.
export const rates = (samples, counter) => samples.slice(1).map((sample, i) => ({
  at: sample.at,
  value: (counter(sample.value) - counter(samples[i].value)) / (sample.at - samples[i].at),
})).filter((point, i) => point.value >= 0 && samples[i].value.discontinuity === samples[i + 1].value.discontinuity);

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value) * power;
}

// Where nothing was heard, nothing is drawn.
function runs(points) {
  const all = [];
  points.forEach((point, i) => {
    if (i === 0 || point.at - points[i - 1].at > LONGEST_GAP_S) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}

// `series` maps a name to its points.
export function plot(unit, series) {
  const now = performance.now() / 1000;
  const points = Object.values(series).flat();
  const span = [30, 60, 120].find((seconds) => points.every((point) => now - point.at <= seconds)) ?? 300;
  const top = roundUp(Math.max(1, ...points.map((point) => point.value * 1.1)));
  const x = (point) => (WIDTH * (1 - (now - point.at) / span)).toFixed(1);
  const line = (run) => run.map((point) => `${x(point)},${(HEIGHT * (1 - point.value / top)).toFixed(1)}`).join(" ");
  return html`<figure class="plot">
    <figcaption>${Object.entries(series).map(([name, list], i) => html`
      <span class="series-${i}">${name} <b>${now - list.at(-1)?.at <= LONGEST_GAP_S ? scaled(list.at(-1).value, unit) : "–"}</b></span>`)}</figcaption>
    <div class="y"><span>${scaled(top)}</span><span>${scaled(top / 2)}</span><span>0</span></div>
    <svg viewBox="0 0 ${WIDTH} ${HEIGHT}" preserveAspectRatio="none" role="img" aria-label="${unit} over time">
      <path class="grid" d="M0,0H${WIDTH}M0,${HEIGHT / 2}H${WIDTH}M0,${HEIGHT}H${WIDTH}"/>
      ${Object.values(series).map((list, i) => runs(list).map((run) => html`<g class="series-${i}">
        <polygon points="${x(run[0])},${HEIGHT} ${line(run)} ${x(run.at(-1))},${HEIGHT}"/><polyline points="${line(run)}"/></g>`))}
    </svg>
    <div class="x"><span>${duration(span)} ago</span><span>now</span></div>
  </figure>`;
}
