// Calls the HTTP API of the node that has served the page.

const TOKEN_ITEM = "braid-token";
const REQUEST_TIMEOUT_MILLIS = 30_000;

export class ApiError extends Error {
  constructor(status, reply) {
    super(reply.error ?? `status ${status}`);
    this.reply = reply;
    this.status = status;
  }
}

/** Returns false for a token that is not printable ASCII, on which `fetch` would throw before any request. */
export function storeToken(text) {
  const token = text.replace(/^[\s“”„‘’«»]+|[\s“”„‘’«»]+$/g, "");
  const isValid = /^[ -~]+$/.test(token);
  if (isValid) {
    sessionStorage.setItem(TOKEN_ITEM, token);
  }
  return isValid;
}

export function formatPath(...segments) {
  return segments.map((segment) => `/${encodeURIComponent(segment)}`).join("");
}

export async function getJson(path) {
  return JSON.parse(await sendRequest("GET", path));
}

export async function postJson(path, body) {
  return parseExactJson(await sendRequest("POST", path, body));
}

/** Numbers stay text, because a BIGINT or DECIMAL may not fit a double. */
export function parseExactJson(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === "number" ? (context?.source ?? String(value)) : value,
  );
}

/** Repeats `action` while the tab is visible. It returns the time from its start to the next. */
export async function pollForever(action) {
  for (;;) {
    const startMillis = performance.now();
    const intervalMillis = document.hidden ? 500 : await action();
    const remainingMillis = intervalMillis - (performance.now() - startMillis);
    await new Promise((resolve) => setTimeout(resolve, Math.max(intervalMillis / 4, remainingMillis)));
  }
}

async function sendRequest(method, path, body) {
  const token = sessionStorage.getItem(TOKEN_ITEM);
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  const response = await fetch(path, { method, headers, body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) {
    const reply = await response.json().catch(() => ({}));
    throw new ApiError(response.status, reply);
  }
  return response.text();
}
