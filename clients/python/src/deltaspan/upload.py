"""Cuts input files into chunks, and spreads them evenly over the nodes."""

import json
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from threading import Thread
from typing import Any

from deltaspan.connector import Request
from deltaspan.errors import DeltaspanError, UnavailableError
from deltaspan.inputs import InputFile
from deltaspan.parallel import ThreadPool
from deltaspan.session import Session
from deltaspan.transport import format_path

_MIN_CHUNK_BYTES = 1 << 20
_MAX_CHUNK_BYTES = 16 << 20
_CHUNKS_PER_NODE = 8
_CONNECTION_COUNT = 16
# Concurrent chunks share the link, and each has a time limit. So the first ones measure the link.
_INITIAL_WINDOW_BYTES = 1 << 20
# More connections on a slow link overflow its queue, and starve each other and the probes.
_MIN_CONNECTION_BYTES_PER_SECOND = 128 << 10
_TARGET_CHUNK_SECONDS = 60
_INTERRUPT_TIMEOUT_SECONDS = 10


@contextmanager
def upload_files(
    session: Session, files: Sequence[InputFile], addresses: Sequence[str]
) -> Iterator[list[dict[str, Any]]]:
    """Yield the ``files`` of a load request. Their chunks are released if the load fails."""
    # Otherwise earlier failures could divert every chunk to a node that the load leaves out.
    session.transport.forget_failures()
    total_bytes = sum(file.status.st_size for file in files)
    even_share = total_bytes // (_CHUNKS_PER_NODE * max(1, len(addresses))) + 1
    chunk_bytes = max(_MIN_CHUNK_BYTES, min(_MAX_CHUNK_BYTES, even_share & -_MIN_CHUNK_BYTES))
    ranges = [
        (file_index, start)
        for file_index, file in enumerate(files)
        for start in range(0, file.status.st_size, chunk_bytes)
    ]
    # Bounds the mean size of the largest chunks, of which none is larger than its file.
    largest_bytes = sum(sorted(file.status.st_size for file in files)[-_CONNECTION_COUNT:])
    connection_bytes = max(1, min(chunk_bytes, largest_bytes // _CONNECTION_COUNT))
    initial_count = max(1, min(_CONNECTION_COUNT, _INITIAL_WINDOW_BYTES // connection_bytes))
    pool = ThreadPool(initial_count)

    def upload_chunk(chunk_index: int) -> dict[str, Any]:
        file_index, start = ranges[chunk_index]
        request = Request(
            "POST",
            "/v1/uploads",
            files[file_index].read_range(start, chunk_bytes),
            {"Content-Type": "application/octet-stream"},
        )
        start_time = time.monotonic()
        chunk: dict[str, Any] = json.loads(
            session.transport.send_request(request, addresses, chunk_index)
        )
        rate = initial_count * chunk["size_bytes"] / max(0.001, time.monotonic() - start_time)
        count = min(
            rate * _TARGET_CHUNK_SECONDS / connection_bytes, rate / _MIN_CONNECTION_BYTES_PER_SECOND
        )
        pool.raise_thread_limit(min(_CONNECTION_COUNT, int(count)))
        return chunk

    entries: list[dict[str, Any]] = [
        {"name": file.name, "chunks": [], "piped": file.is_piped, "change": file.change}
        for file in files
    ]
    uploads = [pool.submit_task(upload_chunk, index) for index in range(len(ranges))]
    try:
        with session.create_bar("upload", total_bytes, unit="B", unit_scale=True) as bar:
            for (file_index, _), upload in zip(ranges, uploads, strict=True):
                entries[file_index]["chunks"].append(upload.result())
                bar.update(upload.result()["size_bytes"])
        yield entries
    except DeltaspanError as error:
        # After UnavailableError, the submission may still be accepted.
        if not isinstance(error, UnavailableError):
            pool.cancel_queued_tasks()
            _release_chunks(session, uploads)
        raise
    except BaseException:
        # As after KeyboardInterrupt, which an unreachable cluster must not delay for long.
        running = [upload for upload in uploads if not upload.cancel()]
        wait(running, _INTERRUPT_TIMEOUT_SECONDS / 2)
        finished = [upload for upload in running if upload.done()]
        releaser = Thread(target=_release_chunks, args=(session, finished), daemon=True)
        releaser.start()
        releaser.join(_INTERRUPT_TIMEOUT_SECONDS)
        raise
    finally:
        pool.cancel_queued_tasks()


def _release_chunks(session: Session, uploads: Sequence[Future[dict[str, Any]]]) -> None:
    """A chunk that cannot be released expires after hours."""
    with suppress(DeltaspanError):
        for upload in uploads:
            if not upload.cancelled() and upload.exception() is None:
                path = format_path("uploads", upload.result()["chunk_id"])
                session.transport.send_request(Request("DELETE", path))
