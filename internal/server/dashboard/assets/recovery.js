// The mode timeline, catch-up progress and the shards that are furthest behind.

import { MODE_TONES, createElement, createRow, createText, findElement, formatBytes, formatCount, formatDuration, formatNoun, formatTime, setChildren, setFigures } from "./dom.js";

const MAX_LAGGING_ROW_COUNT = 5;

// The largest backlog since it was last empty, as seen by this page.
let peakRemainingBytes = 0;

export function renderTimeline({ history, observed_at: observedAt }) {
  const times = [...history.map((change) => Date.parse(change.time)), observedAt ? Date.parse(observedAt) : Date.now()];
  setChildren("timeline", ...history.map((change, index) => {
    const seconds = Math.max(times[index + 1] - times[index], 0) / 1000;
    const segment = createElement("div", { "data-tone": MODE_TONES[change.mode], title: `${change.mode} for ${formatDuration(seconds)}` });
    segment.style.flexGrow = seconds + 1;
    return segment;
  }));
  const range = history.length > 0 ? [times[0], times.at(-1)].map(formatTime) : ["Unknown: only the controller leader has the latest changes."];
  setChildren("timeline-range", ...range.map((text) => createElement("span", {}, text)));
  setChildren("history", ...history.toReversed().map((change) =>
    createElement("li", { "data-tone": MODE_TONES[change.mode] },
      createElement("strong", {}, change.mode),
      createElement("small", {}, [change.state_id > 0 && `state ${change.state_id}`, formatTime(change.time)].filter(Boolean).join(" · ")),
      createElement("p", {}, ...createText(change.cause)))));
}

function describeCatchUp(status, catchUp) {
  if (status.stale) return "Unknown: only the controller leader has these figures.";
  if (catchUp.outpaced) return "Writes outpace catch-up, so the backlog is not shrinking.";
  if (catchUp.replica_count > 0) return `Transferring data to ${formatNoun(catchUp.replica_count, "replica")}.`;
  if (status.lagging_shard_count > 0) return `${formatNoun(status.lagging_shard_count, "shard")} behind; no transfer is running.`;
  return "No replica is catching up.";
}

export function renderCatchUp(status) {
  const catchUp = status.stale ? {} : status.catch_up ?? {};
  const remainingBytes = catchUp.remaining_bytes ?? 0;
  peakRemainingBytes = remainingBytes > 0 ? Math.max(peakRemainingBytes, remainingBytes) : 0;
  setChildren("catch-up-text", describeCatchUp(status, catchUp));
  Object.assign(findElement("catch-up-progress"), { hidden: remainingBytes === 0, value: 1 - remainingBytes / (peakRemainingBytes || 1) });
  setFigures("catch-up-figures", status.stale ? {} : {
    ...(remainingBytes > 0 && {
      Remaining: formatBytes(remainingBytes),
      Rate: `${formatBytes(catchUp.bytes_per_second)}/s`,
      Budget: `${formatBytes(catchUp.budget_bytes_per_second)}/s`,
      "Time left": catchUp.estimated_seconds > 0 ? formatDuration(catchUp.estimated_seconds) : "unknown",
    }),
    "Lagging shards": formatCount(status.lagging_shard_count),
    "Retained log": formatBytes(catchUp.archive_bytes ?? 0),
  });
}

export function renderLaggingShards({ stale, lagging_shards: shards }) {
  const rows = shards.slice(0, stale ? 0 : MAX_LAGGING_ROW_COUNT).map((shard) =>
    createRow("td", shard.shard, shard.leader, formatCount(shard.lag_entry_count), shard.reason));
  setChildren("lagging-shards", ...(rows.length > 0 ? [createRow("th", "Shard", "Leader", "Lag", "Reason"), ...rows] : []));
}
