"""Downloads and exports of a result's rows."""

from __future__ import annotations

import itertools
import os
from collections.abc import Callable, Generator, Mapping
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import IO, Any, TypeVar

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from deltaspan.connector import MAX_CONNECTION_COUNT
from deltaspan.errors import InvalidInputError
from deltaspan.exports import CellPieces, ExportPlan, ServerExport
from deltaspan.outputs import FileFormat, open_output, select_format, write_fully
from deltaspan.parallel import map_in_order
from deltaspan.parts import parse_path
from deltaspan.session import POLL_MILLIS, Session
from deltaspan.transport import create_post, log_notes
from deltaspan.values import convert_to_pandas, move_format_marker

T = TypeVar("T")

_WINDOW_BYTES = 512 << 20


class Rows:
    """Rows of a result or a snapshot. Each method reads them from the cluster again."""

    def __init__(self, session: Session, path: str, filters: Mapping[str, Any]) -> None:
        self._session = session
        self._path = path
        self._filters = filters

    def to_pandas(self) -> pd.DataFrame:
        """Download all rows into a DataFrame whose columns have Arrow types."""
        return convert_to_pandas(self.to_arrow())

    def to_arrow(self) -> pa.Table:
        """Download all rows into an Arrow table."""
        return pa.concat_tables(self.iter_tables())

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        """Stream the rows to DuckDB, Polars or another Arrow library, in bounded memory."""
        tables = self.iter_tables()
        first = next(tables)
        batches = (
            batch for table in itertools.chain([first], tables) for batch in table.to_batches()
        )
        reader = pa.RecordBatchReader.from_batches(first.schema, batches)
        return reader.__arrow_c_stream__(requested_schema)

    def iter_tables(self) -> Generator[pa.Table, None, None]:
        """Yield the rows in order, in bounded memory, as one or more Arrow tables."""

        def decode_piece(content: bytes) -> pa.Table:
            file = pq.ParquetFile(pa.BufferReader(content), page_checksum_verification=True)
            return move_format_marker(file.read(use_threads=False))

        return self._fetch_pieces(self._create_export("parquet"), decode_piece)

    def export_file(
        self,
        path: str | os.PathLike[str],
        *,
        file_format: FileFormat | None = None,
        verbatim_ids: bool = False,
    ) -> Path:
        """Write the same bytes as ``deltaspan export``. ``path`` appears only when it is whole.

        ``"-"`` is standard output. An existing file keeps its permissions. ``file_format`` is
        required if ``path`` has an extension other than those of its formats.
        ``verbatim_ids`` leaves text ids in CSV unescaped even if they look like formulas.
        """
        # Path would turn "./-", the name of a file, into "-".
        path = Path.cwd() / "-" if path == "./-" else parse_path(path)
        file_format = select_format(path, file_format)
        with open_output(path) as file:
            self.write_stream(file, file_format=file_format, verbatim_ids=verbatim_ids)
        return path

    def write_stream(
        self, file: IO[bytes], *, file_format: FileFormat = "csv", verbatim_ids: bool = False
    ) -> None:
        """Write the bytes of :meth:`export_file` to an open binary file."""
        export = self._create_export(file_format, verbatim_ids)
        if file_format == "csv":
            self._write_csv(export, file)
        else:
            self._write_stream(export, file)

    def export_on_server(
        self,
        name: str,
        *,
        file_format: FileFormat = "parquet",
        verbatim_ids: bool = False,
        max_size: int | None = None,
    ) -> ServerExport:
        """Have all nodes write part files into the directory ``name`` of their export directory.

        An export of more than ``max_size`` bytes, by default 256 GiB, is refused before it starts.
        """
        if not self._can_export_on_server():
            raise InvalidInputError("only the result of a job can be exported on the server")
        path = f"{self._path}/server-export?wait_millis={POLL_MILLIS}"
        selection = self._create_export(file_format, verbatim_ids)
        fields = {"name": name, "export": selection, "max_size_bytes": max_size}
        with self._session.create_bar("export", None, unit="part") as bar:
            for poll_count in itertools.count():
                request = create_post(path, {**fields, "start": poll_count == 0})
                request = replace(request, on_progress=lambda _: bar.update(0))
                body = self._session.transport.send_request(request)
                export = ServerExport.model_validate_json(body)
                if poll_count == 0:
                    log_notes(export.notes)
                bar.total = export.part_count
                bar.update(export.finished_part_count - bar.n)
                if export.state == "complete":
                    break
        return export

    def _can_export_on_server(self) -> bool:
        return self._path.startswith("/v1/jobs/")

    def _fetch_plan(self, export: Mapping[str, Any]) -> ExportPlan:
        request = create_post(f"{self._path}/export-plan", export)
        with self._session.create_bar("plan", None, bar_format="{desc}: {elapsed}") as bar:
            request = replace(request, on_progress=lambda _: bar.update(0))
            plan = ExportPlan.model_validate_json(self._session.transport.send_request(request))
        log_notes(plan.notes)
        return plan

    def _fetch_pieces(
        self, export: Mapping[str, Any], decode_piece: Callable[[bytes], T]
    ) -> Generator[T, None, None]:
        """Fetch and decode the pieces in parallel, each from a node that stores its cell."""
        transport = self._session.transport
        plan = self._fetch_plan(export)

        def fetch_piece(piece: tuple[CellPieces, dict[str, Any]]) -> T:
            cell, body = piece
            request = create_post(f"{self._path}/export-piece", body)
            rotation = cell.cell + body.get("index", 0)
            return decode_piece(transport.send_request(request, cell.http_addresses, rotation))

        pieces = plan.iter_requests()
        piece_count = sum(1 for _ in plan.iter_requests())
        window_size = _WINDOW_BYTES // max(1, plan.piece_size_bytes)
        window_size = max(2, min(MAX_CONNECTION_COUNT, window_size))
        with self._session.create_bar("download", piece_count, unit="piece") as bar:
            for decoded in map_in_order(fetch_piece, pieces, window_size, window_size):
                bar.update()
                yield decoded

    def _write_csv(self, export: Mapping[str, Any], file: IO[bytes]) -> None:
        with closing(self._fetch_pieces(export, bytes)) as pieces:
            for index, content in enumerate(pieces):
                header_size = 0 if index == 0 else content.index(b"\n") + 1
                write_fully(file, memoryview(content)[header_size:])

    def _write_stream(self, export: Mapping[str, Any], file: IO[bytes]) -> None:
        """Joining Parquet pieces means rewriting their footers, which is left to one node."""
        request = create_post(f"{self._path}/export", export, streamed=True)
        with self._session.create_bar("export", None, unit="B", unit_scale=True) as bar:
            request = replace(request, on_progress=lambda _: bar.update(0))
            with closing(self._session.transport.stream_response(request)) as blocks:
                for block in blocks:
                    write_fully(file, block)
                    bar.update(len(block))

    def _create_export(self, file_format: FileFormat, verbatim_ids: bool = False) -> dict[str, Any]:
        export = {**self._filters, "format": file_format, "verbatim_ids": verbatim_ids}
        return export | {"geometry": True} if file_format == "geojson" else export
