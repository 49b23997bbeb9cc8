"""Decides whether a run that commits nothing has seen every write that was acknowledged before transact began.

The snapshot's timestamp comes from the leaseholders of the first read, and another leaseholder can be ahead of them.
So each other read needs a strong timestamp of its own. If one of those is higher, the run is valid only if all its
reads return the same rows there. No step depends on a clock.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from ._errors import TidemarkError
from ._generation import RunGeneration
from ._spans import Span, SpanSet, convert_to_interval, convert_to_span, widen_span
from ._types import Interval, ReadOptions, ReadResult
from .v1 import kv_pb2

if TYPE_CHECKING:
    from ._client import AsyncOperations

_MAX_CONCURRENT_REPEATS = 16
_MAX_PAGE_SIZE = 10_000


@dataclass(slots=True)
class RowSummary:
    """Identifies the rows that a read has returned."""

    read_timestamp: int = 0
    row_count: int = 0
    last_key: bytes = b""
    newest_version: int = 0
    is_partial: bool = False
    """True if a scan has not reached the end of its interval."""

    def add_result(self, result: ReadResult) -> None:
        self.read_timestamp, self.is_partial = result.read_timestamp, bool(result.cursor)
        self.row_count += len(result.items)
        for item in result.items:
            self.last_key, self.newest_version = item.key, max(self.newest_version, item.timestamp)

    def has_same_rows(self, repeat: "RowSummary") -> bool:
        """Each row of the later repeat with a version at or below read_timestamp is also in this read."""
        is_unchanged = repeat.newest_version <= self.read_timestamp
        return is_unchanged and (repeat.row_count, repeat.last_key) == (self.row_count, self.last_key)


@dataclass(slots=True)
class SnapshotRead:
    """A get of keys, or else a scan of interval."""

    keys: list[bytes] = field(default_factory=list)
    interval: kv_pb2.Interval = field(default_factory=kv_pb2.Interval)
    rows: RowSummary = field(default_factory=RowSummary)
    generation: RunGeneration = field(default_factory=RunGeneration)
    """Shared by all reads of a run."""

    def needs_comparison(self, strong_repeat: RowSummary) -> bool:
        """Only a row shows that its key has had no write. An absent key may have been put and deleted."""
        is_unwritten = 0 < len(self.keys) == self.rows.row_count and self.rows.has_same_rows(strong_repeat)
        return not is_unwritten and strong_repeat.read_timestamp > self.rows.read_timestamp


class Freshness:
    """Remembers the strong reads of all runs of one transaction."""

    def __init__(self, operations: "AsyncOperations", get_timeout: Callable[[], float]) -> None:
        self.timestamp = 0
        """The highest result of a strong read. It is the lower bound of later snapshots."""
        self._operations, self._get_timeout = operations, get_timeout
        self._keys: set[bytes] = set()
        self._spans = SpanSet()
        self._stale_bounds: list[bytes] = []
        """The starts and ends of the spans that have needed a comparison in stale runs, in order."""
        self._widened_spans: set[Span] = set()

    def add_strong_read(self, read: SnapshotRead, timestamp: int) -> None:
        self.timestamp = max(self.timestamp, timestamp)
        self._keys.update(read.keys)
        if not read.keys:
            self._spans.add_span(convert_to_span(read.interval))

    async def confirm_snapshot(self, reads: list[SnapshotRead], read_timestamp: int) -> int | None:
        """Returns a timestamp at which reads hold, and which is strong for all their keys, or None if there is none."""
        uncovered = [(read, spans) for read in reads if (spans := self._list_uncovered_spans(read))]
        strong_repeats = await self._repeat_reads([read for read, _ in uncovered], 0)
        compared_spans = []
        for (read, spans), repeat in zip(uncovered, strong_repeats, strict=True):
            self.add_strong_read(read, repeat.read_timestamp)
            if read.needs_comparison(repeat):
                compared_spans += spans
        if not compared_spans:
            return read_timestamp
        repeats = await self._repeat_reads(reads, self.timestamp)
        if all(read.rows.has_same_rows(repeat) for read, repeat in zip(reads, repeats, strict=True)):
            return self.timestamp
        if self._stale_bounds:
            await self._cover_widened_spans(compared_spans)
        self._stale_bounds = sorted(self._stale_bounds + [bound for span in compared_spans for bound in span])
        return None

    async def _cover_widened_spans(self, spans: list[Span]) -> None:
        """A function that reads new keys in each run could be stale without end.

        So each new key or interval is widened to the prefix that it shares with the nearest one of an earlier stale
        run. A prefix of all of them could be denied or unavailable.
        """
        widened = {widen_span(span, self._stale_bounds) for span in spans} - self._widened_spans
        self._widened_spans |= widened
        remaining = iter(sorted(widened))

        async def cover_remaining_spans() -> None:
            for span in remaining:
                # The span has keys that the transaction does not need, and may not be allowed to read.
                with suppress(TidemarkError):
                    if not self._spans.contains_span(span):
                        read = SnapshotRead(interval=convert_to_interval(span))
                        rows = await self._repeat_read(read, 0, self._get_timeout() / 2)
                        self.add_strong_read(read, rows.read_timestamp)

        await asyncio.gather(*(cover_remaining_spans() for _ in range(_MAX_CONCURRENT_REPEATS)))

    def _list_uncovered_spans(self, read: SnapshotRead) -> list[Span]:
        key_spans = [(key, key + b"\0") for key in read.keys if key not in self._keys]
        spans = key_spans if read.keys else [convert_to_span(read.interval)]
        return [span for span in spans if not self._spans.contains_span(span)]

    async def _repeat_reads(self, reads: list[SnapshotRead], timestamp: int) -> list[RowSummary]:
        repeats: list[RowSummary] = []
        while batch := reads[len(repeats) : len(repeats) + _MAX_CONCURRENT_REPEATS]:
            timeout = self._get_timeout()
            repeats += await asyncio.gather(*(self._repeat_read(read, timestamp, timeout) for read in batch))
        return repeats

    async def _repeat_read(self, read: SnapshotRead, timestamp: int, timeout_seconds: float) -> RowSummary:
        """The repeat is strong if timestamp is zero. A scan then needs no rows."""
        rows, options = RowSummary(), ReadOptions(timeout=timeout_seconds)
        if timestamp:
            options["timestamp"] = timestamp
        if read.keys:
            rows.add_result(read.generation.check_result(await self._operations.get_many(read.keys, **options)))
            return rows
        interval = Interval(prefix=read.interval.prefix, start=read.interval.start, end=read.interval.end)
        max_row_count, cursor = read.rows.row_count + (not read.rows.is_partial) if timestamp else 1, ""
        while page_size := min(max_row_count - rows.row_count, _MAX_PAGE_SIZE):
            page = await self._operations.scan_page(
                **interval, page_size=page_size, cursor=cursor, keys_only=True, **options
            )
            rows.add_result(read.generation.check_result(page))
            if not timestamp or not (cursor := page.cursor):
                break
        return rows
