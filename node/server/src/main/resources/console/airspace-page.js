// The map, with its controls: a national overview, or the cells of one slot.

import { callApi } from "./api.js";
import { cacheResults } from "./cache.js";
import { getServiceMillis } from "./clock.js";
import { ClosureForm } from "./closure-form.js";
import {
  createButton,
  createCard,
  createElement,
  createField,
  createForm,
  createNote,
  formatPageUrl,
} from "./dom.js";
import { clearContent, loadInto, replaceContent } from "./dom-update.js";
import { findPlaceName, formatCoordinates, loadGeography, parseLocation } from "./geography.js";
import { createScene, MAX_RING_COUNT, readSlot } from "./map-data.js";
import { createMapLegend, describeCell, describeSlot, describeTraffic } from "./map-panels.js";
import { MapView } from "./map-view.js";
import { repeatWhileVisible } from "./polling.js";
import { TimeSlider } from "./time-slider.js";
import { sampleTraffic } from "./traffic.js";

/** A view that needs more rings than this shows the overview in place of cells. */
const OVERVIEW_RING_COUNT = 3 * MAX_RING_COUNT;
const TRAFFIC_INTERVAL_MILLIS = 60_000;

function createLayerOptions({ layer_count: layerCount, layer_height_m: layerMeters }) {
  return [
    new Option("All layers", ""),
    ...Array.from(
      { length: layerCount },
      (_, layer) =>
        new Option(`${layer}: ${layer * layerMeters} to ${(layer + 1) * layerMeters} m`, layer),
    ),
  ];
}

export class AirspacePage {
  element;
  focusTarget;

