// Draws countries, place names, traffic and cells with Leaflet. Leaflet parses a string as HTML, so
// every label is passed as an element.

import { createElement } from "./dom.js";
import { computeCentroid, listVertices } from "./geography.js";
import * as leaflet from "./vendor/leaflet/leaflet-src.esm.js";

const LOAD_LEVEL_COUNT = 5;
const INITIAL_RING_COUNT = 42;
const MIN_INITIAL_RING_PIXELS = 12;
const MAX_LABEL_COUNT = 40;
const LABEL_SPACING_PIXELS = { x: 90, y: 24 };
const FILL_OPACITY_BY_STYLE = {
  corridor: 0.05,
  freeze: 0.3,
  "corridor-closure": 0.3,
  "no-capacity": 0.3,
};
const HATCH_SPACING_PIXELS = 8;

/** Covers each copy of the world that a view can show. */
const WORLD_VERTICES = [
  [-90, -1080],
  [90, -1080],
  [90, 1080],
  [-90, 1080],
];
const ATTRIBUTION = "Outlines: Apache ECharts | Cities: SimpleMaps.com, CC BY 4.0";

/** Returns the edges that only one of `polygons` has, by their midpoints. */
function findOuterEdges(polygons) {
  const edgeByMidpoint = new Map();
  for (const vertices of polygons) {
    vertices.forEach((start, index) => {
      const end = vertices[(index + 1) % vertices.length];
      const key = [start.lat + end.lat, start.lng + end.lng].map((sum) => sum.toFixed(7)).join();
      if (!edgeByMidpoint.delete(key)) {
        edgeByMidpoint.set(key, [start, end]);
      }
    });
  }
  return edgeByMidpoint;
}

/** Each ring adds 1.5 radii to a disk's inscribed circle. The rest is a margin for distortion. */
function computeRingMeters(cell) {
  const centroid = computeCentroid(cell);
  return 1.4 * Math.min(...listVertices(cell).map((vertex) => centroid.distanceTo(vertex)));
}

function createHatchPattern() {
  const size = HATCH_SPACING_PIXELS;
  const context = createElement("canvas", { width: size, height: size }).getContext("2d");
  context.fillStyle = getColor("unread");
  for (let index = 0; index < size; index++) {
    context.fillRect(index, size - 1 - index, 1, 1);
  }
  return context.createPattern(context.canvas, "repeat");
}

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

export class MapView {
  element = createElement("div", {
    id: "map",
    role: "application",
    "aria-label": "Map. Arrow keys move it, plus and minus zoom, and Enter selects the center.",
  });

