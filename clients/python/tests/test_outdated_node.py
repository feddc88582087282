"""A node of an earlier release would ignore parameters, and load partitions unchecked."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_transport import JOB, REVISION_HEADER, format_response

import deltaspan
from deltaspan.connector import Request

REFUSAL = "runs an earlier release than this client"
DELETION = Request("DELETE", "/v1/jobs/j1")


class RecordingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path.startswith("/v1/health"):
            self.wfile.write(format_response(200, {"status": "ok"}, self.server.health_header))
            return
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.methods.append(self.command)
        body = [] if self.path.startswith("/v1/snapshots?") else JOB
        self.wfile.write(format_response(200, body, self.server.revision_header))

    def do_POST(self):
        self.do_GET()

    def do_DELETE(self):
        self.do_GET()


@contextmanager
def start_node(revision_header, serves_health=False):
    """Yield the address and the received methods. By default a proxy answers the health check."""
    with HTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.methods = []
        server.revision_header = revision_header
        server.health_header = revision_header if serves_health else ""
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}", server.methods
        finally:
            server.shutdown()


def create_client(address):
    return deltaspan.Client(deltaspan.ClientConfig(addresses=[address], token="secret"))


def test_refuses_to_load_partitions_by_direction(tmp_path):
    table = pa.table({"source": [1], "target": [2], "weight": [3], "oneway": ["no"]})
    pq.write_to_dataset(table, tmp_path, partition_cols=["oneway"])
    with start_node("") as (address, _), pytest.raises(deltaspan.UnavailableError, match=REFUSAL):
        create_client(address).load_snapshot("roads", tmp_path, directed=True)


@pytest.mark.parametrize("revision_header", ["", "Deltaspan-Api-Revision: 1\r\n"])
def test_refuses_reads_and_sends_no_change(revision_header):
    with start_node(revision_header) as (address, methods):
        client = create_client(address)
        with pytest.raises(deltaspan.UnavailableError, match=REFUSAL):
            client.get_job("j1")
        with pytest.raises(deltaspan.UnavailableError, match=REFUSAL):
            client._transport.send_request(DELETION)
        assert methods == ["GET", "GET"]


@pytest.mark.parametrize("revision_header", [REVISION_HEADER, "Deltaspan-Api-Revision: 10\r\n"])
def test_skips_a_node_that_missed_the_upgrade(revision_header):
    with (
        start_node("") as (outdated_address, outdated_methods),
        start_node(revision_header) as (address, methods),
    ):
        create_client(address)._transport.send_request(DELETION, [outdated_address])
        assert outdated_methods == ["GET"]
        assert methods == ["GET", "DELETE"]
