// The task scores: a curve for each of the operator's tasks, and the medians that the members report.

import { createBar, createElement, createMeter, updateContent } from "./elements.js";
import { drawChart } from "./loss.js";

const describeScore = ({ score, base_score: baseScore }, version) => `${score.toFixed(3)} at version ${version}, base model ${baseScore.toFixed(3)}`;

function createMemberPanel(summaries) {
  const meters = summaries.map((summary) => createMeter(
    `${summary.task} (${summary.report_count} reported)`, describeScore(summary, summary.version), createBar("accent", summary.score, summary.base_score),
  ));
  return createElement("div", {}, createElement("h3", {}, "Medians on the members' own examples"), meters);
}

export function renderTasks(summaries, points) {
  const last = points.at(-1);
  const scores = last?.scores ?? [];
  document.getElementById("tasks").hidden = scores.length + summaries.length === 0;
  // A panel keeps its chart, which drawChart updates in place.
  const panels = scores.map((score, index) => createElement(
    "div", {}, createElement("h3", {}, `${score.task}: ${describeScore(score, last.version)}`),
    document.getElementById(`task-${index}`)?.cloneNode(true) ?? createElement("div", { id: `task-${index}`, class: "chart" }),
  ));
  updateContent("task-panels", panels, summaries.length ? createMemberPanel(summaries) : []);
  scores.forEach(({ task }, index) => {
    const taskPoints = points.flatMap(({ version, scores: pointScores = [] }) => pointScores.filter((score) => score.task === task).map(({ score }) => (
      { position: version, value: score, title: `Version ${version}: ${score.toFixed(3)}` }
    )));
    drawChart(`task-${index}`, `Score of ${task} by version`, taskPoints, last.version);
  });
}