  #map = leaflet.map(this.element, {
    preferCanvas: true,
    minZoom: 2,
    maxZoom: 22,
    zoomSnap: 0.25,
    zoomAnimation: false,
    worldCopyJump: true,
  });
  #cellRenderer = leaflet.canvas({ pane: "cells" });
  #groupByName = new Map();
  #cities;
  #hatchPattern = createHatchPattern();
  #unreadLabel = createElement(
    "p",
    { id: "unread-label", class: "notice" },
    "The hatched area was not read, and may be closed.",
  );

  /** `onSelect` takes the point that the user has chosen. */
  constructor({ onMove, onSelect }, signal) {
    const map = this.#map;
    map.createPane("cells");
    map.attributionControl.setPrefix("Leaflet").addAttribution(ATTRIBUTION);
    leaflet.control.scale({ imperial: false, position: "topright" }).addTo(map);
    Object.assign(leaflet.control({ position: "bottomleft" }), {
      onAdd: () => this.#unreadLabel,
    }).addTo(map);
    map.setView([0, 0], map.getMinZoom());
    this.drawScene({});
    map.on("moveend", () => {
      this.#drawLabels();
      onMove();
    });
    map.on("click", (event) => onSelect(event.latlng.wrap()));
    this.element.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && event.target === this.element) {
        onSelect(this.getView().center);
      }
    });
    const observer = new ResizeObserver(() => map.invalidateSize());
    observer.observe(this.element);
    signal.addEventListener("abort", () => {
      observer.disconnect();
      this.#map = undefined;
      map.off("moveend").remove();
    });
  }

  getView() {
    return { center: this.#map.getCenter().wrap(), zoom: this.#map.getZoom() };
  }

  /** Returns the number of rings around `centerCell` that cover the view. */
  countRings(centerCell) {
    const meters = this.#map.getCenter().distanceTo(this.#map.getBounds().getSouthWest());
    return Math.ceil(meters / computeRingMeters(centerCell));
  }

  showPoint(point, zoom) {
    this.#map.invalidateSize().setView(point, zoom, { animate: false });
  }

  showPoints(points) {
    this.#map.invalidateSize().fitBounds(points, { padding: [60, 60], maxZoom: 6, animate: false });
  }

  /** Centers the view on a cell of the grid, whose size sets the zoom. */
  showCell(cell) {
    const center = computeCentroid(cell);
    const { x: width, y: height } = this.#map.invalidateSize().getSize();
    const ringCount = Math.min(
      INITIAL_RING_COUNT,
      Math.hypot(width, height) / 2 / MIN_INITIAL_RING_PIXELS,
    );
    const diagonalMeters = 2 * ringCount * computeRingMeters(cell);
    const sideMeters = (diagonalMeters * Math.min(width, height)) / Math.hypot(width, height);
    this.showPoint(center, this.#map.getBoundsZoom(center.toBounds(sideMeters)));
  }

  drawGeography({ countries, cities }) {
    if (!this.#cities && this.#map) {
      this.#cities = cities;
      const layer = leaflet.geoJSON(countries, {
        renderer: leaflet.canvas({ pane: "tilePane", padding: 0.5 }),
        interactive: false,
        style: { color: getColor("coast"), weight: 1, fillColor: getColor("land"), fillOpacity: 1 },
      });
      this.#setLayers("countries", [layer]);
      this.#drawLabels();
    }
  }

  drawTraffic(places) {
    const createCircle = ({ point, planCount }) =>
      leaflet.circleMarker(point, {
        radius: 4 + 22 * Math.sqrt(planCount / places[0].planCount),
        color: getColor("accent"),
        weight: 1,
        fillOpacity: 0.3,
      });
    this.#setLayers("traffic", places.map(createCircle));
  }

  /** Returns the one of `places` whose circle is under `point`, if any. */
  findPlaceAt(point, places) {
    const pixel = this.#map.latLngToLayerPoint(point);
    const circles = this.#groupByName.get("traffic")?.getLayers() ?? [];
    const circle = circles.findLast(
      (layer) =>
        this.#map.latLngToLayerPoint(layer.getLatLng()).distanceTo(pixel) <= layer.getRadius(),
    );
    return circle && places.find((place) => place.point.equals(circle.getLatLng()));
  }

  /**
   * Hatches everything outside `cells`. `loadByCell` has shares of capacity. Each overlay has a
   * `style` and the ids of its `cells`.
   */
  drawScene({ cells = [], loadByCell, overlays = [], coversView = false }) {
    const verticesByCell = new Map(cells.map((cell) => [cell.cell, this.#listVertices(cell)]));
    const cellsByLevel = Map.groupBy(verticesByCell.keys(), (cell) => {
      const share = loadByCell.get(cell) ?? 0;
      // The highest level is only for full cells.
      return share >= 1 ? LOAD_LEVEL_COUNT : Math.ceil(share * (LOAD_LEVEL_COUNT - 1));
    });
    const listPolygons = (ids) =>
      [...new Set(ids)].map((id) => verticesByCell.get(id)).filter(Boolean);
    const loadLayers = [...cellsByLevel].map(([level, ids]) =>
      this.#createFill(listPolygons(ids), {
        color: getColor("grid"),
        weight: 0.5,
        fill: level > 0,
        fillColor: getColor(`load-${level}`),
        fillOpacity: 1,
      }),
    );
    // An overlay may continue beyond the grid, so the grid's own edge is no border.
    const gridEdges = findOuterEdges(verticesByCell.values());
    const overlayLayers = overlays.flatMap(({ style, cells: ids }) => {
      const polygons = listPolygons(ids);
      const color = getColor(style);
      const isBackground = style === "corridor";
      return [
        this.#createFill(polygons, {
          color,
          stroke: false,
          fillOpacity: FILL_OPACITY_BY_STYLE[style] ?? 0.14,
        }),
        this.#createOutline(
          polygons,
          {
            color,
            ...(isBackground && { weight: 1, opacity: 0.45 }),
            dashArray: style === "corridor-choice" ? "2 5" : undefined,
          },
          gridEdges,
        ),
      ];
    });
    // The fill rule is even-odd, so each cell is a hole.
    const unreadLayer = this.#createFill([WORLD_VERTICES, ...verticesByCell.values()], {
      stroke: false,
      fillColor: this.#hatchPattern,
      fillOpacity: 1,
    });
    this.#unreadLabel.hidden = coversView;
    this.#setLayers("scene", [unreadLayer, ...loadLayers, ...overlayLayers]);
  }

  drawSelection(cells) {
    this.#drawOutline("selection", cells);
  }

  drawPreview(cells) {
    this.#drawOutline("preview", cells, "3 5");
  }

  #drawOutline(name, cells, dashArray) {
    const polygons = cells.map((cell) => this.#listVertices(cell));
    const style = { color: getColor("selection"), dashArray, renderer: undefined };
    this.#setLayers(name, [this.#createOutline(polygons, style)]);
  }

  #listVertices(cell) {
    return listVertices(cell, this.#map?.getCenter().lng);
  }

  #createFill(polygons, style) {
    const options = { renderer: this.#cellRenderer, interactive: false, smoothFactor: 0, ...style };
    return leaflet.polygon(
      polygons.map((vertices) => [vertices]),
      options,
    );
  }

  #createOutline(polygons, style, omittedEdges = new Map()) {
    const options = { renderer: this.#cellRenderer, interactive: false, weight: 2, ...style };
    const edges = [...findOuterEdges(polygons)]
      .filter(([key]) => !omittedEdges.has(key))
      .map(([, edge]) => edge);
    return leaflet.polyline(edges, options);
  }

  /** Replaces the group `name`. A read that completes after the page has ended draws nothing. */
  #setLayers(name, layers) {
    if (this.#map) {
      this.#groupByName.get(name)?.remove();
      this.#groupByName.set(name, leaflet.layerGroup(layers).addTo(this.#map));
    }
  }

  /** Labels the most populous cities in view whose labels do not overlap. */
  #drawLabels() {
    const bounds = this.#map.getBounds();
    const labels = [];
    for (const city of this.#cities ?? []) {
      if (labels.length < MAX_LABEL_COUNT && bounds.contains(city)) {
        const { x, y } = this.#map.latLngToContainerPoint(city);
        const overlapsLabel = (label) =>
          Math.abs(label.x - x) < LABEL_SPACING_PIXELS.x &&
          Math.abs(label.y - y) < LABEL_SPACING_PIXELS.y;
        if (!labels.some(overlapsLabel)) {
          labels.push({ city, x, y });
        }
      }
    }
    const createMarker = ({ city }) => {
      const html = createElement("span", {}, city.name);
      const icon = leaflet.divIcon({ className: "city", iconSize: [5, 5], html });
      return leaflet.marker(city, { icon, interactive: false, keyboard: false });
    };
    this.#setLayers("labels", labels.map(createMarker));
  }
}
