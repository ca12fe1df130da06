// Makes Chromium print a page as it appears on a screen, including the text that a reader reaches by scrolling.

// Replaces each media query by its result on the screen, and empties the headers and footers of `@page`.
function freezeMediaQueries(rule) {
  if (rule.media) rule.media.mediaText = matchMedia(rule.media.mediaText).matches ? "all" : "not all";
  if (rule.parentRule instanceof CSSPageRule) rule.style.cssText = "";
  try {
    for (const child of (rule.styleSheet ?? rule).cssRules ?? []) freezeMediaQueries(child);
  } catch {
    // The rules of a blocked style sheet cannot be read.
  }
}

// Each printed page would repeat a fixed pseudo-element, such as a watermark or a banner. It is removed, and the title
// tells html.py that it may have covered text.
function removeOverlays() {
  const sheet = new CSSStyleSheet();
  for (const name of ["before", "after"]) {
    for (const element of document.querySelectorAll("*")) {
      const { position, content } = getComputedStyle(element, `::${name}`);
      if (position === "fixed" && content !== "none") {
        element.setAttribute(`data-sparsemerge-${name}`, "");
        document.title = "overlay";
      }
    }
    // An important declaration in a layer overrides those outside layers, regardless of specificity.
    sheet.insertRule(`@layer { [data-sparsemerge-${name}]::${name} { display: none !important } }`);
  }
  document.adoptedStyleSheets = [sheet];
}

// An image without a declared size is assumed to extend this far.
const IMAGE_SIZE_PIXELS = 500;

function isDisplaced(element) {
  const { position, inset, margin } = getComputedStyle(element);
  return /absolute|fixed|-\d/.test(`${position} ${inset} ${margin}`);
}

// A linked image is not loaded. It may cover text if it is a background, or is near an element outside the normal flow.
function mayHaveCoveringImage() {
  const elements = [...document.querySelectorAll("*")];
  const boxes = elements.filter(isDisplaced).map((element) => element.getBoundingClientRect());
  const isNearBox = (image) => {
    const { top, height } = image.getBoundingClientRect();
    return boxes.some((box) => box.bottom >= top && box.top <= top + Math.max(height, IMAGE_SIZE_PIXELS));
  };
  const hasBackground = (element) =>
    [null, "::before", "::after"].some((name) => /url\("(?!data:)/.test(getComputedStyle(element, name).backgroundImage));
  return elements.some(hasBackground) || [...document.images].some((image) => !image.src.startsWith("data:") && isNearBox(image));
}

addEventListener("load", () => {
  if (mayHaveCoveringImage()) document.title = "overlay";
  for (const sheet of document.styleSheets) freezeMediaQueries(sheet);
  const changes = [];
  for (const element of document.querySelectorAll("*")) {
    const style = getComputedStyle(element);
    if (style.textDecorationLine.includes("line-through")) {
      for (const item of [element, ...element.querySelectorAll("*")]) changes.push([item, { visibility: "hidden" }]);
    }
    // A fixed element would be printed over the text of every page.
    if (style.position === "fixed") changes.push([element, { position: "relative" }]);
    // A table's header or footer that may break is not repeated on each page.
    if (/table-(header|footer)-group/.test(style.display)) changes.push([element, { "break-inside": "auto" }]);
    if (/auto|scroll/.test(style.overflow) && element.clientHeight && element.scrollHeight > element.clientHeight) {
      for (let box = element; box; box = box.parentElement) {
        changes.push([box, { overflow: "visible", height: "auto", "max-height": "none" }]);
      }
    }
  }
  for (const [element, values] of changes) {
    for (const name in values) element.style.setProperty(name, values[name], "important");
  }
  removeOverlays();
});
