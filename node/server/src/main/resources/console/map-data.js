// Reads what the map shows.

import { callApi, readListing } from "./api.js";
import { createCellMatcher } from "./cells.js";
import { isChoice } from "./format.js";

/** The largest grid that fits one occupancy read. */
export const MAX_RING_COUNT = 57;

export function listCorridors(airspace) {
  return (airspace.corridor_networks ?? []).flatMap((network) =>
    network.corridors.map((corridor) => ({ ...corridor, network: network.name })),
  );
}

/** A constraint without an end lasts until it is replaced. */
export function overlapsWindow(part, { start, end }) {
  return (
    Date.parse(part.start) < Date.parse(end) &&
    (part.end === undefined || Date.parse(part.end) > Date.parse(start))
  );
}

export function isClosure({ type, limit }) {
  return type === "freeze" || limit === 0;
}

/** Returns the cells of a reservation or constraint. */
export function listCells(part, airspace) {
  return (
    part.cells ??
    listCorridors(airspace)
      .filter((corridor) => part.corridors.includes(corridor.name))
      .flatMap((corridor) => corridor.cells)
  );
}

export function createArea(cells, slotMillis, airspace) {
  return {
    cells,
    start: new Date(slotMillis).toISOString(),
    end: new Date(slotMillis + airspace.slot_seconds * 1000).toISOString(),
  };
}

/** The node evaluates the schedules of closures only, and lists those in force in `closedParts`. */
function isOffSchedule({ id, constraint, cells }, closedParts, airspace) {
  if (!constraint.schedule || !isClosure(constraint)) {
    return false;
  }

  const layers = constraint.layers ?? [...Array(airspace.layer_count).keys()];
  const includesAll = (values, subset) =>
    new Set([...values, ...subset]).size === new Set(values).size;
  return !closedParts.some(
    (part) =>
      part.plan === id && includesAll(part.layers, layers) && includesAll(part.cells, cells),
  );
}

function getStyle(constraint) {
  if (constraint.limit === 0) {
    return "no-capacity";
  }
  return isChoice(constraint) ? "corridor-choice" : constraint.type.replace("_", "-");
}

/** Reads the load, the constraints and the configured capacities of `grid` in one slot. */
export async function readSlot(grid, slotMillis, airspace) {
  const area = createArea(
    grid.cells.map(({ cell }) => cell),
    slotMillis,
    airspace,
  );
  const [occupancy, listing, configuration] = await Promise.all([
    callApi("/v1/occupancy", { body: area }),
    readListing("/v1/active-plans", { query: { kind: "constraints" }, body: area }),
    callApi("/v1/airspace", { query: { time: area.start } }),
  ]);
  const capacityByCell = new Map(
    configuration.capacities?.flatMap(({ cells, capacity }) =>
      cells.map((cell) => [cell, capacity]),
    ),
  );

  const constraints = listing.plans
    .flatMap(({ id, plan }) =>
      (plan?.constraints ?? []).map((constraint) => ({
        id,
        operator: plan.operator,
        constraint,
        style: getStyle(constraint),
        cells: area.cells.filter(createCellMatcher(listCells(constraint, airspace))),
      })),
    )
    .filter(
      (part) =>
        overlapsWindow(part.constraint, area) &&
        part.cells.length > 0 &&
        !isOffSchedule(part, occupancy.closed, airspace),
    );
  return {
    entries: occupancy.entries,
    constraints,
    getCapacity: (cell) => capacityByCell.get(cell) ?? configuration.default_capacity,
  };
}

/** Constraints with equal effects have no border between them. */
function mergeOverlays(parts) {
  const formatEffect = ({ style, constraint }) =>
    JSON.stringify([style, constraint.layers, constraint.limit, constraint.limit_db]);
  return [...Map.groupBy(parts, formatEffect).values()].map((group) => ({
    style: group[0].style,
    cells: group.flatMap(({ cells }) => cells),
  }));
}

/** Returns what MapView draws, for one `layer` or else for each cell's fullest layer. */
export function createScene(grid, slot, layer, airspace) {
  const isShown = (layers) => layer === undefined || layers === undefined || layers.includes(layer);
  const loadByCell = new Map();
  for (const entry of slot.entries.filter((entry) => isShown([entry.layer]))) {
    loadByCell.set(
      entry.cell,
      Math.max(loadByCell.get(entry.cell) ?? 0, entry.units / entry.capacity),
    );
  }
  const closedCells = grid.cells
    .map(({ cell }) => cell)
    .filter((cell) => slot.getCapacity(cell) === 0);
  const overlays = [
    { style: "corridor", cells: listCorridors(airspace).flatMap((corridor) => corridor.cells) },
    { style: "no-capacity", cells: closedCells },
    ...mergeOverlays(slot.constraints.filter(({ constraint }) => isShown(constraint.layers))),
  ];
  return { cells: grid.cells, loadByCell, overlays, closedCells };
}
