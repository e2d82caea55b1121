"""Matters, walls, users, and tokens for one's own agents."""

from collections.abc import Iterator, Mapping
from typing import Any

from . import replies
from .decoding import decode
from .transport import Json, Transport


class Firm:
    """A client's `firm`. A member is an author, `group:NAME`, or `group:*` for all people."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def _write(self, *path: str, **body: Any) -> Json:
        # On a peer that is cut off, a wall would stop nobody elsewhere.
        self._transport.leave_cut_off_peer()
        return self._transport.write(path, **body)

    def create_matter(
        self,
        name: str,
        *,
        client: str | None = None,
        members: Mapping[str, replies.Role] | None = None,
        key: str | None = None,
    ) -> replies.MatterSaved:
        """The caller owns it. The same `key` gives the same matter."""
        reply = self._write("matters", name=name, client=client, members=dict(members or {}), key=key)
        return decode(replies.MatterSaved, reply)

    def matters(self, words: str | None = None) -> Iterator[replies.MatterSummary]:
        """The caller's matters whose name and client hold these words, the newest first."""
        return (decode(replies.MatterSummary, it) for it in self._transport.pages(["matters"], "matters", q=words))

    def matter(self, matter: str) -> replies.Matter:
        return decode(replies.Matter, self._transport.get(["matters", matter]))

    def set_members(self, matter: str, members: Mapping[str, replies.Role | None]) -> replies.MatterSaved:
        """`None` removes a member. Those who are not named stay as they are."""
        return decode(replies.MatterSaved, self._write("matters", matter, "members", members=dict(members)))

    def wall(self, matter: str, author: str, *, walled: bool = True, reason: str = "") -> replies.Recorded:
        """Walls an author off from a matter, or with `walled=False` lifts that. It needs an admin's token."""
        reply = self._write("matters", matter, "walls", author=author, walled=walled, reason=reason)
        return decode(replies.Recorded, reply)

    def users(self, part: str | None = None) -> Iterator[replies.User]:
        """Those who have signed in, and whose name holds this."""
        return (decode(replies.User, user) for user in self._transport.pages(["users"], "users", q=part))

    def disable(self, name: str, disabled: bool = True) -> replies.Recorded:
        """Stops every token of a name or for it, or with `False` lifts that. It needs an admin's token."""
        return decode(replies.Recorded, self._write("users", name, "disable", disabled=disabled))

    def release(self, name: str) -> replies.Recorded:
        """Lets another account at the provider sign in under a name. It needs an admin's token."""
        return decode(replies.Recorded, self._write("users", name, "release"))

    def create_token(self, name: str, *, hours: float | None = None, matter: str | None = None) -> replies.TokenCreated:
        """A token for an agent that works for the caller. It lasts 24 hours by default."""
        return decode(replies.TokenCreated, self._write("tokens", name=name, hours=hours, matter=matter))

    def tokens(self) -> list[replies.AgentToken]:
        """Those of the caller's agents that still work."""
        return decode(replies.TokenList, self._transport.get(["tokens"])).tokens

    def revoke(self, token: str) -> replies.Revoked:
        """Takes the token or its ID."""
        self._transport.leave_cut_off_peer()
        return decode(replies.Revoked, self._transport.post(["tokens", "revoke"], token=token))
