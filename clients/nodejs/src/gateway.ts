// One connection to a node: batches calls on its pipeline, and detects that the node is dead or frozen.

import { setTimeout as sleep } from "node:timers/promises";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type * as grpc from "@grpc/grpc-js";
import { encodeRequest, type Call } from "./call.js";
import type { ClusterClock } from "./cluster_clock.js";
import { maxStreamsPerConnection, WatchChannels } from "./channel.js";
import { convertStatus, createError, createUnavailable, denialCodes, requireTidemarkError, type Failure } from "./errors.js";
import { GetTopologyRequest, GetTopologyResponse } from "./generated/tidemark/v1/directory.js";
import * as kv from "./generated/tidemark/v1/kv.js";
import type { Node, Topology } from "./generated/tidemark/v1/types.js";
import { WatchRequest, WatchResponse } from "./generated/tidemark/v1/watch.js";
import { encodeDuration, type ReadPlan } from "./messages.js";
import type { ReceiveTimeout } from "./receive_timeout.js";

export const tickMs = 50;
// Time without a response is counted in ticks, so that a stall of this process is not attributed to the node.
const probeAfterTicks = 4;
const probeTimeoutMs = 500;
// Between the fragments of a response, a slow link may be retransmitting.
const fragmentGraceTicks = 20;
// A large call is repeated once its stream has been silent during this many probes of the shared one.
const maxSilentProbeCount = 5;
const maxBlockedWriteMs = 30_000;
export const directoryTimeoutMs = 3000;
/** TCP, TLS, HTTP/2 and the first request. */
export const handshakeRoundTrips = 4;
// The node's own timeout error names the cause, so a call waits this much longer for it.
const replyGraceMs = 100;
const deadlineStepMs = 10;
const maxBatchKeyCount = 128;
// A node that refuses a message for its size ends the stream. So a larger call gets a stream of its own.
const maxSharedMessageBytes = 32 << 10;
const callHeaderBytes = 48;
const callsFieldNumber = 1;
// A node ends a stream with one of these codes only instead of starting the calls of a message.
const refusalCodes = [...denialCodes, "overloaded", "invalid_argument"];
// The status of a stream that no server has processed, as after a proxy's GOAWAY. grpc-js keeps only its text.
const unprocessedStreamPattern = /^(Stream refused by server$|Failed to start HTTP\/2 stream)/;

interface Stream {
  rpc: grpc.ClientDuplexStream<BinaryWriter, kv.PipelineResponse>;
  /** Empty for the shared stream. */
  callIds: number[];
  fragments: Buffer[];
  silentProbeCount: number;
  /** The silence that a blocked write of the stream's request can explain. */
  maxBlockedMs: number;
}

export interface Decoder<Message> {
  decode(encoded: Uint8Array): Message;
}

export interface GatewayOwner {
  readonly metadata: grpc.Metadata;
  readonly clock: ClusterClock;
  retryCall(call: Call, address: string, failure: Failure): void;
  reportForwarding(key: Buffer, servingNodeId: number): void;
  reportReply(gateway: Gateway): void;
  rankGateways(): void;
}

