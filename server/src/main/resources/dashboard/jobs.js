// The table of jobs, and a job's progress.

import { createBadge, createElement, createNote, createTable } from "./dom.js";
import { formatCount, formatDuration, formatRatio, formatTime } from "./format.js";

export const MAX_LISTED_JOBS = 100;

export function isUnfinished(job) {
  return job.state === "queued" || job.state === "running";
}

export function hasWorkCounters(job) {
  return (job.kind === "sssp" || job.kind === "mst") && job.metrics.step_count > 0;
}

export function renderProgress(job) {
  if (!job.progress) {
    return job.error ? createElement("span", { class: "note failure" }, job.error.message) : null;
  }
  const { phase, fraction, restart, remaining_seconds: remainingSeconds } = job.progress;
  const timeLeft =
    remainingSeconds === undefined
      ? ""
      : `, about ${formatDuration(Math.max(1, Math.round(remainingSeconds)))} left`;
  return [
    createElement("progress", { value: fraction }),
    createElement(
      "span",
      { class: "note phase" },
      phase + timeLeft + (restart ? `; ${restart}` : ""),
    ),
  ];
}

const COLUMNS = [
  {
    title: "Job",
    render: (job) => createElement("a", { href: `#/jobs/${job.job_id}` }, job.job_id),
  },
  { title: "Kind", render: (job) => job.kind },
  { title: "Snapshot", render: (job) => job.snapshot },
  { title: "User", render: (job) => job.user },
  { title: "State", render: (job) => [createBadge(job.state), renderProgress(job)].flat() },
  { title: "Submitted", render: (job) => formatTime(job.submitted_at) },
  {
    title: "Elapsed",
    isNumeric: true,
    render: (job) => formatDuration(job.metrics.elapsed_seconds),
  },
  {
    title: "Supersteps",
    isNumeric: true,
    render: (job) => formatCount(job.metrics.superstep_count),
  },
  {
    title: "Imbalance",
    isNumeric: true,
    render: (job) => (hasWorkCounters(job) ? formatRatio(job.metrics.work_imbalance) : null),
  },
];

/**
 * Lists the jobs that contain every word of `filter`: unfinished ones first, then the newest.
 * `jobs` may repeat a job; its last state counts.
 */
export function renderJobs(jobs, filter) {
  const words = filter.toLowerCase().split(/\s+/);
  const getNumber = (job) => Number(job.job_id.split("-")[1]);
  const matching = [...new Map(jobs.map((job) => [job.job_id, job])).values()]
    .filter((job) => {
      const text = [
        job.job_id,
        job.kind,
        job.snapshot,
        job.user,
        job.state,
        job.error?.message,
      ].join(" ");
      return words.every((word) => text.toLowerCase().includes(word));
    })
    .sort(
      (left, right) =>
        isUnfinished(right) - isUnfinished(left) || getNumber(right) - getNumber(left),
    );
  if (matching.length === 0) {
    return createNote(filter.trim() === "" ? "No jobs yet." : "No job matches the filter.");
  }
  return [
    createTable(COLUMNS, matching.slice(0, MAX_LISTED_JOBS), (job) => job.job_id),
    matching.length > MAX_LISTED_JOBS ? createNote("and older ones; use the filter") : null,
  ];
}
