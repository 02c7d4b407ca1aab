// Files and confirms a flight, reads the occupancy and cancels it. Needs Node 18 and no packages.
//
//   node examples/file-flight.mjs [OPERATOR]
//
// For a secure cluster, set SKYWAY_ENDPOINT (comma-separated), SKYWAY_TOKEN and
// NODE_EXTRA_CA_CERTS=CLUSTER_DIR/ca.crt.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const MAX_ATTEMPT_COUNT = 12;
const ATTEMPT_TIMEOUT_MS = 10_000;
// Only these errors show that an attempt saved nothing. Any other may come from a gateway.
const STATUS_BY_REFUSAL_CODE = {
  invalid_request: 400,
  unauthenticated: 401,
  forbidden: 403,
  not_found: 404,
  archived: 410,
  limit_exceeded: 413,
  overloaded: 429,
  unavailable: 503,
  history_lost: 503,
};
const RETRYABLE_REFUSAL_CODES = ["overloaded", "unavailable"];

const scheme = process.env.SKYWAY_TOKEN ? "https://" : "http://";
const endpoints = (process.env.SKYWAY_ENDPOINT ?? "127.0.0.1:8000")
  .split(",")
  .map((endpoint) => (endpoint.includes("://") ? endpoint : scheme + endpoint));
const operator = process.argv[2] ?? "acme";
let session = "";

/** Sends the same body until a node gives a final answer. A repeated plan is the same plan. */
async function sendRequest(path, body) {
  let lastFailure;
  let mayBeSaved = false;
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const headers = { "Content-Type": "application/json" };
    if (process.env.SKYWAY_TOKEN) headers.Authorization = `Bearer ${process.env.SKYWAY_TOKEN}`;
    if (session) headers["Skyway-Session"] = session;
    let response, answer;
    try {
      response = await fetch(endpoints[attempt % endpoints.length] + path, {
        method: body ? "POST" : "GET",
        headers,
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
      });
      answer = await response.json();
    } catch (error) {
      lastFailure = error.cause ?? error;
      mayBeSaved = true;
      await sleep(1000);
      continue;
    }
    if (answer.session > session) session = answer.session;
    if (response.status === 200) return answer;
    lastFailure = `${response.status} ${answer.error?.message ?? answer.status}`;
    if (STATUS_BY_REFUSAL_CODE[answer.error?.code] !== response.status) mayBeSaved = true;
    else if (!RETRYABLE_REFUSAL_CODES.includes(answer.error.code)) break;
    await sleep(1000 * Number(response.headers.get("Retry-After") ?? 1));
  }
  if (mayBeSaved && path === "/v1/plans") {
    throw new Error(
      `the plan may be saved (${lastFailure}); send it again: ${JSON.stringify(body)}`,
    );
  }
  throw new Error(`${path} failed: ${lastFailure}`);
}

const area = {
  cells: ["8926cb91287ffff"],
  start: new Date(Date.now() + 20_000).toISOString(),
  end: new Date(Date.now() + 2 * 60_000).toISOString(),
};
const reference = `order-${randomUUID()}`;
const flight = await sendRequest("/v1/plans", {
  operator,
  reference,
  reservations: [{ ...area, layers: [2] }],
});
// A plan that was cancelled or withdrawn keeps the status "admitted", so only `active` counts.
console.log(`flight ${flight.id}: ${flight.active === false ? "replaced" : flight.status}`);

if (flight.active) {
  // A flight is cleared only after `valid_from`, 30 s before its start. Earlier it gets too_early.
  const clearance = await sendRequest(`/v1/plans/${flight.id}/clearance`);
  console.log(clearance.cleared ? "cleared for take-off" : `denied: ${clearance.denial}`);
  const { entries } = await sendRequest("/v1/occupancy", area);
  for (const entry of entries) {
    console.log(`${entry.slot_start} layer ${entry.layer}: ${entry.units} of ${entry.capacity}`);
  }
  const cancellation = await sendRequest("/v1/plans", {
    operator,
    reference,
    replaces: [flight.id],
  });
  console.log(`cancellation ${cancellation.id}: ${cancellation.status}`);
} else if (flight.conflict) {
  console.log(`conflict: ${JSON.stringify(flight.conflict)}`);
}
