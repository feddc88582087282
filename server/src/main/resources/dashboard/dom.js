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

/** Returns an element that `update` renders again only when the data has changed. */
export function createRegion(className, render) {
  const element = createElement("div", { class: className });
  let renderedJson = null;
  function update(...data) {
    const json = JSON.stringify(data);
    if (json !== renderedJson) {
      renderedJson = json;
      element.replaceChildren();
      populateElement(element, {}, [render(...data)]);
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

/** A column is `{title, render, isNumeric}`, where `render` maps a row to a cell's content. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      columns.map((column) =>
        createElement(tag, column.isNumeric ? { class: "numeric" } : {}, getContent(column)),
      ),
    );
  const header = createRow("th", (column) => column.title);
  const body = rows.map((row) => createRow("td", (column) => column.render(row)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, header),
    createElement("tbody", {}, body),
  );
}
