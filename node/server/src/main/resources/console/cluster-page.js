// The nodes, rates and latencies, and the summary above every page.

import { createChart } from "./chart.js";
import { isServing } from "./cluster-monitor.js";
import {
  createBadge,
  createCard,
  createElement,
  createNote,
  createSvgElement,
  createTable,
} from "./dom.js";
import { updateChildren } from "./dom-update.js";
import { formatCount, formatMillis } from "./format.js";

const MAX_DATA_AGE_MILLIS = 5000;
const RATE_SERIES = [
  { field: "savedRate", label: "Saved", style: "main-series" },
  { field: "failedRate", label: "Refused or unknown", style: "failure-series" },
];
const LATENCY_SERIES = [
  { field: "meanMillis", label: "Mean time to verdict", style: "main-series" },
  { field: "floorMillis", label: "Floor", style: "reference-series" },
];

function formatPercentile(boundMillis) {
  if (boundMillis === Infinity) {
    return "> 5 s";
  }
  return (Number.isFinite(boundMillis) ? "≤ " : "") + formatMillis(boundMillis);
}

function createFigure(label, value, kind = "") {
  return createElement(
    "div",
    { class: `figure ${kind}` },
    createElement("span", {}, label),
    createElement("strong", {}, value),
  );
}

/** Returns why the pages may not show the current state, or false if they do. */
export function describeStaleness({ error, answerMillis, ownNode, dataAgeMillis }) {
  const describeProblem = (problem, ageMillis) => [
    createElement("strong", {}, `${problem}. `),
    Number.isFinite(ageMillis) &&
      createElement(
        "span",
        { "aria-live": "off" },
        `Its data is ${formatCount(ageMillis / 1000)} s old. `,
      ),
    "Closures and withdrawals may be missing. Open the console in another region.",
  ];
  if (error?.status === 403) {
    return createElement("strong", {}, `The cluster refuses your requests: ${error.message}.`);
  }
  if (error) {
    const problem = error.status === 0 ? "does not answer" : `does not report: ${error.message}`;
    return describeProblem(`The node ${problem}`, Date.now() - answerMillis + dataAgeMillis);
  }
  if (ownNode && !isServing(ownNode.status)) {
    const problem = `Node ${ownNode.name} does not serve: ${describeState(ownNode.status)}`;
    return describeProblem(problem, dataAgeMillis);
  }
  return (
    dataAgeMillis > MAX_DATA_AGE_MILLIS &&
    describeProblem(`Node ${ownNode.name} lags`, dataAgeMillis)
  );
}

export function createSummary(monitor) {
  const { nodes = [], samples = [], state } = monitor.error ? {} : monitor;
  const traffic = samples.at(-1) ?? {};
  const servingCount = nodes.filter((node) => isServing(node.status)).length;
  return [
    createFigure(
      "Nodes serving",
      nodes.length > 0 ? `${servingCount} of ${nodes.length}` : "–",
      servingCount < nodes.length ? "degraded" : "",
    ),
    createFigure("Plans per second", formatCount(traffic.savedRate)),
    traffic.failedRate >= 0.5 &&
      createFigure("Failed per second", formatCount(traffic.failedRate), "degraded"),
    createFigure("Verdict, mean", formatMillis(traffic.meanMillis)),
    createFigure("Verdict, p99", formatPercentile(traffic.p99BoundMillis)),
    createFigure("Floor", formatMillis(traffic.floorMillis)),
    createFigure("Admitted", formatCount(state?.admitted)),
    createFigure("Excluded, reviews", formatCount(state?.excluded)),
    createFigure("Quarantined", formatCount(state?.quarantined)),
  ];
}

function describeState(status) {
  if (!status) {
    return "unreachable";
  }
  if (!status.replication.is_voting) {
    return "recovering";
  }
  if (!status.replication.has_majority) {
    return "no majority";
  }
  return status.serving ? "serving" : "refusing plans";
}

function createStateBadge(status) {
  const state = describeState(status);
  return createBadge(
    state,
    { serving: "admitted", recovering: "quarantined" }[state] ?? "excluded",
  );
}

/** Explains a node's state. Only its peers can report who leads an unreachable node's stream. */
function describeNode(node, nodes) {
  const peers = nodes.filter((peer) => peer.shard === node.shard);
  const witness = peers.find((peer) => isServing(peer.status));
  const leaderIndex = witness?.status.replication.streams[node.regionIndex].leader;
  const leader = peers.find((peer) => peer.regionIndex === leaderIndex && peer !== node);
  return [node.error, node.status?.detail, leader && `stream taken over by ${leader.name}`]
    .filter(Boolean)
    .join("; ");
}

function createLatencyBar({ meanMillis, floorMillis }, maximumMillis) {
  const formatShare = (millis) => `${(98 * millis) / maximumMillis}%`;
  return createSvgElement(
    "svg",
    { class: "bar", "aria-hidden": "true" },
    Number.isFinite(meanMillis) &&
      createSvgElement("rect", { class: "mean", y: 3, width: formatShare(meanMillis), height: 8 }),
    Number.isFinite(floorMillis) &&
      createSvgElement("rect", { x: formatShare(floorMillis), width: 2, height: 14 }),
  );
}

function createNodeTable(nodes) {
  const latencies = nodes.flatMap(({ traffic }) => [traffic.meanMillis, traffic.floorMillis]);
  const maximumMillis = Math.max(1, ...latencies.filter(Number.isFinite));
  return createTable(
    [
      "Region",
      "Node",
      "State",
      "Lag",
      "Plans/s",
      "Floor",
      "Mean",
      "p99",
      "Mean against floor",
      "Detail",
    ],
    nodes
      .toSorted((first, second) => first.regionIndex - second.regionIndex)
      .map((node) => [
        node.region,
        node.name,
        createStateBadge(node.status),
        formatMillis(node.status?.lag_micros / 1000),
        formatCount(node.traffic.savedRate),
        formatMillis(node.traffic.floorMillis),
        formatMillis(node.traffic.meanMillis),
        formatPercentile(node.traffic.p99BoundMillis),
        createLatencyBar(node.traffic, maximumMillis),
        describeNode(node, nodes),
      ]),
  );
}

function createClusterCards({ error, samples, nodes }) {
  if (error) {
    return createNote("The node that serves this page does not report.");
  }
  const createChartCard = (title, series) => createCard(title, createChart(title, samples, series));
  return [
    createElement(
      "div",
      { class: "columns" },
      createChartCard("Plans per second", RATE_SERIES),
      createChartCard("Latency in milliseconds", LATENCY_SERIES),
    ),
    createCard(
      "Regions and nodes",
      createNodeTable(nodes),
      createNote(
        "The floor is a node's shortest recent round trip to its nearest majority. No acknowledgement can be faster. ",
        "Lag is the age of the position through which a node has decided every plan.",
      ),
    ),
  ];
}

export class ClusterPage {
  element = createElement("div", { class: "stack cluster-page" });

  constructor({ monitor }, signal) {
    monitor.addListener(() => updateChildren(this.element, createClusterCards(monitor)), signal);
  }
}
