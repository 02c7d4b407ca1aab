// The plans that were not proved safe, and their reviews.

import { callApi } from "./api.js";
import { createButton, createCard, createElement, createNote } from "./dom.js";
import { clearContent, loadInto, replaceContent } from "./dom-update.js";
import { PlanDetail } from "./plan-detail.js";
import { createPlanTable, readEntry } from "./plan-state.js";
import { repeatWhileVisible } from "./polling.js";
import { listRecentPlans } from "./recent-plans.js";
import { createReviewForm, needsReview } from "./review-form.js";

const PAGE_SIZE = 100;
const RECENT_REVIEW_COUNT = 20;
const SCANNED_PLAN_COUNT = 5000;

/** Returns the ids in the queue above the position `start`, and none without it. */
async function listOpenIds(start) {
  const ids = new Set();
  for (let after = start; after; ) {
    const page = await callApi("/v1/quarantine", { query: { after, limit: SCANNED_PLAN_COUNT } });
    for (const { id } of page.plans) {
      ids.add(id);
    }
    after = page.next_after;
  }
  return ids;
}

export class QuarantinePage {
  element;

  #identity;
  #detail;
  #selectedId;
  #pageCount = 1;
  /** The newest and the reviewed quarantined plans, and each plan that the queue has shown. */
  #entryById;
  #queue = createElement("div", { id: "queue", class: "stack" });
  #form = createElement("div", { id: "review-form" });
  #outcome = createElement("div", { id: "revision-outcome", class: "card", "aria-live": "polite" });

  constructor(context, signal) {
    this.#identity = context.identity;
    this.#detail = new PlanDetail(context, signal);
    this.element = createElement(
      "div",
      { class: "columns" },
      this.#queue,
      createElement("div", { class: "stack" }, this.#detail.element, this.#form, this.#outcome),
    );
    this.#refreshPage();
    repeatWhileVisible(() => this.#queue.ariaBusy || this.#refreshPage(), signal);
  }

  showParameters({ id }) {
    this.#selectedId = id;
    this.#detail.selectPlan(id);
    clearContent(this.#outcome);
    replaceContent(this.#form, () => this.#createForm());
  }

  #refreshPage() {
    return Promise.all([
      loadInto(this.#queue, () => this.#createQueue()),
      loadInto(this.#form, () => this.#createForm()),
    ]);
  }

  async #createForm() {
    const entry = this.#selectedId && (await readEntry(this.#selectedId));
    const onReview = () => {
      this.#refreshPage();
      this.#detail.refreshPlan();
    };
    return (
      entry &&
      (this.#identity.isAuthority ||
        (this.#identity.mayConstrain && entry.operator === this.#identity.operator)) &&
      (await needsReview(entry)) &&
      createReviewForm(entry, this.#outcome, onReview)
    );
  }

  /** Returns the known plans that have a review, the latest first. `queueEnd` is the `next_after` of `openEntries`. */
  async #listReviewed(openEntries, queueEnd) {
    const openIds = new Set(openEntries.map(({ id }) => id));
    if (!this.#entryById) {
      const recentEntries = await listRecentPlans(SCANNED_PLAN_COUNT, { status: "quarantined" });
      const laterOpenIds = await listOpenIds(queueEnd);
      const reviewedEntries = recentEntries
        .filter(({ id }) => !openIds.has(id) && !laterOpenIds.has(id))
        .slice(0, PAGE_SIZE);
      const entries = [...recentEntries.slice(0, RECENT_REVIEW_COUNT), ...reviewedEntries];
      this.#entryById = new Map(entries.map((entry) => [entry.id, entry]));
    }
    const changedEntries = await Promise.all(
      [...this.#entryById.values()]
        .filter(({ id, review }) => !review && !openIds.has(id))
        .map(({ id }) => readEntry(id)),
    );
    for (const entry of [...openEntries, ...changedEntries]) {
      this.#entryById.set(entry.id, entry);
    }
    const getReviewMillis = ({ review }) => Date.parse(review.reviewed_at);
    return [...this.#entryById.values()]
      .filter(({ review }) => review)
      .sort((first, second) => getReviewMillis(second) - getReviewMillis(first))
      .slice(0, RECENT_REVIEW_COUNT);
  }

  async #createQueue() {
    const openEntries = [];
    let after;
    for (let index = 0; index < this.#pageCount && (index === 0 || after); index++) {
      const page = await callApi("/v1/quarantine", { query: { after, limit: PAGE_SIZE } });
      openEntries.push(...page.plans);
      after = page.next_after;
    }
    const loadMore = () => {
      this.#pageCount++;
      this.#refreshPage();
    };
    return [
      createCard(
        "Waiting for review",
        createNote(
          "These plans were not proved safe, and hold no airspace.",
          !this.#identity.mayReadAll && " You see only your own.",
        ),
        await createPlanTable(openEntries, "quarantine"),
        after && createButton("Load more", loadMore),
      ),
      createCard(
        "Recently reviewed",
        await createPlanTable(await this.#listReviewed(openEntries, after), "quarantine"),
      ),
    ];
  }
}
