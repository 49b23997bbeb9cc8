"""The data operations, for asyncio. _blocking derives the blocking form from them."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from time import monotonic
from typing import Self, Unpack

from . import _holds
from ._call import Call
from ._errors import TidemarkError
from ._messages import (
    MAX_KEY_BYTES,
    ReadPlan,
    check_boolean,
    check_delta,
    check_integer,
    check_timeout,
    create_argument_error,
    decode_get_result,
    decode_read_result,
    encode_commit,
    encode_data,
    encode_delete_range,
    encode_key,
    encode_keys,
    encode_put,
    encode_write_options,
    plan_read,
)
from ._reservation import Reservation
from ._router import Router
from ._transaction import AsyncTransaction, TransactionHistory
from ._types import (
    Add,
    AggregateOptions,
    AggregateResult,
    ClientOptions,
    CommitOptions,
    CountOptions,
    CountResult,
    Data,
    Delete,
    DeleteRangeOptions,
    GetResult,
    Group,
    Hold,
    IncrementResult,
    Item,
    Put,
    PutOptions,
    ReadOptions,
    ReadResult,
    Result,
    ScanOptions,
    TransactionResult,
    WriteOptions,
)
from ._watch import WatchBatch, WatchOptions, watch_changes
from ._writer import Writer
from .v1 import kv_pb2

_BATCH_CONCURRENCY = 1000


class AsyncOperations:
    """The operations of a client and of its sessions. Each raises TidemarkError."""

    def __init__(self, router: Router, writer: Writer) -> None:
        self._router, self._writer = router, writer
        self._session_timestamp = 0

    async def get(self, key: Data, **options: Unpack[ReadOptions]) -> GetResult:
        """Reads one key. Concurrent calls share messages."""
        router = self._router
        plan = plan_read(router.timeout, self._session_timestamp, **options)
        call = Call(asyncio.Future(loop=router.loop), monotonic() + plan.timeout, encode_key(key), None, plan)
        router.submit_call(call)
        return decode_get_result((await call.future).get)

    async def get_many(self, keys: Sequence[Data], **options: Unpack[ReadOptions]) -> ReadResult:
        """Reads 1 to 10,000 keys at one timestamp."""
        encoded_keys = encode_keys(keys)
        plan = plan_read(self._router.timeout, self._session_timestamp, **options)
        request = kv_pb2.Call(get=kv_pb2.GetRequest(keys=encoded_keys, options=plan.options))
        return decode_read_result((await self._run_read(encoded_keys[0], request, plan)).get)

    async def scan_page(self, **options: Unpack[ScanOptions]) -> ReadResult:
        """Reads one page. The scan is finished when a page has no cursor, not when a page is short."""
        return await anext(self.scan_pages(**options))

    async def scan_pages(self, **options: Unpack[ScanOptions]) -> AsyncIterator[ReadResult]:
        """Iterates over the pages of one snapshot. The timeout applies to each page."""
        if not isinstance(cursor := options.pop("cursor", ""), str):
            raise create_argument_error("cursor", cursor, "a str")
        request = kv_pb2.ScanRequest(
            prefix=encode_data("prefix", options.pop("prefix", b"")),
            start=encode_data("start", options.pop("start", b"")),
            end=encode_data("end", options.pop("end", b"")),
            limit=check_integer("page_size", options.pop("page_size", 0), 10_000),
            cursor=cursor,
            reverse=check_boolean("reverse", options.pop("reverse", False)),
            keys_only=check_boolean("keys_only", options.pop("keys_only", False)),
        )
        plan = plan_read(self._router.timeout, self._session_timestamp, **options)
        request.options.CopyFrom(plan.options)
        key = request.prefix or request.start
        while True:
            page = (await self._run_read(key, kv_pb2.Call(scan=request), plan)).scan
            yield decode_read_result(page, page.cursor)
            if not page.cursor:
                return
            request.cursor, key = page.cursor, page.items[-1].key if page.items else key

    async def scan(self, **options: Unpack[ScanOptions]) -> AsyncIterator[Item]:
        """Iterates over the items of one snapshot, in key order. The timeout applies to each page."""
        async for page in self.scan_pages(**options):
            for item in page.items:
                yield item

    async def count(self, **options: Unpack[CountOptions]) -> CountResult:
        """Returns the number of selected keys, which the replicas count in parallel."""
        request = kv_pb2.CountRequest(
            prefix=encode_data("prefix", options.pop("prefix", b"")),
            start=encode_data("start", options.pop("start", b"")),
            end=encode_data("end", options.pop("end", b"")),
        )
        plan = plan_read(self._router.timeout, self._session_timestamp, **options)
        request.options.CopyFrom(plan.options)
        response = (await self._run_read(request.prefix or request.start, kv_pb2.Call(count=request), plan)).count
        return CountResult(response.count, response.read_timestamp)

    async def aggregate(self, **options: Unpack[AggregateOptions]) -> AggregateResult:
        """Returns the totals of up to 100,000 groups of keys at one timestamp, which the replicas compute."""
        request = kv_pb2.AggregateRequest(
            prefix=encode_data("prefix", options.pop("prefix", b"")),
            start=encode_data("start", options.pop("start", b"")),
            end=encode_data("end", options.pop("end", b"")),
            group_segments=check_integer("group_segments", options.pop("group_segments", 0), MAX_KEY_BYTES),
            separator=encode_data("separator", options.pop("separator", "/"), 1),
            values=check_boolean("values", options.pop("values", False)),
        )
        plan = plan_read(self._router.timeout, self._session_timestamp, **options)
        request.options.CopyFrom(plan.options)
        reply = await self._run_read(request.prefix or request.start, kv_pb2.Call(aggregate=request), plan)
        if request.values:
            groups = [
                Group(each.key, each.count, each.sum, each.min, each.max) if each.count else Group(each.key, 0, 0)
                for each in reply.aggregate.groups
            ]
        else:
            groups = [Group(each.key, each.count) for each in reply.aggregate.groups]
        return AggregateResult(groups, reply.aggregate.read_timestamp)

    async def create_hold(
        self, timestamp: int, *, ttl: float = 60, label: str = "", allow_partial: bool = False
    ) -> Hold:
        """Keeps timestamp readable for ttl, beyond the retention period. The hold does not renew itself."""
        return await _holds.create_hold(self._router, timestamp, ttl, label, allow_partial)

    async def renew_hold(self, hold_id: int, ttl: float) -> Hold:
        """Makes a hold last at least ttl from now. Raises ConditionFailedError if it has ended."""
        return await _holds.renew_hold(self._router, hold_id, ttl)

    async def release_hold(self, hold_id: int) -> None:
        """Ends a hold, which may have ended already."""
        await _holds.release_hold(self._router, hold_id)

    async def put(self, key: Data, value: Data, **options: Unpack[PutOptions]) -> int:
        """Sets a key, and returns the commit timestamp."""
        request = kv_pb2.Call(put=encode_put(key, value, options))
        key = request.put.key
        reply = await self._run_write([key], request, request.put.options, options)
        return self._observe_commit(reply.put.timestamp)

    async def delete(self, key: Data, **options: Unpack[WriteOptions]) -> int:
        """Removes a key, which may be absent, and returns the commit timestamp."""
        key = encode_key(key)
        request = kv_pb2.Call(delete=kv_pb2.DeleteRequest(key=key, options=encode_write_options(options)))
        reply = await self._run_write([key], request, request.delete.options, options)
        return self._observe_commit(reply.delete.timestamp)

    async def delete_range(self, **options: Unpack[DeleteRangeOptions]) -> int:
        """Removes the selected keys, atomically in each range, and returns the highest commit timestamp.

        After OutcomeUnknownError some ranges may be deleted, and the call can be repeated.
        """
        request, timeout = encode_delete_range(options), self._get_timeout(options)
        deadline, first_key = monotonic() + timeout, (request.prefix or request.start or b"\0")[:MAX_KEY_BYTES]
        return self._observe_commit(await self._writer.run_delete_range(first_key, request, deadline))

    async def increment(self, key: Data, delta: int = 1, **options: Unpack[WriteOptions]) -> IncrementResult:
        """Adds delta to a value that is a decimal int64. An absent key counts as 0."""
        key, delta = encode_key(key), check_delta(delta)
        increment = kv_pb2.IncrementRequest(key=key, delta=delta, options=encode_write_options(options))
        request = kv_pb2.Call(increment=increment)
        reply = await self._run_write([key], request, request.increment.options, options)
        return IncrementResult(reply.increment.value, self._observe_commit(reply.increment.timestamp))

    async def commit(self, writes: Sequence[Put | Delete | Add], **options: Unpack[CommitOptions]) -> int:
        """Applies writes atomically, and returns their timestamp. A conflict raises ConditionFailedError."""
        request = kv_pb2.Call(commit=encode_commit(writes, dict(options)))
        keys = [write.key for write in request.commit.writes]
        reply = await self._run_write(keys, request, request.commit, options)
        return self._observe_commit(reply.commit.timestamp)

    async def transact(
        self,
        run: Callable[[AsyncTransaction], Awaitable[Result]],
        *,
        timeout: float | None = None,  # noqa: ASYNC109 - As in the other calls, it also goes to the node.
        skip_request_id: bool = False,
    ) -> TransactionResult[Result]:
        """Calls run with a snapshot, and commits its writes, unless it raises an exception.

        After a conflict, run is called again with a newer snapshot, so it should have no other effects.
        That also holds for a run that fails or writes nothing.
        timeout bounds all runs together. Without it, each read and commit has the client's timeout.
        """
        history = self._begin_transaction(timeout, skip_request_id)
        try:
            while True:
                transaction = AsyncTransaction(history)
                try:
                    value = await run(transaction)
                except Exception as error:
                    if await transaction._confirm_error(error):
                        raise
                    continue
                if (timestamp := await transaction._try_commit()) is not None:
                    return TransactionResult(value, timestamp)
        finally:
            history.reservation.stop_renewal()

    async def write_batch(self, writes: Sequence[Put | Delete]) -> list[int | TidemarkError]:
        """Runs independent writes, neither atomically nor in order. Returns the commit timestamp or error of each."""
        if not isinstance(writes, Sequence) or not all(isinstance(write, Put | Delete) for write in writes):
            raise create_argument_error("writes", writes, "a list of Put and Delete")
        results: list[int | TidemarkError] = [0] * len(writes)
        remaining = enumerate(writes)

        async def run_writes() -> None:
            for index, write in remaining:
                try:
                    if isinstance(write, Put):
                        results[index] = await self.put(write.key, write.value, **write.options)
                    else:
                        results[index] = await self.delete(write.key, **write.options)
                except TidemarkError as error:
                    results[index] = error

        await asyncio.gather(*(run_writes() for _ in range(min(len(writes), _BATCH_CONCURRENCY))))
        return results

    async def _run_read(self, key: bytes, request: kv_pb2.Call, plan: ReadPlan) -> kv_pb2.Reply:
        call = Call(self._router.loop.create_future(), monotonic() + plan.timeout, key, request, plan)
        self._router.submit_call(call)
        return await call.future

    def _begin_transaction(self, timeout: float | None, skips_request_id: bool) -> TransactionHistory:
        deadline = None if timeout is None else monotonic() + check_timeout(timeout)
        min_timestamp = max(self._session_timestamp, self._writer.get_last_commit())
        reservation = Reservation(self._writer)
        return TransactionHistory(self, min_timestamp, self._router.timeout, deadline, skips_request_id, reservation)

    def _get_timeout(self, options: WriteOptions | CommitOptions | DeleteRangeOptions) -> float:
        return check_timeout(options.get("timeout", self._router.timeout))

    async def _run_write(
        self,
        keys: list[bytes],
        request: kv_pb2.Call,
        encoded: kv_pb2.WriteOptions | kv_pb2.KVCommitRequest,
        options: WriteOptions | CommitOptions,
    ) -> kv_pb2.Reply:
        return await self._writer.run_write(keys, request, encoded, self._get_timeout(options), "request_id" in options)

    def _observe_commit(self, timestamp: int) -> int:
        self._writer.observe_commit(timestamp)
        return timestamp


class AsyncSession(AsyncOperations):
    """Its reads with staleness, max_staleness or min_timestamp see its own writes."""

    def get_timestamp(self) -> int:
        """Returns the highest timestamp that the session has written or observed."""
        return self._session_timestamp

    def observe_timestamp(self, timestamp: int) -> None:
        """Makes later reads see everything up to timestamp, such as the writes of a session in another process."""
        self._session_timestamp = max(self._session_timestamp, check_integer("timestamp", timestamp))

    def _observe_commit(self, timestamp: int) -> int:
        self.observe_timestamp(timestamp)
        return super()._observe_commit(timestamp)


class AsyncClient(AsyncOperations):
    """A client for one event loop. Create it with connect, and share it between tasks."""

    @classmethod
    async def connect(cls, addresses: Sequence[str], **options: Unpack[ClientOptions]) -> Self:
        """Connects to any of addresses (HOST:PORT), and finds the other nodes through it."""
        router = Router(addresses, **options)
        try:
            await router.connect_nodes()
        except BaseException:
            await router.close_connections()
            raise
        return cls(router, Writer(router))

    def watch(self, **options: Unpack[WatchOptions]) -> AsyncGenerator[WatchBatch, None]:
        """Iterates over the changes of the selected keys, and resumes by itself on another node.

        The changes above the last resolved timestamp are then repeated, unless transactions is set.
        """
        return watch_changes(self._router, options)

    def create_session(self) -> AsyncSession:
        """Returns a session that reads its own writes. It uses the client's connections, and needs no closing."""
        return AsyncSession(self._router, self._writer)

    async def close(self) -> None:
        """Fails the calls in progress, and closes the connections."""
        await self._router.close_connections()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
