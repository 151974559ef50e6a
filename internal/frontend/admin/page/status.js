// @ts-check
// Polls the node and renders the page.

import { describeError, fetchJSON } from "./api.js";
import { createElement, createLink, createTable, formatBytes, formatCount, formatDuration, formatRate, formatText, formatTime, getElement, setChildren } from "./elements.js";
import { formatLookupFragment } from "./lookup.js";
import { renderNodes } from "./nodes.js";
import { updateCharts } from "./traffic.js";

/** @typedef {import("./types.js").Overview} Overview */

// Each poll also takes the second in which the nodes measure their load.
const pollMilliseconds = 2000;
// A poll that waits for a silent member takes 3 s.
const overdueMilliseconds = 3500;
const maxRowCount = 10;
const maxListedNameCount = 10;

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

/**
 * Sets the commands, which text has in single quotes, as code.
 * @param {string} text
 */
function markCommands(text) {
  return text.split(/(?<= )'([a-z]+ [^']+)'/).map((part, index) => (index % 2 ? createElement("code", "command", part) : part));
}

/** @param {import("./types.js").Problem} problem */
function createNotice({ critical, cause, repair, nodes = [] }) {
  const notice = createElement("p", `notice ${critical ? "unavailable" : "degraded"}`, createElement("b", "", ...markCommands(cause)));
  if (repair) notice.append("What to do: ", ...markCommands(repair), ".");
  if (nodes.length > maxListedNameCount) notice.title = nodes.join(", ");
  return notice;
}

/** @param {Overview} overview */
function renderTotals({ status: { nodes, absent, partitions, failing_partitions: failingCount, health }, totals }) {
  /** @type {(label: string, count: number, detail: string, className?: string) => HTMLElement} */
  const createTotal = (label, count, detail, className = "") => createElement("div", `card ${count > 0 ? className : ""}`,
    createElement("dt", "", label), createElement("dd", "", formatCount(Math.round(count))), createElement("dd", "muted", detail));
  const reporting = nodes.filter((node) => node.report), stable = reporting.filter((node) => !node.ephemeral);
  const zones = `in ${new Set(stable.map((node) => node.zone)).size} zones`;
  setChildren("totals",
    createTotal("Nodes", totals.reporting_nodes, stable.length < reporting.length ? `${stable.length} stable ${zones}` : zones),
    createTotal("Not running", absent.length, "or not reachable", "unavailable"),
    createTotal("Unavailable", failingCount, `of ${formatCount(partitions)} partitions`, "unavailable"),
    ...(health.blocked_logs > 0 ? [createTotal("Blocked logs", health.blocked_logs, "their records wait", "unavailable")] : []),
    createTotal("Degraded", health.degraded_partitions, `${formatCount(health.reconfiguring_partitions)} moving`, "degraded"),
    createTotal("Tolerated failures", health.tolerated_failures, "at once, with no loss"),
    createTotal("Records", totals.records, "with recent deletions"),
    createTotal("In memory", totals.owned_records, `${formatBytes(totals.owned_bytes)}, ${formatRate(totals.handles)} held`),
    createTotal("Failures/s", totals.failures_per_s, "timeouts and refusals", "unavailable"));
}

/** @param {import("./types.js").Text} key */
function createKeyLink(key) {
  return createElement("code", "", createLink(typeof key === "string" ? formatLookupFragment(key) : undefined, formatText(key), ""));
}

/** @param {Overview} overview */
function renderTables({ status, hot_keys: hotKeys, flapping_keys: flappingKeys = [], failing_keys: failingKeys = [], recoveries }) {
  const problemKeys = [...flappingKeys, ...failingKeys];
  getElement("problem-keys-section").hidden = problemKeys.length === 0;
  setChildren("problem-keys", createTable(["Key", "Count", "Of"],
    problemKeys.map(({ key, count, error }) => [createKeyLink(key), String(count), formatText(error ?? "acquires")]), ""));

  getElement("absent-section").hidden = status.absent.length === 0;
  setChildren("absent", createTable(["Node", "Zone", "Since", "Contact"],
    status.absent.map(({ name, zone, time, contact }) => [createElement("span", "accent unavailable", name), zone, formatTime(time), contact]), ""));

  setChildren("hot-keys", createTable(["Key", "Owner", "Ops/s"], hotKeys.map(({ key, node, contended, operations_per_s: rate }) => [
    createKeyLink(key),
    contended ? `${node}, contended` : node,
    formatRate(rate),
  ]), "No operations."));

  setChildren("recoveries", createTable(["Nodes", "Started", "Outage", "Took"], recoveries.slice(-maxRowCount).reverse().map((recovery) => [
    createElement("div", "", formatNames(recovery.nodes) || "Unknown", createElement("div", "muted",
      `${formatCount(recovery.peak_degraded_partitions)} partitions degraded, ${formatCount(recovery.peak_unavailable_partitions)} unavailable`)),
    formatTime(recovery.started_at),
    recovery.outage_s > 0 ? formatDuration(recovery.outage_s) : "none",
    (recovery.duration_s < 1 ? "< 1 s" : formatDuration(recovery.duration_s)) + (recovery.ended_at ? "" : " so far"),
  ]), "None."));

  setChildren("departures", createTable(["Node", "Reason", "Time"],
    status.departures.slice(-maxRowCount).reverse().map(({ name, reason, time }) => [name, reason, formatTime(time)]), "None."));
}

/** @param {Overview} overview */
function renderOverview(overview) {
  const { status, totals } = overview;
  document.title = `${status.state} · ${status.self.name} · roamkv`;
  renderState(status.state);
  setChildren("cluster", `Seen from ${status.self.name}`, status.cluster_id && ` · epoch ${status.epoch} · ${status.durability} durability`);
  setChildren("notices", ...status.problems.map(createNotice));
  // Without a cluster map, every figure would be a false zero.
  getElement("figures").hidden = status.nodes.length === 0;
  setChildren("charts", ...updateCharts(overview));
  renderTotals(overview);
  renderNodes(status);
  renderTables(overview);
  setChildren("footer", status.cluster_id && `Cluster ${status.cluster_id}. All copies take ${formatBytes(totals.disk_bytes)} on disk.`);
}

/** The times of the pending poll's start and of the last reply, and why the last poll failed. */
const connection = { requestedAt: Infinity, answeredAt: 0, failure: "" };

function renderConnection() {
  const { requestedAt, answeredAt, failure } = connection;
  const isStale = Boolean(failure) || Date.now() - requestedAt > overdueMilliseconds;
  getElement("connection").hidden = !isStale;
  document.body.classList.toggle("stale", isStale);
  if (!isStale) return;
  const state = failure ? "disconnected" : "stale";
  document.title = `${state} · roamkv`;
  renderState(state);
  setChildren("connection-cause", `${failure || "The node has not answered yet."} Retrying.`);
  setChildren("connection-age", answeredAt ? `The figures below are ${formatDuration(Math.round((Date.now() - answeredAt) / 1000))} old. The nodes' names link to their own pages.` : "");
}

async function pollNode() {
  connection.requestedAt = Date.now();
  try {
    renderOverview(await fetchJSON("v1/overview"));
    [connection.answeredAt, connection.failure] = [Date.now(), ""];
  } catch (error) {
    connection.failure = describeError(error);
  }
  connection.requestedAt = Infinity;
  renderConnection();
  setTimeout(pollNode, pollMilliseconds);
}

setInterval(renderConnection, 500);
pollNode();
