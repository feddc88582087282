// The cluster at a glance: health, machines, jobs and snapshots.

import { fetchJson, storeNodeAddresses } from "./api.js";
import {
  createBadge,
  createElement,
  createNote,
  createPanel,
  createRegion,
  createTable,
  createTile,
} from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatShare, sumValues } from "./format.js";
import { MAX_LISTED_JOBS, renderJobs } from "./jobs.js";
import { groupMachines, renderMachines } from "./machines.js";

const MAX_LISTED_SNAPSHOTS = 500;
const FILTER_KEY = "deltaspan-job-filter";

function createNumericColumn(title, render) {
  return { title, render, isNumeric: true };
}

const SNAPSHOT_COLUMNS = [
  { title: "Name", render: (snapshot) => snapshot.snapshot },
  { title: "User", render: (snapshot) => snapshot.user },
  {
    title: "Type",
    render: (snapshot) => `${snapshot.directed ? "" : "un"}directed, ${snapshot.weight_type}`,
  },
  { title: "Index", render: (snapshot) => createBadge(snapshot.index_state) },
  {
    title: "Search",
    render: ({ search }) =>
      createElement(
        "span",
        { title: search.reason },
        `${search.method}, about ${search.expected_seconds} s for ${search.source_count} sources`,
      ),
  },
  createNumericColumn("Vertices", (snapshot) => formatCount(snapshot.vertex_count)),
  createNumericColumn("Edges", (snapshot) => formatCount(snapshot.edge_count)),
  createNumericColumn("Cells", (snapshot) => formatCount(snapshot.cell_count)),
  createNumericColumn("Cut edges", (snapshot) =>
    formatShare(snapshot.cut_edge_count, snapshot.edge_count),
  ),
  createNumericColumn("Boundary", (snapshot) =>
    formatShare(snapshot.boundary_vertex_count, snapshot.vertex_count),
  ),
  createNumericColumn("Hubs", (snapshot) => formatCount(snapshot.hub_count)),
  createNumericColumn("Size", (snapshot) =>
    formatBytes(snapshot.size_bytes + snapshot.index_size_bytes),
  ),
];

function renderSnapshots(snapshots) {
  return snapshots.length === 0
    ? createNote("No snapshots yet. Create one with deltaspan load.")
    : [
        createTable(
          SNAPSHOT_COLUMNS,
          snapshots.slice(0, MAX_LISTED_SNAPSHOTS),
          (each) => each.snapshot,
        ),
        snapshots.length > MAX_LISTED_SNAPSHOTS
          ? createNote("and more; use deltaspan snapshot list")
          : null,
      ];
}

function describeCopies(cluster) {
  if (cluster.lost_count > 0) {
    return `no copy is left of ${formatQuantity(cluster.lost_count, "part")}`;
  }
  return cluster.uncounted_node_count > 0
    ? `still counting the copies of ${formatQuantity(cluster.uncounted_node_count, "node")}`
    : `each part belongs on ${formatQuantity(cluster.replica_count, "machine")}`;
}

function renderHealth(cluster, runningCount, queuedCount) {
  const machines = groupMachines(cluster.nodes.filter((node) => node.state !== "drained"));
  const upMachineCount = machines.filter((machine) => machine.state === "up").length;
  const upNodes = cluster.nodes.filter((node) => node.state === "up");
  const voterCount = cluster.nodes.filter((node) => node.voter && node.state !== "down").length;
  const expectedVoterCount = 2 * cluster.replica_count - 1;
  const missingCount = cluster.under_replicated_count;
  const isCounting = cluster.uncounted_node_count > 0;
  const getState = (isHealthy) => (isHealthy ? "up" : "degraded");
  return [
    createTile(
      "Machines up",
      `${formatCount(upMachineCount)} of ${formatCount(machines.length)}`,
      cluster.write_refusal ?? createElement("span", { class: "live" }, "accepting jobs"),
      cluster.write_refusal ? "down" : getState(upMachineCount === machines.length),
    ),
    createTile(
      "Under-replicated parts",
      isCounting && missingCount === 0 ? "counting" : formatCount(missingCount),
      describeCopies(cluster),
      cluster.lost_count > 0 ? "down" : getState(missingCount === 0 && !isCounting),
    ),
    createTile(
      "Voters up",
      `${voterCount} of ${expectedVoterCount}`,
      cluster.fork_notice ??
        cluster.collection_suspension ??
        `${cluster.nodes.find((node) => node.leader)?.machine ?? "no node"} leads`,
      cluster.fork_notice || cluster.collection_suspension
        ? "down"
        : getState(voterCount >= expectedVoterCount),
    ),
    createTile(
      "Workers",
      formatCount(sumValues(upNodes, (node) => node.thread_count)),
      `${formatBytes(sumValues(upNodes, (node) => node.memory_bytes))} of memory for jobs`,
    ),
    createTile(
      "Disk for new jobs",
      formatBytes(Math.max(0, cluster.headroom_bytes)),
      cluster.headroom_bytes > 0
        ? `of ${formatBytes(cluster.capacity_bytes)} per copy`
        : "no room for repair; jobs are refused",
      getState(cluster.headroom_bytes > 0),
    ),
    runningCount === undefined
      ? null
      : createTile("Jobs running", formatCount(runningCount), `${formatCount(queuedCount)} queued`),
  ];
}

export function createOverviewPage() {
  const health = createRegion("tiles", renderHealth);
  const machines = createRegion("content", renderMachines);
  const jobTable = createRegion("content scrolling", renderJobs);
  const snapshotTable = createRegion("content scrolling", renderSnapshots);
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter by user, snapshot, state or error",
    value: sessionStorage.getItem(FILTER_KEY) ?? "",
    "aria-label": "Filter jobs",
  });
  let jobs = [];
  filter.addEventListener("input", () => {
    sessionStorage.setItem(FILTER_KEY, filter.value);
    jobTable.update(jobs, filter.value);
  });

  const dataPanels = [
    createPanel("Jobs", jobTable.element, filter),
    createPanel("Snapshots", snapshotTable.element),
  ];
  let identity = null;

  async function refresh() {
    identity ??= await fetchJson("identity");
    await (identity.role === "monitor" ? refreshHealth() : refreshAll());
  }

  /** A monitor may read neither jobs nor snapshots. */
  async function refreshHealth() {
    for (const panel of dataPanels) {
      panel.remove();
    }
    const cluster = await fetchJson("cluster");
    storeNodeAddresses(cluster);
    health.update(cluster);
    machines.update(cluster.nodes);
  }

  async function refreshAll() {
    const search = filter.value.trim().split(/\s+/).slice(0, 8).join(" ");
    const [cluster, queued, running, latest, snapshots] = await Promise.all(
      [
        "cluster",
        "jobs?state=queued",
        "jobs?state=running",
        `jobs?limit=${MAX_LISTED_JOBS + 1}&search=${encodeURIComponent(search.toWellFormed())}`,
        `snapshots?limit=${MAX_LISTED_SNAPSHOTS + 1}`,
      ].map(fetchJson),
    );
    storeNodeAddresses(cluster);
    jobs = [...queued, ...running, ...latest];
    health.update(cluster, running.length, queued.length);
    machines.update(cluster.nodes);
    jobTable.update(jobs, filter.value);
    snapshotTable.update(snapshots);
  }

  return {
    elements: [health.element, createPanel("Machines", machines.element), ...dataPanels],
    refresh,
  };
}
