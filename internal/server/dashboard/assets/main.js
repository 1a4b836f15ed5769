// Polls the node that served the page.

import { addSample } from "./plots.js";
import { renderCatchUp, renderLaggingShards, renderTimeline } from "./recovery.js";
import { LEVEL_CURRENT, renderShardMap } from "./shard-map.js";
import { renderHeadline, renderSites, renderSummary } from "./summary.js";

// Nodes measure latency in windows of one second. A longer interval would skip the window that ends a stall.
const POLL_INTERVAL_MS = 500;
const FETCH_TIMEOUT_MS = 5000;

let latestStatus;
let reachableNodes;
let isSurveyRunning = false;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}: ${await response.text()}`);
  return response.json();
}

// The other nodes are asked only while the status does not account for every shard. That can take a second.
async function refreshShardMap(status) {
  if (isSurveyRunning) return;
  if (!status.stale && status.lagging_shard_count + status.blocked_shard_count === 0 && status.serving_shard_count === status.shard_count) {
    reachableNodes = undefined;
    renderShardMap(LEVEL_CURRENT.repeat(status.shard_count));
    return;
  }
  isSurveyRunning = true;
  const survey = await fetchJson("dashboard/survey").catch(() => ({ levels: "" }));
  isSurveyRunning = false;
  reachableNodes = survey.reachable_nodes;
  renderShardMap(survey.levels);
  renderSites(latestStatus, reachableNodes);
}

async function refreshPage() {
  try {
    const status = latestStatus = await fetchJson("v1/status");
    document.body.dataset.outdated = false;
    renderSummary(status);
    renderSites(status, reachableNodes);
    renderTimeline(status);
    renderCatchUp(status);
    renderLaggingShards(status);
    addSample(status);
    refreshShardMap(status);
  } catch (error) {
    document.body.dataset.outdated = true;
    document.title = "no status · twinkv";
    renderHeadline({ tone: "unknown", headline: "This node gives no status: open the dashboard of another node", explanation: error.message });
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
