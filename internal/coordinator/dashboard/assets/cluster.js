// Warnings, replica health, shard balance and refusals.

import {
  createBadge, createBar, createElement, createHeading, createMeter, createPlaceholder, formatCount, formatPercent, sumValues, updateContent,
} from "./elements.js";
import { countRefusals, createMemberButton } from "./member-detail.js";

const listedMemberCount = 3;

export function renderWarnings(warnings) {
  const formatMessage = ({ message, parts = message.split("`") }) => parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
  updateContent("warnings", warnings.map((warning) => createElement("div", { class: `alert ${warning.severity}` }, formatMessage(warning))));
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
  updateContent("replicas", heading, createElement("table", {}, header, rows));
}

export function renderUnknownReplicas() {
  updateContent("replicas", createHeading("Coordinators"), createPlaceholder("Their state is unknown."));
}

export function renderShards(aggregators, entryCounts) {
  if (aggregators.length === 0) {
    updateContent("shards", createHeading("Shard balance"), createPlaceholder("The cluster has no aggregator; the leader merges."));
    return;
  }
  const counts = Object.values(entryCounts);
  const total = sumValues(counts);
  const [largest, mean] = [Math.max(...counts), total / counts.length];
  const meters = aggregators.map(({ address, healthy }) => {
    const count = entryCounts[address] ?? 0;
    const isUnhealthy = !healthy;
    const value = isUnhealthy ? createBadge("critical", "not in use") : total ? `${formatCount(count)} entries, ${formatPercent(count / total)}` : "ready";
    const fullScale = 1.15 * largest;
    return createMeter(address, value, createBar(isUnhealthy ? "critical" : "accent", count / fullScale, total ? mean / fullScale : undefined));
  });
  updateContent("shards", createHeading("Shard balance", total ? `last merge; the busiest had ${(largest / mean).toFixed(2)}× the mean` : ""), meters);
}

export function renderRefusals({ refusals, stale_count: staleCount }, members) {
  const entries = Object.entries(refusals ?? {}).sort((left, right) => right[1] - left[1]);
  const meters = entries.map(([code, count]) => createMeter(code.replaceAll("_", " "), formatCount(count), createBar("warning", count / entries[0][1])));
  const detail = `${formatCount(sumValues(entries.map(([, count]) => count)))}, besides ${formatCount(staleCount)} stale updates`;
  const refused = members.filter(countRefusals).sort((left, right) => countRefusals(right) - countRefusals(left)).slice(0, listedMemberCount);
  const links = refused.map((member) => createElement("span", {}, createMemberButton(member), ` (${formatCount(countRefusals(member))})`));
  updateContent(
    "refusals", createHeading("Refusals", detail),
    createElement("div", {}, entries.length ? meters : createPlaceholder("Nothing has been refused.")),
    createElement("div", { class: "legend" }, links.length ? "Most refused:" : [], links),
  );
}
