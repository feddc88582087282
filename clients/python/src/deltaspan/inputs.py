"""Turns the ``data`` argument of a load into files that can be read in parallel and repeatedly."""

from __future__ import annotations

import hashlib
import os
import shutil
import stat
import struct
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Protocol, TypeAlias

from deltaspan.errors import InvalidInputError
from deltaspan.parallel import map_in_order
from deltaspan.parts import PartFiles, parse_path, require_unchanged
from deltaspan.tables import is_table, write_parquet

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow.dataset as ds

_DIGEST_BLOCK_BYTES = 1 << 20
_DIGEST_THREAD_COUNT = 8


class ArrowStream(Protocol):
    """A table of pyarrow, Polars, DuckDB or another library with the Arrow stream interface."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


class Graph(Protocol):
    """A NetworkX graph."""

    def is_multigraph(self) -> bool: ...


Input: TypeAlias = (
    "str | os.PathLike[str] | IO[bytes] | pd.DataFrame | ArrowStream | ds.Dataset | Graph"
)


@dataclass(frozen=True)
class InputFile:
    """``name`` appears in the nodes' error messages."""

    name: str
    path: Path
    status: os.stat_result
    is_piped: bool = False
    causes_by_unusable_column: Mapping[str, str] = field(default_factory=dict)
    change: str | None = None

    def read_range(self, start: int, size: int) -> bytes:
        with self.path.open("rb") as file:
            file.seek(start)
            content = file.read(size)
            require_unchanged(self.name, self.status, os.fstat(file.fileno()))
        return content


def list_inputs(data: Input | Iterable[Input]) -> list[Any]:
    is_single = isinstance(data, str | bytes) or hasattr(data, "read") or is_table(data)
    return [data] if is_single or not isinstance(data, Iterable) else list(data)


def prepare_files(
    items: Sequence[Any], parts: PartFiles, temporary_directory: Path, label: str | None = None
) -> list[InputFile]:
    """Expand directories, and write tables, streams and pipes into ``temporary_directory``."""
    paths = [parse_path(item) for item in items if isinstance(item, str | os.PathLike)]
    parts.validate_named_files([path for path in paths if path.is_file()])
    files: list[InputFile] = []
    stored: list[Path] = []
    for index, item in enumerate(items):
        if isinstance(item, str | os.PathLike):
            found = _prepare_path(parse_path(item), parts, temporary_directory)
            files += found
            stored += [file.path for file in found if not file.is_piped]
        elif is_table(item):
            name = (label or type(item).__name__) + (f" {index}" if len(items) > 1 else "")
            path = temporary_directory / f"{label}-{index}.parquet"
            causes = write_parquet(name, item, path, parts)
            # The nodes check the partition keys in a file's name against its columns.
            name = parts.take_partitions() + name
            files.append(InputFile(name, path, path.stat(), causes_by_unusable_column=causes))
        # The read method of pyarrow's ParquetDataset and ParquetFile returns a table.
        elif hasattr(item, "read") and not hasattr(item, "schema"):
            files.append(
                _copy_stream(str(getattr(item, "name", "stream")), item, temporary_directory)
            )
        else:
            raise InvalidInputError(
                "data must be a path, a binary file, a DataFrame, an Arrow table or dataset, a"
                f" NetworkX graph or a list of those, not {type(item).__name__}"
            )
    parts.validate_union(stored)
    return files


def require_unchanged_files(files: Sequence[InputFile], parts: PartFiles) -> None:
    """A part that changed after it was read shows that the others may be of either version."""
    parts.require_same_listings()
    for file in files:
        require_unchanged(file.name, file.status, file.path.stat())


def compute_digest(files: Sequence[InputFile]) -> str:
    """Return the ``content_digest`` of the HTTP API."""

    def digest_block(block: tuple[int, int]) -> tuple[int, ...]:
        content = files[block[0]].read_range(block[1] * _DIGEST_BLOCK_BYTES, _DIGEST_BLOCK_BYTES)
        return struct.unpack(">4Q", hashlib.sha256(struct.pack(">2Q", *block) + content).digest())

    blocks = (
        (file_index, start // _DIGEST_BLOCK_BYTES)
        for file_index, file in enumerate(files)
        for start in range(0, file.status.st_size, _DIGEST_BLOCK_BYTES)
    )
    sums = [0] * 4
    for words in map_in_order(digest_block, blocks, _DIGEST_THREAD_COUNT, 2 * _DIGEST_THREAD_COUNT):
        sums = [(total + word) % 2**64 for total, word in zip(sums, words, strict=True)]
    return struct.pack(">4Q", *sums).hex()


def _prepare_path(path: Path, parts: PartFiles, temporary_directory: Path) -> list[InputFile]:
    status = path.stat()
    if stat.S_ISREG(status.st_mode):
        return [InputFile(str(path), path, status)]
    if stat.S_ISDIR(status.st_mode):
        return [InputFile(str(part), part, part.stat()) for part in parts.list_parts(path)]
    with path.open("rb") as pipe:
        return [_copy_stream(str(path), pipe, temporary_directory)]


def _copy_stream(name: str, stream: IO[bytes], temporary_directory: Path) -> InputFile:
    if isinstance(stream.read(0), str):
        raise InvalidInputError(f"{name} is open in text mode; open it with mode 'rb'")
    is_seekable = hasattr(stream, "seekable") and stream.seekable()
    status = _stat_stream(stream)
    with tempfile.NamedTemporaryFile(dir=temporary_directory, delete=False) as copy:
        shutil.copyfileobj(stream, copy)
    if status is not None and stat.S_ISREG(status.st_mode):
        require_unchanged(name, status, os.fstat(stream.fileno()))
    path = Path(copy.name)
    return InputFile(name, path, path.stat(), is_piped=not is_seekable)


def _stat_stream(stream: IO[bytes]) -> os.stat_result | None:
    try:
        return os.fstat(stream.fileno())
    except (AttributeError, OSError):
        return None
