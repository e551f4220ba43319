// The panels of consumer lag, traffic and latency.

import { createNote, createTable } from "./dom.js";
import { MISSING, formatByteRate, formatCount, formatList, formatQuantity, formatSeconds } from "./format.js";

const MAX_ROW_COUNT = 20;
const RATE_COLUMNS = [
  ["Records/s", ({ rates }) => formatCount(rates.writtenRecordsPerSecond), "number"],
  ["Written", ({ rates }) => formatByteRate(rates.writtenBytesPerSecond), "number"],
  ["Read", ({ rates }) => formatByteRate(rates.readBytesPerSecond), "number"],
];
const NAME_COLUMNS = {
  topics: [["Topic", (row) => row.topic, "text"]],
  partitions: [["Partition", (row) => `${row.topic}-${row.partition}`, "text"]],
  clients: [["Client", (row) => row.clientId, "text"], ["Principal", (row) => row.principal, "text"], ["Address", (row) => row.address]],
};

export const TRAFFIC_LISTS = Object.keys(NAME_COLUMNS);

function markLowerBound(group, text) {
  return group.unknownPartitionCount > 0 ? `≥ ${text}` : text;
}

export function createGroups(listing) {
  const { groups, unavailableShardCount, omittedGroupCount = 0 } = listing;
  return [
    unavailableShardCount > 0 && createNote(`The groups of ${formatQuantity(unavailableShardCount, "shard")} are missing.`),
    groups.length === 0 ? createNote("No group was found.") : createTable(groups.slice(0, MAX_ROW_COUNT), [
      ["Group", (group) => group.name, "text"],
      ["State", (group) => group.state],
      ["Members", (group) => formatCount(group.memberCount), "number"],
      ["Records", (group) => markLowerBound(group, formatCount(group.lagRecords)), "number"],
      ["Time", (group) => markLowerBound(group, formatSeconds(group.lagMillis / 1000)), "number"],
    ]),
    groups.length > MAX_ROW_COUNT && createNote(`and ${formatCount(groups.length + omittedGroupCount - MAX_ROW_COUNT)} more`),
  ].filter(Boolean);
}

/** `listName` is one of TRAFFIC_LISTS. */
export function createTraffic(traffic, listName) {
  const rows = traffic[listName].slice(0, MAX_ROW_COUNT);
  return [
    traffic.unavailableBrokerIds.length > 0 && createNote(`Brokers without an answer: ${formatList(traffic.unavailableBrokerIds)}.`),
    rows.length === 0 ? createNote("No traffic in the sampled second.") : createTable(rows, [...NAME_COLUMNS[listName], ...RATE_COLUMNS]),
  ].filter(Boolean);
}

export function createStages(latency) {
  const formatDecimal = (value, unit = "") => (value == null ? MISSING : value.toFixed(1) + unit);
  return createTable(latency.stages, [
    ["Region", (row) => row.region, "text"],
    ["Stage", (row) => (row.peerRegion ? `link to ${row.peerRegion}` : row.stage), "text"],
    ["p50", (row) => formatDecimal(row.p50Millis, " ms"), "number"],
    ["p99", (row) => formatDecimal(row.p99Millis, " ms"), "number"],
    ["Slowest broker", (row) => String(row.slowestBrokerId ?? MISSING), "number"],
    ["Retransmissions/s", (row) => formatDecimal(row.retransmissionsPerSecond), "number"],
  ]);
}
