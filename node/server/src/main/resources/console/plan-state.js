// Whether a plan holds airspace, and the tables of plans that say so.

import { ignoreStatus, REDACTED_ID, readPlan } from "./api.js";
import {
  createBadge,
  createElement,
  createNote,
  createPlanLink,
  createTable,
  createUserText,
} from "./dom.js";
import { formatTime } from "./format.js";
import { readWithdrawal } from "./withdrawals.js";

/** A review is stored as an excluded cancellation with such a reference. */
const REVIEW_REFERENCE = /^(dismissed|revised as [0-9a-f]{48})( after [0-9a-f]{16})?$/;

/** The label and kind of an active flight's badge, by the `denial` of its clearance. */
const BADGE_BY_DENIAL = {
  closed: ["not cleared", "excluded"],
  unmerged_part: ["not cleared, unmerged part", "excluded"],
  take_off_passed: ["admitted, take-off passed", "started"],
  ended: ["admitted, ended", "inactive"],
  replaced: ["holds no airspace", "inactive"],
  unknown: ["clearance unknown", "quarantined"],
};

export function isReview({ conflict, reference }) {
  return Boolean(conflict?.target) && REVIEW_REFERENCE.test(reference);
}

export function isCancellation({ plan }) {
  return plan?.replaces?.length > 0 && !plan.reservations?.length && !plan.constraints?.length;
}

/** A replaced plan and a cancellation are admitted too, so the badge shows the plan's effect. */
export function createPlanBadge(entry) {
  const { status, active, denial } = entry;
  if (isReview(entry)) {
    return createBadge("review", "inactive");
  }
  if (status !== "admitted") {
    return createBadge(status);
  }
  const holdsAirspace = active && !isCancellation(entry);
  return createBadge(...(BADGE_BY_DENIAL[holdsAirspace ? denial : "replaced"] ?? ["admitted"]));
}

/**
 * Says who replaced the plan of `entry`, and why. Only the authority replaces another's plan.
 * `knownEntry` is the replacement, if the caller has read it with its `plan`.
 */
export async function describeReplacement(entry, knownEntry) {
  const id = entry.replaced_by;
  if (id === REDACTED_ID) {
    // Of another operator's plan one reads only the constraints, and never the replacement.
    return entry.plan && !entry.plan.reservations?.length
      ? "Replaced"
      : "Preempted by another operator's flight";
  }
  const readableEntry = knownEntry ?? (await readEntry(id).catch(ignoreStatus(403)));
  const replacement = readableEntry ?? (await readWithdrawal(id, entry).catch(() => undefined));
  if (!replacement) {
    return "Withdrawn by the authority";
  }
  const { operator, reference, plan = {}, filed_at: filedAt } = replacement;
  const ownAction = isCancellation(replacement) ? "Cancelled" : "Amended";
  return [
    `${operator === entry.operator ? ownAction : "Withdrawn"} by `,
    createUserText(operator),
    ` at ${formatTime(filedAt)}: `,
    createUserText(plan.constraints?.find(({ reason }) => reason)?.reason ?? reference),
    " ",
    readableEntry && createPlanLink(id),
  ];
}

export function describeReview({ reviewer, reviewed_at: reviewedAt, revision }) {
  return [
    revision ? "Revised by " : "Dismissed by ",
    createUserText(reviewer),
    ` at ${formatTime(reviewedAt)} `,
    revision && ["as ", createPlanLink(revision)],
  ];
}

/** Reads a plan, with its labels at the top level as in a listing. */
export async function readEntry(id) {
  const answer = await readPlan(id);
  return { ...answer, operator: answer.plan?.operator, reference: answer.plan?.reference };
}

/** Adds the `denial` and `closed` of an active flight's clearance to a result of `readEntry`. */
export async function addClearance(entry) {
  if (!entry.active || !entry.plan.reservations?.length) {
    return entry;
  }
  const { denial, closed } = await readPlan(entry.id, "/clearance").catch(() => ({
    denial: "unknown",
  }));
  return { ...entry, denial, closed };
}

/** Reads again those of `entries` that can still change: the active ones. */
export function refreshEntries(entries) {
  return Promise.all(
    entries.map((entry) => (entry.active ? readEntry(entry.id).then(addClearance) : entry)),
  );
}

/** Lists `entries`, with links to the console's page `page`. */
export async function createPlanTable(entries, page) {
  if (entries.length === 0) {
    return createNote("None.");
  }
  const entryById = new Map(entries.filter(({ plan }) => plan).map((entry) => [entry.id, entry]));
  const createRow = async (entry) => [
    createPlanLink(entry.id, page),
    createElement(
      "time",
      {},
      formatTime(entry.filed_at)
        .split(" ")
        .map((part) => [createElement("span", {}, part), " "]),
    ),
    createUserText(entry.operator),
    [
      createUserText(entry.reference),
      [entry.plan?.aircraft_id, entry.plan?.contact].map(
        (text) => text && createNote(createUserText(text)),
      ),
    ],
    [
      createPlanBadge(entry),
      entry.active && isCancellation(entry) && createNote("A cancellation"),
      entry.denial === "take_off_passed" && createNote("May continue only if airborne"),
      entry.replaced_by &&
        createNote(await describeReplacement(entry, entryById.get(entry.replaced_by))),
      entry.review && createNote(describeReview(entry.review)),
    ],
  ];
  return createTable(
    ["Plan", "Filed (UTC)", "Operator", "Reference", "State"],
    await Promise.all(entries.map(createRow)),
    entries.map(({ id }) => id),
  );
}