export class Gateway {
  node?: Node;
  roundTripMs = Infinity;
  isOutdated = false;
  isDraining = false;
  isClosed = false;
  readonly pending = new Map<number, Call>();
  #resolveClosed!: (cause: Failure) => void;
  readonly closed = new Promise<Failure>((resolve) => (this.#resolveClosed = resolve));
  #pipeline?: Stream;
  #pipelineFailure?: Failure;
  /** Oldest first. */
  readonly #largeStreams = new Set<Stream>();
  /** The messages that wait for the pipeline's capacity, each with the latest deadline of its calls. */
  readonly #outbox = new Map<BinaryWriter, number>();
  readonly #probes = new Map<number, (result: kv.Reply | Error) => void>();
  readonly #channel: grpc.Client;
  readonly #watchChannels: WatchChannels;
  #onStateChange?: () => void;
  #hasProgressReports = false;
  #tickCount = 0;
  #oldestCallId?: number;
  readonly #rpcs = new Set<{ cancel(): void }>();
  #nextId = 1;
  #silentTicks = 0;
  #maxSilentTicks = Infinity;
  #isProbing = false;

  constructor(
    private readonly owner: GatewayOwner,
    readonly address: string,
    createChannel: () => grpc.Client,
  ) {
    this.#channel = createChannel();
    this.#watchChannels = new WatchChannels(createChannel);
  }

  callDirectory<Response>(
    method: string,
    request: BinaryWriter,
    decoder: Decoder<Response>,
    timeoutMs = directoryTimeoutMs,
  ): Promise<Response> {
    return new Promise((resolve, reject) => {
      if (this.isClosed) throw createError(createUnavailable(`the connection to ${this.address} is closed`));
      const rpc = this.#channel.makeUnaryRequest(
        `/tidemark.v1.Directory/${method}`,
        finishMessage,
        (encoded) => decoder.decode(encoded),
        request,
        this.owner.metadata,
        { deadline: Date.now() + timeoutMs },
        (error, response) => {
          this.#rpcs.delete(rpc);
          if (error) reject(createError(convertStatus(this.address, error)));
          else resolve(response!);
        },
      );
      this.#rpcs.add(rpc);
    });
  }

  /** Ends only by throwing a TidemarkError. */
  async *receiveChanges(request: WatchRequest, timeout: ReceiveTimeout): AsyncGenerator<WatchResponse, void> {
    if (this.isClosed) throw createError(createUnavailable(`the connection to ${this.address} is closed`));
    const entry = this.#watchChannels.acquireChannel();
    const decode = (encoded: Buffer) => WatchResponse.decode(encoded);
    const [method, encoded] = ["/tidemark.v1.Changes/Watch", WatchRequest.encode(request)];
    const rpc = entry.channel.makeServerStreamRequest(method, finishMessage, decode, encoded, this.owner.metadata);
    rpc.on("error", () => undefined); // A cancellation emits an error after the iteration has ended.
    this.#rpcs.add(rpc);
    let [startTime, hasHeaders, hasFailed] = [0, false, false];
    rpc.on("metadata", () => (hasHeaders = true));
    const endWait = () => timeout.recordWait(performance.now() - startTime);
    const startTimer = () => {
      startTime = performance.now();
      return setTimeout(() => {
        if (hasHeaders) endWait();
        rpc.cancel();
      }, timeout.durationMs + (hasHeaders ? 0 : handshakeRoundTrips * this.roundTripMs));
    };
    let timer = startTimer();
    try {
      for await (const response of rpc) {
        clearTimeout(timer);
        endWait();
        yield response as WatchResponse;
        timer = startTimer();
      }
    } catch (error) {
      hasFailed = true;
      throw createError(convertStatus(this.address, error as grpc.ServiceError));
    } finally {
      clearTimeout(timer);
      this.#rpcs.delete(rpc);
      rpc.cancel();
      this.#watchChannels.releaseChannel(entry, hasFailed);
    }
    throw createError(createUnavailable(`${this.address} ended the watch`));
  }

  /** Asks on the pipeline if possible, because a proxy can send each stream to another node. */
  async fetchTopology(timeoutMs = directoryTimeoutMs): Promise<Topology> {
    let startTime = performance.now();
    let response = this.#pipeline && this.isUsable() ? (await this.#probePipeline(timeoutMs)).getTopology : undefined;
    if (response) {
      this.#hasProgressReports = true;
    } else {
      startTime = performance.now();
      const request = GetTopologyRequest.encode(this.owner.clock.rollback.createRequest());
      response = await this.callDirectory("GetTopology", request, GetTopologyResponse, timeoutMs);
    }
    const topology = response.topology!;
    this.owner.clock.recordSample(response, performance.now());
    this.roundTripMs = Math.min(this.roundTripMs, performance.now() - startTime);
    this.node = topology.nodes.find((node) => node.id === topology.nodeId);
    this.isOutdated = response.isOutdated;
    this.#silentTicks = 0;
    // An outdated gateway gets no more calls, so nothing else would start a probe.
    if (this.isOutdated && this.#pipeline) void this.#probeUntilCurrent();
    this.#reportState();
    return topology;
  }

  /** Returns the topology of the pipeline's node, once that has answered on it. */
  async openPipeline(timeoutMs: number): Promise<Topology> {
    if (this.isClosed) throw createError(await this.closed);
    this.#pipeline = this.#openStream([], (cause) => {
      this.#pipelineFailure = cause;
      this.#outbox.clear();
      this.startDraining();
      const largeIds = new Set([...this.#largeStreams].flatMap(({ callIds }) => callIds));
      this.#abandonCalls([...this.pending.keys()].filter((id) => !largeIds.has(id)), createUnavailable(cause.message));
    });
    this.#pipeline.rpc.on("drain", () => this.#flushOutbox());
    if (this.roundTripMs === Infinity) await this.fetchTopology(timeoutMs); // The first round trip includes the handshake.
    return this.fetchTopology(timeoutMs);
  }

  isUsable(): boolean {
    return !this.isClosed && !this.isDraining;
  }

  /** Returns whether a new connection may reach a better node. An address that the node does not advertise may be a load balancer. */
  needsReplacement(): boolean {
    return !this.isUsable() || (this.isOutdated && this.address !== this.node?.address);
  }

  /** It has one caller at a time. */
  async waitUntilNeedsReplacement(): Promise<void> {
    while (!this.needsReplacement()) await new Promise<void>((resolve) => (this.#onStateChange = resolve));
  }

  /** Takes the gateway out of service, and closes it after the replies to its calls. */
  startDraining(): void {
    this.isDraining = true;
    this.#flushOutbox();
    this.#reportState();
  }

  /** Takes the gateway out of service, and retries its calls on others. */
  closeConnection(cause: Failure): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.#reportState();
    this.#abandonCalls([...this.pending.keys()], createUnavailable(cause.message));
    for (const settleProbe of this.#probes.values()) settleProbe(createError(cause));
    for (const rpc of this.#rpcs) rpc.cancel();
    this.#channel.close();
    this.#watchChannels.closeChannels();
    this.#resolveClosed(cause);
  }

  sendCalls(calls: Call[]): void {
    let [message, messageBytes, messageDeadline] = [new BinaryWriter(), 0, 0];
    for (const { request, deadline, members } of groupCalls(calls)) {
      const firstId = this.#nextId;
      for (const call of members) this.pending.set(this.#nextId++, call);
      const requestBytes = request.length + callHeaderBytes;
      const now = performance.now();
      const header = {
        id: BigInt(firstId),
        timeout: encodeDuration(Math.max(deadline - now, 1)),
        sendTimestamp: members[0]!.plan ? 0n : this.owner.clock.estimateTimestamp(now),
      };
      if (requestBytes > maxSharedMessageBytes) {
        const callIds = members.map((_, index) => firstId + index);
        const stream = this.#openStream(callIds, (cause, isRefused) => this.#abandonCalls(callIds, cause, isRefused));
        this.#largeStreams.add(stream);
        stream.maxBlockedMs = Math.min((deadline - performance.now()) / 2, maxBlockedWriteMs);
        stream.rpc.end(appendCall(new BinaryWriter(), header, request));
        stream.rpc.on("finish", () => {
          stream.maxBlockedMs = 0;
          // The client has yet to read what has arrived during a blocked write.
          if (this.#silentTicks > probeAfterTicks) this.#silentTicks = 0;
        });
        continue;
      }
      if (messageBytes + requestBytes > maxSharedMessageBytes) {
        this.#outbox.set(message, messageDeadline);
        [message, messageBytes, messageDeadline] = [new BinaryWriter(), 0, 0];
      }
      appendCall(message, header, request);
      messageBytes += requestBytes;
      messageDeadline = Math.max(messageDeadline, deadline);
    }
    if (messageBytes > 0) this.#outbox.set(message, messageDeadline);
    this.#flushOutbox();
  }

  /** Runs once per tick while the client has calls. */
  checkTimeouts(now: number): void {
    if (this.pending.size === 0) return;
    const expiredIds: number[] = [];
    let uploadBytes = 0;
    this.pending.forEach((call, id) => {
      if (call.deadline + replyGraceMs < now) expiredIds.push(id);
      uploadBytes += call.request?.length ?? 0;
    });
    this.#abandonCalls(expiredIds, createUnavailable(`${this.address} did not reply in time`));
    for (const { rpc, callIds } of expiredIds.length > 0 ? this.#largeStreams : []) {
      if (!callIds.some((id) => this.pending.has(id))) rpc.cancel(); // Its transfer would delay later calls.
    }
    if (++this.#tickCount % probeAfterTicks === 0 && this.#probes.size === 0) this.#checkSlowCalls();
    if (++this.#silentTicks === probeAfterTicks) {
      // The probe can queue behind large requests, which get 1 s per MiB, up to 2 s.
      const timeoutMs = probeTimeoutMs + 2 * this.roundTripMs + 1000 * Math.min(uploadBytes / 2 ** 20, 2);
      this.#maxSilentTicks = probeAfterTicks + timeoutMs / tickMs;
      void this.#probeUntilCurrent();
    } else if (this.#silentTicks > this.#maxSilentTicks) {
      const hasFragments = [this.#pipeline!, ...this.#largeStreams].some(({ fragments }) => fragments.length > 0);
      if (this.#silentTicks <= this.#maxSilentTicks + (hasFragments ? fragmentGraceTicks : 0)) return;
      // Node.js reads nothing from a socket while a write to it is blocked, so a slow upload hides the node's reports.
      // The large calls then wait, and only the others leave.
      if ([...this.#largeStreams].some(({ maxBlockedMs }) => this.#silentTicks * tickMs < maxBlockedMs)) this.#pipeline!.rpc.cancel();
      else this.closeConnection(createUnavailable(`${this.address} is unresponsive`));
    }
  }

  /**
   * Probes while a call is slow and the connection is not silent. The node of that call may be cut off or paused.
   * A stream's silence is counted in probes, because on a congested link both take equally long.
   */
  #checkSlowCalls(): void {
    const previousId = this.#oldestCallId;
    [this.#oldestCallId] = this.pending.keys();
    if (previousId !== this.#oldestCallId) return;
    void this.#probeUntilCurrent();
    if (this.isDraining || !this.#hasProgressReports) return;
    // Later streams may be waiting for the connection's limit.
    for (const stream of [...this.#largeStreams].slice(0, maxStreamsPerConnection)) {
      const call = this.pending.get(stream.callIds.at(-1)!);
      if (++stream.silentProbeCount > maxSilentProbeCount && (call?.plan ?? call?.requestId)) stream.rpc.cancel();
    }
  }

  #reportState(): void {
    this.#onStateChange?.();
    this.owner.rankGateways();
  }

  /** Drops the messages whose calls have timed out, because on a slow link they would delay later calls. */
  #flushOutbox(): void {
    const { rpc } = this.#pipeline!;
    for (const [message, deadline] of this.#outbox) {
      if (rpc.writableNeedDrain) return;
      this.#outbox.delete(message);
      if (performance.now() < deadline + replyGraceMs) rpc.write(message);
    }
    if (this.isDraining) rpc.end();
  }

  #probePipeline(timeoutMs: number): Promise<kv.Reply> {
    return new Promise((resolve, reject) => {
      const id = this.#nextId++;
      const settleProbe = (result: kv.Reply | Error) => {
        clearTimeout(timer);
        this.#probes.delete(id);
        if (result instanceof Error) reject(result);
        else resolve(result);
      };
      const message = `${this.address} did not answer within ${Math.round(timeoutMs)} ms`;
      const timer = setTimeout(() => settleProbe(createError(createUnavailable(message))), timeoutMs);
      this.#probes.set(id, settleProbe);
      const probe = { id: BigInt(id), sendTimestamp: 0n, getTopology: this.owner.clock.rollback.createRequest() };
      this.#outbox.set(kv.PipelineRequest.encode({ calls: [probe], canceledIds: [] }), Infinity);
      this.#flushOutbox();
    });
  }

  async #probeUntilCurrent(): Promise<void> {
    if (this.#isProbing) return;
    this.#isProbing = true;
    try {
      await this.fetchTopology();
      while (this.isOutdated && !this.isDraining) {
        await sleep(probeAfterTicks * tickMs);
        await this.fetchTopology();
      }
    } catch (error) {
      // No call would start another probe.
      if (this.isOutdated && !this.isDraining) this.closeConnection(requireTidemarkError(error));
    } finally {
      this.#isProbing = false;
    }
  }

  /** isRefused means that no call of the stream's last message has started. */
  #openStream(callIds: number[], handleEnd: (cause: Failure, isRefused: boolean) => void): Stream {
    const decodeResponse = (encoded: Buffer) => kv.PipelineResponse.decode(encoded);
    const metadata = this.owner.metadata.clone();
    metadata.set("tidemark-report-progress", "1");
    const rpc = this.#channel.makeBidiStreamRequest("/tidemark.v1.KV/Pipeline", finishMessage, decodeResponse, metadata);
    const stream: Stream = { rpc, callIds, fragments: [], silentProbeCount: 0, maxBlockedMs: 0 };
    this.#rpcs.add(rpc);
    rpc.on("data", (response: kv.PipelineResponse) => {
      this.#silentTicks = stream.silentProbeCount = 0;
      if (response.fragment.length > 0) {
        stream.fragments.push(response.fragment);
        if (!response.isLastFragment) return;
        response = decodeResponse(Buffer.concat(stream.fragments.splice(0)));
      }
      this.#handleResponse(response);
      if (response.isDraining && stream === this.#pipeline) this.startDraining();
    });
    rpc.on("error", () => undefined); // The status event follows.
    rpc.on("status", (status) => {
      this.#rpcs.delete(rpc);
      // Buffered data events come first.
      setImmediate(() => {
        const cause = convertStatus(this.address, status);
        this.#largeStreams.delete(stream);
        handleEnd(cause, refusalCodes.includes(cause.code) || unprocessedStreamPattern.test(status.details));
        if (this.#pipelineFailure && this.#largeStreams.size === 0) this.closeConnection(this.#pipelineFailure);
      });
    });
    return stream;
  }

  #handleResponse(response: kv.PipelineResponse): void {
    for (const reply of response.replies) {
      const call = this.#takeCall(Number(reply.id));
      if (!call) {
        this.#probes.get(Number(reply.id))?.(reply);
        continue;
      }
      const failure = reply.error ?? this.owner.clock.checkReply(reply, call.plan?.stalenessMs, call.startTime);
      if (failure) {
        this.#handleFailure(call, failure);
        continue;
      }
      call.resolveReply(reply);
      this.owner.reportReply(this);
      const nodeId = call.request ? undefined : reply.get?.servedBy[0]?.nodeId;
      if (nodeId && nodeId !== this.node?.id) this.owner.reportForwarding(call.key, nodeId);
    }
  }

  #handleFailure(call: Call, failure: Failure): void {
    if (failure.code === "outcome_unknown") {
      call.isAmbiguous = true;
      call.mayBeInFlight ||= Boolean(failure.timestamp);
    }
    if (["outcome_unknown", "unavailable", "not_closed"].includes(failure.code)) {
      void this.#probeUntilCurrent(); // The node may be partitioned from its cluster.
    }
    this.owner.retryCall(call, this.address, failure);
  }

  #abandonCalls(callIds: number[], failure: Failure, isRefused = false): void {
    for (const id of callIds) {
      const call = this.#takeCall(id);
      if (!call) continue;
      if (!isRefused) call.recordLostReply();
      this.owner.retryCall(call, this.address, failure);
    }
  }

  #takeCall(id: number): Call | undefined {
    const call = this.pending.get(id);
    this.pending.delete(id);
    return call;
  }
}

function finishMessage(writer: BinaryWriter): Buffer {
  const encoded = writer.finish();
  return Buffer.from(encoded.buffer, encoded.byteOffset, encoded.length);
}

/** Appends a Call to a PipelineRequest. Protobuf merges the concatenated header and request. */
function appendCall(message: BinaryWriter, header: kv.Call, request: Uint8Array): BinaryWriter {
  return kv.Call.encode(header, message.tag(callsFieldNumber, WireType.LengthDelimited).fork()).raw(request).join();
}

export function appendToGroup<Key, Value>(groups: Map<Key, Value[]>, key: Key, value: Value): void {
  const group = groups.get(key);
  if (group) group.push(value);
  else groups.set(key, [value]);
}

/** Yields each request with its deadline and its calls. Gets with equal options and deadlines share a request. */
function* groupCalls(calls: Call[]): Generator<{ request: Uint8Array; deadline: number; members: Call[] }> {
  const getsByPlan = new Map<ReadPlan, Call[]>();
  for (const call of calls) {
    if (call.request) yield { request: call.request, deadline: call.deadline, members: [call] };
    else appendToGroup(getsByPlan, call.plan!, call);
  }
  for (const [{ options }, gets] of getsByPlan) {
    const getsByStep = new Map<number, Call[]>();
    for (const call of gets) appendToGroup(getsByStep, Math.ceil(call.deadline / deadlineStepMs), call);
    for (const [step, group] of getsByStep) {
      for (let index = 0; index < group.length; index += maxBatchKeyCount) {
        const members = group.slice(index, index + maxBatchKeyCount);
        const request = encodeRequest({ getEach: { keys: members.map((call) => call.key), options } });
        yield { request, deadline: step * deadlineStepMs, members };
      }
    }
  }
}
