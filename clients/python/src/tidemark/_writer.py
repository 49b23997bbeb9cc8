"""Orders the writes of one client, although they go through different gateways."""

import asyncio
import math
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from ._call import Call
from ._errors import OutcomeUnknownError, TidemarkError, is_recorded_error
from ._messages import MAX_INT64, contains_key, decode_get_result, plan_read
from ._router import Router
from .v1 import kv_pb2

# TCP has stopped retransmitting a request by then.
_FENCE_RETENTION_SECONDS = 20 * 60
# A write with this max_timestamp returns the first result of its request ID, or records a refusal under that ID.
_UNSATISFIABLE_MAX_TIMESTAMP = 1
_FENCE_CONCURRENCY = 1000
# A deletion of an interval has no request ID, so after an unknown outcome later writes wait for its max_timestamp.
_DELETION_LIFETIME_SECONDS = 5


@dataclass(slots=True)
class Fence:
    """The writes of one key with an unknown outcome: their request IDs, or for those without one their expiration."""

    removal_time: float = 0
    requests: set[tuple[bytes, str]] = field(default_factory=set)
    """Each request ID with its key, which for a commit is the lowest written key."""
    expiration: int = 0


class WriteFuture(asyncio.Future[kv_pb2.Reply]):
    """Reports an unknown outcome synchronously, because the next write can begin before the waiting task resumes."""

    on_unknown_outcome: Callable[[OutcomeUnknownError | None], None] | None = None
    """Its argument is None after a cancellation."""

    def cancel(self, msg: object = None) -> bool:
        if (is_cancelled := super().cancel(msg)) and self.on_unknown_outcome:
            self.on_unknown_outcome(None)
        return is_cancelled

    def set_exception(self, exception: type | BaseException) -> None:
        super().set_exception(exception)
        if isinstance(exception, OutcomeUnknownError) and self.on_unknown_outcome:
            self.on_unknown_outcome(exception)


def _encode_cancellation(key: bytes, request_id: str) -> kv_pb2.Call:
    options = kv_pb2.WriteOptions(request_id=request_id, max_timestamp=_UNSATISFIABLE_MAX_TIMESTAMP)
    return kv_pb2.Call(delete=kv_pb2.DeleteRequest(key=key, options=options))


