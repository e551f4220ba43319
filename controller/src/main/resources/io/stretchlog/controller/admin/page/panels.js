// Builds the content of each panel. Lists are capped, so the work does not grow with the partitions.

import { createBadge, createElement, createFigure, createNote, createTable } from "./dom.js";
import { MISSING, formatByteRate, formatBytes, formatCount, formatMillis, formatQuantity, formatSeconds, formatState } from "./format.js";
import { computeLatencyMillis, describeNode, describeRegion, findController, isOnlyStarting, listBrokers, sumCounter } from "./model.js";

const MAX_LISTED_MOVES = 100;
const MAX_LISTED_BLOCKERS = 3;

function createRemainderNote(totalCount, shownCount) {
  return totalCount > shownCount ? [createNote(`and ${formatCount(totalCount - shownCount)} more`)] : [];
}

export function createStaleNote() {
  return createNote("Unknown while this view is stale.");
}

export function createPageLinks({ region, urlsByRegion }) {
  const otherNames = Object.keys(urlsByRegion).filter((name) => name !== region).sort();
  return [createElement("b", {}, `Seen from region ${region}`), ...otherNames.map((name) => createElement("a", { href: urlsByRegion[name] }, `region ${name}`))];
}

export function createTotals(status) {
  const createProblem = (label, count, tone) =>
    status.isStale ? createFigure(label, MISSING) : createFigure(label, formatCount(count), count > 0 && !isOnlyStarting(status) ? tone : "");
  return [
    createFigure("topics", formatCount(status.topicCount)),
    createFigure("partitions", formatCount(status.partitionCount)),
    createProblem("leaderless", status.leaderlessCount, "bad"),
    createProblem("under-replicated", status.underReplicatedCount, "warning"),
    createProblem("misplaced", status.misplacedCount, "bad"),
  ];
}

function createNodeTile(node, status) {
  const { tone, label } = describeNode(node, status);
  return createElement("span", { class: `node ${tone}`, title: `Node ${node.id}: ${label}` }, node.id);
}

function describeController(controller, status) {
  if (!controller?.isUp) {
    return "down";
  }
  if (status.isStale) {
    return "has no leader";
  }
  return controller.id === status.leaderControllerId ? "leads" : "follows";
}

export function createRegionCard(region, status) {
  const brokers = listBrokers(status, region.name);
  const controller = findController(status, region.name);
  const isUnreachable = status.isStale && region.upBrokerCount === 0;
  const failureRate = sumCounter(brokers, "failedBatchesPerSecond");
  const [median, tail] = [0.5, 0.99].map((quantile) => computeLatencyMillis(brokers, quantile));
  return createElement("div", { class: "card region" },
    createElement("div", { class: "title" }, createElement("h3", {}, `Region ${region.name}`), createBadge(describeRegion(region, status))),
    createNote(isUnreachable
      ? "No broker reports to this controller"
      : `${region.upBrokerCount} of ${formatQuantity(region.brokerCount, "broker")} up · controller ${describeController(controller, status)}`),
    createElement("div", { class: "nodes" }, brokers.map((broker) => createNodeTile(broker, status))),
    failureRate > 0 ? createElement("p", { class: "bad" }, `Failed batches: ${formatCount(failureRate)} per second`) : [],
    createElement("dl", {},
      createFigure("leaders", formatCount(isUnreachable ? null : region.leaderCount)),
      createFigure("produce p50", formatMillis(median)),
      createFigure("produce p99", formatMillis(tail)),
      createFigure("produced", formatByteRate(sumCounter(brokers, "producedBytesPerSecond"))),
      createFigure("consumed", formatByteRate(sumCounter(brokers, "fetchedBytesPerSecond"))),
      createFigure("WAN out", formatByteRate(sumCounter(brokers, "crossRegionSentBytesPerSecond")))));
}

function createBlockers(blockers) {
  const lines = blockers.slice(0, MAX_LISTED_BLOCKERS).map((blocker) => {
    const names = blocker.partitions.slice(0, MAX_LISTED_BLOCKERS);
    const remainder = blocker.partitionCount > names.length ? ` and ${formatCount(blocker.partitionCount - names.length)} more` : "";
    return createElement("p", {}, blocker.reason, createElement("span", { class: "muted" }, names.length > 0 ? `: ${names.join(", ")}${remainder}` : ""));
  });
  return lines.length === 0 ? MISSING : [...lines, ...createRemainderNote(blockers.length, lines.length)];
}

export function createPermits(status, nowMillis) {
  if (status.isStale) {
    return createStaleNote();
  }
  if (status.permits.length === 0) {
    return createNote("No node is waiting to stop or recovering from a stop.");
  }
  return createTable(status.permits.toSorted((first, second) => (first.state === "WAITING") - (second.state === "WAITING")), [
    ["Node", (permit) => `${permit.nodeId} in ${permit.region}`],
    ["State", (permit) => createBadge({ tone: permit.state === "WAITING" ? "unknown" : "warning", label: formatState(permit.state) })],
    ["Age", (permit) => formatSeconds((nowMillis - permit.requestTimeMillis) / 1000), "number"],
    ["Reason", (permit) => permit.reason, "text"],
    ["Waits for", (permit) => createBlockers(permit.blockers), "text"],
  ]);
}

