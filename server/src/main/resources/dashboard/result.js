// The panels of a complete job that look up a route and download a table.

import { sendRequest } from "./api.js";
import { createElement, createNote, createPanel, createTable } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";
import { createField, createForm } from "./forms.js";
import { createMap } from "./map.js";

const MAX_LISTED_EDGES = 1000;
const MAX_SUGGESTED_SOURCES = 1000;

/** A sign, 19 digits, and the button of the suggestions. */
const ID_FIELD_SIZE = 26;

/** A download is held in the browser's memory until it is complete. */
const MAX_DOWNLOAD_BYTES = 500e6;
const DOWNLOAD_TIMEOUT_MILLIS = 30 * 60_000;

/** No row is smaller, even with ids and distances of one digit. */
const MIN_ROW_BYTES = { csv: 6, parquet: 1, geojson: 80 };

const TOO_LARGE = `The table exceeds ${formatBytes(MAX_DOWNLOAD_BYTES)}; select fewer rows, or use deltaspan export.`;

function renderPath(job, path, attributes) {
  const ends = [path.source, path.vertex];
  const [start, end] = job.summary.direction === "inbound" ? ends.toReversed() : ends;
  if (path.distance === undefined) {
    return [createElement("strong", {}, `There is no route from ${start} to ${end}.`)];
  }
  // The route's own weight and distance keep their names, as in the command line.
  const getLabel = (name) => (/^(weight|distance)$/i.test(name) ? `${name}_sum` : name);
  const sums = attributes.map(
    (name) => `, ${getLabel(name)} ${path.edges.at(-1)?.sums[name] ?? 0}`,
  );
  const columns = [
    { title: "Edge", render: (edge) => edge.edge_id },
    { title: "From", render: (edge) => edge.source },
    { title: "To", render: (edge) => edge.target },
    { title: "Weight", isNumeric: true, render: (edge) => edge.weight },
    { title: "Distance so far", isNumeric: true, render: (edge) => edge.distance },
    ...attributes.map((name) => ({
      title: `${getLabel(name)} so far`,
      isNumeric: true,
      render: (edge) => edge.sums[name],
    })),
  ];
  const omittedCount = path.edges.length - MAX_LISTED_EDGES;
  return [
    createElement(
      "strong",
      {},
      `From ${start} to ${end}: distance ${path.distance}${sums.join("")}, over ${formatQuantity(path.edges.length, "edge")}`,
    ),
    createElement(
      "div",
      { class: "content scrolling" },
      createTable(columns, path.edges.slice(0, MAX_LISTED_EDGES)),
    ),
    createNote(omittedCount > 0 ? `and ${formatCount(omittedCount)} more; use deltaspan path` : ""),
  ];
}

/** `getMap` returns null if there is no map. */
function createLookup(job, snapshot, getMap) {
  const sources = job.summary.sources.map((each) => each.source);
  const suggestions = sources
    .slice(0, MAX_SUGGESTED_SOURCES)
    .map((value) => createElement("option", { value }));
  const fields = [
    createField("Source", "input", {
      name: "source",
      list: "sources",
      size: ID_FIELD_SIZE,
      value: sources[0],
      required: "",
    }),
    createElement("datalist", { id: "sources" }, suggestions),
    createField("Vertex", "input", { name: "vertex", size: ID_FIELD_SIZE, required: "" }),
  ];
  const { attributes } = snapshot;
  return createForm("lookup", fields, "Find route", async (values, show, signal) => {
    getMap()?.clearRoute();
    const [source, vertex] = [values.source, values.vertex].map((id) =>
      snapshot.id_type === "text" ? id : id.trim(),
    );
    const query = new URLSearchParams({
      source,
      vertex,
      ...(attributes.length > 0 && { sum: attributes }),
    });
    const response = await sendRequest(`jobs/${job.job_id}/path?${query}`, undefined, { signal });
    const content = renderPath(job, await response.json(), attributes);
    show(...content);
    try {
      await getMap()?.showRoute(source, vertex, signal);
    } catch (error) {
      const warning = `The map cannot show this route: ${error.message}`;
      show(createElement("p", { class: "warning" }, warning), ...content);
    }
  });
}

