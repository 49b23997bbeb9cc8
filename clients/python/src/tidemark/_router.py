"""Finds the nodes, chooses a gateway for each call, and retries calls until their deadlines."""

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import Coroutine, Sequence
from contextlib import suppress
from typing import Any

from google.protobuf.message import Message

from ._call import Call
from ._cluster_clock import ClusterClock
from ._errors import DENIAL_CODES, TidemarkError, copy_error
from ._gateway import DIRECTORY_TIMEOUT_SECONDS, HANDSHAKE_ROUND_TRIPS, TICK_SECONDS, Gateway, Response
from ._messages import check_timeout, create_argument_error
from ._ranges import RangeCache
from ._types import TLS
from .v1 import directory_pb2, types_pb2

_RECONNECT_SECONDS = 0.25
_MAX_RECONNECT_SECONDS = 2
# The first delay after an outdated gateway. A load balancer may need several connections to choose another node.
_REPLACEMENT_SECONDS = _RECONNECT_SECONDS / 16
# A new connection has this long for its first answer. A load balancer may have chosen a paused node.
_MIN_CONNECT_SECONDS, _MAX_CONNECT_SECONDS = 1, 6
_TOPOLOGY_REFRESH_SECONDS = 5
# The interval is that of the heartbeats, so the samples after a reply include a later heartbeat.
_TIME_SAMPLE_INTERVAL_SECONDS, _TIME_SAMPLE_COUNT = 0.5, 3
_RANGE_LOOKUP_INTERVAL_SECONDS = 0.1
# A page of ranges delays the replies on its connection, so the pages grow only while they arrive within this time.
_MAX_RANGE_LOOKUP_SECONDS = 0.25
_MIN_PAGE_RANGES, _FIRST_PAGE_RANGES, _MAX_PAGE_RANGES = 32, 128, 1000
_MAX_BACKOFF_SECONDS = 1
_REGION_WAIT_SECONDS = 1
_MAX_REGION_ATTEMPTS = 3
_CLOSED_ERROR = TidemarkError("unavailable", "the client is closed")