function createProgress({ backfillCompletedBytes = 0, backfillRemainingBytes }) {
  const fraction = backfillCompletedBytes / Math.max(1, backfillCompletedBytes + backfillRemainingBytes);
  return [createElement("progress", { value: fraction }), `${Math.floor(100 * fraction)}%`];
}

function formatRemainingTime({ backfillStalledRangeCount, backfillRemainingSeconds }) {
  if (backfillStalledRangeCount > 0) {
    return createBadge({ tone: "bad", label: "No source" });
  }
  return backfillRemainingSeconds < 0 ? MISSING : formatSeconds(backfillRemainingSeconds);
}

export function createBackfill(status) {
  const brokers = status.brokers.filter((broker) => broker.gapReplicaCount > 0);
  if (brokers.length === 0) {
    return createNote("No reporting broker has a gap to fill.");
  }
  return createTable(brokers, [
    ["Broker", (broker) => `${broker.id} in ${broker.region}`],
    ["Progress", (broker) => createProgress(broker.counters)],
    ["Replicas", (broker) => formatCount(broker.gapReplicaCount), "number"],
    ["Remaining", (broker) => formatBytes(broker.counters.backfillRemainingBytes), "number"],
    ["Rate", (broker) => formatByteRate(broker.counters.backfillBytesPerSecond), "number"],
    ["Done in", (broker) => formatRemainingTime(broker.counters), "number"],
  ]);
}

/** Only a leader knows which replicas are in sync. Without one, `risk` lists them all. */
function describeOutOfSyncReplicas(risk, status) {
  const names = risk.outOfSyncBrokerIds.map((id) => {
    const broker = status.brokers.find((each) => each.id === id);
    return `broker ${id}${!broker?.isUp ? " (down)" : broker.gapReplicaCount > 0 ? " (backfilling)" : ""}`;
  });
  return (risk.leaderId < 0 ? "Unknown. Its replicas: " : "") + names.join(", ");
}

export function createRisks(status) {
  if (status.isStale) {
    return createStaleNote();
  }
  if (status.partitionsAtRisk.length === 0) {
    return createNote("Every partition has three replicas in sync.");
  }
  const table = createTable(status.partitionsAtRisk, [
    ["Partition", (risk) => risk.partition, "text"],
    ["Leader", (risk) => (risk.leaderId < 0 ? createBadge({ tone: isOnlyStarting(status) ? "unknown" : "bad", label: "None" }) : `broker ${risk.leaderId}`)],
    ["Out of sync", (risk) => describeOutOfSyncReplicas(risk, status), "text"],
  ]);
  return [table, ...createRemainderNote(status.underReplicatedCount, status.partitionsAtRisk.length)];
}

/** `moves` is empty if the controller could not list them. */
export function createMoves(status, moves) {
  if (status.isStale) {
    return createStaleNote();
  }
  if (moves.length === 0) {
    return createNote(status.moveCount === 0 ? "No replica is moving." : `${formatQuantity(status.moveCount, "move")} in progress.`);
  }
  const table = createTable(moves.slice(0, MAX_LISTED_MOVES), [
    ["Partition", (move) => move.partition, "text"],
    ["Brokers", (move) => `${move.sourceNodeId} → ${move.targetNodeId} in ${move.region}`],
    ["Phase", (move) => formatState(move.phase)],
    ["Waits for", (move) => createBlockers(move.blockers), "text"],
  ]);
  return [table, ...createRemainderNote(moves.length, MAX_LISTED_MOVES)];
}

export function createBrokers(status) {
  return createTable(status.brokers, [
    ["Broker", (broker) => broker.id],
    ["Region", (broker) => broker.region],
    ["State", (broker) => createBadge(describeNode(broker, status))],
    ["Client address", (broker) => broker.clientAddress],
    ["Replicas", (broker) => formatCount(broker.replicaCount), "number"],
    ["Leaders", (broker) => formatCount(broker.isUp ? broker.leaderCount : null), "number"],
    ["Out of sync", (broker) => formatCount(status.isStale ? null : broker.outOfSyncReplicaCount), "number"],
    ["Records/s", (broker) => formatCount(broker.counters.producedRecordsPerSecond), "number"],
    ["Produced", (broker) => formatByteRate(broker.counters.producedBytesPerSecond), "number"],
    ["Consumed", (broker) => formatByteRate(broker.counters.fetchedBytesPerSecond), "number"],
    ["Produce p99", (broker) => formatMillis(computeLatencyMillis([broker], 0.99)), "number"],
    ["Free disk", (broker) => formatBytes(broker.counters.diskFreeBytes), "number"],
  ]);
}
