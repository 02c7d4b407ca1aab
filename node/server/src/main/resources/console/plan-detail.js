// One plan, its current state, and why it has its verdict.

import { ignoreStatus, readPlan } from "./api.js";
import { cacheResults } from "./cache.js";
import { convertCell, countCells } from "./cells.js";
import { getServiceMillis } from "./clock.js";
import { createClosureCard } from "./closure-detail.js";
import {
  createCard,
  createDefinitions,
  createElement,
  createErrorMessage,
  createMapLink,
  createNote,
  createNotice,
  createPlanLink,
  createTable,
  createUserText,
} from "./dom.js";
import { clearContent, loadInto } from "./dom-update.js";
import { describeConstraint, formatQuantity, formatTime, formatWindow } from "./format.js";
import { createHyperedge } from "./hyperedge.js";
import { listCells } from "./map-data.js";
import {
  addClearance,
  createPlanBadge,
  describeReplacement,
  describeReview,
  isCancellation,
  isReview,
  readEntry,
} from "./plan-state.js";
import { PlanVersions } from "./plan-versions.js";
import { repeatWhileVisible } from "./polling.js";

const MAX_LISTED_PART_COUNT = 30;
const DESCRIPTION_BY_PATH = {
  certified: "as independent of all concurrent plans",
  guarded: "as admissible whatever the verdicts of concurrent plans",
  doomed: "without waiting for concurrent plans, which could not change the verdict",
  residue: "in order with the plans that it conflicts with",
};

function createPlanLinks(ids = []) {
  return ids.length > 0 && ids.map((id) => [createPlanLink(id), " "]);
}

export function describeConflict({ rule, network, cell, layer, slot_start: slot, target, core }) {
  return createDefinitions([
    ["Rule", rule.replace("_", " ")],
    ["Network", network && createUserText(network)],
    ["Cell", cell && createMapLink(cell, cell, slot)],
    ["Layer", layer],
    ["Slot", slot && `${formatTime(slot)} UTC`],
    ["Target", target && createPlanLink(target)],
    ["Other plans", createPlanLinks(core)],
  ]);
}

function describeClosures({ closed, denial }) {
  const ids = [...new Set(closed.map(({ plan }) => plan))];
  return createNotice(
    denial === "closed"
      ? "Do not take off: the airspace is closed by "
      : "This flight may cross airspace that is closed by ",
    createPlanLinks(ids),
  );
}

function createPartTable({ reservations = [], constraints = [] }, airspace) {
  const createRow = (description, part) => {
    const isOngoing =
      Date.parse(part.start) < getServiceMillis() && !(Date.parse(part.end) < getServiceMillis());
    const [cell] = listCells(part, airspace);
    return [
      [description, part.reason && createNote(createUserText(part.reason))],
      createMapLink(
        formatWindow(part),
        cell && convertCell(cell),
        isOngoing ? undefined : part.start,
      ),
    ];
  };
  const rows = [
    ...constraints.map((constraint) => createRow(describeConstraint(constraint), constraint)),
    ...reservations.map((part) =>
      createRow(
        `Reserve ${formatQuantity(countCells(part.cells), "cell")}, layers ${part.layers.join(", ")}`,
        part,
      ),
    ),
  ];
  return [
    rows.length > 0 && createTable(["Request", "Window"], rows.slice(0, MAX_LISTED_PART_COUNT)),
    rows.length > MAX_LISTED_PART_COUNT &&
      createNote(`The JSON has ${rows.length - MAX_LISTED_PART_COUNT} more.`),
  ];
}

/** The details of a quarantine say that the plan awaits a review. */
async function createExplanation(_key, { id, review }) {
  const explanation = await readPlan(id, "/explanation");
  const { status, summary, details, conflict } = explanation;
  return createElement(
    "div",
    {},
    createElement("p", { id: "explanation" }, summary),
    conflict && [await createHyperedge(explanation), describeConflict(conflict)],
    status === "quarantined" &&
      (await readPlan(id, "/order").then(
        ({ order }) => describeConflict(order.hyperedge),
        createErrorMessage,
      )),
    !review && createElement("p", { class: "note details" }, details.join("\n")),
  );
}

function describeTargets(entry) {
  if (isReview(entry)) {
    return "Reviews";
  }
  return entry.status === "admitted" ? "Replaces" : "Did not replace";
}

/** A plan that is not admitted replaces nothing. */
async function describeActiveTargets({ status, plan: { replaces = [] } }) {
  const ids = status === "admitted" ? [] : replaces.slice(0, MAX_LISTED_PART_COUNT);
  const targets = await Promise.all(ids.map((id) => readPlan(id).catch(() => undefined)));
  const activeIds = targets.filter((target) => target?.active).map(({ id }) => id);
  return (
    activeIds.length > 0 &&
    createNotice("This plan changed nothing. Still active: ", createPlanLinks(activeIds))
  );
}

