"""Validates arguments and converts them to and from messages. Invalid input fails here, before it joins a batch."""

import os
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from google.protobuf.duration_pb2 import Duration

from ._errors import TidemarkError
from ._types import Add, Delete, GetResult, Item, Put, ReadResult, ServedBy
from .v1 import kv_pb2

MAX_KEY_BYTES = 4 << 10
MAX_VALUE_BYTES = 1 << 20
MAX_REQUEST_BYTES = 16 << 20
MAX_INT64 = 2**63 - 1
MAX_SECONDS = MAX_INT64 // 10**9

_EXPIRY_NAMES = ("ttl", "expires_at")
_ROUTES: dict[object, kv_pb2.Route] = {
    "nearest": kv_pb2.ROUTE_NEAREST,
    "nearest_only": kv_pb2.ROUTE_NEAREST_ONLY,
    "leaseholder": kv_pb2.ROUTE_LEASEHOLDER,
}


def create_argument_error(name: str, value: object, expected: str) -> TidemarkError:
    return TidemarkError("invalid_argument", f"{name} is {value!r:.80}, expected {expected}")


def encode_data(name: str, data: object, min_bytes: int = 0, max_bytes: int = MAX_VALUE_BYTES) -> bytes:
    if isinstance(data, str):
        try:
            data = data.encode()
        except UnicodeEncodeError:
            raise create_argument_error(name, data, "a str without surrogates") from None
    elif not isinstance(data, bytes):
        raise create_argument_error(name, data, "bytes or str")
    if not min_bytes <= len(data) <= max_bytes:
        raise create_argument_error(f"the length of {name}", len(data), f"{min_bytes} to {max_bytes} bytes")
    return data


def encode_key(key: object) -> bytes:
    return encode_data("key", key, 1, MAX_KEY_BYTES)


def check_list(name: str, value: object) -> Sequence[object]:
    if isinstance(value, str | bytes) or not isinstance(value, Sequence):
        raise create_argument_error(name, value, "a list")
    return value


def encode_keys(keys: object) -> list[bytes]:
    if not keys:
        raise create_argument_error("keys", keys, "a list of at least one key")
    return [encode_key(key) for key in check_list("keys", keys)]


def encode_interval(interval: object) -> kv_pb2.Interval:
    if not isinstance(interval, Mapping) or not interval.keys() <= {"prefix", "start", "end"}:
        raise create_argument_error("an interval", interval, "prefix, or start and end")
    return kv_pb2.Interval(**{name: encode_data(name, bound) for name, bound in interval.items()})


def check_integer(name: str, value: object, maximum: int = MAX_INT64, minimum: int = 0) -> int:
    """Refuses a float, which cannot hold a timestamp exactly."""
    if type(value) is not int or not minimum <= value <= maximum:
        raise create_argument_error(name, value, f"an int from {minimum} to {maximum}")
    return value


def check_boolean(name: str, value: object) -> bool:
    if not isinstance(value, bool):
        raise create_argument_error(name, value, "a bool")
    return value


def check_duration(name: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float) or not 0 <= value <= MAX_SECONDS:
        raise create_argument_error(name, value, f"0 to {MAX_SECONDS} seconds")
    return value


def check_timeout(value: object) -> float:
    if value == 0:
        raise create_argument_error("timeout", value, "a positive number of seconds")
    return check_duration("timeout", value)


def encode_duration(seconds: float) -> Duration:
    whole_seconds, nanos = divmod(round(seconds * 1e9), 10**9)
    return Duration(seconds=whole_seconds, nanos=nanos)


@dataclass(frozen=True, slots=True, eq=False)
class ReadPlan:
    """Validated ReadOptions. Gets can share a get_each only if they have the same instance."""

    options: kv_pb2.ReadOptions
    timeout: float
    needs_leaseholder: bool
    is_region_only: bool
    staleness_seconds: float | None
    """The value of staleness or max_staleness."""


