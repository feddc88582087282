"""Responses that a healthy cluster does not give on demand, from a scripted HTTP server."""

import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

import deltaspan
from deltaspan import upload
from deltaspan.connector import Request
from deltaspan.transport import create_post

JOB = {
    "job_id": "j1",
    "kind": "mst",
    "state": "complete",
    "snapshot": "roads",
    "user": "root",
    "submitted_at": "2025-01-01T00:00:00Z",
    "metrics": dict.fromkeys(deltaspan.models.JobMetrics.model_fields, 0),
}
SNAPSHOT = {
    **dict.fromkeys(["vertex_count", "edge_count", "cell_count", "size_bytes"], 1),
    "snapshot": "roads",
    "directed": True,
    "id_type": "integer",
    "weight_type": "integer",
    "index_state": "none",
    "user": "root",
    "created_at": "2025-01-01T00:00:00Z",
    "notes": [],
}
REVISION_HEADER = "Deltaspan-Api-Revision: 3\r\n"


def format_response(status, body, revision_header=REVISION_HEADER):
    content = json.dumps(body)
    headers = f"Connection: close\r\nRetry-After: 0\r\nContent-Length: {len(content)}"
    return f"HTTP/1.1 {status} X\r\n{revision_header}{headers}\r\n\r\n{content}".encode()


def format_error(status, code):
    return format_response(status, {"code": code, "message": f"scripted {code}"})


def format_stream(content, is_whole):
    header = f"HTTP/1.1 200 OK\r\n{REVISION_HEADER}".encode()
    header += b"Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
    return header + b"%x\r\n%s\r\n" % (len(content), content) + (b"0\r\n\r\n" if is_whole else b"")


class ScriptedHandler(BaseHTTPRequestHandler):
    """Sends the server's ``responses`` in order, and repeats the last."""

    def do_GET(self):
        if self.path.startswith("/v1/health"):
            self.wfile.write(format_response(200, {}))
            return
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.idempotency_keys.append(self.headers.get("Idempotency-Key"))
        self.server.request_ids.append(self.headers.get("Deltaspan-Request-Id"))
        responses = self.server.responses
        self.wfile.write(responses.pop(0) if len(responses) > 1 else responses[0])

    def do_POST(self):
        self.do_GET()

    def do_DELETE(self):
        self.do_GET()


@pytest.fixture
def server():
    with HTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.idempotency_keys = []
        server.request_ids = []
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def create_client(server, *responses, **options):
    server.responses = list(responses)
    config = deltaspan.ClientConfig(addresses=[f"127.0.0.1:{server.server_port}"], token="secret")
    return deltaspan.Client(config, **options)


def create_result(server, *responses, **options):
    setup_responses = [format_response(200, JOB), format_response(200, SNAPSHOT)]
    return create_client(server, *setup_responses, *responses, **options).get_mst_result("j1")