function createPlanCard(entry, airspace) {
  const { id, plan } = entry;
  return createCard(
    "Plan",
    createDefinitions([
      ["Id", createElement("code", {}, id)],
      ["Operator", createUserText(plan.operator)],
      ["Reference", createUserText(plan.reference)],
      ["Aircraft", plan.aircraft_id && createUserText(plan.aircraft_id)],
      ["Contact", plan.contact && createUserText(plan.contact)],
      ["Filed", `${formatTime(entry.filed_at)} UTC`],
      ["Decided at", entry.decided_at && `${formatTime(entry.decided_at)} UTC`],
      ["Decided", DESCRIPTION_BY_PATH[entry.evidence?.path]],
      [describeTargets(entry), createPlanLinks(plan.replaces)],
      ["Active amendment", entry.current && createPlanLink(entry.current)],
    ]),
    createPartTable(plan, airspace),
    createElement(
      "details",
      {},
      createElement("summary", {}, "JSON"),
      createElement("pre", {}, JSON.stringify(plan, null, 2)),
    ),
  );
}

/** Shows the selected plan, and keeps its state current until `signal` aborts. */
export class PlanDetail {
  element;

  #context;
  #id;
  #flightPageCount = 1;
  #versions = new PlanVersions();
  #loadExplanation = cacheResults(createExplanation);
  #cardList = createElement("div", { class: "stack" });
  /** It loads separately, because a long chain of versions can take many reads. */
  #versionList = createElement("div", { id: "plan-versions" });

  constructor(context, signal) {
    this.#context = context;
    this.element = createElement(
      "div",
      { id: "plan-detail", class: "stack", tabindex: -1 },
      this.#cardList,
      this.#versionList,
    );
    repeatWhileVisible(() => this.#cardList.ariaBusy || this.refreshPlan(), signal);
  }

  /** `id` is undefined if no plan is selected. */
  selectPlan(id) {
    this.#id = id;
    this.#flightPageCount = 1;
    this.element.classList.toggle("selected", Boolean(id));
    clearContent(this.#cardList);
    clearContent(this.#versionList);
    this.refreshPlan();
    if (id) {
      this.element.focus();
    }
  }

  refreshPlan() {
    const entryRead = Promise.resolve(this.#id && readEntry(this.#id).then(addClearance));
    if (!this.#versionList.ariaBusy) {
      // The cards show the error of a failed read.
      loadInto(this.#versionList, () =>
        entryRead.then(
          (entry) => this.#createVersionCard(entry),
          () => false,
        ),
      );
    }
    return loadInto(this.#cardList, async () => this.#createCards(await entryRead));
  }

  #mayExplain({ operator }) {
    const { identity } = this.#context;
    return identity.mayReadAll || operator === identity.operator;
  }

  #createVersionCard(entry) {
    return (
      entry?.original_id !== undefined &&
      this.#mayExplain(entry) &&
      !isReview(entry) &&
      this.#versions.createCard(entry)
    );
  }

  async #createCards(entry) {
    if (!entry) {
      return createCard("Verdict", createNote("Select a plan to see why it has its verdict."));
    }
    const { airspace } = this.#context;
    const title = ["State ", createPlanBadge(entry)];
    if (entry.status === "pending") {
      return createCard(title, createNote("The plan is saved, and has no verdict yet."));
    }
    const isExplainable = this.#mayExplain(entry);
    const paging = {
      pageCount: this.#flightPageCount,
      onLoadMore: () => {
        this.#flightPageCount++;
        this.refreshPlan();
      },
    };
    return [
      createCard(
        title,
        entry.replaced_by && createNotice(await describeReplacement(entry)),
        entry.active &&
          isCancellation(entry) &&
          createNotice("This is a cancellation of ", createPlanLinks(entry.plan.replaces)),
        entry.denial === "take_off_passed" &&
          createNotice(
            "An aircraft in the air may continue. One on the ground must not take off until the flight is delayed.",
          ),
        await describeActiveTargets(entry),
        entry.closed?.length > 0 && describeClosures(entry),
        entry.review && createNotice(describeReview(entry.review)),
        isExplainable &&
          !isReview(entry) &&
          (
            await this.#loadExplanation(entry.id + Boolean(entry.review), entry).catch(
              ignoreStatus(403),
            )
          )?.cloneNode(true),
      ),
      await createClosureCard(entry, this.#context, () => this.refreshPlan(), paging),
      createPlanCard(isExplainable ? entry : { ...entry, evidence: undefined }, airspace),
    ];
  }
}
