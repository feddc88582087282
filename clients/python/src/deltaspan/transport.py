"""Repeats a request on one node after another until one answers or a timeout expires."""

import json
import logging
import math
import random
import re
import ssl
import threading
import time
import uuid
import zlib
from collections.abc import Generator, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from http.client import BadStatusLine
from typing import Any
from urllib.parse import quote, urlencode

import numpy as np
from pydantic import ValidationError
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError, NewConnectionError

from deltaspan.bodies import ErrorEventError
from deltaspan.config import ClientConfig
from deltaspan.connector import (
    MAX_PROBE_SECONDS,
    REQUEST_ID_HEADER,
    LateResponseError,
    NodeConnector,
    OutdatedNodeError,
    Request,
    StallDetector,
    StalledStreamError,
    has_revision,
    open_body,
)
from deltaspan.errors import (
    BusyError,
    ConflictError,
    InsufficientCapacityError,
    InvalidInputError,
    UnavailableError,
    create_error,
    is_known_code,
)
from deltaspan.messages import translate_options
from deltaspan.models import ErrorResponse

logger = logging.getLogger("deltaspan")

_SUSPICION_SECONDS = 20
_MIN_PROBE_SECONDS = 2
# A new client does not know which addresses are silent, so it leaves the first ones sooner.
_FIRST_CONTACT_SECONDS = 0.4
_MAX_SHORT_ATTEMPT_COUNT = 2
_MAX_BACKOFF_SECONDS = 0.5
_MIN_LIFETIME_SECONDS = 2
_EXTENDED_LIFETIME_SECONDS = 30
_MAX_LIFETIME_SECONDS = 60
_EXTENSION_FACTOR = 3
# Exceeds the 10 minutes for which a node receives a request body.
_MAX_EXTENDED_LIFETIME_SECONDS = 660
_DEADLINE_HEADER = "Deltaspan-Deadline"
_TLS_ALERT_PREFIX = "\x15\x03"
# So many repetitions may skip known bytes, or work for long, without counting as an outage.
_MAX_UNTIMED_REPETITIONS = 10
# The first exhausted heap may be another request's fault, but a second one hardly is.
_MAX_HEAP_EXHAUSTION_COUNT = 2
# Exceeds the time for which a node waits for a leader.
_MAX_REFUSAL_SECONDS = 30
_CHANGED_STREAM_MESSAGE = (
    "a repeated export differs from the bytes received before, as after an upgrade; export again"
)


class DeadlineExceededError(Exception):
    """No node answered a request before its ``deadline``."""


def log_notes(notes: Iterable[str]) -> None:
    for note in notes:
        logger.warning("%s", translate_options(note))


def format_path(*segments: str, **query: object) -> str:
    """Return the path with those parameters of ``query`` that are not None."""
    path = "/v1/" + "/".join(quote(segment, safe="") for segment in segments)
    fields = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urlencode(fields, quote_via=quote)}" if fields else path


def create_post(
    path: str, body: Mapping[str, Any], idempotency_key: str | None = None, streamed: bool = False
) -> Request:
    headers = {"Content-Type": "application/json"}
    if idempotency_key is not None:
        if re.search(r"[^\t\x20-\xff]", idempotency_key):
            raise InvalidInputError(
                f"idempotency_key must be one line of Latin-1 characters, not {idempotency_key!r}"
            )
        headers["Idempotency-Key"] = idempotency_key
    fields = {name: value for name, value in body.items() if value is not None}
    content = json.dumps(fields, default=_convert_scalar).encode()
    return Request("POST", path, content, headers, streamed)


def _convert_scalar(value: object) -> object:
    if not isinstance(value, np.generic):
        raise InvalidInputError(f"an argument has the unsupported type {type(value).__name__}")
    return value.item()


