// Finds what closes an area, and until when.

import { callApi } from "./api.js";
import { createOverlapMatcher } from "./cells.js";
import { getServiceMillis } from "./clock.js";
import { isChoice } from "./format.js";
import { isClosure, listCells, overlapsWindow } from "./map-data.js";

const MAX_PLAN_COUNT = 1000;
/** No flight ends later than this after now. */
const FLIGHT_HORIZON_MILLIS = 30 * 86_400_000;

export function closesAirspace(constraint) {
  return isClosure(constraint) || (constraint.type === "corridor_closure" && !isChoice(constraint));
}

/** Returns `window` extended to the slots that it covers. */
export function alignWindow({ start, end }, airspace) {
  const slotMillis = airspace.slot_seconds * 1000;
  const alignTime = (time, round) =>
    new Date(round(new Date(time).getTime() / slotMillis) * slotMillis).toISOString();
  return { start: alignTime(start, Math.floor), end: end && alignTime(end, Math.ceil) };
}

/**
 * Returns the active plans of `kind`, each with those `parts` from `listParts` that overlap `area`.
 * That has `cells` and a `start`, and may have `layers` and an `end`.
 */
export async function listPlansInside(area, kind, listParts, airspace) {
  const endMillis = Math.min(
    getServiceMillis() + FLIGHT_HORIZON_MILLIS,
    Date.parse(area.end) || Infinity,
  );
  if (Date.parse(area.start) >= endMillis) {
    return { plans: [] };
  }
  const body = { cells: area.cells, start: area.start, end: new Date(endMillis).toISOString() };
  const page = await callApi("/v1/active-plans", { query: { limit: MAX_PLAN_COUNT, kind }, body });
  const overlapsArea = createOverlapMatcher(area.cells);
  const isInside = (part) =>
    overlapsWindow(part, body) &&
    (part.layers?.some((layer) => area.layers?.includes(layer) ?? true) ?? true) &&
    overlapsArea(listCells(part, airspace));
  const plans = page.plans
    .map((entry) => ({ ...entry, parts: listParts(entry.plan)?.filter(isInside) ?? [] }))
    .filter(({ parts }) => parts.length > 0);
  return { ...page, plans };
}

/** Returns the constraints that close a part of `area`, with their plan's `id` and whole slots. */
export async function listClosuresInside(area, airspace) {
  const listParts = (plan) => plan.constraints?.filter(closesAirspace);
  const { plans } = await listPlansInside(area, "constraints", listParts, airspace);
  return plans
    .flatMap(({ id, parts }) =>
      parts.map((part) => ({ ...part, ...alignWindow(part, airspace), id })),
    )
    .sort((first, second) => Date.parse(first.start) - Date.parse(second.start));
}

/**
 * Returns the `endMillis` of the consecutive `closures` of one cell and layer from `startMillis`.
 * With `mayContinue`, a weekly closure applies then, whose schedule only the node evaluates.
 */
export function findClosedEnd(closures, startMillis) {
  const getEndMillis = ({ end }) => Date.parse(end) || Infinity;
  const appliesAt = (closure, millis) =>
    Date.parse(closure.start) <= millis && getEndMillis(closure) > millis;
  let endMillis = startMillis;
  for (const closure of closures) {
    if (!closure.schedule && appliesAt(closure, endMillis)) {
      endMillis = getEndMillis(closure);
    }
  }
  return { endMillis, mayContinue: closures.some((closure) => appliesAt(closure, endMillis)) };
}
