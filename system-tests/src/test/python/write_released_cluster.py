"""Writes the data directories of ReleasedClusterChecks with a built checkout of a release.

Usage: JAVA_HOME=JDK_25 python3 write_released_cluster.py COMMIT CHECKOUT OUTPUT.tar.xz

docs/testing.md describes the content. A committed archive is never written again: a later
release adds an archive of its own.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COMMIT = sys.argv[1]
RELEASE_NUMBER = 1 + ["68553c8", "fe5e171", "13cda3d7", "3ff137aa"].index(COMMIT)
IS_FIRST_RELEASE = RELEASE_NUMBER == 1
CHECKOUT, OUTPUT = (Path(argument).resolve() for argument in sys.argv[2:])
JDK = Path(os.environ["JAVA_HOME"], "bin")
JAR = CHECKOUT / "lib/deltaspan.jar"
DIRECTORY = Path("/tmp/deltaspan-released-cluster")
PLANNERS = DIRECTORY / "planners"
BASE_PORT = {"68553c8": 9400, "fe5e171": 5780, "13cda3d7": 5760, "3ff137aa": 5740}[COMMIT]
RANDOM = random.Random(68553)

# The release plans cells of at least 16,384 vertices. These limits give graphs of a few thousand
# vertices many cells and index levels. They are not part of any format.
PLANNER_CONSTANTS = {
    "CellPlan.java": {"VERTICES = 1 << 18": "VERTICES = 512", "1 << 14": "256"},
    "LevelPlanner.java": {"ARCS = 600_000": "ARCS = 1_000"},
}


def run_command(*arguments, config="client.json"):
    command = [CHECKOUT / "bin/deltaspan", *map(str, arguments), "--config", config]
    return subprocess.run(command, cwd=DIRECTORY, check=True, stdout=subprocess.PIPE).stdout


def run_json(*arguments, config="client.json"):
    return json.loads(run_command(*arguments, "--json", config=config))


def send_request(method, path, body=None, key=None):
    config = json.loads((DIRECTORY / "ada.json").read_text())
    headers = {"Authorization": "Bearer " + config["token"]}
    if key:
        headers["Idempotency-Key"] = key
    content = json.dumps(body).encode() if isinstance(body, dict) else body
    url = f"http://{config['addresses'][0]}/v1/{path}"
    with urllib.request.urlopen(
        urllib.request.Request(url, content, headers, method=method)
    ) as reply:
        return json.loads(reply.read() or "null")


def compile_planners():
    PLANNERS.mkdir()
    for name, replacements in PLANNER_CONSTANTS.items():
        source = next(CHECKOUT.glob(f"*/src/main/**/{name}")).read_text()
        for old, new in replacements.items():
            assert source.count(old) == 1, old
            source = source.replace(old, new)
        (PLANNERS / name).write_text(source)
    sources = PLANNERS.glob("*.java")
    subprocess.run([JDK / "javac", "-cp", JAR, "-d", PLANNERS, *sources], check=True)


def start_cluster(node_count, class_path):
    options = f"--nodes={node_count} --base-port={BASE_PORT} --data-dir={DIRECTORY}".split()
    options += ["--memory-per-node=384m", "--threads-per-node=1"]
    main = [JDK / "java", "-cp", class_path, "io.deltaspan.cli.Main"]
    subprocess.run([*main, "cluster", "start", *options], check=True)
    run_command("cluster", "wait")


def stop_cluster():
    run_command("cluster", "stop", "--data-dir", DIRECTORY)


def create_grid(width, directed, hub_count=0):
    """Returns a grid with a self-loop, a parallel edge and a second component."""
    count = width * width
    edges = [(0, 0), (0, 1), (count, count + 1)]
    for vertex in range(count):
        for neighbor in (vertex + 1 if (vertex + 1) % width else count, vertex + width):
            direction = RANDOM.randrange(6) if directed else 1
            if neighbor < count and direction != 0:
                edges.append((vertex, neighbor))
            if neighbor < count and direction != 1:
                edges.append((neighbor, vertex))
    for hub in range(count + 2, count + 2 + hub_count):
        edges += [(hub, v)[:: RANDOM.choice((1, -1))] for v in RANDOM.sample(range(count), 100)]
    return edges


def create_power_law(count):
    """Most edges touch one of 40 hubs, so that results are stored as savings."""

    def draw_vertex():
        return RANDOM.randrange(40 if RANDOM.random() < 0.7 else count)

    edges = [(v, draw_vertex())[:: RANDOM.choice((1, -1))] for v in range(count) for _ in range(10)]
    return [*edges, (count, count + 1)]


def format_text_id(vertex):
    special_ids = ["=A1", "007", "7", "Zürich HB", '"a,""b"""', "-12#0", "東京", "+1 2"]
    return special_ids[vertex] if vertex < len(special_ids) else f"N{vertex:x}"


