// One closure that the user has asked for: its attempts, and its present state.

import { callApi, postChange } from "./api.js";
import { getServiceMillis, synchronizeClock } from "./clock.js";
import { createElement, createErrorMessage, createPageLink } from "./dom.js";
import { formatWindow } from "./format.js";

/** These answers to a repeated plan mean that it is too old to be filed. */
const EXPIRY_STATUSES = [400, 410];

function hasEnded({ end }) {
  return Date.parse(end) <= getServiceMillis();
}

function getStartMillis({ constraints }) {
  return Date.parse(constraints?.[0]?.start);
}

function describeEntry({ id, status, active, plan }, { place, startMillis }) {
  const [freeze] = plan.constraints;
  const createLine = (state, linkLabel) =>
    createElement(
      "p",
      {},
      createElement("strong", {}, `${state}: `),
      `${place}, ${formatWindow(freeze)}. `,
      createPageLink(linkLabel, "plans", { id }),
    );
  if (!active) {
    return createLine(status === "admitted" ? "Withdrawn" : `Not closed, ${status}`, "Details");
  }
  if (hasEnded(freeze)) {
    return createLine("Ended", "Details");
  }
  const state = startMillis > getServiceMillis() ? "Closes later" : "Closed";
  return createLine(state, "See the flights inside, or reopen");
}

export class ClosureFiling {
  #request;
  /** The latest plan that is or may be saved. */
  #plan;
  /** The start of each plan that this form has sent, which tells it from others' plans. */
  #sentStarts = new Set();
  /** The decided plans of this form with the reference of that plan. */
  #entries = [];
  #isSending = false;
  #sendError;
  #readError;

  /**
   * `request` has the `operator`, the `place` as text, and a `freeze` without times. Without
   * `startMillis` the closure starts now, and without `minutes` it has no end.
   */
  constructor(request) {
    this.#request = request;
  }

  /** Closes the area. A further call leaves one closure, whose minutes count from that call. */
  async submitClosure() {
    this.#isSending = true;
    this.#sendError = undefined;
    try {
      await this.#fileClosure();
    } catch (error) {
      this.#sendError = error;
      throw error;
    } finally {
      this.#isSending = false;
    }
  }

  async #fileClosure() {
    const { operator, freeze, startMillis, minutes } = this.#request;
    const earlier = await this.#repeatPlan();
    const needsLaterEnd = startMillis === undefined && minutes > 0;
    if (earlier?.status === "pending" || (earlier?.active && !needsLaterEnd)) {
      return;
    }
    const nowMillis = await synchronizeClock();
    const firstMillis = startMillis ?? nowMillis;
    const times = {
      start: new Date(firstMillis).toISOString(),
      end: minutes ? new Date(firstMillis + minutes * 60_000).toISOString() : undefined,
    };
    if (hasEnded(times)) {
      throw new Error(`Not sent: ${formatWindow(times)} is over.`);
    }
    // A new reference keeps the plan distinct from an equal closure that was reopened.
    const lineage = earlier?.active
      ? { reference: this.#plan.reference, replaces: [earlier.id] }
      : { reference: `closure ${new Date(nowMillis).toISOString()}` };
    await this.#sendPlan({ operator, ...lineage, constraints: [{ ...freeze, ...times }] });
  }

  /** Returns the verdict of the previous attempt, unless that can no longer close the area. */
  async #repeatPlan() {
    if (!this.#plan || hasEnded(this.#plan.constraints[0])) {
      return undefined;
    }
    return this.#sendPlan(this.#plan).catch((error) => {
      if (!EXPIRY_STATUSES.includes(error.status)) {
        throw new Error(`The earlier attempt may be in force. This attempt: ${error.message}`);
      }
    });
  }

  async #sendPlan(plan) {
    this.#sentStarts.add(getStartMillis(plan));
    const answer = await postChange("/v1/plans", plan).catch((error) => {
      if (error.isOutcomeUnknown) {
        this.#plan = plan;
      }
      throw error;
    });
    this.#plan = plan;
    this.#entries = answer.status === "pending" ? [] : [{ ...answer, plan }];
    this.#readError = undefined;
    return answer;
  }

  /** Finds out whether an unanswered attempt took effect, or the closure was withdrawn. */
  async refreshState() {
    const plan = this.#plan;
    if (!plan) {
      return;
    }
    const query = { operator: plan.operator, reference: plan.reference, include: "plan" };
    const { plans = [], error } = await callApi("/v1/plans", { query }).catch((error) => ({
      error,
    }));
    if (plan === this.#plan && !this.#isSending) {
      // Another client's replacement may keep the reference and the start, but comes later.
      const unmatchedStarts = new Set(this.#sentStarts);
      this.#entries = plans.filter((entry) => unmatchedStarts.delete(getStartMillis(entry.plan)));
      this.#readError = error;
      const isDecided = plans.some((entry) => getStartMillis(entry.plan) === getStartMillis(plan));
      if (isDecided && this.#sendError?.isOutcomeUnknown) {
        this.#sendError = undefined;
      }
    }
  }

  describeState() {
    const { place } = this.#request;
    if (this.#isSending) {
      return createElement("p", {}, `Saving, not yet confirmed: ${place}.`);
    }
    const entry = this.#entries.find(({ active }) => active) ?? this.#entries.at(-1);
    const error = this.#sendError ?? this.#readError;
    return [
      entry
        ? describeEntry(entry, this.#request)
        : createElement("p", {}, `${this.#plan ? "Not confirmed" : "Not closed"}: ${place}.`),
      error && createErrorMessage(error),
    ];
  }
}
