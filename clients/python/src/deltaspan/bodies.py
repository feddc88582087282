"""Reads the content of a response, which a slow or streamed one has between lines of events."""

import io
from collections.abc import Callable

from pydantic import ValidationError
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError, ProtocolError

from deltaspan.models import ErrorResponse, Model

EVENTS_TYPE = "application/vnd.deltaspan.events"
_READ_SIZE_BYTES = 64 << 10


class ErrorEventError(Exception):
    """A node's error after its response has begun."""

    def __init__(self, error: ErrorResponse, is_heap_exhausted: bool) -> None:
        super().__init__(error.message)
        self.error = error
        self.is_heap_exhausted = is_heap_exhausted


class _Event(Model):
    progress: float | None = None
    note: str | None = None
    error: ErrorResponse | None = None
    heap_exhausted: bool = False
    content_bytes: int = 0
    last: bool = False


class ResponseBody:
    """One thread at a time reads it. ``on_receive`` may raise an error, which ends the read."""

    def __init__(
        self,
        response: BaseHTTPResponse,
        on_receive: Callable[[], None],
        on_progress: Callable[[float], object] | None,
    ) -> None:
        self.notes: list[str] = []
        self._response = response
        self._on_receive = on_receive
        self._on_progress = on_progress
        # A proxy may add a parameter, such as a charset.
        media_type = response.headers.get("Content-Type", "").partition(";")[0]
        self._has_events = media_type.strip().lower() == EVENTS_TYPE
        self._pending = b""
        self._remaining_size = 0
        self._is_last_part = False

    def read_content(self, size_bytes: float) -> bytes:
        """Return at least ``size_bytes``, or the rest. A failure closes the connection."""
        content = io.BytesIO()
        read_part = self._read_part if self._has_events else self._receive_bytes
        try:
            while content.tell() < size_bytes and (part := read_part()):
                content.write(part)
        except (HTTPError, ErrorEventError):
            self._response.close()
            raise
        return content.getvalue()

    def _receive_bytes(self) -> bytes:
        # read() would wait for a full buffer, which takes longer than a stall on a slow link.
        received = self._response.read1(_READ_SIZE_BYTES)
        if received:
            self._on_receive()
        return received

    def _read_part(self) -> bytes:
        while self._remaining_size == 0:
            if self._is_last_part:
                self._response.drain_conn()
                return b""
            self._handle_event(self._read_event())
        if not self._pending:
            self._extend_pending()
        size = self._remaining_size
        part, self._pending = self._pending[:size], self._pending[size:]
        self._remaining_size -= len(part)
        return part

    def _extend_pending(self) -> None:
        if not (received := self._receive_bytes()):
            raise ProtocolError("the response ended before its last event")
        self._pending += received

    def _read_event(self) -> _Event:
        while b"\n" not in self._pending:
            self._extend_pending()
        line, _, self._pending = self._pending.partition(b"\n")
        try:
            return _Event.model_validate_json(line)
        except ValidationError:
            raise ProtocolError("the response has a malformed event") from None

    def _handle_event(self, event: _Event) -> None:
        if event.error:
            raise ErrorEventError(event.error, event.heap_exhausted)
        if event.note is not None:
            self.notes.append(event.note)
        if event.progress is not None and self._on_progress:
            self._on_progress(event.progress)
        self._remaining_size, self._is_last_part = event.content_bytes, event.last
