"""Tests ttl and delete_range."""

import pytest
from cluster import ADDRESSES, TLS

from tidemark import Client, OutcomeUnknownError, Put, TidemarkError
from tidemark._call import Call
from tidemark._router import Router


def test_ttl_and_delete_range() -> None:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        version = client.put("ttl/1", "", ttl=600)
        client.commit([Put("ttl/2", "", ttl=600)])
        client.transact(lambda transaction: transaction.put("ttl/3", "", ttl=600))
        assert [item.expires_at - item.timestamp for item in client.scan(prefix="ttl/")] == [600 * 10**9] * 3
        assert client.get("ttl/1").expires_at == version + 600 * 10**9
        with pytest.raises(TidemarkError, match="ttl"):
            client.put("ttl/4", "", ttl=0)
        with pytest.raises(TidemarkError, match="every key"):
            client.delete_range()
        with pytest.raises(TidemarkError, match="end"):
            client.delete_range(start="ttl/", end="")
        deleted_at = client.delete_range(start="ttl/", end="ttl/3")
        assert [item.key for item in client.scan(prefix="ttl/")] == [b"ttl/3"]
        assert client.get("ttl/1", timestamp=deleted_at - 1).timestamp == version


def test_write_commits_above_an_unsettled_deletion(monkeypatch: pytest.MonkeyPatch) -> None:
    submit_call, bounds = Router.submit_call, []

    def lose_deletion(router: Router, call: Call) -> None:
        if call.request is None or not call.request.HasField("delete_range"):
            return submit_call(router, call)
        bounds.append(call.request.delete_range.max_timestamp)
        call.record_lost_reply()
        return call.set_error(TidemarkError("unavailable", "the gateway is paused"))

    monkeypatch.setattr(Router, "submit_call", lose_deletion)
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        with pytest.raises(OutcomeUnknownError):
            client.delete_range(prefix="unsettled/", timeout=6)
        assert client.put("unsettled/1", "") > bounds[0] > 0


def test_expires_at() -> None:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        expires_at = client.put("until/0", "") + 3600 * 10**9
        client.put("until/0", "", expires_at=expires_at)
        client.commit([Put("until/1", "", expires_at=expires_at + 1)])
        client.write_batch([Put("until/2", "", expires_at=expires_at + 2)])
        client.transact(lambda transaction: transaction.put("until/3", "", expires_at=expires_at + 3))
        assert [item.expires_at - expires_at for item in client.scan(prefix="until/")] == [0, 1, 2, 3]
        for invalid in (0, expires_at // 10**9):
            with pytest.raises(TidemarkError, match="expires_at"):
                client.put("until/0", "", expires_at=invalid)
