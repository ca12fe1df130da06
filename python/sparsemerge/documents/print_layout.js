// Makes Chromium print a page as it appears on a screen, including the text that a reader reaches by scrolling.

const PAGE_HEIGHT_PIXELS = 1600; // As in PRINT_STYLE of html.py.
// Generated text with a word and without three equal characters in sequence, which can cover or strike other text.
const WATERMARK_PATTERN = /^(?!.*(\S)\1\1).*(\p{L})\s*(?!\2)\p{L}/u;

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

// A property such as `transform` makes `element` or an ancestor the containing block, and the box is printed once.
function hasFixedContainingBlock(element) {
  if (!element) return false;
  const { transform, translate, scale, rotate, perspective, contain, willChange } = getComputedStyle(element);
  return (
    [transform, translate, scale, rotate, perspective].some((value) => value !== "none") ||
    /layout|paint|content|strict/.test(contain) ||
    willChange.includes("transform") ||
    hasFixedContainingBlock(element.parentElement)
  );
}

function hasPositionedAncestor(element) {
  return !!element && (getComputedStyle(element).position !== "static" || hasPositionedAncestor(element.parentElement));
}

// Scrolling reveals all text except that under the initial position of a banner in the upper half of the window.
function isTopBanner(style) {
  const hasBackground = style.backgroundColor !== "rgba(0, 0, 0, 0)" || style.backgroundImage !== "none";
  const effects = [style.boxShadow, style.outlineStyle, style.transform, style.translate, style.scale, style.rotate];
  return hasBackground && parseFloat(style.bottom) > innerHeight / 2 && effects.every((value) => value === "none");
}

// Each printed page repeats a fixed pseudo-element, so its text is omitted like a running header.
// Its box keeps its position and background, which can cover other text. A top banner is printed once.
function omitFixedGeneratedText(elements) {
  const sheet = new CSSStyleSheet();
  for (const name of ["before", "after"]) {
    const attribute = `data-sparsemerge-fixed-${name}`;
    const owners = elements.filter((element) => {
      const style = getComputedStyle(element, `::${name}`);
      return style.position === "fixed" && WATERMARK_PATTERN.test(style.content) && !hasFixedContainingBlock(element);
    });
    for (const owner of owners) {
      const isBanner = isTopBanner(getComputedStyle(owner, `::${name}`)) && !hasPositionedAncestor(owner);
      owner.setAttribute(attribute, isBanner ? "banner" : "");
    }
    // An important declaration in a layer overrides those outside layers, regardless of specificity.
    sheet.insertRule(`@layer { [${attribute}]::${name} { -webkit-text-fill-color: transparent !important;
      -webkit-text-stroke-color: transparent !important; text-shadow: none !important } }`);
    sheet.insertRule(`@layer { [${attribute}=banner]::${name} { position: absolute !important } }`);
  }
  document.adoptedStyleSheets = [sheet];
}

function hasPageBreak(element) {
  const style = getComputedStyle(element);
  return [style.breakBefore, style.breakAfter].includes("page");
}

addEventListener("load", () => {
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
  const elements = [...document.querySelectorAll("*")];
  const { scrollHeight } = document.scrollingElement ?? document.documentElement;
  if (scrollHeight > PAGE_HEIGHT_PIXELS || elements.some(hasPageBreak)) omitFixedGeneratedText(elements);
});
