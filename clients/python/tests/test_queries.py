"""Tests count, aggregate, reverse and keys_only."""

import pytest
from cluster import ADDRESSES, TLS

from tidemark import AggregateResult, Client, CountResult, Group, Put, TidemarkError


def test_count_reverse_and_keys_only() -> None:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        timestamp = client.commit([Put(f"query/{index}", "value") for index in range(4)])
        client.delete("query/1")
        assert client.count(prefix="query/").count == 3
        assert client.count(start="query/1", end="query/3", timestamp=timestamp) == CountResult(2, timestamp)
        items = client.scan(prefix="query/", reverse=True, keys_only=True, page_size=2)
        assert [item.key + item.value for item in items] == [b"query/3", b"query/2", b"query/0"]


def test_aggregate() -> None:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        rows = {"lane/a:1": str(2**62), "lane/a:2": "-3", "lane/b:1": "5"}
        timestamp = client.commit([Put(key, value) for key, value in rows.items()])
        client.put("lane/b:2", "text")
        result = client.aggregate(prefix="lane/", group_segments=1, separator=":", values=True, timestamp=timestamp)
        groups = [Group(b"lane/a", 2, 2**62 - 3, -3, 2**62), Group(b"lane/b", 1, 5, 5, 5)]
        assert result == AggregateResult(groups, timestamp)
        assert client.aggregate(prefix="lane/", group_segments=1).groups == [Group(b"lane", 4)]
        assert client.aggregate(prefix="no-lane/", values=True, staleness=0.5).groups == [Group(b"", 0, 0)]
        assert client.aggregate(prefix="no-lane/", group_segments=1, max_staleness=10).groups == []
        with pytest.raises(TidemarkError, match="lane/b:2"):
            client.aggregate(prefix="lane/", values=True)
        with pytest.raises(TidemarkError, match="separator"):
            client.aggregate(separator="")
