// @ts-check
// Polls the node and renders the page.

import { createElement, createTable, formatBytes, formatCount, formatDuration, formatRate, formatTime, getElement, setChildren } from "./elements.js";
import { updateCharts } from "./traffic.js";

/** @typedef {import("./types.js").Status} Status */
/** @typedef {import("./types.js").Overview} Overview */

const pollMilliseconds = 2000;
const timeoutMilliseconds = 5000;
const maxRowCount = 10;
const maxListedNameCount = 4;
// Beyond this count, nodes show only their names.
const maxDetailedNodeCount = 12;
const collator = new Intl.Collator("en", { numeric: true });

/** @param {string[]} names */
function formatNames(names) {
  const omittedCount = names.length - maxListedNameCount;
  return names.slice(0, maxListedNameCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** @param {string} state */
function renderState(state) {
  setChildren("state", state);
  getElement("state").className = `badge ${state}`;
}

/** @param {Status} status */
function renderNotices({ state, health }) {
  /** @type {(className: string, title: string, ...details: (Node | string)[]) => HTMLElement} */
  const createNotice = (className, title, ...details) =>
    createElement("p", `notice ${className}`, createElement("b", "", title), " ", ...details);
  const notices = [];
  if (state === "unknown") {
    notices.push(createNotice("", "This node has no lease, so this page may be outdated.", "Open another node's page."));
  }
  for (const [advice, group] of Map.groupBy(health.waiting ?? [], (waiting) => waiting.advice)) {
    const partitionCount = new Set(group.flatMap((waiting) => waiting.partitions)).size;
    const names = formatNames(group.map((waiting) => waiting.node));
    notices.push(createNotice("unavailable", `${formatCount(partitionCount)} partitions wait for ${names}.`, `What to do: ${advice}.`));
  }
  if (state === "unavailable" && !health.waiting) {
    notices.push(createNotice("unavailable", `${formatCount(health.unavailable_partitions)} partitions have no write quorum.`,
      "They recover once their replicas have been copied, unless a warning follows."));
  }
  const availableCount = health.degraded_partitions - health.unavailable_partitions;
  if (availableCount > 0) {
    notices.push(createNotice("degraded", `${formatCount(availableCount)} partitions lack a copy, and still serve.`,
      "What to do: restart any node that is down, and stop no other. The cluster restores the copies by itself."));
  }
  setChildren("notices", ...notices, ...(health.warnings ?? []).map((warning) => createNotice("degraded", "Warning:", warning)));
}

/** @param {Status} status */
function renderTotals({ nodes, partitions, health }) {
  /** @type {(label: string, count: number, className?: string) => HTMLElement} */
  const createTotal = (label, count, className = "") =>
    createElement("div", `card ${count > 0 ? className : ""}`, createElement("dt", "", label), createElement("dd", "", formatCount(count)));
  setChildren("totals",
    createTotal("Nodes", nodes.length),
    createTotal("Zones", new Set(nodes.map((node) => node.zone)).size),
    createTotal("Partitions", partitions),
    createTotal("Moving", health.reconfiguring_partitions),
    createTotal("Degraded", health.degraded_partitions, "degraded"),
    createTotal("Unavailable", health.unavailable_partitions, "unavailable"));
}

/**
 * @param {import("./types.js").Member} member
 * @param {Status} status
 */
function createNode(member, status) {
  const role = member.name === status.leader ? "★ " : member.coordinator ? "◆ " : "";
  const details = `${member.address} · ${formatCount(member.homes)}\u00a0homes · ${formatCount(member.replicas)}\u00a0replicas`;
  const node = createElement("li", "node", role, member.draining ? "↓ " : "", member.name, createElement("span", "muted", details));
  node.classList.toggle("self", member.name === status.self.name);
  node.classList.toggle("coordinator", member.coordinator);
  node.classList.toggle("draining", member.draining);
  node.title = `${member.zone} · ${details}`;
  return node;
}

/** @param {Status} status */
function renderZones(status) {
  /** @type {(name: string, nodes: HTMLElement[]) => HTMLElement} */
  const createZone = (name, nodes) => createElement("div", "card",
    createElement("h3", "", name, createElement("small", "", nodes.length > 1 ? `${nodes.length} nodes` : "")),
    createElement("ul", "nodes", ...nodes));
  const members = status.nodes.toSorted((a, b) => collator.compare(a.zone, b.zone) || collator.compare(a.name, b.name));
  const isCompact = members.length > maxDetailedNodeCount;
  const isMerged = isCompact && new Set(members.map((member) => member.zone)).size === members.length;
  const zones = [...Map.groupBy(members, (member) => (isMerged ? "Each in a zone of its own" : member.zone))]
    .map(([zone, group]) => createZone(zone, group.map((member) => createNode(member, status))));
  if (status.health.waiting) {
    zones.unshift(createZone("Not running", status.health.waiting.map(({ node }) => createElement("li", "node awaited", `✕ ${node}`))));
  }
  getElement("zones").classList.toggle("compact", isCompact);
  setChildren("zones", ...zones);
}

/** @param {Overview} overview */
function renderTables({ status, activity, hot_keys: hotKeys, recoveries }) {
  const maxKeyLength = 120;
  setChildren("hot-keys", createTable(["Key", "Contended", "Ops/s"], hotKeys.map((hotKey) => {
    const key = typeof hotKey.key === "string" ? hotKey.key : `base64:${hotKey.key.base64}`;
    const label = key.length > maxKeyLength ? `${key.slice(0, maxKeyLength)}…` : key;
    return [createElement("code", "", label), hotKey.contended ? "yes" : "", formatRate(hotKey.operations_per_s)];
  }), "No recent operations."));

  setChildren("recoveries", createTable(["After", "Started", "Partitions", "Took"], recoveries.slice(-maxRowCount).reverse().map((recovery) => {
    const duration = formatDuration((Date.parse(recovery.ended_at ?? activity.time) - Date.parse(recovery.started_at)) / 1000);
    const unavailable = recovery.peak_unavailable_partitions > 0 ? `${formatCount(recovery.peak_unavailable_partitions)} unavailable` : "";
    return [
      formatNames(recovery.nodes) || "this node's start",
      formatTime(recovery.started_at),
      createElement("div", "", formatCount(recovery.peak_degraded_partitions), createElement("div", "muted", unavailable)),
      recovery.ended_at ? duration : `${duration} so far`,
    ];
  }), "None since this node started."));

  setChildren("departures", createTable(["Node", "Reason", "Time"],
    status.departures.slice(-maxRowCount).reverse().map(({ name, reason, time }) => [name, reason, formatTime(time)]),
    "None since this node started."));
}

/** @param {Overview} overview */
function renderOverview(overview) {
  const { status } = overview;
  const { self } = status;
  document.title = `${status.state} · ${self.name} · roamkv`;
  renderState(status.state);
  setChildren("cluster", `Seen from ${self.name}`, status.cluster_id && ` · epoch ${status.epoch} · ${status.durability} durability`);
  setChildren("traffic-scope", `on ${self.name}, over two minutes`);
  setChildren("charts", ...updateCharts(overview.activity));
  renderNotices(status);
  renderTotals(status);
  renderZones(status);
  renderTables(overview);
  setChildren("footer",
    `${self.name} owns ${formatCount(self.owned_records)} records (${formatBytes(self.owned_bytes)}, ${formatCount(self.handles)} handles)`,
    ` and stores ${formatCount(self.replica_records)} copies (${formatBytes(self.disk_bytes)} on disk).`,
    status.cluster_id && ` Cluster ${status.cluster_id}.`, self.version && ` Version ${self.version}.`);
}

/** @returns {Promise<Overview>} */
async function fetchOverview() {
  // fetch refuses a relative URL if the page's own URL has a password.
  const url = new URL("v1/overview", location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

/** @param {string} message is empty while the node answers */
function renderConnection(message) {
  setChildren("connection", message);
  getElement("connection").hidden = !message;
  document.body.classList.toggle("stale", Boolean(message));
}

async function pollNode() {
  try {
    renderOverview(await fetchOverview());
    renderConnection("");
  } catch (error) {
    document.title = "disconnected · roamkv";
    renderState("disconnected");
    renderConnection(`No data from this node (${error}). The figures below are outdated. Retrying.`);
  }
  setTimeout(pollNode, pollMilliseconds);
}

pollNode();
