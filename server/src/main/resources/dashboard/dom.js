// Builds elements. Strings only ever become text nodes or attribute values, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== null && child !== undefined));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Returns whether `node` can take the content of `model`. A figure has listeners of its own. */
function canPatch(node, model) {
  return (
    node.nodeName === model.nodeName &&
    node.dataset?.key === model.dataset?.key &&
    (node.nodeName !== "FIGURE" || node.isEqualNode(model))
  );
}

function patchNode(node, model) {
  if (node.isEqualNode(model)) {
    return;
  }
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames().filter((each) => !model.hasAttribute(each))) {
    node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    node.setAttribute(name, value);
  }
  patchChildren(node, model);
}

/** Changes only the nodes that differ, so that the focus, a selection and a click stay on theirs. */
function patchChildren(element, model) {
  const unused = [...element.childNodes];
  const children = [...model.childNodes].map((child) => {
    const index = unused.findIndex((node) => canPatch(node, child));
    if (index < 0) {
      return child;
    }
    const [node] = unused.splice(index, 1);
    patchNode(node, child);
    return node;
  });
  for (const node of unused) {
    node.remove();
  }
  // A node that moves loses the focus and the selection, so the others move around theirs.
  const fixed = [document.activeElement, getSelection().anchorNode]
    .map((inner) => children.find((child) => child.contains(inner)))
    .find(Boolean);
  children.forEach((child, index) => {
    while (child === fixed && element.childNodes[index] !== child) {
      element.childNodes[index].remove();
    }
    if (element.childNodes[index] !== child) {
      element.insertBefore(child, element.childNodes[index] ?? null);
    }
  });
}

/** Returns an element that `update` renders again only when the data has changed. */
export function createRegion(className, render) {
  const element = createElement("div", { class: className });
  let renderedJson = null;
  function update(...data) {
    const json = JSON.stringify(data);
    if (json !== renderedJson) {
      renderedJson = json;
      patchChildren(element, createElement("div", {}, render(...data)));
    }
  }
  return { element, update };
}

export function createPanel(title, content, ...controls) {
  const header = createElement("header", {}, createElement("h2", {}, title), controls);
  return createElement("section", { class: "panel" }, header, content);
}

export function createBadge(state) {
  return createElement("span", { class: "badge", "data-state": state }, state);
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

/** Returns a labelled figure; `state` colours it like a badge of that state. */
export function createTile(label, value, detail, state = "") {
  return createElement(
    "div",
    { class: "tile", "data-state": state },
    createElement("span", { class: "note" }, label),
    createElement("strong", {}, value),
    createElement("span", { class: "note" }, detail),
  );
}

/**
 * A column is `{title, render, isNumeric}`, where `render` maps a row to a cell's content. A row
 * keeps its element for as long as it has the same `getKey`.
 */
export function createTable(columns, rows, getKey = () => "") {
  const createRow = (tag, key, getContent) =>
    createElement(
      "tr",
      { "data-key": key },
      columns.map((column) =>
        createElement(tag, column.isNumeric ? { class: "numeric" } : {}, getContent(column)),
      ),
    );
  const header = createRow("th", "", (column) => column.title);
  const body = rows.map((row) => createRow("td", getKey(row), (column) => column.render(row)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, header),
    createElement("tbody", {}, body),
  );
}
