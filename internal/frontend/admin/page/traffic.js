// @ts-check
// Charts of the cluster's rates and latencies.

import { createElement, formatDuration, formatRate } from "./elements.js";

/** @typedef {{time: string, totals: import("./types.js").Totals}} Sample */
/** @typedef {(totals: import("./types.js").Totals) => number} Measure returns NaN if there is no data */
/** @typedef {{title: string, format: (value: number) => string, series: Record<string, Measure>}} Chart */

const windowMilliseconds = 120_000;
const width = 280;
const top = 14;
const bottom = 74;

/** @type {Sample[]} */
let samples = [];

/** @type {(kind: "latency" | "acquire_latency") => Record<string, Measure>} */
const measureLatency = (kind) => ({ p50: (totals) => totals[kind]?.p50_s ?? NaN, p99: (totals) => totals[kind]?.p99_s ?? NaN });

/** @type {Chart[]} */
const charts = [
  { title: "Operations per second", format: formatRate, series: { all: (totals) => totals.operations_per_s, commits: (totals) => totals.commits_per_s } },
  { title: "Moves per second", format: formatRate, series: { moves: (totals) => totals.moves_per_s } },
  { title: "Latency, local reads excluded", format: formatDuration, series: measureLatency("latency") },
  { title: "Latency of acquires", format: formatDuration, series: measureLatency("acquire_latency") },
];

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns SVG path data with a gap at each NaN.
 * @param {number[]} values one for each sample
 * @param {number} maximum
 */
function buildPath(values, maximum) {
  const now = Date.parse(samples[samples.length - 1].time);
  return values.map((value, index) => {
    if (Number.isNaN(value)) return "";
    const x = width * (1 - (now - Date.parse(samples[index].time)) / windowMilliseconds);
    const y = bottom - (bottom - top) * (value / (maximum || 1));
    const point = `${x.toFixed(1)},${y.toFixed(1)}`;
    return Number.isFinite(values[index - 1]) ? `L${point}` : `M${point}h0`;
  }).join("");
}

/** @param {Chart} chart */
function createChart({ title, format, series }) {
  const lines = Object.entries(series).map(([name, measure], index) => ({
    name,
    className: `series-${index}`,
    values: samples.map(({ totals }) => measure(totals)),
  }));
  const maximum = Math.max(0, ...lines.flatMap((line) => line.values).filter(Number.isFinite));
  const legend = lines.map(({ name, className, values }) => {
    const latest = values.at(-1) ?? NaN;
    return createElement("span", className, createElement("b", "", Number.isNaN(latest) ? "–" : format(latest)), ` ${name}`);
  });
  const plot = createShape("svg", { viewBox: `0 0 ${width} ${bottom + 2}`, role: "img", "aria-label": title },
    ...[top, bottom].map((y) => createShape("line", { x1: 0, x2: width, y1: y, y2: y })),
    createShape("text", { x: 0, y: top - 4 }, maximum > 0 ? format(maximum) : ""),
    ...lines.map(({ className, values }) => createShape("path", { class: className, d: buildPath(values, maximum) })));
  return createElement("div", "card", createElement("h3", "", title), createElement("div", "legend", ...legend), plot);
}

/**
 * Adds a sample, and returns the charts.
 * @param {Sample} latest
 */
export function updateCharts({ time, totals }) {
  samples = samples.filter((sample) => {
    const age = Date.parse(time) - Date.parse(sample.time);
    return age > 0 && age <= windowMilliseconds;
  });
  samples.push({ time, totals });
  return charts.map(createChart);
}
