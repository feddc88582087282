"""Turns the ``data`` argument of a load into files that can be read in parallel and repeatedly."""

from __future__ import annotations

import os
import shutil
import stat
import sys
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Protocol, TypeAlias

from deltaspan.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa

_ROW_GROUP_SIZE = 1 << 18


class ArrowStream(Protocol):
    """A table of pyarrow, Polars, DuckDB or another library with the Arrow stream interface."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Input: TypeAlias = "str | os.PathLike[str] | IO[bytes] | pd.DataFrame | ArrowStream"


@dataclass(frozen=True)
class InputFile:
    """``name`` appears in the nodes' error messages."""

    name: str
    path: Path
    status: os.stat_result

    def read_range(self, start: int, size: int) -> bytes:
        with self.path.open("rb") as file:
            file.seek(start)
            content = file.read(size)
            status = os.fstat(file.fileno())
        if (status.st_size, status.st_mtime_ns) != (self.status.st_size, self.status.st_mtime_ns):
            raise InvalidInputError(f"cannot read {self.name}: the file changed during the load")
        return content


def list_inputs(data: Input | Iterable[Input]) -> list[Any]:
    is_single = (
        isinstance(data, str | bytes)
        or hasattr(data, "read")
        or hasattr(data, "__arrow_c_stream__")
    )
    return [data] if is_single or not isinstance(data, Iterable) else list(data)


def prepare_files(data: Input | Iterable[Input], temporary_directory: Path) -> list[InputFile]:
    """Expand directories, and write tables, streams and pipes into ``temporary_directory``."""
    items = list_inputs(data)
    files: list[InputFile] = []
    for index, item in enumerate(items):
        if isinstance(item, str | os.PathLike):
            files += _prepare_path(Path(item).expanduser(), temporary_directory)
        elif hasattr(item, "__arrow_c_stream__"):
            name = type(item).__name__ + (f" {index}" if len(items) > 1 else "")
            path = temporary_directory / f"{index}.parquet"
            _write_parquet(name, item, path)
            files.append(InputFile(name, path, path.stat()))
        elif hasattr(item, "read"):
            files.append(
                _copy_stream(str(getattr(item, "name", "stream")), item, temporary_directory)
            )
        else:
            raise InvalidInputError(
                "data must be a path, a binary file, a DataFrame, an Arrow table or a list of"
                f" those, not {type(item).__name__}"
            )
    return files


def _prepare_path(path: Path, temporary_directory: Path) -> list[InputFile]:
    status = path.stat()
    if stat.S_ISREG(status.st_mode):
        return [InputFile(str(path), path, status)]
    if not stat.S_ISDIR(status.st_mode):
        with path.open("rb") as pipe:
            return [_copy_stream(str(path), pipe, temporary_directory)]
    parts = [InputFile(str(part), part, part.stat()) for part in _list_parts(path)]
    if not parts:
        raise InvalidInputError(f"directory {path} has no input files")
    return parts


def _list_parts(directory: Path) -> Iterator[Path]:
    if (directory / "_delta_log").exists():
        raise InvalidInputError(
            f"{directory} is a Delta Lake table, whose files include deleted rows; export it first"
        )
    for path in sorted(directory.iterdir()):
        if not path.name.startswith((".", "_")):
            yield from _list_parts(path) if path.is_dir() and not path.is_symlink() else [path]


def _copy_stream(name: str, stream: IO[bytes], temporary_directory: Path) -> InputFile:
    if isinstance(stream.read(0), str):
        raise InvalidInputError(f"{name} is open in text mode; open it with mode 'rb'")
    with tempfile.NamedTemporaryFile(dir=temporary_directory, delete=False) as copy:
        shutil.copyfileobj(stream, copy)
    path = Path(copy.name)
    return InputFile(name, path, path.stat())


def _write_parquet(name: str, table: Any, path: Path) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    reader = _open_batches(name, table)
    with pq.ParquetWriter(
        path, reader.schema, compression="none", use_dictionary=False, write_statistics=False
    ) as writer:
        # A row group per batch would make a stream of small batches slow to load.
        batches: list[pa.RecordBatch] = []
        row_count = 0
        for batch in reader:
            batches.append(batch)
            row_count += batch.num_rows
            if row_count >= _ROW_GROUP_SIZE:
                writer.write_table(pa.Table.from_batches(batches), _ROW_GROUP_SIZE)
                batches, row_count = [], 0
        if row_count > 0:
            writer.write_table(pa.Table.from_batches(batches))


def _open_batches(name: str, table: Any) -> pa.RecordBatchReader:
    import pyarrow as pa

    pandas = sys.modules.get("pandas")
    try:
        if pandas and isinstance(table, pandas.DataFrame):
            has_named_index = any(level is not None for level in table.index.names)
            table = pa.Table.from_pandas(table, preserve_index=has_named_index)
        return pa.RecordBatchReader.from_stream(table)
    except (pa.ArrowException, ValueError, TypeError, OverflowError) as error:
        causes = "; ".join(map(str, error.args))
        raise InvalidInputError(f"cannot convert {name} to Arrow: {causes}") from error
