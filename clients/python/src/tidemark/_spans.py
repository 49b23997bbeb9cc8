"""Intervals of keys in one form, whether they were given as a key, a prefix or two bounds."""

from bisect import bisect_left, bisect_right
from os.path import commonprefix

from .v1 import kv_pb2

Span = tuple[bytes, bytes]
"""A start and an exclusive end."""

KEYSPACE_END = b"\xff" * (1 << 16)
"""Is above every key."""


def get_prefix_end(prefix: bytes) -> bytes:
    prefix = prefix.rstrip(b"\xff")
    return prefix[:-1] + bytes([prefix[-1] + 1]) if prefix else KEYSPACE_END


def convert_to_span(interval: kv_pb2.Interval) -> Span:
    return interval.prefix or interval.start, interval.end or get_prefix_end(interval.prefix)


def convert_to_interval(span: Span) -> kv_pb2.Interval:
    return kv_pb2.Interval(start=span[0], end=b"" if span[1] == KEYSPACE_END else span[1])


def widen_span(span: Span, sorted_bounds: list[bytes]) -> Span:
    """Extends each bound of span over the longest prefix that it shares with one of sorted_bounds."""

    def find_shared_prefix(bound: bytes) -> bytes:
        index = bisect_left(sorted_bounds, bound)
        neighbors = sorted_bounds[max(index - 1, 0) : index + 1]
        return bound[: max(len(commonprefix([bound, other])) for other in neighbors)]

    start, end = span
    prefix = find_shared_prefix(end)
    return find_shared_prefix(start), end if prefix == end else get_prefix_end(prefix)


class SpanSet:
    """The union of spans."""

    def __init__(self) -> None:
        self._starts: list[bytes] = []
        self._ends: list[bytes] = []

    def add_span(self, span: Span) -> None:
        start, end = span
        if start < end:
            joined = slice(bisect_left(self._ends, start), bisect_right(self._starts, end))
            self._starts[joined] = [min([start, *self._starts[joined]])]
            self._ends[joined] = [max([end, *self._ends[joined]])]

    def contains_span(self, span: Span) -> bool:
        index = bisect_right(self._starts, span[0]) - 1
        return index >= 0 and span[1] <= self._ends[index]
