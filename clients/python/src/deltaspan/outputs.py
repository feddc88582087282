"""Selects the format of an output file, and writes it without losing an existing one."""

from __future__ import annotations

import errno
import io
import os
import re
import stat
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Literal, TypeAlias

from deltaspan.errors import InvalidInputError

FileFormat: TypeAlias = Literal["csv", "parquet", "geojson"]

_FORMAT_BY_SUFFIX: dict[str, FileFormat] = {
    ".csv": "csv",
    ".parquet": "parquet",
    ".pq": "parquet",
    ".geojson": "geojson",
}
_EXTENSION = re.compile(r"\.\d*[a-z][a-z\d]*")
_UNSUPPORTED_NAME = re.compile(r"(?i).*\.(gz|zst|xz|bz2|zip|xlsx?|json)")
_DESCRIPTOR_PATH = re.compile(r"/(?:dev|proc/(\d+)(?:/task/\d+)?)/fd/(\d+)")
_MAX_LINK_COUNT = 40
_STANDARD_OUTPUT = Path("/dev/fd/1")


def select_format(path: Path, file_format: FileFormat | None) -> FileFormat:
    """A name without an extension, such as ``/dev/stdout`` or ``run-1.5``, gets CSV by default."""
    message = f"path is {path}, but only Parquet and uncompressed CSV can be written"
    if _UNSUPPORTED_NAME.fullmatch(path.name):
        raise InvalidInputError(f"{message}; end the name in .csv or .parquet")
    if file_format:
        return file_format
    suffix = path.suffix.lower()
    if suffix not in _FORMAT_BY_SUFFIX and _EXTENSION.fullmatch(suffix):
        raise InvalidInputError(f"{message}; end the name in .csv or .parquet, or pass file_format")
    return _FORMAT_BY_SUFFIX.get(suffix, "csv")


def write_fully(file: IO[bytes], content: bytes | memoryview) -> None:
    """An unbuffered file may take only a part of ``content``, as after a signal."""
    remaining = content
    while len(remaining) > 0:
        written_size: int | None = file.write(remaining)
        if isinstance(written_size, bool | None) and not isinstance(file, io.RawIOBase):
            return  # Some file-like objects, such as those of paramiko, return no count.
        if not written_size:
            raise BlockingIOError(errno.EAGAIN, "file accepts no more bytes; pass a blocking file")
        remaining = memoryview(remaining)[written_size:]


@contextmanager
def open_output(path: Path) -> Iterator[IO[bytes]]:
    """Replace a regular file atomically. Append to an open descriptor, a device or a pipe."""
    target = _STANDARD_OUTPUT if path == Path("-") else _resolve_links(path)
    descriptor = _DESCRIPTOR_PATH.fullmatch(str(target))
    if descriptor and descriptor[1] in (None, str(os.getpid())):
        for stream in filter(None, (sys.stdout, sys.stderr)):
            stream.flush()
        # A duplicate shares the offset with the other writers of a redirected file.
        with os.fdopen(os.dup(int(descriptor[2])), "wb") as file:
            yield file
    elif descriptor or (target.exists() and not target.is_file()):
        with target.open("ab") as file:
            yield file
    else:
        with _open_replacement(target) as file:
            yield file


def _resolve_links(path: Path) -> Path:
    """Unlike ``Path.resolve``, stops at a descriptor, whose link names the redirected file."""
    for _ in range(_MAX_LINK_COUNT):
        path = path.parent.resolve() / path.name
        if _DESCRIPTOR_PATH.fullmatch(str(path)) or not path.is_symlink():
            return path
        path = path.parent / path.readlink()
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), str(path))


@contextmanager
def _open_replacement(target: Path) -> Iterator[IO[bytes]]:
    previous = target.stat() if target.exists() else None
    partial_path = target.with_name(f".{target.name[:50]}.{uuid.uuid4().hex}.partial")
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | getattr(os, "O_BINARY", 0)
    try:
        with os.fdopen(os.open(partial_path, flags, 0o600 if previous else 0o666), "wb") as file:
            yield file
            file.flush()
            if previous and os.name == "posix":
                _copy_permissions(previous, file.fileno())
            os.fsync(file.fileno())
        partial_path.replace(target)
    finally:
        partial_path.unlink(missing_ok=True)
    _sync_directory(target.parent)


def _sync_directory(directory: Path) -> None:
    # Only a readable directory can be opened for a sync, and none on Windows.
    with suppress(PermissionError):
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _copy_permissions(previous: os.stat_result, descriptor: int) -> None:
    """Another group does not inherit the permissions of one that cannot be kept."""
    mode = previous.st_mode & 0o777
    try:
        os.fchown(descriptor, -1, previous.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG
    # A file system without permissions refuses both calls, and only root can change the owner.
    with suppress(OSError):
        os.fchmod(descriptor, mode)
        os.fchown(descriptor, previous.st_uid, -1)
