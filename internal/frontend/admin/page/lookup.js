// @ts-check
// Finds a record. The URL's fragment holds the key, so that a lookup can be linked to.

import { fetchJSON } from "./api.js";
import { createElement, createTable, formatText, formatTime, getElement, setChildren } from "./elements.js";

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
  target.replaceChildren(...await load().catch((error) => [createElement("p", "notice unavailable", String(error))]));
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
async function loadLocation(key) {
  const { owner, holder, home, replicas, partition, sequence } = await fetchJSON("v1/locate", { key });
  const button = createElement("button", "", "Read the contents");
  const contents = createElement("div", "contents", button, createElement("small", "", "A read may move a record that no handle holds."));
  button.addEventListener("click", () => renderResult(contents, () => loadContents(key)));
  const row = [createElement("code", "", formatText(key)), owner || "none (in no node's memory)", holder || "none", home, replicas.join(", "), String(partition), sequence];
  return [createTable(["Key", "Owner", "Handle on", "Home", "Replicas", "Partition", "Sequence"], [row], ""), contents];
}

function renderLookup() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key === null) return;
  input.value = key;
  // Each lookup has its own element, so a late reply cannot replace a newer one.
  const result = createElement("div", "");
  setChildren("lookup-result", result);
  input.scrollIntoView({ block: "nearest" });
  renderResult(result, () => loadLocation(key));
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const fragment = formatLookupFragment(input.value);
  if (location.hash === fragment) renderLookup();
  location.hash = fragment;
});
window.addEventListener("hashchange", renderLookup);
renderLookup();
