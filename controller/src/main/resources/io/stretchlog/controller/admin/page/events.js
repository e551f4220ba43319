// The panels of the audit trail.

import { createNote, createTable } from "./dom.js";
import { formatQuantity, formatSeconds } from "./format.js";

const MAX_ROW_COUNT = 50;

function formatTime(event) {
  return new Date(event.time).toLocaleString();
}

export function createEvents(list) {
  const table = createTable(list.events.slice(0, MAX_ROW_COUNT), [
    ["Time", formatTime],
    ["Action", (event) => event.action],
    ["Subject", (event) => event.subject, "text"],
    ["Principal", (event) => event.principal, "text"],
    ["Address", (event) => event.address],
    ["Outcome", (event) => event.outcome],
    ["Details", (event) => event.details, "text"],
  ]);
  const omittedCount = list.events.length - MAX_ROW_COUNT;
  return omittedCount > 0
    ? [table, createNote(`and ${list.hasMore ? "over " : ""}${formatQuantity(omittedCount, "older event")}: see "stretchlog events"`)]
    : table;
}

/** Says since when each region, and each node that is not up, has had its state. */
export function createStates(list, nowMillis) {
  if (list.isStale) {
    return createNote("Unknown without a controller leader.");
  }
  const isRegion = (state) => state.action.startsWith("region.");
  return createTable([...list.states.filter(isRegion), ...list.states.filter((state) => !isRegion(state) && !["node.up", "node.removed"].includes(state.action))], [
    ["Subject", (state) => state.subject, "text"],
    ["State", (state) => state.action.split(".")[1]],
    ["Since", formatTime],
    ["For", (state) => formatSeconds((nowMillis - Date.parse(state.time)) / 1000), "number"],
  ]);
}
