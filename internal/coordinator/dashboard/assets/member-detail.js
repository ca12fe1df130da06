// The dialog with one member's rounds, refusals and suspension.

import { createBadge, createElement, formatCount, formatSeconds, sumValues, updateContent } from "./elements.js";

const stateTones = { active: "good", suspended: "critical" };
const roundKinds = { s: { label: "saved", tone: "accent" }, m: { label: "missed", tone: "missed" }, "-": { label: "not in the roster", tone: "absent" } };

const dialog = document.getElementById("member-detail");
let shown = { run: undefined, members: [] };
let selectedId;

export const countRefusals = (member) => sumValues(Object.values(member.refusals ?? {}).map((refusals) => refusals.count));
export const createStateBadge = (member) => createBadge(stateTones[member.display_state] ?? "neutral", member.display_state);
export const formatTokens = (member) => (member.token_count ? formatCount(member.token_count) : "–");
export const formatLossGain = (member) => member.loss_gain?.toFixed(3) ?? "–";
export const formatContact = (member) => (member.last_contact_seconds === undefined ? "–" : `${formatSeconds(member.last_contact_seconds)} ago`);

export function createMemberButton(member) {
  return createElement("button", { type: "button", class: "link", "data-member": member.id, "aria-haspopup": "dialog" }, member.name);
}

const createSection = (title, ...children) => createElement("div", {}, createElement("h3", {}, title), ...children);

function createFacts(member) {
  const facts = {
    "Contracts": formatCount(member.contract_count),
    "Weight in this round": member.weight ? formatCount(member.weight) : "–",
    "Saved": `${member.saved_count} of ${member.eligible_count} rounds`,
    "Trained tokens": formatTokens(member),
    "Held-out loss gain": formatLossGain(member),
    "Last saved round": member.last_saved_round || "–",
    "Longest gap": member.longest_missed_streak,
    "Stale updates": formatCount(member.stale_count ?? 0),
    "Last contact": formatContact(member),
  };
  const createFact = ([term, value]) => createElement("div", {}, createElement("dt", { class: "muted" }, term), createElement("dd", {}, value));
  return createElement("dl", {}, Object.entries(facts).map(createFact));
}

function createRounds(member) {
  const outcomes = [...(member.recent_rounds ?? "")];
  if (outcomes.length === 0) return createSection("Recent rounds", createElement("p", {}, "None."));
  const firstRound = shown.run.version - outcomes.length + 1;
  const items = outcomes.map((outcome, index) => {
    const { label, tone } = roundKinds[outcome];
    return createElement("li", { class: `round ${tone}` }, firstRound + index, createElement("span", { class: "visually-hidden" }, ` ${label}`));
  });
  const legend = Object.values(roundKinds).map(({ label, tone }) => createElement("span", { class: `round ${tone}` }, label));
  return createSection("Recent rounds", createElement("ol", {}, items), createElement("div", { class: "legend", "aria-hidden": true }, legend));
}

function createRefusals(member) {
  const entries = Object.entries(member.refusals ?? {}).sort(([, left], [, right]) => right.count - left.count);
  if (entries.length === 0) return createSection("Refused updates", createElement("p", {}, "None."));
  const items = entries.map(([code, refusals]) => createElement(
    "li", {},
    createElement("strong", {}, `${formatCount(refusals.count)} × ${code}`),
    refusals.last_time ? [
      createElement("span", { class: "muted" }, ` last logged ${refusals.last_round ? `for round ${refusals.last_round}, ` : ""}${new Date(refusals.last_time).toLocaleString()}`),
      createElement("div", {}, refusals.last_message ?? ""),
    ] : [],
  ));
  const hint = createElement("p", { class: "muted" }, createElement("code", {}, "sparsemerge audit --member NAME"), " lists them. A record with a count stands for several.");
  return createSection("Refused updates", createElement("ul", {}, items), hint);
}

function renderDialog() {
  const member = shown.members.find((candidate) => candidate.id === selectedId);
  if (!member) return;
  updateContent("member-name", member.name);
  const state = createElement("p", {}, createStateBadge(member), " ", member.note ?? "");
  updateContent("member-history", state, createFacts(member), createRounds(member), createRefusals(member));
}

export function renderMemberDetail(run, members) {
  shown = { run, members };
  if (dialog.open) renderDialog();
}

document.addEventListener("click", (event) => {
  const button = event.target.closest("[data-member]");
  if (!button) return;
  selectedId = Number(button.dataset.member);
  renderDialog();
  dialog.showModal();
});
dialog.querySelector("button").addEventListener("click", () => dialog.close());
