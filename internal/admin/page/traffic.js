// @ts-check
// Charts of the rates and latencies between successive samples of the counters.

import { createElement, formatDuration, formatRate } from "./elements.js";

/** @typedef {import("./types.js").Activity} Activity */
/** @typedef {(before: Activity, after: Activity) => number} Measure returns NaN if there is no data */
/** @typedef {{title: string, format: (value: number) => string, series: Record<string, Measure>}} Chart */

const windowMilliseconds = 120_000;
const width = 280;
const top = 14;
const bottom = 74;

/** @type {Activity[]} */
let samples = [];

/** @type {(counter: "operations" | "commits" | "moves_in" | "moves_out") => Measure} */
const measureRate = (counter) => (before, after) =>
  (1000 * Math.max(0, after[counter] - before[counter])) / (Date.parse(after.time) - Date.parse(before.time));

/**
 * Interpolates within a bucket, as Prometheus does.
 * @type {(histogram: "execute_latency" | "acquire_latency", quantile: number) => Measure}
 */
const measureQuantile = (histogram, quantile) => (before, after) => {
  const counts = after[histogram].map((count, index) => count - before[histogram][index]);
  let rank = quantile * counts.reduce((sum, count) => sum + count);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = after.latency_bounds_s[index - 1] ?? 0;
      return lower + ((after.latency_bounds_s[index] ?? lower) - lower) * (rank / count);
    }
    rank -= count;
  }
  return NaN;
};

/** @type {(histogram: "execute_latency" | "acquire_latency") => Record<string, Measure>} */
const measureLatency = (histogram) => ({ p50: measureQuantile(histogram, 0.5), p99: measureQuantile(histogram, 0.99) });

/** @type {Chart[]} */
const charts = [
  { title: "Operations per second", format: formatRate, series: { all: measureRate("operations"), commits: measureRate("commits") } },
  { title: "Moves per second", format: formatRate, series: { in: measureRate("moves_in"), out: measureRate("moves_out") } },
  { title: "Latency, local reads excluded", format: formatDuration, series: measureLatency("execute_latency") },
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
 * @param {number[]} values one for each sample but the first
 * @param {number} maximum
 */
function buildPath(values, maximum) {
  const now = Date.parse(samples[samples.length - 1].time);
  return values.map((value, index) => {
    if (Number.isNaN(value)) return "";
    const x = width * (1 - (now - Date.parse(samples[index + 1].time)) / windowMilliseconds);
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
    // The counters restart with each incarnation.
    values: samples.slice(1).map((after, previousIndex) => {
      const before = samples[previousIndex];
      return before.incarnation === after.incarnation ? measure(before, after) : NaN;
    }),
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
 * @param {Activity} activity
 */
export function updateCharts(activity) {
  samples = samples.filter((sample) => {
    const age = Date.parse(activity.time) - Date.parse(sample.time);
    return age > 0 && age <= windowMilliseconds;
  });
  samples.push(activity);
  return charts.map(createChart);
}