def write_input(name, edges, draw_weight, format_id=str, edge_id_step=1):
    rows = [
        f"{index * edge_id_step},{format_id(source)},{format_id(target)},{draw_weight()}\n"
        for index, (source, target) in enumerate(edges)
    ]
    path = Path("inputs", name + ".csv")
    (DIRECTORY / path).write_text("edge_id,source,target,weight\n" + "".join(rows))
    return path


def load_graph(name, directed, edges, draw_weight, *options, **id_options):
    """Loads a snapshot, and returns some of its vertex ids."""
    path = write_input(name, edges, draw_weight, **id_options)
    direction = "--directed" if directed else "--undirected"
    run_command("load", path, "--name", name, direction, "--wait-for-index", *options)
    vertices = sorted({vertex for edge in edges for vertex in edge})
    format_id = id_options.get("format_id", str)
    sample = RANDOM.sample(vertices[8:-1], 1500 if name == "roads" else 70)
    return [format_id(vertex) for vertex in (0, vertices[-1], *sample)]


def load_small_cell_snapshots():
    def draw_integer():
        return RANDOM.randrange(100)

    def draw_decimal():
        return RANDOM.randrange(5000) / 100

    def format_large_id(vertex):
        return str(2**63 - 1 - vertex * 3**30)

    return {
        "roads": load_graph("roads", False, create_grid(90, False, 2), draw_integer),
        "one-way": load_graph("one-way", True, create_grid(64, True, 1), draw_integer),
        "wide": load_graph(
            "wide",
            False,
            create_grid(30, False),
            lambda: RANDOM.randrange(2**52),
            format_id=format_large_id,
            edge_id_step=2**40,
        ),
        "ports": load_graph(
            "ports", True, create_grid(36, True), draw_decimal, format_id=format_text_id
        ),
        "doubles": load_graph("doubles", True, create_grid(30, True), RANDOM.random),
        "rounded": load_graph(
            "rounded", False, create_grid(30, False), draw_decimal, "--weight-type=float64"
        ),
        "social": load_graph("social", False, create_power_law(1000), draw_integer),
        "links": load_graph("links", True, create_power_law(1000), draw_integer),
    }


def load_shapes_of_all_methods():
    """Adds the shapes that select the remaining search methods and result encodings."""

    def draw_weight():
        return RANDOM.randrange(1, 100)

    def draw_edges(vertex_count, edge_count):
        return [tuple(RANDOM.sample(range(vertex_count), 2)) for _ in range(edge_count)]

    return {
        "uniform": load_graph("uniform", False, draw_edges(2400, 14000), draw_weight),
        "large-core": load_graph(
            "large-core", False, create_grid(64, False) + draw_edges(4096, 700), draw_weight
        ),
        "free-zones": load_graph(
            "free-zones", True, create_grid(36, True), lambda: max(0, RANDOM.randrange(-9, 9))
        ),
        "exact-core": load_graph(
            "exact-core", True, create_grid(64, True) + draw_edges(4096, 1100), RANDOM.random
        ),
        "skipped-rows": load_graph(
            "skipped-rows",
            False,
            create_grid(20, False),
            lambda: RANDOM.choice(("", "", 3, 5, 8)),
            "--skip-missing-weights",
        ),
    }


def derive_snapshot(base, name, **contents):
    """Takes each change's file content by its option's name, and returns the command."""
    command = ["snapshot", "derive", base, "--name", name, "--if-absent", "--wait-for-index"]
    for change, content in contents.items():
        path = f"inputs/{name}-{change}.csv"
        (DIRECTORY / path).write_text(content)
        command += ["--" + change.replace("_", "-"), path]
    run_command(*command)
    return command


