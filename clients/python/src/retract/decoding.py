"""Turns a peer's JSON into the classes of `replies`."""

from dataclasses import fields, is_dataclass
from types import UnionType
from typing import Any, TypeVar, cast, get_args, get_origin

T = TypeVar("T")


def decode(kind: type[T], json: Any) -> T:
    """Ignores fields that are newer than this client. A peer may leave out an empty list, a null or a false flag."""
    return cast(T, _decode(kind, json))


def _decode(kind: Any, json: Any) -> Any:
    if get_origin(kind) is list:
        return [_decode(get_args(kind)[0], item) for item in json or []]
    if isinstance(kind, UnionType):
        return None if json is None else _decode(get_args(kind)[0], json)
    if isinstance(kind, type) and is_dataclass(kind):
        # A field such as `from` is called `from_` here.
        return kind(**{it.name: _decode(it.type, json.get(it.name.removesuffix("_"))) for it in fields(kind)})
    return bool(json) if kind is bool else json
