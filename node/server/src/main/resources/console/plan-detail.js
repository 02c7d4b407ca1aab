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
import { loadInto, replaceContent } from "./dom-update.js";
import { describeConstraint, formatQuantity, formatTime, formatWindow } from "./format.js";
import { createHyperedge } from "./hyperedge.js";
import { listCells } from "./map-data.js";
import {
  addClearance,
  createPlanBadge,
  describeReplacement,
  describeReview,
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
  element = createElement("div", { id: "plan-detail", class: "stack", tabindex: -1 });

  #context;
  #id;
  #versions = new PlanVersions();
  #loadExplanation = cacheResults(createExplanation);

  constructor(context, signal) {
    this.#context = context;
    repeatWhileVisible(() => this.refreshPlan(), signal);
  }

  /** `id` is undefined if no plan is selected. */
  selectPlan(id) {
    this.#id = id;
    this.element.classList.toggle("selected", Boolean(id));
    replaceContent(this.element, () => this.#createCards());
    if (id) {
      this.element.focus();
    }
  }

  refreshPlan() {
    return loadInto(this.element, () => this.#createCards());
  }

  async #createCards() {
    if (!this.#id) {
      return createCard("Verdict", createNote("Select a plan to see why it has its verdict."));
    }
    const { airspace, identity } = this.#context;
    const entry = await addClearance(await readEntry(this.#id));
    const title = ["State ", createPlanBadge(entry)];
    if (entry.status === "pending") {
      return createCard(title, createNote("The plan is saved, and has no verdict yet."));
    }
    const isExplainable = identity.mayReadAll || entry.operator === identity.operator;
    return [
      createCard(
        title,
        entry.replaced_by && createNotice(await describeReplacement(entry)),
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
      await createClosureCard(entry, this.#context, () => this.refreshPlan()),
      isExplainable && !isReview(entry) && (await this.#versions.createCard(entry)),
      createPlanCard(isExplainable ? entry : { ...entry, evidence: undefined }, airspace),
    ];
  }
}
