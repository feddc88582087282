"""Responses whose status precedes their outcome, from a scripted HTTP server."""

import json
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from test_blocked_calls import call_with_timeout, server  # noqa: F401
from test_transport import (
    ScriptedHandler,
    create_client,
    create_result,
    format_error,
    format_stream,
)

import deltaspan
from deltaspan import bodies, connector
from deltaspan.transport import create_post

# ruff: noqa: F811

FIRST_PART = bytes(range(251)) * 20_000


def format_events(*events):
    """An event is a dictionary, or the bytes of a part of the content."""
    content = b""
    for event in events:
        is_part = isinstance(event, bytes)
        content += json.dumps({"content_bytes": len(event)} if is_part else event).encode()
        content += b"\n" + (event if is_part else b"")
    header = f"Content-Type: {bodies.EVENTS_TYPE}\r\nConnection".encode()
    return format_stream(content, True).replace(b"Connection", header, 1)


def format_failure(code, **fields):
    error = {"error": {"code": code, "message": "late"}, **fields}
    return format_events({"progress": 0}, {"note": "skipped"}, FIRST_PART, error)


WHOLE = format_events({"note": "skipped"}, FIRST_PART, {"progress": 1}, b"end", {"last": True})


def fetch_content(client, is_streamed):
    request = create_post("/v1/jobs/j1/export", {}, streamed=is_streamed)
    if is_streamed:
        return b"".join(client._transport.stream_response(request))
    return client._transport.send_request(request)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("code", ["BUSY", "UNAVAILABLE", None])
def test_repeats_request_after_late_transient_error(server, caplog, is_streamed, code):
    failure = format_failure(code) if code else format_events(FIRST_PART)
    is_identical = fetch_content(create_client(server, failure, WHOLE), is_streamed) == (
        FIRST_PART + b"end"
    )
    assert is_identical
    assert caplog.messages.count("skipped") == is_streamed


def test_reads_events_whose_content_type_has_a_parameter(server):
    media_type = bodies.EVENTS_TYPE.encode()
    response = WHOLE.replace(media_type, media_type + b"; charset=utf-8", 1)
    is_identical = fetch_content(create_client(server, response), False) == FIRST_PART + b"end"
    assert is_identical


def test_keeps_code_of_late_error(server, tmp_path):
    result = create_result(server, format_failure("DATA_LOST"), WHOLE)
    with pytest.raises(deltaspan.DataLostError, match="late"):
        result.select_rows().export_file(tmp_path / "rows.parquet")


@pytest.mark.parametrize("is_streamed", [False, True])
def test_stops_at_second_exhausted_heap(server, is_streamed):
    failure = format_failure("BUSY", heap_exhausted=True)
    with pytest.raises(deltaspan.InsufficientCapacityError, match="two attempts"):
        fetch_content(create_client(server, failure, failure, WHOLE), is_streamed)


@pytest.mark.parametrize(
    ("failures", "attempt_seconds", "succeeds"),
    [
        ([b""] * 6, 25, True),
        ([b""] * 20, 25, False),
        ([b"", format_error(503, "UNAVAILABLE"), b""], 70, True),
        ([format_error(503, "UNAVAILABLE")] * 3, 70, False),
        ([format_error(503, "UNAVAILABLE")] * 6, 25, False),
    ],
)
def test_counts_only_an_outage_against_the_retry_timeout(
    server, monkeypatch, failures, attempt_seconds, succeeds
):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=lambda _: None)

    def answer_late(handler):
        clock.now += attempt_seconds
        handler.do_GET()

    monkeypatch.setattr("deltaspan.transport.time", clock)
    monkeypatch.setattr(ScriptedHandler, "do_POST", answer_late)
    server.health = {"request_active": True}
    client = create_client(server, *failures, WHOLE)
    with nullcontext() if succeeds else pytest.raises(deltaspan.UnavailableError):
        assert fetch_content(client, False).endswith(b"end")


def test_does_not_call_node_unreachable_that_answers_probes(server, monkeypatch):
    monkeypatch.setattr(connector, "_CONTROL_TIMEOUT_SECONDS", 3)
    monkeypatch.setattr(connector, "_PROBE_INTERVAL_SECONDS", 0.1)
    server.health = {"request_active": True}
    client = create_client(server, None, retry_timeout=0)
    with pytest.raises(deltaspan.UnavailableError, match="is running, but did not answer"):
        call_with_timeout(lambda: client.get_job("j1"))


@pytest.mark.parametrize(("responsive_seconds", "expected_timeout"), [(1, 2), (12, 6), (600, 10)])
def test_gives_probes_of_a_long_attempt_more_time(
    monkeypatch, responsive_seconds, expected_timeout
):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(connector, "time", clock)
    detector = connector.StallDetector()
    clock.now = responsive_seconds
    detector.record_answered_probe()
    assert detector.extend_probe_timeout(2) == expected_timeout
