"""Holds, which keep a timestamp readable beyond the retention period."""

from ._messages import check_boolean, check_duration, check_integer, create_argument_error, encode_data, encode_duration
from ._router import Router
from ._types import Hold
from .v1 import directory_pb2

_MAX_HOLD_ID = 2**64 - 1
_MAX_LABEL_BYTES = 128
_MAX_TTL_SECONDS = 7 * 24 * 3600


def _check_ttl(ttl: object) -> float:
    if not 0 < (seconds := check_duration("ttl", ttl)) <= _MAX_TTL_SECONDS:
        raise create_argument_error("ttl", ttl, f"above 0 and at most {_MAX_TTL_SECONDS} seconds")
    return seconds


async def create_hold(router: Router, timestamp: int, ttl: float, label: str, allow_partial: bool) -> Hold:
    """If the renewal fails, the new hold ends after 10 s."""
    _check_ttl(ttl)
    if not isinstance(label, str):
        raise create_argument_error("label", label, "a str")
    request = directory_pb2.CreateHoldRequest(
        timestamp=check_integer("timestamp", timestamp, minimum=1),
        label=encode_data("label", label, 0, _MAX_LABEL_BYTES).decode(),
        allow_partial=check_boolean("allow_partial", allow_partial),
    )
    response = await router.call_directory("CreateHold", request, directory_pb2.CreateHoldResponse)
    return await renew_hold(router, response.hold.id, ttl)


async def renew_hold(router: Router, hold_id: int, ttl: float) -> Hold:
    request = directory_pb2.RenewHoldRequest(
        hold_id=check_integer("hold_id", hold_id, _MAX_HOLD_ID), ttl=encode_duration(_check_ttl(ttl))
    )
    hold = (await router.call_directory("RenewHold", request, directory_pb2.RenewHoldResponse)).hold
    return Hold(hold.id, hold.timestamp, hold.ttl.ToNanoseconds() / 1e9, hold.label, hold.is_partial)


async def release_hold(router: Router, hold_id: int) -> None:
    request = directory_pb2.ReleaseHoldRequest(hold_id=check_integer("hold_id", hold_id, _MAX_HOLD_ID))
    await router.call_directory("ReleaseHold", request, directory_pb2.ReleaseHoldResponse)
