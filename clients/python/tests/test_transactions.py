"""Tests commit, transact and increment. The keys that start with "a" and with "z" are in different ranges."""

import asyncio
import os
import time
from collections.abc import Iterator
from typing import Any

import pytest
from cluster import ADDRESSES, TLS

import tidemark
from tidemark import (
    Add,
    AsyncClient,
    AsyncTransaction,
    Client,
    ConditionFailedError,
    Delete,
    OutcomeUnknownError,
    Put,
    ReadResult,
    TidemarkError,
    Transaction,
)
from tidemark._call import Call
from tidemark._client import AsyncOperations
from tidemark._gateway import Gateway
from tidemark.v1.kv_pb2 import KVCommitRequest


@pytest.fixture(scope="module")
def client() -> Iterator[Client]:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as connected:
        yield connected


def test_commit_and_increment(client: Client) -> None:
    version = client.commit([Put("a/commit", "text", if_timestamp=0), Put("z/commit", "5")])
    assert [item.timestamp for item in client.get_many(["a/commit", "z/commit"]).items] == [version, version]
    with pytest.raises(ConditionFailedError) as raised:
        client.commit([Delete("a/commit")], checks={"z/commit": 0})
    assert (raised.value.key, raised.value.timestamp) == (b"z/commit", version)
    with pytest.raises(TidemarkError, match="twice"):
        client.commit([Delete("a/commit"), Delete("a/commit")])
    assert [client.increment("z/commit", -7, request_id="add").value for _ in range(2)] == [-2, -2]
    with pytest.raises(ConditionFailedError):
        client.increment("a/commit")


def test_additions(client: Client) -> None:
    client.commit([Add("a/add/1", 5), Add("z/add/1", -5), Put("z/add/text", "text")])
    with pytest.raises(ConditionFailedError) as raised:
        client.commit([Add("a/add/1", 1), Add("z/add/text", 1)])
    assert raised.value.key == b"z/add/text"

    def add_and_read(transaction: Transaction) -> list[bytes]:
        transaction.put("a/add/2", "10")
        transaction.delete("a/add/3")
        for key in ("a/add/0", "a/add/1", "a/add/1", "a/add/2", "a/add/3", "z/add/1"):
            transaction.add(key, 2)
        items = [*transaction.scan(prefix="a/add/", page_size=1), *transaction.get_many(["z/add/1"])]
        return [item.value for item in items]

    expected = [b"2", b"9", b"12", b"2", b"-3"]
    assert client.transact(add_and_read).value == expected
    assert [item.value for item in client.get_many([*(f"a/add/{i}" for i in range(4)), "z/add/1"]).items] == expected

    def read_and_add(transaction: Transaction) -> None:
        transaction.get("z/add/text")
        transaction.add("z/add/text", 1)

    def add_and_get(transaction: Transaction) -> None:
        transaction.add("z/add/text", 1)
        transaction.get("z/add/text")

    for run in (read_and_add, add_and_get, lambda transaction: transaction.add("z/add/text", 1)):
        with pytest.raises(ConditionFailedError, match="not a decimal"):
            client.transact(run, timeout=30)


def test_scan_has_own_writes_and_conflicts_only_with_what_it_has_reached(client: Client) -> None:
    client.commit([Put(f"z/scan/{index}", "old") for index in (1, 2, 4, 5)])
    concurrent_keys = ["z/scan/00", "z/scan/9"]

    def read_own_writes(transaction: Transaction) -> bytes:
        for index in (0, 2, 3, 6):
            transaction.put(f"z/scan/{index}", "new")
        transaction.delete("z/scan/4")
        return b" ".join(item.key[-1:] + item.value for item in transaction.scan(prefix="z/scan/", page_size=2))

    def copy_second_key(transaction: Transaction) -> None:
        items = transaction.scan(prefix="z/scan/")
        transaction.put("a/second", [next(items), next(items)][1].key)
        client.put(concurrent_keys.pop(0), "")

    assert client.transact(read_own_writes).value == b"0new 1old 2new 3new 5old 6new"
    client.transact(copy_second_key)
    assert (client.get("a/second").value, concurrent_keys) == (b"z/scan/00", [])


# To the client, a write after its first read looks like an earlier one of a leaseholder whose clock is ahead.
@pytest.mark.parametrize("read_kind", ["get", "scan", "error", "client_error"])
def test_run_without_commit_is_repeated_if_it_may_lack_a_write(client: Client, read_kind: str) -> None:
    key, run_count = f"z/fresh/{read_kind}", 0

    def count_rows(transaction: Transaction) -> int:
        nonlocal run_count
        transaction.get("a/fresh")
        if (run_count := run_count + 1) == 1:
            client.put(key, "")
        items = list(transaction.scan(prefix=key, page_size=1)) if read_kind == "scan" else transaction.get_many([key])
        if read_kind == "error" and not items:
            raise KeyError(key)
        if read_kind == "client_error" and not items:
            raise TidemarkError("condition_failed", f"{key} is absent")
        return len(items)

    assert (client.transact(count_rows).value, run_count) == (1, 2)
    assert (client.transact(count_rows).value, run_count) == (1, 3)


def test_reads_of_new_keys_in_each_run_do_not_starve() -> None:
    keys: list[str] = []

    async def run_test() -> None:
        async with await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30) as client:

            async def read_new_key(transaction: AsyncTransaction) -> None:
                await transaction.get("a/fresh")
                keys.append(f"z/moving/{len(keys)}")
                await client.put(keys[-1], "")
                if await transaction.get(keys[-1]) is None:
                    raise KeyError(keys[-1])

            with pytest.raises(KeyError):
                await client.transact(read_new_key, timeout=60)

    asyncio.run(run_test())
    assert len(keys) == 3


