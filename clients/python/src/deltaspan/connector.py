"""Single request attempts to single nodes.

A paused process still accepts connections, and no fixed timeout separates it from a node that is
decoding a large cell. So a blocking call runs on its own thread while the caller probes the node's
health endpoint, and the call is abandoned when a probe fails and no response bytes arrive. The
probe also tells whether the node is working on the request. If it is not and nothing arrives, the
connection has stalled: the request is sent on another one too, and the first outcome counts.
"""

import getpass
import io
import math
import os
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus
from typing import Any, TypeVar

import urllib3
from pydantic import ValidationError
from urllib3.exceptions import HTTPError, ProtocolError, ReadTimeoutError

from deltaspan.bodies import EVENTS_TYPE, ResponseBody
from deltaspan.config import ClientConfig
from deltaspan.errors import ConflictError, InvalidInputError
from deltaspan.models import Model
from deltaspan.parallel import complete_future

MAX_CONNECTION_COUNT = 32
MAX_PROBE_SECONDS = 10
REQUEST_ID_HEADER = "Deltaspan-Request-Id"
_REVISION_HEADER = "Deltaspan-Api-Revision"
_CLUSTER_HEADER = "Deltaspan-Cluster-Id"
_OTHER_CLUSTER_HEADER = "Deltaspan-Other-Cluster"
_CLUSTER_CHECK_TIMEOUT_SECONDS = 2
_MIN_REVISION = 3
_MAX_NODE_COUNT = 128
_PROBE_INTERVAL_SECONDS = 1
_CONTROL_TIMEOUT_SECONDS = 30
_DATA_TIMEOUT_SECONDS = 600
_MIN_TIMEOUT_SECONDS = 0.001
_MIN_BYTES_PER_SECOND = 8 << 10
_STALL_TIMEOUT_SECONDS = 2
# For an upload or a stream that has begun, whose repetition moves all bytes again.
_TRANSFER_STALL_TIMEOUT_SECONDS = 30
# Bounds the duplicates behind a load balancer, where a probe may reach another node.
_STALL_BACKOFF_FACTOR = 8
# Twice the interval of a node's heartbeats.
_HEARTBEAT_TIMEOUT_SECONDS = 2
_BLOCK_SIZE_BYTES = 4 << 20
_DATA_READ_PATH = re.compile(r"/v1/jobs/[^/]+/(distance|path)\?")
_ACTION_PATH = re.compile(r"/v1/(jobs/[^/]+/(cancel|server-export)|cluster/(recover\?|resume))\b")

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    """``deadline`` is the ``time.monotonic`` at which all attempts end.

    ``on_progress`` gets the fraction in each heartbeat of a slow response, on another thread.
    """

    method: str
    path: str
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    streamed: bool = False
    deadline: float = math.inf
    on_progress: Callable[[float], object] | None = None

    @property
    def changes_catalog(self) -> bool:
        return self.method == "DELETE" or "Idempotency-Key" in self.headers

    @property
    def has_side_effect(self) -> bool:
        return self.changes_catalog or bool(_ACTION_PATH.match(self.path))

    @property
    def allows_duplicate(self) -> bool:
        return not self.has_side_effect or "/server-export?" in self.path

    @property
    def socket_timeout(self) -> float:
        """The longest silence of a live node, which may read graph data or receive the body."""
        is_control = self.changes_catalog or not (self.body or _DATA_READ_PATH.match(self.path))
        timeout = _CONTROL_TIMEOUT_SECONDS if is_control else _DATA_TIMEOUT_SECONDS
        # The timeout limits a whole sendall, not each of its writes.
        return self.limit_timeout(timeout + len(self.body or b"") / _MIN_BYTES_PER_SECOND)

    @property
    def stall_timeout(self) -> float:
        """The inactivity after which the request is duplicated."""
        if not self.allows_duplicate:
            return math.inf  # Its socket timeout is short.
        is_upload = self.path.startswith("/v1/uploads")
        return _TRANSFER_STALL_TIMEOUT_SECONDS if is_upload else _STALL_TIMEOUT_SECONDS

    def limit_timeout(self, timeout: float) -> float:
        return max(_MIN_TIMEOUT_SECONDS, min(timeout, self.deadline - time.monotonic()))


