"""Cuts input files into chunks, and spreads them evenly over the nodes."""

import json
from collections.abc import Sequence
from typing import Any

from deltaspan.connector import Request
from deltaspan.inputs import InputFile
from deltaspan.parallel import map_in_order
from deltaspan.session import Session

_MIN_CHUNK_BYTES = 1 << 20
_MAX_CHUNK_BYTES = 16 << 20
_CHUNKS_PER_NODE = 8
_CONNECTION_COUNT = 16
_WINDOW_SIZE = 1024


def upload_files(
    session: Session, files: Sequence[InputFile], addresses: Sequence[str]
) -> list[dict[str, Any]]:
    """Return the ``files`` of a load request."""
    # Otherwise earlier failures could divert every chunk to a node that the load leaves out.
    session.transport.forget_failures()
    total_bytes = sum(file.status.st_size for file in files)
    even_share = total_bytes // (_CHUNKS_PER_NODE * max(1, len(addresses))) + 1
    chunk_bytes = max(_MIN_CHUNK_BYTES, min(_MAX_CHUNK_BYTES, even_share))
    ranges = [
        (file_index, start)
        for file_index, file in enumerate(files)
        for start in range(0, file.status.st_size, chunk_bytes)
    ]

    def upload_chunk(chunk_index: int) -> tuple[int, dict[str, Any]]:
        file_index, start = ranges[chunk_index]
        request = Request(
            "POST",
            "/v1/uploads",
            files[file_index].read_range(start, chunk_bytes),
            {"Content-Type": "application/octet-stream"},
        )
        body = session.transport.send_request(request, addresses, chunk_index)
        return file_index, json.loads(body)

    entries: list[dict[str, Any]] = [
        {"name": file.name, "chunks": [], "piped": file.is_piped, "change": file.change}
        for file in files
    ]
    uploads = map_in_order(upload_chunk, range(len(ranges)), _CONNECTION_COUNT, _WINDOW_SIZE)
    with session.create_bar("upload", total_bytes, unit="B", unit_scale=True) as bar:
        for file_index, chunk in uploads:
            entries[file_index]["chunks"].append(chunk)
            bar.update(chunk["size_bytes"])
    return entries