class Writer:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._min_timestamp = 0
        self._fences: OrderedDict[bytes, Fence] = OrderedDict()  # Oldest first.
        # The deletions of intervals that can still commit, at or below their max_timestamp.
        self._unsettled_deletions: list[kv_pb2.DeleteRangeRequest] = []
        # True after a gateway has reported a partial deletion, whose repeat may need more time than the first attempt.
        self._is_deletion_partial = False

    async def run_write(
        self,
        keys: list[bytes],
        request: kv_pb2.Call,
        options: kv_pb2.WriteOptions | kv_pb2.KVCommitRequest,
        timeout_seconds: float,
        has_caller_request_id: bool,
    ) -> kv_pb2.Reply:
        """keys lists the written keys. options must be the submessage of request."""
        deadline = time.monotonic() + timeout_seconds
        expiration = await self._fence_earlier_writes(keys, options.request_id, deadline)
        lower_bound = max(self._min_timestamp, expiration, self._get_deletion_bound(keys))
        if options.min_timestamp <= options.max_timestamp and 0 < options.max_timestamp < lower_bound:
            options.min_timestamp, options.max_timestamp = 0, _UNSATISFIABLE_MAX_TIMESTAMP
        else:
            if lower_bound > max(self._min_timestamp, options.min_timestamp):
                await self._wait_for_timestamp(min(keys), lower_bound, deadline)
            options.min_timestamp = max(options.min_timestamp, lower_bound)

        def add_fences(call: Call, error: OutcomeUnknownError | None) -> None:
            if error is None or call.may_be_in_flight:
                self._add_fences(keys, call, error.timestamp if error else 0)
            # The caller may repeat its own request ID, which a recorded refusal would prevent.
            if error is None and call.request_id and not has_caller_request_id:
                self._start_cancellation(call)

        return await self._run_call(min(keys), request, options.request_id, deadline, add_fences)

    async def send_renewal(self, renewal: kv_pb2.KVCommitRequest) -> None:
        """Extends the reservation of a commit's keys. It writes nothing, and succeeds by raising timestamp_refused."""
        renewal.max_timestamp = _UNSATISFIABLE_MAX_TIMESTAMP
        deadline = time.monotonic() + self._router.timeout
        await self._run_call(min(write.key for write in renewal.writes), kv_pb2.Call(commit=renewal), "", deadline)

    async def run_delete_range(self, first_key: bytes, request: kv_pb2.DeleteRangeRequest, deadline: float) -> int:
        keys = [key for key in self._fences if contains_key(request, key)]
        request.min_timestamp = max(await self._fence_earlier_writes(keys, "", deadline), self._min_timestamp)
        lifetime = math.inf if self._is_deletion_partial else _DELETION_LIFETIME_SECONDS

        def add_fence(_: Call, error: OutcomeUnknownError | None) -> None:
            self._unsettled_deletions.append(request)
            self._is_deletion_partial = error is not None and error.timestamp != 0

        while True:
            present = await self._wait_for_timestamp(first_key, request.min_timestamp, deadline)
            remaining = deadline - time.monotonic()
            # Only this bound keeps a paused gateway from deleting later writes.
            request.max_timestamp = min(present + round(min(lifetime, remaining) * 1e9), MAX_INT64)
            try:
                reply = await self._run_call(first_key, kv_pb2.Call(delete_range=request), "", deadline, add_fence)
            except TidemarkError as error:
                if error.code != "timestamp_refused":
                    raise
                if lifetime >= remaining:
                    raise TidemarkError("unavailable", "the deletion timed out, and had no effect") from error
                lifetime *= 2
            else:
                self._is_deletion_partial = False
                return reply.delete_range.timestamp

    async def _wait_for_timestamp(self, key: bytes, timestamp: int, deadline: float) -> int:
        """Returns the cluster time once it has reached timestamp. A node would refuse a min_timestamp past deadline."""
        plan = plan_read(self._router.timeout, 0, trust_lease=True)
        call = Call(self._router.loop.create_future(), deadline, key, None, plan)
        self._router.submit_call(call)
        present = decode_get_result((await call.future).get).read_timestamp
        if (delay := (timestamp - present) / 1e9) > 0:
            if time.monotonic() + delay >= deadline:
                message = f"an earlier write has an unknown outcome, and can commit until {timestamp}"
                raise TidemarkError("unavailable", message)
            await asyncio.sleep(delay)
        return max(present, timestamp)

    def _get_deletion_bound(self, keys: list[bytes]) -> int:
        """Returns the lowest timestamp at which no earlier deletion of an interval can remove a write of keys."""
        if not self._unsettled_deletions:
            return 0
        deletions = [each for each in self._unsettled_deletions if each.max_timestamp >= self._min_timestamp]
        self._unsettled_deletions = deletions
        return max((each.max_timestamp + 1 for each in deletions for key in keys if contains_key(each, key)), default=0)

    def observe_commit(self, timestamp: int) -> None:
        self._min_timestamp = max(self._min_timestamp, timestamp + 1)

    def get_last_commit(self) -> int:
        return max(self._min_timestamp - 1, 0)

    def _add_fences(self, keys: list[bytes], call: Call, expiration: int) -> None:
        for key in keys:
            fence = self._fences[key] = self._fences.pop(key, Fence())
            fence.removal_time = time.monotonic() + _FENCE_RETENTION_SECONDS
            if call.request_id:
                fence.requests.add((call.key, call.request_id))
            else:
                fence.expiration = max(fence.expiration, expiration)

    async def _fence_earlier_writes(self, keys: list[bytes], next_request_id: str, deadline: float) -> int:
        """Cancels the earlier writes of keys that have a request ID. Returns the latest expiration of the others."""
        while self._fences and next(iter(self._fences.values())).removal_time < time.monotonic():
            self._fences.popitem(last=False)
        fences = [self._fences[key] for key in keys if key in self._fences]
        if not fences:
            return 0
        fences_by_request: defaultdict[tuple[bytes, str], list[Fence]] = defaultdict(list)
        for fence in fences:
            for request in fence.requests:
                fences_by_request[request].append(fence)
        fences_by_request.pop((min(keys), next_request_id), None)
        remaining = iter(fences_by_request.items())

        async def cancel_writes() -> None:
            for (key, request_id), request_fences in remaining:
                await self._cancel_write(key, request_id, deadline)
                for fence in request_fences:
                    fence.requests.discard((key, request_id))

        await asyncio.gather(*(cancel_writes() for _ in range(min(len(fences_by_request), _FENCE_CONCURRENCY))))
        return max(fence.expiration for fence in fences)

    def _start_cancellation(self, write: Call) -> None:
        """Records a refusal of write, for attempts that have left their gateway. After a failure, the fence remains."""
        future = WriteFuture(loop=self._router.loop)
        future.add_done_callback(WriteFuture.exception)  # Otherwise asyncio logs the expected refusal.
        request = _encode_cancellation(write.key, write.request_id)
        call = Call(future, write.deadline, write.key, request, None, write.request_id)
        self._router.loop.call_soon(self._router.submit_call, call)  # asyncio.run cancels tasks outside the loop.

    async def _cancel_write(self, key: bytes, request_id: str, deadline: float) -> None:
        try:
            await self._run_call(key, _encode_cancellation(key, request_id), request_id, deadline)
        except TidemarkError as error:
            if not is_recorded_error(error):
                message = f"the earlier write {request_id} of this key is not settled: {error.message}"
                raise TidemarkError("unavailable", message) from None

    def _abandon_write(
        self,
        add_fences: Callable[[Call, OutcomeUnknownError | None], None],
        write: Call,
        error: OutcomeUnknownError | None,
    ) -> None:
        if error is None:
            self._router.cancel_write(write)
        add_fences(write, error)

    async def _run_call(
        self,
        key: bytes,
        request: kv_pb2.Call,
        request_id: str,
        deadline: float,
        on_unknown_outcome: Callable[[Call, OutcomeUnknownError | None], None] | None = None,
    ) -> kv_pb2.Reply:
        future = WriteFuture(loop=self._router.loop)
        call = Call(future, deadline, key, request, None, request_id)
        future.on_unknown_outcome = on_unknown_outcome and partial(self._abandon_write, on_unknown_outcome, call)
        try:
            self._router.submit_call(call)
            return await future
        finally:
            future.on_unknown_outcome = None  # The reference cycle would keep the request until a collection.
