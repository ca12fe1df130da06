// The summary tiles and the progress of the current round.

import {
  createBadge, createBar, createElement, createHeading, createMeter, createPlaceholder,
  formatBytes, formatCount, formatPercent, formatSeconds, updateContent,
} from "./elements.js";
import { getLossLabel } from "./loss.js";

function describeProgress(run) {
  const duration = run.settings.duration_seconds;
  if (duration) return `${formatSeconds(run.trained_seconds)} of ${formatSeconds(duration)} trained`;
  return `${run.trained_round_count} of ${run.settings.rounds} rounds trained`;
}

const runTones = { running: "good", waiting: "warning", paused: "warning" };
const maximumCellCount = 2000;

function createTile(label, value, detail) {
  const createLine = (text) => createElement("div", { class: "muted" }, text);
  return createElement("div", { class: "tile" }, createLine(label), createElement("strong", {}, value), createLine(detail));
}

function createResultTile(run) {
  if (!["finished", "restored"].includes(run?.state)) return [];
  if (run.is_result_pending) return createTile("Result", "Pending", "until most members have compared the last version with the start");
  if (run.is_result_undecided) return createTile("Result", "Undecided", "too few members compared the last version with the start");
  const notes = [
    ...(run.result_version === run.version ? [] : ["the members did not accept the last version"]),
    ...(run.is_result_inherited ? ["unverified: selected by an earlier release"] : []),
    ...(run.is_result_public ? ["unverified: chosen on public text"] : []),
  ];
  return createTile("Result", `Version ${run.result_version}`, notes.join("; ") || "the last version");
}

function createLossTile(run) {
  const current = run?.current_loss;
  if (!current) return createTile(getLossLabel(run), "–", "no reports yet");
  const [first] = run.losses;
  const describeReports = (point) => `${point.report_count} reported${point.representative ? "" : ", fewer than half of the members"}`;
  const detail = `${describeReports(current)}; from ${first.loss.toFixed(4)} at version ${first.version} (${describeReports(first)})`;
  return createTile(`${getLossLabel(run)} at version ${current.version}`, current.loss.toFixed(4), detail);
}

function describeMembers(run, members) {
  const included = members.filter((member) => !member.is_outside_run);
  const kinds = included.map((member) => (member.out_of_contact ? "out of contact" : member.display_state));
  const counts = ["away", "withdrawn", "suspended", "out of contact"].flatMap((kind) => {
    const count = kinds.filter((other) => other === kind).length;
    return count ? [`${formatCount(count)} ${kind}`] : [];
  });
  return [`of ${formatCount(included.length)} ${run?.members ? "in the run" : "invited"}`, ...counts].join("; ");
}

function createPrivacyBadge({ privacy }) {
  return privacy?.epsilon ? createBadge("accent", `private, ε = ${privacy.epsilon}`) : createBadge("neutral", "not private");
}

// renderOtherRuns links to the page of each run that is not archived.
export function renderOtherRuns(runs) {
  const createLink = (run) => createElement("a", { href: run.experiment ? `?run=${run.experiment}` : "." }, `${run.name} (${run.experiment ? "experiment" : "production"}, ${run.state})`);
  updateContent("runs", runs.filter((run) => !run.is_archived).map(createLink));
}

export function renderSummary(run, members) {
  updateContent("run-name", run?.name ?? "No run");
  updateContent("run-state", run ? [createBadge(runTones[run.state] ?? "neutral", run.state), " ", createPrivacyBadge(run.settings), ...(run.experiment ? [" ", createBadge("neutral", "experiment")] : [])] : []);
  const activeCount = members.filter((member) => member.display_state === "active").length;
  const merge = run?.last_merge;
  const missing = ["–", run?.trained_round_count ? "the last round was empty" : "no merged round yet"];
  updateContent(
    "summary",
    createTile("Version", ...(run ? [run.version, describeProgress(run)] : ["–", "no run yet"])),
    createResultTile(run),
    createLossTile(run),
    createTile("Active members", formatCount(activeCount), describeMembers(run, members)),
    createTile("Largest upload", ...(merge
      ? [formatBytes(merge.upload_bytes_max), `${formatCount(Math.floor((4 * run.parameter_count) / merge.upload_bytes_max))}× smaller than float32`] : missing)),
    createTile("Version download", ...(merge
      ? [formatBytes(merge.delta_bytes), `${((8 * merge.delta_bytes) / run.parameter_count).toFixed(1)} bits per parameter`] : missing)),
    createTile("Last merge", ...(merge
      ? [`${merge.merge_seconds.toFixed(2)} s`, `${formatCount(merge.saved_count)} updates, scale ${merge.scale.toFixed(2)}`] : missing)),
  );
}

function classifyMember(member, roundNumber) {
  if (member.is_outside_run) return "not in the run";
  if (member.last_saved_round === roundNumber) return "saved";
  if (member.display_state !== "active") return member.display_state;
  return member.out_of_contact ? "out of contact" : "not saved";
}

// createMemberCells draws one cell per member, in the order of their ids, and a legend.
function createMemberCells(members, roundNumber) {
  const tones = { saved: "accent", "not saved": "idle", "out of contact": "warning", suspended: "critical" };
  const entries = members.map((member) => ({ member, kind: classifyMember(member, roundNumber) })).filter(({ kind }) => kind in tones);
  const createCell = (kind, title = "") => createElement("span", { class: `cell ${tones[kind]}`, title });
  const cells = entries.length > maximumCellCount ? [] : entries.map(({ member, kind }) => createCell(kind, `${member.name}: ${kind}`));
  const grid = createElement("div", { class: "cells" }, cells);
  grid.style.setProperty("--cell-size", `${Math.max(4, Math.min(26, Math.floor(220 / Math.sqrt(entries.length))))}px`);
  const legend = Object.keys(tones).flatMap((kind) => {
    const count = entries.filter((entry) => entry.kind === kind).length;
    return count ? [createElement("span", {}, createCell(kind), `${formatCount(count)} ${kind}`)] : [];
  });
  return [grid, createElement("div", { class: "legend" }, legend)];
}

export function renderRound(run, members) {
  if (!run?.round) {
    const text = run ? `No round is open; the run is ${run.state}.` : "Start a run with: sparsemerge run create --adapter DIRECTORY";
    updateContent("round", createHeading("Round"), createPlaceholder(text));
    return;
  }
  const { descriptor, open: isOpen, saved_count: savedCount, elapsed_seconds: elapsedSeconds } = run.round;
  const elapsedFraction = isOpen ? elapsedSeconds / descriptor.deadline_seconds : 1;
  const progress = run.round.pending_count && savedCount === 0
    ? `${run.round.pending_count} pending; ${run.round.descriptor.minimum_updates} needed to save any`
    : `${formatCount(savedCount)} of ${formatCount(descriptor.quorum_count)} saved`;
  const quorumShare = formatPercent(descriptor.quorum_count / descriptor.roster_count);
  const remaining = run.round.awaits_trainers ? "starts with the first trainer" : `${formatSeconds(descriptor.deadline_seconds - elapsedSeconds)} left`;
  updateContent(
    "round",
    createHeading(`Round ${descriptor.round}`, `closes at ${quorumShare} of ${formatCount(descriptor.roster_count)} members, or at the deadline`),
    createMeter("Quorum", progress, createBar("accent", savedCount / descriptor.quorum_count)),
    createMeter(
      "Deadline", isOpen ? remaining : "closed, merging",
      createBar(isOpen && elapsedFraction > 0.8 ? "warning" : "neutral", elapsedFraction),
    ),
    createMemberCells(members, descriptor.round),
  );
}
