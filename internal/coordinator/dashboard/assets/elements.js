// Element construction and number formats. Strings become text nodes only; the page never parses data as HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// updateNode makes node equal to template. It leaves equal parts untouched, which keeps the selection and the focus.
function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeName !== template.nodeName) {
    node.replaceWith(template);
  } else if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
  } else {
    node.getAttributeNames().filter((name) => !template.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
    for (const { name, value } of template.attributes) {
      // The content security policy forbids setting the style attribute, but not the style object.
      if (name === "style") node.style.cssText = value;
      else node.setAttribute(name, value);
    }
    updateChildren(node, [...template.childNodes]);
  }
}

export function updateChildren(parent, templates) {
  const nodes = [...parent.childNodes];
  nodes.forEach((node, index) => (index < templates.length ? updateNode(node, templates[index]) : node.remove()));
  parent.append(...templates.slice(nodes.length));
}

export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

export function createHeading(title, detail = "") {
  return createElement("h2", {}, title, createElement("small", {}, detail));
}

export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

export function createBadge(tone, text) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

// createBar draws fraction, from 0 to 1, with an optional marker at markerFraction.
export function createBar(tone, fraction, markerFraction) {
  const fill = createElement("div", { class: "bar-fill" });
  fill.style.width = `${100 * Math.min(1, fraction || 0)}%`;
  const bar = createElement("div", { class: `bar ${tone}` }, fill);
  if (markerFraction !== undefined) {
    const marker = bar.appendChild(createElement("div", { class: "bar-marker" }));
    marker.style.left = `${100 * markerFraction}%`;
  }
  return bar;
}

export function createMeter(label, value, bar) {
  const labels = createElement("div", { class: "meter-label" }, createElement("span", {}, label), createElement("span", {}, value));
  return createElement("div", { class: "meter" }, labels, bar);
}

export function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatPercent(fraction) {
  return `${Math.round(100 * fraction)}%`;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export function formatSeconds(seconds) {
  const total = Math.max(0, Math.round(seconds));
  if (total < 60) return `${total} s`;
  if (total < 600) return `${Math.floor(total / 60)} min ${total % 60} s`;
  if (total < 3600) return `${Math.floor(total / 60)} min`;
  if (total < 86400) return `${Math.floor(total / 3600)} h ${Math.floor((total % 3600) / 60)} min`;
  return `${Math.floor(total / 86400)} d ${Math.floor((total % 86400) / 3600)} h`;
}
