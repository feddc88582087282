"""Lists the part files of a load, and refuses those that may not be exactly one whole table.

The rules and their messages are in ``part_rules.json``, which the command line and the nodes
also read, in their class ``PartFiles``.
"""

import json
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from importlib import resources
from itertools import groupby, islice
from pathlib import Path

from deltaspan.errors import InvalidInputError
from deltaspan.messages import translate_options

_RULES = json.loads(resources.files("deltaspan").joinpath("part_rules.json").read_bytes())
_MAX_LISTED_VALUE_COUNT = 10


def parse_path(name: str | os.PathLike[str]) -> Path:
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]+://|dbfs:/", os.fspath(name)):
        raise _create_error("url", os.fspath(name))
    return Path(name).expanduser()


def require_unchanged(name: str, before: os.stat_result, after: os.stat_result) -> None:
    """A copy can keep the size and the modification time, but not the inode and the ctime."""
    keys = ("st_size", "st_mtime_ns", "st_ctime_ns", "st_ino")
    if any(getattr(before, key) != getattr(after, key) for key in keys):
        raise InvalidInputError(f"cannot read {name}: the file changed during the load")


@dataclass(frozen=True)
class PartFiles:
    allow_uncommitted_files: bool
    all_partitions: bool
    _entries_by_directory: dict[Path, set[str]] = field(default_factory=dict)
    _parts_by_directory: dict[Path, list[Path]] = field(default_factory=dict)
    _partitions: set[str] = field(default_factory=set, init=False)

    def list_parts(self, directory: Path) -> list[Path]:
        files = list(_walk_parts(directory))
        names_by_directory = _group_by_directory(files)
        self._refuse_tables([directory.resolve(), *names_by_directory], "table_format")
        if not self.allow_uncommitted_files:
            self._require_commits(names_by_directory)
        if not files:
            raise _create_error("no_parts", directory)
        sidecars = [file for file in files if re.fullmatch(_RULES["sidecar_file"], file.name)]
        for sidecar in sidecars:
            if len(sidecars) < len(files) and sidecar.stat().st_size > 0:
                raise _create_error("sidecar_file", sidecar)
        self._validate_partitions(directory, files)
        self._parts_by_directory.setdefault(directory, files)
        return files

    def require_same_listings(self) -> None:
        for directory, files in self._parts_by_directory.items():
            if list(_walk_parts(directory)) != files:
                raise InvalidInputError(
                    f"cannot read {directory}: the directory's list of files changed during the"
                    " load"
                )

    def validate_union(self, files: Sequence[Path]) -> None:
        """Check the files of all paths."""
        paths = [Path(os.path.normpath(file.absolute())) for file in files]
        if len(paths) > 1:
            root = Path(os.path.commonpath([path.parent for path in paths]))
            self._validate_partitions(root, paths)

    def record_partitions(self, files: Iterable[Path]) -> None:
        """Remember the ``key=value`` directories of a dataset's files."""
        for file in files:
            self._partitions.update(_list_partitions(file.parent))

    def take_partitions(self) -> str:
        """Return the recorded directories as one path, with the first values of each key."""
        groups = groupby(sorted(self._partitions), lambda name: name.partition("=")[0])
        self._partitions.clear()
        return "".join(
            f"{name}/" for _, names in groups for name in islice(names, _MAX_LISTED_VALUE_COUNT)
        )

    def _validate_partitions(self, directory: Path, files: Sequence[Path]) -> None:
        if self.all_partitions:
            return
        paths = [file.relative_to(directory).as_posix() for file in files]
        for pattern in _RULES["versions"]:
            _require_one_value(directory, paths, pattern)

    def validate_named_files(self, files: Sequence[Path]) -> None:
        """Several files may be the expansion of a directory by a glob pattern."""
        names_by_directory = _group_by_directory(files)
        if len(files) > 1 and not self.allow_uncommitted_files:
            self._refuse_tables(names_by_directory, "named_table_files")
            self._require_commits(names_by_directory)
        for directory, names in names_by_directory.items():
            header = directory / _RULES["header_file"]
            if header.exists() and names[0] != header.name:
                raise _create_error("unnamed_header", header)

    def _refuse_tables(self, directories: Iterable[Path], message_name: str) -> None:
        for root in sorted({root for path in directories for root in (path, *path.parents)}):
            for rule in _RULES["table_formats"]:
                entries = self._list_entries(root / rule["subdirectory"])
                if any(map(re.compile(rule["entry"]).fullmatch, entries)):
                    raise _create_error(message_name, root, rule["name"])

    def _require_commits(self, names_by_directory: dict[Path, list[str]]) -> None:
        """The markers of a partitioned table lie above its ``key=value`` directories."""
        for directory, names in sorted(names_by_directory.items()):
            roots = [directory]
            while "=" in roots[-1].name:
                roots.append(roots[-1].parent)
            for root in roots:
                if _RULES["staging_directory"] in self._list_entries(root):
                    raise _create_error("unfinished_write", root)
            if any(_RULES["commit_marker"] in self._list_entries(root) for root in roots):
                continue
            entries = self._list_entries(directory) & {*names, *(f".{name}.crc" for name in names)}
            if any(re.fullmatch(_RULES["committed_file"], entry) for entry in entries):
                raise _create_error("missing_marker", roots[-1])

    def _list_entries(self, directory: Path) -> set[str]:
        """Return no names for a missing or unreadable directory."""
        if directory not in self._entries_by_directory:
            try:
                self._entries_by_directory[directory] = {path.name for path in directory.iterdir()}
            except OSError:
                self._entries_by_directory[directory] = set()
        return self._entries_by_directory[directory]


def _list_partitions(directory: Path) -> set[str]:
    return {name for name in directory.parts if "=" in name}


def _walk_parts(directory: Path) -> Iterator[Path]:
    for path in sorted(directory.iterdir()):
        if path.name == _RULES["header_file"] or not path.name.startswith((".", "_")):
            yield from _walk_parts(path) if path.is_dir() and not path.is_symlink() else [path]


def _group_by_directory(files: Iterable[Path]) -> dict[Path, list[str]]:
    names_by_directory = defaultdict(list)
    for file in files:
        names_by_directory[file.parent.resolve()].append(file.name)
    return names_by_directory


def _require_one_value(directory: Path, paths: Sequence[str], pattern: str) -> None:
    values_by_key = defaultdict(set)
    for path in paths:
        for match in re.finditer(pattern, path):
            key = f"{path[match.start() : match.start(1)]}*{path[match.end(1) : match.end()]}"
            values_by_key[key].add(match[1])
    for key, values in sorted(values_by_key.items()):
        if len(values) > 1:
            listed = ", ".join(sorted(values)[:_MAX_LISTED_VALUE_COUNT])
            listed += ", ..." if len(values) > _MAX_LISTED_VALUE_COUNT else ""
            raise _create_error("versions", directory, len(values), key, listed)


def _create_error(message_name: str, *arguments: object) -> InvalidInputError:
    return InvalidInputError(translate_options(_RULES["messages"][message_name]).format(*arguments))
