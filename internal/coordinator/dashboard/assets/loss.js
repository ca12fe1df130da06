// The loss curves: the members' by version, and the operator's by training time.

import { createBadge, createPlaceholder, createShape, formatSeconds, updateContent } from "./elements.js";

const margin = { left: 46, right: 14, top: 10, bottom: 24 };
const maximumMarkerCount = 120;
const trendTones = { falling: "good", rising: "critical" };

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

// drawChart draws points, each with a position, a value and a title, and optionally a kind and a label, into element id.
// The line omits the points with isProvisional, unless there are no others.
export function drawChart(id, description, points, lastPosition) {
  const { width, height } = document.getElementById(id).getBoundingClientRect();
  const values = points.map((point) => point.value);
  const positionTicks = listTicks(0, Math.max(lastPosition, 4), Math.max(2, width / 90), 1);
  const valueTicks = listTicks(Math.min(...values), Math.max(...values), 6, 0.001);
  const bottom = height - margin.bottom;
  const getX = createScale(positionTicks, margin.left, width - margin.right);
  const getY = createScale(valueTicks, bottom, margin.top);
  const decimalCount = Math.max(...valueTicks.map((tick) => (String(tick).split(".")[1] ?? "").length));

  const axes = [
    ...valueTicks.flatMap((tick) => [
      createShape("line", { class: "grid-line", x1: margin.left, x2: width - margin.right, y1: getY(tick), y2: getY(tick) }),
      createShape("text", { x: margin.left - 8, y: getY(tick) + 4, "text-anchor": "end" }, tick.toFixed(decimalCount)),
    ]),
    ...positionTicks.map((tick) => createShape("text", { x: getX(tick), y: height - 5, "text-anchor": "middle" }, tick)),
  ];
  const linePoints = points.every((point) => point.isProvisional) ? points : points.filter((point) => !point.isProvisional);
  const line = linePoints.map((point) => `${getX(point.position)},${getY(point.value)}`).join(" ");
  const area = `${getX(linePoints[0].position)},${bottom} ${line} ${getX(linePoints.at(-1).position)},${bottom}`;
  const markers = points.flatMap(({ position, value, title, kind = "", label }) => {
    if (!label && points.length > maximumMarkerCount) return [];
    const [x, y] = [getX(position), getY(value)];
    const marker = createShape("circle", { class: `point ${kind}`, cx: x, cy: y, r: label ? 5 : 2.5 }, createShape("title", {}, title));
    if (!label) return [marker];
    const anchor = { x, y: y < 40 ? y + 22 : y - 14, "text-anchor": x > width - 100 ? "end" : x < 120 ? "start" : "middle" };
    return [marker, createShape("text", { class: kind, ...anchor }, label)];
  });
  const curve = [createShape("polygon", { class: "area", points: area }), createShape("polyline", { class: "curve", points: line })];
  updateContent(id, createShape("svg", { role: "img", "aria-label": description }, axes, curve, markers));
}

function renderMemberLoss(run) {
  document.getElementById("loss-label").textContent = getLossLabel(run);
  const points = (run?.losses ?? []).map(({ version, loss, representative, report_count: reportCount }) => ({
    position: version, value: loss, isProvisional: !representative, title: `Version ${version}: ${loss.toFixed(4)}, from ${reportCount} members`,
    ...(version === run.best_version ? { kind: "best", label: `best: version ${version}` } : { kind: representative ? "" : "provisional" }),
  }));
  if (points.length === 0) updateContent("loss", createPlaceholder("No member has reported a loss yet."));
  else drawChart("loss", `${getLossLabel(run)} by version`, points, run.version);
}

function renderOperatorLoss(evaluation) {
  document.getElementById("evaluation").hidden = !evaluation;
  if (!evaluation) return;
  const last = evaluation.points.at(-1);
  const [unit, unitSeconds] = [["hours", 3600], ["minutes", 60]].find(([, seconds]) => last.trained_seconds >= 3 * seconds) ?? ["seconds", 1];
  const points = evaluation.points.map(({ version, loss, trained_seconds: seconds }) => ({
    position: seconds / unitSeconds, value: loss, title: `Version ${version}: ${loss.toFixed(4)} after ${formatSeconds(seconds)}`,
  }));
  updateContent("evaluation-detail", `by ${unit} of training; ${last.loss.toFixed(4)} at version ${last.version}, base model ${evaluation.base_loss.toFixed(4)}`);
  updateContent("evaluation-advice", createBadge(trendTones[evaluation.trend] ?? "neutral", evaluation.trend), " ", evaluation.advice);
  drawChart("evaluation-chart", `Loss on the operator's files by ${unit} of training`, points, points.at(-1).position);
}

export function renderLoss(run, evaluation) {
  renderMemberLoss(run);
  renderOperatorLoss(evaluation);
}
