"""Users' tokens and their roles."""

import json
import uuid
from datetime import datetime
from typing import Literal

from pydantic import Field

from deltaspan.connector import Request
from deltaspan.errors import NotFoundError
from deltaspan.models import Model, Priority
from deltaspan.transport import Transport, create_post, format_path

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
    token: str | None = Field(default=None, repr=False)


class DashboardToken(Model):
    token: str = Field(repr=False)
    expires_at: datetime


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
    ) -> Token:
        """Create a user's token. With ``inherit``, it owns the data of its revoked namesakes."""
        body = {"name": name, "role": role, "max_priority": max_priority, "inherit": inherit}
        request = create_post("/v1/tokens", body, str(uuid.uuid4()))
        return Token.model_validate_json(self._transport.send_request(request))

    def list_tokens(self) -> list[Token]:
        return list(map(Token.model_validate, json.loads(self._transport.fetch_path("/v1/tokens"))))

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
