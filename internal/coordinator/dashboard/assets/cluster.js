// Warnings, replica health, shard balance and refusals.

import {
  createBadge, createBar, createElement, createHeading, createMeter, createPlaceholder, formatCount, formatPercent, replaceContent,
} from "./elements.js";

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
let shownWarnings;

// renderWarnings leaves unchanged warnings alone, so that a command can be selected and is announced only once.
export function renderWarnings(warnings) {
  if (JSON.stringify(warnings) === shownWarnings) return;
  shownWarnings = JSON.stringify(warnings);
  const formatMessage = (message) => message.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
  replaceContent("warnings", warnings.map((warning) => createElement("div", { class: `alert ${warning.severity}` }, formatMessage(warning.message))));
}

function createReplicaBadge(replica) {
  if (replica.error) return createBadge("critical", "unreachable");
  if (replica.disk_error) return createBadge("critical", "disk error");
  if (replica.recovering) return createBadge("warning", "recovering");
  return createBadge({ leader: "accent", follower: replica.leader ? "good" : "warning" }[replica.role] ?? "warning", replica.role);
}

export function renderReplicas(replicas) {
  const healthyCount = replicas.filter((replica) => !replica.error && !replica.disk_error && !replica.recovering).length;
  const commitIndex = Math.max(0, ...replicas.map((replica) => replica.commit_index));
  const term = Math.max(0, ...replicas.map((replica) => replica.term));
  const header = createElement("tr", {}, ["Id", "Address", "Role", "Lag"].map((title) => createElement("th", { scope: "col" }, title)));
  const rows = replicas.map((replica) => createElement(
    "tr", {},
    createElement("td", {}, replica.id),
    createElement("td", { class: "text", title: replica.error ?? replica.address }, replica.address),
    createElement("td", {}, createReplicaBadge(replica)),
    createElement("td", { class: "number", title: "Committed log entries not yet applied" }, replica.error ? "–" : formatCount(commitIndex - replica.applied_index)),
  ));
  const heading = createHeading("Coordinators", `${healthyCount} of ${replicas.length} healthy, term ${term}`);
  replaceContent("replicas", heading, createElement("table", {}, header, rows));
}

export function renderShards(aggregators, entryCounts) {
  const addresses = [...new Set([...aggregators.map((aggregator) => aggregator.address), ...Object.keys(entryCounts)])].sort();
  if (addresses.length === 0) {
    replaceContent("shards", createHeading("Shard balance"), createPlaceholder("No aggregator is running; the leader merges."));
    return;
  }
  const counts = Object.values(entryCounts);
  const total = sumValues(counts);
  const [largest, mean] = [Math.max(...counts), total / counts.length];
  const meters = addresses.map((address) => {
    const aggregator = aggregators.find((candidate) => candidate.address === address);
    const count = entryCounts[address] ?? 0;
    const isUnhealthy = aggregator && !aggregator.healthy;
    const value = isUnhealthy ? createBadge("critical", "not in use") : total ? `${formatCount(count)} entries, ${formatPercent(count / total)}` : "ready";
    const fullScale = 1.15 * largest;
    return createMeter(address, value, createBar(isUnhealthy ? "critical" : "accent", count / fullScale, total ? mean / fullScale : undefined));
  });
  replaceContent("shards", createHeading("Shard balance", total ? `last merge; the busiest had ${(largest / mean).toFixed(2)}× the mean` : ""), meters);
}

export function renderRefusals(refusals, staleCount) {
  const entries = Object.entries(refusals).sort((left, right) => right[1] - left[1]);
  const meters = entries.map(([code, count]) => createMeter(code.replaceAll("_", " "), formatCount(count), createBar("warning", count / entries[0][1])));
  const detail = `${formatCount(sumValues(Object.values(refusals)))} in total, besides ${formatCount(staleCount)} stale updates`;
  replaceContent("refusals", createHeading("Refusals", detail), entries.length ? meters : createPlaceholder("Nothing has been refused."));
}
