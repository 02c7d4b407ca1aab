import { countCells } from "./cells.js";

const MISSING = "–";
const MAX_NAMED_OPERATOR_COUNT = 10;

export function formatCount(value) {
  return Number.isFinite(value) ? Math.round(value).toLocaleString("en-US") : MISSING;
}

export function formatMillis(value) {
  if (value > 0 && value < 1) {
    return `${value.toPrecision(1)} ms`;
  }
  return Number.isFinite(value) ? `${formatCount(value)} ms` : MISSING;
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats Unix milliseconds or an RFC 3339 time in UTC, to the second. */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

/** Keeps the end of an id, because plans with one operator and reference share its start. */
export function shortenId(id) {
  return `…${id.slice(-8)}`;
}

export function formatWindow({ start, end, schedule }) {
  const window = end
    ? `${formatTime(start)} to ${formatTime(end)} UTC`
    : `from ${formatTime(start)} UTC until withdrawn`;
  return schedule ? `${window}, on a weekly schedule` : window;
}

/** A choice constraint does not say which of its corridors are closed or open. */
export function isChoice({ corridors, at_least }) {
  return at_least !== undefined && at_least < corridors.length;
}

/** A token that reads only its own plans gets only its own operator in `exempt_operators`. */
function describePermits({
  exempt_operators: operators = [],
  binds_emergencies: bindsEmergencies,
}) {
  const names = operators.slice(0, MAX_NAMED_OPERATOR_COUNT).map((name) => `\u2068${name}\u2069`);
  const otherCount = operators.length - names.length;
  return [
    bindsEmergencies ? ", also for emergencies" : "",
    names.length > 0 ? `, with a permit for ${names.join(", ")}` : "",
    otherCount > 0 ? ` and ${formatCount(otherCount)} more` : "",
  ].join("");
}

export function describeConstraint(constraint) {
  const { type, cells, layers, limit, corridors } = constraint;
  const target = corridors
    ? (isChoice(constraint) ? `${constraint.at_least} of ` : "") + corridors.join(", ")
    : formatQuantity(countCells(cells), "cell") + (layers ? `, layers ${layers.join(", ")}` : "");
  return {
    capacity_cap: `Cap of ${formatQuantity(limit, "unit")} on ${target}`,
    noise_cap: `Noise cap of ${constraint.limit_db} dB on ${target}`,
    freeze: `Freeze of ${target}${describePermits(constraint)}`,
    corridor_closure: `Close ${target}`,
    corridor_access: `Keep open ${target}`,
  }[type];
}
