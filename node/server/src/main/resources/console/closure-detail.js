// The flights inside a plan's closures, and the button that reopens them.

import { callApi, postChange } from "./api.js";
import { getServiceMillis } from "./clock.js";
import {
  createButton,
  createCard,
  createErrorMessage,
  createNote,
  createNotice,
  createPlanLink,
} from "./dom.js";
import { formatQuantity } from "./format.js";
import { isClosure, overlapsWindow } from "./map-data.js";
import { addClearance, createPlanTable } from "./plan-state.js";

const MAX_FLIGHT_COUNT = 1000;

/** No flight ends later than this after now. */
const FLIGHT_HORIZON_MILLIS = 30 * 86_400_000;

/** Returns the active plans of which `listParts` returns a part that overlaps `closure`. */
async function listPlansInside(closure, listParts, kind = "cells") {
  const nowMillis = getServiceMillis();
  const startMillis = Date.parse(closure.start);
  const endMillis = Math.min(
    nowMillis + FLIGHT_HORIZON_MILLIS,
    Date.parse(closure.end) || Infinity,
  );
  if (startMillis >= endMillis) {
    return { plans: [] };
  }
  const area = {
    cells: closure.cells,
    start: new Date(startMillis).toISOString(),
    end: new Date(endMillis).toISOString(),
  };
  const page = await callApi("/v1/active-plans", {
    query: { limit: MAX_FLIGHT_COUNT, kind },
    body: area,
  });
  const cells = new Set(closure.cells);
  const isInside = (part) =>
    overlapsWindow(part, area) &&
    (part.layers?.some((layer) => closure.layers?.includes(layer) ?? true) ?? true) &&
    part.cells.some((cell) => cells.has(cell));
  return { ...page, plans: page.plans.filter(({ plan }) => listParts(plan)?.some(isInside)) };
}

function listClosures(plan) {
  return (plan.constraints ?? []).filter(isClosure);
}

/** Returns the ids of the other plans that close a part of `closures`, which are those of plan `id`. */
async function listOtherClosureIds(id, closures) {
  const pages = await Promise.all(
    closures.map((closure) => listPlansInside(closure, listClosures, "constraints")),
  );
  const ids = new Set(pages.flatMap(({ plans }) => plans.map((other) => other.id)));
  return [...ids].filter((otherId) => otherId !== id);
}

async function describeOtherClosures(entry, closures) {
  const ids = await listOtherClosureIds(entry.id, closures);
  return (
    ids.length > 0 &&
    createNotice(
      `All or part of the area ${entry.active ? "is also" : "stays"} closed by `,
      ids.map((id) => [createPlanLink(id), " "]),
    )
  );
}

/** Returns `closure` with the window of the slots that it still covers. */
function alignToSlots(closure, airspace) {
  const slotMillis = airspace.slot_seconds * 1000;
  const alignTime = (millis, round) =>
    new Date(round(millis / slotMillis) * slotMillis).toISOString();
  return {
    ...closure,
    start: alignTime(Math.max(getServiceMillis(), Date.parse(closure.start)), Math.floor),
    end: closure.end && alignTime(Date.parse(closure.end), Math.ceil),
  };
}

async function createFlightList(entry, closures) {
  const mayPassClosure = ({ id, plan }) =>
    plan.emergency || plan.exit || id === entry.id || id === entry.plan.contingency_for;
  const pages = await Promise.all(
    closures.map(async (closure) => {
      const page = await listPlansInside(closure, (plan) => plan.reservations);
      const denial = closure.schedule ? "unknown" : "closed";
      const flights = page.plans.map((flight) =>
        mayPassClosure(flight) ? addClearance(flight) : { ...flight, denial },
      );
      return { ...page, plans: await Promise.all(flights) };
    }),
  );
  const flightById = new Map(pages.flatMap(({ plans }) => plans.map((plan) => [plan.id, plan])));
  return [
    createNote(
      `${formatQuantity(flightById.size, "active flight")} from now on. A closure withdraws no flight.`,
      closures.some(({ schedule }) => schedule) && " The list ignores the weekly schedule.",
      pages.some((page) => page.next_after) && " There are more than this list holds.",
    ),
    flightById.size > 0 && (await createPlanTable([...flightById.values()])),
  ];
}

async function reopenArea({ id, plan }, closures, identity) {
  const effects = `${formatQuantity(plan.constraints.length, "constraint")} and ${formatQuantity(plan.reservations?.length ?? 0, "reservation")}`;
  if (confirm(`Withdraw this plan, with its ${effects}?`)) {
    const isOnlyClosure = await listOtherClosureIds(id, closures).then(
      (ids) => ids.length === 0,
      () => false,
    );
    const reference = isOnlyClosure ? "reopened" : "closure withdrawn";
    const cancellation = { operator: identity.operator, reference, replaces: [id] };
    const { status } = await postChange("/v1/plans", cancellation);
    if (status !== "admitted") {
      throw new Error(`The withdrawal is ${status}, expected admitted.`);
    }
  }
}

/** Returns false unless the plan of `entry` has a freeze or a cap of 0. */
export async function createClosureCard(entry, { airspace, identity }, onChange) {
  const closures = listClosures(entry.plan).map((closure) => alignToSlots(closure, airspace));
  if (closures.length === 0) {
    return false;
  }
  const otherClosures = await describeOtherClosures(entry, closures).catch(createErrorMessage);
  if (!entry.active) {
    return otherClosures && createCard("Other closures", otherClosures);
  }
  if (closures.every(({ end }) => Date.parse(end) <= getServiceMillis())) {
    return createCard("Closure", createNotice("This closure has ended."));
  }
  const mayReopen =
    identity.isAuthority || (identity.mayConstrain && entry.operator === identity.operator);
  const onReopen = () =>
    reopenArea(entry, closures, identity)
      .catch((error) => alert(error.message))
      .then(onChange);
  return createCard(
    identity.mayReadAll ? "Flights inside the closure" : "Your flights inside the closure",
    otherClosures,
    mayReopen && createButton("Reopen the area", onReopen, { id: "reopen", "data-key": entry.id }),
    await createFlightList(entry, closures).catch(createErrorMessage),
  );
}
