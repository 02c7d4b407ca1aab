// The HTTP API of the node that served the page, with the tab's token and session.

const TOKEN_KEY = "skyway-token";
export const DEFAULT_TIMEOUT_MILLIS = 20_000;

/** The ends of error messages that only a program can act on. */
const API_ADVICE = /(, or pass consistency=local|; \/v1\/\S+ says why)$/;

/** A position is Unix microseconds followed by this many bits of node index, in hexadecimal. */
const POSITION_NODE_BITS = 10n;

/** Stands for the id of another operator's flight. */
export const REDACTED_ID = "redacted";

let token = sessionStorage.getItem(TOKEN_KEY);
let session = "";

/**
 * Dispatches "unauthenticated" with an ApiError when the node refuses the token, and "historylost"
 * when a restore has invalidated the session.
 */
export const apiEvents = new EventTarget();

export class ApiError extends Error {
  /** `status` is the HTTP status, or 0 if there was no answer. `code` is that of the JSON error. */
  constructor(status, message, code) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

export function getToken() {
  return token;
}

/** Uses `newToken`, which may be null, for later requests. Only `saveToken` stores it. */
export function setToken(newToken) {
  sessionStorage.removeItem(TOKEN_KEY);
  token = newToken;
  session = "";
}

export function saveToken() {
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

/** Omits the parameters that are undefined or null. */
export function formatQuery(query) {
  return `${new URLSearchParams(Object.entries(query).filter(([, value]) => value != null))}`;
}

/** Sends a GET, or a POST if there is a `body`. */
export function sendRequest(
  path,
  { query = {}, body, headers, timeoutMillis = DEFAULT_TIMEOUT_MILLIS },
) {
  return fetch(`${path}?${formatQuery(query)}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(session && { "Skyway-Session": session }),
      ...(body && { "Content-Type": "application/json" }),
      ...headers,
    },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMillis),
  });
}

/** Returns the JSON answer of `sendRequest`. Later reads reflect the plans that a POST has filed. */
export async function callApi(path, options = {}) {
  const sentToken = token;
  let response;
  let answer;
  try {
    response = await sendRequest(path, options);
    answer = await response.json();
  } catch {
    throw new ApiError(0, "The node does not answer.");
  }
  if (!response.ok) {
    const { code, message = `A gateway answers with status ${response.status}.` } =
      answer?.error ?? {};
    const error = new ApiError(response.status, message.replace(API_ADVICE, ""), code);
    if (error.status === 401 && sentToken === token) {
      apiEvents.dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
    }
    if (code === "history_lost" && error.message.startsWith("Skyway-Session")) {
      session = "";
      apiEvents.dispatchEvent(new Event("historylost"));
    }
    throw error;
  }
  if (options.body && answer.session > session) {
    session = answer.session;
  }
  return answer;
}

/** Reads up to `maxPageCount` pages of a listing. The result has `next_after` if more may follow. */
export async function readListing(path, { query = {}, body }, maxPageCount = Infinity) {
  const plans = [];
  let { after } = query;
  let pageCount = 0;
  do {
    const page = await callApi(path, { query: { ...query, after }, body });
    plans.push(...page.plans);
    after = page.next_after;
  } while (after && ++pageCount < maxPageCount);
  return { plans, next_after: after };
}

export function readPlan(id, suffix = "") {
  return callApi(`/v1/plans/${encodeURIComponent(id)}${suffix}`);
}

/** Returns a rejection handler that turns an error with HTTP status `status` into undefined. */
export function ignoreStatus(status) {
  return (error) => {
    if (error.status !== status) {
      throw error;
    }
  };
}

/** Returns the `after` for a position that was just read. Among a salvage's kept plans, it must name that salvage. */
export async function createCursor(position) {
  const { lost_ranges: ranges = [] } = await callApi("/v1/cluster");
  const keptPositions = ranges
    .filter((range) => range.kept_through && range.after < position && position < range.before)
    .map((range) => range.kept_through);
  return [position, ...keptPositions.sort().slice(-1)].join("~");
}

export function formatPositionBefore(position) {
  return (BigInt(`0x${position}`) - 1n).toString(16).padStart(16, "0");
}

export function getPositionMillis(position) {
  return Number(BigInt(`0x${position}`) >> POSITION_NODE_BITS) / 1000;
}