@lru_cache(maxsize=256, typed=True)
def plan_read(default_timeout: float, session_timestamp: int, /, **options: object) -> ReadPlan:
    timeout = check_timeout(options.pop("timeout", default_timeout))
    times: dict[str, Any] = {}
    route, trust_lease, staleness_seconds = kv_pb2.ROUTE_UNSPECIFIED, False, None
    for name, value in options.items():
        if name in ("staleness", "max_staleness"):
            staleness_seconds = check_duration(name, value)
            times[name] = encode_duration(staleness_seconds)
        elif name in ("timestamp", "min_timestamp"):
            times[name] = check_integer(name, value)
        elif name == "route" and value in _ROUTES:
            route = _ROUTES[value]
        elif name == "trust_lease" and isinstance(value, bool):
            trust_lease = value
        else:
            raise create_argument_error(name, value, "a name and value that ReadOptions defines")
    if len(times) > 1:
        raise create_argument_error("the list of time options", list(times), "at most one")
    return ReadPlan(
        kv_pb2.ReadOptions(route=route, trust_lease=trust_lease, session_timestamp=session_timestamp, **times),
        timeout,
        needs_leaseholder=not times or route == kv_pb2.ROUTE_LEASEHOLDER,
        is_region_only=route == kv_pb2.ROUTE_NEAREST_ONLY,
        staleness_seconds=staleness_seconds,
    )


