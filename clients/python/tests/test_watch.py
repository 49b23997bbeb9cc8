"""Tests watch."""

import asyncio
import os
import socket
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing, suppress
from dataclasses import replace
from unittest import mock

import grpc
import pytest
from cluster import ADDRESSES, TLS

from tidemark import AsyncClient, Client, Put, TidemarkError
from tidemark._gateway import Gateway
from tidemark._receive_timeout import ReceiveTimeout
from tidemark.v1.directory_pb2 import GetTopologyRequest, GetTopologyResponse
from tidemark.v1.watch_pb2 import WatchRequest, WatchResponse


def test_snapshot_and_transactions_across_failures(monkeypatch: pytest.MonkeyPatch) -> None:
    receive_changes, interrupted = Gateway.receive_changes, set()

    async def fail_after_new_change(
        gateway: Gateway, request: WatchRequest, receive_timeout: ReceiveTimeout
    ) -> AsyncGenerator[WatchResponse, None]:
        async with aclosing(receive_changes(gateway, request, receive_timeout)) as responses:
            async for response in responses:
                if response.changes and not response.is_snapshot and response.changes[0].timestamp not in interrupted:
                    interrupted.add(response.changes[0].timestamp)
                    yield WatchResponse(changes=response.changes[:1])
                    raise TidemarkError("unavailable", "the gateway has failed")
                yield response

    monkeypatch.setattr(Gateway, "receive_changes", fail_after_new_change)
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        client.put("watch/old", "0")
        with closing(client.watch(prefix="watch/", snapshot=True, transactions=True)) as batches:
            start, snapshot = next(batches), next(batches)
            assert (start.is_snapshot, start.changes, bool(start.cursor)) == (True, [], True)
            assert snapshot.is_snapshot
            assert [(row.key, row.value) for row in snapshot.changes] == [(b"watch/old", b"0")]
            kinds = ([change.kind for change in batch.changes] for batch in batches if batch.changes)
            client.commit([Put("watch/a", "1"), Put("watch/b", "2", ttl=0.001)])
            assert [next(kinds), next(kinds)] == [["put", "put"], ["expire"]]
            client.delete("watch/a")
            client.delete_range(prefix="watch/")
            assert [next(kinds), next(kinds)] == [["delete"], ["delete_range"]]
        assert interrupted
        with pytest.raises(TidemarkError, match="other keys"):
            next(client.watch(prefix="other/", cursor=snapshot.cursor))
        resumed = client.watch(prefix="watch/", cursor=snapshot.cursor)
        assert next(change for batch in resumed for change in batch.changes).key == b"watch/a"
    with pytest.raises(TidemarkError, match="closed"):
        list(resumed)


def test_message_that_takes_longer_than_the_first_timeout_arrives(monkeypatch: pytest.MonkeyPatch) -> None:
    (call_type,) = grpc.aio.UnaryStreamCall.__subclasses__()[:1]
    read = call_type.read

    async def read_slowly(call: grpc.aio.UnaryStreamCall[bytes, bytes]) -> object:
        encoded = await read(call)
        if isinstance(encoded, bytes) and WatchResponse.FromString(encoded).changes:
            await asyncio.sleep(4)
        return encoded

    async def run_test() -> None:
        async with await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30) as client, asyncio.timeout(60):
            timestamp = await client.put("slow/photo", "")
            async with aclosing(client.watch(prefix="slow/", timestamp=timestamp - 1)) as batches:
                while not (await anext(batches)).changes:
                    pass

    monkeypatch.setattr(call_type, "read", read_slowly)
    asyncio.run(run_test())


def test_resumed_watch_outlasts_failures_before_its_next_cursor(monkeypatch: pytest.MonkeyPatch) -> None:
    async def fail_after_timeout(*_: object) -> AsyncGenerator[WatchResponse, None]:
        monkeypatch.undo()
        yield WatchResponse()
        await asyncio.sleep(0.1)
        raise TidemarkError("unavailable", "the gateway has failed")

    async def run_test() -> None:
        async with await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30) as client:
            async with aclosing(client.watch(prefix="resumed/")) as batches:
                cursor = (await anext(batches)).cursor
            client._router.timeout = 0.05
            monkeypatch.setattr(Gateway, "receive_changes", fail_after_timeout)
            async with aclosing(client.watch(prefix="resumed/", cursor=cursor)) as batches:
                assert (await anext(batches)).cursor

    asyncio.run(run_test())


def test_watch_ends_once_another_cluster_has_its_address() -> None:
    async def run_test() -> None:
        client = await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30)
        async with client, asyncio.timeout(60), aclosing(client.watch(prefix="replaced/")) as batches:
            await anext(batches)
            router = client._router
            router.timeout, router.metadata = 0.1, (("tidemark-cluster-id", "former"),)
            for gateway in router._gateways:
                gateway.fail_calls(TidemarkError("unavailable", "the node is lost"))
            with pytest.raises(TidemarkError, match="history_collected"):
                _ = [batch async for batch in batches]

    asyncio.run(run_test())


