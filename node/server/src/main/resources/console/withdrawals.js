// Finds the authority's plan that withdrew one of the caller's. Only the feed shows it to an operator.

import { callApi, createCursor, formatPositionBefore, sendRequest } from "./api.js";
import { cacheResults } from "./cache.js";

const MAX_CACHED_COUNT = 1000;
const DATA_PREFIX = "data: ";

async function* readFeedEvents(after) {
  const response = await sendRequest("/v1/feed", { query: { after } });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop();
      yield* lines
        .filter((line) => line.startsWith(DATA_PREFIX))
        .map((line) => JSON.parse(line.slice(DATA_PREFIX.length)));
    }
  } finally {
    await reader.cancel();
  }
}

/** Returns the listing entry of the plan `withdrawalId`, which has replaced the plan of `entry`. */
export const readWithdrawal = cacheResults(async (withdrawalId, { id, operator, reference }) => {
  const { plans } = await callApi("/v1/plans", { query: { operator, reference } });
  const position = plans.find((plan) => plan.id === id).replaced_position;
  const after = await createCursor(formatPositionBefore(position));
  for await (const { plan, replaced } of readFeedEvents(after)) {
    if (replaced?.includes(id)) {
      return plan;
    }
  }
  throw new Error(`The feed ended before plan ${withdrawalId}.`);
}, MAX_CACHED_COUNT);