async function readBlob(response, show) {
  const reader = response.body.getReader();
  const chunks = [];
  let size = 0;
  for (let next = await reader.read(); !next.done; next = await reader.read()) {
    chunks.push(next.value);
    size += next.value.length;
    show(createNote(`Received ${formatBytes(size)}…`));
    if (size > MAX_DOWNLOAD_BYTES) {
      await reader.cancel();
      throw new Error(TOO_LARGE);
    }
  }
  return new Blob(chunks);
}

/** Returns a number of rows that the export of `request` has at least. */
function countCertainRows({ summary }, request) {
  if (summary.sources === undefined) {
    return summary.edge_count;
  }
  const selected = new Set(request.sources);
  const sources = summary.sources.filter((each) => !request.sources || selected.has(each.source));
  if (request.targets) {
    return new Set(request.targets).size * (request.nearest ? 1 : sources.length);
  }
  const counts = request.max_distance ? [] : sources.map((each) => each.reached_count);
  return counts.reduce(
    (total, count) => (request.nearest ? Math.max(total, count) : total + count),
    0,
  );
}

function createDownload(job, snapshot) {
  const formats = ["csv", "parquet", ...(snapshot.has_coordinates ? ["geojson"] : [])];
  const filters = [
    createField("Sources, one per line", "textarea", { name: "sources", placeholder: "all" }),
    createField("Targets, one per line", "textarea", { name: "targets", placeholder: "all" }),
    createField("Largest distance", "input", { name: "max_distance", inputmode: "decimal" }),
    createField("Nearest source only", "input", { name: "nearest", type: "checkbox" }),
  ];
  const fields = [
    ...(job.kind === "sssp" ? filters : []),
    createField(
      "Format",
      "select",
      { name: "format" },
      ...formats.map((format) => createElement("option", {}, format)),
    ),
  ];
  const listIds = (text = "") => {
    const ids = text
      .split("\n")
      .map((line) => line.trim())
      .filter(Boolean);
    return ids.length > 0 ? ids : undefined;
  };
  return createForm("download", fields, "Download", async (values, show, signal) => {
    const request = {
      sources: listIds(values.sources),
      targets: listIds(values.targets),
      max_distance: values.max_distance?.trim() || undefined,
      nearest: values.nearest ? true : undefined,
      geometry: values.format === "geojson" || undefined,
      format: values.format,
    };
    if (countCertainRows(job, request) * MIN_ROW_BYTES[values.format] > MAX_DOWNLOAD_BYTES) {
      throw new Error(TOO_LARGE);
    }
    const response = await sendRequest(`jobs/${job.job_id}/export`, request, {
      signal,
      timeoutMillis: DOWNLOAD_TIMEOUT_MILLIS,
    });
    const blob = await readBlob(response, show);
    signal.throwIfAborted();
    const link = createElement("a", {
      href: URL.createObjectURL(blob),
      download: `${job.job_id}.${values.format}`,
    });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
    show(createNote(`Saved ${link.download}, ${formatBytes(blob.size)}.`));
  });
}

export function createResultPanels(job, snapshot) {
  const download = createPanel("Table", createDownload(job, snapshot).element);
  if (job.kind !== "sssp") {
    return [download];
  }
  const lookup = createLookup(job, snapshot, () => map);
  const selectPair = (source, vertex) => {
    lookup.form.elements.source.value = source;
    lookup.form.elements.vertex.value = vertex;
    lookup.form.requestSubmit();
  };
  const map = snapshot.has_coordinates ? createMap(job, snapshot, selectPair) : null;
  const forms = createElement(
    "div",
    { class: "content" },
    createPanel("Route", lookup.element),
    download,
  );
  return map ? [map.element, forms] : [forms];
}
