// @ts-check
// Requests to the node that serves the page.

const timeoutMilliseconds = 10_000;

/**
 * Returns the JSON reply, or null if the node answers that it has found nothing.
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export async function fetchJSON(path, parameters = {}) {
  // fetch refuses a relative URL if the page's own URL has a password.
  const url = new URL(path, location.origin + location.pathname);
  url.search = String(new URLSearchParams(parameters));
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMilliseconds) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `the node did not answer within ${timeoutMilliseconds / 1000} s` : "the browser cannot connect to the node");
  });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  if (failure.code === "not_found") return null;
  throw new Error(failure.error ?? `HTTP status ${response.status}`);
}

/**
 * Returns an error of fetchJSON as a sentence.
 * @param {unknown} error
 */
export function describeError(error) {
  const message = (error instanceof Error ? error.message : String(error)).replace(/^roamkv: |: context deadline exceeded/g, "");
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}
