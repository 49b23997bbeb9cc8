"""Tests the client's own bound for reads with a staleness."""

import asyncio
import os
import time

import pytest

from tidemark import AsyncClient, ReadOptions, TidemarkError
from tidemark._cluster_clock import ClusterClock
from tidemark._gateway import Gateway
from tidemark.v1 import directory_pb2, kv_pb2, types_pb2


@pytest.mark.parametrize("options", [ReadOptions(staleness=0.1), ReadOptions(max_staleness=0.1)])
def test_answer_from_before_a_pause_is_refused(monkeypatch: pytest.MonkeyPatch, options: ReadOptions) -> None:
    handle_response, old_reply_count = Gateway._handle_response, 0

    def age_replies(gateway: Gateway, response: kv_pb2.PipelineResponse) -> None:
        nonlocal old_reply_count
        for reply in response.replies:
            for result in (reply.get, reply.scan, reply.count):
                if result.read_timestamp and old_reply_count:
                    result.read_timestamp, old_reply_count = 1, old_reply_count - 1
        handle_response(gateway, response)

    async def run_test() -> None:
        nonlocal old_reply_count
        async with await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30) as client:
            monkeypatch.setattr(Gateway, "_handle_response", age_replies)
            for read in (
                lambda: client.get("paused", **options),
                lambda: client.scan_page(prefix="paused", **options),
                lambda: client.count(prefix="paused", **options),
            ):
                old_reply_count = 2
                assert (await read()).read_timestamp > 1
            old_reply_count = 1000
            with pytest.raises(TidemarkError, match="unavailable"):
                await client.get("paused", **(options | ReadOptions(timeout=0.5)))

    asyncio.run(run_test())


def test_cursor_continues_at_its_old_timestamp(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        async with await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30) as client:
            session = client.create_session()
            for key in ("aged/1", "aged/2"):
                await session.put(key, "")
            first = await session.scan_page(prefix="aged/", page_size=1, staleness=0.1)
            monkeypatch.setattr(ClusterClock, "_compute_bound", lambda *_: time.time() + 3600)
            second = await session.scan_page(prefix="aged/", cursor=first.cursor, staleness=0.1)
            assert second.read_timestamp == first.read_timestamp

    asyncio.run(run_test())


def test_bound_falls_only_with_the_cluster_time() -> None:
    clock = ClusterClock()
    for description, local_time, node_id, sampled_time, age_floor, is_outdated, is_expected_refusal in [
        ("the first sample", 0, 1, 1000, 0, False, False),
        ("a node that has lost 60 s", 60, 1, 1000, 0, False, True),
        ("another that has lost 50 s", 60, 2, 1010, 0, False, True),
        ("that node before its expiration", 63, 2, 1013, 0, False, True),
        ("that node, cut off", 70, 2, 1020, 0, True, True),
        ("a node that is still live, so that the cluster has lost the time", 70, 1, 1010, 0, False, False),
        ("a step after a downtime", 200, 1, 1020, 1, False, False),
        ("a resumed node that has missed the step", 210, 2, 1015, 0, False, True),
    ]:
        topology = types_pb2.Topology(node_id=node_id, age_clock=sampled_time * 10**9, age_floor=age_floor)
        clock.record_sample(directory_pb2.GetTopologyResponse(topology=topology, is_outdated=is_outdated), local_time)
        reply = kv_pb2.Reply(get=kv_pb2.GetResponse(read_timestamp=(sampled_time - 3) * 10**9))
        assert bool(clock.check_reply(reply, 3, local_time)) == is_expected_refusal, description


def test_wall_clock_is_the_first_bound_until_the_node_has_a_later_heartbeat() -> None:
    clock, start = ClusterClock(), int(time.time()) - 60
    for description, elapsed, expiration, is_outdated, is_expected_refusal in [
        ("a cut-off node whose wall clock is 60 s behind", 0, 0, True, True),
        ("a live one", 1, 3, False, True),
        ("a heartbeat that may precede a pause", 1, 4, False, True),
        ("a later heartbeat", 2, 6, False, False),
    ]:
        node_time = (start + elapsed) * 10**9
        topology = types_pb2.Topology(clock=node_time, age_clock=node_time, age_expiration=(start + expiration) * 10**9)
        clock.record_sample(directory_pb2.GetTopologyResponse(topology=topology, is_outdated=is_outdated), elapsed)
        reply = kv_pb2.Reply(get=kv_pb2.GetResponse(read_timestamp=node_time - 3 * 10**9))
        assert bool(clock.check_reply(reply, 3, elapsed)) == is_expected_refusal, description
        assert abs(clock.estimate_timestamp(elapsed) - node_time) < 10**6, description


@pytest.mark.parametrize(
    ("cluster_offset", "wall_offset", "correction_age", "is_expected_refusal"),
    [
        (0, -10, 3600, False),
        (3600, 0, 0, False),
        (-10, 0, 3600, True),
        (-10, -20, 3600, True),
        (3590, -10, 3600, True),
        (2, -10, 3600, True),
        (0, -10, 60, True),
    ],
)
def test_clock_that_is_ahead_hides_no_pause(
    cluster_offset: int, wall_offset: int, correction_age: int, is_expected_refusal: bool
) -> None:
    clock, node_time = ClusterClock(), time.time_ns() + cluster_offset * 10**9
    topology = types_pb2.Topology(clock=node_time, age_clock=node_time, age_expiration=node_time + 3 * 10**9)
    topology.excess_clock_offset.FromSeconds(wall_offset - cluster_offset)
    topology.time_of_day_floor = node_time - correction_age * 10**9
    clock.record_sample(directory_pb2.GetTopologyResponse(topology=topology), 0)
    reply = kv_pb2.Reply(get=kv_pb2.GetResponse(read_timestamp=node_time - 3 * 10**9))
    assert bool(clock.check_reply(reply, 3, 0)) == is_expected_refusal


def test_client_with_a_fast_wall_clock_reads(monkeypatch: pytest.MonkeyPatch) -> None:
    read_wall_clock = time.time
    monkeypatch.setattr(time, "time", lambda: read_wall_clock() + 60)

    async def run_test() -> None:
        async with await AsyncClient.connect([os.environ["PLAINTEXT_ADDRESS"]], timeout=30) as client:
            assert (await client.get("paused", staleness=0.1)).read_timestamp < (time.time() - 30) * 1e9

    asyncio.run(run_test())
