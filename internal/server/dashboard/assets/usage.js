// The hottest shards and keys, the largest shards, and the disk of each node.

import { createElement, createRow, findElement, formatBytes, formatCount, setChildren } from "./dom.js";

const MAX_KEY_LENGTH = 100;

function renderTable(id, headings, rows, emptyText) {
  setChildren(id, rows.length === 0 ? createElement("p", {}, emptyText)
    : createElement("table", {}, createRow("th", ...headings), ...rows.map((cells) => createRow("td", ...cells))));
}

const formatRates = (rate) => [formatCount(rate.writes_per_second), formatCount(rate.reads_per_second)];

function createKeyElement(quotedKey) {
  const text = quotedKey.length > MAX_KEY_LENGTH ? `${quotedKey.slice(0, MAX_KEY_LENGTH)}…` : quotedKey;
  return createElement("code", { title: quotedKey }, text);
}

function createNodeCells({ name, error, rate, disk }) {
  if (error) return [createElement("span", { title: error }, name), ...Array(7).fill("?")];
  const usedSize = disk.used_bytes === null ? "?" : formatBytes(disk.used_bytes);
  return [name, formatBytes(disk.compaction_debt_bytes), disk.level0_sublevel_count,
    `${usedSize} of ${formatBytes(disk.total_bytes)}`, formatBytes(disk.writable_bytes), formatBytes(disk.state_bytes),
    ...formatRates(rate)];
}

function describeOmissions({ nodes, measured_shard_count: measuredCount, shard_count: shardCount }) {
  const names = nodes.filter((node) => node.error).map((node) => node.name);
  return [
    ...(names.length > 0 ? [`The tables below are partial: no answer from ${names.join(", ")}.`] : []),
    ...(measuredCount < shardCount ? [`The sizes cover ${formatCount(measuredCount)} of ${formatCount(shardCount)} shards.`] : []),
  ].join(" ");
}

function renderNotice(text, hasTables) {
  setChildren("usage-notice", text);
  findElement("usage-notice").hidden = text === "";
  for (const section of document.querySelectorAll(".usage")) section.hidden = !hasTables;
}

export const renderUsageError = (error) => renderNotice(`Hot spots and disk use are unknown: ${error.message}`, false);

export function renderUsage(usage) {
  renderNotice(describeOmissions(usage), true);
  renderTable("hot-shards", ["Shard", "Node", "Writes/s", "Reads/s"],
    usage.hot_shards.map(({ shard, node, rate }) => [shard, node, ...formatRates(rate)]), "No hot shard was found.");
  renderTable("hot-keys", ["Shard", "Writes/s", "Reads/s", "Key"],
    usage.hot_keys.map((key) => [key.shard, ...formatRates(key.rate), createKeyElement(key.quoted_key)]), "No hot key was found.");
  renderTable("largest-shards", ["Shard", "Leader", "Size"],
    usage.largest_shards.map((shard) => [shard.shard, shard.node, formatBytes(shard.size_bytes)]), "No leader answered.");
  renderTable("node-usage", ["Node", "Compaction debt", "Sublevels", "Disk used", "Writable", "State", "Writes/s", "Reads/s"],
    usage.nodes.map(createNodeCells), "");
}
