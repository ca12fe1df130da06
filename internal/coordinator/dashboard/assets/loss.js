// The loss curve.

import { createPlaceholder, createShape, updateContent } from "./elements.js";

const margin = { left: 46, right: 14, top: 10, bottom: 24 };
const maximumMarkerCount = 120;

// listTicks returns round values, about tickCount of them, that enclose minimum and maximum.
function listTicks(minimum, maximum, tickCount, minimumStep) {
  const roughStep = Math.max((maximum - minimum) / tickCount, minimumStep);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const first = Math.floor(minimum / step);
  const length = Math.max(2, Math.ceil(maximum / step) - first + 1);
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

function createScale(ticks, start, end) {
  return (value) => start + ((end - start) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]);
}

export function getLossLabel(run) {
  return run?.settings.privacy?.epsilon ? "Public-text loss" : "Held-out loss";
}

export function renderLoss(run) {
  document.getElementById("loss-label").textContent = getLossLabel(run);
  const points = run?.losses ?? [];
  if (points.length === 0) {
    updateContent("loss", createPlaceholder("No member has reported a loss yet."));
    return;
  }
  const { width, height } = document.getElementById("loss").getBoundingClientRect();
  const losses = points.map((point) => point.loss);
  const versionTicks = listTicks(0, Math.max(run.version, 4), Math.max(2, width / 90), 1);
  const lossTicks = listTicks(Math.min(...losses), Math.max(...losses), 6, 0.001);
  const bottom = height - margin.bottom;
  const getX = createScale(versionTicks, margin.left, width - margin.right);
  const getY = createScale(lossTicks, bottom, margin.top);
  const decimalCount = Math.max(...lossTicks.map((tick) => (String(tick).split(".")[1] ?? "").length));

  const axes = [
    ...lossTicks.flatMap((tick) => [
      createShape("line", { class: "grid-line", x1: margin.left, x2: width - margin.right, y1: getY(tick), y2: getY(tick) }),
      createShape("text", { x: margin.left - 8, y: getY(tick) + 4, "text-anchor": "end" }, tick.toFixed(decimalCount)),
    ]),
    ...versionTicks.map((tick) => createShape("text", { x: getX(tick), y: height - 5, "text-anchor": "middle" }, tick)),
  ];
  const line = points.map((point) => `${getX(point.version)},${getY(point.loss)}`).join(" ");
  const area = `${getX(points[0].version)},${bottom} ${line} ${getX(points.at(-1).version)},${bottom}`;
  const markers = points.flatMap((point) => {
    const isBest = point.version === run.best_version;
    if (!isBest && points.length > maximumMarkerCount) return [];
    const [x, y] = [getX(point.version), getY(point.loss)];
    const kind = isBest ? "best" : point.representative ? "" : "provisional";
    const title = createShape("title", {}, `Version ${point.version}: ${point.loss.toFixed(4)}, from ${point.report_count} members`);
    const marker = createShape("circle", { class: `point ${kind}`, cx: x, cy: y, r: isBest ? 5 : 2.5 }, title);
    if (!isBest) return [marker];
    const position = { x, y: y < 40 ? y + 22 : y - 14, "text-anchor": x > width - 100 ? "end" : x < 120 ? "start" : "middle" };
    return [marker, createShape("text", { class: "best", ...position }, `best: version ${point.version}`)];
  });
  const curve = [createShape("polygon", { class: "area", points: area }), createShape("polyline", { class: "curve", points: line })];
  updateContent("loss", createShape("svg", { role: "img", "aria-label": `${getLossLabel(run)} by version` }, axes, curve, markers));
}
