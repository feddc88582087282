"""Nodes are killed or paused at chosen requests, and the answers stay the same."""

import contextlib
import io
import json
import os
import signal
import threading

import pandas as pd
import pytest
from graphs import compute_forest, create_grid_edges, format_csv, list_rows
from urllib3.exceptions import ProtocolError

import deltaspan
from deltaspan.connector import NodeConnector

EDGES = create_grid_edges(100, 3)


class FaultInjector:
    """Runs an action once, on the first node that has answered a request for a path."""

    def __init__(self, client, monkeypatch):
        nodes = client.get_cluster_status().nodes
        self.pid_by_address = {node.http_address: node.pid for node in nodes}
        self.requests = []
        self._monkeypatch = monkeypatch

    def inject_fault(self, path_part, action):
        send_attempt = NodeConnector.send_attempt
        first_match = threading.Semaphore(1)

        def send_with_fault(connector, address, request, probe_timeout):
            self.requests.append(request.path)
            response = send_attempt(connector, address, request, probe_timeout)
            is_match = path_part in request.path and response.status == 200
            if is_match and first_match.acquire(blocking=False):
                action(self.pid_by_address[address])
            return response

        self._monkeypatch.setattr(NodeConnector, "send_attempt", send_with_fault)

    def count_requests(self, path_suffix):
        return sum(path.endswith(path_suffix) for path in self.requests)


def kill_process(pid):
    os.kill(pid, signal.SIGKILL)


def drop_response(_pid):
    raise ProtocolError("the response was dropped")


def kill_and_drop_response(pid):
    kill_process(pid)
    drop_response(pid)


@pytest.fixture
def injector(client, monkeypatch):
    return FaultInjector(client, monkeypatch)


@pytest.fixture
def restart_nodes(cluster):
    yield
    cluster.start_nodes()


@pytest.fixture(scope="module")
def result(client):
    """Five million rows, whose Parquet file is larger than the socket buffers."""
    snapshot = client.load_snapshot("failover", io.BytesIO(format_csv(EDGES)), directed=False)
    return client.run_sssp(client.wait_for_index(snapshot), range(0, 10_000, 20))


def test_lost_response_creates_no_second_job(client, result, injector):
    job_count = len(client.list_jobs(kind="mst"))
    injector.inject_fault("/jobs/mst", drop_response)
    client.run_mst(result.snapshot)
    assert injector.count_requests("/jobs/mst") >= 2
    assert len(client.list_jobs(kind="mst")) == job_count + 1


def test_leaves_paused_node(client, result, injector):
    paused_pids = []

    def pause_process(pid):
        paused_pids.append(pid)
        os.kill(pid, signal.SIGSTOP)

    injector.inject_fault("/distance", pause_process)
    try:
        expected = result.get_distance(0, 9999)
        assert result.get_distance(0, 9999) == expected
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    assert injector.count_requests("vertex=9999") >= 3


@pytest.mark.usefixtures("restart_nodes")
def test_downloads_survive_killed_nodes(result, injector, tmp_path):
    rows = result.select_rows()
    expected_table = rows.to_arrow()
    assert expected_table.num_rows == 5_000_000
    expected_bytes = rows.export_file(tmp_path / "expected.parquet").read_bytes()

    injector.inject_fault("/export-piece", kill_and_drop_response)
    assert rows.to_arrow().equals(expected_table)

    injector.requests.clear()
    injector.inject_fault("/export", kill_process)
    is_identical = rows.export_file(tmp_path / "actual.parquet").read_bytes() == expected_bytes
    assert is_identical
    assert injector.count_requests("/export") >= 2


@pytest.mark.usefixtures("restart_nodes")
def test_load_survives_killed_holder_of_chunk(client, injector, snapshot_name):
    injector.inject_fault("/uploads", kill_process)
    snapshot = client.load_snapshot(snapshot_name, io.BytesIO(format_csv(EDGES)), directed=False)
    assert injector.count_requests("/uploads") >= 1, "the input was not uploaded with copies"
    forest = client.run_mst(snapshot).select_rows().to_arrow()
    assert sorted(list_rows(forest)) == compute_forest(EDGES)


def test_uploads_again_after_input_is_lost(cluster, client, injector, snapshot_name, caplog):
    def delete_chunks(_pid):
        for path in list(cluster.data_directory.glob("*/blobs/*.blob")):
            with contextlib.suppress(FileNotFoundError):
                if path.read_bytes().endswith(format_csv(edges)):
                    path.unlink()

    edges = create_grid_edges(10, 3)
    injector.inject_fault("/uploads", delete_chunks)
    snapshot = client.load_snapshot(snapshot_name, io.BytesIO(format_csv(edges)), directed=False)
    assert "uploading the input again" in caplog.text
    forest = client.run_mst(snapshot).select_rows().to_arrow()
    assert sorted(list_rows(forest)) == compute_forest(edges)


def test_refuses_other_certificate(cluster, tmp_path):
    config = deltaspan.ClientConfig.read_file(cluster.config_path)
    cluster.run_command("cluster", "init", "--data-dir", tmp_path)
    other_certificate = json.loads((tmp_path / "credentials.json").read_text())["certificate_pem"]
    client = deltaspan.Client(config.model_copy(update={"certificate": other_certificate}))
    with pytest.raises(deltaspan.UnavailableError, match="certificate verify failed"):
        client.list_jobs()


def test_reports_missing_certificate(cluster):
    config = deltaspan.ClientConfig.read_file(cluster.config_path)
    with pytest.raises(deltaspan.UnavailableError, match="the node uses TLS"):
        deltaspan.Client(config.model_copy(update={"certificate": None})).list_jobs()


def test_refuses_wrong_token(cluster):
    config = deltaspan.ClientConfig.read_file(cluster.config_path)
    with pytest.raises(deltaspan.UnauthorizedError):
        deltaspan.Client(config.model_copy(update={"token": "wrong"})).list_jobs()


@pytest.mark.usefixtures("restart_nodes")
def test_routes_survive_a_node_that_is_lost_after_their_first_piece(result, injector):
    rows = result.select_rows(targets=range(7, 10_000, 200), routes=True)
    expected = rows.to_arrow()
    injector.inject_fault("/export-piece", kill_process)
    assert rows.to_arrow() == expected
    assert injector.count_requests("/export-piece") > 4


@pytest.mark.usefixtures("restart_nodes")
def test_flows_survive_the_loss_of_their_node(result, injector):
    pairs = [(source, vertex) for source in result.sources for vertex in range(3, 10_000, 50)]
    demands = pd.DataFrame(pairs, columns=["source", "vertex"]).assign(demand=1)
    expected = result.get_edge_flows(demands)
    injector.inject_fault("/flows", kill_and_drop_response)
    assert result.get_edge_flows(demands).equals(expected)
    assert sum("/flows" in path for path in injector.requests) > 1
