// The form that files a freeze around the selected cell.

import { callApi } from "./api.js";
import { ClosureFiling } from "./closure-filing.js";
import { createElement, createErrorMessage, createField, createForm, createNote } from "./dom.js";
import { replaceContent, updateChildren } from "./dom-update.js";
import { describeConstraint, formatQuantity, formatTime } from "./format.js";
import { computeCentroid, findPlaceName, formatCoordinates, loadGeography } from "./geography.js";
import { MAX_RING_COUNT } from "./map-data.js";
import { repeatWhileVisible } from "./polling.js";

async function describeLocation(cell) {
  const point = computeCentroid(cell);
  const name = findPlaceName(point, (await loadGeography()).cities);
  return name ? `near ${name} (${formatCoordinates(point)})` : `at ${formatCoordinates(point)}`;
}

function formatQuestion({ freeze, place, startMillis, minutes }) {
  const start = startMillis === undefined ? "now" : `${formatTime(startMillis)} UTC`;
  const duration = minutes ? `for ${formatQuantity(minutes, "minute")}` : "until reopened";
  return `${describeConstraint(freeze)} ${place}, from ${start} ${duration}?`;
}

export class ClosureForm {
  element;

  #identity;
  #callbacks;
  #signal;
  /** The closures of this page, the latest last. Equal inputs continue the same closure. */
  #filingByInputs = new Map();
  /** Why the latest press of the button started no filing, if it did not. */
  #unsentReason;
  #ringInput = createElement("input", {
    id: "closure-rings",
    type: "number",
    min: 0,
    max: MAX_RING_COUNT,
    value: 3,
    required: "",
    oninput: () => this.previewArea(),
  });
  #startSelect = createElement(
    "select",
    {},
    new Option("Now", ""),
    new Option("At the map's slot"),
  );
  #minutesInput = createElement("input", {
    id: "closure-minutes",
    type: "number",
    min: 1,
    max: 1_000_000,
    placeholder: "until reopened",
  });
  #reasonInput = createElement("input", {
    id: "closure-reason",
    maxlength: 512,
    required: "",
    pattern: ".*\\S.*",
  });
  #button = createElement("button", { class: "primary" }, "Close the area");
  #message = createElement("div");
  #filingList = createElement("div");

  /**
   * `callbacks.getSelection` returns the map's `cell`, `layer` and `slotMillis`. `onPreview` takes
   * the cells that would be closed, and `onClose` follows a filed closure.
   */
  constructor(identity, callbacks, signal) {
    this.#signal = signal;
    this.#identity = identity;
    this.#callbacks = callbacks;
    this.element = createElement(
      "details",
      { id: "closure-form", class: "card", ontoggle: () => this.previewArea() },
      createElement("summary", {}, "Close an area"),
      createNote("Freezes the cells around the selected one, in the map's layers."),
      createForm(
        () => this.#submitForm(),
        createField("Radius in cells", this.#ringInput),
        createField("Start", this.#startSelect),
        createField("Minutes", this.#minutesInput),
        createField("Reason", this.#reasonInput),
        this.#button,
      ),
      createElement(
        "div",
        { id: "closure-outcome", "aria-live": "polite" },
        this.#message,
        this.#filingList,
      ),
    );
    repeatWhileVisible(() => this.#refreshFilings(), signal);
  }

  previewArea() {
    this.#callbacks.onPreview([]);
    replaceContent(this.#message, async () => {
      if (!this.element.open || !this.#ringInput.validity.valid) {
        return false;
      }
      const query = this.#createGridQuery();
      const { cells } = await callApi("/v1/grid", { query });
      if (this.element.open && JSON.stringify(query) === JSON.stringify(this.#createGridQuery())) {
        this.#callbacks.onPreview(cells);
      }
      return createNote(`The dashed outline has ${formatQuantity(cells.length, "cell")}.`);
    });
  }

  #createGridQuery() {
    const { cell } = this.#callbacks.getSelection();
    if (!cell) {
      throw new Error("Select the area's center cell on the map.");
    }
    return { center: cell, rings: this.#ringInput.valueAsNumber };
  }

  /** Reads all inputs before its first request, so that a later click cannot change them. */
  async #createRequest() {
    const { layer, slotMillis } = this.#callbacks.getSelection();
    const startMillis = this.#startSelect.value ? slotMillis : undefined;
    const minutes = this.#minutesInput.valueAsNumber;
    const reason = this.#reasonInput.value.trim();
    const { center, cells } = await callApi("/v1/grid", { query: this.#createGridQuery() });
    const freeze = {
      type: "freeze",
      cells: cells.map(({ cell }) => cell),
      layers: layer === undefined ? undefined : [layer],
      reason,
    };
    const place = await describeLocation(center);
    return {
      operator: this.#identity.operator,
      reference: `closure ${center}`,
      freeze,
      place,
      startMillis,
      minutes,
    };
  }

  async #submitForm() {
    this.#button.disabled = true;
    this.#unsentReason = undefined;
    let filing;
    try {
      const request = await this.#createRequest();
      if (confirm(formatQuestion(request))) {
        filing = this.#selectFiling(request);
        const submission = filing.submitClosure();
        this.#showFilings();
        await submission;
      } else {
        this.#unsentReason = "You cancelled it.";
      }
    } catch (error) {
      this.#unsentReason = !filing && error.message;
      if (this.#signal.aborted) {
        alert(`The closure is not confirmed. ${error.message}`);
      }
    } finally {
      this.#button.disabled = false;
    }
    this.#showFilings();
    this.#callbacks.onClose();
  }

  #selectFiling(request) {
    const inputs = JSON.stringify(request);
    const filing = this.#filingByInputs.get(inputs) ?? new ClosureFiling(request);
    this.#filingByInputs.delete(inputs);
    this.#filingByInputs.set(inputs, filing);
    return filing;
  }

  async #refreshFilings() {
    await Promise.all([...this.#filingByInputs.values()].map((filing) => filing.refreshState()));
    this.#showFilings();
  }

  #showFilings() {
    const filings = [...this.#filingByInputs.values()].reverse();
    updateChildren(this.#filingList, [
      this.#unsentReason && createErrorMessage(new Error(`Not sent. ${this.#unsentReason}`)),
      filings.map((filing) => filing.describeState()),
    ]);
  }
}
