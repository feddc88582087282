// The plots of a job's trace.

import { createChart } from "./chart.js";
import { createNote } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration } from "./format.js";

function formatRange(noun, first, last) {
  return first === last
    ? `${noun} ${formatCount(first)}`
    : `${noun}s ${formatCount(first)}–${formatCount(last)}`;
}

/** Returns a function that plots, for each named total of an interval, its mean per superstep. */
function createSuperstepPlotter(intervals) {
  let end = 0;
  const bins = intervals.map((interval, index) => {
    const start = end;
    end += interval.superstep_count;
    const hasDivider = index > 0 && interval.step_index !== intervals[index - 1].step_index;
    return { start, end, hasDivider, label: formatRange("superstep", start, end - 1) };
  });
  return (title, caption, formatValue, totalsByName) =>
    createChart({
      title,
      caption,
      formatValue,
      axisLabel: "superstep",
      bins,
      series: Object.entries(totalsByName).map(([name, getTotal]) => ({
        name,
        values: intervals.map((interval) => getTotal(interval) / interval.superstep_count),
      })),
    });
}

/** The totals of the workers leave out the steps with another worker count than the last. */
function describeTotals(intervals) {
  const last = intervals.at(-1);
  const countSteps = (selected) => new Set(selected.map((interval) => interval.step_index)).size;
  const includedCount = countSteps(
    intervals.filter((interval) => interval.worker_count === last.worker_count),
  );
  const stepCount = countSteps(intervals);
  return includedCount === stepCount
    ? "Totals over the job"
    : `Totals over ${includedCount} of the job's ${stepCount} steps; the others had another number of workers`;
}

function plotWorkers(groups, intervals, hasWork) {
  const isGrouped = groups.some((group) => group.last_rank > group.first_rank);
  return createChart({
    title: hasWork ? "Work per worker" : "Compute time per worker",
    caption: `${describeTotals(intervals)}${isGrouped ? "; a bar is the busiest of its workers" : ""}.`,
    formatValue: hasWork ? formatCompact : formatDuration,
    axisLabel: "worker",
    hasGaps: true,
    bins: groups.map((group) => ({
      start: group.first_rank,
      end: group.last_rank + 1,
      label: [formatRange("worker", group.first_rank, group.last_rank), group.machine]
        .filter(Boolean)
        .join(" on "),
    })),
    series: [
      { name: "total", values: groups.map((group) => (hasWork ? group.work : group.busy_seconds)) },
    ],
  });
}

function getMean(field) {
  return (interval) => interval[field] / interval.worker_count;
}

export function renderPlots({ intervals, worker_groups: groups }, kind) {
  if (intervals.length === 0) {
    return createNote("Plots appear when the job has committed its first step.");
  }
  const hasWork = intervals.some((interval) => interval.work > 0);
  const workerPlots = [
    plotWorkers(groups, intervals, false),
    hasWork ? plotWorkers(groups, intervals, true) : null,
  ];
  const collectiveIntervals = intervals.filter((interval) => interval.superstep_count > 0);
  if (collectiveIntervals.length === 0) {
    return [
      ...workerPlots,
      createNote("This job ran as independent tasks, so the plots of supersteps do not apply."),
    ];
  }
  const plotSupersteps = createSuperstepPlotter(collectiveIntervals);
  const workPlot = plotSupersteps(
    "Work per superstep",
    `${kind === "mst" ? "Edges and labels" : "Arcs"} handled. A gap means uneven work.`,
    formatCompact,
    { "mean worker": getMean("work"), "busiest worker": (interval) => interval.busiest_work },
  );
  const relaxationPlot = plotSupersteps(
    "Re-relaxation",
    "Arcs of all workers. Many repeats mean that Δ is too large.",
    formatCompact,
    { scanned: (interval) => interval.work, repeated: (interval) => interval.repeated_work },
  );
  return [
    ...workerPlots,
    hasWork ? workPlot : null,
    plotSupersteps("Barrier wait", "The mean worker's time in a superstep.", formatDuration, {
      computing: getMean("busy_seconds"),
      waiting: getMean("wait_seconds"),
    }),
    hasWork && kind === "sssp" ? relaxationPlot : null,
    plotSupersteps(
      "Bytes per superstep",
      kind === "sssp" ? "Many tiny supersteps mean that Δ is too small." : "Sent by all workers.",
      formatBytes,
      { sent: (interval) => interval.bytes_sent },
    ),
    plotSupersteps(
      "Bytes received",
      "A gap means that traffic converges on one worker.",
      formatBytes,
      {
        "mean worker": getMean("bytes_sent"),
        "busiest worker": (interval) => interval.busiest_bytes_received,
      },
    ),
  ];
}
