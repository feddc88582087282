"""A repeated load accepts only the same input, and old data can be pruned."""

import io
import json
import os
import random
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pandas as pd
import pytest

import deltaspan

COLUMNS = {"weight": "km", "source": "u"}
REPOSITORY = Path(__file__).parents[3]


def test_documented_script_refuses_wrong_input(cluster, client, tmp_path):
    page = (REPOSITORY / "docs/operations.md").read_text()
    script = re.search("```sh\n(#!/bin/sh\n.*?)```", page, re.S)[1]
    shutil.copy(cluster.config_path, tmp_path / "nightly.json")
    (tmp_path / "date").write_text("#!/bin/sh\necho 2026-01-31\n")
    (tmp_path / "date").chmod(0o700)
    (tmp_path / "closures.txt").write_text("")
    (tmp_path / "depots.txt").write_text("1\n")
    search_path = os.pathsep.join([str(tmp_path), str(REPOSITORY / "bin"), os.environ["PATH"]])
    environment = {**os.environ, "HOME": str(tmp_path), "PATH": search_path}

    def run_script(times, expected_error=None, encoding="utf-8"):
        (tmp_path / "times.csv").write_text(times, encoding)
        process = subprocess.run(
            ["sh", "-c", script], cwd=tmp_path, env=environment, capture_output=True, text=True
        )
        assert process.returncode == (2 if expected_error else 0), process.stderr
        assert (expected_error or "") in process.stderr

    def load_base(weight):
        edges = f"edge_id,source,target,weight\n1,1,2,5\n2,2,3,{weight}\n"
        client.load_snapshot("network", io.BytesIO(edges.encode()), directed=False)

    times = "edge_id,weight\n1,125\n"
    load_base(5)
    for headerless in ("", "\n", "\ufeff\r\n", "# no rows\n"):
        run_script(headerless, "lacks its header")
    for encoding in ("utf-8", "utf-16", "utf-16-be"):
        run_script(times[:-2], "may be cut", encoding)
    for encoding in ("utf-8-sig", "utf-16"):
        # The script checks the depots after it has accepted the closures.
        (tmp_path / "closures.txt").write_bytes("".encode(encoding))
        (tmp_path / "depots.txt").write_text("1")
        run_script(times, "depots.txt has no final newline")
    (tmp_path / "closures.txt").write_text("")
    (tmp_path / "depots.txt").write_text("1\n")
    run_script(times)
    assert sorted(pd.read_parquet(tmp_path / "nearest-2026-01-31.parquet").distance) == [
        0,
        125,
        130,
    ]
    run_script(times.replace("125", "126"), "other content", "utf-16")
    client.delete_snapshot("network")
    load_base(50)
    run_script(times, "another base")


def test_compares_content_across_interfaces(cluster, client, snapshot_name):
    """The first file has several digest blocks."""
    directory = cluster.import_directory / snapshot_name
    directory.mkdir()
    padding = random.Random(1).randbytes(500).hex()
    rows = "".join(f"{index},{index + 1},5,{padding}\n" for index in range(3500))
    (directory / "a.csv").write_text("u,v,km,note\n" + rows)
    (directory / "b.csv").write_text("u,v,km,note\n1,3,7,\n")
    command = ["load", directory, "--name", snapshot_name, "--directed", "--if-absent", "--json"]
    command.append("--columns=source=u,weight=km")
    first = deltaspan.Snapshot.model_validate_json(cluster.run_command(*command))

    def load_again(**options):
        return client.load_snapshot(
            snapshot_name, directory, directed=True, columns=COLUMNS, if_absent=True, **options
        )

    (directory / "b.csv").rename(directory / "c.csv")
    assert json.loads(cluster.run_command(*command))["edge_count"] == 3501
    assert load_again(expected_edge_count=3501).created_at == first.created_at
    assert load_again(server_side=True).created_at == first.created_at
    (directory / "a.csv").write_text("u,v,km,note\n" + rows.replace("2001,5,", "2001,6,"))
    for server_side in (False, True):
        with pytest.raises(deltaspan.ConflictError, match="other content"):
            load_again(server_side=server_side, allow_missing_fingerprint=True)


def test_compares_options_and_user(cluster, client, snapshot_name, tmp_path):
    frame = pd.DataFrame({"u": [1], "v": [2], "km": [0.25]})
    for _ in range(2):
        client.load_snapshot(snapshot_name, frame, directed=False, if_absent=True)
    for options in [{"directed": True}, {"weight_decimals": 0}, {"expected_edge_count": 2}]:
        with pytest.raises(deltaspan.ConflictError, match=f"{next(iter(options))} was"):
            client.load_snapshot(
                snapshot_name, frame, if_absent=True, **{"directed": False, **options}
            )
    cluster.run_command("token", "create", snapshot_name, "--output", tmp_path / "client.json")
    with pytest.raises(deltaspan.ConflictError, match="belongs to the user"):
        deltaspan.Client(tmp_path).load_snapshot(
            snapshot_name, frame, directed=False, if_absent=True
        )


def test_names_option_for_missing_fingerprint(client, snapshot_name):
    client.generate_snapshot(snapshot_name, "transport", scale=12)

    def load_again(**options):
        return client.load_snapshot(snapshot_name, io.BytesIO(), if_absent=True, **options)

    with pytest.raises(deltaspan.ConflictError, match="allow_missing_fingerprint=True"):
        load_again()
    with pytest.raises(deltaspan.ConflictError, match="is undirected"):
        load_again(allow_missing_fingerprint=True, directed=True)
    assert load_again(allow_missing_fingerprint=True).snapshot == snapshot_name


def test_concurrent_loads_share_one_snapshot(client, snapshot_name):
    def load(_):
        data = io.BytesIO(b"1,2,3\n")
        return client.load_snapshot(snapshot_name, data, directed=True, if_absent=True)

    with ThreadPoolExecutor(4) as executor:
        assert len({snapshot.created_at for snapshot in executor.map(load, range(4))}) == 1


def test_prunes_old_data(client, snapshot_name):
    snapshot = client.load_snapshot(snapshot_name, io.BytesIO(b"1,2,3\n"), directed=True)
    job_id = client.run_mst(client.wait_for_index(snapshot)).job_id
    options = {"prefix": snapshot_name, "snapshots": True}
    assert client.prune("1h", **options) == deltaspan.PrunePlan(jobs=[], snapshots=[])
    plan = client.prune(timedelta(0), dry_run=True, **options)
    assert (job_id in plan.jobs, plan.snapshots) == (True, [snapshot_name])
    assert client.prune(timedelta(0), **options) == plan
    with pytest.raises(deltaspan.NotFoundError):
        client.get_snapshot(snapshot_name)
    with pytest.raises(deltaspan.InvalidInputError, match="older_than"):
        client.prune(30)


def test_keeps_latest_results(client, snapshot_name):
    snapshot = client.load_snapshot(snapshot_name, io.BytesIO(b"1,2,3\n"), directed=True)
    job_ids = [client.run_mst(snapshot).job_id for _ in range(3)]
    options = {"keep_latest": 2, "prefix": snapshot_name, "snapshots": True}
    assert client.prune("1h", **options) == deltaspan.PrunePlan(jobs=[], snapshots=[])
    assert client.prune(**options) == deltaspan.PrunePlan(jobs=job_ids[:1], snapshots=[])
    with pytest.raises(TypeError, match="keep_latest"):
        client.prune()
