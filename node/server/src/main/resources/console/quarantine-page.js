// The plans that were not proved safe, and their reviews.

import { readListing } from "./api.js";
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

/** Returns the ids in the queue above the position `after`, and none without it. */
async function listOpenIds(after) {
  const query = { after, limit: SCANNED_PLAN_COUNT };
  return after ? (await readListing("/v1/quarantine", { query })).plans.map(({ id }) => id) : [];
}

export class QuarantinePage {
  element;

  #identity;
  #detail;
  #selectedId;
  #pageCount = 1;
  /** The newest and the reviewed quarantined plans, and each plan that the queue has shown. */
  #entryById;
  #openList = createElement("div");
  #reviewedList = createElement("div");
  #form = createElement("div", { id: "review-form" });
  #outcome = createElement("div", { id: "revision-outcome", class: "card", "aria-live": "polite" });

  constructor(context, signal) {
    this.#identity = context.identity;
    this.#detail = new PlanDetail(context, signal);
    this.element = createElement(
      "div",
      { class: "columns" },
      createElement(
        "div",
        { id: "queue", class: "stack" },
        createCard("Waiting for review", this.#openList),
        createCard("Recently reviewed", this.#reviewedList),
      ),
      createElement("div", { class: "stack" }, this.#detail.element, this.#form, this.#outcome),
    );
    this.#refreshPage();
    repeatWhileVisible(() => this.#openList.ariaBusy || this.#refreshPage(), signal);
  }

  showParameters({ id }) {
    this.#selectedId = id;
    this.#detail.selectPlan(id);
    clearContent(this.#outcome);
    replaceContent(this.#form, () => this.#createForm());
  }

  #refreshPage() {
    const queueRead = readListing(
      "/v1/quarantine",
      { query: { limit: PAGE_SIZE } },
      this.#pageCount,
    );
    if (!this.#reviewedList.ariaBusy) {
      loadInto(this.#reviewedList, async () =>
        createPlanTable(await this.#listReviewed(await queueRead), "quarantine"),
      );
    }
    return Promise.all([
      loadInto(this.#openList, async () => this.#createQueue(await queueRead)),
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

  /** Returns the known plans that have a review, the latest first, given the queue's first pages. */
  async #listReviewed({ plans: openEntries, next_after: queueEnd }) {
    const openIds = new Set(openEntries.map(({ id }) => id));
    if (!this.#entryById) {
      const recentEntries = await listRecentPlans(SCANNED_PLAN_COUNT, { status: "quarantined" });
      const laterOpenIds = new Set(await listOpenIds(queueEnd));
      const entries = recentEntries.filter(
        ({ id }, index) => index < RECENT_REVIEW_COUNT || !laterOpenIds.has(id),
      );
      this.#entryById = new Map(entries.map((entry) => [entry.id, entry]));
    }
    for (const entry of openEntries) {
      this.#entryById.set(entry.id, entry);
    }
    // A listing has no reviews, and the oldest plan can have the latest one.
    const unreadIds = [...this.#entryById.values()]
      .filter(({ id, review }) => !review && !openIds.has(id))
      .map(({ id }) => id);
    while (unreadIds.length > 0) {
      for (const entry of await Promise.all(unreadIds.splice(0, PAGE_SIZE).map(readEntry))) {
        this.#entryById.set(entry.id, entry);
      }
    }
    const getReviewMillis = ({ review }) => Date.parse(review.reviewed_at);
    return [...this.#entryById.values()]
      .filter(({ review }) => review)
      .sort((first, second) => getReviewMillis(second) - getReviewMillis(first))
      .slice(0, RECENT_REVIEW_COUNT);
  }

  async #createQueue({ plans, next_after: queueEnd }) {
    const loadMore = () => {
      this.#pageCount++;
      this.#refreshPage();
    };
    return [
      createNote(
        "These plans were not proved safe, and hold no airspace.",
        !this.#identity.mayReadAll && " You see only your own.",
      ),
      await createPlanTable(plans, "quarantine"),
      queueEnd && createButton("Load more", loadMore),
    ];
  }
}
