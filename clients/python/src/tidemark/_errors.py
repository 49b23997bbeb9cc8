"""The exceptions of the client."""

import re

import grpc
from google.protobuf import any_pb2, empty_pb2
from google.protobuf.unknown_fields import UnknownFieldSet

from .v1 import types_pb2

DENIAL_CODES = ("unauthenticated", "permission_denied")
# The field of google.rpc.Status, whose definition is in none of the client's dependencies.
_STATUS_DETAILS_FIELD = 3


class TidemarkError(Exception):
    """A refused or failed call. A write that raises any code but outcome_unknown never takes effect.

    timestamp is the closed timestamp for not_closed, the key's version for condition_failed,
    the oldest readable timestamp for history_collected, and the write's expiration (or zero) for outcome_unknown.
    key is the conflicting key for the condition_failed of a commit.
    For overloaded, reason names the resource that is short, and retry_after is the seconds to wait before a retry.
    """

    reason: str = ""
    retry_after: float = 0.0

    def __init__(self, code: str, message: str, timestamp: int = 0, key: bytes = b"") -> None:
        super().__init__(code, message, timestamp, key)
        self.code, self.message, self.timestamp, self.key = code, message, timestamp, key

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ConditionFailedError(TidemarkError):
    """if_timestamp is not the key's version, a commit has a conflict, or a value cannot be incremented."""


class OutcomeUnknownError(TidemarkError):
    """The write may or may not take effect. Repeat it with request_id to get its result."""

    request_id: str = ""


_ERROR_CLASSES = {"condition_failed": ConditionFailedError, "outcome_unknown": OutcomeUnknownError}


def create_error(code: str, message: str, timestamp: int = 0, key: bytes = b"") -> TidemarkError:
    return _ERROR_CLASSES.get(code, TidemarkError)(code, message, timestamp, key)


def copy_error(cause: TidemarkError) -> TidemarkError:
    """Returns a new exception for a cause that several calls share."""
    error = create_error(cause.code, cause.message, cause.timestamp, cause.key)
    error.reason, error.retry_after = cause.reason, cause.retry_after
    return error


def decode_error(detail: types_pb2.Error) -> TidemarkError:
    error = create_error(detail.code, detail.message, detail.timestamp, detail.key)
    error.reason, error.retry_after = detail.reason, detail.retry_after.ToNanoseconds() / 1e9
    return error


def is_recorded_error(error: BaseException) -> bool:
    """Returns whether the replicas store error as the result of the write's request ID."""
    return isinstance(error, TidemarkError) and (
        error.code == "condition_failed" or (error.code == "timestamp_refused" and error.timestamp != 0)
    )


def convert_rpc_error(address: str, error: grpc.aio.AioRpcError) -> TidemarkError:
    """The message of a node's status starts with its code. Any other status is a transport failure."""
    details = error.details() or error.code().name
    if match := re.fullmatch(r"([a-z]+_[a-z_]+|unavailable|overloaded|unauthenticated): (.*)", details, re.DOTALL):
        detail = _decode_error_detail((error.trailing_metadata() or {}).get("grpc-status-details-bin") or b"")
        detail.code, detail.message = match[1], match[2]
        return decode_error(detail)
    return TidemarkError("unavailable", f"{address}: {details}")


def _decode_error_detail(encoded_status: bytes) -> types_pb2.Error:
    detail = types_pb2.Error()
    fields = UnknownFieldSet(empty_pb2.Empty.FromString(encoded_status))
    for field in (fields[index] for index in range(len(fields))):
        if field.field_number == _STATUS_DETAILS_FIELD:
            any_pb2.Any.FromString(field.data).Unpack(detail)
    return detail
