// Polls the nodes' reports, and derives rates and latencies from the changes of their counters.

import { callApi, getPositionMillis } from "./api.js";
import { repeatWhileVisible } from "./polling.js";

const POLL_INTERVAL_MILLIS = 2000;

/** The node waits up to 2 s for the reports of the others. */
const POLL_TIMEOUT_MILLIS = 3500;

/** No rate or line spans a longer time between two polls. */
const MAX_POLL_GAP_MILLIS = POLL_INTERVAL_MILLIS + POLL_TIMEOUT_MILLIS;
export const HISTORY_MILLIS = 120_000;

/** The polls that one rate or latency covers. */
const WINDOW_POLL_COUNT = 3;

function sumValues(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}

/** Returns the round trip to the nearest majority, or NaN if the node hears no majority. */
function computeFloorMillis({ replication: { streams } }, ownRegionIndex) {
  const roundTrips = streams
    .filter((stream, index) => index !== ownRegionIndex && stream.is_owner_timely)
    .map((stream) => stream.min_round_trip_micros / 1000)
    .filter((millis) => millis > 0)
    .sort((first, second) => first - second);
  return [0, ...roundTrips][Math.floor(streams.length / 2)] ?? Number.NaN;
}

/** Returns whether the node with `status` can get a plan decided. */
export function isServing(status) {
  return Boolean(status?.serving && status.replication.has_majority);
}

/** Counters are comparable only between polls in which the same processes report and serve. */
function formatMembership(poll) {
  return poll.nodes.map(({ status }) => [status?.replication.incarnation, status?.serving]).join();
}

/** Returns the counters' increase, or undefined if the node does not report. */
function subtractReports(later, earlier) {
  if (!later) {
    return undefined;
  }
  const subtractCounter = (name) => (later.counters[name] ?? 0) - (earlier.counters[name] ?? 0);
  const [latency, earlierLatency] = [later.verdict_latency, earlier.verdict_latency];
  const increase = {
    submittedCount: subtractCounter("api_submissions"),
    failedCount:
      subtractCounter("api_refused_submissions") + subtractCounter("api_unknown_outcomes"),
    verdictCount: latency.count - earlierLatency.count,
    totalMillis: latency.total_millis - earlierLatency.total_millis,
    buckets: latency.buckets.map((bucket, index) => ({
      maxMillis: bucket.max_millis,
      count: bucket.count - earlierLatency.buckets[index].count,
    })),
  };
  return increase.submittedCount < 0 ? undefined : increase;
}

/** Combines nodes. The floor is weighted by verdicts, as the mean latency is. */
function summarizeTraffic(nodes, seconds) {
  const measured = nodes.filter((node) => node.increase);
  const sumIncrease = (name) => sumValues(measured, (node) => node.increase[name]);
  const verdictCount = sumIncrease("verdictCount");
  const withFloor = nodes.filter((node) => Number.isFinite(node.floorMillis));
  const getWeight = (node) => (verdictCount > 0 ? (node.increase?.verdictCount ?? 0) : 1);
  const p99Bucket = measured[0]?.increase.buckets.find(
    (_, index) =>
      sumValues(measured, (node) => node.increase.buckets[index].count) >= 0.99 * verdictCount,
  );
  const divisor = measured.length > 0 ? seconds : Number.NaN;
  return {
    // A report can fall between the increments of the two counters.
    savedRate: Math.max(0, sumIncrease("submittedCount") - sumIncrease("failedCount")) / divisor,
    failedRate: sumIncrease("failedCount") / divisor,
    meanMillis: sumIncrease("totalMillis") / verdictCount,
    p99BoundMillis: verdictCount > 0 ? (p99Bucket?.maxMillis ?? Infinity) : Number.NaN,
    floorMillis:
      sumValues(withFloor, (node) => node.floorMillis * getWeight(node)) /
      sumValues(withFloor, getWeight),
  };
}

