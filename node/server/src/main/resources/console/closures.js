// Finds what closes an area, and until when.

import { readListing } from "./api.js";
import { createOverlapMatcher } from "./cells.js";
import { getServiceMillis } from "./clock.js";
import { isChoice } from "./format.js";
import { isClosure, listCells, overlapsWindow } from "./map-data.js";

const PAGE_SIZE = 1000;
/** No flight ends later than this after now. */
const FLIGHT_HORIZON_MILLIS = 30 * 86_400_000;
/** The latest time that the API accepts. A constraint can start at any earlier one. */
const MAX_TIME = new Date(9e12).toISOString();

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
 * That has `cells`, a `start` and an `end`, and may have `layers`.
 */
async function listPlansInside(area, { kind, listParts, maxPageCount }, airspace) {
  const body = { cells: area.cells, start: area.start, end: area.end };
  const query = { limit: PAGE_SIZE, kind };
  const page = await readListing("/v1/active-plans", { query, body }, maxPageCount);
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

/** Returns the active flights in `area`, whose `end` is optional, from up to `maxPageCount` pages. */
export async function listFlightsInside(area, maxPageCount, airspace) {
  const endMillis = Math.min(
    getServiceMillis() + FLIGHT_HORIZON_MILLIS,
    Date.parse(area.end) || Infinity,
  );
  if (Date.parse(area.start) >= endMillis) {
    return { plans: [] };
  }
  return listPlansInside(
    { ...area, end: new Date(endMillis).toISOString() },
    { kind: "cells", listParts: (plan) => plan.reservations, maxPageCount },
    airspace,
  );
}

/**
 * Returns the constraints that close a part of `area` at any time from its `start`, with their
 * plan's `id` and whole slots.
 */
export async function listClosuresInside(area, airspace) {
  const { plans } = await listPlansInside(
    { ...area, end: MAX_TIME },
    { kind: "constraints", listParts: (plan) => plan.constraints?.filter(closesAirspace) },
    airspace,
  );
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
