"""Tests the writes that follow one with an unknown outcome."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from typing import Any

import pytest

from tidemark import AsyncClient, OutcomeUnknownError, Put, TidemarkError
from tidemark._call import Call
from tidemark._router import Router
from tidemark._types import PutOptions
from tidemark.v1 import kv_pb2

WRITES: dict[str, Callable[[AsyncClient, str], Awaitable[Any]]] = {
    "put": lambda client, key: client.put(key, "old"),
    "delete": lambda client, key: client.delete(key),
    "increment": lambda client, key: client.increment(key),
    "batch": lambda client, key: client.write_batch([Put(key, "old")]),
    "commit": lambda client, key: client.commit([Put(key, "old")]),
    "delete_range": lambda client, key: client.delete_range(prefix=key, timeout=600),
}


async def connect_client() -> AsyncClient:
    return await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30)


def intercept_writes(monkeypatch: pytest.MonkeyPatch) -> asyncio.Queue[Call]:
    """Returns the queue that gets all writes instead of a gateway, until monkeypatch.undo."""
    calls: asyncio.Queue[Call] = asyncio.Queue()
    submit_call = Router.submit_call
    monkeypatch.setattr(
        Router, "submit_call", lambda router, call: submit_call(router, call) if call.plan else calls.put_nowait(call)
    )
    return calls


def lose_reply(call: Call) -> None:
    call.record_lost_reply()
    call.set_error(TidemarkError("unavailable", "the test closed the connection"))


@pytest.mark.parametrize("is_reply_lost", [False, True])
@pytest.mark.parametrize("kind", WRITES)
def test_cancelled_write_cannot_change_the_next(
    monkeypatch: pytest.MonkeyPatch, kind: str, is_reply_lost: bool
) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            key, calls = f"cancelled/{kind}/{is_reply_lost}", intercept_writes(monkeypatch)
            task = asyncio.ensure_future(WRITES[kind](client, key))
            delayed = await calls.get()
            monkeypatch.undo()
            if is_reply_lost:
                lose_reply(delayed)
            task.cancel()
            timestamp = await client.put(key, "1")  # The task has not resumed yet.
            future: asyncio.Future[kv_pb2.Reply] = asyncio.Future()
            client._router.submit_call(Call(future, delayed.deadline, delayed.key, delayed.request, None))
            with pytest.raises(TidemarkError, match="timestamp_refused"):
                await future
            assert (await client.get(key)).timestamp == timestamp

    asyncio.run(run_test())


@pytest.mark.parametrize("has_caller_request_id", [False, True])
def test_cancelled_write_is_refused_unless_the_caller_can_repeat_it(
    monkeypatch: pytest.MonkeyPatch, has_caller_request_id: bool
) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            key, calls = f"abandoned/{has_caller_request_id}", intercept_writes(monkeypatch)
            options: PutOptions = {"request_id": "repeatable"} if has_caller_request_id else {}
            task = asyncio.ensure_future(client.put(key, "old", **options))
            delayed = await calls.get()
            task.cancel()
            await asyncio.wait([task])
            monkeypatch.undo()
            assert calls.qsize() == (0 if has_caller_request_id else 1)
            for call in [*(calls.get_nowait() for _ in range(calls.qsize())), delayed]:
                future: asyncio.Future[kv_pb2.Reply] = asyncio.Future()
                client._router.submit_call(Call(future, call.deadline, call.key, call.request, None))
                await asyncio.gather(future, return_exceptions=True)
            assert (await client.get(key)).value == (b"old" if has_caller_request_id else None)

    asyncio.run(run_test())


@pytest.mark.parametrize("is_draining", [False, True])
@pytest.mark.parametrize("value_bytes", [1, 100_000])
@pytest.mark.parametrize("options", [{"request_id": "own"}, {"skip_request_id": True}])
def test_gateway_does_not_start_a_cancelled_write(options: PutOptions, value_bytes: int, is_draining: bool) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            key, gateways = f"waiting/{next(iter(options))}/{value_bytes}/{is_draining}", client._router._ranked
            options["min_timestamp"] = (await client.get(key)).read_timestamp + 20 * 10**9
            task = asyncio.ensure_future(client.put(key, bytes(value_bytes), **options))
            while not any(gateway.pending for gateway in gateways):  # noqa: ASYNC110
                await asyncio.sleep(0)
            gateway = next(gateway for gateway in gateways if gateway.pending)
            await gateway.fetch_topology()
            if is_draining:
                gateway.start_draining()
            task.cancel()
            while gateway.pending:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
            assert (await client.get(key)).value is None
            if is_draining:
                await gateway.closed

    asyncio.run(run_test())


def test_unknown_deletion_delays_writes_for_seconds(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            calls = intercept_writes(monkeypatch)
            task = asyncio.ensure_future(client.delete_range(prefix="delayed/", timeout=600))
            lose_reply(deletion := await calls.get())
            monkeypatch.undo()
            with pytest.raises(OutcomeUnknownError):
                await task
            assert deletion.request
            assert await client.put("delayed/1", "") > deletion.request.delete_range.max_timestamp

    asyncio.run(run_test())


def test_repeat_of_a_partial_deletion_has_its_whole_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            calls = intercept_writes(monkeypatch)
            for codes in (["timestamp_refused", "outcome_unknown"], ["outcome_unknown"]):
                task = asyncio.ensure_future(client.delete_range(prefix="partial/", timeout=600))
                for code in codes:
                    (await calls.get()).set_error(TidemarkError(code, "the deletion passed its max_timestamp", 1))
                with pytest.raises(OutcomeUnknownError):
                    await task
            monkeypatch.undo()
            with pytest.raises(TidemarkError, match="unavailable: an earlier write has an unknown outcome"):
                await client.put("partial/1", "")

    asyncio.run(run_test())


def test_deletion_that_is_refused_at_its_timeout_is_unavailable(monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse_writes(router: Router, call: Call) -> None:
        if call.plan:
            submit_call(router, call)
        else:
            call.set_error(TidemarkError("timestamp_refused", "the deletion passed its max_timestamp"))

    async def run_test() -> None:
        async with await connect_client() as client:
            monkeypatch.setattr(Router, "submit_call", refuse_writes)
            with pytest.raises(TidemarkError, match="unavailable: the deletion timed out"):
                await client.delete_range(prefix="refused/")

    submit_call = Router.submit_call
    asyncio.run(run_test())


def test_deletion_cancels_unknown_writes_concurrently(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client, asyncio.timeout(60):
            calls, writes = intercept_writes(monkeypatch), [Put(f"many/{index}", "") for index in range(100)]
            batch = asyncio.ensure_future(client.write_batch(writes))
            for _ in writes:
                lose_reply(await calls.get())
            await batch
            deletion = asyncio.ensure_future(client.delete_range(prefix="many/"))
            cancellations = [await calls.get() for _ in writes]
            monkeypatch.undo()
            for call in cancellations:
                client._router.submit_call(call)
            assert await deletion > 0

    asyncio.run(run_test())
