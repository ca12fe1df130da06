// Polls the report and renders the page. Without a current report, the last known state stays, dimmed.

import { renderRefusals, renderReplicas, renderShards, renderUnknownReplicas, renderWarnings } from "./cluster.js";
import { createBadge, updateContent } from "./elements.js";
import { renderLoss } from "./loss.js";
import { renderMemberDetail } from "./member-detail.js";
import { renderMembers } from "./members.js";
import { renderOtherRuns, renderRound, renderSummary } from "./run.js";
import { renderTasks } from "./tasks.js";

const pollMilliseconds = 1500;
// A request that is pending for overdueMilliseconds makes the shown state unknown. The server answers within 6 s.
const overdueMilliseconds = 3000;
const timeoutMilliseconds = 10000;
const main = document.querySelector("main");
let run;
let evaluation;
let lastUpdate = "";

function renderOutdatedState(className, label) {
  main.className = className;
  document.title = `${label} · sparsemerge`;
  updateContent("run-state", createBadge("critical", "state unknown"));
  updateContent("connection", lastUpdate ? `${label}; data from ${lastUpdate}` : label);
}

function renderCharts() {
  renderLoss(run, evaluation);
  renderTasks(run?.member_tasks ?? [], evaluation?.points ?? []);
}

function renderReport(report) {
  renderWarnings(report.warnings);
  renderReplicas(report.replicas ?? []);
  if (!report.has_quorum) {
    renderOutdatedState("outdated", "No quorum");
    return;
  }
  main.className = "";
  run = report.runs.at(-1);
  evaluation = report.evaluation;
  renderSummary(run, report.members);
  renderOtherRuns(report.other_runs ?? []);
  renderRound(run, report.members);
  renderShards(report.aggregators ?? [], run?.last_merge?.entry_counts ?? {});
  renderRefusals(report.run_refusals, report.members);
  renderMembers(report.members);
  renderMemberDetail(run, report.members);
  renderCharts();
  document.title = `${report.warnings.length ? "⚠ " : ""}${run ? `Version ${run.version}, ${run.state}` : "No run"} · sparsemerge`;
  lastUpdate = new Date().toLocaleTimeString();
  updateContent("connection", `Updated ${lastUpdate}`);
}

function renderFailure(label, message) {
  renderOutdatedState("disconnected", label);
  renderUnknownReplicas();
  renderWarnings([{ severity: "critical", message }]);
}

function renderOverdueReport() {
  if (main.className === "") renderFailure("No answer", "The status is overdue: the coordinators, or the connection to `sparsemerge dashboard`, do not answer.");
}

// fetchReport returns either a report or the message of the failure, which may have its own label.
async function fetchReport() {
  try {
    const response = await fetch(`report.json${location.search}`, { signal: AbortSignal.timeout(timeoutMilliseconds) });
    const isReport = response.headers.get("Content-Type") === "application/json";
    if (isReport) return { report: await response.json() };
    return { failure: await response.text(), label: response.status === 404 ? "Unknown run" : undefined };
  } catch {
    return { failure: "The command `sparsemerge dashboard` does not answer; restore the tunnel to it, or start it again and open the URL that it prints. Retrying." };
  }
}

async function pollReport() {
  const overdueTimer = setTimeout(renderOverdueReport, overdueMilliseconds);
  const { report, failure, label = "Disconnected" } = await fetchReport();
  clearTimeout(overdueTimer);
  setTimeout(pollReport, pollMilliseconds);
  if (report) renderReport(report);
  else renderFailure(label, failure);
}

window.addEventListener("resize", () => run && renderCharts());
pollReport();
