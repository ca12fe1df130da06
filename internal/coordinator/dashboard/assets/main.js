// Polls the report and renders the page. Without a quorum or a connection, the last known state stays, dimmed.

import { renderRefusals, renderReplicas, renderShards, renderWarnings } from "./cluster.js";
import { replaceContent } from "./elements.js";
import { renderLoss } from "./loss.js";
import { renderMembers } from "./members.js";
import { renderRound, renderSummary } from "./run.js";

const pollMilliseconds = 2000;
const timeoutMilliseconds = 45000;
const main = document.querySelector("main");
let run;

function renderReport(report) {
  renderWarnings(report.warnings);
  renderReplicas(report.replicas ?? []);
  main.className = report.has_quorum ? "" : "outdated";
  if (!report.has_quorum) {
    document.title = "No quorum · sparsemerge";
    replaceContent("connection", "No quorum");
    return;
  }
  run = report.runs.at(-1);
  renderSummary(run, report.members);
  renderRound(run, report.members);
  renderShards(report.aggregators ?? [], run?.last_publication?.entry_counts ?? {});
  renderRefusals(report.refusals ?? {}, report.stale_count);
  renderMembers(report.members);
  renderLoss(run);
  document.title = `${report.warnings.length ? "⚠ " : ""}${run ? `Version ${run.version}, ${run.state}` : "No run"} · sparsemerge`;
  replaceContent("connection", `Updated ${new Date().toLocaleTimeString()}`);
}

function renderDisconnection() {
  main.className = "disconnected";
  document.title = "Disconnected · sparsemerge";
  replaceContent("connection", "Disconnected");
  renderWarnings([{ severity: "critical", message: "No coordinator answers, or `sparsemerge dashboard` has stopped. Retrying." }]);
}

async function fetchReport() {
  const response = await fetch("report.json", { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok && response.status !== 503) throw new Error(`report.json: HTTP status ${response.status}`);
  return response.json();
}

function pollReport() {
  fetchReport().then(renderReport, renderDisconnection).finally(() => setTimeout(pollReport, pollMilliseconds));
}

window.addEventListener("resize", () => renderLoss(run));
pollReport();
