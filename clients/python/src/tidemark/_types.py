"""Options and results. A timestamp is an int of Unix nanoseconds, and a duration is in seconds."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, Literal, TypeAlias, TypedDict, TypeVar, Unpack

Data: TypeAlias = bytes | str
"""A key or value. A str is encoded as UTF-8."""
Result = TypeVar("Result")


@dataclass(frozen=True)
class TLS:
    """The PEM contents of ca.crt, and optionally of a client certificate and its key."""

    ca: bytes
    certificate: bytes | None = None
    key: bytes | None = field(default=None, repr=False)


class ClientOptions(TypedDict, total=False):
    region: str | None
    """The region whose nodes the client calls. The default is that of the first address to answer."""
    tls: TLS | None
    token: str | None
    """A bearer token. It requires tls."""
    timeout: float
    """The timeout of connect, and the default for each call, including its retries. The default is 5 s."""


class ReadOptions(TypedDict, total=False):
    """At most one of the first four selects the timestamp. With none of them, the read is strong."""

    staleness: float
    """Read exactly this long ago."""
    timestamp: int
    """Read at exactly this timestamp."""
    max_staleness: float
    """Read the newest data of the nearest replicas, at most this old."""
    min_timestamp: int
    """Read the newest data of the nearest replicas, at or above this timestamp."""
    route: Literal["nearest", "nearest_only", "leaseholder"]
    trust_lease: bool
    """Skip the round trip in which a majority confirms the leaseholder of a strong read."""
    timeout: float


class Interval(TypedDict, total=False):
    """Selects prefix, or the interval from start (inclusive) to end (exclusive). The default is every key."""

    prefix: Data
    start: Data
    end: Data


class TransactionScanOptions(Interval, total=False):
    page_size: int
    """The most items in a page: by default 1,000, at most 10,000."""


class ScanOptions(TransactionScanOptions, ReadOptions, total=False):
    cursor: str
    """Continues after an earlier page, at its timestamp and in its direction."""
    reverse: bool
    """Return the same keys in descending order."""
    keys_only: bool
    """Return items with empty values."""


class CountOptions(Interval, ReadOptions, total=False):
    """The keys to count, and the timestamp."""


class AggregateOptions(CountOptions, total=False):
    group_segments: int
    """A key's group is this many of its first segments, or the whole of a shorter key. The default gives one group."""
    separator: Data
    """Divides a key into segments. The default is a slash."""
    values: bool
    """Also read each value as a decimal int64, for the sum, min and max of its group."""


class _CommonWriteOptions(TypedDict, total=False):
    min_timestamp: int
    """Commit at or above this timestamp."""
    max_timestamp: int
    """Fail with timestamp_refused rather than commit above this timestamp."""
    request_id: str
    """A repeat with the same key and request_id returns the first result. The default is a new UUIDv7."""
    skip_request_id: bool
    """Save the replicas the record of a request ID. A gateway's failure then raises OutcomeUnknownError."""
    timeout: float


class WriteOptions(_CommonWriteOptions, total=False):
    if_timestamp: int
    """Raise ConditionFailedError unless this is the key's version. Zero requires that the key is absent."""


class PutOptions(WriteOptions, total=False):
    ttl: float
    """The row is absent from its commit timestamp plus this duration. By default it does not expire."""
    expires_at: int
    """The row is absent from this timestamp. It excludes ttl."""


class DeleteRangeOptions(Interval, total=False):
    all: bool
    """Select every key. Without it, prefix, start or end is required."""
    timeout: float


class CommitOptions(_CommonWriteOptions, total=False):
    """The key of request_id is the lowest written key."""

    checks: Mapping[Data, int] | Mapping[str, int] | Mapping[bytes, int]
    """The version that each key must have. Zero requires that the key is absent."""
    read_timestamp: int
    """The commit fails if one of read_keys or read_intervals has changed since this timestamp."""
    read_keys: Sequence[Data]
    read_intervals: Sequence[Interval]
    conflict_count: int
    """With first_read_timestamp, gives a repeated transaction precedence over younger ones. transact sets both."""
    first_read_timestamp: int


class Put:
    """A put in write_batch, or in commit, where its only options are if_timestamp, ttl and expires_at."""

    def __init__(self, key: Data, value: Data, **options: Unpack[PutOptions]) -> None:
        self.key, self.value, self.options = key, value, options


class Delete:
    """A delete in write_batch, or in commit, where its only option is if_timestamp."""

    def __init__(self, key: Data, **options: Unpack[WriteOptions]) -> None:
        self.key, self.options = key, options


class Add:
    """An addition to a decimal int64 in commit. An absent key counts as 0. Its only option is if_timestamp."""

    def __init__(self, key: Data, delta: int, **options: Unpack[WriteOptions]) -> None:
        self.key, self.delta, self.options = key, delta, options


@dataclass(slots=True)
class Item:
    key: bytes
    value: bytes
    timestamp: int
    expires_at: int = 0
    """The timestamp from which the row is absent. Zero if it does not expire."""


@dataclass(slots=True)
class CountResult:
    count: int
    read_timestamp: int


@dataclass(slots=True)
class Group:
    """The totals of the keys that start with the same segments. Without values, sum, min and max are None."""

    key: bytes
    """Those segments, without a final separator."""
    count: int
    sum: int | None = None
    min: int | None = None
    max: int | None = None


@dataclass(slots=True)
class AggregateResult:
    groups: list[Group]
    """In key order. An empty interval has no group, or without group_segments one with count 0 and no min or max."""
    read_timestamp: int


@dataclass(slots=True)
class Hold:
    id: int
    timestamp: int
    ttl: float
    """The remaining duration."""
    label: str
    is_partial: bool
    """A replica may have collected the timestamp, so the hold only stops further collection."""


@dataclass(slots=True)
class ServedBy:
    """The replica that answered for one range."""

    range_id: int
    node_id: int
    region: str
    role: str


@dataclass(slots=True)
class GetResult:
    value: bytes | None
    """None if the key is absent."""
    timestamp: int
    """The key's version, for if_timestamp. Zero if the key is absent."""
    read_timestamp: int
    served_by: ServedBy
    expires_at: int = 0
    """That of Item."""


@dataclass(slots=True)
class ReadResult:
    items: list[Item]
    """The keys that exist: in request order for get_many, and in key order for a scan."""
    read_timestamp: int
    served_by: list[ServedBy]
    cursor: str
    """Continues a scan. Empty on its last page, and for get_many."""
    _generation: int | None = field(default=None, repr=False, compare=False)
    """The cluster generation, or None from a node of an earlier release."""


@dataclass(slots=True)
class IncrementResult:
    value: int
    """The key's value after the increment."""
    timestamp: int


@dataclass(slots=True)
class TransactionResult(Generic[Result]):
    value: Result
    """What the last run of the function has returned."""
    timestamp: int
    """The commit timestamp, or that of the snapshot if the function has written nothing."""
