"""Users' tokens and their roles."""

import json
import uuid
from datetime import datetime, timedelta
from typing import Literal

from pydantic import Field

from deltaspan.connector import Request
from deltaspan.errors import NotFoundError
from deltaspan.models import Model, Priority
from deltaspan.transport import Transport, create_post, format_path
from deltaspan.values import parse_duration

Role = Literal["monitor", "reader", "analyst", "admin"]


class Identity(Model):
    user: str
    role: Role
    max_priority: Priority


class Token(Model):
    """The secret ``token`` is present only in the result of ``create_token``."""

    name: str
    token_id: str
    role: Role
    max_priority: Priority
    created_at: datetime
    expires_at: datetime | None = None
    max_storage_bytes: int | None = None
    token: str | None = Field(default=None, repr=False)


class DashboardToken(Model):
    token: str = Field(repr=False)
    expires_at: datetime


class Usage(Model):
    """What one user stores, per copy. ``reserved_bytes`` is the estimate for unfinished jobs."""

    user: str
    snapshot_count: int
    result_count: int
    stored_bytes: int
    reserved_bytes: int
    max_storage_bytes: int | None = None


class AuditEvent(Model):
    """A change, an export or a refusal. ``outcome`` is ``"OK"`` or an error code."""

    time: datetime
    user: str | None = None
    root_token: bool = False
    action: str
    request: str
    outcome: str
    detail: str


def _count_seconds(parameter: str, duration: timedelta | str | None) -> int | None:
    return None if duration is None else int(parse_duration(parameter, duration).total_seconds())


class TokenMethods:
    """The part of :class:`Client` that manages tokens."""

    _transport: Transport

    def get_identity(self) -> Identity:
        """Return the user and the role of this client's token."""
        return Identity.model_validate_json(self._transport.fetch_path("/v1/identity"))

    def create_token(
        self,
        name: str,
        *,
        role: Role = "analyst",
        max_priority: Priority | None = None,
        inherit: bool = False,
        max_storage_bytes: int | None = None,
        expires_after: timedelta | str | None = None,
    ) -> Token:
        """Create a user's token. With ``inherit``, it owns the data of its revoked namesakes."""
        body = {
            "name": name,
            "role": role,
            "max_priority": max_priority,
            "inherit": inherit,
            "max_storage_bytes": max_storage_bytes,
            "lifetime_seconds": _count_seconds("expires_after", expires_after),
        }
        request = create_post("/v1/tokens", body, str(uuid.uuid4()))
        return Token.model_validate_json(self._transport.send_request(request))

    def list_tokens(self) -> list[Token]:
        return list(map(Token.model_validate, json.loads(self._transport.fetch_path("/v1/tokens"))))

    def list_usage(self) -> list[Usage]:
        return list(map(Usage.model_validate, json.loads(self._transport.fetch_path("/v1/usage"))))

    def list_audit_events(
        self, *, since: timedelta | str | None = None, user: str | None = None, limit: int = 1000
    ) -> list[AuditEvent]:
        """Return the latest ``limit`` events, the oldest first."""
        seconds = _count_seconds("since", since)
        path = format_path("audit-events", since_seconds=seconds, user=user, limit=limit)
        return list(map(AuditEvent.model_validate, json.loads(self._transport.fetch_path(path))))

    def revoke_token(self, name: str) -> None:
        """Revoke the token that has ``name`` now, and never a later one."""
        token = next((token for token in self.list_tokens() if token.name == name), None)
        if token is None:
            raise NotFoundError(f"token {name} does not exist")
        path = format_path("tokens", name, token_id=token.token_id)
        self._transport.send_request(Request("DELETE", path))

    def create_dashboard_token(self, *, lifetime_seconds: int | None = None) -> DashboardToken:
        """Create a read-only token of this client's user, which by default lasts an hour."""
        request = create_post("/v1/dashboard-tokens", {"lifetime_seconds": lifetime_seconds})
        return DashboardToken.model_validate_json(self._transport.send_request(request))