class OutdatedNodeError(HTTPError):
    """The node would ignore a parameter, or omit a check, that this client relies on."""

    def __init__(self, address: str) -> None:
        super().__init__(
            f"the node at {address} runs an earlier release than this client: its response lacks"
            f" the header {_REVISION_HEADER} of at least {_MIN_REVISION}; upgrade the nodes, or use"
            " the client of their release"
        )


class LateResponseError(HTTPError):
    """The node answers probes, so it must not be reported as unreachable."""


class StalledStreamError(Exception):
    """The connection of a streamed response has stalled, while its node answers probes."""


class StallDetector:
    """Measures how long a request has had neither response bytes nor activity on its node."""

    def __init__(self, timeout: float | None = None) -> None:
        self._timeout = timeout or _TRANSFER_STALL_TIMEOUT_SECONDS
        self._response_time = -math.inf
        self._start_time = time.monotonic()
        self._responsive_seconds = 0.0
        self.record_activity()

    def record_activity(self) -> None:
        self._activity_time = time.monotonic()

    def record_response(self) -> None:
        self._activity_time = self._response_time = time.monotonic()

    def record_answered_probe(self) -> None:
        self._responsive_seconds = time.monotonic() - self._start_time

    def extend_probe_timeout(self, min_timeout: float) -> float:
        """The more work a false alarm would discard, the longer a probe may take."""
        return max(min_timeout, min(self._responsive_seconds / 2, MAX_PROBE_SECONDS))

    def has_received_within(self, seconds: float) -> bool:
        return time.monotonic() - self._response_time < seconds

    def poll_stall(self) -> bool:
        """Return whether the timeout has expired, and then start a longer one."""
        if time.monotonic() - self._activity_time < self._timeout:
            return False
        self._timeout *= _STALL_BACKOFF_FACTOR
        self.record_activity()
        return True


class _Health(Model):
    request_active: bool = True
    leader_time_millis: int | None = None


