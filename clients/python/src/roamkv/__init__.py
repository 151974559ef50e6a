"""The asyncio session client of roamkv. Start with connect."""

from .client import Client, connect
from .encoding import Argument
from .errors import (
    CommandError,
    OutcomeUnknownError,
    RoamError,
    SessionEndedError,
    StaleGenerationError,
    TransactionError,
    UnavailableError,
)
from .events import RecordEvent
from .record import QueueEntry, QueuePage, RecordCalls
from .request import RecordCommand
from .session import Session
from .settings import TlsOptions

__all__ = [
    "Argument",
    "Client",
    "CommandError",
    "OutcomeUnknownError",
    "QueueEntry",
    "QueuePage",
    "RecordCalls",
    "RecordCommand",
    "RecordEvent",
    "RoamError",
    "Session",
    "SessionEndedError",
    "StaleGenerationError",
    "TlsOptions",
    "TransactionError",
    "UnavailableError",
    "connect",
]
