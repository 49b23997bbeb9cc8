"""Renews the reservation of a transaction's keys, so that it can be short, and ends soon after the client has died."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic

from ._errors import TidemarkError
from ._writer import Writer
from .v1 import kv_pb2

MIN_RESERVING_CONFLICTS = 3
_RESERVATION_SECONDS = 0.75
_RENEWAL_INTERVAL_SECONDS = 0.2


class Reservation:
    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self._started_at = monotonic()
        self._renewed_at = self._ends_at = math.inf
        self._task: asyncio.Task[None] | None = None

    @contextmanager
    def start_renewal(self, renewal: kv_pb2.KVCommitRequest) -> Iterator[int]:
        """Surrounds a commit with the keys of renewal, and yields its conflict_count.

        That asks for a longer reservation only if the renewals of the last one have lapsed.
        """
        conflict_count = renewal.conflict_count if self._has_lapsed() else MIN_RESERVING_CONFLICTS
        self.stop_renewal()
        self._renewed_at, self._ends_at = monotonic(), math.inf
        self._task = asyncio.create_task(self._renew_keys(renewal))
        try:
            yield conflict_count
        finally:
            # A function that hangs keeps the keys only for as long again as the transaction has taken.
            self._ends_at = 2 * monotonic() - self._started_at

    def stop_renewal(self) -> None:
        """May be called on any thread."""
        if (task := self._task) and not task.done():
            task.get_loop().call_soon_threadsafe(task.cancel)

    def reset_renewal(self) -> None:
        """Stops the renewal, which does not count as a lapse."""
        self.stop_renewal()
        self._renewed_at = math.inf

    def _has_lapsed(self) -> bool:
        return monotonic() - self._renewed_at > _RESERVATION_SECONDS

    async def _renew_keys(self, renewal: kv_pb2.KVCommitRequest) -> None:
        while True:
            await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
            if monotonic() >= self._ends_at:
                return
            try:
                await self._writer.send_renewal(renewal)
            except TidemarkError as error:
                if error.code != "timestamp_refused" or self._has_lapsed():
                    return
                self._renewed_at = monotonic()
