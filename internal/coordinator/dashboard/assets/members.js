// The member table, with its filter and sort order.

import { createBadge, createBar, createElement, formatCount, formatPercent, formatSeconds } from "./elements.js";

const maximumRowCount = 1000;
// Every live member is saved at least every third round, so a lower inclusion needs attention.
const minimumInclusion = 1 / 3;
const stateTones = { active: "good", invited: "neutral", suspended: "critical", revoked: "neutral" };

const getInclusion = (member) => (member.eligible_count ? member.saved_count / member.eligible_count : Infinity);
const getContactSeconds = (member) => member.last_contact_seconds ?? Infinity;

// isSilent reports whether an active member has missed several of its 30-second polls.
export function isSilent(member) {
  return member.state === "active" && getContactSeconds(member) > 120;
}

function formatInclusion(member) {
  if (!member.eligible_count) return "–";
  const inclusion = getInclusion(member);
  return createElement(
    "div", { class: "inclusion" },
    createBar(inclusion < minimumInclusion ? "warning" : "accent", inclusion),
    createElement("span", { class: "number" }, formatPercent(inclusion)),
    createElement("span", { class: "muted" }, `${member.saved_count} of ${member.eligible_count} rounds`),
  );
}

function formatContact(member) {
  const text = member.last_contact_seconds === undefined ? "–" : `${formatSeconds(member.last_contact_seconds)} ago`;
  return createElement("span", { class: isSilent(member) ? "warning highlight" : "" }, text);
}

function getNote(member) {
  if (member.state === "invited") return `Invitation valid until ${member.invitation_expiry.slice(0, 10)}`;
  return member.state_reason ?? (member.state_loss_count ? `Reported a lost disk (${member.state_loss_count})` : "");
}

const columns = [
  { title: "Name", kind: "text", getKey: (member) => member.name },
  { title: "State", getKey: (member) => member.state, format: (member) => createBadge(stateTones[member.state], member.state) },
  { title: "Contracts", kind: "number", getKey: (member) => member.contract_count, format: (member) => formatCount(member.contract_count) },
  { title: "Inclusion", getKey: getInclusion, format: formatInclusion },
  { title: "Last saved round", kind: "number", getKey: (member) => member.last_saved_round, format: (member) => member.last_saved_round || "–" },
  { title: "Longest gap", kind: "number", getKey: (member) => member.longest_missed_streak },
  { title: "Last contact", kind: "number", getKey: getContactSeconds, format: formatContact },
  { title: "Note", kind: "text", getKey: getNote },
];

const table = document.getElementById("members");
const filter = document.getElementById("member-filter");
let members = [];
let order = { column: columns.find((column) => column.getKey === getInclusion), direction: 1 };

function compareMembers(left, right) {
  const [leftKey, rightKey] = [left, right].map(order.column.getKey);
  const result = typeof leftKey === "string" ? leftKey.localeCompare(rightKey) : (leftKey > rightKey) - (leftKey < rightKey);
  return order.direction * result || left.id - right.id;
}

function createCell(column, member) {
  const content = (column.format ?? column.getKey)(member);
  return createElement("td", column.kind === "text" ? { class: "text", title: content } : { class: column.kind ?? "" }, content);
}

function renderRows() {
  const query = filter.value.trim().toLowerCase();
  const matches = members.filter((member) => member.name.toLowerCase().includes(query) || member.state === query);
  const shown = matches.sort(compareMembers).slice(0, maximumRowCount);
  table.tBodies[0].replaceChildren(...shown.map((member) => createElement("tr", {}, columns.map((column) => createCell(column, member)))));
  const total = formatCount(members.length);
  document.getElementById("member-count").textContent = shown.length === members.length ? total : `${formatCount(shown.length)} of ${total}`;
  columns.forEach((column, index) => {
    table.tHead.rows[0].cells[index].ariaSort = column !== order.column ? null : order.direction > 0 ? "ascending" : "descending";
  });
}

function createHeaderCell(column) {
  const button = createElement("button", { type: "button" }, column.title);
  button.addEventListener("click", () => {
    order = { column, direction: order.column === column ? -order.direction : 1 };
    renderRows();
  });
  return createElement("th", { class: column.kind ?? "", scope: "col" }, button);
}

export function renderMembers(currentMembers) {
  members = currentMembers;
  renderRows();
}

table.tHead.append(createElement("tr", {}, columns.map(createHeaderCell)));
filter.addEventListener("input", renderRows);
