"""The command line and Python write output files alike, and lose nothing that was there."""

import io
import json
import os
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import LAUNCHER

import deltaspan
from deltaspan.outputs import write_fully

CONTENT = "edge_id,source,target,weight\n0,1,2,5\n"
EXPORT_SCRIPT = """
import sys, deltaspan
deltaspan.Client().get_mst_result(sys.argv[1]).select_rows().export_file(sys.argv[2])
"""


@pytest.fixture(scope="module")
def forest(client):
    return client.run_mst(client.load_snapshot("outputs", io.BytesIO(b"1,2,5\n"), directed=False))


@pytest.fixture(params=["cli", "python"])
def run_script(request, cluster, forest, tmp_path):
    """Runs a shell script in which ``"$@" FILE`` exports the forest to FILE."""
    command = [LAUNCHER, "export", forest.job_id, "--output"]
    if request.param == "python":
        command = [sys.executable, "-c", EXPORT_SCRIPT, forest.job_id]
    environment = {
        **os.environ,
        "DELTASPAN_CONFIG": str(cluster.config_path),
        "PYTHONPATH": str(Path(deltaspan.__file__).parents[1]),
    }
    return lambda script: subprocess.run(
        ["bash", "-ec", f"umask 022; {script}", "bash", *command],
        cwd=tmp_path,
        env=environment,
        capture_output=True,
        text=True,
        timeout=300,
    )


def test_appends_to_redirected_descriptors(run_script, tmp_path):
    process = run_script("""
        { echo first; "$@" /dev/stdout; echo second; } > all.csv
        ln -s /dev/stdout link.csv
        "$@" link.csv >> all.csv
        "$@" /dev/fd/7 7>> all.csv""")
    assert process.returncode == 0, process.stderr
    assert (tmp_path / "all.csv").read_text() == f"first\n{CONTENT}second\n{CONTENT}{CONTENT}"


def test_advances_the_offset_of_a_descriptor(run_script, tmp_path):
    process = run_script('{ "$@" /dev/fd/7; echo last >&7; } 7> all.csv')
    assert process.returncode == 0, process.stderr
    assert (tmp_path / "all.csv").read_text() == f"{CONTENT}last\n"


def test_refuses_descriptor_that_is_open_for_reading(run_script, tmp_path):
    assert run_script('echo kept > input.csv; "$@" /dev/fd/7 7< input.csv').returncode != 0
    assert (tmp_path / "input.csv").read_text() == "kept\n"


def test_keeps_permissions_and_links(run_script, tmp_path):
    process = run_script("""
        touch private.csv shared.csv; chmod 600 private.csv; chmod 664 shared.csv
        ln -s shared.csv link.csv; ln -s new.csv dangling.csv
        for name in private link dangling; do "$@" $name.csv; done""")
    assert process.returncode == 0, process.stderr
    assert {
        path.name: (stat.filemode(path.lstat().st_mode), path.read_text())
        for path in tmp_path.iterdir()
        if not path.is_symlink()
    } == {
        "private.csv": ("-rw-------", CONTENT),
        "shared.csv": ("-rw-rw-r--", CONTENT),
        "new.csv": ("-rw-r--r--", CONTENT),
    }


def test_writes_named_pipe(run_script, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with ThreadPoolExecutor() as executor:
        content = executor.submit((tmp_path / "pipe").read_text)
        process = run_script('{ "$@" pipe; } 7> pipe')
    assert (process.returncode, content.result()) == (0, CONTENT)


def test_refuses_unknown_extension(run_script, tmp_path):
    process = run_script('"$@" run-1.5; "$@" rows.feather')
    assert "end the name in .csv or .parquet" in process.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["run-1.5"]


def test_accepts_unknown_extension_with_format(cluster, forest, tmp_path):
    cluster.run_command("export", forest.job_id, "--output", tmp_path / "a.txt", "--format=csv")
    forest.select_rows().export_file(tmp_path / "b.txt", file_format="csv")
    assert [path.read_text() for path in tmp_path.iterdir()] == [CONTENT] * 2


def test_generates_only_edges_on_standard_output(cluster, tmp_path):
    command = ["generate", "transport", "--scale=12", "--output"]
    cluster.run_command(*command, tmp_path / "edges.txt")
    assert cluster.run_command(*command, "/dev/stdout") == (tmp_path / "edges.txt").read_text()


def test_sends_max_distance_exactly(client, snapshot_name):
    edges = io.BytesIO(b"1,2,9007199254740992\n2,3,1\n1,4,0\n")
    result = client.run_sssp(client.load_snapshot(snapshot_name, edges, directed=True), 1)
    for limit, expected in [
        (2**53 + 1, [1, 2, 3, 4]),
        (np.int64(2**53 + 1), [1, 2, 3, 4]),
        (Decimal("9007199254740992.999999999999999999999"), [1, 2, 4]),
        (float(2**53), [1, 2, 4]),
        (0, [1, 4]),
    ]:
        assert sorted(result.get_vertices_within(1, limit).vertex) == expected


def test_writes_configuration_to_descriptors(cluster, tmp_path):
    command = [LAUNCHER, "cluster", "refresh-config", "--config", cluster.config_path, "--output"]
    for name in ("stdout", "stderr"):
        (tmp_path / name).write_text("kept")
        with (tmp_path / name).open("a") as file:
            subprocess.run([*command, f"/dev/{name}"], check=True, timeout=300, **{name: file})
        content = (tmp_path / name).read_text()
        assert (content[:4], "addresses" in json.loads(content[4:])) == ("kept", True)


def test_writes_dash_to_standard_output(run_script, tmp_path):
    process = run_script('"$@" -')
    assert (process.stdout, list(tmp_path.iterdir())) == (CONTENT, [])
    process = run_script('"$@" ./-')
    assert (process.stdout, (tmp_path / "-").read_text()) == ("", CONTENT)


@pytest.mark.parametrize("name", ["out.csv.gz", "out.XLSX", "out.json"])
def test_refuses_misleading_name_despite_file_format(forest, tmp_path, name):
    with pytest.raises(deltaspan.InvalidInputError, match="uncompressed CSV"):
        forest.select_rows().export_file(tmp_path / name, file_format="csv")
    assert not list(tmp_path.iterdir())


def test_syncs_the_directory_after_the_rename(forest, tmp_path, monkeypatch):
    path = tmp_path / "forest.csv"
    directory_listings = []
    sync_file = os.fsync

    def record_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), tmp_path.stat()):
            directory_listings.append(list(tmp_path.iterdir()))
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", record_sync)
    forest.select_rows().export_file(path)

    assert directory_listings == [[path]]


def test_takes_no_boolean_for_a_count_of_written_bytes():
    pieces = []
    sink = SimpleNamespace(write=lambda piece: pieces.append(bytes(piece)) is None)
    write_fully(sink, b"rows")
    assert pieces == [b"rows"]