def derive_before_raft_snapshot(vertices):
    """Starts a chain on roads, and derives with text ids and reverse weights."""
    derive_snapshot("roads", "chain-1", update_weights="edge_id,weight\n5,900\n4000,0\n")
    derive_snapshot(
        "chain-1",
        "chain-2",
        remove_edges="edge_id\n10\n7000\n",
        add_edges="source,target,weight\n0,900000,3\n900000,8000,4\n",
    )
    derive_snapshot("ports", "ferries", add_edges="source,target,weight\n=A1,Kiel,0.125\n")
    rows = [
        f"{source},{target},{RANDOM.randrange(50)},{RANDOM.randrange(-10, 50)}\n"
        for source, target in create_grid(20, False)
    ]
    path = DIRECTORY / "inputs/lanes.csv"
    path.write_text("source,target,cost,reverse_cost\n" + "".join(rows))
    run_command("load", path, "--name=lanes", "--directed", "--wait-for-index")
    vertices["lanes"] = [str(vertex) for vertex in RANDOM.sample(range(400), 20)]
    vertices["chain-2"] = [*vertices["roads"][:20], "900000"]
    vertices["ferries"] = [*vertices["ports"][:20], "Kiel"]
    run_command("token", "create", "monitor", "--role=monitor", "--output=monitor.json")
    run_command("token", "create", "early", "--max-priority=high", "--output=early.json")
    run_command("mst", "lanes", "--priority=high", config="early.json")
    run_command("token", "revoke", "early")


def derive_after_raft_snapshot(vertices):
    """Extends the chain, deletes its first link, and returns the commands that can be repeated."""
    commands = [
        derive_snapshot("chain-2", "chain-3", update_weights="edge_id,weight\n6,0.25\n"),
        derive_snapshot("doubles", "doubles-2", update_weights="edge_id,weight\n6,1e-30\n"),
        derive_snapshot("lanes", "lanes-2", update_weights="edge_id,reverse_cost\n6,-1\n7,2\n"),
        ["load", "inputs/ports.csv", "--name", "ports", "--directed", "--if-absent"],
    ]
    run_command("snapshot", "delete", "chain-1")
    run_command("token", "create", "early", "--inherit", "--role=reader", "--output=heir.json")
    for name, base in (("chain-3", "chain-2"), ("doubles-2", "doubles"), ("lanes-2", "lanes")):
        vertices[name] = vertices[base]
    return commands


def upload_file(name, content, **fields):
    return {"name": name, "chunks": [send_request("POST", "uploads", content)], **fields}


def upload_unfinished_input():
    """Returns the kinds and requests of two jobs whose snapshots will equal one-way."""
    edges = upload_file("one-way.csv", (DIRECTORY / "inputs/one-way.csv").read_bytes())
    self_loop = upload_file("loop.csv", b"edge_id,weight\n0,77\n", change="update_weights")
    return [
        ("load", {"name": "uploaded", "directed": True, "files": [edges]}),
        ("derive", {"name": "uploaded-change", "base": "one-way", "files": [self_loop]}),
    ]


def submit_job(kind, request, key=None):
    """Submits as the user ada, and returns what the test needs to repeat the submission."""
    job = send_request("POST", "jobs/" + kind, request, key)
    return {"job_id": job["job_id"], "kind": kind, "request": request, "key": key}


def wait_for_job(submission, expected_state="complete"):
    job = send_request("GET", f"jobs/{submission['job_id']}?wait_millis=30000")
    assert job["state"] == expected_state, job
    return submission


def run_queries(name, vertices):
    source_count = 70 if name in ("one-way", "social", "large-core") else 9
    requests = [
        ("sssp", {"snapshot": name, "sources": vertices[:source_count]}),
        ("sssp", {"snapshot": name, "sources": vertices[2:5], "no_index": True}),
        ("mst", {"snapshot": name}),
    ]
    return [
        wait_for_job(submit_job(kind, request, f"{name}-{index}"))
        for index, (kind, request) in enumerate(requests)
    ]


def create_generate_request(name, scale):
    return {"name": name, "model": "transport", "scale": scale, "seed": 1}


def cancel_index():
    """A large load holds the build slot, so that the index of a small one stays queued."""
    load = submit_job("generate", create_generate_request("no-index", 12))
    blocker = submit_job("generate", create_generate_request("cancelled", 20))
    wait_for_job(load)
    index_job_id = send_request("GET", "snapshots/no-index")["index_job_id"]
    for job_id in (index_job_id, blocker["job_id"]):
        assert send_request("POST", f"jobs/{job_id}/cancel")["state"] == "cancelled"


def fail_job():
    path = write_input("overflow", [(0, 1), (1, 2), (2, 3)], lambda: 2**62)
    run_command("load", path, "--name", "overflow", "--directed", "--wait-for-index")
    wait_for_job(submit_job("sssp", {"snapshot": "overflow", "sources": ["0"]}), "failed")


def record_output(*arguments):
    output = run_command(*arguments)
    digest = hashlib.sha256(output).hexdigest()
    return {"arguments": arguments, "line_count": output.count(b"\n"), "sha256": digest}


