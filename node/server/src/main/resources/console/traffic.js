// Estimates where the traffic is, from the newest admitted plans.

import { callApi } from "./api.js";
import { convertCell } from "./cells.js";
import { getServiceMillis } from "./clock.js";
import { computeCentroid, findPlaceName, formatCoordinates, loadGeography } from "./geography.js";
import { listRecentPlans } from "./recent-plans.js";

const SAMPLED_PLAN_COUNT = 1000;

/** Plans are grouped by their H3 ancestor of this resolution, which is about 120 km across. */
const GROUP_RESOLUTION = 3;

const MAX_GROUP_COUNT = 60;

/** Returns the groups in descending order of size. */
function groupItems(items, getKey) {
  return [...Map.groupBy(items, getKey).values()].sort(
    (first, second) => second.length - first.length,
  );
}

async function locateGroup(parts, cities) {
  const [cellParts] = groupItems(parts, (part) => part.cells[0]);
  const { center } = await callApi("/v1/grid", {
    query: { center: convertCell(cellParts[0].cells[0]) },
  });
  const point = computeCentroid(center);
  const startTimes = cellParts
    .map(({ start }) => Date.parse(start))
    .sort((first, second) => first - second);
  return {
    name: findPlaceName(point, cities) ?? formatCoordinates(point),
    cell: center.cell,
    point,
    startMillis: startTimes[Math.floor(startTimes.length / 2)],
    planCount: parts.length,
  };
}

/** Returns the sample's `timeMillis`, and its `places` in descending order of `planCount`. */
export async function sampleTraffic() {
  const timeMillis = getServiceMillis();
  const [{ cities }, entries] = await Promise.all([
    loadGeography(),
    listRecentPlans(SAMPLED_PLAN_COUNT, { status: "admitted" }),
  ]);
  const query = {
    status: "admitted",
    retained: true,
    filed_from: entries.at(-1)?.filed_at,
    limit: SAMPLED_PLAN_COUNT,
    include: "plan",
  };
  const parts = (await callApi("/v1/plans", { query })).plans
    .filter(({ active }) => active)
    .flatMap(({ plan: { reservations = [], constraints = [] } }) =>
      [...reservations, ...constraints]
        .filter(({ cells, end }) => cells && !(Date.parse(end) <= timeMillis))
        .slice(0, 1),
    );
  const groups = await Promise.all(
    groupItems(parts, ({ cells }) => convertCell(cells[0], GROUP_RESOLUTION))
      .slice(0, MAX_GROUP_COUNT)
      .map((group) => locateGroup(group, cities)),
  );
  const places = groupItems(groups, ({ name }) => name)
    .map((members) => ({
      ...members[0],
      planCount: members.reduce((sum, { planCount }) => sum + planCount, 0),
    }))
    .sort((first, second) => second.planCount - first.planCount);
  return { timeMillis, places };
}
