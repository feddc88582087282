"""Plans of exports, and the exports that the nodes write."""

import itertools
import json
from collections.abc import Iterator
from datetime import datetime
from typing import Any, Literal

from deltaspan.connector import Request
from deltaspan.errors import NotFoundError
from deltaspan.models import Model
from deltaspan.transport import Transport, format_path


class CellPieces(Model):
    cell: int
    piece_count: int
    http_addresses: list[str]
    vertex_indexes: list[int] | None = None
    batch: int | None = None
    block: dict[str, Any] | None = None


class ExportPlan(Model):
    export: dict[str, Any]
    cells: list[CellPieces]
    piece_size_bytes: int
    notes: list[str]

    def iter_requests(self) -> Iterator[tuple[CellPieces, dict[str, Any]]]:
        """Yield the first cell and the body of the request for each piece or batch, in order."""
        for batch, group in itertools.groupby(self.cells, lambda cell: cell.batch):
            cells = list(group)
            if batch is not None:
                targets = [_describe_targets(cell) for cell in cells]
                yield cells[0], {"export": self.export, "batch": targets}
                continue
            for cell in cells:
                for index in range(cell.piece_count):
                    piece = {"export": self.export, "index": index, "block": cell.block}
                    yield cell, piece | _describe_targets(cell)


def _describe_targets(cell: CellPieces) -> dict[str, Any]:
    return {"cell": cell.cell, "vertex_indexes": cell.vertex_indexes}


class ServerExport(Model):
    """A directory of part files on the nodes' shared file system."""

    state: str
    directory: str
    part_count: int
    finished_part_count: int
    size_bytes: int
    notes: list[str]


class UnfinishedExport(Model):
    """A server-side export that has started and is not complete."""

    name: str
    state: Literal["running", "interrupted"]
    job_id: str
    user: str
    started_at: datetime
    part_count: int
    finished_part_count: int
    size_bytes: int


class ExportMethods:
    """The part of :class:`Client` that manages server-side exports."""

    _transport: Transport

    def list_server_exports(self) -> list[UnfinishedExport]:
        """Return the exports that are running or interrupted, by name."""
        body = self._transport.fetch_path("/v1/server-exports")
        return list(map(UnfinishedExport.model_validate, json.loads(body)))

    def cancel_server_export(self, name: str) -> None:
        """Stop an unfinished export, and delete its parts."""
        exports = json.loads(self._transport.fetch_path("/v1/server-exports"))
        started_at = next((item["started_at"] for item in exports if item["name"] == name), None)
        if started_at is None:
            raise NotFoundError(f"no unfinished export has the name '{name}'")
        path = format_path("server-exports", name, started_at=started_at)
        self._transport.send_request(Request("DELETE", path))
