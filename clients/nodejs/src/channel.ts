import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import type { TlsOptions } from "./types.js";

const channelOptions: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": -1,
  "grpc.use_local_subchannel_pool": 1, // A new channel must not reuse the connection that it replaces.
  "grpc.enable_retries": 0,
  "grpc.per_rpc_retry_buffer_size": 0, // A write then ends when the socket has taken it.
  "grpc.enable_channelz": 0,
  "grpc-node.flow_control_window": 4 << 20,
};

/** HTTP/2 recommends that a server allows at least this many streams per connection. By default, nginx allows 128. */
export const maxStreamsPerConnection = 100;
/** Limits the rate of new connections while a node refuses watches. */
const minChannelLifetimeMs = 1000;

export function openChannel(address: string, tls: TlsOptions | undefined): grpc.Client {
  if (!tls) return new grpc.Client(address, grpc.credentials.createInsecure(), channelOptions);
  const host = address.replace(/:\d+$/, "").replace(/^\[(.*)\]$/, "$1");
  const credentials = grpc.credentials.createSsl(tls.ca, tls.key, tls.certificate, {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
  // grpc-js sends the host as the TLS server name, which must not be an IP address. The certificate must still name it.
  const serverName = isIP(host) ? { "grpc.ssl_target_name_override": "tidemark" } : {};
  return new grpc.Client(address, credentials, { ...channelOptions, ...serverName });
}

interface WatchChannel {
  channel: grpc.Client;
  openTime: number;
  streamCount: number;
  hasFailed: boolean;
}

/** The connections of a gateway's watches, which would otherwise exhaust the streams of its calls. */
export class WatchChannels {
  readonly #entries = new Set<WatchChannel>();

  constructor(private readonly createChannel: () => grpc.Client) {}

  acquireChannel(): WatchChannel {
    let entry = [...this.#entries].find(({ hasFailed, streamCount }) => !hasFailed && streamCount < maxStreamsPerConnection);
    entry ??= { channel: this.createChannel(), openTime: performance.now(), streamCount: 0, hasFailed: false };
    this.#entries.add(entry);
    entry.streamCount++;
    return entry;
  }

  /** After a failure the channel gets no further watch, so that a load balancer can choose another node. */
  releaseChannel(entry: WatchChannel, hasFailed: boolean): void {
    entry.hasFailed ||= hasFailed && performance.now() >= entry.openTime + minChannelLifetimeMs;
    if (--entry.streamCount === 0 && entry.hasFailed && this.#entries.delete(entry)) entry.channel.close();
  }

  closeChannels(): void {
    for (const { channel } of this.#entries) channel.close();
    this.#entries.clear();
  }
}
