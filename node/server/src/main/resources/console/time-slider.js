import { getServiceMillis } from "./clock.js";
import { createButton, createElement } from "./dom.js";
import { formatTime } from "./format.js";
import { repeatWhileVisible } from "./polling.js";

const SLOT_COUNT = 60;
const PAST_SLOT_COUNT = 10;
const CLOCK_INTERVAL_MILLIS = 1000;

/** Selects one slot, with a slider for nearby slots and a field for any other. */
export class TimeSlider {
  /** The start of the selected slot. */
  slotMillis = 0;
  element;

  #slotLengthMillis;
  #followsClock = true;
  #nowButton;
  #firstSlotMillis = Number.NaN;
  #range = createElement("input", {
    id: "slot-slider",
    type: "range",
    min: 0,
    max: SLOT_COUNT,
    "aria-label": "Slot",
  });
  #field = createElement("input", {
    id: "slot-time",
    type: "datetime-local",
    step: 1,
    max: "9999-01-01T00:00",
    "aria-label": "Slot start in UTC",
  });
  #firstLabel = createElement("span", { class: "note" });
  #lastLabel = createElement("span", { class: "note" });

  constructor(slotSeconds, onChange, signal) {
    this.#slotLengthMillis = slotSeconds * 1000;
    const changeTime = (timeMillis) => {
      this.selectTime(timeMillis);
      onChange();
    };
    this.#range.addEventListener("input", () =>
      changeTime(this.#firstSlotMillis + this.#range.valueAsNumber * this.#slotLengthMillis),
    );
    // valueAsNumber reads the field as UTC. Rounding it to the slot would disturb typing.
    this.#field.addEventListener("input", () => {
      if (Number.isFinite(this.#field.valueAsNumber)) {
        this.#selectSlot(this.#field.valueAsNumber);
        onChange();
      }
    });
    this.#field.addEventListener("blur", () => {
      this.#field.valueAsNumber = this.slotMillis;
    });
    const followClock = () => {
      const elapsedMillis = getServiceMillis() - this.slotMillis;
      // A synchronization moves the clock back by its delay, which must not repeat a slot.
      const isInSlot =
        elapsedMillis > -CLOCK_INTERVAL_MILLIS && elapsedMillis < this.#slotLengthMillis;
      if (this.#followsClock && !isInSlot) {
        changeTime(Number.NaN);
      }
    };
    repeatWhileVisible(followClock, signal, CLOCK_INTERVAL_MILLIS);
    this.#nowButton = createButton("Now", () => changeTime(Number.NaN), { id: "now" });
    this.element = createElement(
      "div",
      { class: "time-slider" },
      this.#nowButton,
      this.#firstLabel,
      this.#range,
      this.#lastLabel,
      this.#field,
      "UTC",
    );
  }

  /** Returns the slot's start in RFC 3339, or undefined while the slot follows the clock. */
  getFixedTime() {
    return this.#followsClock ? undefined : new Date(this.slotMillis).toISOString();
  }

  /** If `timeMillis` is NaN, the slot follows the clock. */
  selectTime(timeMillis) {
    this.#selectSlot(timeMillis);
    this.#field.valueAsNumber = this.slotMillis;
  }

  #selectSlot(timeMillis) {
    const lengthMillis = this.#slotLengthMillis;
    this.#followsClock = Number.isNaN(timeMillis);
    this.#nowButton.ariaPressed = this.#followsClock;
    this.slotMillis =
      Math.floor((this.#followsClock ? getServiceMillis() : timeMillis) / lengthMillis) *
      lengthMillis;
    const index = (this.slotMillis - this.#firstSlotMillis) / lengthMillis;
    if (!(index >= 0 && index <= SLOT_COUNT)) {
      this.#firstSlotMillis = this.slotMillis - PAST_SLOT_COUNT * lengthMillis;
    }
    this.#range.value = (this.slotMillis - this.#firstSlotMillis) / lengthMillis;
    this.#range.ariaValueText = formatTime(this.slotMillis);
    this.#firstLabel.textContent = formatTime(this.#firstSlotMillis).slice(11, 16);
    this.#lastLabel.textContent = formatTime(
      this.#firstSlotMillis + SLOT_COUNT * lengthMillis,
    ).slice(11, 16);
  }
}
