// @ts-check
// Elements and number formats. Strings become text nodes, never markup.

/** @typedef {Node | string} Content */

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Content} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {Content[]} headings
 * @param {Content[][]} rows
 * @param {string} emptyText replaces a table without rows
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "muted", emptyText);
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/**
 * Returns plain text unless url is a fragment or has the scheme http or https.
 * @param {string | undefined} url
 * @param {string} text
 * @param {string} tooltip
 */
export function createLink(url, text, tooltip) {
  const isLink = /^(#|https?:\/\/)/.test(url ?? "");
  const link = createElement(isLink ? "a" : "span", "", text);
  if (isLink) link.setAttribute("href", url ?? "");
  if (tooltip) link.title = tooltip;
  return link;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces the children of an element unless they are unchanged, which keeps
 * the reader's selection and tooltips. The focus passes to the control with the same text.
 * @param {string} id
 * @param {...Content} children
 */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = /** @type {HTMLElement} */ (element.cloneNode());
  replacement.append(...children);
  if (element.isEqualNode(replacement)) return;
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  element.replaceChildren(...replacement.childNodes);
  const controls = /** @type {HTMLElement[]} */ ([...element.querySelectorAll("a, button")]);
  controls.find((control) => control.textContent === focused?.textContent)?.focus({ preventScroll: true });
}

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {import("./types.js").Text} text a key or a value */
export function formatText(text) {
  const maxLength = 200;
  const whole = typeof text === "string" ? text : `base64:${text.base64}`;
  return whole.length > maxLength ? `${whole.slice(0, maxLength)}…` : whole;
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} rate */
export function formatRate(rate) {
  return compactFormat.format(Math.round(rate));
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds >= 120) return `${Math.round(seconds / 60)} min`;
  if (seconds >= 10) return `${Math.round(seconds)} s`;
  const [scale, unit] = seconds >= 1 ? [1, "s"] : seconds >= 1e-3 ? [1e3, "ms"] : [1e6, "µs"];
  return `${Number((seconds * scale).toPrecision(2))} ${unit}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/**
 * Returns the local time, with the date unless that is today.
 * @param {string | undefined} timestamp
 */
export function formatTime(timestamp) {
  if (!timestamp) return "unknown";
  const time = new Date(timestamp);
  const isToday = time.toDateString() === new Date().toDateString();
  const date = isToday ? "" : `${time.toLocaleDateString("en", { month: "short", day: "numeric" })} `;
  return date + time.toLocaleTimeString("en", { hourCycle: "h23" });
}
