// One square per machine, and a table of the nodes that are not up.

import { createBadge, createElement, createNote, createTable } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, sumValues } from "./format.js";

/** A machine shows the first of these states that one of its nodes has. */
const STATES_BY_SEVERITY = ["down", "excluded", "draining", "up", "drained"];
const MAX_LABELLED_MACHINES = 24;
const MAX_LISTED_NODES = 12;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

function getRole(nodes) {
  if (nodes.some((node) => node.leader)) {
    return "leader";
  }
  return nodes.some((node) => node.voter) ? "voter" : "worker";
}

export function groupMachines(nodes) {
  return [...Map.groupBy(nodes, (node) => node.machine)]
    .map(([name, members]) => ({
      name,
      nodes: members,
      role: getRole(members),
      state: STATES_BY_SEVERITY.find((state) => members.some((node) => node.state === state)),
    }))
    .sort((left, right) => NAME_ORDER.compare(left.name, right.name));
}

function createMachine(machine, isLabelled) {
  const workerCount = sumValues(machine.nodes, (node) => node.thread_count);
  const memoryBytes = sumValues(machine.nodes, (node) => node.memory_bytes);
  const resources = `${formatQuantity(workerCount, "worker")}, ${formatBytes(memoryBytes)}`;
  const title = [
    `${machine.name}: ${machine.role}, ${resources}`,
    ...machine.nodes.map((node) => `node ${node.id} at ${node.address}: ${node.state}`),
  ].join("\n");
  const content = isLabelled
    ? [
        createElement("strong", {}, machine.name),
        createElement("span", {}, `${machine.state}, ${machine.role}`),
        createElement("span", { class: "note" }, resources),
      ]
    : { leader: "L", voter: "V" }[machine.role];
  return createElement("li", { class: "machine", "data-state": machine.state, title }, content);
}

function createLegend(machines) {
  const entries = STATES_BY_SEVERITY.flatMap((state) => {
    const count = machines.filter((machine) => machine.state === state).length;
    return count === 0 ? [] : createElement("span", {}, createBadge(state), formatCount(count));
  });
  return createElement("p", { class: "legend" }, entries, "L: leader, V: voter");
}

function renderState(node) {
  return node.draining && node.state === "down"
    ? createElement("span", {}, createBadge("down"), " ", createBadge("draining"))
    : createBadge(node.state);
}

const NODE_COLUMNS = [
  { title: "Machine", render: (node) => node.machine },
  { title: "Node", render: (node) => node.id },
  { title: "State", render: renderState },
  { title: "Role", render: (node) => getRole([node]) },
  { title: "Address", render: (node) => node.address },
  { title: "Fault", render: (node) => (node.fault ? `${node.fault}: ${node.fault_detail}` : "") },
];

export function renderMachines(nodes) {
  const machines = groupMachines(nodes);
  const isLabelled = machines.length <= MAX_LABELLED_MACHINES;
  const impaired = STATES_BY_SEVERITY.filter((state) => state !== "up").flatMap((state) =>
    nodes.filter((node) => node.state === state),
  );
  const omittedCount = impaired.length - MAX_LISTED_NODES;
  return [
    createElement(
      "ul",
      { class: isLabelled ? "machines" : "machines compact" },
      machines.map((machine) => createMachine(machine, isLabelled)),
    ),
    isLabelled ? null : createLegend(machines),
    impaired.length > 0
      ? createTable(NODE_COLUMNS, impaired.slice(0, MAX_LISTED_NODES), (node) => node.id)
      : null,
    omittedCount > 0 ? createNote(`and ${formatCount(omittedCount)} more that are not up`) : null,
  ];
}
