// One cell for each shard. The levels are those of levels.go, one digit for each shard.

import { createElement, findElement, formatCount, setChildren } from "./dom.js";

export const LEVEL_CURRENT = "2";

const LEVELS = [
  { label: "no leader reachable from here", color: "#9aa1ab" },
  { label: "no majority", color: "#6b2fa3" },
  { label: "in both sites", color: "#4db386" },
  { label: "under 100 entries behind", color: "#f5cf5b" },
  { label: "100 to 9,999 entries behind", color: "#ee8a2b" },
  { label: "10,000 or more entries behind", color: "#c2261f" },
  { label: "waiting for the secondary site", color: "#1f62c4" },
];
const MAX_HEIGHT = 280;
const MAX_CELL_SIZE = 32;

export function renderShardMap(levels) {
  const canvas = findElement("shard-map");
  const width = Math.max(Math.floor(canvas.clientWidth * devicePixelRatio), 1);
  const fittingSize = Math.round(Math.sqrt((width * MAX_HEIGHT * devicePixelRatio) / Math.max(levels.length, 1)));
  const cellSize = Math.max(Math.min(fittingSize, Math.round(MAX_CELL_SIZE * devicePixelRatio), width), 1);
  const columnCount = Math.floor(width / cellSize);
  const filledSize = cellSize > 4 ? cellSize - 1 : cellSize;
  Object.assign(canvas, { width, height: Math.ceil(levels.length / columnCount) * cellSize });
  const context = canvas.getContext("2d");
  const counts = LEVELS.map(() => 0);
  for (let shard = 0; shard < levels.length; shard++) {
    counts[levels[shard]]++;
    context.fillStyle = LEVELS[levels[shard]].color;
    context.fillRect((shard % columnCount) * cellSize, Math.floor(shard / columnCount) * cellSize, filledSize, filledSize);
  }
  setChildren("shard-legend", ...LEVELS.flatMap(({ label, color }, level) => {
    const swatch = createElement("i", {});
    swatch.style.background = color;
    return counts[level] > 0 ? [createElement("span", {}, swatch, `${label}: ${formatCount(counts[level])}`)] : [];
  }));
  canvas.onmousemove = ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((offset) => Math.floor((offset * devicePixelRatio) / cellSize));
    const shard = row * columnCount + column;
    setChildren("shard-detail", column < columnCount && levels[shard] ? `shard ${shard}: ${LEVELS[levels[shard]].label}` : "");
  };
  canvas.onmouseleave = () => setChildren("shard-detail");
}
