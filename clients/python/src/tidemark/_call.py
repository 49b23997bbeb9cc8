"""The state of one call across its attempts."""

import asyncio
from dataclasses import dataclass

from ._errors import OutcomeUnknownError, TidemarkError, copy_error, create_error, is_recorded_error
from ._messages import ReadPlan
from .v1 import kv_pb2


@dataclass(slots=True, eq=False)
class Call:
    future: asyncio.Future[kv_pb2.Reply]
    deadline: float
    """In the time of time.monotonic."""
    key: bytes
    """Selects the gateway."""
    request: kv_pb2.Call | None
    """None for a get of key alone, which becomes part of a get_each."""
    plan: ReadPlan | None
    """None for a write."""
    request_id: str = ""
    is_ambiguous: bool = False
    """An earlier attempt of this write may take effect."""
    may_be_in_flight: bool = False
    """Unlike is_ambiguous, false if the only cause is a request ID whose result has been deleted."""
    failed_addresses: tuple[str, ...] = ()
    last_error: TidemarkError | None = None
    retry_time: float = 0

    def record_lost_reply(self) -> None:
        self.is_ambiguous = self.may_be_in_flight = self.plan is None

    def can_retry(self, error: TidemarkError) -> bool:
        if error.code == "not_closed":  # A partitioned gateway reaches only its own replica.
            return self.plan is not None and not self.plan.is_region_only
        is_transient = error.code in ("unavailable", "overloaded", "outcome_unknown")
        return is_transient and (not self.is_ambiguous or bool(self.request_id))

    def set_error(self, cause: TidemarkError) -> None:
        """After an ambiguous attempt, only an error that is recorded under the request ID is definite."""
        if self.is_ambiguous and not is_recorded_error(cause) and cause.code != "outcome_unknown":
            error = create_error("outcome_unknown", f"the write may or may not take effect: {cause.message}")
        else:
            error = copy_error(cause)
        if isinstance(error, OutcomeUnknownError):
            error.request_id = self.request_id
            # The expiration of the last attempt does not bound the earlier ones. Without a request ID, those failed.
            if self.request_id and self.failed_addresses:
                error.timestamp = 0
        if not self.future.done():
            self.future.set_exception(error)
