// A step chart in SVG: the first series is an area, the second a line.

import { createElement, createNote, createSvgElement } from "./dom.js";
import { formatCount } from "./format.js";

const WIDTH = 440;
const HEIGHT = 210;
const LEFT = 56;
const RIGHT = WIDTH - 14;
const TOP = 10;
const BOTTOM = HEIGHT - 36;
const TICK_COUNT = 4;
const GAP_FRACTION = 0.12;

/** Returns the smallest 1, 2 or 5 times a power of ten that covers `range` in TICK_COUNT steps. */
function chooseTickStep(range) {
  const magnitude = 10 ** Math.floor(Math.log10(range / TICK_COUNT));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude * TICK_COUNT >= range);
}

function listTicks(step, lastIndex) {
  return Array.from({ length: lastIndex + 1 }, (_, index) => index * step);
}

function createScales({ bins, series }) {
  const end = bins.at(-1).end;
  const maximum = Math.max(...series.flatMap((each) => each.values)) || TICK_COUNT;
  const xStep = Math.max(1, chooseTickStep(end / 1.5));
  const yStep = chooseTickStep(maximum);
  const yTicks = listTicks(yStep, Math.ceil(maximum / yStep));
  return {
    xTicks: listTicks(xStep, Math.floor((end - 1) / xStep)),
    yTicks,
    toX: (position) => LEFT + ((RIGHT - LEFT) * position) / end,
    toY: (value) => BOTTOM - ((BOTTOM - TOP) * value) / yTicks.at(-1),
  };
}

function drawAxes({ bins, axisLabel, formatValue }, { xTicks, yTicks, toX, toY }) {
  const drawText = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const drawPath = (className, d) => createSvgElement("path", { class: className, d });
  return [
    yTicks.map((tick) => drawPath("grid", `M${LEFT},${toY(tick)}H${RIGHT}`)),
    yTicks.map((tick) => drawText(LEFT - 6, toY(tick) + 4, "end", formatValue(tick))),
    xTicks.map((tick) => drawText(toX(tick + 0.5), BOTTOM + 16, "middle", formatCount(tick))),
    drawText((LEFT + RIGHT) / 2, HEIGHT - 3, "middle", axisLabel),
    bins
      .filter((bin) => bin.hasDivider)
      .map((bin) => drawPath("divider", `M${toX(bin.start)},${TOP}V${BOTTOM}`)),
  ].flat();
}

function drawSeries({ bins, series, hasGaps }, { toX, toY }) {
  return series.map(({ values }, seriesIndex) => {
    const segments = bins.map((bin, index) => {
      const gap = hasGaps ? GAP_FRACTION * (bin.end - bin.start) : 0;
      const [left, right, top] = [toX(bin.start + gap), toX(bin.end - gap), toY(values[index])];
      return hasGaps ? `M${left},${BOTTOM}V${top}H${right}V${BOTTOM}` : `V${top}H${right}`;
    });
    const d = `M${LEFT},${BOTTOM}${segments.join("")}V${BOTTOM}`;
    return createSvgElement("path", { class: `series-${seriesIndex}`, d });
  });
}

/** Returns the legend's entries, with the values of the bin at `binIndex` if there is one. */
function describeBin({ bins, series, formatValue }, binIndex) {
  const bin = bins[binIndex];
  const entries = series.map(({ name, values }, index) =>
    createElement(
      "span",
      { class: `key series-${index}` },
      bin ? `${name} ${formatValue(values[binIndex])}` : name,
    ),
  );
  return [...entries, bin?.label ?? ""];
}

/**
 * Draws `chart.series`, each with a `name` and one of its `values` per bin. `chart.bins` are
 * adjacent ranges `{start, end, label, hasDivider}` from 0. With `hasGaps`, bins are separate bars.
 */
export function createChart(chart) {
  const scales = createScales(chart);
  const legend = createElement("p", { class: "legend" }, describeBin(chart, -1));
  const hoverAreas = chart.bins.map((bin, index) => {
    const x = scales.toX(bin.start);
    const size = { width: scales.toX(bin.end) - x, height: BOTTOM - TOP };
    const area = createSvgElement("rect", { class: "hover-area", x, y: TOP, ...size });
    area.addEventListener("pointerenter", () =>
      legend.replaceChildren(...describeBin(chart, index)),
    );
    return area;
  });
  const image = createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": chart.title },
    drawAxes(chart, scales),
    drawSeries(chart, scales),
    hoverAreas,
  );
  image.addEventListener("pointerleave", () => legend.replaceChildren(...describeBin(chart, -1)));
  const title = createElement("h2", {}, chart.title);
  const caption = createElement("figcaption", {}, title, createNote(chart.caption));
  return createElement("figure", { class: "panel chart" }, caption, image, legend);
}
