// Builds elements. Strings become text nodes or attribute values, and are never parsed as HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const renderedModels = new WeakMap();

export function getElement(id) {
  return document.getElementById(id);
}

/** `properties.style` holds CSS properties. Children may be nested arrays, and null is left out. */
export function createElement(tag, properties, ...children) {
  const { style = {}, ...others } = properties;
  const element = Object.assign(document.createElement(tag), others);
  Object.assign(element.style, style);
  element.append(...children.flat(Infinity).filter((child) => child !== null));
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

export function createSpan(className, ...children) {
  return createElement("span", { className }, children);
}

export function createHint(text) {
  return createElement("p", { className: "hint" }, text);
}

export function createTable(headers, rows) {
  const headerCells = headers.map((header) => createElement("th", { scope: "col" }, header));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headerCells)),
    createElement("tbody", {}, rows),
  );
}

export function createRow(...cells) {
  return createElement(
    "tr",
    {},
    cells.map((cell) => createElement("td", {}, cell)),
  );
}

/** `labels` maps the class that gives a color to its label. */
export function createLegend(labels) {
  return Object.entries(labels).map(([color, label]) => createSpan("", createSpan(`swatch ${color}`), label));
}

/** Keeps the content while `model` is unchanged, and with it the focus, selection and tooltips. */
export function renderIfChanged(container, model, createContent) {
  const text = JSON.stringify(model);
  if (renderedModels.get(container) !== text) {
    renderedModels.set(container, text);
    container.replaceChildren(...[createContent(model)].flat());
  }
}

export function setOptions(select, values) {
  const selected = select.value;
  renderIfChanged(select, values, () => values.map((value) => new Option(value, value, false, value === selected)));
}

/** Shows `text` in `element`, or hides the element if `text` is empty. */
export function setMessage(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
  element.hidden = text === "";
}