class NodeConnector:
    def __init__(self, config: ClientConfig) -> None:
        # The HTTP library's own refusal would quote the token.
        if not re.fullmatch("[ -~\xa0-\xff]*", config.token):
            raise InvalidInputError(
                '"token" of the client configuration has a line break or another character that an'
                " HTTP header cannot hold"
            )
        self._headers = {
            "Authorization": f"Bearer {config.token}",
            "Accept": f"{EVENTS_TYPE}, */*",
            **_create_user_header(),
        }
        self._scheme = "http" if config.certificate is None else "https"
        self._pool_options: dict[str, Any] = {"maxsize": MAX_CONNECTION_COUNT}
        if config.certificate is not None:
            # All nodes share one certificate, which names the cluster instead of a host.
            self._pool_options["ssl_context"] = _pin_certificate(config.certificate)
            self._pool_options["server_hostname"] = "deltaspan"
        self._pools_by_pid: dict[int, urllib3.PoolManager] = {}
        self._addresses = config.addresses

    def close(self) -> None:
        self._get_pools().clear()

    def _get_pools(self) -> urllib3.PoolManager:
        """A forked process that used its parent's connections would read another's responses."""
        pid = os.getpid()
        if pid not in self._pools_by_pid:
            self._pools_by_pid[pid] = urllib3.PoolManager(_MAX_NODE_COUNT, **self._pool_options)
        return self._pools_by_pid[pid]

    def send_attempt(
        self, address: str, request: Request, probe_timeout: float
    ) -> urllib3.BaseHTTPResponse:
        """Return the response of any status. A network failure raises ``HTTPError``.

        An error after the response has begun raises ``ErrorEventError``.
        """
        detector = StallDetector(request.stall_timeout)
        abandoned = threading.Event()

        def send_request() -> urllib3.BaseHTTPResponse:
            response = self._send(address, request, request.socket_timeout)
            if request.streamed and response.status < HTTPStatus.MULTIPLE_CHOICES:
                return response
            content = open_body(request, response, detector, abandoned).read_content(math.inf)
            body = io.BytesIO(content)
            return urllib3.HTTPResponse(
                body, response.headers, response.status, decode_content=False
            )

        futures = [_start_thread(send_request)]
        first = None
        try:
            while not (
                first := self._await_first(futures, address, request, probe_timeout, detector)
            ):
                futures.append(_start_thread(send_request))
        finally:
            abandoned.set()
            for future in futures:
                if future is not first:
                    future.add_done_callback(_close_response)
        if len(futures) > 1 and request.has_side_effect and _is_inconclusive(first):
            raise HTTPError("the connection stalled, and a duplicate failed")
        return first.result()

    def read_block(
        self,
        address: str,
        request: Request,
        body: ResponseBody,
        detector: StallDetector,
        probe_timeout: float,
    ) -> bytes:
        """Return the next block of a streamed ``body``, or raise ``StalledStreamError``."""
        future = _start_thread(lambda: body.read_content(_BLOCK_SIZE_BYTES))
        if not self._await_first([future], address, request, probe_timeout, detector):
            raise StalledStreamError
        return future.result()

    def _await_first(
        self,
        futures: list[Future[T]],
        address: str,
        request: Request,
        probe_timeout: float,
        detector: StallDetector,
    ) -> Future[T] | None:
        """Return a finished future, or None after a stall. A failed probe raises ``HTTPError``."""
        detector.record_activity()
        has_answered_probe = False
        while True:
            timeout = request.limit_timeout(min(_PROBE_INTERVAL_SECONDS, probe_timeout / 2))
            if finished := wait(futures, timeout, FIRST_COMPLETED).done:
                first = finished.pop()
                if has_answered_probe and isinstance(first.exception(), ReadTimeoutError):
                    raise LateResponseError(
                        f"the node at {address} is running, but did not answer this request in time"
                    )
                return first
            if time.monotonic() >= request.deadline:
                raise HTTPError("no response before the deadline")
            timeout = detector.extend_probe_timeout(probe_timeout)
            try:
                if self._probe_request(address, request, request.limit_timeout(timeout)):
                    detector.record_activity()
                detector.record_answered_probe()
                has_answered_probe = True
            except HTTPError:
                has_answered_probe = False
                silence_timeout = max(timeout, _HEARTBEAT_TIMEOUT_SECONDS)
                is_silent = not detector.has_received_within(silence_timeout)
                if is_silent and not any(future.done() for future in futures):
                    raise
            if not any(future.done() for future in futures) and detector.poll_stall():
                return None

    def _probe_request(self, address: str, request: Request, timeout: float) -> bool:
        """Return whether ``request`` is active, which it is unless the node denies it."""
        path = f"/v1/health?request_id={request.headers[REQUEST_ID_HEADER]}"
        return _parse_health(self._send(address, Request("GET", path), timeout)).request_active

    def check_node(self, address: str, timeout: float) -> tuple[bool, int | None]:
        """Return whether the health check has the revision, and its time of the leader."""
        response = self._send(address, Request("GET", "/v1/health"), timeout)
        if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
            raise HTTPError(f"the health check failed with status {response.status}")
        return has_revision(response), _parse_health(response).leader_time_millis

    def _send(self, address: str, request: Request, timeout: float) -> urllib3.BaseHTTPResponse:
        """Keep the client on the first cluster that answers, since a rebuilt one shares tokens."""
        response = self._open_url(address, request, timeout)
        if cluster_id := response.headers.get(_CLUSTER_HEADER):
            try:
                is_pinned = _CLUSTER_HEADER in self._headers
                if not is_pinned and _OTHER_CLUSTER_HEADER in response.headers:
                    self._check_addresses(address, cluster_id)
                expected_id = self._headers.setdefault(_CLUSTER_HEADER, cluster_id)
                if expected_id != cluster_id:
                    raise HTTPError(
                        f"the node belongs to cluster {cluster_id}, and this client has used"
                        f" cluster {expected_id}; after a rebuild, restart the client"
                    )
            except (ConflictError, HTTPError):
                response.close()
                raise
        return response

    def _check_addresses(self, responding_address: str, cluster_id: str) -> None:
        def fetch_cluster_id(address: str) -> str:
            try:
                request = Request("GET", "/v1/health")
                response = self._open_url(address, request, _CLUSTER_CHECK_TIMEOUT_SECONDS)
                response.drain_conn()
            except HTTPError:
                return cluster_id
            return response.headers.get(_CLUSTER_HEADER, cluster_id)

        futures = [_start_thread(partial(fetch_cluster_id, address)) for address in self._addresses]
        for address, future in zip(self._addresses, futures, strict=True):
            if future.result() != cluster_id:
                raise ConflictError(
                    f"the client's addresses lead to two clusters: {responding_address} to"
                    f" {cluster_id}, and {address} to {future.result()}. Remove the addresses of"
                    " one from the configuration, or stop its nodes;"
                    " see docs/backup-and-recovery.md"
                )

    def _open_url(self, address: str, request: Request, timeout: float) -> urllib3.BaseHTTPResponse:
        response = self._get_pools().urlopen(
            request.method,
            f"{self._scheme}://{address}{request.path}",
            body=request.body,
            headers={**self._headers, **request.headers},
            timeout=timeout,
            retries=False,
            redirect=False,
            preload_content=False,
        )
        if not _has_framing(response):
            response.close()
            raise ProtocolError("the response has no Content-Length, so it may have been cut off")
        return response