def test_sends_a_submission_that_takes_longer_than_the_control_timeout(server, monkeypatch):
    def handle_slowly(handler):
        time.sleep(0.5)
        handler.do_GET()

    monkeypatch.setattr(ScriptedHandler, "do_POST", handle_slowly)
    monkeypatch.setattr(deltaspan.connector, "_CONTROL_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(deltaspan.connector, "_PROBE_INTERVAL_SECONDS", 60)
    client = create_client(server, format_response(200, JOB), retry_timeout=0)
    request = Request("POST", "/v1/jobs", bytes(16 << 20), {"Idempotency-Key": "key"})
    assert json.loads(client._transport.send_request(request)) == JOB


def test_sends_no_change_without_a_deadline_after_a_gateway_error(server, monkeypatch):
    health = [format_response(502, {}, ""), format_response(200, {"leader_time_millis": 1})]
    deadlines = []

    def answer_read(handler):
        is_health = handler.path == "/v1/health"
        handler.wfile.write(health.pop(0) if is_health else format_response(200, {}))

    def record_deadline(handler):
        deadlines.append(handler.headers.get("Deltaspan-Deadline"))
        handler.wfile.write(format_response(200, {}))

    monkeypatch.setattr(ScriptedHandler, "do_GET", answer_read)
    monkeypatch.setattr(ScriptedHandler, "do_DELETE", record_deadline)
    create_client(server)._transport.send_request(Request("DELETE", "/v1/jobs/j1"))
    assert len(deadlines) == 1
    assert deadlines[0] is not None


def test_retries_after_a_gateway_error_with_a_code(server):
    timeout = format_response(504, {"code": "GatewayTimeout", "message": "timed out"}, "")
    client = create_client(server, timeout, format_response(200, JOB))
    assert client.get_job("j1").job_id == "j1"


@pytest.mark.parametrize(
    ("target_seconds", "min_rate", "expected_count"), [(0, 1, 1), (3600, 1e15, 1), (3600, 1, 16)]
)
def test_adds_upload_connections_only_on_a_fast_link(
    target_seconds, min_rate, expected_count, monkeypatch
):
    monkeypatch.setattr(upload, "_MIN_CONNECTION_BYTES_PER_SECOND", min_rate)
    monkeypatch.setattr(upload, "_TARGET_CHUNK_SECONDS", target_seconds)
    barrier = threading.Barrier(expected_count, timeout=60)
    running, counts = set(), []

    def send_request(request, addresses, chunk_index):
        running.add(chunk_index)
        counts.append(len(running))
        if chunk_index >= 2:
            barrier.wait()
        time.sleep(0.01)
        running.remove(chunk_index)
        return json.dumps({"size_bytes": 16 << 20})

    session, file = MagicMock(), MagicMock()
    session.transport.send_request = send_request
    file.status.st_size = 18 * (16 << 20)
    with upload.upload_files(session, [file], ["node"]):
        assert max(counts) == expected_count


def test_repeated_stream_is_no_outage_while_bytes_arrive(server, monkeypatch):
    content = bytes(10 << 20)
    cut = format_stream(content[: 5 << 20], False)
    responses = [format_stream(content[: 9 << 20], False), cut, format_stream(content, True)]
    client = create_client(server, *responses, retry_timeout=0.2)
    read_block = client._transport._connector.read_block

    def read_block_slowly(*arguments):
        block = read_block(*arguments)
        time.sleep(0.3)
        return block

    monkeypatch.setattr(client._transport._connector, "read_block", read_block_slowly)
    request = create_post("/v1/jobs/j1/export", {}, streamed=True)
    assert sum(map(len, client._transport.stream_response(request))) == len(content)
    monkeypatch.undo()
    server.responses = [cut]
    with pytest.raises(deltaspan.UnavailableError):
        list(client._transport.stream_response(request))


def test_keeps_idempotency_key_through_all_retries(server):
    whole = format_response(200, JOB)
    failures = [format_error(429, "BUSY"), format_error(503, "UNAVAILABLE"), b"", whole[:-5]]
    client = create_client(server, *failures, format_response(502, "proxy error"), whole)
    assert client.submit_mst("roads").job_id == "j1"
    assert server.idempotency_keys == [server.idempotency_keys[0]] * 6
    client.submit_mst("roads")
    assert len(set(server.idempotency_keys) - {None}) == 2


@pytest.mark.parametrize(
    ("status", "code", "error_class"),
    [
        (429, "BUSY", deltaspan.BusyError),
        (503, "UNAVAILABLE", deltaspan.UnavailableError),
        (507, "INSUFFICIENT_CAPACITY", deltaspan.InsufficientCapacityError),
        (500, "NEW_CODE", deltaspan.DeltaspanError),
    ],
)
def test_raises_persistent_error(server, status, code, error_class):
    client = create_client(server, format_error(status, code), retry_timeout=0.1, busy_timeout=0.1)
    with pytest.raises(error_class, match=f"scripted {code}") as raised:
        client.submit_mst("roads")
    assert raised.value.code == code


class ClockHandler(ScriptedHandler):
    """Reports the monotonic time as the leader's, and records the deadlines."""

    def do_GET(self):
        self.wfile.write(format_response(200, {"leader_time_millis": int(1000 * time.monotonic())}))

    def do_DELETE(self):
        self.server.deadlines.append(float(self.headers.get("Deltaspan-Deadline", "inf")) / 1000)
        super().do_GET()


@pytest.mark.parametrize("last_response", [b"", format_error(429, "BUSY")])
def test_ends_change_only_after_its_unanswered_attempt_has_expired(server, last_response):
    server.RequestHandlerClass, server.deadlines = ClockHandler, []
    client = create_client(server, b"", last_response, retry_timeout=0.5, busy_timeout=0)
    with pytest.raises(deltaspan.UnavailableError):
        client.delete_job("j1")
    assert server.deadlines[0 if last_response else -1] <= time.monotonic()


def test_ends_change_whose_failures_alternate_with_busy(server):
    server.RequestHandlerClass, server.deadlines = ClockHandler, []
    responses = [b"", format_error(429, "BUSY")] * 20 + [format_response(200, {})]
    client = create_client(server, *responses, retry_timeout=2, busy_timeout=0)
    with pytest.raises(deltaspan.UnavailableError):
        client.delete_job("j1")
    assert max(server.deadlines[::2]) <= time.monotonic()


def test_extends_lifetime_beyond_the_duration_of_a_slow_attempt(server, monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=lambda _: None)
    clock.time_ns = time.time_ns
    monkeypatch.setattr("deltaspan.transport.time", clock)

    class SlowHandler(ScriptedHandler):
        def do_GET(self):
            self.wfile.write(format_response(200, {"leader_time_millis": 1000 * clock.now}))

        def do_DELETE(self):
            clock.now += 90
            is_expired = 1000 * clock.now >= int(self.headers["Deltaspan-Deadline"])
            expiry = {"code": "UNAVAILABLE", "message": "Deltaspan-Deadline has passed: it is 1"}
            self.wfile.write(format_response(*((503, expiry) if is_expired else (200, {}))))

    server.RequestHandlerClass = SlowHandler
    create_client(server).delete_job("j1")
    assert clock.now == 180


def test_repeats_expired_attempt_with_more_time(server):
    server.RequestHandlerClass, server.deadlines = ClockHandler, []
    expiry = {"code": "UNAVAILABLE", "message": "Deltaspan-Deadline has passed: it is 1"}
    responses = [format_response(503, expiry), format_response(200, {})]
    create_client(server, *responses, retry_timeout=0).delete_job("j1")
    assert server.deadlines[1] - server.deadlines[0] > 20


def test_reports_missing_job_after_retry_with_one_request_id(server):
    client = create_client(server, b"", format_error(404, "NOT_FOUND"))
    for _ in range(2):
        with pytest.raises(deltaspan.NotFoundError):
            client.delete_job("j1")
    first_id, retry_id, second_id = server.request_ids
    assert first_id == retry_id != second_id


def test_resumes_truncated_export(server, tmp_path):
    content = bytes(range(251)) * 60_000
    truncated = [format_stream(content[:size], False) for size in (9 << 20, 5 << 20)]
    result = create_result(server, *truncated, format_stream(content, True))
    is_identical = (
        result.select_rows().export_file(tmp_path / "rows.parquet").read_bytes() == content
    )
    assert is_identical


@pytest.mark.parametrize("size", [1 << 20, 8 << 20, 10 << 20])
def test_refuses_to_resume_export_whose_bytes_have_changed(server, tmp_path, size):
    truncated = format_stream(bytes(9 << 20), False)
    result = create_result(server, truncated, format_stream(b"x" + bytes(size - 1), True))
    with pytest.raises(deltaspan.ConflictError, match="export again"):
        result.select_rows().export_file(tmp_path / "rows.parquet")
    assert list(tmp_path.iterdir()) == []


def test_repeats_request_whose_response_is_cut_at_any_byte(server):
    whole = format_response(200, SNAPSHOT)
    for size in range(whole.index(b"{") + 2):
        client = create_client(server, whole[:size], whole)
        assert client.get_snapshot("roads").edge_count == 1


@pytest.mark.parametrize("file_name", ["rows.csv", "rows.parquet"])
def test_export_survives_cut_within_headers(server, tmp_path, file_name):
    content = b"vertex\n1\n"
    responses = [b"HTTP/1.1 200 OK\r\nCache-Co", format_stream(content, True)]
    if file_name.endswith(".csv"):
        cells = [{"cell": 0, "piece_count": 1, "http_addresses": []}]
        plan = {"export": {}, "cells": cells, "piece_size_bytes": 1, "notes": []}
        responses.insert(0, format_response(200, plan))
    rows = create_result(server, *responses).select_rows()
    assert rows.export_file(tmp_path / file_name).read_bytes() == content


def test_refuses_malformed_token_without_quoting_it(server):
    server.responses = [format_response(200, [])]
    config = deltaspan.ClientConfig(addresses=[f"127.0.0.1:{server.server_port}"], token="secret\n")
    with pytest.raises(deltaspan.InvalidInputError, match="line break") as raised:
        deltaspan.Client(config).list_snapshots()
    assert "secret" not in str(raised.value)
    with pytest.raises(ValueError, match="addresses") as raised:
        deltaspan.ClientConfig(token="secret")
    assert "secret" not in str(raised.value)


def test_failed_export_keeps_existing_file(server, tmp_path):
    path = tmp_path / "rows.parquet"
    path.write_text("previous")
    result = create_result(server, format_stream(bytes(5 << 20), False), retry_timeout=0.1)
    with pytest.raises(deltaspan.UnavailableError):
        result.select_rows().export_file(path)
    assert (list(tmp_path.iterdir()), path.read_text()) == ([path], "previous")


def test_raises_when_verification_fails(server):
    job = {**JOB, "kind": "verify", "summary": {"valid": False, "violations": ["edge 7"]}}
    with pytest.raises(deltaspan.VerificationError, match="edge 7"):
        create_result(server, format_response(200, job)).verify_result()


def test_fails_without_retries_if_nothing_listens():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        config = deltaspan.ClientConfig(addresses=[address], token="secret")
        with pytest.raises(deltaspan.UnavailableError, match=address):
            deltaspan.Client(config, retry_timeout=float("inf")).list_jobs()


def test_reports_bad_configuration_without_token(tmp_path):
    path = tmp_path / "client.json"
    with pytest.raises(deltaspan.InvalidInputError, match="DELTASPAN_CONFIG"):
        deltaspan.Client(path)
    path.write_text('{"token": "secret"}')
    with pytest.raises(deltaspan.InvalidInputError, match="addresses") as raised:
        deltaspan.Client(path)
    assert "secret" not in str(raised.value)
    assert "secret" not in repr(deltaspan.ClientConfig(addresses=["a:1"], token="secret"))


def test_reads_configuration_from_directory(tmp_path):
    (tmp_path / "client.json").write_text('{"addresses": ["127.0.0.1:1"], "token": "secret"}')
    assert deltaspan.ClientConfig.read_file(tmp_path).addresses == ["127.0.0.1:1"]


def test_refuses_export_name_of_unsupported_format(server, tmp_path):
    with pytest.raises(deltaspan.InvalidInputError, match="uncompressed CSV"):
        create_result(server).select_rows().export_file(tmp_path / "rows.csv.gz")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("key", ["Łódź", "a\nb"])
def test_refuses_an_idempotency_key_that_no_header_can_hold(key):
    with pytest.raises(deltaspan.InvalidInputError, match="idempotency_key"):
        create_post("/v1/jobs/mst", {}, key)
