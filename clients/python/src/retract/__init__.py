"""Edit Retract documents and take back runs, with safe retries and failover."""

from . import replies
from .client import Client
from .document import Document
from .errors import Refused, RetractError, Unreachable, Unsaved
from .run import Quote, Rewrite, Run, Splice

__all__ = [
    "Client",
    "Document",
    "Quote",
    "Refused",
    "RetractError",
    "Rewrite",
    "Run",
    "Splice",
    "Unreachable",
    "Unsaved",
    "replies",
]