def record_reads(submission, vertices):
    """Adds the digests of the job's reads; the first is of the whole export."""
    job_id, request = submission["job_id"], submission["request"]
    export = ("export", job_id, "--output=-", "--verbatim-ids")
    submission["reads"] = [record_output(*export)]
    if submission["kind"] == "sssp":
        targets = Path("inputs", request["snapshot"] + "-targets.txt")
        (DIRECTORY / targets).write_text("\n".join(vertices[-12:]) + "\n")
        endpoints = (request["sources"][2], vertices[-1])
        submission["reads"] += [
            record_output(*export, "--nearest"),
            record_output(*export, "--targets-file", str(targets)),
            record_output("distance", job_id, *endpoints),
            record_output("path", job_id, *endpoints),
        ]


def write_table(name, header, rows):
    path = f"inputs/{name}.csv"
    lines = [header, *(",".join(map(str, row)) for row in rows)]
    (DIRECTORY / path).write_text("\n".join(lines) + "\n")
    return path


def record_route_reads():
    """Stores attributes, coordinates, the other kinds of result and a backup of them."""
    rows = [
        (*edge, RANDOM.randrange(1, 100), RANDOM.randrange(5000) / 100, RANDOM.random())
        for edge in create_grid(36, True)
    ]
    edges = write_table("tolls", "source,target,weight,km,toll", rows)
    points = [(vertex, vertex % 36 / 8, 50 + vertex // 36 / 8) for vertex in range(36 * 36)]
    junctions = write_table("junctions", "vertex,longitude,latitude", points)
    options = ["--directed", "--attributes=km,toll", "--vertices", junctions, "--wait-for-index"]
    run_command("load", edges, "--name=tolls", *options)
    derive_snapshot("tolls", "tolls-2", update_attributes="edge_id,km\n7,0.125\n900,3\n")
    derive_snapshot("tolls-2", "tolls-3", update_weights="edge_id,weight\n7,900\n900,0\n")
    depots = RANDOM.sample(range(36 * 36), 9)
    customers = RANDOM.sample(range(36 * 36), 40)
    sources = write_table("tolls-depots", "vertex", zip(depots))
    targets = write_table("tolls-customers", "vertex", zip(customers))
    demand_rows = [(RANDOM.choice(depots), vertex, RANDOM.randrange(99)) for vertex in customers]
    demands = write_table("tolls-demands", "source,vertex,demand", demand_rows)
    search = ["--sources-file", sources, "--targets-file", targets]
    base = run_json("sssp", "tolls", *search)["job_id"]
    what_if = run_json("sssp", "tolls-3", *search)["job_id"]
    inbound = run_json("sssp", "tolls-3", *search, "--direction=inbound")["job_id"]
    tree = run_json("mst", "tolls-3", "--terminals-file", targets)["job_id"]
    reads = [record_output("export", tree, "--output=-", "--geometry")]
    reads.append(record_output("export", what_if, "--output=-", "--base", base))
    for job_id in (base, what_if, inbound):
        export = ("export", job_id, "--output=-", "--targets-file", targets)
        reads += [
            record_output(*export),
            record_output(*export, "--sum=km,toll", "--predecessors"),
            record_output(*export, "--routes", "--geometry"),
            record_output("flows", job_id, "--output=-", "--demand-file", demands),
        ]
    snapshots = [f"--snapshot={name}" for name in ("tolls", "tolls-3")]
    run_command("backup", "create", "january", *snapshots)
    run_command("token", "create", "limited", "--max-storage=1k", "--output=limited.json")
    return reads


def interrupt_jobs(sources):
    """Kills all nodes after the first wave of a job, and before a tree and loads have ended."""
    uploads = [] if IS_FIRST_RELEASE else upload_unfinished_input()
    nodes = [node for node in send_request("GET", "cluster")["nodes"] if node["state"] == "up"]
    paused = next(n for n in reversed(nodes) if not n["leader"])
    search = submit_job("sssp", {"snapshot": "roads", "sources": sources, "no_index": True})
    while send_request("GET", "jobs/" + search["job_id"])["metrics"]["step_count"] == 0:
        time.sleep(0.002)
    os.kill(paused["pid"], signal.SIGSTOP)
    jobs = [
        ("mst", {"snapshot": "one-way"}),
        ("generate", create_generate_request("unfinished", 12)),
        *uploads,
    ]
    # All must be accepted before the leader notices the pause, and none may overtake the search.
    priority = {"priority": "low"} if RELEASE_NUMBER >= 3 else {}
    with ThreadPoolExecutor() as pool:
        submissions = [search, *pool.map(lambda job: submit_job(job[0], job[1] | priority), jobs)]
    states = [send_request("GET", "jobs/" + job["job_id"])["state"] for job in submissions]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    assert set(states) <= {"queued", "running"}, states
    return submissions


def write_cluster():
    start_cluster(5, f"{PLANNERS}:{JAR}")
    vertices = load_small_cell_snapshots()
    if RELEASE_NUMBER >= 3:
        vertices |= load_shapes_of_all_methods()
    run_command("token", "create", "ada", "--output", "ada.json")
    run_command("token", "create", "operator", "--admin", "--output", "operator.json")
    stop_cluster()

    # From here on the release runs unchanged. The sixth node makes it move parts.
    start_cluster(6, JAR)
    vertices["single-cell"] = load_graph(
        "single-cell", False, create_grid(20, False), lambda: RANDOM.randrange(9)
    )
    if not IS_FIRST_RELEASE:
        derive_before_raft_snapshot(vertices)
    early_names = list(vertices)[::2]
    results = [job for name in early_names for job in run_queries(name, vertices[name])]
    if not IS_FIRST_RELEASE:
        # The earlier results pin the index that this replaces.
        run_command("snapshot", "reindex", "wide")
    deleted = [wait_for_job(submit_job("mst", {"snapshot": "wide"}, "deleted-before-snapshot"))]
    send_request("DELETE", "jobs/" + deleted[-1]["job_id"])
    stop_cluster()

    # A restart writes a Raft snapshot, so the changes below exist only as log entries.
    shutil.rmtree(DIRECTORY / "node-5")
    start_cluster(6, JAR)
    repeatable_commands = [] if IS_FIRST_RELEASE else derive_after_raft_snapshot(vertices)
    late_names = [name for name in vertices if name not in early_names]
    results += [job for name in late_names for job in run_queries(name, vertices[name])]
    if not IS_FIRST_RELEASE:
        run_command("snapshot", "reindex", "one-way")
    deleted.append(wait_for_job(submit_job("mst", {"snapshot": "wide"}, "deleted-after-snapshot")))
    send_request("DELETE", "jobs/" + deleted[-1]["job_id"])
    run_command("token", "create", "former", "--output", "former.json")
    run_command("mst", "wide", config="former.json")
    run_command("token", "revoke", "former")
    run_command("generate", "kronecker", "--scale=12", "--name=deleted", "--wait-for-index")
    run_command("snapshot", "delete", "deleted")
    run_command("verify", results[0]["job_id"])
    cancel_index()
    fail_job()
    nightly_command = ["sssp", "roads", "--source=0", "--source=17", "--idempotency-key=monday"]
    nightly_job = run_json(*nightly_command, config="ada.json")
    for result in results:
        record_reads(result, vertices[result["request"]["snapshot"]])
    route_reads = record_route_reads() if RELEASE_NUMBER >= 4 else []
    run_command("cluster", "wait")
    expected = {
        "written_at_millis": int(time.time() * 1000),
        "snapshots": send_request("GET", "snapshots"),
        "jobs": [
            send_request("GET", "jobs/" + job["job_id"]) for job in send_request("GET", "jobs")
        ],
        "tokens": run_json("token", "list"),
        "results": results,
        "deleted_jobs": deleted,
        "nightly_command": nightly_command,
        "nightly_job_id": nightly_job["job_id"],
        "repeatable_commands": repeatable_commands,
        "snapshot_reads": [
            record_output("snapshot", "export", name, "--output=-", "--verbatim-ids")
            for name in (vertices if RELEASE_NUMBER >= 3 else ())
        ],
        "route_reads": route_reads,
        "audit_events": run_json("audit", "list") if RELEASE_NUMBER >= 4 else None,
        "unfinished_jobs": interrupt_jobs(vertices["roads"]),
    }
    (DIRECTORY / "expected.json").write_text(json.dumps(expected, indent=1))


def write_archive():
    patterns = ("*.json", "inputs", "exports", "node-*")
    names = [path.name for pattern in patterns for path in DIRECTORY.glob(pattern)]
    command = ["tar", "--create", "--sort=name", "--numeric-owner", "--use-compress-program=xz -9e"]
    # A voter writes its reserve of random bytes again.
    command.append("--exclude=reserve")
    subprocess.run([*command, "--file", OUTPUT, *sorted(names)], cwd=DIRECTORY, check=True)


if __name__ == "__main__":
    shutil.rmtree(DIRECTORY, ignore_errors=True)
    (DIRECTORY / "inputs").mkdir(parents=True)
    compile_planners()
    try:
        write_cluster()
    finally:
        stop_cluster()
    write_archive()
