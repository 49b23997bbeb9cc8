"""Tests batching, and lost requests and replies."""

import asyncio
import os
from typing import Any

import pytest

from tidemark import AsyncClient, OutcomeUnknownError, TidemarkError
from tidemark._gateway import Gateway
from tidemark.v1 import types_pb2

ADDRESSES = [os.environ["PLAINTEXT_ADDRESS"]]


async def connect_client() -> AsyncClient:
    return await AsyncClient.connect(ADDRESSES, timeout=30)


def test_invalid_input_fails_only_its_own_call() -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            first, second = await client.put("batch", "1"), await client.put("batch", "2")
            untyped: Any = client
            results = await asyncio.gather(
                untyped.get("batch", timestamp=first),
                untyped.get("batch", timestamp=second),
                untyped.get("", timestamp=first),
                untyped.get(None),
                untyped.get("batch", timestamp=float(first)),
                untyped.get("batch", timestamp=0),
                untyped.get("batch", staleness=3, timestamp=first),
                untyped.get_many(["k" * 4096] * 6000),
                untyped.put("batch", "3", if_timestamp=None),
                untyped.put("batch", "3", if_version=first),
                untyped.put("batch", bytes(2 << 20)),
                return_exceptions=True,
            )
            outcomes = [
                result.code if isinstance(result, TidemarkError) else getattr(result, "value", result)
                for result in results
            ]
            assert outcomes == [b"1", b"2"] + 9 * ["invalid_argument"]

    asyncio.run(run_test())


def test_lost_reply_is_settled(monkeypatch: pytest.MonkeyPatch) -> None:
    def drop_response(gateway: Gateway, response: object) -> None:
        monkeypatch.undo()
        gateway.fail_calls(TidemarkError("unavailable", "the test closed the connection"))

    async def run_test() -> None:
        async with await connect_client() as client:
            monkeypatch.setattr(Gateway, "_handle_response", drop_response)
            assert await client.put("settled", "1", if_timestamp=0) == (await client.get("settled")).timestamp
            monkeypatch.setattr(Gateway, "_handle_response", drop_response)
            with pytest.raises(OutcomeUnknownError):
                await client.put("settled", "2", skip_request_id=True)

    asyncio.run(run_test())


def test_delayed_write_cannot_overwrite_the_next(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client, await connect_client() as other:
            monkeypatch.setattr(Gateway, "send_calls", lambda gateway, calls: gateway.pending.update({0: calls[0]}))
            with pytest.raises(OutcomeUnknownError) as raised:
                await client.put("fenced", "old", timeout=0.5)
            monkeypatch.undo()
            await client.put("fenced", "new")
            with pytest.raises(TidemarkError, match="timestamp_refused"):
                await other.put("fenced", "old", request_id=raised.value.request_id)
            assert (await client.get("fenced")).value == b"new"

    asyncio.run(run_test())


def test_retried_write_without_a_request_id_is_fenced_by_its_expiration(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            expiration = await client.put("expiring", "first") + 2 * 10**9
            errors = [types_pb2.Error(code="outcome_unknown", timestamp=expiration), types_pb2.Error(code="overloaded")]
            monkeypatch.setattr(Gateway, "send_calls", lambda self, calls: self._handle_error(calls[0], errors.pop()))
            with pytest.raises(OutcomeUnknownError) as raised:
                await client.put("expiring", "old", skip_request_id=True)
            monkeypatch.undo()
            assert raised.value.timestamp == expiration
            assert await client.put("expiring", "new") >= expiration

    asyncio.run(run_test())


def test_overloaded_has_its_reason_and_retry_delay(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await connect_client() as client:
            await client.put("refused", "first")
            refusal = types_pb2.Error(code="overloaded", reason="memory", retry_after={"nanos": 500_000_000})
            monkeypatch.setattr(Gateway, "send_calls", lambda self, calls: self._handle_error(calls[0], refusal))
            with pytest.raises(TidemarkError) as raised:
                await client.put("refused", "second", timeout=0.3)
            assert (raised.value.code, raised.value.reason, raised.value.retry_after) == ("overloaded", "memory", 0.5)

    asyncio.run(run_test())
