"""Tests the holds of history."""

import pytest
from cluster import ADDRESSES, TLS

from tidemark import Client, ConditionFailedError, TidemarkError


def test_hold_is_created_renewed_and_released() -> None:
    with Client.connect(ADDRESSES, tls=TLS, timeout=30) as client:
        timestamp = client.put("held", "1")
        hold = client.create_hold(timestamp, ttl=600, label="report")
        assert (hold.timestamp, hold.is_partial) == (timestamp, False)
        assert hold.label.endswith("report")
        assert 60 < hold.ttl < 1000
        assert client.renew_hold(hold.id, 7200).ttl > 3600
        client.release_hold(hold.id)
        with pytest.raises(ConditionFailedError):
            client.renew_hold(hold.id, 60)
        with pytest.raises(TidemarkError, match="ttl is 0"):
            client.create_hold(timestamp, ttl=0)
