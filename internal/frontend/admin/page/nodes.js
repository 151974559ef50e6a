// @ts-check
// The table of members, with its filter and its sort order.

import { createElement, createLink, createTable, formatBytes, formatCount, formatDuration, formatRate, getElement, setChildren } from "./elements.js";

/** @typedef {import("./types.js").Member} Member */
/** @typedef {import("./types.js").Report} Report */
/** @typedef {{title: string, help: string, getValue: (member: Member) => string | number, render: (member: Member) => Node | string}} Column */

const minUnsyncedBytes = 1 << 20;
const collator = new Intl.Collator("en", { numeric: true });
const filter = /** @type {HTMLInputElement} */ (getElement("node-filter"));

/** @type {import("./types.js").Status | undefined} */
let status;
let sortTitle = "State";
let isReversed = false;

/**
 * Returns the state's text and class, and a rank that is higher the more attention it needs.
 * @param {Member} member
 */
function classifyMember({ report, draining, demotion, name, coordinator, ephemeral }) {
  const role = name === status?.leader ? "leader" : coordinator ? "coordinator" : ephemeral ? "ephemeral" : "";
  /** @type {(text: string, className: string, rank: number) => {text: string, className: string, rank: number}} */
  const describe = (text, className, rank) => ({ text: role ? `${text}, ${role}` : text, className, rank });
  if (!report) return describe("no answer", "unavailable", 5);
  if (draining) return describe("draining", "degraded", 2);
  if (!report.ready) return describe("not ready", "unavailable", 4);
  if (demotion) return describe(`demoted (${demotion})`, "degraded", 3);
  return describe("ready", "healthy", ephemeral ? -1 : role ? 1 : 0);
}

/** @param {Report} report */
function describeLag({ epoch_lag: epochCount, copying_partitions: partitionCount, unsynced_bytes: unsyncedBytes }) {
  if (epochCount > 0) return `${epochCount} epochs`;
  if (partitionCount > 0) return `${partitionCount} partitions`;
  return unsyncedBytes >= minUnsyncedBytes ? formatBytes(unsyncedBytes) : "none";
}

/** @param {Report} report */
function describeClock({ clock_offset_s: seconds }) {
  if (seconds === undefined) return "?";
  const text = seconds === 0 ? "0 ms" : (seconds > 0 ? "+" : "−") + formatDuration(Math.abs(seconds));
  return createElement("span", Math.abs(seconds) > 1 ? "accent degraded" : "", text);
}

/** @param {Report} report */
function describeCertificate({ certificate }) {
  const otherCount = certificate.trusted_authorities.length - 1;
  return `${certificate.expires_at.slice(0, 10)} · ${certificate.authority}${otherCount > 0 ? ` +${otherCount}` : ""}`;
}

/** @type {(title: string, help: string, getValue: (report: Report) => string | number, render: (report: Report) => Node | string) => Column} */
const defineReportColumn = (title, help, getValue, render) =>
  ({ title, help, getValue: ({ report }) => (report ? getValue(report) : -1), render: ({ report }) => (report ? render(report) : "") });

/** @type {(title: string, help: string, getValue: (report: Report) => number, format: (value: number) => string) => Column} */
const defineNumberColumn = (title, help, getValue, format) => defineReportColumn(title, help, getValue, (report) => format(getValue(report)));

/** @param {number} seconds */
const formatLatency = (seconds) => (seconds ? formatDuration(seconds) : "–");

/** @type {Column[]} */
const columns = [
  { title: "Node", help: "Links to the node's own page", getValue: ({ name }) => name, render: ({ name, address, report }) => createLink(report?.url, name, address) },
  { title: "Zone", help: "Failure domain", getValue: ({ zone }) => zone, render: ({ zone }) => zone },
  {
    title: "State", help: "Readiness and role", getValue: (member) => classifyMember(member).rank,
    render: (member) => createElement("span", `accent ${classifyMember(member).className}`, classifyMember(member).text),
  },
  defineNumberColumn("Ops/s", "Operations on the records that it owns", (report) => report.operations_per_s, formatRate),
  defineNumberColumn("Failed/s", "Requests that timed out or were refused", (report) => report.failures_per_s, formatRate),
  defineNumberColumn("p99", "Latency, without local reads", (report) => report.latency?.p99_s ?? 0, formatLatency),
  defineNumberColumn("Sync", "Median time in which its disk syncs", (report) => report.sync_latency?.p50_s ?? 0, formatLatency),
  defineNumberColumn("RTT", "Median round trip to its peers", (report) => report.round_trip?.p50_s ?? 0, formatLatency),
  defineNumberColumn("Pause", "Longest time for which its process waited for a processor", (report) => report.pause_s ?? 0, formatLatency),
  defineNumberColumn("Owned", "Records in its memory", (report) => report.owned_records, formatCount),
  defineNumberColumn("Memory", "Size of those records", (report) => report.owned_bytes, formatBytes),
  { title: "Replicas", help: "Partitions on its disk", getValue: ({ replicas }) => replicas, render: ({ replicas }) => formatCount(replicas) },
  defineNumberColumn("Disk", "Size of its replica log", (report) => report.disk_bytes, formatBytes),
  defineReportColumn("Lag", "Map epochs that it has missed, partitions that it has yet to copy, or bytes that await a sync",
    (report) => 1e15 * report.epoch_lag + 1e10 * report.copying_partitions + report.unsynced_bytes, describeLag),
  defineReportColumn("Clock", "Its wall clock minus cluster time", (report) => Math.abs(report.clock_offset_s ?? 0), describeClock),
  defineReportColumn("Version", "Release", (report) => report.version, (report) => createLink(undefined, report.version.slice(-20), report.version)),
  defineReportColumn("Certificate", "Expiry, authority, and the number of other trusted authorities", describeCertificate, describeCertificate),
];

/** @param {Column} column */
function createHeading({ title, help }) {
  const button = createElement("button", title === sortTitle ? "sorted" : "", title);
  button.title = help;
  button.addEventListener("click", () => {
    [sortTitle, isReversed] = [title, title === sortTitle && !isReversed];
    renderNodes(status);
  });
  return button;
}

/**
 * Text sorts in ascending order, and numbers in descending order.
 * @param {Member} a
 * @param {Member} b
 */
function compareMembers(a, b) {
  const { getValue } = columns.find(({ title }) => title === sortTitle) ?? columns[0];
  const [first, second] = [getValue(a), getValue(b)];
  const order = typeof first === "number" && typeof second === "number" ? second - first : collator.compare(String(first), String(second));
  return (isReversed ? -order : order) || collator.compare(a.name, b.name);
}

/** @param {Member} member */
function matchesFilter(member) {
  return [member.name, member.zone, classifyMember(member).text].some((text) => text.toLowerCase().includes(filter.value.trim().toLowerCase()));
}

/** @param {import("./types.js").Status | undefined} latest */
export function renderNodes(latest) {
  status = latest;
  const rows = (status?.nodes ?? []).filter(matchesFilter).sort(compareMembers).map((member) => columns.map((column) => column.render(member)));
  setChildren("nodes", createTable(columns.map(createHeading), rows, "No nodes."));
}

filter.addEventListener("input", () => renderNodes(status));
