// Draws the link diagram and the time series as SVG.

import { createElement, createSvg } from "./dom.js";
import { computeHealthTone, describeLink } from "./model.js";

export const HISTORY_MILLIS = 3_600_000;
const MIN_SPAN_MILLIS = 60_000;
const MAX_SAMPLE_GAP_MILLIS = 12_000;
const PLOT = { left: 58, top: 6, height: 96, axisHeight: 20 };
const REGION_POINTS = [[140, 28], [40, 166], [240, 166]];
const MAX_CIRCLE_NAME_LENGTH = 5;

function drawLink(status, firstIndex, secondIndex) {
  const [[x1, y1], [x2, y2]] = [REGION_POINTS[firstIndex], REGION_POINTS[secondIndex]];
  const { tone, label } = describeLink(status, status.regions[firstIndex].name, status.regions[secondIndex].name);
  const [x, y, width] = [(x1 + x2) / 2, (y1 + y2) / 2, 7 * label.length + 12];
  // Long labels on the two slanted links move apart, so that they do not overlap.
  const labelX = x + Math.sign(x - REGION_POINTS[0][0]) * Math.max(0, width / 2 - 46);
  return createSvg("g", { class: tone },
    createSvg("line", { x1, y1, x2, y2 }),
    createSvg("rect", { x: labelX - width / 2, y: y - 11, width, height: 22, rx: 11 }),
    createSvg("text", { x: labelX, y }, label));
}

function drawRegion(status, region, index) {
  const [x, y] = REGION_POINTS[index];
  const labelOffset = region.name.length <= MAX_CIRCLE_NAME_LENGTH ? 0 : index === 0 ? -32 : 34;
  return createSvg("g", { class: computeHealthTone(region, status) },
    createSvg("circle", { cx: x, cy: y, r: 23 }),
    createSvg("text", { x, y: y + labelOffset }, region.name));
}

export function drawTopology(status) {
  const pairs = [[0, 1], [0, 2], [1, 2]].filter(([, second]) => second < status.regions.length);
  return createSvg("svg", { class: "topology", viewBox: "0 0 280 196" },
    pairs.map(([first, second]) => drawLink(status, first, second)),
    status.regions.map((region, index) => drawRegion(status, region, index)));
}

/** Returns the smallest round number that is at least `value` and has a round half. */
function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

/** Missing values and pauses between samples interrupt the line. */
function formatPath(history, getValue, toX, toY) {
  let previousMillis = -Infinity;
  return history.filter((sample) => getValue(sample) != null).map((sample) => {
    const point = `${toX(sample.timeMillis).toFixed(1)} ${toY(getValue(sample)).toFixed(1)}`;
    const command = sample.timeMillis - previousMillis > MAX_SAMPLE_GAP_MILLIS ? `M${point}h0` : `L${point}`;
    previousMillis = sample.timeMillis;
    return command;
  }).join("");
}

/** `history` holds samples of the form {timeMillis, regions: [{name, [field]: value}]}, oldest first. */
export function drawChart(history, field, formatValue, width) {
  const latest = history.at(-1);
  const spanMinutes = Math.ceil(Math.max(MIN_SPAN_MILLIS, latest.timeMillis - history[0].timeMillis) / 60_000);
  const maxValue = roundUpScale(Math.max(10, ...history.flatMap((sample) => sample.regions.map((region) => region[field] ?? 0))));
  const toX = (timeMillis) => width - ((latest.timeMillis - timeMillis) / (spanMinutes * 60_000)) * (width - PLOT.left);
  const toY = (value) => PLOT.top + PLOT.height * (1 - value / maxValue);
  const height = PLOT.top + PLOT.height + PLOT.axisHeight;
  const grid = [0, maxValue / 2, maxValue].flatMap((value) => [
    createSvg("line", { x1: PLOT.left, x2: width, y1: toY(value), y2: toY(value) }),
    createSvg("text", { x: PLOT.left - 8, y: toY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const lines = latest.regions.map((_, index) =>
    createSvg("path", { class: `series-${index}`, d: formatPath(history, (sample) => sample.regions[index]?.[field], toX, toY) }));
  const legend = latest.regions.map((region, index) =>
    createElement("span", { class: `series-${index}` }, `${region.name} `, createElement("strong", {}, formatValue(region[field]))));
  return [
    createElement("div", { class: "legend" }, legend),
    createSvg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}` }, grid, lines,
      createSvg("text", { x: PLOT.left, y: height - 2 }, `${spanMinutes} min ago`),
      createSvg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now")),
  ];
}
