// Line plots of the samples that this page has received. A value of NaN is unknown, and leaves a gap.

import { createElement, createSvgElement, formatCount, setChildren } from "./dom.js";

const MIN_WINDOW_MS = 60_000;
const MAX_WINDOW_MS = 300_000;
const MAX_GAP_MS = 5000;
const AREA = { left: 52, right: 414, top: 8, bottom: 130 };

const PLOTS = {
  throughput: {
    formatValue: (value) => `${formatCount(value)}/s`,
    computeAxis: computeLinearAxis,
    series: [{ field: "writes", label: "writes", tone: "info" }, { field: "reads", label: "reads", tone: "unknown" }],
  },
  latency: {
    formatValue: (value) => `${value.toFixed(1)} ms`,
    computeAxis: computeLogarithmicAxis,
    series: [{ field: "p50", label: "p50", tone: "info" }, { field: "p99", label: "p99", tone: "warning" }],
  },
};

let samples = [];

export function addSample(status) {
  const time = performance.now();
  const [writes, reads] = status.stale ? [NaN, NaN] : [status.writes_per_second, status.reads_per_second];
  const [p50, p99] = writes > 0 && status.write_p99_ms > 0 ? [status.write_p50_ms, status.write_p99_ms] : [NaN, NaN];
  samples = samples.filter((sample) => time - sample.time <= MAX_WINDOW_MS);
  samples.push({ time, writes, reads, p50, p99, isStalled: !status.stale && status.blocked_shard_count > 0 });
  for (const [name, plot] of Object.entries(PLOTS)) renderPlot(name, plot);
}

// An axis has its ticks, and a function from a value to its fraction of the height.
function computeLinearAxis(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  const limit = [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= maximum) * magnitude;
  return { ticks: [0, limit / 2, limit], computeFraction: (value) => value / limit };
}

// It keeps milliseconds readable beside a stall of seconds.
function computeLogarithmicAxis(maximum) {
  const [lowest, highest] = [-1, Math.max(Math.ceil(Math.log10(maximum)), 1)];
  return {
    ticks: Array.from({ length: highest - lowest + 1 }, (_, index) => 10 ** (lowest + index)),
    computeFraction: (value) => Math.max(Math.log10(value) - lowest, 0) / (highest - lowest),
  };
}

function renderPlot(name, { formatValue, computeAxis, series }) {
  const latest = samples.at(-1);
  const windowMs = Math.max(MIN_WINDOW_MS, latest.time - samples[0].time);
  const axis = computeAxis(Math.max(1, ...series.flatMap(({ field }) => samples.map((sample) => sample[field] || 0))));
  const computeX = (time) => AREA.right - ((latest.time - time) / windowMs) * (AREA.right - AREA.left);
  const computeY = (value) => AREA.bottom - axis.computeFraction(value) * (AREA.bottom - AREA.top);
  const stalls = samples.flatMap(({ time, isStalled }, index) => {
    const [x, end] = [time, samples[index + 1]?.time ?? time].map(computeX);
    return isStalled ? [createSvgElement("rect", { x, y: AREA.top, width: end - x, height: AREA.bottom - AREA.top })] : [];
  });
  const grid = axis.ticks.flatMap((value) => [
    createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: AREA.left - 6, y: computeY(value) + 3, "text-anchor": "end" }, value.toLocaleString("en-US")),
  ]);
  const lines = series.toReversed().map(({ field, tone }) => {
    const steps = samples.map((sample, index) => {
      const previous = samples[index - 1];
      const isConnected = previous && !isNaN(previous[field]) && sample.time - previous.time < MAX_GAP_MS;
      return isNaN(sample[field]) ? "" : `${isConnected ? "L" : "M"}${computeX(sample.time)} ${computeY(sample[field])}h0`;
    });
    return createSvgElement("path", { d: steps.join(""), "data-tone": tone });
  });
  setChildren(`${name}-plot`, ...stalls, ...grid, ...lines,
    createSvgElement("text", { x: AREA.left, y: AREA.bottom + 15 }, `${Math.round(windowMs / 1000)} s ago`),
    createSvgElement("text", { x: (AREA.left + AREA.right) / 2, y: AREA.bottom + 15, "text-anchor": "middle" }, stalls.length > 0 ? "shaded: writes stalled" : ""),
    createSvgElement("text", { x: AREA.right, y: AREA.bottom + 15, "text-anchor": "end" }, "now"));
  setChildren(`${name}-legend`, ...series.map(({ field, label, tone }) =>
    createElement("span", { "data-tone": tone }, createElement("i", {}), `${label} ${isNaN(latest[field]) ? "–" : formatValue(latest[field])}`)));
}
