"""The content of ``client.json``."""

import os
from pathlib import Path
from typing import Self

from pydantic import Field, ValidationError

from deltaspan.errors import InvalidInputError
from deltaspan.models import Model


class ClientConfig(Model):
    """With ``certificate`` (PEM), connections use TLS and trust only that certificate."""

    addresses: list[str] = Field(min_length=1)
    token: str = Field(repr=False)
    certificate: str | None = Field(default=None, repr=False)

    @classmethod
    def read_file(cls, path: str | os.PathLike[str] | None = None) -> Self:
        """Read a file, or a directory's: ``path``, ``$DELTASPAN_CONFIG`` or ``~/.deltaspan``."""
        path = Path(path or os.environ.get("DELTASPAN_CONFIG") or "~/.deltaspan").expanduser()
        if path.is_dir():
            path /= "client.json"
        try:
            return cls.model_validate_json(path.read_text("utf-8-sig"))
        except OSError as error:
            raise InvalidInputError(
                f"cannot read the client configuration {path}: {error.strerror}; pass the path of"
                " the cluster's client.json, or set DELTASPAN_CONFIG"
            ) from error
        except (ValidationError, UnicodeDecodeError):
            # The cause would quote the token.
            raise InvalidInputError(
                f'{path} must be a JSON object with "addresses" and "token"'
            ) from None
