// Derives what the page says from the response of /v1/status. Nothing here touches the document.

import { formatList, formatQuantity, formatState } from "./format.js";

const LATENCY_COUNTER = /^produceLatencyMillis\.(\d+)-(\d+)$/;

export function listBrokers(status, regionName) {
  return status.brokers.filter((broker) => broker.region === regionName && broker.state !== "DECOMMISSIONED");
}

export function findController(status, regionName) {
  return status.controllers.find((controller) => controller.region === regionName);
}

/** Returns null if no broker reports counter `name`. */
export function sumCounter(brokers, name) {
  const values = brokers.map((broker) => broker.counters[name]).filter((value) => value != null);
  return values.length === 0 ? null : values.reduce((total, value) => total + value);
}

/** Merges the brokers' buckets and interpolates within one. Returns null without requests. */
export function computeLatencyMillis(brokers, quantile) {
  const buckets = new Map();
  let totalCount = 0;
  for (const [name, count] of brokers.flatMap((broker) => Object.entries(broker.counters))) {
    const bounds = LATENCY_COUNTER.exec(name);
    if (bounds) {
      buckets.set(name, { lower: Number(bounds[1]), upper: Number(bounds[2]), count: count + (buckets.get(name)?.count ?? 0) });
      totalCount += count;
    }
  }
  let rank = quantile * totalCount;
  for (const { lower, upper, count } of [...buckets.values()].sort((first, second) => first.lower - second.lower)) {
    if (rank <= count) {
      return lower + ((upper - lower) * rank) / count;
    }
    rank -= count;
  }
  return null;
}

export function describeNode(node, status) {
  if (node.state === "DECOMMISSIONED") {
    return { tone: "unknown", label: "Decommissioned" };
  }
  if (node.impairment && !status.isStale) {
    return { tone: node.isUp ? "warning" : "bad", label: `${formatState(node.impairment.state.toUpperCase())}: ${node.impairment.description}` };
  }
  if (!node.isUp) {
    return status.isStale ? { tone: "unknown", label: "Unreachable" } : { tone: "bad", label: "Down" };
  }
  if (node.isDraining) {
    return { tone: "warning", label: "Draining" };
  }
  if (node.gapReplicaCount > 0) {
    return { tone: "warning", label: "Backfilling" };
  }
  if (node.outOfSyncReplicaCount > 0) {
    return { tone: "warning", label: "Out of sync" };
  }
  return node.state === "ACTIVE" ? { tone: "good", label: "In sync" } : { tone: "warning", label: formatState(node.state) };
}

export function describeRegion(region, status) {
  if (status.isStale) {
    return { tone: "unknown", label: region.upBrokerCount === 0 ? "Unreachable" : "Unknown" };
  }
  if (region.upBrokerCount === 0) {
    return { tone: "bad", label: "Down" };
  }
  if (!region.canBeLost) {
    return { tone: "warning", label: "Must stay up" };
  }
  return { tone: computeHealthTone(region, status) === "good" ? "good" : "unknown", label: "Can be lost" };
}

/** Rates the region's own brokers, whether or not the other regions depend on it. */
export function computeHealthTone(region, status) {
  if (region.upBrokerCount === 0) {
    return status.isStale ? "unknown" : "bad";
  }
  return listBrokers(status, region.name).every((broker) => describeNode(broker, status).tone === "good") ? "good" : "warning";
}

/** Combines both directions. A region without reporting brokers contributes no peers. */
export function describeLink(status, first, second) {
  const links = status.links.filter((link) => [link.fromRegion, link.toRegion].every((name) => name === first || name === second));
  const sumLinks = (getValue) => links.reduce((total, link) => total + getValue(link), 0);
  const peerCount = sumLinks((link) => link.peerCount);
  const connectedCount = sumLinks((link) => link.connectedPeerCount);
  if (connectedCount === 0) {
    return peerCount === 0 ? { tone: "unknown", label: "no data" } : { tone: "bad", label: "down" };
  }
  const roundTrip = `${Math.round(sumLinks((link) => link.roundTripMillis * link.connectedPeerCount) / connectedCount)} ms`;
  if (sumLinks((link) => link.relayedPeerCount) > 0) {
    return { tone: "warning", label: `${roundTrip}, relayed` };
  }
  return connectedCount < peerCount
    ? { tone: "warning", label: `${roundTrip}, ${Math.floor((100 * connectedCount) / peerCount)}% up` }
    : { tone: "good", label: roundTrip };
}

