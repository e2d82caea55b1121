"""How a call fails."""

from typing import Any

from .decoding import decode
from .replies import Excerpt, NamedVersion, Signed


class RetractError(Exception):
    uncertain = False
    """A write may have taken effect all the same, because the answer to an attempt was lost."""


class Refused(RetractError):
    """A peer said no. `code` is the API's, such as `no_match`, `ambiguous` or `run_reverted`."""

    def __init__(self, error: dict[str, Any]) -> None:
        super().__init__(error.get("message"))
        self.code: str = error.get("code", "internal")
        self.edit: int | None = error.get("edit")
        """Which of the request's edits failed."""
        self.candidates = decode(list[NamedVersion], error.get("candidates"))
        """For `unknown_base`, the versions that the file may have been made from."""
        self.passages = decode(list[Excerpt], error.get("passages"))
        """The candidates for an ambiguous quote, or the nearest passages to a missing one."""
        self.selected: list[str] = error.get("selected", [])
        """For an ambiguous revert by clause, the IDs of the run's passages in that clause."""
        self.related: list[str] = error.get("related", [])
        """The IDs of its passages elsewhere that may be the other half of a moved line."""
        self.version: str | None = error.get("version")
        """The version that `passages` are from."""
        self.unreachable: list[str] = error.get("unreachable", [])
        """The holders that the peer has not heard. One may have taken an earlier call with this key."""
        self.reverted_by = decode(Signed, error["reverted_by"]) if error.get("reverted_by") else None


class ClusterBehind(Refused):
    """No replica in reach has a write that this handle saw saved, as after a restore from an older backup."""

    def __init__(self, cause: Refused, written: str) -> None:
        message = (
            f"the cluster is behind this handle, whose write {written} was saved: {cause}. If it was restored from "
            "an older backup, open the document again with `client.document(id)` and write again what is missing"
        )
        super().__init__({"code": cause.code, "message": message})
        self.written = written
        """The version that the handle's latest saved write made."""


class Unreachable(RetractError):
    """No peer could serve the call in time."""


class Overloaded(Unreachable):
    """The peer has asked for a wait each time, until the client's patience ran out."""

    def __init__(self, message: str, retry_after: float) -> None:
        super().__init__(message)
        self.retry_after = retry_after
        """The seconds that it last asked for."""


class Incomplete(Unreachable):
    """A list has ended, but may lack documents that only the `unreachable` peers hold."""

    def __init__(self, unreachable: list[str]) -> None:
        super().__init__(f"the list may be short, since these peers did not answer: {', '.join(unreachable)}")
        self.unreachable = unreachable


class Unsaved(RetractError):
    """The write is on one machine only. It stays there, and spreads when that machine reaches another."""

    def __init__(self, reply: dict[str, Any]) -> None:
        super().__init__("the write is on one machine only, and will spread when that reaches another")
        self.reply = reply
