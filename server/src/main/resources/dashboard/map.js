// A map of a result's sources, their catchments and one route. A grid of points is snapped and
// colored by the nearest source, so a view costs the same on a graph of any size.

import { sendRequest } from "./api.js";
import { createElement, createNote, createPanel, createSvgElement } from "./dom.js";

const COLUMN_COUNT = 160;
const ROW_COUNT = 120;
const METERS_PER_DEGREE = 111_195;
const MIN_VIEW_DEGREES = 0.02;

/** A square of the grid stays empty unless a vertex is within its own size, or within this. */
const MIN_SNAP_METERS = 500;

/** Returns the features of an export. Its ids stay text, since they can exceed 2^53. */
async function fetchFeatures(job, request, signal) {
  const body = { ...request, format: "geojson", geometry: true };
  const response = await sendRequest(`jobs/${job.job_id}/export`, body, { signal });
  const text = (await response.text()).replace(/([{,]"(?:source|vertex)":)(-?\d+)/g, '$1"$2"');
  return JSON.parse(text).features.filter((feature) => feature.geometry !== null);
}

/** Returns the equivalent of `degrees` from -180 to 180. */
function wrapLongitude(degrees) {
  return degrees - 360 * Math.round(degrees / 360);
}

/** Returns the start and the end of an edge, which the antimeridian may have cut in two. */
function getEnds({ geometry }) {
  const points =
    geometry.type === "LineString" ? geometry.coordinates : geometry.coordinates.flat();
  return [points[0], points.at(-1)];
}

/** Returns a view of the center and the degrees of latitude per row that has all of `points`. */
function fitView(points) {
  const findRange = (values) => {
    const sorted = values.toSorted((left, right) => left - right);
    return [sorted[0], sorted.at(-1)];
  };
  const [south, north] = findRange(points.map(([, y]) => y));
  // The second range is the narrower one for points on both sides of the antimeridian.
  const [[west, east]] = [points.map(([x]) => x), points.map(([x]) => (x + 360) % 360)]
    .map(findRange)
    .sort((left, right) => left[1] - left[0] - (right[1] - right[0]));
  const latitude = (south + north) / 2;
  const width = (east - west) * Math.cos((latitude * Math.PI) / 180);
  const height = Math.max(north - south, (width * ROW_COUNT) / COLUMN_COUNT, MIN_VIEW_DEGREES);
  return { longitude: (west + east) / 2, latitude, step: (1.2 * height) / ROW_COUNT };
}

/** An equirectangular projection to the grid, true to scale at the view's center. */
function createProjection({ longitude, latitude, step }) {
  const columnStep = step / Math.max(0.1, Math.cos((latitude * Math.PI) / 180));
  const toGrid = ([x, y]) => [
    COLUMN_COUNT / 2 + wrapLongitude(x - longitude) / columnStep,
    ROW_COUNT / 2 - (y - latitude) / step,
  ];
  return {
    toGrid,
    /** Takes the shorter way around the world. */
    toSegment: ([start, end]) => {
      const [column, row] = toGrid(start);
      const endColumn = column + wrapLongitude(end[0] - start[0]) / columnStep;
      return `M${column},${row}L${endColumn},${toGrid(end)[1]}`;
    },
    toDegrees: (column, row) => [
      longitude + (column - COLUMN_COUNT / 2) * columnStep,
      latitude - (row - ROW_COUNT / 2) * step,
    ],
  };
}

/** Returns the squares of the view that have a reached vertex, with it and its nearest source. */
async function fetchSquares(job, snapshot, view) {
  const { toDegrees } = createProjection(view);
  const squares = Array.from({ length: COLUMN_COUNT * ROW_COUNT }, (_, index) => {
    const [column, row] = [index % COLUMN_COUNT, Math.floor(index / COLUMN_COUNT)];
    return { column, row, point: toDegrees(column + 0.5, row + 0.5) };
  }).filter(({ point }) => Math.abs(point[0] - view.longitude) <= 180 && Math.abs(point[1]) <= 90);
  const response = await sendRequest(
    `snapshots/${encodeURIComponent(snapshot.snapshot)}/snap?snapshot_id=${snapshot.snapshot_id}`,
    {
      longitudes: squares.map(({ point }) => wrapLongitude(point[0])),
      latitudes: squares.map(({ point }) => point[1]),
      max_snap_distance: Math.max(MIN_SNAP_METERS, view.step * METERS_PER_DEGREE),
    },
  );
  const vertices = (await response.json()).points.map((point) => point.vertex);
  const targets = [...new Set(vertices)].filter((vertex) => vertex !== undefined);
  const rows =
    targets.length === 0
      ? []
      : await fetchFeatures(job, { targets, nearest: true, omit_unreached: true });
  const sourceOfVertex = new Map(
    rows.map(({ properties }) => [properties.vertex, properties.source]),
  );
  return squares
    .map((square, index) => ({
      ...square,
      vertex: vertices[index],
      source: sourceOfVertex.get(vertices[index]),
    }))
    .filter((square) => square.source !== undefined);
}

/** `selectPair` receives the nearest source and the vertex of a click. */
export function createMap(job, snapshot, selectPair) {
  const sources = job.summary.sources.map((each) => each.source);
  // The golden angle keeps the hues of any few sources apart.
  const colors = new Map(
    sources.map((source, index) => [
      source,
      `hsl(${(137.508 * index) % 360} 60% ${52 + 9 * (index % 3)}%)`,
    ]),
  );
  const image = createSvgElement("svg", {
    class: "map",
    viewBox: `0 0 ${COLUMN_COUNT} ${ROW_COUNT}`,
    role: "img",
    "aria-label": "Catchments of the sources",
  });
  const status = createNote("");
  let depots = [];
  let squares = [];
  let route = [];
  let view = null;
  let requestCount = 0;

  function draw() {
    if (view === null) {
      return;
    }
    const { toGrid, toSegment } = createProjection(view);
    const createTitle = (text) => createSvgElement("title", {}, text);
    const catchments = [...Map.groupBy(squares, (square) => square.source)].map(([source, own]) => {
      const d = own.map(({ column, row }) => `M${column},${row}h1v1h-1z`).join("");
      return createSvgElement(
        "path",
        { class: "catchment", d, fill: colors.get(source) },
        createTitle(`nearest source: ${source}`),
      );
    });
    const markers = depots.map(({ geometry, properties }) => {
      const [cx, cy] = toGrid(geometry.coordinates);
      return createSvgElement(
        "circle",
        { cx, cy, r: 0.6 },
        createTitle(`source ${properties.vertex}`),
      );
    });
    const d = route.map(toSegment).join("");
    image.replaceChildren(
      createSvgElement("g", {}, catchments),
      createSvgElement("path", { class: "route", d }),
      createSvgElement("g", {}, markers),
    );
  }

  /** `getView` may be asynchronous. Only the latest call draws. */
  async function showView(getView) {
    const request = ++requestCount;
    status.textContent = "Drawing…";
    try {
      const newView = await getView();
      const newSquares = await fetchSquares(job, snapshot, newView);
      if (request === requestCount) {
        [view, squares] = [newView, newSquares];
        draw();
        status.textContent =
          "Colors show the nearest source. Click for a route; zooming centers on its end.";
      }
    } catch (error) {
      if (request === requestCount) {
        status.textContent = error.message;
      }
    }
  }

  async function fitSources() {
    depots = await fetchFeatures(job, { pairs: { sources, vertices: sources } });
    if (depots.length === 0) {
      throw new Error("No source has coordinates.");
    }
    return fitView(depots.map((depot) => depot.geometry.coordinates));
  }

  function zoomView(factor) {
    const isInbound = job.summary.direction === "inbound";
    const end = isInbound ? route[0]?.[0] : route.at(-1)?.[1];
    const [longitude, latitude] = end ?? [view.longitude, view.latitude];
    return { longitude, latitude, step: Math.min(180 / ROW_COUNT, view.step * factor) };
  }

  function clearRoute() {
    route = [];
    draw();
  }

  async function showRoute(source, vertex, signal) {
    const pairs = { sources: [source], vertices: [vertex] };
    const edges = await fetchFeatures(job, { pairs, routes: true }, signal);
    signal.throwIfAborted();
    route = edges.map(getEnds);
    draw();
  }

  image.addEventListener("click", (event) => {
    const point = new DOMPoint(event.clientX, event.clientY).matrixTransform(
      image.getScreenCTM().inverse(),
    );
    const square = squares.find(
      ({ column, row }) => column === Math.floor(point.x) && row === Math.floor(point.y),
    );
    if (square) {
      selectPair(square.source, square.vertex);
    }
  });
  const createButton = (label, getView) => {
    const button = createElement("button", { type: "button" }, label);
    button.addEventListener("click", () => showView(view === null ? fitSources : getView));
    return button;
  };
  const buttons = createElement(
    "span",
    { class: "fields" },
    createButton("Zoom in", () => zoomView(0.5)),
    createButton("Zoom out", () => zoomView(2)),
    createButton("All sources", fitSources),
  );
  showView(fitSources);
  return {
    element: createPanel("Map", createElement("div", {}, image, status), buttons),
    clearRoute,
    showRoute,
  };
}