  #context;
  #signal;
  #view;
  #slider;
  #closureForm;
  #selectedCell;
  /** The overview's places while it is shown. */
  #places;
  /** A change of view that needs the node. Each refresh retries it until the node has answered. */
  #pendingMove;
  /** Counts the changes of slot and layer, each of which invalidates the reads in progress. */
  #selectionVersion = 0;
  #trafficVersion = 0;
  #isRefreshing = false;
  #needsRefresh = false;
  #sampleTraffic = cacheResults(sampleTraffic);
  #readCell = cacheResults(
    async (center) => (await callApi("/v1/grid", { query: { center } })).center,
    16,
  );
  #readGrid = cacheResults((_key, query) => callApi("/v1/grid", { query }));
  #message = createElement("div", { id: "map-message" });
  #layerSelect = createElement("select", { id: "layer", onchange: () => this.#invalidateSlot() });
  #locationInput = createElement("input", {
    id: "location",
    placeholder: "city, cell or lat, lng",
    required: "",
  });
  #slotPanel = createElement("div", { id: "slot-panel" });
  #cellPanel = createElement("div", { id: "cell-panel", tabindex: -1 });
  /** Only a narrow screen shows it, where the panel is below the map. */
  #cellPanelButton = createButton("Show the selected cell ↓", () => this.#cellPanel.focus(), {
    id: "show-cell-panel",
    class: "primary",
    hidden: "",
  });

  constructor(context, signal) {
    const { airspace, identity } = context;
    this.#context = context;
    this.#signal = signal;
    this.#slider = new TimeSlider(airspace.slot_seconds, () => this.#invalidateSlot(), signal);
    this.#view = new MapView(
      { onMove: () => this.#refreshMap(), onSelect: (point) => this.#selectPoint(point) },
      signal,
    );
    this.focusTarget = this.#view.element;
    this.#closureForm = new ClosureForm(
      identity,
      {
        getSelection: () => ({ ...this.#getSelection(), slotMillis: this.#slider.slotMillis }),
        onPreview: (cells) => this.#view.drawPreview(cells),
        onClose: () => this.#refreshMap(),
      },
      signal,
    );
    this.#layerSelect.append(...createLayerOptions(airspace));
    const toolbar = createForm(
      () => this.#showLocation(this.#locationInput.value.trim()),
      createField("Location", this.#locationInput),
      createElement("button", {}, "Go"),
      createButton("Overview", () => this.#showOverview(), { id: "overview" }),
      createButton("Find traffic", () => this.#showBusiestPlace(), { id: "find-traffic" }),
      createField("Layer", this.#layerSelect),
    );
    const mapParts = [
      toolbar,
      this.#message,
      this.#view.element,
      this.#slider.element,
      this.#cellPanelButton,
    ];
    this.element = createElement(
      "div",
      { class: "airspace-page" },
      createElement("section", { class: "card map" }, mapParts),
      createElement(
        "aside",
        { class: "stack" },
        createCard("In view", this.#slotPanel),
        identity.mayConstrain && this.#closureForm.element,
        createCard("Selected cell", this.#cellPanel),
        createCard("Share of capacity in the fullest layer", createMapLegend()),
      ),
    );
    repeatWhileVisible(
      () => (this.#pendingMove ? this.#message.ariaBusy || this.#runMove() : this.#refreshMap()),
      signal,
    );
    repeatWhileVisible(() => this.#trafficVersion++, signal, TRAFFIC_INTERVAL_MILLIS);
  }

  /** A `center` without `zoom` is any location, whose cell is then selected. */
  showParameters({ center, zoom, cell, layer = "", time }) {
    this.#layerSelect.value = layer;
    this.#slider.selectTime(Date.parse(time));
    const point = center?.split(",").map(Number);
    if (point?.length === 2 && [...point, Number(zoom)].every(Number.isFinite)) {
      this.#pendingMove = undefined;
      this.#view.showPoint(point, Number(zoom));
      this.#selectCell(cell);
    } else if (center) {
      this.#showLocation(center);
    } else {
      this.#showOverview();
    }
    this.#invalidateSlot();
  }

  #getSelection() {
    const layer = this.#layerSelect.value === "" ? undefined : Number(this.#layerSelect.value);
    return { cell: this.#selectedCell, layer, time: this.#slider.getFixedTime() };
  }

  /** Calls `applyTarget` with the result of `readTarget`, unless a later move has started since. */
  #startMove(readTarget, applyTarget) {
    this.#pendingMove = { readTarget, applyTarget };
    clearContent(this.#message);
    this.#runMove();
  }

  async #runMove() {
    const move = this.#pendingMove;
    const isCurrent = () => this.#pendingMove === move && !this.#signal.aborted;
    await loadInto(this.#message, async () => {
      let isRetryable = false;
      try {
        const target = await move.readTarget();
        if (isCurrent()) {
          move.applyTarget(target);
        }
      } catch (error) {
        isRetryable = [0, 429, 503].includes(error.status);
        throw error;
      } finally {
        if (isCurrent() && !isRetryable) {
          this.#pendingMove = undefined;
          this.#refreshMap();
        }
      }
    });
  }

  #showOverview() {
    const { regions } = this.#context.cluster.topology;
    this.#startMove(
      () => this.#sampleTraffic(this.#trafficVersion),
      ({ places }) => this.#view.showPoints([...regions, ...places.map(({ point }) => point)]),
    );
  }

  /** Clears the selection first, so that a refused `text` leaves no other place to be closed. */
  #showLocation(text) {
    this.#selectCell(undefined);
    this.#startMove(
      async () =>
        this.#readCell(parseLocation(text, this.#context, (await loadGeography()).cities)),
      (cell) => {
        this.#view.showCell(cell);
        this.#selectCell(cell.cell);
      },
    );
  }

  #showBusiestPlace() {
    this.#trafficVersion++;
    this.#startMove(
      () => this.#sampleTraffic(++this.#trafficVersion),
      ({ places: [place] }) => {
        if (!place) {
          throw new Error("No recent plan that you may read holds airspace.");
        }
        this.#showPlace(place);
      },
    );
  }

  #showPlace({ cell, startMillis }) {
    this.#slider.selectTime(startMillis > getServiceMillis() ? startMillis : Number.NaN);
    this.#showLocation(cell);
    this.#invalidateSlot();
  }

  #selectPoint(point) {
    const center = formatCoordinates(point);
    const place = this.#places && this.#view.findPlaceAt(point, this.#places);
    if (place) {
      this.#showPlace(place);
    } else if (this.#places) {
      this.#showLocation(center);
    } else {
      this.#selectCell(undefined);
      this.#startMove(
        () => this.#readCell(center),
        ({ cell }) => this.#selectCell(cell),
      );
    }
  }

  #selectCell(cell) {
    this.#selectedCell = cell;
    this.#cellPanelButton.hidden = !cell;
    this.#view.drawSelection([]);
    this.#closureForm.previewArea();
    replaceContent(this.#cellPanel, () => this.#describeSelectedCell());
  }

  /** Hides the previous slot's or layer's figures, which would pass for those of the new one. */
  #invalidateSlot() {
    this.#selectionVersion++;
    this.#view.element.classList.add("outdated");
    clearContent(this.#slotPanel);
    clearContent(this.#cellPanel);
    this.#refreshMap();
  }

  /** Only one refresh runs at a time, so that dragging the slider does not queue reads. */
  async #refreshMap() {
    if (this.#pendingMove || this.#signal.aborted) {
      return;
    }
    this.#saveUrl();
    this.#needsRefresh = true;
    if (this.#isRefreshing) {
      return;
    }
    this.#isRefreshing = true;
    while (this.#needsRefresh && !this.#signal.aborted) {
      this.#needsRefresh = false;
      await Promise.all([
        loadInto(this.#slotPanel, () => this.#drawMap()),
        loadInto(this.#cellPanel, () => this.#describeSelectedCell()),
      ]);
    }
    this.#isRefreshing = false;
  }

  #saveUrl() {
    // A link changes the fragment before `hashchange` ends this page, and a refresh can come between.
    if (!/^(#\/?(airspace)?(\?|$)|$)/.test(location.hash)) {
      return;
    }
    const { center, zoom } = this.#view.getView();
    const parameters = { center: formatCoordinates(center), zoom, ...this.#getSelection() };
    history.replaceState(history.state, "", formatPageUrl("airspace", parameters));
  }

  async #drawMap() {
    const version = this.#selectionVersion;
    let content = {};
    try {
      content = await this.#readContent();
      return content.description;
    } finally {
      // After a failure no cell is drawn, because an empty grid would pass for free airspace.
      if (version === this.#selectionVersion) {
        this.#places = content.places;
        this.#view.drawTraffic(content.places ?? []);
        this.#view.drawScene(content.scene ?? {});
        this.#view.element.classList.remove("outdated");
      }
    }
  }

  async #readContent() {
    const { airspace } = this.#context;
    const { center } = this.#view.getView();
    const { slotMillis } = this.#slider;
    const geography = await loadGeography();
    this.#view.drawGeography(geography);
    const centerCell = await this.#readCell(formatCoordinates(center));
    const ringCount = this.#view.countRings(centerCell);
    if (ringCount > OVERVIEW_RING_COUNT) {
      const traffic = await this.#sampleTraffic(this.#trafficVersion);
      return { places: traffic.places, description: describeTraffic(traffic) };
    }
    const query = { center: centerCell.cell, rings: Math.min(ringCount, MAX_RING_COUNT) };
    const grid = await this.#readGrid(JSON.stringify(query), query);
    const slot = await readSlot(grid, slotMillis, airspace);
    const scene = createScene(grid, slot, this.#getSelection().layer, airspace);
    const placeName = `Near ${findPlaceName(center, geography.cities) ?? formatCoordinates(center)}`;
    const coversView = ringCount <= MAX_RING_COUNT;
    return {
      scene: { ...scene, coversView },
      description: describeSlot(slot, scene, { placeName, slotMillis, coversView }, airspace),
    };
  }

  async #describeSelectedCell() {
    if (!this.#selectedCell) {
      return createNote("Select a cell on the map.");
    }
    const cell = await this.#readCell(this.#selectedCell);
    if (cell.cell === this.#selectedCell) {
      this.#view.drawSelection([cell]);
    }
    return describeCell(cell, this.#slider.slotMillis, this.#context);
  }
}
