// The text beside the map.

import { callApi } from "./api.js";
import { getServiceMillis } from "./clock.js";
import { closesAirspace, findClosedEnd, listClosuresInside } from "./closures.js";
import {
  createDefinitions,
  createElement,
  createLegend,
  createMapLink,
  createNote,
  createNotice,
  createPlanLink,
  createTable,
  createUserText,
} from "./dom.js";
import {
  describeConstraint,
  formatCount,
  formatQuantity,
  formatTime,
  formatWindow,
} from "./format.js";
import { createArea, listCorridors, overlapsWindow, readSlot } from "./map-data.js";

const MAX_LISTED_COUNT = 100;
const MAX_CELL_PLAN_COUNT = 1000;
const MAX_PLACE_COUNT = 10;

export function createMapLegend() {
  return [
    createLegend({
      "load-1": "to 25%",
      "load-2": "to 50%",
      "load-3": "to 75%",
      "load-4": "below 100%",
      "load-5": "full",
    }),
    createLegend({
      "outline freeze": "Closed: freeze",
      "outline no-capacity": "Closed: capacity 0",
      "outline corridor-closure": "Closed: corridor",
    }),
    createLegend({
      "outline capacity-cap": "Capacity cap",
      "outline noise-cap": "Noise cap",
      "outline corridor": "Corridor",
      "outline corridor-access": "Kept open",
      "outline corridor-choice": "Choice",
    }),
  ];
}

export function describeTraffic({ places, timeMillis }) {
  const createRow = ({ name, cell, startMillis, planCount }) => [
    createMapLink(
      name,
      cell,
      startMillis > getServiceMillis() ? new Date(startMillis).toISOString() : undefined,
    ),
    formatCount(planCount),
  ];
  return [
    createNote(
      `Where the newest active plans that you may read start, as of ${formatTime(timeMillis)} UTC. `,
      "Select a place or zoom in for cells and closures.",
    ),
    places.length > 0
      ? createTable(["Place", "Plans"], places.slice(0, MAX_PLACE_COUNT).map(createRow))
      : createNote("None."),
  ];
}

/** Lists closures first. */
function createConstraintList(constraints) {
  const createItem = ({ id, operator, constraint, style }) =>
    createElement(
      "li",
      { "data-key": id },
      createElement("i", { class: `swatch outline ${style}` }),
      describeConstraint(constraint),
      constraint.reason && [": ", createUserText(constraint.reason)],
      createNote(
        createPlanLink(id),
        " ",
        createUserText(operator),
        `, ${formatWindow(constraint)}`,
      ),
    );
  const items = constraints
    .toSorted(
      (first, second) => closesAirspace(second.constraint) - closesAirspace(first.constraint),
    )
    .slice(0, MAX_LISTED_COUNT)
    .map(createItem);
  return [
    createElement("ul", { class: "entries" }, items),
    constraints.length > items.length &&
      createNote(`The map shows ${constraints.length - items.length} more.`),
  ];
}

/** The map reads the active plans, which for a past slot need not be those that applied then. */
function describePastSlot(slotMillis, airspace) {
  return (
    slotMillis + airspace.slot_seconds * 1000 <= getServiceMillis() &&
    createNotice(
      "This slot has passed. Closures and flights that were since cancelled or amended are missing; ",
      createElement("code", {}, "skyway inquiry"),
      " lists them.",
    )
  );
}

export function describeSlot(
  { constraints },
  scene,
  { placeName, slotMillis, coversView },
  airspace,
) {
  const fullCount = [...scene.loadByCell.values()].filter((share) => share >= 1).length;
  return [
    createElement(
      "p",
      {},
      createElement("strong", {}, placeName),
      `, ${formatTime(slotMillis)} UTC`,
    ),
    describePastSlot(slotMillis, airspace),
    createElement(
      "p",
      {},
      `${formatQuantity(scene.loadByCell.size, "cell")} with load, ${fullCount} full. `,
      `${formatQuantity(constraints.length, "constraint")}.`,
      scene.closedCells.length > 0 &&
        ` ${formatQuantity(scene.closedCells.length, "cell")} of capacity 0.`,
    ),
    createConstraintList(constraints),
    !coversView && createNote("These figures omit the hatched area."),
  ];
}

/** Says until when each layer stays closed that the `constraints` of one cell and slot close. */
function describeClosedLayers(constraints, closures, slotMillis, airspace) {
  const hasLayer = ({ layers }, layer) => layers?.includes(layer) ?? true;
  const closedLayers = [...Array(airspace.layer_count).keys()].filter((layer) =>
    constraints.some(({ constraint }) => closesAirspace(constraint) && hasLayer(constraint, layer)),
  );
  const describeEnd = (layer) => {
    const { endMillis, mayContinue } = findClosedEnd(
      closures.filter((closure) => hasLayer(closure, layer)),
      slotMillis + airspace.slot_seconds * 1000,
    );
    if (endMillis === Infinity) {
      return " until reopened";
    }
    return `${mayContinue ? " on a weekly schedule, at least" : ""} until ${formatTime(endMillis)} UTC`;
  };
  return [...Map.groupBy(closedLayers, describeEnd)].map(([end, layers]) =>
    createNotice(
      layers.length < airspace.layer_count ? `Layers ${layers.join(", ")} closed` : "Closed",
      end,
    ),
  );
}

/** Describes a cell of /v1/grid in one slot. */
export async function describeCell({ cell }, slotMillis, { airspace, identity }) {
  const area = createArea([cell], slotMillis, airspace);
  const [{ entries, constraints, getCapacity }, closures, listing] = await Promise.all([
    readSlot({ cells: [{ cell }] }, slotMillis, airspace),
    listClosuresInside({ cells: [cell], start: area.start }, airspace),
    callApi("/v1/active-plans", {
      query: { kind: "cells", limit: MAX_CELL_PLAN_COUNT },
      body: area,
    }),
  ]);
  const corridors = listCorridors(airspace).filter((corridor) => corridor.cells.includes(cell));
  const flights = listing.plans.filter(({ plan }) =>
    plan.reservations?.some((part) => overlapsWindow(part, area) && part.cells.includes(cell)),
  );
  return [
    describePastSlot(slotMillis, airspace),
    getCapacity(cell) === 0 && createNotice("Closed: the configured capacity is 0"),
    describeClosedLayers(constraints, closures, slotMillis, airspace),
    createDefinitions([
      ["Cell", createElement("code", {}, cell)],
      ["Unconstrained", formatQuantity(getCapacity(cell), "unit")],
      ["Corridors", corridors.length > 0 && corridors.map(({ name }) => name).join(", ")],
      ...entries
        .toSorted((first, second) => first.layer - second.layer)
        .map((entry) => [
          `Layer ${entry.layer}`,
          `${entry.units} of ${formatQuantity(entry.capacity, "unit")}`,
        ]),
    ]),
    createConstraintList(constraints),
    flights.length === 0
      ? createNote(
          `No flight ${identity.mayReadAll ? "" : "of yours "}uses this cell in this slot.`,
        )
      : createTable(
          [identity.mayReadAll ? "Flight" : "Your flight", "Operator"],
          flights.map(({ id, operator }) => [createPlanLink(id), createUserText(operator)]),
          flights.map(({ id }) => id),
        ),
    listing.next_after && createNote(`These are the first ${flights.length} flights.`),
  ];
}
