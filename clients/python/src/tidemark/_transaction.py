"""One run of the function of transact: a snapshot, the writes so far, and the reads that its commit validates."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from time import monotonic
from typing import TYPE_CHECKING, Unpack

from ._errors import ConditionFailedError, TidemarkError
from ._freshness import Freshness, SnapshotRead
from ._generation import RunGeneration
from ._messages import (
    MAX_INT64,
    check_delta,
    contains_key,
    create_argument_error,
    encode_commit,
    encode_data,
    encode_interval,
    encode_key,
    encode_keys,
)
from ._reservation import MIN_RESERVING_CONFLICTS, Reservation
from ._types import (
    Add,
    CommitOptions,
    Data,
    Delete,
    Interval,
    Item,
    Put,
    PutOptions,
    ReadOptions,
    ReadResult,
    TransactionScanOptions,
)

if TYPE_CHECKING:
    from ._client import AsyncOperations

_MAX_INTEGER_BYTES = 20
_ReadFunction = Callable[[ReadOptions], Awaitable[ReadResult]]


def _add_to_value(key: bytes, value: bytes, delta: int) -> bytes:
    """Raises the error of a commit that adds delta to value."""
    number = int(value) if len(value) <= _MAX_INTEGER_BYTES and re.fullmatch(rb"[+-]?[0-9]+", value) else None
    if number is None or not all(-MAX_INT64 - 1 <= each <= MAX_INT64 for each in (number, number + delta)):
        message = f"the value of key {key!r} is not a decimal 64-bit integer, or adding delta {delta} overflows it"
        raise ConditionFailedError("condition_failed", message, key=key)
    return b"%d" % (number + delta)


def _apply_delta(key: bytes, stored: Item | None, delta: int) -> Item:
    value, expires_at = (stored.value, stored.expires_at) if stored else (b"0", 0)
    return Item(key, _add_to_value(key, value, delta), 0, expires_at)


@dataclass(slots=True)
class TransactionHistory:
    """What the runs of one transaction share."""

    operations: "AsyncOperations"
    min_timestamp: int
    """The lower bound of the next snapshot."""
    default_timeout: float
    deadline: float | None
    skips_request_id: bool
    reservation: Reservation
    conflict_count: int = 0
    first_read_timestamp: int = 0
    has_reserved: bool = False
    previous_read_timestamp: int = 0
    """That of the last commit."""
    generation: int = 0
    """The highest cluster generation that has caused another run."""
    freshness: Freshness = field(init=False)

    def __post_init__(self) -> None:
        self.freshness = Freshness(self.operations, self.get_timeout)

    def get_timeout(self) -> float:
        timeout = self.default_timeout if self.deadline is None else self.deadline - monotonic()
        if timeout <= 0:
            raise TidemarkError("unavailable", f"the transaction timed out after {self.conflict_count} conflicts")
        return timeout


class AsyncTransaction:
    """Its first read is strong, and fixes the timestamp of all reads.

    Reads also see the transaction's own writes, as items whose timestamp is zero.
    """

    def __init__(self, history: TransactionHistory) -> None:
        self._history = history
        self._snapshot_lock = asyncio.Lock()
        self._read_timestamp = 0
        self._writes: dict[bytes, bytes | None] = {}
        self._deltas: dict[bytes, int] = {}
        """The additions to the keys that are not in _writes."""
        self._put_options: dict[bytes, PutOptions] = {}
        self._read_keys: set[bytes] = set()
        self._read_intervals: dict[object, Interval] = {}
        self._reads: list[SnapshotRead] = []
        self._generation = RunGeneration()
        self._has_expiring_row = False
        self._expired_scans: set[object] = set()
        """The unfinished scans with a row that expires in this run. The next run reaches rows that expire in turn."""
        self._is_finished = False

    def put(self, key: Data, value: Data, *, ttl: float | None = None, expires_at: int | None = None) -> None:
        """Sets a key when the transaction commits. ttl and expires_at are those of PutOptions."""
        self._add_write(key, encode_data("value", value))
        options: PutOptions = {} if ttl is None else {"ttl": ttl}
        if expires_at is not None:
            options["expires_at"] = expires_at
        self._put_options[encode_key(key)] = options

    def delete(self, key: Data) -> None:
        """Removes a key when the transaction commits."""
        self._add_write(key, None)

    def add(self, key: Data, delta: int) -> None:
        """Adds to a decimal int64 when the transaction commits. It conflicts only if the function also reads key."""
        self._require_running()
        key, delta = encode_key(key), check_delta(delta)
        if key not in self._writes:
            self._deltas[key] = int(_add_to_value(key, b"%d" % self._deltas.get(key, 0), delta))
        elif (value := self._writes[key]) is None:
            self.put(key, b"%d" % delta)
        else:
            self._writes[key] = _add_to_value(key, value, delta)

    async def get(self, key: Data) -> Item | None:
        """Reads one key. Returns None if it is absent."""
        return next(iter(await self.get_many([key])), None)

    async def get_many(self, keys: Sequence[Data]) -> list[Item]:
        """Returns those of keys that exist, in request order."""
        encoded_keys = encode_keys(keys)
        found = {key: Item(key, value, 0) for key in encoded_keys if (value := self._writes.get(key)) is not None}
        deltas = {key: self._deltas[key] for key in encoded_keys if key in self._deltas}
        if stored_keys := [key for key in encoded_keys if key not in self._writes]:
            operations, record = self._history.operations, SnapshotRead(stored_keys, generation=self._generation)
            result = await self._read_snapshot(record, lambda options: operations.get_many(stored_keys, **options))
            self._read_keys.update(stored_keys)
            for item in result.items:
                found[item.key] = item
                self._record_expiry(item)
        found.update({key: _apply_delta(key, found.get(key), delta) for key, delta in deltas.items()})
        return [found[key] for key in encoded_keys if key in found]

    async def scan(self, **options: Unpack[TransactionScanOptions]) -> AsyncIterator[Item]:
        """Iterates over the selected keys in order, with the writes that precede the iteration.

        The transaction conflicts with any change in the part of the interval that the iteration has reached.
        """
        page_size = options.pop("page_size", 0)
        bounds, scan_id = encode_interval(options), object()
        prefix, start, end = bounds.prefix, bounds.start, bounds.end
        interval = Interval(prefix=prefix, start=start, end=end)
        writes = {
            key: None if value is None else Item(key, value, 0)
            for key, value in self._writes.items()
            if contains_key(bounds, key)
        }
        deltas = {key: delta for key, delta in self._deltas.items() if contains_key(bounds, key)}
        cursor, record = "", SnapshotRead(interval=bounds, generation=self._generation)

        async def read_page(options: ReadOptions) -> ReadResult:
            return await self._history.operations.scan_page(**interval, page_size=page_size, cursor=cursor, **options)

        while True:
            page = await self._read_snapshot(record, read_page)
            cursor, last_key = page.cursor, page.items[-1].key if page.items else b""
            items: dict[bytes, Item | None] = {item.key: item for item in page.items}
            items.update((key, writes.pop(key)) for key in list(writes) if not cursor or key <= last_key)
            page_deltas = {key: deltas.pop(key) for key in list(deltas) if not cursor or key <= last_key}
            for key in sorted(items | page_deltas):
                if item := _apply_delta(key, items.get(key), page_deltas[key]) if key in page_deltas else items[key]:
                    self._read_intervals[scan_id] = Interval(start=prefix or start, end=key + b"\0")
                    if self._record_expiry(item):
                        self._expired_scans.add(scan_id)
                    yield item
            if not cursor:
                self._read_intervals[scan_id] = interval
                self._expired_scans.discard(scan_id)
                return

    def _record_expiry(self, item: Item) -> bool:
        """Notes a row that expires during the next run, if this run and that take as long as the previous one.

        A row that was written since then will probably be written again before it expires.
        Returns whether the row expires during this run.
        """
        previous = self._history.previous_read_timestamp
        run_duration, lifetime = self._read_timestamp - previous, item.expires_at - self._read_timestamp
        self._has_expiring_row |= run_duration < lifetime <= 2 * run_duration and item.timestamp <= previous
        return 0 < lifetime <= run_duration

    def _require_running(self) -> None:
        if self._is_finished:
            raise create_argument_error("the transaction", "finished", "a write before its function returns")

    def _add_write(self, key: Data, value: bytes | None) -> None:
        self._require_running()
        self._writes[encode_key(key)] = value
        self._deltas.pop(encode_key(key), None)

    def _is_refused_addition(self, error: ConditionFailedError) -> bool:
        """A repeat would fail again. In a conflict, the key was read, and its version is later or zero."""
        if (key := error.key) not in self._deltas:
            return False
        intervals = (encode_interval(dict(interval)) for interval in self._read_intervals.values())
        is_read = key in self._read_keys or any(contains_key(interval, key) for interval in intervals)
        return not is_read or 0 < error.timestamp <= self._read_timestamp

    def _build_write(self, key: bytes) -> Put | Delete:
        if (value := self._writes[key]) is None:
            return Delete(key)
        return Put(key, value, **self._put_options[key])

    async def _read_snapshot(self, record: SnapshotRead, read: _ReadFunction) -> ReadResult:
        result = self._generation.check_result(await self._read_at_timestamp(record, read))
        if not self._is_finished:
            if not record.rows.read_timestamp:
                self._reads.append(record)
            record.rows.add_result(result)
        return result

    async def _read_at_timestamp(self, record: SnapshotRead, read: _ReadFunction) -> ReadResult:
        """A repeat may trust the lease, because its min_timestamp already covers the strong read of the first run."""
        history = self._history
        async with self._snapshot_lock:
            if not self._read_timestamp:
                result = await read({"trust_lease": history.conflict_count > 0, "timeout": history.get_timeout()})
                self._read_timestamp = max(result.read_timestamp, history.min_timestamp, history.freshness.timestamp)
                if not history.conflict_count and not self._is_finished:
                    history.freshness.add_strong_read(record, result.read_timestamp)
                if result.read_timestamp == self._read_timestamp:
                    return result
        return await read({"timestamp": self._read_timestamp, "timeout": history.get_timeout()})

    async def _confirm_error(self, error: Exception) -> bool:
        """Returns False if the function's error may rest on a stale snapshot, so that it must run again."""
        self._is_finished = True
        # A timeout says nothing about the rows, and a write of the function with an unknown outcome must not repeat.
        is_final = isinstance(error, TidemarkError) and error.code in ("unavailable", "outcome_unknown")
        return is_final or await self._confirm_snapshot() is not None

    async def _confirm_snapshot(self) -> int | None:
        """Each recovery causes one more run. Nodes that stay in different generations cause an error."""
        history, generation = self._history, self._generation
        try:
            if generation.error:
                raise generation.error
            return await history.freshness.confirm_snapshot(self._reads, self._read_timestamp)
        except TidemarkError:
            if generation.next_generation <= history.generation:
                raise
            history.generation = generation.next_generation
            return None

    async def _try_commit(self) -> int | None:
        """Returns None after a conflict or a stale snapshot."""
        self._is_finished, history = True, self._history
        if not (self._writes or self._deltas) or self._generation.error:
            return await self._confirm_snapshot()
        writes: list[Put | Delete | Add] = [self._build_write(key) for key in self._writes]
        writes += [Add(key, delta) for key, delta in self._deltas.items()]
        options = CommitOptions(
            read_timestamp=self._read_timestamp,
            read_keys=list(self._read_keys),
            read_intervals=list(self._read_intervals.values()),
            conflict_count=history.conflict_count,
            first_read_timestamp=history.first_read_timestamp,
            skip_request_id=history.skips_request_id,
            timeout=history.get_timeout(),
        )
        # No reservation prevents an expiry, so one would stop the keys' writers for as long as such rows remain.
        # The first is an exception, because the rows may only be renewed late.
        if history.has_reserved and (self._has_expiring_row or self._expired_scans):
            history.reservation.reset_renewal()
            options["conflict_count"] = 0
        history.previous_read_timestamp = self._read_timestamp
        try:
            if options["conflict_count"] < MIN_RESERVING_CONFLICTS:
                return await history.operations.commit(writes, **options)
            history.has_reserved = True
            renewal = encode_commit([Delete(write.key) for write in writes], {**options, "skip_request_id": True})
            with history.reservation.start_renewal(renewal) as conflict_count:
                options["conflict_count"] = conflict_count
                return await history.operations.commit(writes, **options)
        except ConditionFailedError as conflict:
            if self._is_refused_addition(conflict):
                raise
            history.conflict_count += 1
            history.first_read_timestamp = history.first_read_timestamp or self._read_timestamp
            history.min_timestamp = max(self._read_timestamp, conflict.timestamp)
            return None