def has_revision(response: urllib3.BaseHTTPResponse) -> bool:
    revision = response.headers.get(_REVISION_HEADER, "")
    return revision.isdecimal() and int(revision) >= _MIN_REVISION


def _parse_health(response: urllib3.BaseHTTPResponse) -> _Health:
    try:
        return _Health.model_validate_json(response.data)
    except ValidationError:  # A proxy may answer the probe itself.
        return _Health()


def _start_thread(function: Callable[[], T]) -> Future[T]:
    future: Future[T] = Future()
    threading.Thread(
        target=complete_future, args=[future, function], name="deltaspan-request", daemon=True
    ).start()
    return future


def open_body(
    request: Request,
    response: urllib3.BaseHTTPResponse,
    detector: StallDetector,
    abandoned: threading.Event,
) -> ResponseBody:
    """A read that is under way closes the connection once ``abandoned`` is set."""

    def record_response() -> None:
        if abandoned.is_set():
            raise HTTPError("the attempt was abandoned")
        detector.record_response()

    return ResponseBody(response, record_response, request.on_progress)


def _is_inconclusive(future: Future[urllib3.BaseHTTPResponse]) -> bool:
    """Such an outcome does not show that the request on the other connection had no effect."""
    return bool(future.exception()) or future.result().status == HTTPStatus.TOO_MANY_REQUESTS


def _close_response(future: Future[urllib3.BaseHTTPResponse]) -> None:
    if future.exception() is None:
        future.result().close()


def _has_framing(response: urllib3.BaseHTTPResponse) -> bool:
    """``http.client`` takes a connection closed within the headers for an empty response."""
    return (
        response.status == HTTPStatus.NO_CONTENT
        or response.chunked
        or response.headers.get("Content-Length", "").isdigit()
    )


def _create_user_header() -> dict[str, str]:
    try:
        return {"Deltaspan-User": re.sub("[^!-~]", "_", getpass.getuser())}
    except (KeyError, OSError):  # A container's uid may have no name.
        return {}


def _pin_certificate(certificate: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=certificate)
    except (ssl.SSLError, ValueError) as error:
        raise InvalidInputError(
            '"certificate" of the client configuration is not a PEM certificate'
        ) from error
    return context