def test_watch_ends_once_no_certificate_is_accepted() -> None:
    async def run_test() -> None:
        client = await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30)
        async with client, asyncio.timeout(60), aclosing(client.watch(prefix="rotated/")) as batches:
            await anext(batches)
            router = client._router
            router.timeout, router._tls = 0.1, replace(TLS, ca=TLS.certificate or b"")
            for gateway in router._gateways:
                gateway.fail_calls(TidemarkError("unavailable", "the node restarts"))
            with pytest.raises(TidemarkError, match=r"unauthenticated.*certificate"):
                _ = [batch async for batch in batches]

    asyncio.run(run_test())


def test_receive_timeout_returns_to_its_minimum_after_a_pause(monkeypatch: pytest.MonkeyPatch) -> None:
    timeouts: list[float] = []

    async def pause_after_progress(
        _gateway: Gateway, _request: WatchRequest, receive_timeout: ReceiveTimeout
    ) -> AsyncGenerator[WatchResponse, None]:
        for index in range(5):
            receive_timeout.record_wait(0.2)
            yield WatchResponse(cursor=str(index))
        timeouts.append(receive_timeout.seconds)
        receive_timeout.record_wait(20)
        raise TidemarkError("unavailable" if len(timeouts) < 4 else "invalid_argument", "the test ended the stream")

    monkeypatch.setattr(Gateway, "receive_changes", pause_after_progress)
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client, pytest.raises(TidemarkError, match="invalid_arg"):
        list(client.watch())
    assert timeouts == [3] * 4


def test_idle_watch_starts_no_task_for_each_message() -> None:
    async def run_test() -> None:
        client = await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30)
        async with client, aclosing(client.watch(prefix="idle/")) as batches:
            await anext(batches)
            loop, batch_count = asyncio.get_running_loop(), 10
            with mock.patch.object(loop, "create_task", wraps=loop.create_task) as create_task:
                for _ in range(batch_count):
                    await anext(batches)
            assert create_task.call_count < batch_count

    asyncio.run(run_test())


@pytest.mark.parametrize("is_gateway_closed", [False, True])
def test_unanswered_watch_ends_and_keeps_its_receive_timeout(is_gateway_closed: bool) -> None:
    async def run_test(address: str) -> None:
        async with await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]]) as client, asyncio.timeout(60):
            gateway, receive_timeout = Gateway(client._router, address, None), ReceiveTimeout()
            gateway.round_trip = 0
            receive_timeout.seconds = expected_seconds = 300 if is_gateway_closed else 0.1
            response = asyncio.ensure_future(anext(gateway.receive_changes(WatchRequest(), receive_timeout)))
            await asyncio.wait([response], timeout=0.1 if is_gateway_closed else None)
            gateway.fail_calls(TidemarkError("unavailable", "the node is unresponsive"))
            await gateway.close_channel()
            with pytest.raises(TidemarkError, match="stopped sending changes"):
                await response
            assert receive_timeout.seconds == expected_seconds

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run_test(f"127.0.0.1:{listener.getsockname()[1]}"))


@pytest.mark.parametrize("is_watch", [False, True])
@pytest.mark.parametrize("event", ["close", "cancel", "pending cancel"])
def test_call_ignores_a_handled_cancellation_of_its_task(is_watch: bool, event: str) -> None:
    async def run_call(gateway: Gateway) -> None:
        task = asyncio.current_task()
        assert task
        task.cancel()
        with suppress(asyncio.CancelledError):  # Like a failed TaskGroup of Python 3.11, this leaves cancelling() at 1.
            await asyncio.sleep(0)
        if event == "pending cancel":  # The SIGINT handler of asyncio.run cancels a running task.
            task.cancel()
        if is_watch:
            receive_timeout = ReceiveTimeout()
            receive_timeout.seconds = 300
            await anext(gateway.receive_changes(WatchRequest(), receive_timeout))
        else:
            await gateway.call_directory("GetTopology", GetTopologyRequest(), GetTopologyResponse, 300)

    async def run_test(address: str) -> None:
        async with await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]]) as client, asyncio.timeout(60):
            gateway = Gateway(client._router, address, None)
            gateway.round_trip = 0
            task = asyncio.ensure_future(run_call(gateway))
            await asyncio.wait([task], timeout=0.1)
            if event == "cancel":
                task.cancel()
            gateway.fail_calls(TidemarkError("unavailable", "the node is unresponsive"))
            await gateway.close_channel()
            await asyncio.wait([task])
            assert task.cancelled() == (event != "close")
            assert task.cancelled() or isinstance(task.exception(), TidemarkError)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run_test(f"127.0.0.1:{listener.getsockname()[1]}"))
