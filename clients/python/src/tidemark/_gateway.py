"""One connection to a node: batches calls on its pipeline, and detects that the node is dead or frozen."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Coroutine, Iterable, Iterator
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from ._call import Call
from ._channel import MAX_STREAMS_PER_CONNECTION, WatchChannels, open_channel
from ._cluster_clock import ClusterClock
from ._errors import DENIAL_CODES, TidemarkError, convert_rpc_error, copy_error, decode_error
from ._messages import ReadPlan, encode_duration
from ._receive_timeout import ReceiveTimeout
from ._types import TLS
from .v1 import directory_pb2, kv_pb2, types_pb2, watch_pb2

TICK_SECONDS = 0.05
# Time without a response is counted in ticks, so that a stall of this process is not attributed to the node.
_PROBE_AFTER_TICKS = 4
_PROBE_TIMEOUT_SECONDS = 0.5
# Between the fragments of a response, a slow link may be retransmitting.
_FRAGMENT_GRACE_TICKS = 20
# A large call is repeated once its stream has been silent during this many probes of the shared one.
_MAX_SILENT_PROBE_COUNT = 5
DIRECTORY_TIMEOUT_SECONDS = 3.0
# TCP, TLS, HTTP/2 and the first request.
HANDSHAKE_ROUND_TRIPS = 4
# The node's own timeout error names the cause, so a call waits this much longer for it.
_REPLY_GRACE_SECONDS = 0.1
_DEADLINE_STEP_SECONDS = 0.01
_STATUS_POLL_COUNT, _STATUS_POLL_SECONDS = 50, 0.005
_MAX_BATCH_KEYS = 128
# A node that refuses a message for its size ends the stream. So a larger call gets a stream of its own.
_MAX_SHARED_MESSAGE_BYTES = 32 << 10
_CALL_HEADER_BYTES = 32
_CANCELED_IDS_TAG = kv_pb2.PipelineRequest(canceled_ids=[0]).SerializeToString()[:1]
_PROGRESS_METADATA = (("tidemark-report-progress", "1"),)
# A node ends a stream with one of these codes only instead of starting the calls of a message.
_REFUSAL_CODES = (*DENIAL_CODES, "overloaded", "invalid_argument")

Response = TypeVar("Response", bound=Message)


class GatewayOwner(Protocol):
    metadata: tuple[tuple[str, str], ...]
    clock: ClusterClock

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[object]: ...
    def retry_call(self, call: Call, address: str, error: TidemarkError) -> None: ...
    def report_forwarding(self, key: bytes, serving_node_id: int) -> None: ...
    def report_reply(self, gateway: "Gateway") -> None: ...
    def rank_gateways(self) -> None: ...


@dataclass(slots=True, eq=False)
class _Stream:
    rpc: grpc.aio.StreamStreamCall
    call_ids: range
    """Empty for the shared stream."""
    fragments: list[bytes] = field(default_factory=list)
    silent_probe_count: int = 0


class Gateway:
    def __init__(self, owner: GatewayOwner, address: str, tls: TLS | None) -> None:
        self.address = address
        self.node = types_pb2.Node()
        self.round_trip = math.inf
        self.is_outdated = False
        self.is_draining = False
        self.closed: asyncio.Future[TidemarkError] = asyncio.Future()
        self.needs_replacement = asyncio.Event()
        """Is set while a new connection to address may reach a better node."""
        self.pending: dict[int, Call] = {}
        self._owner = owner
        self._next_id = 1
        self._silent_ticks = 0
        self._max_silent_ticks = math.inf
        self._is_probing = False
        self._probes: dict[int, asyncio.Future[kv_pb2.Reply]] = {}
        self._has_progress_reports = False
        self._tick_count = self._oldest_call_id = 0
        self._pipeline: _Stream | None = None
        self._pipeline_error: TidemarkError | None = None
        self._large_streams: dict[_Stream, None] = {}  # Oldest first.
        # Each message with the latest deadline of its calls. An empty message ends the stream.
        self._outbox: asyncio.Queue[tuple[bytes, float]] = asyncio.Queue()
        self._channel = open_channel(address, tls)
        self._watch_channels = WatchChannels(address, tls)
        self._watch_rpcs: set[grpc.aio.UnaryStreamCall] = set()

    async def call_directory(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout_seconds: float = DIRECTORY_TIMEOUT_SECONDS,
    ) -> Response:
        cancellation_count = await _count_delivered_cancellations()
        if self.closed.done():
            raise TidemarkError("unavailable", f"the connection to {self.address} is closed")
        stub = self._channel.unary_unary(f"/tidemark.v1.Directory/{method}")
        rpc = stub(request.SerializeToString(), timeout=timeout_seconds, metadata=self._owner.metadata)
        try:
            return response_type.FromString(await rpc)
        except grpc.aio.AioRpcError as error:
            raise convert_rpc_error(self.address, error) from None
        except asyncio.CancelledError:
            if _count_cancellations() > cancellation_count:
                raise
            # Closing a channel cancels its RPCs.
            raise TidemarkError("unavailable", f"the connection to {self.address} is closed") from None

    async def receive_changes(
        self, request: watch_pb2.WatchRequest, receive_timeout: ReceiveTimeout
    ) -> AsyncGenerator[watch_pb2.WatchResponse, None]:
        """Ends only by raising TidemarkError."""
        if self.closed.done():
            raise TidemarkError("unavailable", f"the connection to {self.address} is closed")
        async with (
            self._watch_channels.acquire_channel() as channel,
            aclosing(self._read_watch(channel, request, receive_timeout)) as responses,
        ):
            async for response in responses:
                yield response

    async def _read_watch(
        self, channel: grpc.aio.Channel, request: watch_pb2.WatchRequest, receive_timeout: ReceiveTimeout
    ) -> AsyncGenerator[watch_pb2.WatchResponse, None]:
        stub = channel.unary_stream("/tidemark.v1.Changes/Watch")
        rpc = stub(request.SerializeToString(), metadata=self._owner.metadata)
        headers = asyncio.ensure_future(_wait_for_headers(rpc))
        self._watch_rpcs.add(rpc)
        try:
            while True:
                cancellation_count = await _count_delivered_cancellations()
                if self.closed.done():  # On a closed channel, a read neither ends nor can be cancelled.
                    break
                encoded, start_time = None, time.monotonic()
                handshake_seconds = 0 if headers.done() else HANDSHAKE_ROUND_TRIPS * self.round_trip
                # A task for each read would add half to the CPU time of an idle watch.
                try:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(receive_timeout.seconds + handshake_seconds):
                            encoded = await rpc.read()
                except asyncio.CancelledError:  # Closing a channel cancels its RPCs.
                    if _count_cancellations() > cancellation_count:
                        raise
                    break
                if encoded is not None or (headers.done() and headers.result()):
                    receive_timeout.record_wait(time.monotonic() - start_time)
                if not isinstance(encoded, bytes):
                    break
                yield watch_pb2.WatchResponse.FromString(encoded)
        except grpc.aio.AioRpcError as error:
            raise convert_rpc_error(self.address, error) from None
        finally:
            self._watch_rpcs.discard(rpc)
            rpc.cancel()
            headers.cancel()
        raise TidemarkError("unavailable", f"{self.address} has stopped sending changes")

    async def fetch_topology(self, timeout_seconds: float = DIRECTORY_TIMEOUT_SECONDS) -> types_pb2.Topology:
        """Asks on the pipeline if possible, because a proxy can send each stream to another node."""
        start_time, request = time.monotonic(), self._owner.clock.rollback.create_request()
        reply = await self._probe_pipeline(timeout_seconds) if self._pipeline and not self.is_draining else None
        if reply and reply.HasField("get_topology"):
            response, self._has_progress_reports = reply.get_topology, True
        else:
            start_time, response_type = time.monotonic(), directory_pb2.GetTopologyResponse
            response = await self.call_directory("GetTopology", request, response_type, timeout_seconds)
        topology = response.topology
        self._owner.clock.record_sample(response, time.monotonic())
        self.round_trip = min(self.round_trip, time.monotonic() - start_time)
        self.node = next((node for node in topology.nodes if node.id == topology.node_id), self.node)
        self.is_outdated, self._silent_ticks = response.is_outdated, 0
        if self.is_outdated and self._pipeline:  # The gateway gets no more calls, so nothing else would start a probe.
            self._start_probe()
        self._report_state()
        return topology

    async def open_pipeline(self, timeout_seconds: float) -> types_pb2.Topology:
        """Returns the topology of the pipeline's node, once that has answered on it."""

        async def iterate_messages() -> AsyncIterator[bytes]:
            is_last = False
            while not is_last:
                # A write costs as much as 20 gets, so the messages that have queued behind the last one are merged.
                message = b""
                while not is_last and len(message) < _MAX_SHARED_MESSAGE_BYTES:
                    if message and self._outbox.empty():
                        break
                    part, deadline = await self._outbox.get()
                    is_last = not part
                    if part.startswith(_CANCELED_IDS_TAG):  # At the start, it precedes the writes of this message.
                        message = part + message
                    elif time.monotonic() < deadline + _REPLY_GRACE_SECONDS:
                        message += part
                if message:
                    yield message

        async def run_pipeline(stream: _Stream) -> None:
            self._pipeline_error = error = await self._read_stream(stream)
            self.start_draining()
            large_ids = {call_id for each in self._large_streams for call_id in each.call_ids}
            shared_ids = [call_id for call_id in self.pending if call_id not in large_ids]
            self._abandon_calls(shared_ids, TidemarkError("unavailable", error.message))
            self._close_if_drained()

        self._pipeline = self._open_stream(iterate_messages(), range(0))
        self._owner.start_task(run_pipeline(self._pipeline))
        if self.round_trip == math.inf:  # The first round trip includes the handshake.
            await self.fetch_topology(timeout_seconds)
        return await self.fetch_topology(timeout_seconds)

    def is_usable(self) -> bool:
        return not self.closed.done() and not self.is_draining

    def start_draining(self) -> None:
        """Takes the gateway out of service, and closes it after the replies to its calls."""
        self.is_draining = True
        self._end_idle_input()
        self._report_state()

    def fail_calls(self, cause: TidemarkError) -> None:
        """Takes the gateway out of service, and retries its calls on others."""
        if not self.closed.done():
            self.closed.set_result(cause)
        self._report_state()
        self._abandon_calls(list(self.pending), TidemarkError("unavailable", cause.message))

    async def close_channel(self) -> None:
        self._outbox.put_nowait((b"", math.inf))
        for stream in self._list_streams():
            stream.rpc.cancel()
        for rpc in self._watch_rpcs:  # A channel finds only the RPCs whose method is the coroutine of a task.
            rpc.cancel()
        await self._channel.close()
        await self._watch_channels.close_channels()

    def send_calls(self, calls: list[Call]) -> None:
        message, message_bytes, message_deadline = kv_pb2.PipelineRequest(), 0, 0.0
        for request, deadline, members in _group_calls(calls):
            call_ids = range(self._next_id, self._next_id + len(members))
            self._next_id = call_ids.stop
            self.pending.update(zip(call_ids, members, strict=True))
            request.id = call_ids.start
            request.timeout.CopyFrom(encode_duration(max(deadline - time.monotonic(), 0.001)))
            if members[0].plan is None:
                request.send_timestamp = self._owner.clock.estimate_timestamp(time.monotonic())
            request_bytes = request.ByteSize() + _CALL_HEADER_BYTES
            if request_bytes > _MAX_SHARED_MESSAGE_BYTES:
                encoded = kv_pb2.PipelineRequest(calls=[request]).SerializeToString()
                stream = self._open_stream(None, call_ids)
                self._large_streams[stream] = None
                self._owner.start_task(self._run_large_call(stream, encoded))
                continue
            if message_bytes + request_bytes > _MAX_SHARED_MESSAGE_BYTES:
                self._outbox.put_nowait((message.SerializeToString(), message_deadline))
                message, message_bytes, message_deadline = kv_pb2.PipelineRequest(), 0, 0.0
            message.calls.append(request)
            message_bytes, message_deadline = message_bytes + request_bytes, max(message_deadline, deadline)
        if message_bytes:
            self._outbox.put_nowait((message.SerializeToString(), message_deadline))

    def cancel_write(self, call_id: int) -> None:
        """Keeps the node from starting or repeating a pending write."""
        if stream := next((each for each in self._large_streams if call_id in each.call_ids), None):
            stream.rpc.cancel()
        else:
            self._outbox.put_nowait((kv_pb2.PipelineRequest(canceled_ids=[call_id]).SerializeToString(), math.inf))

    def check_timeouts(self, now: float) -> None:
        """Runs once per tick while the client has calls."""
        if not self.pending:
            return
        expired_ids = [call_id for call_id, call in self.pending.items() if call.deadline + _REPLY_GRACE_SECONDS < now]
        self._abandon_calls(expired_ids, TidemarkError("unavailable", f"{self.address} did not reply in time"))
        for stream in self._large_streams if expired_ids else ():
            if not any(call_id in self.pending for call_id in stream.call_ids):
                stream.rpc.cancel()  # Its transfer would delay later calls.
        self._tick_count += 1
        if self._tick_count % _PROBE_AFTER_TICKS == 0 and not self._probes:
            self._check_slow_calls()
        self._silent_ticks += 1
        if self._silent_ticks == _PROBE_AFTER_TICKS:
            # The probe can queue behind large requests, which get 1 s per MiB, up to 2 s.
            upload_bytes = sum(call.request.ByteSize() for call in self.pending.values() if call.request)
            timeout = _PROBE_TIMEOUT_SECONDS + 2 * self.round_trip + min(upload_bytes / 2**20, 2)
            self._max_silent_ticks = _PROBE_AFTER_TICKS + timeout / TICK_SECONDS
            self._start_probe()
        elif self._silent_ticks > self._max_silent_ticks:
            has_fragments = any(stream.fragments for stream in self._list_streams())
            if self._silent_ticks > self._max_silent_ticks + has_fragments * _FRAGMENT_GRACE_TICKS:
                self.fail_calls(TidemarkError("unavailable", f"{self.address} is unresponsive"))

    def _check_slow_calls(self) -> None:
        """Probes while a call is slow and the connection is not silent. The node of that call may be cut off or paused.

        A stream's silence is counted in probes, because on a congested link both take equally long.
        """
        previous_id, self._oldest_call_id = self._oldest_call_id, next(iter(self.pending), 0)
        if previous_id != self._oldest_call_id:
            return
        self._start_probe()
        if self.is_draining or not self._has_progress_reports:
            return
        # Later streams may be waiting for the connection's limit.
        for stream in islice(self._large_streams, MAX_STREAMS_PER_CONNECTION):
            stream.silent_probe_count += 1
            call = self.pending.get(stream.call_ids[-1])
            if stream.silent_probe_count > _MAX_SILENT_PROBE_COUNT and call and (call.plan or call.request_id):
                stream.rpc.cancel()

    def _list_streams(self) -> list[_Stream]:
        return [self._pipeline, *self._large_streams] if self._pipeline else []

    def _report_state(self) -> None:
        # An address that the node does not advertise may be that of a load balancer.
        if not self.is_usable() or (self.is_outdated and self.address != self.node.address):
            self.needs_replacement.set()
        else:
            self.needs_replacement.clear()
        self._owner.rank_gateways()

    def _end_idle_input(self) -> None:
        """Closes this side of a draining gateway's shared stream, once no write may need a cancellation on it."""
        if not self.is_draining:
            return
        large_ids = {call_id for each in self._large_streams for call_id in each.call_ids}
        has_write = any(call.plan is None and call_id not in large_ids for call_id, call in self.pending.items())
        if self._pipeline_error or not has_write:
            self._outbox.put_nowait((b"", math.inf))

    def _close_if_drained(self) -> None:
        if self._pipeline_error and not self._large_streams:
            self.fail_calls(self._pipeline_error)

    async def _probe_pipeline(self, timeout_seconds: float) -> kv_pb2.Reply:
        request = kv_pb2.Call(id=self._next_id, get_topology=self._owner.clock.rollback.create_request())
        self._next_id += 1
        reply = self._probes[request.id] = asyncio.Future()
        self._outbox.put_nowait((kv_pb2.PipelineRequest(calls=[request]).SerializeToString(), math.inf))
        awaited: list[asyncio.Future[Any]] = [reply, self.closed]
        try:
            await asyncio.wait(awaited, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self._probes[request.id]
        if self.closed.done():
            raise copy_error(self.closed.result())
        if not reply.done():
            raise TidemarkError("unavailable", f"{self.address} did not answer within {timeout_seconds:.1f} s")
        return reply.result()

    def _start_probe(self) -> None:
        async def probe_until_current() -> None:
            try:
                await self.fetch_topology()
                while self.is_outdated and not self.is_draining:
                    await asyncio.sleep(_PROBE_AFTER_TICKS * TICK_SECONDS)
                    await self.fetch_topology()
            except TidemarkError as error:
                if self.is_outdated and not self.is_draining:  # No call would start another probe.
                    self.fail_calls(error)
            finally:
                self._is_probing = False

        if not self._is_probing:
            self._is_probing = True
            self._owner.start_task(probe_until_current())

    async def _run_large_call(self, stream: _Stream, message: bytes) -> None:
        async def write_message() -> None:
            with suppress(grpc.aio.BaseError, asyncio.InvalidStateError):  # The stream's status has the cause.
                await stream.rpc.write(message)
                await stream.rpc.done_writing()

        write = self._owner.start_task(write_message())
        stream.rpc.add_done_callback(lambda _: write.cancel())  # A failed write would overwrite the status.
        error = await self._read_stream(stream)
        del self._large_streams[stream]
        self._abandon_calls(stream.call_ids, error, is_refused=error.code in _REFUSAL_CODES)
        self._close_if_drained()

    def _open_stream(self, messages: AsyncIterator[bytes] | None, call_ids: range) -> _Stream:
        stub = self._channel.stream_stream("/tidemark.v1.KV/Pipeline")
        return _Stream(stub(messages, metadata=self._owner.metadata + _PROGRESS_METADATA), call_ids)

    async def _read_stream(self, stream: _Stream) -> TidemarkError:
        """Returns the reason why the stream ended."""
        try:
            async for encoded in stream.rpc:
                self._silent_ticks = stream.silent_probe_count = 0
                response = kv_pb2.PipelineResponse.FromString(encoded)
                if fragment := response.fragment:
                    stream.fragments.append(fragment)
                    if not response.is_last_fragment:
                        continue
                    response, stream.fragments = kv_pb2.PipelineResponse.FromString(b"".join(stream.fragments)), []
                if response.replies:
                    self._handle_response(response)
                    self._end_idle_input()
                if response.is_draining and stream is self._pipeline:
                    self.start_draining()
        except grpc.aio.AioRpcError:
            return convert_rpc_error(self.address, await _wait_for_status(stream.rpc))
        except asyncio.CancelledError:  # grpc.aio also cancels a stream whose write has failed.
            if _count_cancellations():  # The task belongs to the client, so its count starts at 0.
                raise
        return TidemarkError("unavailable", f"{self.address} ended the stream")

    def _handle_response(self, response: kv_pb2.PipelineResponse) -> None:
        is_route_checked = False
        for reply in response.replies:
            call = self.pending.pop(reply.id, None)
            if call is None and (probe := self._probes.get(reply.id)):
                probe.set_result(reply)
            if call is None or call.future.done():
                continue
            if error := reply.error if reply.HasField("error") else self._owner.clock.check_call(call, reply):
                self._handle_error(call, error)
                continue
            call.future.set_result(reply)
            self._owner.report_reply(self)
            if not is_route_checked and call.request is None:  # One sample per message finds an outdated location.
                is_route_checked = True
                if (node_id := reply.get.served_by[0].node_id) != self.node.id:
                    self._owner.report_forwarding(call.key, node_id)

    def _handle_error(self, call: Call, error: types_pb2.Error) -> None:
        if error.code == "outcome_unknown":
            call.is_ambiguous = True
            call.may_be_in_flight |= error.timestamp != 0
        if error.code in ("outcome_unknown", "unavailable", "not_closed"):
            self._start_probe()  # The node may be partitioned from its cluster.
        self._owner.retry_call(call, self.address, decode_error(error))

    def _abandon_calls(self, call_ids: Iterable[int], error: TidemarkError, is_refused: bool = False) -> None:
        for call_id in call_ids:
            if call := self.pending.pop(call_id, None):
                if not is_refused:
                    call.record_lost_reply()
                self._owner.retry_call(call, self.address, error)
        self._end_idle_input()


def _count_cancellations() -> int:
    return task.cancelling() if (task := asyncio.current_task()) else 0


async def _count_delivered_cancellations() -> int:
    """Returns the current task's count, which a failed TaskGroup can leave above 0. Raises a pending cancellation."""
    if cancellation_count := _count_cancellations():
        await asyncio.sleep(0)
    return cancellation_count


async def _wait_for_headers(rpc: grpc.aio.UnaryStreamCall) -> bool:
    """Returns False if a cancellation of rpc has ended the wait."""
    await rpc.initial_metadata()
    return not rpc.cancelled()


async def _wait_for_status(rpc: grpc.aio.StreamStreamCall) -> grpc.aio.AioRpcError:
    """After a failed write, grpc.aio reports INTERNAL until it has processed the status that had ended the stream."""
    for _ in range(_STATUS_POLL_COUNT):
        if await rpc.code() != grpc.StatusCode.INTERNAL:
            break
        await asyncio.sleep(_STATUS_POLL_SECONDS)
    return grpc.aio.AioRpcError(
        await rpc.code(), grpc.aio.Metadata(), await rpc.trailing_metadata(), await rpc.details()
    )


def _group_calls(calls: list[Call]) -> Iterator[tuple[kv_pb2.Call, float, list[Call]]]:
    """Yields each request with its deadline and its calls. Gets with equal options and deadlines share a request."""
    groups: defaultdict[tuple[ReadPlan, float], list[Call]] = defaultdict(list)
    for call in calls:
        if call.request is not None:
            yield call.request, call.deadline, [call]
        elif call.plan is not None:
            groups[call.plan, call.deadline // _DEADLINE_STEP_SECONDS].append(call)
    for (plan, step), group in groups.items():
        for index in range(0, len(group), _MAX_BATCH_KEYS):
            members = group[index : index + _MAX_BATCH_KEYS]
            request = kv_pb2.GetRequest(keys=[call.key for call in members], options=plan.options)
            yield kv_pb2.Call(get_each=request), (step + 1) * _DEADLINE_STEP_SECONDS, members
