// Builds all of the console's markup. A string becomes a text node and is never parsed as HTML.

import { formatQuery, REDACTED_ID } from "./api.js";
import { shortenId } from "./format.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      element.addEventListener(name.slice(2), value);
    } else if (isPresent(value)) {
      element.setAttribute(name, value);
    }
  }
  setChildren(element, children);
  return element;
}

function isPresent(value) {
  return value !== undefined && value !== null && value !== false;
}

/** Replaces the children. Arrays are flattened; undefined, null and false are omitted. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
}

/** An attribute such as `onclick` adds a listener. */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}

export function createField(label, control) {
  return createElement("label", { class: "field" }, createElement("span", {}, label), control);
}

export function createButton(label, onclick, attributes = {}) {
  return createElement("button", { type: "button", onclick, ...attributes }, label);
}

export function createForm(onSubmit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    onSubmit();
  };
  return createElement("form", { class: "toolbar", onsubmit }, children);
}

/** `rowKeys` identifies the rows across refreshes. */
export function createTable(headings, rows, rowKeys = []) {
  const createRow = (tag, cells, key) =>
    createElement(
      "tr",
      { "data-key": key },
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "div",
    { class: "scrollable" },
    createElement(
      "table",
      {},
      createElement("thead", {}, createRow("th", headings)),
      createElement(
        "tbody",
        {},
        rows.map((cells, index) => createRow("td", cells, rowKeys[index])),
      ),
    ),
  );
}

/** Lists [term, value] pairs, and omits those without a value. */
export function createDefinitions(pairs) {
  return createElement(
    "dl",
    {},
    pairs
      .filter(([, value]) => isPresent(value))
      .map(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)]),
  );
}

export function createLegend(labelByClass) {
  return createElement(
    "div",
    { class: "legend" },
    Object.entries(labelByClass).map(([name, label]) =>
      createElement("span", {}, createElement("i", { class: `swatch ${name}` }), label),
    ),
  );
}

export function createBadge(label, kind = label) {
  return createElement("span", { class: `badge ${kind}` }, label);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, children);
}

export function createNotice(...children) {
  return createElement("p", { class: "notice" }, children);
}

export function createErrorMessage(error) {
  return createElement("p", { class: "error", role: "alert" }, error.message);
}

/** Isolates a user's label, so that its direction marks cannot reorder the text around it. */
export function createUserText(text) {
  return createElement("bdi", {}, text);
}

export function formatPageUrl(page, parameters) {
  return `#/${page}?${formatQuery(parameters)}`;
}

export function createPageLink(label, page, parameters, attributes = {}) {
  return createElement("a", { href: formatPageUrl(page, parameters), ...attributes }, label);
}

export function createPlanLink(id, page = "plans") {
  return id === REDACTED_ID
    ? createElement("span", { class: "identifier" }, id)
    : createPageLink(shortenId(id), page, { id }, { class: "identifier", title: id });
}

/** Without `time` the map follows the clock. */
export function createMapLink(label, center, time) {
  return createPageLink(label, "airspace", { center, time });
}