def generate_request_id() -> str:
    """Returns a UUIDv7, which the standard library has only from Python 3.14."""
    octets = bytearray((time.time_ns() // 10**6).to_bytes(6) + os.urandom(10))
    octets[6] = 0x70 | octets[6] & 0x0F
    octets[8] = 0x80 | octets[8] & 0x3F
    return str(uuid.UUID(bytes=bytes(octets)))


def encode_write_options(options: Mapping[str, object]) -> kv_pb2.WriteOptions:
    encoded = kv_pb2.WriteOptions()
    for name, value in options.items():
        if name in ("if_timestamp", "min_timestamp", "max_timestamp"):
            setattr(encoded, name, check_integer(name, value))
        elif name == "request_id" and isinstance(value, str):
            encoded.request_id = encode_data(name, value, 1).decode()
        elif name != "timeout" and not (name == "skip_request_id" and isinstance(value, bool)):
            raise create_argument_error(name, value, "a name and value that WriteOptions defines")
    if not options.get("skip_request_id"):
        encoded.request_id = encoded.request_id or generate_request_id()
    elif encoded.request_id:
        raise create_argument_error("request_id", encoded.request_id, "none with skip_request_id")
    return encoded


def _encode_expiry(options: Mapping[str, object]) -> dict[str, Any]:
    """Returns the fields of a put. Refuses an expires_at of zero, which would mean that the row never expires."""
    fields: dict[str, Any] = {}
    if "ttl" in options:
        fields["ttl"] = encode_duration(check_duration("ttl", options["ttl"]))
    if "expires_at" in options:
        fields["expires_at"] = check_integer("expires_at", options["expires_at"], minimum=1)
    return fields


def encode_put(key: object, value: object, options: Mapping[str, object]) -> kv_pb2.PutRequest:
    return kv_pb2.PutRequest(
        key=encode_key(key),
        value=encode_data("value", value),
        options=encode_write_options({name: option for name, option in options.items() if name not in _EXPIRY_NAMES}),
        **_encode_expiry(options),
    )


def check_delta(delta: object) -> int:
    return check_integer("delta", delta, minimum=-MAX_INT64 - 1)


def encode_delete_range(options: Mapping[str, object]) -> kv_pb2.DeleteRangeRequest:
    """Refuses an empty bound, which would widen the interval."""
    request = kv_pb2.DeleteRangeRequest()
    for name, value in options.items():
        if name in ("prefix", "start", "end"):
            setattr(request, name, encode_data(name, value, 1))
        elif name == "all" and isinstance(value, bool):
            request.all = value
        elif name != "timeout":
            raise create_argument_error(name, value, "a name and value that DeleteRangeOptions defines")
    return request


def contains_key(interval: kv_pb2.Interval | kv_pb2.DeleteRangeRequest, key: bytes) -> bool:
    return key.startswith(interval.prefix) and interval.start <= key and (not interval.end or key < interval.end)


def encode_commit(writes: object, options: dict[str, object]) -> kv_pb2.KVCommitRequest:
    """Modifies options."""
    if not isinstance(checks := options.pop("checks", {}), Mapping):
        raise create_argument_error("checks", checks, "a dict from key to timestamp")
    request = kv_pb2.KVCommitRequest(
        read_timestamp=check_integer("read_timestamp", options.pop("read_timestamp", 0)),
        read_keys=map(encode_key, check_list("read_keys", options.pop("read_keys", ()))),
        read_intervals=map(encode_interval, check_list("read_intervals", options.pop("read_intervals", ()))),
        conflict_count=check_integer("conflict_count", options.pop("conflict_count", 0), 2**32 - 1),
        first_read_timestamp=check_integer("first_read_timestamp", options.pop("first_read_timestamp", 0)),
    )
    versions = list(checks.items())
    for write in check_list("writes", writes):
        option_names = {"if_timestamp", *_EXPIRY_NAMES} if isinstance(write, Put) else {"if_timestamp"}
        if not isinstance(write, Put | Delete | Add) or not write.options.keys() <= option_names:
            raise create_argument_error(
                "a write", write, "a Put, Delete or Add with only if_timestamp, or a Put with ttl or expires_at"
            )
        if isinstance(write, Put):
            value = encode_data("value", write.value)
            request.writes.add(key=encode_key(write.key), value=value, **_encode_expiry(write.options))
        elif isinstance(write, Add):
            # is_deleted and this value make a node that does not know delta refuse the commit.
            delta = check_delta(write.delta)
            request.writes.add(key=encode_key(write.key), delta=delta, is_deleted=True, value=b"delta")
        else:
            request.writes.add(key=encode_key(write.key), is_deleted=True)
        if "if_timestamp" in write.options:
            versions.append((write.key, write.options["if_timestamp"]))
    for key, version in versions:
        request.checks.add(key=encode_key(key), if_timestamp=check_integer("if_timestamp", version))
    if not request.writes:
        raise create_argument_error("writes", writes, "at least one write")
    if "if_timestamp" in options:
        raise create_argument_error("if_timestamp", options["if_timestamp"], "it on a write, or checks")
    common = encode_write_options(options)
    request.min_timestamp, request.max_timestamp = common.min_timestamp, common.max_timestamp
    request.request_id = common.request_id
    if request.ByteSize() > MAX_REQUEST_BYTES:
        raise create_argument_error("the size of the request", request.ByteSize(), f"at most {MAX_REQUEST_BYTES} bytes")
    return request


def _decode_served_by(replica: kv_pb2.ServedBy) -> ServedBy:
    return ServedBy(replica.range_id, replica.node_id, replica.region, replica.role)


def decode_get_result(response: kv_pb2.GetResponse) -> GetResult:
    served_by = _decode_served_by(response.served_by[0])
    if items := response.items:
        item = items[0]
        return GetResult(item.value, item.timestamp, response.read_timestamp, served_by, item.expires_at)
    return GetResult(None, 0, response.read_timestamp, served_by)


def decode_read_result(response: kv_pb2.GetResponse | kv_pb2.ScanResponse, cursor: str = "") -> ReadResult:
    items = [Item(item.key, item.value, item.timestamp, item.expires_at) for item in response.items]
    served_by = list(map(_decode_served_by, response.served_by))
    generation = response.generation if response.HasField("generation") else None
    return ReadResult(items, response.read_timestamp, served_by, cursor, generation)
