// Element construction and number formats. Strings always become text nodes, never markup.

export const MODE_TONES = { sync: "good", async: "bad", "sync-recover": "warning", unknown: "unknown" };

export const findElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createRow = (tag, ...cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// The status puts commands in backticks.
export const createText = (text) => text.split("`").map((part, index) => index % 2 === 1 ? createElement("code", {}, part) : part).filter(Boolean);

// Existing elements are updated instead of replaced, so that a poll takes away no focus, selection or tap.
export function setChildren(id, ...children) {
  updateChildren(findElement(id), createElement("div", {}, ...children));
}

function updateChildren(element, expected) {
  const children = [...expected.childNodes];
  while (element.childNodes.length > children.length) element.lastChild.remove();
  children.forEach((child, index) => index < element.childNodes.length ? updateNode(element.childNodes[index], child) : element.append(child));
}

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.nodeName !== expected.nodeName || node.nodeType !== Node.ELEMENT_NODE || expected.hasAttribute("style")) {
    node.replaceWith(expected); // The content security policy forbids copying a style attribute.
    return;
  }
  for (const name of node.getAttributeNames().filter((name) => !expected.hasAttribute(name))) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) node.setAttribute(name, value);
  updateChildren(node, expected);
}

export function setFigures(id, figures) {
  setChildren(id, ...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

export const formatCount = (count) => count === null ? "unknown" : Math.round(count).toLocaleString("en-US");

export const formatNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatBytes(size) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(size, 1)) / 3), 4);
  return `${(size / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
