// One closure that the user has asked for: its attempts, and its present state.

import { callApi, readPlan } from "./api.js";
import { postChange } from "./changes.js";
import { getServiceMillis, synchronizeClock } from "./clock.js";
import { createElement, createErrorMessage, createPageLink } from "./dom.js";
import { formatWindow } from "./format.js";

function hasEnded({ end }) {
  return Date.parse(end) <= getServiceMillis();
}

function describeEntry({ id, status, active, plan, filed_at: filedAt }, place) {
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
  const state =
    Date.parse(freeze.start) > Math.max(getServiceMillis(), Date.parse(filedAt))
      ? "Closes later"
      : "Closed";
  return createLine(state, "See the flights inside, or reopen");
}

export class ClosureFiling {
  #request;
  /** The `plan` and `asOf` of the latest request, while its outcome is unknown. */
  #unconfirmedAttempt;
  /** The closure's plan, as last read. */
  #entry;
  /** The latest refresh, which must not overwrite the result of a later request. */
  #refresh;
  #isSending = false;
  #sendError;
  #readError;

  /**
   * `request` has the `operator`, the `reference`, the `place` as text, and a `freeze` without times. Without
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
      await this.#refresh;
      await this.#fileClosure();
    } catch (error) {
      this.#sendError = error;
      throw error;
    } finally {
      this.#isSending = false;
    }
  }

  async #fileClosure() {
    const { operator, reference, freeze, startMillis, minutes } = this.#request;
    const nowMillis = await synchronizeClock();
    const firstMillis = startMillis ?? nowMillis;
    const times = {
      start: new Date(firstMillis).toISOString(),
      end: minutes ? new Date(firstMillis + minutes * 60_000).toISOString() : undefined,
    };
    if (hasEnded(times)) {
      throw new Error(`Not sent: ${formatWindow(times)} is over.`);
    }
    await this.#sendAttempt({
      plan: { operator, reference, constraints: [{ ...freeze, ...times }] },
      asOf: new Date(nowMillis).toISOString(),
    });
  }

  async #sendAttempt(attempt) {
    try {
      this.#entry = await postChange(JSON.stringify(this.#request), "/v1/closures", attempt.plan, {
        as_of: attempt.asOf,
      });
    } catch (error) {
      if (error.isOutcomeUnknown) {
        this.#unconfirmedAttempt = attempt;
      }
      throw error;
    }
    this.#unconfirmedAttempt = undefined;
    this.#sendError = undefined;
    this.#readError = undefined;
  }

  /** Completes an unanswered request, or finds out whether the closure was extended or withdrawn. */
  async refreshState() {
    if (!this.#isSending) {
      this.#refresh = this.#readState().catch((error) => {
        this.#readError = error;
      });
    }
    await this.#refresh;
  }

  async #readState() {
    if (this.#unconfirmedAttempt) {
      await this.#sendAttempt(this.#unconfirmedAttempt);
    } else if (this.#entry) {
      const { id } = this.#entry;
      const entry = await callApi(`/v1/plans/${id}`, { query: { consistency: "latest" } });
      // The list of a new closure's plans waits for the leases of concurrent requests.
      this.#entry = entry.active
        ? entry
        : await readPlan((await callApi(`/v1/closures/${id}`)).plans.at(-1));
      this.#readError = undefined;
    }
  }

  describeState() {
    const { place } = this.#request;
    if (this.#isSending) {
      return createElement("p", {}, `Saving, not yet confirmed: ${place}.`);
    }
    const entry = (this.#entry?.active || !this.#unconfirmedAttempt) && this.#entry;
    const error = this.#sendError ?? this.#readError;
    return [
      entry
        ? describeEntry(entry, place)
        : createElement(
            "p",
            {},
            `${this.#unconfirmedAttempt ? "Not confirmed" : "Not closed"}: ${place}.`,
          ),
      error && createErrorMessage(error),
    ];
  }
}