@dataclass
class _Attempts:
    """The failed attempts of one request. Times are those of ``time.monotonic``."""

    request_id: str = field(default_factory=lambda: str(uuid.uuid4()))
    first_failure_time: float | None = None
    first_busy_time: float | None = None
    round_count: int = 0
    response_count: int = 0
    busy_count: int = 0
    heap_exhaustion_count: int = 0
    restart_count: int = 0
    has_slow_refusal: bool = False
    send_time: float = math.inf
    addresses_in_round: set[str] = field(default_factory=set)
    may_have_executed: bool = False
    node_error: str | None = None
    revision_error: str | None = None
    min_lifetime: float = _MIN_LIFETIME_SECONDS
    latest_start_time: float = field(default_factory=time.monotonic)
    latest_expiry_time: float = -math.inf
    failed_expiry_time: float = -math.inf
    retry_end_time: float = math.inf

    def record_heap_exhaustion(self) -> None:
        """Raise ``InsufficientCapacityError`` once the request must not endanger further nodes."""
        self.heap_exhaustion_count += 1
        if self.heap_exhaustion_count == _MAX_HEAP_EXHAUSTION_COUNT:
            raise InsufficientCapacityError(
                "a node exceeded its memory budget in two attempts of this request; request less"
                " at once, or raise the memory per node"
            ) from None

    def record_duration(self, max_outage_seconds: float, is_refusal: bool = False) -> None:
        """An attempt that outlasts any during an outage shows that an earlier one had ended.

        A second slow refusal rather means that the nodes wait for something until their timeout.
        """
        if time.monotonic() - self.send_time <= max_outage_seconds:
            return
        is_repeated_refusal = is_refusal and self.has_slow_refusal
        self.has_slow_refusal |= is_refusal
        if not is_repeated_refusal and self.restart_count < _MAX_UNTIMED_REPETITIONS:
            self.restart_count += 1
            self.first_failure_time = None

    def add_deadline(self, request: Request, leader_millis: int, retry_timeout: float) -> Request:
        """Make the leader refuse the attempt once the call may have ended."""
        now = time.monotonic()
        elapsed = 0 if self.first_failure_time is None else now - self.first_failure_time
        remaining_seconds = min(retry_timeout - elapsed, self.retry_end_time - now)
        lifetime = max(min(remaining_seconds, _MAX_LIFETIME_SECONDS), self.min_lifetime)
        self.latest_start_time = now
        self.latest_expiry_time = now + lifetime
        deadline = str(leader_millis + int(1000 * lifetime))
        return replace(request, headers={**request.headers, _DEADLINE_HEADER: deadline})

    def extend_lifetime(self, error: ErrorResponse) -> bool:
        """Return whether ``error`` is an expiry after which attempts get more time."""
        is_expiry = error.message.startswith(f"{_DEADLINE_HEADER} has passed")
        elapsed = time.monotonic() - self.latest_start_time
        needs_time = self.min_lifetime == _MIN_LIFETIME_SECONDS or elapsed >= self.min_lifetime
        if not (is_expiry and needs_time) or self.min_lifetime == _MAX_EXTENDED_LIFETIME_SECONDS:
            return False
        lifetime = max(_EXTENSION_FACTOR * elapsed, _EXTENDED_LIFETIME_SECONDS)
        self.min_lifetime = min(lifetime, _MAX_EXTENDED_LIFETIME_SECONDS)
        return True

    @property
    def pending_seconds(self) -> float:
        """For how long a failed attempt, which may wait in a paused node, can still take effect."""
        return max(0, self.failed_expiry_time - time.monotonic())

    def add_request_id(self, request: Request) -> Request:
        return replace(request, headers={**request.headers, REQUEST_ID_HEADER: self.request_id})

    @property
    def probe_timeout(self) -> float:
        return min(MAX_PROBE_SECONDS, _MIN_PROBE_SECONDS * (self.round_count + 1))