function listActivePermits(status) {
  return status.permits.filter((permit) => permit.state !== "WAITING");
}

function explainDeficit(region, status) {
  const brokers = listBrokers(status, region.name);
  const controller = findController(status, region.name);
  const downCount = region.brokerCount - region.upBrokerCount;
  if (region.upBrokerCount === 0) {
    return [`Region ${region.name} is down or cut off.`];
  }
  const gapCount = brokers.reduce((total, broker) => total + broker.gapReplicaCount, 0);
  const laggingCount = brokers.reduce((total, broker) => total + (broker.isUp ? broker.outOfSyncReplicaCount : 0), 0) - gapCount;
  const permitCount = listActivePermits(status).filter((permit) => permit.region === region.name).length;
  const findings = [
    permitCount > 0 && `${formatQuantity(permitCount, "node")} with a permit to stop`,
    downCount > 0 && `${formatQuantity(downCount, "broker")} down`,
    gapCount > 0 && `${formatQuantity(gapCount, "replica")} backfilling`,
    laggingCount > 0 && status.leaderlessCount === 0 && `${formatQuantity(laggingCount, "replica")} behind`,
    controller?.isUp !== true && "its controller down",
    controller?.isUp && controller.outOfSyncReplicaCount > 0 && "its controller behind",
  ].filter(Boolean);
  return findings.length === 0 ? [] : [`Region ${region.name} has ${formatList(findings)}.`];
}

function explainConsequence(status) {
  const relayed = status.links.find((link) => link.relayedPeerCount > 0);
  if (relayed) {
    return `Regions ${relayed.fromRegion} and ${relayed.toRegion} reach each other through the third region. Losing that one could stop all writes.`;
  }
  if (listActivePermits(status).some((permit) => status.brokers.some((broker) => broker.id === permit.nodeId))) {
    return "Losing another region could stop the partitions of a broker that has a permit.";
  }
  // A controller leader of release 0.2.1 does not report reducedQuorumCount.
  const stoppableCount = status.reducedQuorumCount ?? status.underReplicatedCount;
  if (stoppableCount > 0) {
    return `Losing a region that must stay up could stop up to ${formatQuantity(stoppableCount, "partition")}.`;
  }
  return status.underReplicatedCount === 0
    ? "Losing another region would stop topic changes and permits, but not reads or writes."
    : "Writes would survive the loss of another region, but older records would have a single copy.";
}

/** Returns whether every node is up, and only partitions that were just created are not in sync. */
export function isOnlyStarting(status) {
  return status.startingCount > 0 && status.startingCount === status.underReplicatedCount && status.misplacedCount === 0
    && status.regions.every((region) => region.upBrokerCount === region.brokerCount && findController(status, region.name)?.isUp);
}

/** Answers the page's question: returns the tone, the headline and the reasons. */
export function computeVerdict(status) {
  if (status.isStale) {
    return {
      tone: "unknown",
      headline: "Unknown: this view is stale",
      explanation: `Controller ${status.controllerId} cannot reach a majority of the controllers and shows only what it can see. `
        + "If its region is cut off, the other two carry on: open a status page there.",
    };
  }
  if (isOnlyStarting(status)) {
    return { tone: "unknown", headline: `Starting ${formatQuantity(status.startingCount, "new partition")}`, explanation: "All other partitions are in sync." };
  }
  const deficits = status.regions.flatMap((region) => explainDeficit(region, status));
  if (status.leaderlessCount > 0) {
    const headline = `No: ${formatQuantity(status.leaderlessCount, "partition")} without a leader`;
    return { tone: "bad", headline, explanation: [...deficits, "A partition without a leader accepts no writes."].join(" ") };
  }
  if (status.misplacedCount > 0) {
    const headline = `No: ${formatQuantity(status.misplacedCount, "group")} misplaced`;
    return { tone: "bad", headline, explanation: [...deficits, "Their voters are not one per region."].join(" ") };
  }
  const expendable = status.regions.filter((region) => region.canBeLost);
  if (expendable.length < status.regions.length) {
    const names = expendable.filter((region) => region.upBrokerCount > 0).map((region) => region.name);
    return {
      tone: names.length === 0 ? "bad" : "warning",
      headline: names.length === 0 ? "No" : `Only region ${names.join(" or ")}`,
      explanation: [...deficits, explainConsequence(status)].join(" "),
    };
  }
  return { tone: "good", headline: "Yes, any one region", explanation: "Every partition has a leader and is in sync in all three regions." };
}
