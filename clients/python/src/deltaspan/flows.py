"""The flows of a table of demands, which one node computes and streams."""

from __future__ import annotations

import os
import tempfile
from collections.abc import Callable, Generator, Mapping
from pathlib import Path
from typing import IO, Any, TypeAlias, TypeVar
from urllib.parse import quote, urlencode

import pandas as pd

from deltaspan.connector import Request
from deltaspan.errors import InvalidInputError
from deltaspan.inputs import ArrowStream
from deltaspan.outputs import write_fully
from deltaspan.parts import PartFiles
from deltaspan.rows import Rows
from deltaspan.session import Session
from deltaspan.tables import is_table, write_parquet

T = TypeVar("T")

Demands: TypeAlias = "str | os.PathLike[str] | pd.DataFrame | ArrowStream"


def _read_demands(demands: Demands) -> tuple[str, bytes]:
    """Return the name of the table in errors, and its file."""
    if isinstance(demands, str | os.PathLike):
        return os.fspath(demands), Path(demands).read_bytes()
    if not is_table(demands):
        raise InvalidInputError(f"demands must be a path or a table, not {type(demands).__name__}")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "demands.parquet"
        write_parquet("demands", demands, path, PartFiles(False, False))
        return "demands", path.read_bytes()


class FlowRows(Rows):
    """``options`` are the query parameters of the request."""

    def __init__(
        self, session: Session, path: str, demands: Demands, options: Mapping[str, Any]
    ) -> None:
        file_name, self._content = _read_demands(demands)
        super().__init__(session, path, {**options, "file_name": file_name})

    def _can_export_on_server(self) -> bool:
        return False

    def _fetch_pieces(
        self, export: Mapping[str, Any], decode_piece: Callable[[bytes], T]
    ) -> Generator[T, None, None]:
        yield decode_piece(b"".join(self._stream_table(export)))

    def _write_stream(self, export: Mapping[str, Any], file: IO[bytes]) -> None:
        for block in self._stream_table(export):
            write_fully(file, block)

    def _stream_table(self, export: Mapping[str, Any]) -> Generator[bytes, None, None]:
        fields = {
            name: "true" if value is True else value
            for name, value in export.items()
            if value is not None and value is not False
        }
        path = f"{self._path}/flows?{urlencode(fields, quote_via=quote)}"
        headers = {"Content-Type": "application/octet-stream"}
        with self._session.create_bar("flows", 100, unit="%") as bar:

            def update_bar(fraction: float) -> None:
                bar.update(int(100 * fraction) - bar.n)

            request = Request(
                "POST", path, self._content, headers, streamed=True, on_progress=update_bar
            )
            yield from self._session.transport.stream_response(request)
