// Files a route at the shortest delay that fits, asks for its clearance and cancels it, with the
// types that openapi-typescript generates. Needs Node 20.
//
//   npm install && npm run build && npm start
//
// For a secure cluster, set SKYWAY_ENDPOINT (comma-separated), SKYWAY_TOKEN (of the operator acme)
// and NODE_EXTRA_CA_CERTS=CLUSTER_DIR/ca.crt.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { components, paths } from "./build/skyway-api.js";

const MAX_ATTEMPT_COUNT = 12;
const ATTEMPT_TIMEOUT_MS = 10_000;
// Only these errors show that an attempt saved nothing. Any other may come from a gateway.
const STATUS_BY_REFUSAL_CODE: Record<string, number> = {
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
let session = "";

/** Sends the same body until a node answers with 200. A repeated plan is the same plan. */
async function sendRequest(request: Request): Promise<Response> {
  const { pathname, search } = new URL(request.url);
  const body = request.method === "POST" ? await request.text() : undefined;
  if (process.env.SKYWAY_TOKEN) {
    request.headers.set("Authorization", `Bearer ${process.env.SKYWAY_TOKEN}`);
  }
  if (session) request.headers.set("Skyway-Session", session);
  let endpointIndex = 0;
  let mayBeSaved = false;
  let lastFailure = "";
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    let refusalCode: string | undefined;
    let delaySeconds = 1;
    try {
      const response = await fetch(endpoints[endpointIndex] + pathname + search, {
        method: request.method,
        headers: request.headers,
        body,
        signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
      });
      const answer = await response.json();
      const answerSession = (answer.verdict ?? answer).session;
      if (answerSession > session) session = answerSession;
      if (response.status === 200) return Response.json(answer);
      const code = answer.error?.code;
      if (STATUS_BY_REFUSAL_CODE[code] === response.status) refusalCode = code;
      delaySeconds = Number(response.headers.get("Retry-After") ?? 1);
      lastFailure = `${response.status} ${answer.error?.message ?? "pending"}`;
    } catch (error) {
      lastFailure = String(error);
    }
    if (refusalCode === undefined) mayBeSaved = body !== undefined;
    else if (!RETRYABLE_REFUSAL_CODES.includes(refusalCode)) break;
    // Every region applies every plan, so another one would not reduce an overload.
    if (refusalCode !== "overloaded") endpointIndex = (endpointIndex + 1) % endpoints.length;
    await sleep(1000 * delaySeconds);
  }
  throw new Error(
    `${pathname} failed: ${lastFailure}${mayBeSaved ? `; it may be saved, so send ${body} again` : ""}`,
  );
}

function requireData<T>(result: { data?: T }): T {
  if (result.data === undefined) throw new Error("the answer has no body");
  return result.data;
}

const client = createClient<paths>({ baseUrl: endpoints[0], fetch: sendRequest });
const plan: components["schemas"]["Plan"] = {
  operator: "acme",
  reference: `order-${randomUUID()}`,
};

const { verdict, take_off } = requireData(
  await client.POST("/v1/flights", {
    params: { query: { max_delay_seconds: 1800 } },
    body: {
      plan,
      coordinates: {
        type: "LineString",
        coordinates: [
          [-96.797, 32.777],
          [-96.776, 32.789],
        ],
      },
      start: new Date(Date.now() + 20_000).toISOString(),
      altitude_m: 70,
      speed_mps: 15,
    },
  }),
);

// A plan that was cancelled or withdrawn keeps the status "admitted", so only `active` counts.
if (verdict?.active) {
  console.log(`flight ${verdict.id} takes off at ${take_off}`);
  const clearance = requireData(
    await client.GET("/v1/plans/{id}/clearance", { params: { path: { id: verdict.id } } }),
  );
  console.log(clearance.cleared ? "cleared for take-off" : `denied: ${clearance.denial}`);
  const cancellation = requireData(
    await client.POST("/v1/plans", { body: { ...plan, replaces: [verdict.id] } }),
  );
  console.log(`cancellation ${cancellation.id}: ${cancellation.status}`);
} else {
  console.log(`not booked: ${JSON.stringify(verdict)}`);
}
