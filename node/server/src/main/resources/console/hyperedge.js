// Draws a conflict: one enclosure around the plans that break a rule together.

import { REDACTED_ID, readPlan } from "./api.js";
import { createSvgElement, formatPageUrl } from "./dom.js";
import { formatQuantity, shortenId } from "./format.js";

const MAX_DRAWN_COUNT = 10;
const MAX_LABEL_LENGTH = 16;
const WIDTH = 640;
const HUB_RADIUS = 50;
const MEMBER_SIZE = { width: 140, height: 58 };

function shortenLabel(text) {
  const characters = [...text];
  return characters.length > MAX_LABEL_LENGTH
    ? `${characters.slice(0, MAX_LABEL_LENGTH - 1).join("")}…`
    : text;
}

/** Returns what a member contributes to the rule. */
function describeRole(plan, id, { conflict, figures }) {
  if (figures?.limit_source === id) {
    return "sets the limit";
  }
  if (conflict.rule === "target_inactive") {
    return plan.replaces?.includes(conflict.target) ? "replaces the target" : "target";
  }
  if (conflict.rule === "noise") {
    return plan.noise_db === undefined ? "default level" : `${plan.noise_db} dB`;
  }
  if (conflict.rule === "capacity") {
    return formatQuantity(plan.units ?? 1, "unit");
  }
  const prefix = conflict.rule === "freeze" ? "freeze" : "corridor_";
  return (
    plan.constraints?.find(({ type }) => type.startsWith(prefix))?.type.replace("_", " ") ??
    "flight"
  );
}

async function readMember(id, explanation) {
  if (id === REDACTED_ID) {
    return { id, operator: "another operator", role: "" };
  }
  try {
    const { plan } = await readPlan(id);
    return { id, operator: plan.operator, role: describeRole(plan, id, explanation) };
  } catch (error) {
    return { id, operator: error.status === 403 ? "another operator" : "unavailable", role: "" };
  }
}

function createText(y, kind, text) {
  return createSvgElement("text", { y, class: kind, "text-anchor": "middle" }, text);
}

function createMember({ id, operator, role }, [x, y], isSubject) {
  const { width, height } = MEMBER_SIZE;
  return createSvgElement(
    "a",
    {
      href: id !== REDACTED_ID && formatPageUrl("plans", { id }),
      class: isSubject ? "member subject" : "member",
      transform: `translate(${x} ${y})`,
    },
    createSvgElement("title", {}, `${operator}\n${id}`),
    createSvgElement("rect", { x: -width / 2, y: -height / 2, width, height, rx: 8 }),
    createText(-10, "operator", shortenLabel(operator)),
    createText(6, "", role),
    id !== REDACTED_ID && createText(21, "identifier", shortenId(id)),
  );
}

function createHub({ conflict, figures }) {
  const unit = figures?.unit === "decibels" ? "dB" : "units";
  return createSvgElement(
    "g",
    { class: "hub" },
    createSvgElement("circle", { r: HUB_RADIUS }),
    figures
      ? [
          createText(-16, "", conflict.rule),
          createText(6, "total", `${figures.total} > ${figures.limit}`),
          createText(24, "", unit),
        ]
      : createText(4, "", conflict.rule.replace("_", " ")),
  );
}

/** The members are in two columns, with the violated rule between them. */
export async function createHyperedge(explanation) {
  const otherIds = explanation.members.filter((id) => id !== explanation.id);
  const ids = [...otherIds.slice(0, MAX_DRAWN_COUNT - 1), explanation.id];
  const members = await Promise.all(ids.map((id) => readMember(id, explanation)));
  const rowHeight = MEMBER_SIZE.height + 16;
  const leftCount = Math.ceil(ids.length / 2);
  const height = Math.max(2, leftCount) * rowHeight + 56;
  const points = ids.map((_, index) => {
    const [side, row, rowCount] =
      index < leftCount ? [-1, index, leftCount] : [1, index - leftCount, ids.length - leftCount];
    return [side * 210, (row - (rowCount - 1) / 2) * rowHeight];
  });
  const omittedCount = otherIds.length + 1 - ids.length;
  const caption =
    explanation.relation === "order_dependent_pair"
      ? "Order-dependent pair"
      : `Hyperedge of ${formatQuantity(otherIds.length + 1, "plan")}${omittedCount > 0 ? `, ${omittedCount} not drawn` : ""}`;
  return createSvgElement(
    "svg",
    {
      class: "hyperedge",
      viewBox: `${-WIDTH / 2} ${-height / 2} ${WIDTH} ${height}`,
      "aria-label": caption,
    },
    createSvgElement("rect", {
      class: "enclosure",
      x: 2 - WIDTH / 2,
      y: 2 - height / 2,
      width: WIDTH - 4,
      height: height - 4,
      rx: 36,
    }),
    createText(24 - height / 2, "caption", caption),
    points.map(([x, y]) =>
      createSvgElement("path", {
        class: "incidence",
        d: `M0 0C${x / 2} 0 ${x / 3} ${y} ${(x * 2) / 3} ${y}`,
      }),
    ),
    createHub(explanation),
    members.map((member, index) =>
      createMember(member, points[index], member.id === explanation.id),
    ),
  );
}
