"""Threads in a new interpreter, in which nothing has been imported or started."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import deltaspan

SCRIPT = """
import sys, threading
import deltaspan

def print_distances():
    with deltaspan.Client(sys.argv[1]) as client:
        snapshot = client.load_snapshot(sys.argv[2], "edges.csv", directed=True)
        result = client.run_sssp(snapshot, [1])
        result.get_summary()
        result.get_path(1, 2).to_pandas()
        print(result.select_rows().to_pandas()["distance"].tolist())
"""


@pytest.fixture
def run_script(cluster, snapshot_name, tmp_path):
    def run_statements(statements):
        (tmp_path / "edges.csv").write_text("1,2,5\n")
        process = subprocess.run(
            [sys.executable, "-c", SCRIPT + statements, cluster.config_path, snapshot_name],
            cwd=tmp_path,
            env={**os.environ, "PYTHONPATH": str(Path(deltaspan.__file__).parents[1])},
            capture_output=True,
            text=True,
            timeout=300,
        )
        assert "Traceback" not in process.stderr
        return process.stdout.splitlines()

    return run_statements


def test_transfers_after_the_main_thread_has_ended(run_script):
    output = run_script("""
threading.Thread(target=lambda: (threading.main_thread().join(), print_distances())).start()""")
    assert output == ["[0, 5]"]


def test_calls_import_no_table_library(run_script):
    """A process that is forked during an import inherits its lock, and waits for it forever."""
    output = run_script("""
imported = set(sys.modules)
print_distances()
libraries = ("numpy", "pandas", "pyarrow")
print(sorted(name for name in sys.modules.keys() - imported if name.startswith(libraries)))""")
    assert output == ["[0, 5]", "[]"]


def test_exits_while_daemon_threads_transfer(run_script):
    output = run_script("""
import atexit, contextlib, itertools, signal, time
from deltaspan.parallel import map_in_order

def transfer_forever():
    with contextlib.suppress(RuntimeError):
        for _ in map_in_order(time.sleep, itertools.repeat(0.05), 2, 8):
            started.set()

started = threading.Event()
threading.Thread(target=transfer_forever, daemon=True).start()
started.wait()
signal.alarm(30)
atexit.register(print, "exited")""")
    assert output == ["exited"]


def test_transfers_in_a_daemon_of_a_service_that_outlives_the_main_thread(run_script):
    output = run_script("""
def run_service():
    threading.main_thread().join()
    handler = threading.Thread(target=print_distances, daemon=True)
    handler.start()
    handler.join()

threading.Thread(target=run_service).start()""")
    assert output == ["[0, 5]"]


def test_transfers_in_a_process_that_a_daemon_thread_forked(run_script):
    """This is how ``multiprocessing.Pool`` replaces a worker."""
    output = run_script("""
import multiprocessing

def run_worker():
    worker = multiprocessing.get_context("fork").Process(target=print_distances)
    worker.start()
    worker.join()

thread = threading.Thread(target=run_worker, daemon=True)
thread.start()
thread.join()""")
    assert output == ["[0, 5]"]
