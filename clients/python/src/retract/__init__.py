"""Edit Retract documents and take back runs, with safe retries and failover."""

from . import replies
from .client import Client
from .document import Document
from .errors import ClusterBehind, Incomplete, Overloaded, Refused, RetractError, Unreachable, Unsaved
from .run import AddClause, Move, Named, Quote, Relocate, Rewrite, Run, Splice

__all__ = [
    "AddClause",
    "Client",
    "ClusterBehind",
    "Document",
    "Incomplete",
    "Move",
    "Named",
    "Overloaded",
    "Quote",
    "Refused",
    "Relocate",
    "RetractError",
    "Rewrite",
    "Run",
    "Splice",
    "Unreachable",
    "Unsaved",
    "replies",
]
