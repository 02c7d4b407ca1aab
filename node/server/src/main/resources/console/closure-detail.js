// The flights inside a plan's closures, and the button that reopens them.

import { callApi } from "./api.js";
import { postChange } from "./changes.js";
import { getServiceMillis } from "./clock.js";
import { alignWindow, listClosuresInside, listFlightsInside } from "./closures.js";
import {
  createButton,
  createCard,
  createErrorMessage,
  createNote,
  createNotice,
  createPlanLink,
} from "./dom.js";
import { formatQuantity, formatWindow } from "./format.js";
import { isClosure } from "./map-data.js";
import { addClearance, createPlanTable } from "./plan-state.js";

const MAX_OTHER_CLOSURE_COUNT = 20;

function hasBegun({ start }) {
  return Date.parse(start) <= getServiceMillis();
}

function hasEnded({ end }) {
  return Date.parse(end) <= getServiceMillis();
}

/** Returns what closes a part of the area of `closures` from now on, other than the plans `ownIds`. */
async function listOtherClosures(ownIds, closures, airspace) {
  const window = alignWindow({ start: getServiceMillis() }, airspace);
  const lists = await Promise.all(
    closures.map(({ cells, layers }) => listClosuresInside({ cells, layers, ...window }, airspace)),
  );
  const others = lists.flat().filter(({ id }) => !ownIds.includes(id));
  return [...new Map(others.map((other) => [other.id + formatWindow(other), other])).values()].sort(
    (first, second) => hasBegun(second) - hasBegun(first),
  );
}

async function describeOtherClosures(entry, closures, airspace) {
  const isInForce =
    entry.active && closures.some((closure) => hasBegun(closure) && !hasEnded(closure));
  const describeState = (other) => {
    if (!hasBegun(other)) {
      return "will be closed";
    }
    if (other.schedule) {
      return "is closed in weekly periods";
    }
    return isInForce ? "is also closed" : "stays closed";
  };
  const others = await listOtherClosures([entry.id], closures, airspace);
  const notices = others
    .slice(0, MAX_OTHER_CLOSURE_COUNT)
    .map((other) =>
      createNotice(
        `All or part of the area ${describeState(other)} by `,
        createPlanLink(other.id),
        `, ${formatWindow(other)}.`,
      ),
    );
  return (
    others.length > 0 && [
      notices,
      others.length > notices.length &&
        createNote(`There are ${others.length - notices.length} more.`),
    ]
  );
}

async function createFlightList(entry, closures, airspace, { pageCount, onLoadMore }) {
  const hasPermit = ({ operator }) =>
    closures.some((closure) => closure.exempt_operators?.includes(operator));
  const mayPassClosure = ({ id, plan }) =>
    hasPermit(plan) ||
    plan.emergency ||
    plan.exit ||
    id === entry.id ||
    id === entry.plan.contingency_for;
  const currentSlot = alignWindow({ start: getServiceMillis() }, airspace);
  const pages = await Promise.all(
    closures.map(async (closure) => {
      const area = { ...closure, start: (hasBegun(closure) ? currentSlot : closure).start };
      const page = await listFlightsInside(area, pageCount, airspace);
      const denial = closure.schedule ? "unknown" : "closed";
      const flights = page.plans.map((flight) =>
        mayPassClosure(flight) ? addClearance(flight) : { ...flight, denial },
      );
      return { ...page, plans: await Promise.all(flights) };
    }),
  );
  const flightById = new Map(pages.flatMap(({ plans }) => plans.map((plan) => [plan.id, plan])));
  const hasMore = pages.some((page) => page.next_after);
  return [
    createNote(
      hasMore && "At least ",
      `${formatQuantity(flightById.size, "active flight")} from now on. A closure withdraws no flight.`,
      closures.some(({ schedule }) => schedule) && " The list ignores the weekly schedule.",
    ),
    flightById.size > 0 && (await createPlanTable([...flightById.values()])),
    hasMore && createButton("Load more", onLoadMore, { id: "more-flights", "data-key": "more" }),
  ];
}

async function reopenArea({ id, plan }, closures, { airspace, identity }) {
  const effects = `${formatQuantity(plan.constraints.length, "constraint")} and ${formatQuantity(plan.reservations?.length ?? 0, "reservation")}`;
  if (confirm(`Withdraw this plan, with its ${effects}?`)) {
    const { plans: replaces } = await callApi(`/v1/closures/${id}`);
    const isOnlyClosure = await listOtherClosures(replaces, closures, airspace).then(
      (others) => !others.some(hasBegun),
      () => false,
    );
    const reference = isOnlyClosure ? "reopened" : "closure withdrawn";
    const { status } = await postChange(`reopen ${id}`, "/v1/plans", {
      operator: identity.operator,
      reference,
      replaces,
    });
    if (status === "pending") {
      throw new Error("The withdrawal is saved, and has no verdict yet.");
    }
    if (status !== "admitted") {
      throw new Error(`The withdrawal is ${status}, expected admitted.`);
    }
  }
}

/**
 * Returns false unless the plan of `entry` has a freeze or a cap of 0. `paging` has the flight
 * list's `pageCount` and `onLoadMore`.
 */
export async function createClosureCard(entry, context, onChange, paging) {
  const { airspace, identity } = context;
  const closures = (entry.plan.constraints ?? [])
    .filter(isClosure)
    .map((closure) => ({ ...closure, ...alignWindow(closure, airspace) }));
  if (closures.length === 0) {
    return false;
  }
  const otherClosures = await describeOtherClosures(entry, closures, airspace).catch(
    createErrorMessage,
  );
  if (!entry.active) {
    return otherClosures && createCard("Other closures", otherClosures);
  }
  if (closures.every(hasEnded)) {
    return createCard("Closure", createNotice("This closure has ended."), otherClosures);
  }
  const mayReopen =
    identity.isAuthority || (identity.mayConstrain && entry.operator === identity.operator);
  const onReopen = () =>
    reopenArea(entry, closures, context)
      .catch((error) => alert(error.message))
      .then(onChange);
  return createCard(
    identity.mayReadAll ? "Flights inside the closure" : "Your flights inside the closure",
    otherClosures,
    mayReopen && createButton("Reopen the area", onReopen, { id: "reopen", "data-key": entry.id }),
    await createFlightList(entry, closures, airspace, paging).catch(createErrorMessage),
  );
}
