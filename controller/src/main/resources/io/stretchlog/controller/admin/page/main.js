// Polls this controller's admin API and renders the page.

import { HISTORY_MILLIS, drawChart, drawTopology } from "./charts.js";
import { createBadge, createNote, setContent } from "./dom.js";
import { createEvents, createStates } from "./events.js";
import { formatCount, formatMillis } from "./format.js";
import { TRAFFIC_LISTS, createGroups, createStages, createTraffic } from "./load.js";
import { computeLatencyMillis, computeVerdict, listBrokers, sumCounter } from "./model.js";
import * as panels from "./panels.js";

const POLL_INTERVAL_MILLIS = 2_000;
const LOAD_POLL_INTERVAL_MILLIS = 10_000;
const REQUEST_TIMEOUT_MILLIS = 6_000;
const TOKEN_KEY = "stretchlog.token";

const main = document.querySelector("main");
const loginForm = document.getElementById("login");
let samples = [];
let pageLinks = null;
let lastAnswerTime = null;
let nextLoadPollMillis = 0;
let controllerTimeMillis = 0;

class AuthenticationError extends Error {}

/** Moves a token from the URL to this tab's storage, so that a copied address does not carry it. */
function storeTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname + location.search);
  }
}

/** A proxy's error response has no JSON body. */
async function readError(response) {
  const { message = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
  return new Error(message);
}

async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token && !/^[ -~]+$/.test(token)) {
    throw new AuthenticationError();
  }
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    throw [401, 403].includes(response.status) ? new AuthenticationError() : await readError(response);
  }
  // Durations since the controller's timestamps must not depend on the browser's clock.
  controllerTimeMillis = Date.parse(response.headers.get("Date"));
  return response.json();
}

/** Starts the charts with the controller's samples, moved to this browser's clock. */
async function loadHistory() {
  const { nowMillis, samples: stored } = await fetchJson("v1/history").catch(() => ({ samples: [] }));
  const offsetMillis = Date.now() - nowMillis;
  samples = stored.map((sample) => ({ ...sample, timeMillis: sample.timeMillis + offsetMillis }));
}

function recordSample(status, timeMillis) {
  const regions = status.regions.map(({ name }) => {
    const brokers = listBrokers(status, name);
    return { name, recordRate: sumCounter(brokers, "producedRecordsPerSecond"), latencyMillis: computeLatencyMillis(brokers, 0.99) };
  });
  samples = [...samples.filter((sample) => timeMillis - sample.timeMillis < HISTORY_MILLIS), { timeMillis, regions }];
}

function renderVerdict({ tone, headline, explanation }) {
  document.getElementById("summary").className = `card ${tone}`;
  document.title = `${headline} · Stretchlog`;
  setContent("verdict", headline);
  setContent("explanation", explanation);
}

function renderStatus(status, moves) {
  lastAnswerTime = new Date();
  recordSample(status, lastAnswerTime.getTime());
  loginForm.hidden = true;
  main.hidden = false;
  main.classList.remove("outdated");
  setContent("source", `cluster ${status.clusterId}`);
  setContent("freshness", createBadge(status.isStale ? { tone: "bad", label: "Stale" } : { tone: "good", label: `Live, ${lastAnswerTime.toLocaleTimeString()}` }));
  renderVerdict(computeVerdict(status));
  setContent("totals", panels.createTotals(status));
  setContent("links", drawTopology(status));
  setContent("regions", status.regions.map((each) => panels.createRegionCard(each, status)));
  const chartWidth = document.getElementById("throughput").clientWidth;
  setContent("throughput", drawChart(samples, "recordRate", formatCount, chartWidth));
  setContent("latency", drawChart(samples, "latencyMillis", formatMillis, chartWidth));
  setContent("permits", panels.createPermits(status, controllerTimeMillis));
  setContent("backfill", panels.createBackfill(status));
  setContent("risks", panels.createRisks(status));
  setContent("moves", panels.createMoves(status, moves));
  setContent("brokers", panels.createBrokers(status));
}

/** Each argument is a response's body, or the Error of its request. */
function renderLoad(groups, traffic, events, latency) {
  const renderPanel = (id, result, createContent) =>
    setContent(id, result instanceof Error ? createNote(`Unknown: ${result.message}`) : createContent(result));
  renderPanel("stages", latency, createStages);
  renderPanel("events", events, createEvents);
  renderPanel("states", events, (list) => createStates(list, controllerTimeMillis));
  renderPanel("groups", groups, createGroups);
  for (const listName of TRAFFIC_LISTS) {
    renderPanel(`busiest-${listName}`, traffic, (lists) => createTraffic(lists, listName));
  }
}

/** Runs beside the status polls, because the brokers sample their traffic for a second. */
async function pollLoad() {
  if (performance.now() >= nextLoadPollMillis && !document.hidden) {
    nextLoadPollMillis = performance.now() + LOAD_POLL_INTERVAL_MILLIS;
    renderLoad(...await Promise.all(["v1/groups", "v1/traffic", "v1/events", "v1/latency"].map((path) => fetchJson(path).catch((error) => error))));
  }
}

/** The last verdict must not stay on the screen: a dead controller would keep saying yes. */
function renderFailure(error) {
  loginForm.hidden = true;
  main.hidden = false;
  main.classList.add("outdated");
  setContent("freshness", createBadge({ tone: "bad", label: "Stale" }));
  for (const panel of ["permits", "risks", "moves"]) {
    setContent(panel, panels.createStaleNote());
  }
  for (const badge of document.querySelectorAll("#regions .badge")) {
    badge.replaceWith(createBadge({ tone: "unknown", label: "Unknown" }));
  }
  renderLoad(...Array(4).fill(new Error("the controller does not answer")));
  const age = lastAnswerTime ? `The figures below are from ${lastAnswerTime.toLocaleTimeString()}. ` : "";
  renderVerdict({
    tone: "unknown",
    headline: "Unknown: the controller does not answer",
    explanation: `${age}Open another region's status page. (${error.message})`,
  });
}

function renderLogin() {
  main.hidden = true;
  loginForm.hidden = false;
  document.title = "Stretchlog";
  setContent("freshness");
  setContent("login-error", sessionStorage.getItem(TOKEN_KEY) ? "The controller rejected the token. Each region may have its own." : "");
}

async function pollStatus() {
  storeTokenFromUrl();
  try {
    pageLinks ??= await fetchJson("v1/status-pages");
    setContent("pages", panels.createPageLinks(pageLinks));
    const status = await fetchJson("v1/status");
    if (samples.length === 0) {
      await loadHistory();
    }
    const moves = status.moveCount > 0 && !status.isStale ? await fetchJson("v1/moves").catch(() => []) : [];
    const startMillis = performance.now();
    renderStatus(status, moves);
    main.dataset.renderMillis = (performance.now() - startMillis).toFixed(1);
    pollLoad();
  } catch (error) {
    if (error instanceof AuthenticationError) {
      renderLogin();
    } else {
      renderFailure(error);
    }
  }
}

loginForm.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById("token").value.trim());
  loginForm.reset();
  pollStatus();
});

while (true) {
  await pollStatus();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}
