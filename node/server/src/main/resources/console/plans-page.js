import { createCursor, ignoreStatus, readListing, readPlan } from "./api.js";
import { cacheResults } from "./cache.js";
import { getServiceMillis } from "./clock.js";
import {
  createButton,
  createCard,
  createElement,
  createField,
  createForm,
  createNote,
  formatPageUrl,
} from "./dom.js";
import { loadInto, replaceContent } from "./dom-update.js";
import { formatCount, formatTime } from "./format.js";
import { PlanDetail } from "./plan-detail.js";
import { createPlanTable, isReview, refreshEntries } from "./plan-state.js";
import { repeatWhileVisible } from "./polling.js";
import { listRecentPlans } from "./recent-plans.js";

const RECENT_PLAN_COUNT = 15;
const RECENT_EXCLUSION_COUNT = 5;
const SCANNED_EXCLUSION_COUNT = 150;
const MAX_RESULT_COUNT = 50;
const SCANNED_PLAN_COUNT = 5000;
const ID_PATTERN = /^[0-9a-f]{48}$/i;

async function listRecentSections() {
  const note = `As of ${formatTime(getServiceMillis())} UTC. Their states stay current.`;
  const [excluded, all] = await Promise.all([
    listRecentPlans(SCANNED_EXCLUSION_COUNT, { status: "excluded" }),
    listRecentPlans(RECENT_PLAN_COUNT),
  ]);
  return [
    { title: "Recent plans", entries: all, note },
    {
      title: "Recently excluded",
      entries: excluded.filter((entry) => !isReview(entry)).slice(0, RECENT_EXCLUSION_COUNT),
    },
  ];
}

async function listSections(search, listedEntries) {
  const { text, operator } = search;
  if (!text && !operator) {
    return listRecentSections();
  }
  const entries =
    !text && (await listRecentPlans(MAX_RESULT_COUNT, { operator }).catch(ignoreStatus(403)));
  return entries?.length > 0
    ? [{ title: "The operator's newest plans", entries }]
    : searchPlans(search, listedEntries);
}

/** Returns the plans with exactly these labels, newest first. The newest have their `plan`. */
async function listLabeledPlans(operator, reference) {
  const query = { operator, reference };
  const { plans } = await readListing("/v1/plans", { query });
  const olderEntries = plans.slice(0, -MAX_RESULT_COUNT);
  const after =
    olderEntries.length > 0 ? await createCursor(olderEntries.at(-1).position) : undefined;
  const newest = await readListing("/v1/plans", { query: { ...query, after, include: "plan" } });
  return [...olderEntries, ...newest.plans].reverse();
}

/** Removes case, accents and repeated spaces. Upper case has one sigma, unlike lower case. */
function foldText(text) {
  return text
    .toUpperCase()
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "")
    .replace(/\s+/g, " ");
}

/** Tries the node's index of exact labels, then `listedEntries` by id, then the newest plans. */
async function searchPlans({ text, operator }, listedEntries) {
  const idSuffix = text.toLowerCase().match(/^[….]*([0-9a-f]{8,})$/)?.[1];
  const hasId = ({ id }) => idSuffix !== undefined && id.endsWith(idSuffix);
  const exact =
    operator && text && (await listLabeledPlans(operator, text).catch(ignoreStatus(403)));
  let entries = exact?.length > 0 ? exact : listedEntries.filter(hasId);
  let note;
  if (entries.length === 0) {
    const scanned = await listRecentPlans(SCANNED_PLAN_COUNT);
    const containsText = (label, part) => foldText(label).includes(foldText(part));
    entries = scanned.filter(
      (entry) =>
        hasId(entry) ||
        (containsText(entry.reference, text) && containsText(entry.operator, operator)),
    );
    if (scanned.length === SCANNED_PLAN_COUNT) {
      note = `Among the newest ${formatCount(SCANNED_PLAN_COUNT)} plans. For an older one give its full id, or its exact operator and reference.`;
    }
  }
  if (entries.length > MAX_RESULT_COUNT) {
    note = `${MAX_RESULT_COUNT} of ${formatCount(entries.length)} matches, the active and newest first. ${note ?? ""}`;
    entries = entries.toSorted((first, second) => Boolean(second.active) - Boolean(first.active));
  }
  return [{ title: "Search result", entries: entries.slice(0, MAX_RESULT_COUNT), note }];
}

async function createSection({ title, entries, note }) {
  return createCard(
    title,
    note && createNote(note),
    await createPlanTable(await refreshEntries(entries)),
  );
}

export class PlansPage {
  element;

  #detail;
  #selectedId;
  /** The `text` and `operator` of the search, or no field for the recent plans. */
  #search;
  #listedEntryById = new Map();
  #textInput = createElement("input", { id: "search-text" });
  #operatorInput = createElement("input", { id: "operator", placeholder: "any" });
  #list = createElement("div", { id: "plan-list", class: "stack" });

  /** A refresh keeps the rows, which would otherwise move faster than one can select them. */
  #loadSections = cacheResults(async (search) => {
    const sections = await listSections(search, [...this.#listedEntryById.values()]);
    for (const entry of sections.flatMap(({ entries }) => entries)) {
      this.#listedEntryById.set(entry.id, entry);
    }
    return sections;
  });

  constructor(context, signal) {
    this.#detail = new PlanDetail(context, signal);
    this.#operatorInput.value = context.identity.mayReadAll ? "" : context.identity.operator;
    const form = createForm(
      () => this.#submitSearch(),
      createField("Id or reference", this.#textInput),
      createField("Operator", this.#operatorInput),
      createElement("button", {}, "Search"),
      createButton("Show newest", () => this.#showList({}), { id: "show-newest" }),
    );
    this.element = createElement(
      "div",
      { class: "columns" },
      createElement("div", { class: "stack" }, createCard("Find a plan", form), this.#list),
      this.#detail.element,
    );
    repeatWhileVisible(
      () => this.#list.ariaBusy || loadInto(this.#list, () => this.#createList()),
      signal,
    );
  }

  showParameters({ id, text = "", operator = "" }) {
    this.#selectedId = id;
    this.#detail.selectPlan(id);
    if ((text || operator) && (text !== this.#search?.text || operator !== this.#search.operator)) {
      this.#operatorInput.value = operator;
      this.#showList({ text, operator });
    } else if (this.#search) {
      this.#saveUrl();
    } else {
      this.#showList({});
    }
  }

  /** A reference can look like an id. */
  async #submitSearch() {
    const text = this.#textInput.value.trim();
    const isId =
      ID_PATTERN.test(text) &&
      (await readPlan(text.toLowerCase()).then(
        () => true,
        (error) => error.status !== 404,
      ));
    if (isId) {
      location.hash = formatPageUrl("plans", { id: text.toLowerCase() });
    } else {
      this.#showList({ text, operator: this.#operatorInput.value.trim() });
    }
  }

  #showList(search) {
    this.#search = search;
    this.#textInput.value = search.text ?? "";
    this.#saveUrl();
    replaceContent(this.#list, () => this.#createList());
  }

  #saveUrl() {
    history.replaceState(
      history.state,
      "",
      formatPageUrl("plans", { id: this.#selectedId, ...this.#search }),
    );
  }

  async #createList() {
    const search = this.#search;
    const sections = await this.#loadSections(search);
    if (sections[0].entries.length === 0 && search === this.#search) {
      // A copy is not in the cache, so the next refresh searches again.
      this.#search = { ...search };
    }
    return Promise.all(sections.map(createSection));
  }
}
