// Country outlines and place names. The build unpacks them into vendor/; see the module's pom.xml.

import { ApiError } from "./api.js";
import { cacheResults } from "./cache.js";
import { latLng } from "./vendor/leaflet/leaflet-src.esm.js";

/** A line of cities.txt. The names of countries and provinces have unquoted commas. */
const CITY_PATTERN =
  /^([^,\n]+),[^,\n]+,(-?[\d.]+),(-?[\d.]+),.*?,[A-Z]{2},[A-Z]{3},([^,\n]*),.*,([\d.]*)$/gm;
const MAX_NAMING_DISTANCE_METERS = 100_000;

/** Within about this distance, population matters more than distance for naming a point. */
const CITY_RADIUS_METERS = 10_000;
const COORDINATES_PATTERN = /^([+-]?[\d.]+)°?(?:\s*([NS]))?[\s,;]+([+-]?[\d.]+)°?(?:\s*([EW]))?$/i;
const CELL_PATTERN = /^[0-9a-f]{15}$/i;

async function readFile(name) {
  const response = await fetch(`vendor/${name}`).catch(() => undefined);
  if (!response?.ok) {
    throw new ApiError(response?.status ?? 0, `The node did not send the map's file ${name}.`);
  }
  return response.text();
}

function parseCities(text) {
  return [...text.matchAll(CITY_PATTERN)]
    .map(([, name, lat, lng, province, population]) => ({
      name,
      province,
      lat: Number(lat),
      lng: Number(lng),
      population: Number(population),
    }))
    .sort((first, second) => second.population - first.population);
}

/** Returns `countries` as GeoJSON geometries, and `cities` in descending order of population. */
export const loadGeography = cacheResults(async () => {
  const [countries, cities] = await Promise.all(
    ["echarts/world.json", "countries/cities.txt"].map(readFile),
  );
  return {
    countries: JSON.parse(countries).features.map(({ geometry }) => geometry),
    cities: parseCities(cities),
  };
});

export function formatCoordinates({ lat, lng }) {
  return `${lat.toFixed(5)},${lng.toFixed(5)}`;
}

/** Returns the name of the dominant city near `point`, or undefined if there is none. */
export function findPlaceName(point, cities) {
  let best = { score: -1 };
  for (const city of cities.filter(({ lat }) => Math.abs(lat - point.lat) < 1)) {
    const meters = latLng(point).distanceTo(city);
    const score = city.population / (meters + CITY_RADIUS_METERS) ** 3;
    if (meters < MAX_NAMING_DISTANCE_METERS && score > best.score) {
      best = { score, name: [city.name, city.province].filter(Boolean).join(", ") };
    }
  }
  return best.name;
}

function normalizeName(name) {
  return name
    .normalize("NFD")
    .toLowerCase()
    .replace(/\b(saint|fort|mount)\b/g, (word) => `${word[0]}t`)
    .replace(/[^\p{L}\p{N}]/gu, "");
}

function applyHemisphere(degrees, hemisphere) {
  if (hemisphere && /^[+-]/.test(degrees)) {
    throw new Error(
      `Coordinate is "${degrees}${hemisphere}", expected a sign or a hemisphere, not both.`,
    );
  }
  return /^[SW]$/i.test(hemisphere) ? `-${degrees}` : degrees.replace("+", "");
}

/** Finds the only city for a text such as "Dallas, TX", whose letters are among its province's. */
function findAbbreviatedCity(text, cities) {
  const [, name, initial, letter] = text.match(/^(.+)[,\s]([a-z])\.?([a-z])\.?$/i) ?? [];
  const provincePattern = new RegExp(`^${initial}.*${letter}`, "i");
  const matches = cities.filter(
    (city) =>
      name &&
      normalizeName(city.name) === normalizeName(name) &&
      provincePattern.test(city.province),
  );
  return matches.length === 1 ? matches[0] : undefined;
}

/** Converts a place name, coordinates or a cell to a `center` for /v1/grid. */
export function parseLocation(text, { airspace, cluster }, cities) {
  const coordinates = text.match(COORDINATES_PATTERN);
  if (coordinates) {
    const [, lat, latSide, lng, lngSide] = coordinates;
    return `${applyHemisphere(lat, latSide)},${applyHemisphere(lng, lngSide)}`;
  }
  if (CELL_PATTERN.test(text)) {
    return text;
  }
  const expectedName = normalizeName(text);
  const hasName = ({ name, province = "" }) =>
    [name, name + province].some((candidate) => normalizeName(candidate) === expectedName);
  const place =
    cluster.topology.regions.find(hasName) ??
    cities.find(hasName) ??
    findAbbreviatedCity(text, cities) ??
    cities.find(({ name, province }) => name === province && hasName({ name: `${name} City` }));
  const networks = airspace.corridor_networks ?? [];
  const center = place
    ? formatCoordinates(place)
    : (
        networks.find(hasName)?.corridors[0] ??
        networks.flatMap(({ corridors }) => corridors).find(hasName)
      )?.cells[0];
  if (!center) {
    throw new Error(`Location is "${text}", expected a city, a cell, or latitude and longitude.`);
  }
  return center;
}

/** Returns the vertices of a cell of /v1/grid, each within 180 degrees of `originLng`. */
export function listVertices({ boundary }, originLng = boundary[0][0]) {
  return boundary.map(([lng, lat]) => latLng(lat, lng - 360 * Math.round((lng - originLng) / 360)));
}

export function computeCentroid(cell) {
  const vertices = listVertices(cell);
  const computeMean = (axis) =>
    vertices.reduce((sum, vertex) => sum + vertex[axis], 0) / vertices.length;
  return latLng(computeMean("lat"), computeMean("lng")).wrap();
}
