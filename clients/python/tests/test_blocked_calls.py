"""A stalled connection or a lock of another thread does not block a call for good."""

import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import ThreadingHTTPServer

import pytest
from test_transport import (
    JOB,
    ScriptedHandler,
    create_client,
    format_error,
    format_response,
    format_stream,
)
from tqdm.auto import tqdm

import deltaspan
from deltaspan import connector, session, transport


class Stalled(bytes):
    """The start of a response whose connection stays open."""


class Throttled(bytes):
    """A response that is sent at 100 bytes per second."""


class StallingHandler(ScriptedHandler):
    """Stalls after a response that is None or ``Stalled``. Probes get the server's ``health``."""

    def do_GET(self):  # noqa: N802
        if self.path.startswith("/v1/health"):
            if self.server.health is None:
                self.server.closing.wait()
            else:
                self.wfile.write(format_response(200, self.server.health))
        elif isinstance(self.server.responses[0], Stalled | None):
            self.wfile.write(self.server.responses.pop(0) or b"")
            self.server.closing.wait()
        elif isinstance(self.server.responses[0], Throttled):
            self.send_throttled(self.server.responses.pop(0))
        else:
            super().do_GET()

    def send_throttled(self, response):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        head, separator, body = response.partition(b"\r\n\r\n")
        self.wfile.write(head + separator)
        try:
            for byte in body:
                time.sleep(0.01)
                self.wfile.write(bytes([byte]))
        except ConnectionError:
            self.server.disconnected.set()


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), StallingHandler) as server:
        server.idempotency_keys = []
        server.request_ids = []
        server.health = {"request_active": False}
        server.closing = threading.Event()
        server.disconnected = threading.Event()
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.closing.set()
        server.shutdown()


def call_with_timeout(function):
    executor = ThreadPoolExecutor(1)
    future = executor.submit(function)
    executor.shutdown(wait=False)
    assert wait([future], timeout=25).done
    return future.result()


def test_wait_ends_at_its_timeout_during_stalled_poll(server, monkeypatch):
    monkeypatch.setattr(session, "_POLL_GRACE_SECONDS", 0.5, raising=False)
    client = create_client(server, None, format_response(200, JOB))
    with pytest.raises(deltaspan.WaitTimeoutError, match="j1 is unknown"):
        call_with_timeout(lambda: client.wait_for_job("j1", timeout=0.5))


def test_wait_ends_at_its_timeout_during_unanswered_probe(server, monkeypatch):
    monkeypatch.setattr(session, "_POLL_GRACE_SECONDS", 1)
    monkeypatch.setattr(transport._Attempts, "probe_timeout", 60)
    server.health = None
    client = create_client(server, None)
    with pytest.raises(deltaspan.WaitTimeoutError, match="j1 is unknown"):
        call_with_timeout(lambda: client.wait_for_job("j1", timeout=0.5))


@pytest.mark.parametrize("stalled", [None, Stalled(format_response(200, "rows")[:-2])])
def test_duplicates_stalled_data_request(server, monkeypatch, stalled):
    monkeypatch.setattr(connector, "_STALL_TIMEOUT_SECONDS", 0.5, raising=False)
    client = create_client(server, stalled, format_response(200, "rows"))
    request = transport.create_post("/v1/jobs/j1/export-piece", {})
    assert call_with_timeout(lambda: client._transport.send_request(request)) == b'"rows"'


def test_reports_unknown_outcome_if_duplicate_of_server_export_is_busy(server, monkeypatch):
    monkeypatch.setattr(connector, "_STALL_TIMEOUT_SECONDS", 0.5, raising=False)
    client = create_client(server, None, format_error(429, "BUSY"), busy_timeout=0)
    request = transport.create_post("/v1/jobs/j1/server-export?wait_millis=0", {})
    with pytest.raises(deltaspan.UnavailableError, match="may have taken effect"):
        call_with_timeout(lambda: client._transport.send_request(request))


def test_does_not_duplicate_active_request(server, monkeypatch):
    monkeypatch.setattr(connector, "_STALL_TIMEOUT_SECONDS", 0.1, raising=False)
    monkeypatch.setattr(connector, "_PROBE_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(session, "_POLL_GRACE_SECONDS", 0)
    server.health = {"request_active": True}
    client = create_client(server, None, format_response(200, JOB))
    with pytest.raises(deltaspan.WaitTimeoutError):
        client.wait_for_job("j1", timeout=1)


def test_does_not_duplicate_slowly_arriving_response(server):
    responses = Throttled(format_response(200, "x" * 400)), format_response(200, "duplicate")
    request = transport.create_post("/v1/jobs/j1/export-piece", {})
    assert create_client(server, *responses)._transport.send_request(request).count(b"x") == 400


def test_stops_reading_abandoned_response(server, monkeypatch):
    monkeypatch.setattr(session, "_POLL_GRACE_SECONDS", 0)
    client = create_client(server, Throttled(format_response(200, "x" * 2000)))
    with pytest.raises(deltaspan.WaitTimeoutError):
        client.wait_for_job("j1", timeout=1)
    assert server.disconnected.wait(10)


def test_resumes_stalled_stream(server, monkeypatch):
    monkeypatch.setattr(connector, "_TRANSFER_STALL_TIMEOUT_SECONDS", 0.5, raising=False)
    responses = Stalled(format_stream(b"ro", False)), format_stream(b"rows", True)
    request = transport.create_post("/v1/jobs/j1/export", {}, streamed=True)
    blocks = create_client(server, *responses)._transport.stream_response(request)
    assert call_with_timeout(lambda: b"".join(blocks)) == b"rows"


def test_repeats_stalled_control_request(server, monkeypatch):
    monkeypatch.setattr(connector, "_CONTROL_TIMEOUT_SECONDS", 1, raising=False)
    client = create_client(server, None, format_response(200, JOB))
    assert call_with_timeout(lambda: client.submit_mst("roads")).job_id == "j1"


def test_reports_unknown_outcome_if_busy_follows_unanswered_submission(server):
    client = create_client(server, b"", format_error(429, "BUSY"), busy_timeout=0)
    with pytest.raises(deltaspan.UnavailableError, match="may have taken effect"):
        client.submit_mst("roads")


def test_reports_unknown_outcome_if_busy_follows_unanswered_cancellation(server):
    client = create_client(server, b"", format_error(429, "BUSY"), busy_timeout=0)
    with pytest.raises(deltaspan.UnavailableError, match="may have taken effect"):
        client.cancel_job("j1")


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("show_progress", [False, True])
def test_forks_while_another_thread_holds_the_lock_of_bars(server, show_progress):
    client = create_client(server, format_response(200, JOB), show_progress=show_progress)
    with client._session.create_bar("job", 1) as bar:
        locks = [bar.get_lock(), tqdm.get_lock()]
    locked, forked = threading.Event(), threading.Event()

    def hold_locks():
        with locks[0], locks[1]:
            locked.set()
            forked.wait()

    threading.Thread(target=hold_locks, daemon=True).start()
    locked.wait()
    child = multiprocessing.get_context("fork").Process(target=client.wait_for_job, args=["j1"])
    child.start()
    child.join(25)
    exit_code = child.exitcode
    child.kill()
    child.join()
    forked.set()
    assert exit_code == 0
