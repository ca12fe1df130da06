// The member table. A refresh sorts the rows, unless the user is reading them.

import { createBar, createElement, formatCount, formatPercent, updateChildren, updateContent } from "./elements.js";
import { countRefusals, createMemberButton, createStateBadge, formatContact, formatLossGain, formatTokens } from "./member-detail.js";

// Scrolling to the end of the table adds rowBatchSize rows.
const rowBatchSize = 2000;
// A live member is saved about every second round, so a lower inclusion needs attention.
const minimumInclusion = 1 / 3;

const getInclusion = (member) => (member.eligible_count ? member.saved_count / member.eligible_count : Infinity);
const highlightText = (text, isHighlighted) => createElement("span", { class: isHighlighted ? "warning highlight" : "" }, text);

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

const columns = [
  { title: "Name", kind: "text name", getKey: (member) => member.name, format: createMemberButton },
  { title: "State", kind: "", getKey: (member) => member.display_state, format: createStateBadge },
  { title: "Contracts", kind: "number tertiary", getKey: (member) => member.contract_count, format: (member) => formatCount(member.contract_count) },
  { title: "Inclusion", kind: "", getKey: getInclusion, format: formatInclusion },
  { title: "Tokens", kind: "number contribution", getKey: (member) => member.token_count ?? 0, format: formatTokens },
  { title: "Loss gain", kind: "number contribution", getKey: (member) => member.loss_gain ?? -Infinity, format: formatLossGain },
  { title: "Refused", kind: "number", getKey: countRefusals, format: (member) => highlightText(formatCount(countRefusals(member)), countRefusals(member) > 0) },
  {
    title: "Last contact", kind: "number secondary", getKey: (member) => member.last_contact_seconds ?? Infinity,
    format: (member) => highlightText(formatContact(member), member.out_of_contact),
  },
  { title: "Note", kind: "text note secondary", getKey: (member) => member.note ?? "" },
];

const table = document.getElementById("members");
const filter = document.getElementById("member-filter");
const collator = new Intl.Collator("en", { numeric: true });
// rowSources maps each row to the JSON of the member that it shows.
const rowSources = new WeakMap();
// membersById is in the order of the rows.
let membersById = new Map();
let order = { column: columns.find((column) => column.getKey === getInclusion), direction: 1 };
let rowLimit = rowBatchSize;

function compareMembers(left, right) {
  const [leftKey, rightKey] = [left, right].map(order.column.getKey);
  const result = typeof leftKey === "string" ? collator.compare(leftKey, rightKey) : (leftKey > rightKey) - (leftKey < rightKey);
  // The members outside the run come last in every order.
  return Boolean(left.is_outside_run) - Boolean(right.is_outside_run) || order.direction * result || left.id - right.id;
}

function sortMembers() {
  membersById = new Map([...membersById].sort(([, left], [, right]) => compareMembers(left, right)));
}

// renderOrder marks the chosen column only while the rows are in its order.
function renderOrder(members) {
  const isSorted = members.every((member, index) => index === 0 || compareMembers(members[index - 1], member) < 0);
  columns.forEach((column, index) => {
    table.tHead.rows[0].cells[index].ariaSort = column !== order.column || !isSorted ? null : order.direction > 0 ? "ascending" : "descending";
  });
}

const normalizeText = (text) => text.normalize().toLowerCase().replaceAll("_", " ");
const getSearchText = (member) => normalizeText([member.name, member.display_state, member.note, ...Object.keys(member.refusals ?? {})].join("\n"));

function renderRows() {
  const query = normalizeText(filter.value.trim());
  const matches = [...membersById.values()].filter((member) => !query || getSearchText(member).includes(query));
  const shown = matches.slice(0, rowLimit);
  const rows = [...table.tBodies[0].rows];
  rows.slice(shown.length).forEach((row) => row.remove());
  shown.forEach((member, index) => {
    const row = rows[index] ?? table.tBodies[0].appendChild(createElement("tr", {}));
    const source = JSON.stringify(member);
    if (rowSources.get(row) === source) return;
    rowSources.set(row, source);
    updateChildren(row, columns.map((column) => createElement("td", { class: column.kind }, (column.format ?? column.getKey)(member))));
  });
  renderOrder(matches);
  const total = formatCount(membersById.size);
  updateContent("member-count", query ? `${formatCount(matches.length)} of ${total}` : total);
}

function createHeaderCell(column) {
  const button = createElement("button", { type: "button" }, column.title);
  button.addEventListener("click", () => {
    order = { column, direction: order.column === column ? -order.direction : 1 };
    sortMembers();
    renderRows();
  });
  return createElement("th", { class: column.kind, scope: "col" }, button);
}

function extendTableAtEnd({ target: container }) {
  if (table.tBodies[0].rows.length < rowLimit || container.scrollTop + 2 * container.clientHeight < container.scrollHeight) return;
  rowLimit += rowBatchSize;
  renderRows();
}

export function renderMembers(members) {
  // The member count falls only when a backup is restored.
  if (members.length < membersById.size) membersById.clear();
  const [body] = table.tBodies;
  const isInUse = body.matches(":hover, :focus-within") || body.contains(getSelection().anchorNode) || table.parentElement.scrollTop > 0;
  for (const member of members) membersById.set(member.id, member);
  if (!isInUse && !document.querySelector("dialog[open]")) sortMembers();
  renderRows();
}

table.tHead.append(createElement("tr", {}, columns.map(createHeaderCell)));
table.parentElement.addEventListener("scroll", extendTableAtEnd);
filter.addEventListener("input", renderRows);
