// Polls the node that served the page.

import { addSample } from "./plots.js";
import { renderCatchUp, renderLaggingShards, renderTimeline } from "./recovery.js";
import { CONDITION_HEALTHY, CONDITION_UNKNOWN, renderShardMap } from "./shard-map.js";
import { renderOutage, renderSites, renderSummary } from "./summary.js";
import { renderUsage, renderUsageError } from "./usage.js";

// Nodes measure latency in windows of one second. A longer interval would skip the window that ends a stall.
const POLL_INTERVAL_MS = 500;
// Each poll of the usage reaches every storage node.
const USAGE_POLL_INTERVAL_MS = 5000;
const FETCH_TIMEOUT_MS = 5000;

let latestStatus;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}: ${await response.text()}`);
  return response.json();
}

async function fetchConditions(status) {
  if (status.severity === "ok") return Array(status.shard_count).fill(CONDITION_HEALTHY);
  const conditions = status.stale ? null : await fetchJson("dashboard/shards").catch(() => null);
  return conditions ?? Array(status.shard_count).fill(CONDITION_UNKNOWN);
}

async function refreshPage() {
  try {
    const status = latestStatus = await fetchJson("v1/status");
    document.body.dataset.outdated = false;
    renderSummary(status);
    renderSites(status);
    renderTimeline(status);
    renderCatchUp(status);
    renderLaggingShards(status);
    addSample(status);
    renderShardMap(await fetchConditions(status));
  } catch (error) {
    document.body.dataset.outdated = true;
    renderOutage(error, latestStatus);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

async function refreshUsage() {
  await fetchJson("dashboard/usage").then(renderUsage).catch(renderUsageError);
  setTimeout(refreshUsage, USAGE_POLL_INTERVAL_MS);
}

refreshPage();
refreshUsage();
