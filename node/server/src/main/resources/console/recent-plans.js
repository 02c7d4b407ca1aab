import { callApi } from "./api.js";
import { synchronizeClock } from "./clock.js";

const MIN_PAGE_SIZE = 200;
const INITIAL_SPAN_MILLIS = 100;
const SPAN_GROWTH_FACTOR = 16;

/**
 * Returns the newest `count` plans that match the listing's `filter`, newest first and without a
 * gap. A listing runs only forwards, so this reads adjacent periods backwards. They grow until one
 * exceeds a page, and that one is then bisected.
 */
export async function listRecentPlans(count, filter = {}) {
  const plans = [];
  let endMillis = (await synchronizeClock()) + 1;
  let filedTo;
  let spanMillis = INITIAL_SPAN_MILLIS;
  let overflowStartMillis = -Infinity;
  do {
    const midpointMillis = Math.floor((overflowStartMillis + endMillis) / 2);
    const startMillis = Math.max(
      0,
      endMillis - spanMillis,
      Math.min(midpointMillis, endMillis - 1),
    );
    const filedFrom = new Date(startMillis).toISOString();
    const isDivisible = endMillis - startMillis > 1;
    const query = {
      ...filter,
      retained: true,
      filed_from: filedFrom,
      filed_to: filedTo,
      limit: Math.max(count + 1, MIN_PAGE_SIZE),
    };
    let page = await callApi("/v1/plans", { query });
    if (page.next_after && filedTo === undefined) {
      // Under load a period without an end grows faster than it can be read.
      filedTo = new Date(endMillis).toISOString();
    } else if (page.next_after && isDivisible) {
      overflowStartMillis = startMillis;
    } else {
      const periodPlans = page.plans;
      while (page.next_after) {
        page = await callApi("/v1/plans", { query: { ...query, after: page.next_after } });
        periodPlans.push(...page.plans);
      }
      plans.push(...periodPlans.reverse());
      endMillis = startMillis;
      filedTo = filedFrom;
      spanMillis *= SPAN_GROWTH_FACTOR;
    }
  } while (plans.length < count && endMillis > 0);
  return plans.slice(0, count);
}
