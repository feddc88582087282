// The panels of a complete job that look up a route and download a table.

import { fetchJson, sendRequest } from "./api.js";
import { createElement, createNote, createPanel, createTable } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";
import { createMap } from "./map.js";

const MAX_LISTED_EDGES = 1000;
const MAX_SUGGESTED_SOURCES = 1000;

/** A download is held in the browser's memory until it is complete. */
const MAX_DOWNLOAD_BYTES = 500e6;
const DOWNLOAD_TIMEOUT_MILLIS = 30 * 60_000;

function createField(label, tag, attributes, ...children) {
  return createElement("label", {}, createNote(label), createElement(tag, attributes, children));
}

/** Returns a form whose `run` gets its values and a function that shows content below it. */
function createForm(id, fields, buttonLabel, run) {
  const button = createElement("button", { type: "submit" }, buttonLabel);
  const form = createElement("form", { id, class: "fields" }, fields, button);
  const output = createElement("div", { class: "content scrolling", role: "status" });
  let submissionCount = 0;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const submission = ++submissionCount;
    // A slow answer must not replace that of a later submission.
    const show = (...content) =>
      submission === submissionCount && output.replaceChildren(...content);
    show(createNote("Waiting for the cluster…"));
    try {
      await run(Object.fromEntries(new FormData(form)), show);
    } catch (error) {
      show(createElement("p", { class: "warning" }, error.message));
    }
  });
  return { form, element: createElement("div", { class: "content" }, form, output) };
}

function renderPath(job, path, attributes) {
  const ends = [path.source, path.vertex];
  const [start, end] = job.summary.direction === "inbound" ? ends.toReversed() : ends;
  if (path.distance === undefined) {
    return [createElement("strong", {}, `There is no route from ${start} to ${end}.`)];
  }
  const sums = attributes.map((name) => `, ${name} ${path.edges.at(-1)?.sums[name] ?? 0}`);
  const columns = [
    { title: "Edge", render: (edge) => edge.edge_id },
    { title: "From", render: (edge) => edge.source },
    { title: "To", render: (edge) => edge.target },
    { title: "Weight", isNumeric: true, render: (edge) => edge.weight },
    { title: "Distance", isNumeric: true, render: (edge) => edge.distance },
    ...attributes.map((name) => ({
      title: name,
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
    createTable(columns, path.edges.slice(0, MAX_LISTED_EDGES)),
    createNote(omittedCount > 0 ? `and ${formatCount(omittedCount)} more; use deltaspan path` : ""),
  ];
}

function createLookup(job, snapshot, showRoute) {
  const sources = job.summary.sources.map((each) => each.source);
  const suggestions = sources
    .slice(0, MAX_SUGGESTED_SOURCES)
    .map((value) => createElement("option", { value }));
  const fields = [
    createField("Source", "input", {
      name: "source",
      list: "sources",
      value: sources[0],
      required: "",
    }),
    createElement("datalist", { id: "sources" }, suggestions),
    createField("Vertex", "input", { name: "vertex", required: "" }),
  ];
  // A route's own columns have these names.
  const attributes = snapshot.attributes.filter((name) => !/^(weight|distance)$/i.test(name));
  return createForm("lookup", fields, "Find route", async (values, show) => {
    const [source, vertex] = [values.source, values.vertex].map((id) =>
      snapshot.id_type === "text" ? id : id.trim(),
    );
    const query = new URLSearchParams({
      source,
      vertex,
      ...(attributes.length > 0 && { sum: attributes }),
    });
    if (
      show(...renderPath(job, await fetchJson(`jobs/${job.job_id}/path?${query}`), attributes)) !==
      false
    ) {
      await showRoute(source, vertex);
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
      throw new Error(
        `The table exceeds ${formatBytes(MAX_DOWNLOAD_BYTES)}; select fewer rows, or use deltaspan export.`,
      );
    }
  }
  return new Blob(chunks);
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
  return createForm("download", fields, "Download", async (values, show) => {
    const request = {
      sources: listIds(values.sources),
      targets: listIds(values.targets),
      max_distance: values.max_distance?.trim() || undefined,
      nearest: values.nearest ? true : undefined,
      geometry: values.format === "geojson" || undefined,
      format: values.format,
    };
    const response = await sendRequest(
      `jobs/${job.job_id}/export`,
      request,
      DOWNLOAD_TIMEOUT_MILLIS,
    );
    const blob = await readBlob(response, show);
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
  const lookup = createLookup(job, snapshot, (source, vertex) => map?.showRoute(source, vertex));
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
