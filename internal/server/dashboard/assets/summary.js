// The headline, both sites and the link.

import { MODE_TONES, createElement, findElement, formatBytes, formatCount, formatNoun, formatTime, setChildren, setFigures } from "./dom.js";

const HEALTH_TONES = { up: "good", joining: "warning", down: "bad", unreachable: "bad", "disk-stalled": "bad" };

function describeCluster(status) {
  if (status.stale) {
    return {
      tone: "bad",
      headline: "The mode cannot be confirmed",
      explanation: `The last state known here is ${status.state_id} (${status.mode}). If only the link is down, ` +
        `${status.primary_site || "the primary site"} may be acknowledging writes that the other site lacks. ` +
        "If the primary site is lost, fence it and promote the secondary: see docs/operating/runbook-primary-loss.md.",
    };
  }
  const explanation = status.waiting_for ? `Waiting for ${status.waiting_for}` : "";
  if (status.mode === "sync" && status.blocked_shard_count > 0) {
    return { tone: "warning", headline: "Writes are stalled; every acknowledged write is in both sites", explanation };
  }
  if (status.mode === "sync") {
    return { tone: status.degraded ? "warning" : "good", headline: "Every acknowledged write is in both sites", explanation };
  }
  return { tone: MODE_TONES[status.mode], headline: `${describeExposure(status)} in ${status.primary_site} only`, explanation };
}

function describeExposure(status) {
  if (status.awaiting_rejoin) return "All data is";
  if (status.single_site_write_count > 0) return `Up to ${formatNoun(status.single_site_write_count, "acknowledged write")}`;
  if (status.lagging_shard_count > 0) return `${formatNoun(status.lagging_shard_count, "shard")} current`;
  return "New writes may be acknowledged";
}

export function renderHeadline({ tone, headline, explanation }, reasons = []) {
  findElement("summary").dataset.tone = tone;
  setChildren("headline", headline);
  setChildren("explanation", explanation);
  setChildren("reasons", ...reasons.map((reason) => createElement("li", {}, reason)));
}

export function renderSummary(status) {
  document.title = `${status.stale ? "unconfirmed" : status.mode} · ${status.cluster_name} · twinkv`;
  setChildren("cluster-name", status.cluster_name);
  const observed = status.observed_at ? `, observed at ${formatTime(status.observed_at)}` : "";
  setChildren("source", `${status.stale ? "Last knowledge of" : "Reported by"} ${status.source}${observed}`);
  renderHeadline(describeCluster(status), [...status.degraded_reasons, status.operation].filter(Boolean));
  setFigures("summary-figures", {
    [status.stale ? "Last known mode" : "Mode"]: status.mode,
    "State ID": status.state_id,
    Generation: status.generation,
    "Shards serving": status.stale ? "unknown" : `${formatCount(status.serving_shard_count)} / ${formatCount(status.shard_count)}`,
    "Writes in one site only": status.stale ? "unknown" : status.awaiting_rejoin ? "all" : formatCount(status.single_site_write_count),
  });
}

// reachableNodes names the storage nodes that answer this node directly. It replaces the health of a stale status.
export function renderSites(status, reachableNodes) {
  const getHealth = (node) => {
    if (!status.stale) return node.health;
    if (!reachableNodes || node.role !== "storage") return "unknown";
    return reachableNodes.includes(node.name) ? "up" : "unreachable";
  };
  const nodes = status.nodes.filter((node) => node.state !== "removed").map((node) => ({ ...node, health: getHealth(node) }));
  renderSite("primary-site", nodes, status.primary_site, "primary", status.stale);
  renderSite("secondary-site", nodes, status.secondary_site, "secondary", status.stale);
  renderLink(status);
}

function createNode(node, isStale) {
  const { health } = node;
  const notes = [health !== "up" && health !== "unknown" && health, node.state === "draining" && "draining", !isStale && node.controller_role === "leader" && "leader"];
  const detail = node.role === "storage"
    ? `${formatNoun(node.replica_count, "replica")}, ${formatNoun(node.leader_count, "leader")}, state ID ${node.state_id}`
    : `controller ${node.controller_role}`;
  return createElement("span", { class: "node", "data-role": node.role, "data-tone": HEALTH_TONES[health] ?? "unknown", title: `${health}, ${detail}` },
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

function renderLink({ stale, link, catch_up: catchUp }) {
  const [tone, label] = stale || !link ? ["unknown", "Link state unknown"] : link.up ? ["good", "Link up"] : ["bad", "Secondary unreachable"];
  const detail = tone === "good"
    ? `${link.round_trip_ms.toFixed(1)} ms round trip · ${formatBytes(link.foreground_bytes_per_second + (catchUp?.bytes_per_second ?? 0))}/s`
    : "";
  findElement("link").dataset.tone = tone;
  setChildren("link", createElement("strong", {}, label), createElement("small", {}, detail));
}