class Router:
    def __init__(
        self,
        addresses: Sequence[str],
        region: str | None = None,
        tls: TLS | None = None,
        token: str | None = None,
        timeout: float = 5,
    ) -> None:
        if isinstance(addresses, str) or not addresses or not all(isinstance(entry, str) for entry in addresses):
            raise create_argument_error("addresses", addresses, "a list of at least one HOST:PORT")
        if token is not None and not (tls and token and token.isascii() and token.isprintable()):
            raise TidemarkError("invalid_argument", "token requires tls, and must be nonempty printable ASCII")
        self.loop = asyncio.get_running_loop()
        self.timeout = check_timeout(timeout)
        self.metadata: tuple[tuple[str, str], ...] = (("authorization", f"Bearer {token}"),) if token else ()
        self._seeds, self._region, self._tls = set(addresses), region, tls
        self._topology: types_pb2.Topology | None = None
        self._addresses = set(addresses)
        self._connectors: dict[str, asyncio.Task[object]] = {}
        self._connection_error = TidemarkError("unavailable", f"no node answered at {', '.join(addresses)}")
        self._gateways: set[Gateway] = set()
        # _ranked has the usable gateways, best first. _preferred has the healthy ones of the region, by node ID.
        self._ranked: list[Gateway] = []
        self._preferred: dict[int, Gateway] = {}
        self._ranges = RangeCache()
        self.clock = ClusterClock()
        self._page_range_count = _FIRST_PAGE_RANGES
        self._range_lookup: asyncio.Task[object] | None = None
        self._sampled_gateway: Gateway | None = None
        """The gateway of the last reply, while _sample_cluster_time runs."""
        self._remaining_sample_count = 0
        # _queued calls are sent in the next iteration of the event loop, and _delayed ones at a later tick.
        self._queued: list[Call] = []
        self._delayed: list[Call] = []
        self._tick: asyncio.TimerHandle | None = None
        self._tasks: set[asyncio.Task[object]] = set()
        self._is_closed = False
        self._refusal: tuple[float, TidemarkError] | None = None
        """The first failure of a connection that only a new client can overcome, since a node has answered."""

    async def connect_nodes(self) -> None:
        deadline = time.monotonic() + self.timeout
        self._start_connectors()
        while self._topology is None:
            if time.monotonic() > deadline or self._connection_error.code == "unauthenticated":
                raise self._connection_error
            await asyncio.sleep(0.005)
        regions = sorted({node.region for node in self._topology.nodes})
        if self._region not in regions:
            raise create_argument_error("region", self._region, f"one of {', '.join(regions)}")
        deadline = min(deadline, time.monotonic() + _REGION_WAIT_SECONDS)
        while not self._preferred and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        self.start_task(self._refresh_topology())

    async def close_connections(self) -> None:
        self._is_closed = True
        for gateway in self._gateways:
            gateway.fail_calls(_CLOSED_ERROR)
        for call in self._queued + self._delayed:
            call.set_error(_CLOSED_ERROR)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        """Runs coroutine until it returns or the client is closed."""
        task = self.loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def submit_call(self, call: Call) -> None:
        if asyncio.get_running_loop() is not self.loop:
            raise RuntimeError("an AsyncClient works only in the event loop that connected it")
        if not self._queued:
            self.loop.call_soon(self._flush_calls)
        self._queued.append(call)

    def cancel_write(self, call: Call) -> None:
        """Cancels the attempt of call that a gateway has. The future of call must be done, so that none follows."""
        for gateway in self._gateways:
            if call.request and gateway.pending.get(call.request.id) is call:
                gateway.cancel_write(call.request.id)

    def retry_call(self, call: Call, address: str, error: TidemarkError) -> None:
        now = time.monotonic()
        if self._is_closed or now >= call.deadline or not call.can_retry(error):
            call.set_error(error)
            return
        backoff = min(TICK_SECONDS * (2 ** min(len(call.failed_addresses), 10) - 1), _MAX_BACKOFF_SECONDS)
        call.retry_time = now + backoff * random.uniform(0.5, 1)
        call.failed_addresses += (address,)
        call.last_error = error
        self._delayed.append(call)

    async def call_directory(self, method: str, request: Message, response_type: type[Response]) -> Response:
        """Calls the system members, nearest first, until one answers or the client's timeout has passed."""
        deadline = time.monotonic() + self.timeout
        last_error = TidemarkError("unavailable", "no system member is reachable")
        while not self._is_closed:
            for gateway in [gateway for gateway in self._ranked if gateway.node.is_system_member]:
                try:
                    return await gateway.call_directory(method, request, response_type)
                except TidemarkError as error:
                    if error.code != "unavailable":
                        raise
                    last_error = error
            if time.monotonic() >= deadline:
                raise last_error
            await asyncio.sleep(_RECONNECT_SECONDS)
        raise TidemarkError(_CLOSED_ERROR.code, _CLOSED_ERROR.message)

    def choose_watch_gateway(self, failure_times: dict[str, float]) -> Gateway | None:
        """Returns the best gateway that has not failed, or else the one that failed longest ago."""
        if self._is_closed:
            raise TidemarkError(_CLOSED_ERROR.code, _CLOSED_ERROR.message)
        if error := self.clock.rollback.get_error() or self._get_denial():
            raise error
        if not self._ranked and self._refusal and time.monotonic() >= self._refusal[0] + self.timeout:
            raise copy_error(self._refusal[1])
        candidates = random.sample(list(self._preferred.values()), len(self._preferred)) + self._ranked
        if len(failure_times) == _MAX_REGION_ATTEMPTS:  # The whole region may be cut off.
            candidates.sort(key=lambda gateway: gateway.node.region == self._region)
        return min(candidates, key=lambda gateway: failure_times.get(gateway.address, 0), default=None)

    def report_forwarding(self, key: bytes, serving_node_id: int) -> None:
        if serving_node_id in self._preferred:
            self._start_range_lookup(key, range_count=_MIN_PAGE_RANGES)

    def report_reply(self, gateway: Gateway) -> None:
        if self._sampled_gateway is None and not self._is_closed:
            self.start_task(self._sample_cluster_time())
        self._sampled_gateway, self._remaining_sample_count = gateway, _TIME_SAMPLE_COUNT

    def rank_gateways(self) -> None:
        self._ranked = sorted(
            (gateway for gateway in self._gateways if gateway.is_usable()),
            key=lambda gateway: (gateway.is_outdated, gateway.node.region != self._region, gateway.round_trip),
        )
        self._preferred = {
            gateway.node.id: gateway
            for gateway in reversed(self._ranked)
            if gateway.node.region == self._region and not gateway.is_outdated
        }

    def _flush_calls(self) -> None:
        calls, self._queued = self._queued, []
        batches: defaultdict[Gateway, list[Call]] = defaultdict(list)
        now, rollback_error = time.monotonic(), self.clock.rollback.get_error()
        for call in calls:
            if call.future.done():
                continue
            if self._is_closed:
                call.set_error(_CLOSED_ERROR)
            elif rollback_error:
                call.set_error(rollback_error)
            elif now >= call.deadline:
                call.set_error(call.last_error or TidemarkError("unavailable", "the call timed out before it was sent"))
            elif gateway := self._choose_gateway(call):
                batches[gateway].append(call)
            elif denial := self._get_denial():
                call.set_error(denial)
            else:
                call.last_error = self._connection_error
                self._delayed.append(call)
        for gateway, batch in batches.items():
            gateway.send_calls(batch)
        if self._tick is None and (self._delayed or any(gateway.pending for gateway in self._gateways)):
            self._tick = self.loop.call_later(TICK_SECONDS, self._run_tick)

    def _get_denial(self) -> TidemarkError | None:
        """Returns the error of all calls if the client has no gateway because its token or certificate is refused."""
        error = self._connection_error
        return TidemarkError(error.code, error.message) if not self._ranked and error.code in DENIAL_CODES else None

    def _run_tick(self) -> None:
        now = time.monotonic()
        for gateway in self._gateways:
            gateway.check_timeouts(now)
        calls, self._delayed, self._tick = self._delayed, [], None
        for call in calls:
            (self._queued if now >= min(call.retry_time, call.deadline) else self._delayed).append(call)
        self._flush_calls()

    def _choose_gateway(self, call: Call) -> Gateway | None:
        plan, preferred = call.plan, self._preferred
        if preferred and not call.failed_addresses:
            if location := self._ranges.find_location(call.key):
                if (plan is None or plan.needs_leaseholder) and location.leaseholder in preferred:
                    return preferred[location.leaseholder]
                for node_id in location.node_ids:
                    if node_id in preferred:
                        return preferred[node_id]
            else:
                self._start_range_lookup(call.key, range_count=self._page_range_count)
            return random.choice(list(preferred.values()))
        candidates = self._ranked
        if plan and plan.is_region_only:
            candidates = [gateway for gateway in candidates if gateway.node.region == self._region]
        return min(candidates, key=lambda gateway: call.failed_addresses.count(gateway.address), default=None)

    def _start_range_lookup(self, key: bytes, range_count: int) -> None:
        async def load_ranges() -> None:
            request = directory_pb2.ListRangesRequest(start_key=key, limit=range_count)
            round_trip = max((gateway.round_trip for gateway in self._ranked), default=0)
            deadline = time.monotonic() + _MAX_RANGE_LOOKUP_SECONDS + round_trip
            with suppress(TidemarkError):  # Gateways forward the calls until a later lookup succeeds.
                response = await self.call_directory("ListRanges", request, directory_pb2.ListRangesResponse)
                self._ranges.insert_ranges(response.ranges)
            if time.monotonic() > deadline:
                self._page_range_count = max(range_count // 4, _MIN_PAGE_RANGES)
            elif range_count == self._page_range_count:
                self._page_range_count = min(2 * range_count, _MAX_PAGE_RANGES)
            await asyncio.sleep(_RANGE_LOOKUP_INTERVAL_SECONDS)

        if self._range_lookup is None or self._range_lookup.done():
            self._range_lookup = self.start_task(load_ranges())

    async def _sample_cluster_time(self) -> None:
        """Only an expiration from after a snapshot exposes a rollback to it."""
        while self._sampled_gateway and self._remaining_sample_count:
            self._remaining_sample_count -= 1
            if self._sampled_gateway.is_usable():
                with suppress(TidemarkError):
                    await self._sampled_gateway.fetch_topology()
            await asyncio.sleep(_TIME_SAMPLE_INTERVAL_SECONDS)
        self._sampled_gateway = None

    async def _refresh_topology(self) -> None:
        while True:
            await asyncio.sleep(_TOPOLOGY_REFRESH_SECONDS)
            if self._ranked:
                gateway = random.choice(self._ranked)
                with suppress(TidemarkError):
                    topology = await gateway.fetch_topology()
                    if not gateway.is_outdated:
                        self._apply_topology(topology)

    def _apply_topology(self, topology: types_pb2.Topology) -> None:
        """System members have the range directory, and are the gateways while the region has none."""
        self._topology = topology
        self._addresses = self._seeds | {
            node.address
            for node in topology.nodes
            if node.membership != types_pb2.MEMBERSHIP_REMOVED
            and (node.region == self._region or node.is_system_member)
        }
        self._start_connectors()

    def _start_connectors(self) -> None:
        for address in self._addresses - self._connectors.keys():
            self._connectors[address] = self.start_task(self._maintain_connection(address))

    async def _maintain_connection(self, address: str) -> None:
        """A gateway gets calls only after it has answered, so an unreachable node makes no write ambiguous."""
        delay: float = _RECONNECT_SECONDS
        timeout, current = DIRECTORY_TIMEOUT_SECONDS, None
        while address in self._addresses:
            gateway = Gateway(self, address, self._tls)
            self.start_task(self._remove_when_closed(gateway))
            try:
                if self._topology is None:
                    self._check_cluster(gateway, await gateway.fetch_topology(timeout))
                self._add_gateway(gateway, await gateway.open_pipeline(timeout))
            except TidemarkError as error:
                gateway.fail_calls(error)
                timeout = min(2 * timeout, _MAX_CONNECT_SECONDS)
                if not self._ranked and not self._refusal:
                    self._record_refusal(address, error.message)
            else:
                timeout = _MIN_CONNECT_SECONDS + HANDSHAKE_ROUND_TRIPS * gateway.round_trip
                # An outdated gateway stays for bounded reads until there is a better one.
                if current and current.is_usable() and (gateway.needs_replacement.is_set() or not current.is_outdated):
                    gateway.start_draining()
                else:
                    if current:
                        current.start_draining()
                    current = gateway
            if current and not current.needs_replacement.is_set():
                await current.needs_replacement.wait()
                delay = _REPLACEMENT_SECONDS if current.is_usable() else _RECONNECT_SECONDS
            await asyncio.sleep(delay * random.uniform(0.5, 1))
            delay = min(2 * delay, _MAX_RECONNECT_SECONDS)
        if current:
            current.start_draining()
        del self._connectors[address]

    async def _remove_when_closed(self, gateway: Gateway) -> None:
        try:
            self._connection_error = await asyncio.shield(gateway.closed)
        finally:
            self._gateways.discard(gateway)
            await gateway.close_channel()

    def _record_refusal(self, address: str, cause: str) -> None:
        if address in self._seeds and " is in cluster " in cause:
            message = f"another cluster has replaced that of the watch ({cause})"
            error = TidemarkError("history_collected", f"{message}; connect again, and start with a snapshot")
        elif "certificate" in cause.lower():  # gRPC keeps only the text of a handshake's error.
            message = f"the TLS handshake fails for a certificate ({cause})"
            error = TidemarkError("unauthenticated", f"{message}; connect again with the current CA and certificates")
        else:
            return
        self._refusal = (time.monotonic(), error)

    def _check_cluster(self, gateway: Gateway, topology: types_pb2.Topology) -> None:
        if self._topology is None:
            self._region = self._region or gateway.node.region
            self.metadata += (("tidemark-cluster-id", topology.cluster_id),)
            self._apply_topology(topology)
        elif topology.cluster_id != self._topology.cluster_id:
            message = f"{gateway.address} is in cluster {topology.cluster_id}, expected {self._topology.cluster_id}"
            raise TidemarkError("unavailable", message)

    def _add_gateway(self, gateway: Gateway, topology: types_pb2.Topology) -> None:
        self._check_cluster(gateway, topology)
        self._refusal = None
        self._gateways.add(gateway)
        self.rank_gateways()
