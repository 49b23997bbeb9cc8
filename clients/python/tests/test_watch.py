"""Tests watch."""

from collections.abc import AsyncGenerator
from contextlib import aclosing, closing

import pytest
from cluster import ADDRESSES, TLS

from tidemark import Client, Put, TidemarkError
from tidemark._gateway import Gateway
from tidemark.v1.watch_pb2 import WatchRequest, WatchResponse


def test_snapshot_and_transactions_across_failures(monkeypatch: pytest.MonkeyPatch) -> None:
    receive_changes, interrupted = Gateway.receive_changes, set()

    async def fail_after_new_change(gateway: Gateway, request: WatchRequest) -> AsyncGenerator[WatchResponse, None]:
        async with aclosing(receive_changes(gateway, request)) as responses:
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
