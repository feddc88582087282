// One job: its progress, result, counters and plots.

import { fetchJson } from "./api.js";
import { createBadge, createElement, createNote, createRegion, createTile } from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
  formatRatio,
  formatShare,
  formatTime,
  sumValues,
} from "./format.js";
import { hasWorkCounters, renderProgress } from "./jobs.js";
import { renderPlots } from "./plots.js";
import { createResultPanels } from "./result.js";

/** Above these ratios, a counter is shown as a warning. */
const MAX_WORK_IMBALANCE = 1.5;
const MAX_RELAXATIONS_PER_ARC = 1.3;
const MAX_RECEIVE_IMBALANCE = 2;

function describeSummary(summary) {
  if (summary?.sources) {
    return formatQuantity(summary.sources.length, `${summary.direction ?? ""} source`.trim());
  }
  if (summary?.total_weight !== undefined) {
    const components = formatQuantity(summary.component_count, "component");
    const terminals =
      summary.terminal_count === undefined
        ? ""
        : ` over ${formatQuantity(summary.terminal_count, "terminal")}, at most twice the optimum`;
    return `total weight ${summary.total_weight} in ${components}${terminals}`;
  }
  if (summary?.valid !== undefined) {
    return summary.valid ? "the result is valid" : "the result is not valid";
  }
  return null;
}

function describeSearch({ method, reason, expected_seconds }) {
  return `Method ${method}, expected to take about ${expected_seconds} s: ${reason}.`;
}

function renderHeading(job, slowWorker) {
  const overviewLink = createElement("a", { href: "#/" }, "← Cluster");
  if (job === null) {
    return overviewLink;
  }
  const facts = [
    `${job.kind} on ${job.snapshot}`,
    describeSummary(job.summary),
    `submitted by ${job.user}`,
    formatTime(job.submitted_at),
  ];
  return [
    overviewLink,
    createElement("h1", {}, job.job_id, createBadge(job.state), renderProgress(job)),
    createNote(facts.filter((fact) => fact !== null).join(" · ")),
    ...(job.search ? [createNote(describeSearch(job.search))] : []),
    slowWorker ? createElement("p", { class: "warning" }, `Slow worker: ${slowWorker}.`) : null,
  ];
}

function createRatioTile(label, ratio, limit, detail) {
  return createTile(label, formatRatio(ratio), detail, ratio <= limit ? "up" : "degraded");
}

function createWorkTiles({ kind, metrics }) {
  const tiles = [
    createRatioTile(
      "Work imbalance",
      metrics.work_imbalance,
      MAX_WORK_IMBALANCE,
      metrics.superstep_count > 0
        ? "busiest worker / mean, per superstep"
        : "busiest worker / mean",
    ),
  ];
  if (kind === "sssp" && metrics.superstep_count > 0) {
    const ratio = metrics.relaxations_per_arc;
    tiles.push(
      createRatioTile("Relaxations per arc", ratio, MAX_RELAXATIONS_PER_ARC, "1 is no repetition"),
    );
  } else if (metrics.receive_imbalance > 0) {
    const ratio = metrics.receive_imbalance;
    tiles.push(
      createRatioTile("Receive imbalance", ratio, MAX_RECEIVE_IMBALANCE, "in the worst round"),
    );
  }
  return tiles;
}

/** Unlike the work, the time also shows a slow machine. */
function createTimeTile({ worker_groups: groups, slow_worker: slowWorker }) {
  const sorted = groups
    .filter((group) => group.busy_seconds > 0)
    .toSorted((left, right) => left.busy_seconds - right.busy_seconds);
  if (sorted.length === 0) {
    return null;
  }
  const slowest = sorted.at(-1);
  return createTile(
    "Slowest worker",
    formatRatio(slowest.busy_seconds / sorted[(sorted.length - 1) >> 1].busy_seconds),
    `the median's compute time${slowest.machine ? `, on ${slowest.machine}` : ""}`,
    slowWorker ? "degraded" : "",
  );
}

function renderCounters(job, trace) {
  const { intervals } = trace;
  const { metrics } = job;
  const waitSeconds = sumValues(intervals, (interval) => interval.wait_seconds);
  const busySeconds = sumValues(intervals, (interval) => interval.busy_seconds);
  const restartCount = Math.max(0, metrics.attempt_count - 1);
  const frameBytes = metrics.bytes_sent / Math.max(1, metrics.frame_count);
  return [
    createTile(
      "Elapsed",
      formatDuration(metrics.elapsed_seconds),
      `${formatQuantity(metrics.step_count, "step")}, ${formatQuantity(restartCount, "restart")}`,
    ),
    createTimeTile(trace),
    ...(hasWorkCounters(job) ? createWorkTiles(job) : []),
    metrics.superstep_count > 0
      ? createTile(
          "Barrier wait",
          formatShare(waitSeconds, waitSeconds + busySeconds),
          `over ${formatCount(metrics.superstep_count)} supersteps`,
        )
      : null,
    createTile("Sent", formatBytes(metrics.bytes_sent), `${formatBytes(frameBytes)} per frame`),
    createTile("Stored", formatBytes(metrics.result_bytes), "per replica"),
  ];
}

export function createJobPage(jobId) {
  const heading = createRegion("heading", renderHeading);
  const counters = createRegion("tiles", renderCounters);
  const plots = createRegion("plots", renderPlots);
  const result = createElement("div", { class: "result" });
  let job = null;
  let trace = null;

  async function refresh() {
    // A finished job is read again too, since it can be deleted.
    const latest = await fetchJson(`jobs/${jobId}`).catch((error) => {
      if (error.code === "NOT_FOUND") {
        heading.update(null);
        result.remove();
        counters.element.remove();
        plots.element.remove();
      }
      throw error;
    });
    if (latest.metrics.step_count !== job?.metrics.step_count) {
      trace = await fetchJson(`jobs/${jobId}/trace`);
    }
    job = latest;
    heading.update(job, trace.slow_worker);
    counters.update(job, trace);
    plots.update(trace, job.kind);
    if (job.state === "complete" && ["sssp", "mst"].includes(job.kind) && !result.hasChildNodes()) {
      const snapshot = await fetchJson(`snapshots/${encodeURIComponent(job.snapshot)}`);
      result.append(...createResultPanels(job, snapshot));
    }
  }

  return { elements: [heading.element, result, counters.element, plots.element], refresh };
}
