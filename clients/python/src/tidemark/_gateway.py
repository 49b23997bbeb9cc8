"""One connection to a node: batches calls on its pipeline, and detects that the node is dead or frozen."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Coroutine, Iterable, Iterator
from typing import Any, Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from ._call import Call
from ._errors import TidemarkError, convert_rpc_error, create_error
from ._messages import ReadPlan, encode_duration
from ._receive_timeout import ReceiveTimeout
from ._types import TLS
from .v1 import directory_pb2, kv_pb2, types_pb2, watch_pb2

TICK_SECONDS = 0.05
# Time without a response is counted in ticks, so that a stall of this process is not attributed to the node.
_PROBE_AFTER_TICKS = 4
_PROBE_TIMEOUT_SECONDS = 0.5
# The node's own timeout error names the cause, so a call waits this much longer for it.
_REPLY_GRACE_SECONDS = 0.1
_DEADLINE_STEP_SECONDS = 0.01
# A watch has a response every second.
_MAX_BATCH_KEYS = 128
# A node that refuses a message for its size ends the stream. So a larger call gets a stream of its own.
_MAX_SHARED_MESSAGE_BYTES = 32 << 10
_CALL_HEADER_BYTES = 32
_CHANNEL_OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]

Response = TypeVar("Response", bound=Message)


class GatewayOwner(Protocol):
    metadata: tuple[tuple[str, str], ...]

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> object: ...
    def retry_call(self, call: Call, address: str, error: TidemarkError) -> None: ...
    def report_forwarding(self, key: bytes, serving_node_id: int) -> None: ...
    def rank_gateways(self) -> None: ...


class Gateway:
    def __init__(self, owner: GatewayOwner, address: str, tls: TLS | None) -> None:
        self.address = address
        self.node = types_pb2.Node()
        self.round_trip = math.inf
        self.is_outdated = False
        self.is_draining = False
        self.closed: asyncio.Future[TidemarkError] = asyncio.Future()
        self.pending: dict[int, Call] = {}
        self._owner = owner
        self._next_id = 1
        self._silent_ticks = 0
        self._max_silent_ticks = math.inf
        self._is_probing = False
        self._outbox: asyncio.Queue[bytes] = asyncio.Queue()  # An empty message ends the stream.
        if tls:
            credentials = grpc.ssl_channel_credentials(tls.ca, tls.key, tls.certificate)
            self._channel = grpc.aio.secure_channel(address, credentials, _CHANNEL_OPTIONS)
        else:
            self._channel = grpc.aio.insecure_channel(address, _CHANNEL_OPTIONS)

    async def call_directory(
        self, method: str, request: Message, response_type: type[Response], timeout_seconds: float = 3
    ) -> Response:
        if self.closed.done():
            raise TidemarkError("unavailable", f"the connection to {self.address} is closed")
        stub = self._channel.unary_unary(f"/tidemark.v1.Directory/{method}")
        rpc = stub(request.SerializeToString(), timeout=timeout_seconds, metadata=self._owner.metadata)
        try:
            return response_type.FromString(await rpc)
        except grpc.aio.AioRpcError as error:
            raise convert_rpc_error(self.address, error) from None
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            # Closing a channel cancels its RPCs.
            raise TidemarkError("unavailable", f"the connection to {self.address} is closed") from None

    async def receive_changes(
        self, request: watch_pb2.WatchRequest, receive_timeout: ReceiveTimeout
    ) -> AsyncGenerator[watch_pb2.WatchResponse, None]:
        """Ends only by raising TidemarkError."""
        stub = self._channel.unary_stream("/tidemark.v1.Changes/Watch")
        rpc = stub(request.SerializeToString(), metadata=self._owner.metadata)
        headers = asyncio.ensure_future(rpc.initial_metadata())
        try:
            while not self.closed.done():  # On a closed channel, a read neither ends nor can be cancelled.
                read, start_time = asyncio.ensure_future(rpc.read()), time.monotonic()
                await asyncio.wait([read], timeout=receive_timeout.seconds)
                if read.done() or headers.done():
                    receive_timeout.record_wait(time.monotonic() - start_time)
                if not read.done() or not isinstance(encoded := read.result(), bytes):
                    break
                yield watch_pb2.WatchResponse.FromString(encoded)
        except grpc.aio.AioRpcError as error:
            raise convert_rpc_error(self.address, error) from None
        except asyncio.CancelledError:  # Closing a channel cancels its RPCs.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
        finally:
            rpc.cancel()
            headers.cancel()
        raise TidemarkError("unavailable", f"{self.address} has stopped sending changes")

    async def fetch_topology(self) -> types_pb2.Topology:
        start_time = time.monotonic()
        request = directory_pb2.GetTopologyRequest()
        response = await self.call_directory("GetTopology", request, directory_pb2.GetTopologyResponse)
        topology = response.topology
        self.round_trip = min(self.round_trip, time.monotonic() - start_time)
        self.node = next((node for node in topology.nodes if node.id == topology.node_id), self.node)
        self.is_outdated, self._silent_ticks = response.is_outdated, 0
        self._owner.rank_gateways()
        return topology

    def open_pipeline(self) -> None:
        async def iterate_messages() -> AsyncIterator[bytes]:
            while message := await self._outbox.get():
                # A write costs as much as 20 gets, so the messages that have queued behind the last one are merged.
                is_last = False
                while not is_last and not self._outbox.empty() and len(message) < _MAX_SHARED_MESSAGE_BYTES:
                    part = self._outbox.get_nowait()
                    message, is_last = message + part, not part
                yield message
                if is_last:
                    return

        async def run_pipeline() -> None:
            self.fail_calls(await self._run_stream(iterate_messages()))

        self._owner.start_task(run_pipeline())
        self._start_probe()  # The first round trip included the handshake.

    def fail_calls(self, cause: TidemarkError) -> None:
        """Takes the gateway out of service, and retries its calls on others."""
        if not self.closed.done():
            self.closed.set_result(cause)
        self._owner.rank_gateways()
        self._abandon_calls(list(self.pending), TidemarkError("unavailable", cause.message))

    async def close_channel(self) -> None:
        self._outbox.put_nowait(b"")
        await self._channel.close()

    def send_calls(self, calls: list[Call]) -> None:
        message, message_bytes = kv_pb2.PipelineRequest(), 0
        for request, deadline, members in _group_calls(calls):
            call_ids = range(self._next_id, self._next_id + len(members))
            self._next_id = call_ids.stop
            self.pending.update(zip(call_ids, members, strict=True))
            request.id = call_ids.start
            request.timeout.CopyFrom(encode_duration(max(deadline - time.monotonic(), 0.001)))
            request_bytes = request.ByteSize() + _CALL_HEADER_BYTES
            if request_bytes > _MAX_SHARED_MESSAGE_BYTES:
                encoded = kv_pb2.PipelineRequest(calls=[request]).SerializeToString()
                self._owner.start_task(self._send_large_call(encoded, call_ids))
                continue
            if message_bytes + request_bytes > _MAX_SHARED_MESSAGE_BYTES:
                self._outbox.put_nowait(message.SerializeToString())
                message, message_bytes = kv_pb2.PipelineRequest(), 0
            message.calls.append(request)
            message_bytes += request_bytes
        if message_bytes:
            self._outbox.put_nowait(message.SerializeToString())

    def check_timeouts(self, now: float) -> None:
        """Runs once per tick while the client has calls."""
        if not self.pending:
            return
        expired_ids = [call_id for call_id, call in self.pending.items() if call.deadline + _REPLY_GRACE_SECONDS < now]
        self._abandon_calls(expired_ids, TidemarkError("unavailable", f"{self.address} did not reply in time"))
        self._silent_ticks += 1
        if self._silent_ticks == _PROBE_AFTER_TICKS:
            # The probe can queue behind large requests, which get 1 s per MiB, up to 2 s.
            upload_bytes = sum(call.request.ByteSize() for call in self.pending.values() if call.request)
            timeout = _PROBE_TIMEOUT_SECONDS + 2 * self.round_trip + min(upload_bytes / 2**20, 2)
            self._max_silent_ticks = _PROBE_AFTER_TICKS + timeout / TICK_SECONDS
            self._start_probe()
        elif self._silent_ticks > self._max_silent_ticks:
            self.fail_calls(TidemarkError("unavailable", f"{self.address} is unresponsive"))

    def _start_probe(self) -> None:
        async def probe_until_current() -> None:
            try:
                await self.fetch_topology()
                while self.is_outdated:
                    await asyncio.sleep(_PROBE_AFTER_TICKS * TICK_SECONDS)
                    await self.fetch_topology()
            except TidemarkError as error:
                if self.is_outdated:  # No call would start another probe.
                    self.fail_calls(error)
            finally:
                self._is_probing = False

        if not self._is_probing:
            self._is_probing = True
            self._owner.start_task(probe_until_current())

    async def _send_large_call(self, message: bytes, call_ids: range) -> None:
        if not self.closed.done():
            self._abandon_calls(call_ids, await self._run_stream(iter([message])))

    async def _run_stream(self, messages: AsyncIterator[bytes] | Iterator[bytes]) -> TidemarkError:
        """Returns the reason why the stream ended."""
        stub = self._channel.stream_stream("/tidemark.v1.KV/Pipeline")
        try:
            async for encoded in stub(messages, metadata=self._owner.metadata):
                self._handle_response(kv_pb2.PipelineResponse.FromString(encoded))
        except grpc.aio.AioRpcError as error:
            return convert_rpc_error(self.address, error)
        except asyncio.CancelledError:  # grpc.aio also cancels a stream whose write has failed.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
        return TidemarkError("unavailable", f"{self.address} ended the stream")

    def _handle_response(self, response: kv_pb2.PipelineResponse) -> None:
        self._silent_ticks = 0
        is_route_checked = False
        for reply in response.replies:
            call = self.pending.pop(reply.id, None)
            if call is None or call.future.done():
                continue
            if reply.HasField("error"):
                self._handle_error(call, reply.error)
                continue
            call.future.set_result(reply)
            if not is_route_checked and call.request is None:  # One sample per message finds an outdated location.
                is_route_checked = True
                if (node_id := reply.get.served_by[0].node_id) != self.node.id:
                    self._owner.report_forwarding(call.key, node_id)
        if response.is_draining:
            self.is_draining = True
            self._outbox.put_nowait(b"")
            self._owner.rank_gateways()

    def _handle_error(self, call: Call, error: types_pb2.Error) -> None:
        if error.code == "outcome_unknown":
            call.is_ambiguous = True
            call.may_be_in_flight |= error.timestamp != 0
        if error.code in ("outcome_unknown", "unavailable", "not_closed"):
            self._start_probe()  # The node may be partitioned from its cluster.
        self._owner.retry_call(call, self.address, create_error(error.code, error.message, error.timestamp, error.key))

    def _abandon_calls(self, call_ids: Iterable[int], error: TidemarkError) -> None:
        for call_id in call_ids:
            if call := self.pending.pop(call_id, None):
                call.record_lost_reply()
                self._owner.retry_call(call, self.address, error)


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