export class ClusterMonitor {
  /** Each node of the topology with its `status` or `error`, and its `traffic`. */
  nodes = [];
  /** The whole cluster's traffic at each recent poll, oldest first. */
  samples = [];
  /** The verdict counts, unless the node is recovering. */
  state;
  /** Why the latest poll failed, if it did. */
  error;

  /** The browser's time at the latest successful poll. */
  answerMillis = Date.now();
  /** The element of `nodes` that serves the console. */
  ownNode;
  /** The age of the state that reads of this node reflect, or NaN if it has none. */
  dataAgeMillis = Number.NaN;

  #topology;
  #ownName;
  #polls = [];
  #events = new EventTarget();

  constructor({ node, topology }, signal) {
    this.#topology = topology;
    this.#ownName = node;
    this.#pollCluster().then(() =>
      repeatWhileVisible(() => this.#pollCluster(), signal, POLL_INTERVAL_MILLIS),
    );
  }

  /** Calls `listener` now and after each poll, until `signal` aborts. */
  addListener(listener, signal) {
    this.#events.addEventListener("poll", listener, { signal });
    listener();
  }

  async #pollCluster() {
    // The first poll has no figures to outdate, and may wait for the node to connect to the others.
    const options = this.ownNode ? { timeoutMillis: POLL_TIMEOUT_MILLIS } : {};
    try {
      const [poll, state] = await Promise.all([
        callApi("/v1/cluster/status", options),
        // A recovering node refuses this read, but still reports on the nodes.
        callApi("/v1/state", options).catch(() => undefined),
      ]);
      this.state = state;
      this.#addPoll(poll);
      this.#measureDataAge(Date.parse(poll.time));
      this.answerMillis = Date.now();
      this.error = undefined;
    } catch (error) {
      this.error = error;
    }
    this.#events.dispatchEvent(new Event("poll"));
  }

  /** The state covers all shards, and the node's lag only its own. */
  #measureDataAge(timeMillis) {
    this.ownNode = this.nodes.find(({ name }) => name === this.#ownName);
    const { lag_micros: lagMicros, replication } = this.ownNode.status;
    const positionClockMillis = timeMillis - replication.clock_lag_micros / 1000;
    const stateAgeMillis = this.state
      ? positionClockMillis - getPositionMillis(this.state.applied_set.through)
      : 0;
    this.dataAgeMillis = Math.max(lagMicros / 1000, stateAgeMillis);
  }

  #addPoll(poll) {
    const timeMillis = Date.parse(poll.time);
    const previous = this.#polls.at(-1) ?? poll;
    if (
      timeMillis - Date.parse(previous.time) > MAX_POLL_GAP_MILLIS ||
      formatMembership(previous) !== formatMembership(poll)
    ) {
      this.#polls = [];
      // A sample without values interrupts the lines of the charts.
      this.samples.push({ timeMillis });
    }
    this.#polls = [...this.#polls.slice(-WINDOW_POLL_COUNT), poll];
    const [earlier] = this.#polls;
    const seconds = (timeMillis - Date.parse(earlier.time)) / 1000;
    const regionNames = this.#topology.regions.map((region) => region.name);
    this.nodes = poll.nodes.map((report, index) => {
      const address = this.#topology.nodes[index];
      const regionIndex = regionNames.indexOf(address.region);
      const node = {
        ...address,
        ...report,
        regionIndex,
        floorMillis: report.status ? computeFloorMillis(report.status, regionIndex) : Number.NaN,
        increase: subtractReports(report.status, earlier.nodes[index].status),
      };
      return { ...node, traffic: summarizeTraffic([node], seconds) };
    });
    this.samples = [
      ...this.samples.filter((sample) => sample.timeMillis >= timeMillis - HISTORY_MILLIS),
      { timeMillis, ...summarizeTraffic(this.nodes, seconds) },
    ];
  }
}
