"""Writes the data directories of ReleasedClusterTest with a built checkout of commit 68553c8.

Usage: JAVA_HOME=JDK_25 python3 write_released_cluster.py CHECKOUT OUTPUT.tar.xz

docs/testing.md describes the content. The committed archive is never written again: a later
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
from pathlib import Path

CHECKOUT, OUTPUT = (Path(argument).resolve() for argument in sys.argv[1:])
JDK = Path(os.environ["JAVA_HOME"], "bin")
JAR = CHECKOUT / "lib/deltaspan.jar"
DIRECTORY = Path("/tmp/deltaspan-released-cluster")
PLANNERS = DIRECTORY / "planners"
BASE_PORT = 9400
RANDOM = random.Random(68553)

# The release plans cells of at least 16,384 vertices. These limits give graphs of a few thousand
# vertices many cells and index levels. They are not part of any format.
PLANNER_CONSTANTS = {
    "partition/CellPlan.java": {"VERTICES = 1 << 18": "VERTICES = 512", "1 << 14": "256"},
    "index/LevelPlanner.java": {"ARCS = 600_000": "ARCS = 1_000"},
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
    content = None if body is None else json.dumps(body).encode()
    url = f"http://{config['addresses'][0]}/v1/{path}"
    with urllib.request.urlopen(
        urllib.request.Request(url, content, headers, method=method)
    ) as reply:
        return json.loads(reply.read() or "null")


def compile_planners():
    PLANNERS.mkdir()
    for name, replacements in PLANNER_CONSTANTS.items():
        source = (CHECKOUT / "engine/src/main/java/io/deltaspan/engine" / name).read_text()
        for old, new in replacements.items():
            assert source.count(old) == 1, old
            source = source.replace(old, new)
        (PLANNERS / Path(name).name).write_text(source)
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


def submit_job(kind, request, key=None):
    """Submits as the user ada, and returns what the test needs to repeat the submission."""
    job = send_request("POST", "jobs/" + kind, request, key)
    return {"job_id": job["job_id"], "kind": kind, "request": request, "key": key}


def wait_for_job(submission, expected_state="complete"):
    job = send_request("GET", f"jobs/{submission['job_id']}?wait_millis=30000")
    assert job["state"] == expected_state, job
    return submission


def run_queries(name, vertices):
    requests = [
        (
            "sssp",
            {"snapshot": name, "sources": vertices[: 70 if name in ("one-way", "social") else 9]},
        ),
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


def interrupt_jobs(sources):
    """Kills all nodes after the first wave of a job, and before a tree and a load have ended."""
    nodes = [node for node in send_request("GET", "cluster")["nodes"] if node["state"] == "up"]
    paused = next(n for n in reversed(nodes) if not n["leader"])
    search = submit_job("sssp", {"snapshot": "roads", "sources": sources, "no_index": True})
    while send_request("GET", "jobs/" + search["job_id"])["metrics"]["step_count"] == 0:
        time.sleep(0.002)
    os.kill(paused["pid"], signal.SIGSTOP)
    submissions = [
        search,
        submit_job("mst", {"snapshot": "one-way"}),
        submit_job("generate", create_generate_request("unfinished", 12)),
    ]
    states = [send_request("GET", "jobs/" + job["job_id"])["state"] for job in submissions]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    assert set(states) <= {"queued", "running"}, states
    return submissions


def write_cluster():
    start_cluster(5, f"{PLANNERS}:{JAR}")
    vertices = load_small_cell_snapshots()
    run_command("token", "create", "ada", "--output", "ada.json")
    run_command("token", "create", "operator", "--admin", "--output", "operator.json")
    stop_cluster()

    # From here on the release runs unchanged. The sixth node makes it move parts.
    start_cluster(6, JAR)
    vertices["single-cell"] = load_graph(
        "single-cell", False, create_grid(20, False), lambda: RANDOM.randrange(9)
    )
    results = [job for name in list(vertices)[::2] for job in run_queries(name, vertices[name])]
    deleted = [wait_for_job(submit_job("mst", {"snapshot": "wide"}, "deleted-before-snapshot"))]
    send_request("DELETE", "jobs/" + deleted[-1]["job_id"])
    stop_cluster()

    # A restart writes a Raft snapshot, so the changes below exist only as log entries.
    shutil.rmtree(DIRECTORY / "node-5")
    start_cluster(6, JAR)
    results += [job for name in list(vertices)[1::2] for job in run_queries(name, vertices[name])]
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
        "unfinished_jobs": interrupt_jobs(vertices["roads"]),
    }
    (DIRECTORY / "expected.json").write_text(json.dumps(expected, indent=1))


def write_archive():
    names = [
        path.name for pattern in ("*.json", "inputs", "node-*") for path in DIRECTORY.glob(pattern)
    ]
    command = ["tar", "--create", "--sort=name", "--numeric-owner", "--use-compress-program=xz -9e"]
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
