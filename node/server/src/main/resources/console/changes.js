// Sends the requests that save plans, and says whether a failed one may have saved any.

import { callApi, DEFAULT_TIMEOUT_MILLIS } from "./api.js";
import { synchronizeClock } from "./clock.js";

/** The node's codes for an attempt that is never saved. A gateway's error proves nothing. */
const REFUSAL_CODES = new Set([
  "invalid_request",
  "unauthenticated",
  "forbidden",
  "not_found",
  "archived",
  "limit_exceeded",
  "overloaded",
  "unavailable",
  "history_lost",
]);

/** The keys of the changes with an attempt of unknown outcome, and no successful one since. */
const unconfirmedKeys = new Set();

function createRefusal(changeKey, { message }) {
  return new Error(
    unconfirmedKeys.has(changeKey)
      ? `The outcome of an earlier attempt is unknown, and this one saved nothing: ${message}`
      : `This attempt saved nothing: ${message}`,
  );
}

/**
 * Posts one attempt of the change `changeKey`. It saves nothing once the browser has given up. If it
 * may have saved a plan, its error has `isOutcomeUnknown`.
 */
export async function postChange(changeKey, path, body, query) {
  const nowMillis = await synchronizeClock().catch((error) => {
    throw createRefusal(changeKey, error);
  });
  const headers = { "Skyway-Deadline": nowMillis + DEFAULT_TIMEOUT_MILLIS };
  try {
    const answer = await callApi(path, { body, query, headers });
    unconfirmedKeys.delete(changeKey);
    return answer;
  } catch (error) {
    if (REFUSAL_CODES.has(error.code)) {
      throw createRefusal(changeKey, error);
    }
    unconfirmedKeys.add(changeKey);
    const message = `The outcome is unknown, and sending the same again is safe. ${error.message}`;
    throw Object.assign(new Error(message), { isOutcomeUnknown: true });
  }
}
