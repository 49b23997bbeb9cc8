"""Opens the gRPC channels to one address. Each channel is one connection."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import grpc

from ._errors import TidemarkError
from ._types import TLS

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
    # The status of an error can contain keys.
    ("grpc.max_metadata_size", 1 << 20),
    # gRPC repeats a stream that a proxy has refused only if the request fits in this buffer.
    ("grpc.per_rpc_retry_buffer_size", 32 << 20),
]
# HTTP/2 recommends that a server allows at least this many streams per connection. By default, nginx allows 128.
MAX_STREAMS_PER_CONNECTION = 100
# Limits the rate of new connections while a node refuses watches.
_MIN_CHANNEL_LIFETIME_SECONDS = 1
_MAX_OPERATIONS_PER_WATCH = 4


def open_channel(address: str, tls: TLS | None) -> grpc.aio.Channel:
    if not tls:
        return grpc.aio.insecure_channel(address, _CHANNEL_OPTIONS)
    credentials = grpc.ssl_channel_credentials(tls.ca, tls.key, tls.certificate)
    return grpc.aio.secure_channel(address, credentials, _CHANNEL_OPTIONS)


@dataclass(slots=True, eq=False)
class _WatchChannel:
    channel: grpc.aio.Channel
    open_time: float = field(default_factory=time.monotonic)
    stream_count: int = 0
    has_failed: bool = False


class WatchChannels:
    """The connections of a gateway's watches, which would otherwise exhaust the streams of its calls."""

    def __init__(self, address: str, tls: TLS | None) -> None:
        self._address, self._tls = address, tls
        self._entries: list[_WatchChannel] = []

    @asynccontextmanager
    async def acquire_channel(self) -> AsyncIterator[grpc.aio.Channel]:
        """After a TidemarkError the channel gets no further watch, so that a load balancer can choose another node."""
        usable = (each for each in self._entries if not each.has_failed)
        entry = next((each for each in usable if each.stream_count < MAX_STREAMS_PER_CONNECTION), None)
        if entry is None:
            self._entries.append(entry := _WatchChannel(open_channel(self._address, self._tls)))
        entry.stream_count += 1
        try:
            yield entry.channel
        except TidemarkError:
            entry.has_failed = time.monotonic() >= entry.open_time + _MIN_CHANNEL_LIFETIME_SECONDS
            raise
        finally:
            entry.stream_count -= 1
            if entry.has_failed and entry.stream_count == 0:
                self._entries.remove(entry)
                await entry.channel.close()

    async def close_channels(self) -> None:
        for entry in list(self._entries):
            await entry.channel.close()
            # grpc.aio's thread writes a byte for each ended operation, and the loop reads one per iteration.
            # If the loop stops with some hundred left, that thread blocks, and the process never exits.
            for _ in range(_MAX_OPERATIONS_PER_WATCH * MAX_STREAMS_PER_CONNECTION):
                await asyncio.sleep(0)
