"""Single request attempts to single nodes.

A paused process still accepts connections, and no fixed timeout separates it from a node that is
decoding a large cell. So a blocking call runs on its own thread while the caller probes the node's
health endpoint, and the call is abandoned when a probe fails.
"""

import getpass
import math
import os
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, wait
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, TypeVar

import urllib3
from urllib3.exceptions import HTTPError, ProtocolError

from deltaspan.config import ClientConfig
from deltaspan.errors import InvalidInputError

MAX_CONNECTION_COUNT = 32
_MAX_NODE_COUNT = 128
_PROBE_INTERVAL_SECONDS = 1
_CONTROL_TIMEOUT_SECONDS = 30
_DATA_TIMEOUT_SECONDS = 600
_MIN_TIMEOUT_SECONDS = 0.001
_DATA_READ_PATH = re.compile(r"/v1/jobs/[^/]+/(distance|path)\?")
_ACTION_PATH = re.compile(r"/v1/jobs/[^/]+/(cancel|server-export)\b")

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    """``deadline`` is the ``time.monotonic`` at which all attempts end."""

    method: str
    path: str
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    streamed: bool = False
    deadline: float = math.inf

    @property
    def changes_catalog(self) -> bool:
        return self.method == "DELETE" or "Idempotency-Key" in self.headers

    @property
    def has_side_effect(self) -> bool:
        return self.changes_catalog or bool(_ACTION_PATH.match(self.path))

    @property
    def socket_timeout(self) -> float:
        """The longest silence of a live node, which is long only if it may read graph data."""
        is_control = self.changes_catalog or not (self.body or _DATA_READ_PATH.match(self.path))
        timeout = _CONTROL_TIMEOUT_SECONDS if is_control else _DATA_TIMEOUT_SECONDS
        return max(_MIN_TIMEOUT_SECONDS, min(timeout, self.deadline - time.monotonic()))


class NodeConnector:
    def __init__(self, config: ClientConfig) -> None:
        # The HTTP library's own refusal would quote the token.
        if not re.fullmatch("[ -~\xa0-\xff]*", config.token):
            raise InvalidInputError(
                '"token" of the client configuration has a line break or another character that an'
                " HTTP header cannot hold"
            )
        self._headers = {"Authorization": f"Bearer {config.token}", **_create_user_header()}
        self._scheme = "http" if config.certificate is None else "https"
        self._pool_options: dict[str, Any] = {"maxsize": MAX_CONNECTION_COUNT}
        if config.certificate is not None:
            # All nodes share one certificate, which names the cluster instead of a host.
            self._pool_options["ssl_context"] = _pin_certificate(config.certificate)
            self._pool_options["server_hostname"] = "deltaspan"
        self._pools_by_pid: dict[int, urllib3.PoolManager] = {}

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
        """Return the response of any status. A network failure raises ``HTTPError``."""
        return self.run_with_probes(
            address, lambda: self._send(address, request, request.socket_timeout), probe_timeout
        )

    def run_with_probes(self, address: str, function: Callable[[], T], probe_timeout: float) -> T:
        """Return ``function()``, unless the node at ``address`` stops responding first."""
        future: Future[T] = Future()

        def run_function() -> None:
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)

        threading.Thread(target=run_function, name="deltaspan-request", daemon=True).start()
        while not wait([future], _PROBE_INTERVAL_SECONDS).done:
            try:
                self._send(address, Request("GET", "/v1/health"), probe_timeout)
            except HTTPError:
                if not future.done():
                    raise
        return future.result()

    def _send(self, address: str, request: Request, timeout: float) -> urllib3.BaseHTTPResponse:
        response = self._get_pools().urlopen(
            request.method,
            f"{self._scheme}://{address}{request.path}",
            body=request.body,
            headers={**self._headers, **request.headers},
            timeout=timeout,
            retries=False,
            redirect=False,
            preload_content=not request.streamed,
        )
        if not _has_framing(response):
            response.close()
            raise ProtocolError("the response has no Content-Length, so it may have been cut off")
        return response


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
