"""Follows one watch from gateway to gateway."""

import asyncio
import random
import time
from collections.abc import AsyncGenerator, Iterator, Mapping
from contextlib import aclosing
from dataclasses import dataclass
from itertools import groupby
from typing import Literal, TypedDict

from ._errors import TidemarkError
from ._messages import check_boolean, check_integer, create_argument_error, encode_data
from ._receive_timeout import ReceiveTimeout
from ._router import Router
from ._types import Data
from .v1 import watch_pb2

ChangeKind = Literal["expire", "delete_range", "delete", "put"]
# The kinds are in the order in which the changes of one timestamp take effect.
_KINDS: tuple[ChangeKind, ...] = ("expire", "delete_range", "delete", "put")
_RETRYABLE_CODES = ("unavailable", "overloaded", "not_closed")
_RETRY_STEP_SECONDS = 0.02
_MAX_RETRY_SECONDS = 0.5


class WatchOptions(TypedDict, total=False):
    """The keys are those with prefix, or those from start up to end. The default is all keys, from now on."""

    prefix: Data
    start: Data
    end: Data
    timestamp: int
    """Deliver the changes above this timestamp."""
    cursor: str | None
    """Continue an earlier watch of the same keys. It overrides timestamp and snapshot."""
    snapshot: bool
    """Deliver the rows at timestamp before the changes."""
    transactions: bool
    """Deliver the changes of each timestamp as one batch, in order, and never repeat one."""


@dataclass(frozen=True, slots=True)
class Change:
    """What happened to key at timestamp. A delete_range removes the keys from key up to end."""

    kind: ChangeKind
    key: bytes
    timestamp: int
    value: bytes | None
    """None unless kind is put."""
    expires_at: int
    """Zero, except for a put with a TTL."""
    end: bytes
    """Empty is the end of the keyspace."""


@dataclass(frozen=True, slots=True)
class WatchBatch:
    changes: list[Change]
    is_snapshot: bool = False
    resolved_timestamp: int = 0
    """Unless zero, all changes at or below it have been delivered, those of this batch included."""
    cursor: str = ""
    """Set with resolved_timestamp and with is_snapshot. Save it after processing changes."""


def _encode_request(options: Mapping[str, object]) -> watch_pb2.WatchRequest:
    request = watch_pb2.WatchRequest()
    for name, value in options.items():
        if name in ("prefix", "start", "end"):
            setattr(request, name, encode_data(name, value))
        elif name == "timestamp":
            request.timestamp = check_integer(name, value, minimum=1)
        elif name == "snapshot":
            request.snapshot = check_boolean(name, value)
        elif name == "cursor" and isinstance(value, str | None):
            request.cursor = value or ""
        elif name != "transactions":
            raise create_argument_error(name, value, "a name and value that WatchOptions defines")
    return request


def _decode_change(change: watch_pb2.Change) -> Change:
    kind = _KINDS[change.kind - 1]
    value = change.value if kind == "put" else None
    return Change(kind, change.key, change.timestamp, value, change.expires_at, change.end)


def _take_transactions(unresolved: list[Change], resolved_timestamp: int) -> Iterator[WatchBatch]:
    resolved = [change for change in unresolved if change.timestamp <= resolved_timestamp]
    unresolved[:] = [change for change in unresolved if change.timestamp > resolved_timestamp]
    resolved.sort(key=lambda change: (change.timestamp, _KINDS.index(change.kind), change.key))
    return (WatchBatch(list(changes)) for _, changes in groupby(resolved, lambda change: change.timestamp))


async def watch_changes(router: Router, options: WatchOptions) -> AsyncGenerator[WatchBatch, None]:
    request = _encode_request(options)
    groups_transactions = check_boolean("transactions", options.get("transactions", False))
    deadline: float | None = time.monotonic() + router.timeout
    failure_times: dict[str, float] = {}
    delay, receive_timeout = 0.0, ReceiveTimeout()
    while True:
        gateway = router.choose_watch_gateway(failure_times)
        unresolved: list[Change] = []
        try:
            if gateway is None:
                raise TidemarkError("unavailable", "no node is reachable")
            async with aclosing(gateway.receive_changes(request, receive_timeout)) as responses:
                async for response in responses:
                    # While a range is unavailable, a watch from a cursor or a timestamp gets no cursor.
                    if response.cursor or response.changes or request.cursor:
                        deadline = None
                    if response.cursor not in ("", request.cursor):
                        request.cursor, delay = response.cursor, 0
                        failure_times.clear()
                        receive_timeout.record_new_cursor()
                    changes = [_decode_change(change) for change in response.changes]
                    if groups_transactions and not response.is_snapshot:
                        unresolved += changes
                        changes = []
                    if unresolved and response.resolved_timestamp:
                        for batch in _take_transactions(unresolved, response.resolved_timestamp):
                            yield batch
                    if changes or response.cursor:
                        yield WatchBatch(changes, response.is_snapshot, response.resolved_timestamp, response.cursor)
        except TidemarkError as error:
            if error.code not in _RETRYABLE_CODES or (deadline is not None and time.monotonic() >= deadline):
                raise
        if gateway:
            failure_times[gateway.address] = time.monotonic()
        delay = min(2 * delay + _RETRY_STEP_SECONDS, _MAX_RETRY_SECONDS)
        await asyncio.sleep(delay * random.uniform(0.5, 1))
