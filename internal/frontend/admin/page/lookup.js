// @ts-check
// Finds a record. The URL's fragment holds the key, so that a lookup can be linked to.

import { describeError, fetchJSON } from "./api.js";
import { createElement, createTable, formatBytes, formatText, formatTime, getElement } from "./elements.js";

/** @typedef {import("./types.js").Text} Text */

const maxFieldCount = 100;
const input = /** @type {HTMLInputElement} */ (getElement("lookup-key"));

/** @param {string} key */
export function formatLookupFragment(key) {
  return `#${new URLSearchParams({ key })}`;
}

/**
 * Replaces the children of target with the result of load, or with its error.
 * @param {HTMLElement} target
 * @param {() => Promise<(Node | string)[]>} load
 */
async function renderResult(target, load) {
  target.replaceChildren("Loading…");
  target.replaceChildren(...await load().catch((error) => [createElement("span", "accent unavailable", describeError(error))]));
}

/** @param {string} key */
async function loadContents(key) {
  /** @type {{value?: Text, fields?: {name: Text, value: Text}[], queue?: {length: number}, expires_at?: string} | null} */
  const record = await fetchJSON("v1/record", { key });
  if (!record) return ["This key has no record."];
  const fields = record.fields ?? (record.queue ? [] : [{ name: "(string)", value: record.value ?? "" }]);
  return [
    createTable(["Field", "Value"], fields.slice(0, maxFieldCount).map(({ name, value }) => [name, value].map((text) => createElement("code", "", formatText(text)))), ""),
    fields.length > maxFieldCount ? `${fields.length - maxFieldCount} more fields. ` : "",
    record.queue ? `Queue length: ${record.queue.length}. ` : "",
    record.expires_at ? `Expires at ${formatTime(record.expires_at)}.` : "",
  ];
}

/** @param {string} key */
async function loadExistence(key) {
  return [(await fetchJSON("v1/exists", { key })).exists ? "exists" : "does not exist"];
}

/** @param {string} key */
async function loadOwner(key) {
  const { owner, holder, sequence, acquired_at: acquiredAt, record_bytes: size } = await fetchJSON("v1/locate", { key });
  return [
    owner ? `${owner}, ${holder ? "with" : "without"} a handle, at sequence ${sequence}` : "none (in no node's memory)",
    acquiredAt ? `, acquired at ${formatTime(acquiredAt)}` : "",
    size ? `, ${formatBytes(size)}` : "",
  ];
}

/**
 * Shows the map's answer at once, because the others time out in an outage.
 * @param {string} key
 */
async function loadLocation(key) {
  /** @type {{partition: number, home: string, replicas: string[], substitutes: string[], down: string[], advice: string[]}} */
  const { partition, home, replicas, substitutes, down, advice } = await fetchJSON("v1/placement", { key });
  const [existence, owner] = [loadExistence, loadOwner].map((load) => {
    const target = createElement("span", "");
    renderResult(target, () => load(key));
    return target;
  });
  /** @param {string} name */
  const describeNode = (name) => (down.includes(name) ? `${name} (not running)` : name);
  const rows = [
    ["Key", createElement("code", "", formatText(key))], ["Record", existence], ["Owner", owner],
    ["Partition", String(partition)], ["Home", describeNode(home) || "none"], ["Replicas", replicas.map(describeNode).join(", ")],
    ...(substitutes.length > 0 ? [["Only recent writes", substitutes.map(describeNode).join(", ")]] : []),
    ...advice.map((text) => ["What to do", text]),
    ["As of", formatTime(new Date().toISOString())],
  ];
  const button = createElement("button", "", "Read the contents");
  const contents = createElement("div", "contents", button, createElement("small", "", "A read may move a record that no handle holds."));
  button.addEventListener("click", () => renderResult(contents, () => loadContents(key)));
  return [createElement("dl", "properties", ...rows.flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)])), contents];
}

function renderLookup() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key === null) return;
  input.value = key;
  // Each lookup has its own element, so a late reply cannot replace a newer one.
  const result = createElement("div", "");
  getElement("lookup-result").replaceChildren(result);
  input.scrollIntoView({ block: "nearest" });
  renderResult(result, () => loadLocation(key));
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const fragment = formatLookupFragment(input.value);
  if (location.hash === fragment) renderLookup();
  location.hash = fragment;
});
// A link to the current fragment causes no hashchange.
document.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.getAttribute("href") === location.hash) renderLookup();
});
window.addEventListener("hashchange", renderLookup);
renderLookup();