def test_reads_of_new_intervals_do_not_starve_with_a_limited_token(client: Client) -> None:
    key, run_count = "shipment/0000000001", 0

    def scan_new_interval(transaction: Transaction) -> None:
        nonlocal run_count
        if (run_count := run_count + 1) <= 8:
            item = transaction.get(key)
            assert item
            client.put(key, item.value)
            assert not list(transaction.scan(start=f"shipment/new/{9 - run_count}", end="shipment0"))

    with Client.connect(ADDRESSES, tls=tidemark.TLS(TLS.ca), token=os.environ["READER_TOKEN"], timeout=30) as reader:
        reader.transact(scan_new_interval)
    assert run_count <= 3


def test_concurrent_transactions_lose_no_update() -> None:
    async def append_byte(transaction: AsyncTransaction) -> int:
        items = await asyncio.gather(transaction.get("a/log"), transaction.get("z/log"))
        first, second = (item.value if item else b"" for item in items)
        assert first == second
        transaction.put("a/log", first + b"x")
        transaction.put("z/log", first + b"x")
        return len(first)

    async def run_test() -> None:
        async with await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30) as client:
            results = await asyncio.gather(*(client.transact(append_byte, timeout=60) for _ in range(6)))
            assert sorted(result.value for result in results) == list(range(6))

    asyncio.run(run_test())


def test_reservation_is_short_unless_its_renewals_lapse(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    conflict_counts: dict[str, int] = {}
    renewals: list[KVCommitRequest] = []
    run_count, now, send_calls = 0, 0, Gateway.send_calls

    def record_commits(gateway: Gateway, calls: list[Call]) -> None:
        for commit in (call.request.commit for call in calls if call.request):
            if commit.max_timestamp == 1:
                renewals.append(commit)
            elif commit.read_keys:
                conflict_counts[commit.request_id] = commit.conflict_count
        send_calls(gateway, calls)

    def run_with_conflicts(transaction: Transaction) -> None:
        nonlocal run_count, now
        run_count, deadline = run_count + 1, time.monotonic() + 30
        now += run_count in (1, 6)
        transaction.get("a/reserved")
        transaction.put("z/reserved", "")
        while run_count == 5 and len(renewals) < 3:
            assert time.monotonic() < deadline
            time.sleep(0.01)
        if run_count < 7:
            client.commit([Put("a/reserved", "")], first_read_timestamp=1)

    monkeypatch.setattr(Gateway, "send_calls", record_commits)
    monkeypatch.setattr("tidemark._reservation.monotonic", lambda: now)
    client.transact(run_with_conflicts)
    assert list(conflict_counts.values()) == [0, 1, 2, 3, 3, 5, 3]
    assert (*renewals[0].read_keys, renewals[0].request_id, renewals[0].conflict_count) == (b"a/reserved", "", 3)


@pytest.mark.parametrize("is_scan", [False, True])
def test_transaction_reserves_nothing_while_its_rows_expire(
    client: Client, monkeypatch: pytest.MonkeyPatch, is_scan: bool
) -> None:
    conflict_counts: list[int] = []
    read_timestamps = [0]
    read_snapshot = AsyncTransaction._read_snapshot

    async def read_expiring_rows(*arguments: Any) -> ReadResult:
        result = await read_snapshot(*arguments)
        run_duration = result.read_timestamp - read_timestamps[-1]
        result.items[0].expires_at = result.read_timestamp + run_duration + (len(conflict_counts) in (2, 3, 5, 6, 7))
        if len(conflict_counts) == 7:
            result.items[0].timestamp = result.read_timestamp
        return result

    async def refuse_commit(*_: object, conflict_count: int, read_timestamp: int, **_options: object) -> int:
        read_timestamps.append(read_timestamp)
        conflict_counts.append(conflict_count)
        if len(conflict_counts) < 9:
            conflict.timestamp = await asyncio.to_thread(client.put, "a/unrelated", "")
            raise conflict
        return 1

    def count_rows(transaction: Transaction) -> None:
        if is_scan and len(conflict_counts) == 8:
            next(transaction.scan(prefix="a/expiring"))
        items = list(transaction.scan(prefix="a/expiring")) if is_scan else transaction.get_many(["a/expiring"])
        transaction.put("z/expiring", str(len(items)))

    client.put("a/expiring", "")
    with pytest.raises(ConditionFailedError) as raised:
        client.commit([Put("a/expiring", "", if_timestamp=1)])
    conflict = raised.value
    monkeypatch.setattr(AsyncTransaction, "_read_snapshot", read_expiring_rows)
    monkeypatch.setattr(AsyncOperations, "commit", refuse_commit)
    monkeypatch.setattr("tidemark._reservation.monotonic", lambda: 0)
    client.transact(count_rows)
    assert conflict_counts == [0, 1, 2, 3, 3, 0, 0, 3, 0 if is_scan else 3]


def test_delayed_commit_cannot_overwrite_the_next_write(monkeypatch: pytest.MonkeyPatch) -> None:
    writes = [Put("z/fenced", "old"), Put("a/fenced", "old")]

    async def run_test() -> None:
        async with await AsyncClient.connect(ADDRESSES, tls=TLS, timeout=30) as client:
            monkeypatch.setattr(Gateway, "send_calls", lambda gateway, calls: gateway.pending.update({0: calls[0]}))
            with pytest.raises(OutcomeUnknownError) as raised:
                await client.commit(writes, timeout=0.5)
            monkeypatch.undo()
            await client.put("z/fenced", "new")
            with pytest.raises(TidemarkError, match="timestamp_refused"):
                await client.commit(writes, request_id=raised.value.request_id)

    asyncio.run(run_test())