class Transport:
    """Thread-safe. Every request must be idempotent."""

    def __init__(self, config: ClientConfig, retry_timeout: float, busy_timeout: float) -> None:
        self._connector = NodeConnector(config)
        self._addresses = random.sample(config.addresses, len(config.addresses))
        self._retry_timeout = retry_timeout
        self._busy_timeout = busy_timeout
        self._failure_time_by_address: dict[str, float] = {}
        self._has_reached_cluster = False

    def close(self) -> None:
        self._connector.close()

    def fetch_path(self, path: str) -> bytes:
        return self.send_request(Request("GET", path))

    def send_request(
        self, request: Request, preferred_addresses: Sequence[str] = (), rotation: int = 0
    ) -> bytes:
        """Return the body. The responsive ``preferred_addresses`` come first, from ``rotation``."""
        return self._open_response(request, _Attempts(), preferred_addresses, rotation)[1].data

    def stream_response(self, request: Request) -> Generator[bytes, None, None]:
        """Yield a body. After a failure, fetch it again, and compare and skip what was yielded."""
        yielded_size = yielded_checksum = 0
        attempts = _Attempts()
        detector = StallDetector()
        logged_note_count = 0
        while True:
            address, response = self._open_response(request, attempts, (), 0)
            sent_request = attempts.add_request_id(request)
            abandoned = threading.Event()
            body = open_body(request, response, detector, abandoned)
            position = checksum = 0
            attempts.response_count += 1
            try:
                while block := self._connector.read_block(
                    address, sent_request, body, detector, attempts.probe_timeout
                ):
                    log_notes(body.notes[logged_note_count:])
                    logged_note_count = max(logged_note_count, len(body.notes))
                    if attempts.response_count <= _MAX_UNTIMED_REPETITIONS:
                        attempts.first_failure_time = None
                    skipped_size = min(len(block), yielded_size - position)
                    checksum = zlib.crc32(block[:skipped_size], checksum)
                    position += len(block)
                    if position > yielded_size:
                        if checksum != yielded_checksum:
                            response.close()
                            raise ConflictError(_CHANGED_STREAM_MESSAGE)
                        checksum = zlib.crc32(block[skipped_size:], checksum)
                        yielded_size, yielded_checksum = position, checksum
                        yield block[skipped_size:]
                        attempts = _Attempts(heap_exhaustion_count=attempts.heap_exhaustion_count)
                if (position, checksum) != (yielded_size, yielded_checksum):
                    raise ConflictError(_CHANGED_STREAM_MESSAGE)
                return
            except StalledStreamError:
                logger.debug("the response of %s has stalled", address)
            except HTTPError as error:
                self._record_network_failure(attempts, address, error)
            except ErrorEventError as event:
                self._handle_error_event(request, attempts, address, event)
            except GeneratorExit:
                response.close()
                raise
            finally:
                abandoned.set()

    def forget_failures(self) -> None:
        self._failure_time_by_address.clear()

    def _open_response(
        self, request: Request, attempts: _Attempts, preferred: Sequence[str], rotation: int
    ) -> tuple[str, BaseHTTPResponse]:
        request = attempts.add_request_id(request)
        while True:
            if time.monotonic() >= request.deadline:
                raise DeadlineExceededError(attempts.node_error or "no node answered in time")
            address = self._select_address(attempts, preferred, rotation + attempts.busy_count)
            attempts.send_time = time.monotonic() if request.allows_duplicate else math.inf
            try:
                response = self._send_attempt(address, request, attempts)
                error = None if response.status < 300 else _read_error(response)
                # A proxy may answer UNAVAILABLE for a change that it has forwarded.
                if not (has_revision(response) or (error and error.code == "UNAVAILABLE")):
                    response.close()
                    if error and not is_known_code(error.code):
                        raise HTTPError(f"HTTP status {response.status} with the code {error.code}")
                    raise OutdatedNodeError(address)
            except HTTPError as network_error:
                self._record_network_failure(attempts, address, network_error)
                continue
            except ErrorEventError as event:
                self._handle_error_event(request, attempts, address, event)
                continue
            self._has_reached_cluster = True
            if error is None:
                self._failure_time_by_address.pop(address, None)
                return address, response
            self._handle_error(request, attempts, address, error, response.headers)

    def _handle_error_event(
        self, request: Request, attempts: _Attempts, address: str, event: ErrorEventError
    ) -> None:
        self._has_reached_cluster = True
        if event.is_heap_exhausted:
            attempts.record_heap_exhaustion()
        self._handle_error(request, attempts, address, event.error, {})

    def _handle_error(
        self,
        request: Request,
        attempts: _Attempts,
        address: str,
        error: ErrorResponse,
        headers: Mapping[str, str],
    ) -> None:
        """Return if the request is to be repeated, and raise its error otherwise."""
        if error.code == "BUSY":
            retry_seconds = float(headers.get("Retry-After", 1))
            self._wait_while_busy(request, attempts, retry_seconds, error.message)
        elif error.code == "UNAVAILABLE":
            attempts.may_have_executed = True
            attempts.node_error = f"the cluster is unavailable: {error.message}"
            if not attempts.extend_lifetime(error):
                attempts.record_duration(_MAX_REFUSAL_SECONDS, is_refusal=True)
                self._record_failure(attempts, address, attempts.node_error)
        else:
            raise create_error(error.code, error.message) from None

    def _send_attempt(
        self, address: str, request: Request, attempts: _Attempts
    ) -> BaseHTTPResponse:
        """A change is not sent to a node without the revision; a read's response is returned."""
        is_first_round = not (self._has_reached_cluster or attempts.round_count)
        short_attempt_count = min(_MAX_SHORT_ATTEMPT_COUNT, len(self._addresses) - 1)
        is_short = is_first_round and len(attempts.addresses_in_round) < short_attempt_count
        contact_timeout = _FIRST_CONTACT_SECONDS if is_short else attempts.probe_timeout
        if request.has_side_effect:
            timeout = request.limit_timeout(contact_timeout)
            is_supported, leader_millis = self._connector.check_node(address, timeout)
            if not is_supported:
                # A proxy may have answered, but it forwards a request that needs the token.
                read = Request("GET", "/v1/identity", deadline=request.deadline)
                response = self._connector.send_attempt(
                    address, _Attempts().add_request_id(read), attempts.probe_timeout
                )
                if not has_revision(response):
                    return response
            if leader_millis is not None:
                request = attempts.add_deadline(request, leader_millis, self._retry_timeout)
            date = {"Deltaspan-Client-Time": str(time.time_ns() // 1_000_000)}
            request = replace(request, headers={**request.headers, **date})
            return self._connector.send_attempt(address, request, attempts.probe_timeout)
        return self._connector.send_attempt(address, request, contact_timeout)

    def _select_address(self, attempts: _Attempts, preferred: Sequence[str], rotation: int) -> str:
        suspicion_start = time.monotonic() - _SUSPICION_SECONDS
        failure_times = self._failure_time_by_address.copy()
        suspects = []
        for group in (preferred, self._addresses):
            untried = [address for address in group if address not in attempts.addresses_in_round]
            responsive = [
                address
                for address in untried
                if failure_times.get(address, suspicion_start) <= suspicion_start
            ]
            if responsive:
                return responsive[rotation % len(responsive)]
            suspects += untried
        if suspects:
            return random.choice(suspects)
        attempts.addresses_in_round.clear()
        attempts.round_count += 1
        time.sleep(min(_MAX_BACKOFF_SECONDS, 0.05 * attempts.round_count))
        return self._select_address(attempts, preferred, rotation)

    def _record_network_failure(self, attempts: _Attempts, address: str, error: HTTPError) -> None:
        rejection = _describe_rejection(error)
        attempts.may_have_executed |= rejection is None
        if isinstance(error, OutdatedNodeError):
            attempts.revision_error = rejection
        if isinstance(error, LateResponseError):
            attempts.node_error = f"the cluster is unavailable: {error}"
        else:
            # A silent node is left after one probe, whose connection and response each time out.
            attempts.record_duration(2 * attempts.probe_timeout + 2)
        message = (
            attempts.revision_error
            or f"no node of the cluster is reachable ({address}: {rejection or error})"
        )
        self._record_failure(attempts, address, message)
        is_misconfigured = not (self._has_reached_cluster or attempts.may_have_executed)
        if is_misconfigured and attempts.addresses_in_round.issuperset(self._addresses):
            raise UnavailableError(message) from None

    def _record_failure(self, attempts: _Attempts, address: str, message: str) -> None:
        logger.debug("attempt on %s failed: %s", address, message)
        now = time.monotonic()
        self._failure_time_by_address[address] = now
        attempts.addresses_in_round.add(address)
        if attempts.first_failure_time is None:
            attempts.first_failure_time = now
        attempts.failed_expiry_time = max(attempts.failed_expiry_time, attempts.latest_expiry_time)
        if now >= min(attempts.first_failure_time + self._retry_timeout, attempts.retry_end_time):
            time.sleep(attempts.pending_seconds)
            raise UnavailableError(attempts.node_error or message) from None

    def _wait_while_busy(
        self, request: Request, attempts: _Attempts, retry_seconds: float, message: str
    ) -> None:
        now = time.monotonic()
        if attempts.first_busy_time is None:
            attempts.first_busy_time = now
            if "Idempotency-Key" in request.headers and self._busy_timeout > 0:
                logger.warning("%s; retrying for up to %g s", message, self._busy_timeout)
        remaining_seconds = attempts.first_busy_time + self._busy_timeout - now
        if remaining_seconds <= 0:
            # Retry until the failed attempts expire. Later failures must not postpone that time.
            attempts.retry_end_time = min(attempts.retry_end_time, attempts.failed_expiry_time)
            remaining_seconds = attempts.retry_end_time - now
        if remaining_seconds <= 0:
            time.sleep(attempts.pending_seconds)
            if request.has_side_effect and attempts.may_have_executed:
                raise UnavailableError(
                    "an earlier attempt got no answer and may have taken effect; the last one was"
                    f" refused: {message}"
                )
            raise BusyError(message) from None
        attempts.busy_count += 1
        attempts.first_failure_time = None
        delay_seconds = retry_seconds * random.uniform(1, 1.5)
        time.sleep(min(delay_seconds, remaining_seconds))


def _describe_rejection(error: HTTPError) -> str | None:
    """Return the cause if the node cannot have executed a change."""
    if isinstance(error, OutdatedNodeError):
        return str(error)
    if isinstance(error, NewConnectionError):
        return str(error.__cause__ or error)
    for cause in error.args:
        if isinstance(cause, ssl.SSLCertVerificationError):
            return str(cause)
        if isinstance(cause, BadStatusLine) and cause.args[0].startswith(_TLS_ALERT_PREFIX):
            return 'the node uses TLS, but the client configuration has no "certificate"'
    return None


def _read_error(response: BaseHTTPResponse) -> ErrorResponse:
    try:
        return ErrorResponse.model_validate_json(response.data)
    except ValidationError:
        raise HTTPError(f"HTTP status {response.status} without an error code") from None
