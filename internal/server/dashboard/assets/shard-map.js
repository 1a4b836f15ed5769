// One cell for each shard, colored by its condition.

import { createElement, findElement, formatCount, setChildren } from "./dom.js";

// Indexed by ShardCondition of admin.proto, with one more element for a stale status.
const CONDITIONS = [
  { label: "unavailable", color: "#c2261f" },
  { label: "in both sites", color: "#4db386" },
  { label: "a replica is down or behind", color: "#f7e9b0" },
  { label: "one more dead node would stop it", color: "#f0bf2a" },
  { label: "not current in both sites", color: "#ee8a2b" },
  { label: "no replica reachable in the other site", color: "#6b2fa3" },
  { label: "waiting for the secondary site", color: "#1f62c4" },
  { label: "unknown", color: "#9aa1ab" },
];
export const CONDITION_HEALTHY = 1;
export const CONDITION_UNKNOWN = CONDITIONS.length - 1;
const MAX_HEIGHT = 280;
const MAX_CELL_SIZE = 32;

export function renderShardMap(conditions) {
  const canvas = findElement("shard-map");
  const width = Math.max(Math.floor(canvas.clientWidth * devicePixelRatio), 1);
  const fittingSize = Math.round(Math.sqrt((width * MAX_HEIGHT * devicePixelRatio) / Math.max(conditions.length, 1)));
  const cellSize = Math.max(Math.min(fittingSize, Math.round(MAX_CELL_SIZE * devicePixelRatio), width), 1);
  const columnCount = Math.floor(width / cellSize);
  const filledSize = cellSize > 4 ? cellSize - 1 : cellSize;
  Object.assign(canvas, { width, height: Math.ceil(conditions.length / columnCount) * cellSize });
  const context = canvas.getContext("2d");
  const counts = CONDITIONS.map(() => 0);
  for (let shard = 0; shard < conditions.length; shard++) {
    counts[conditions[shard]]++;
    context.fillStyle = CONDITIONS[conditions[shard]].color;
    context.fillRect((shard % columnCount) * cellSize, Math.floor(shard / columnCount) * cellSize, filledSize, filledSize);
  }
  setChildren("shard-legend", ...CONDITIONS.flatMap(({ label, color }, condition) => {
    const swatch = createElement("i", {});
    swatch.style.background = color;
    return counts[condition] > 0 ? [createElement("span", {}, swatch, `${label}: ${formatCount(counts[condition])}`)] : [];
  }));
  const input = findElement("shard-input");
  const renderDetail = () => setChildren("shard-detail", CONDITIONS[conditions[input.value]]?.label ?? "");
  input.oninput = renderDetail;
  canvas.onclick = ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((offset) => Math.floor((offset * devicePixelRatio) / cellSize));
    input.value = Math.min(row * columnCount + Math.min(column, columnCount - 1), conditions.length - 1);
    renderDetail();
  };
  renderDetail();
}
