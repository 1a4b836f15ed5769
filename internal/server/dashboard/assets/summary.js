// The headline, both sites and the link.

import { createElement, createText, findElement, formatBytes, formatCount, formatNoun, formatTime, setChildren, setFigures } from "./dom.js";

const HEALTH_TONES = { up: "good", joining: "warning", down: "bad", unreachable: "bad", "one-way": "bad", "disk-stalled": "bad", "disk-full": "bad", "network-stalled": "bad" };
const SEVERITY_TONES = { ok: "good", warning: "warning", critical: "bad" };
const LINK_STATES = {
  up: ["good", "Link up"], degraded: ["warning", "Link degraded"], "one-way": ["bad", "Link cut one way"], down: ["bad", "Secondary unreachable"],
};

let selectedNodeName;

function renderHeadline({ severity, headline, advice }, reasons = []) {
  findElement("summary").dataset.tone = SEVERITY_TONES[severity] ?? "unknown";
  setChildren("headline", headline);
  setChildren("advice", ...createText(advice));
  setChildren("reasons", ...reasons.map((reason) => createElement("li", {}, ...createText(reason))));
}

// lastStatus is undefined if the serving node has never answered.
export function renderOutage(error, lastStatus) {
  document.title = "no status · twinkv";
  renderHeadline({ headline: "This node gives no status: open the dashboard of another node", advice: error.message });
  const others = (lastStatus?.nodes ?? []).filter((node) => node.role === "storage" && node.state !== "removed" && node.http_address !== location.host);
  setChildren("other-dashboards", ...others.map((node) =>
    createElement("a", { class: "node", "data-tone": "info", href: `${location.protocol}//${node.http_address}/` }, node.name)));
}

const formatBound = (count) => count > 0 ? `≤ ${formatCount(count)}` : formatCount(count);

// The writes that never reached the secondary site are shown apart, because an unreachable disk may have lost others.
function describeSingleSiteWrites({ stale, awaiting_rejoin: isAwaitingRejoin, single_site_write_count: count, unreplicated_write_count: unreplicatedCount }) {
  if (isAwaitingRejoin && !stale) return { "Writes in one site only": "all" };
  return {
    "Writes in one site only": formatBound(count),
    ...(count === null && unreplicatedCount !== null && { "Writes never replicated": formatBound(unreplicatedCount) }),
  };
}

// describeGuard returns no figure unless the cluster has the manual policy or an arbiter.
function describeGuard({ stale, settings, arbiter_health: arbiterHealth, sync_provable: isSyncProvable }) {
  const figures = {};
  if (settings?.async_policy === "manual") figures["Async policy"] = "manual";
  if (settings?.arbiter_address) figures.Arbiter = arbiterHealth || "unknown";
  if (Object.keys(figures).length > 0) figures["Sync provable"] = stale ? "unknown" : isSyncProvable ? "yes" : "no";
  return figures;
}

// The verdict is about a past event. Only the headline says whether the data is safe now.
function renderPromotion({ promotion, stale, missing_writes: recoveries }) {
  findElement("promotion").hidden = !promotion;
  if (!promotion) return;
  const mayHaveLostWrites = promotion.verdict !== "no-data-loss";
  // A stale status lists no recovery, so it cannot tell an open loss from a settled one.
  const isOpen = !stale && (recoveries.length === 0 || recoveries.some((missing) => missing.open));
  findElement("promotion").dataset.tone = mayHaveLostWrites && isOpen ? "bad" : "unknown";
  const staleNote = stale ? " The status is stale, so it is unknown whether that loss is settled." : "";
  setChildren("promotion",
    createElement("h3", {}, `Promotion of ${formatTime(promotion.promoted_at)}: ${promotion.amended ? "amended to " : ""}${promotion.verdict}`),
    ...(mayHaveLostWrites ? [createElement("p", {}, promotion.summary + staleNote)] : []),
    createElement("small", {}, `Basis: ${promotion.basis}. The verdict covers no failure after that time.`));
}

function createRecovery({ id, time, state, open: isOpen, summary, exported_write_count: exportedCount, open_conflict_count: conflictCount, acceptance }) {
  const details = [
    time && formatTime(time), exportedCount > 0 && `${formatNoun(exportedCount, "write")} exported`,
    conflictCount > 0 && formatNoun(conflictCount, "open conflict"),
    acceptance && `accepted at ${formatTime(acceptance.time)} by ${acceptance.actor}: ${acceptance.reason}`,
  ];
  return createElement("li", { "data-tone": isOpen ? "bad" : "unknown" },
    createElement("strong", {}, `${id}: ${state}`), createElement("small", {}, details.filter(Boolean).join(" · ")),
    createElement("p", {}, ...createText(summary)));
}

function renderMissingWrites(recoveries) {
  findElement("missing-writes").hidden = recoveries.length === 0;
  setChildren("recoveries", ...recoveries.toReversed().toSorted((a, b) => b.open - a.open).map(createRecovery));
}

export function renderSummary(status) {
  document.title = `${status.stale ? "unconfirmed" : status.mode} · ${status.cluster_name} · twinkv`;
  setChildren("cluster-name", status.cluster_name);
  const observed = status.observed_at ? `, observed at ${formatTime(status.observed_at)}` : "";
  setChildren("source", `${status.stale ? "Last knowledge of" : "Reported by"} ${status.source}${observed}`);
  setChildren("other-dashboards");
  renderPromotion(status);
  renderMissingWrites(status.missing_writes);
  renderHeadline(status, [...status.degraded_reasons, status.operation, status.waiting_for && `waiting for ${status.waiting_for}`, ...status.notices].filter(Boolean));
  setFigures("summary-figures", {
    Mode: status.stale ? "unknown" : status.mode,
    "State ID": status.state_id ?? "unknown",
    Generation: status.generation,
    "Shards unavailable": formatCount(status.unavailable_shard_count),
    "Shards unprotected": formatCount(status.unprotected_shard_count),
    "Shards with a third voter": formatCount(status.third_voter_shard_count),
    ...describeSingleSiteWrites(status),
    "Ready for promotion": status.stale ? "unknown" : status.promotion_ready ? "yes" : "no",
    ...describeGuard(status),
  });
}

export function renderSites(status) {
  // A stale status has the view of one node, which cannot tell a dead peer from one behind a cut link.
  const nodes = status.nodes.filter((node) => node.state !== "removed")
    .map((node) => ({ ...node, health: status.stale && node.health === "down" ? "unreachable" : node.health }));
  renderSite("primary-site", nodes, status.primary_site, "primary", status.stale);
  renderSite("secondary-site", nodes, status.secondary_site, "secondary", status.stale);
  renderLink(status);
  setChildren("node-detail", ...nodes.filter((node) => node.name === selectedNodeName).map(describeNode).flatMap(createText));
  findElement("sites").onclick = ({ target }) => {
    selectedNodeName = target.dataset.name ?? selectedNodeName;
    renderSites(status);
  };
}

function describeNode(node) {
  const facts = [node.health, node.controller_role, `rack ${node.rack}`];
  if (node.role === "storage" && node.replica_count !== null) {
    facts.push(formatNoun(node.replica_count, "replica"), node.health !== "down" && formatNoun(node.leader_count ?? 0, "leader"));
  }
  return `${node.name}: ${[...facts, ...node.alarms.map((alarm) => alarm.detail)].filter(Boolean).join(", ")}`;
}

function createNode(node, isStale) {
  const { health } = node;
  const notes = [
    health !== "up" && health !== "unknown" && health, node.state === "draining" && "draining",
    !isStale && node.controller_role === "leader" && "leader", ...node.alarms.map((alarm) => alarm.kind),
  ];
  const tone = health === "up" && node.alarms.length > 0 ? "warning" : HEALTH_TONES[health] ?? "unknown";
  return createElement("button", { class: "node", "data-name": node.name, "data-role": node.role, "data-tone": tone, "aria-pressed": node.name === selectedNodeName },
    [node.name, ...notes.filter(Boolean)].join(" · "));
}

function renderSite(id, nodes, site, role, isStale) {
  const [storageNodes, controllers] = ["storage", "controller"].map((kind) => nodes.filter((node) => node.site === site && node.role === kind));
  const upCount = storageNodes.filter((node) => node.health === "up").length;
  const health = storageNodes.some((node) => node.health === "unknown")
    ? "health unknown"
    : `${upCount} of ${formatNoun(storageNodes.length, "storage node")} ${isStale ? "reachable from here" : "up"}`;
  setChildren(id,
    createElement("h3", {}, `${site} (${role})`, createElement("small", {}, health)),
    ...[storageNodes, controllers].map((group) => createElement("div", { class: "nodes" }, ...group.map((node) => createNode(node, isStale)))));
}

function renderLink({ link, catch_up: catchUp }) {
  const [tone, label] = LINK_STATES[link?.state] ?? ["unknown", "Link state unknown"];
  const roundTrip = link?.round_trip_ms > 0 ? `${link.round_trip_ms.toFixed(1)} ms round trip` : "round trip unknown";
  const detail = link?.up
    ? `${roundTrip} · ${formatBytes(link.foreground_bytes_per_second + (catchUp?.bytes_per_second ?? 0))}/s`
    : "";
  findElement("link").dataset.tone = tone;
  setChildren("link", createElement("strong", {}, label), createElement("small", {}, detail));
}
