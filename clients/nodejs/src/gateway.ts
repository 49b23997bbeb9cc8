// One connection to a node: batches calls on its pipeline, and detects that the node is dead or frozen.

import { setTimeout as sleep } from "node:timers/promises";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type * as grpc from "@grpc/grpc-js";
import { encodeRequest, type Call } from "./call.js";
import { convertStatus, createError, createUnavailable, requireTidemarkError, type Failure } from "./errors.js";
import { GetTopologyResponse } from "./generated/tidemark/v1/directory.js";
import * as kv from "./generated/tidemark/v1/kv.js";
import type { Node, Topology } from "./generated/tidemark/v1/types.js";
import { WatchRequest, WatchResponse } from "./generated/tidemark/v1/watch.js";
import { encodeDuration, type ReadPlan } from "./messages.js";
import type { ReceiveTimeout } from "./receive_timeout.js";

export const tickMs = 50;
// Time without a response is counted in ticks, so that a stall of this process is not attributed to the node.
const probeAfterTicks = 4;
const probeTimeoutMs = 500;
const directoryTimeoutMs = 3000;
// The node's own timeout error names the cause, so a call waits this much longer for it.
const replyGraceMs = 100;
const deadlineStepMs = 10;
const maxBatchKeyCount = 128;
// A node that refuses a message for its size ends the stream. So a larger call gets a stream of its own.
const maxSharedMessageBytes = 32 << 10;
const callHeaderBytes = 32;
const callsFieldNumber = 1;

type Stream = grpc.ClientDuplexStream<BinaryWriter, kv.PipelineResponse>;

export interface Decoder<Message> {
  decode(encoded: Uint8Array): Message;
}

export interface GatewayOwner {
  readonly metadata: grpc.Metadata;
  retryCall(call: Call, address: string, failure: Failure): void;
  reportForwarding(key: Buffer, servingNodeId: number): void;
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
  readonly #rpcs = new Set<{ cancel(): void }>();
  #nextId = 1;
  #silentTicks = 0;
  #maxSilentTicks = Infinity;
  #isProbing = false;

  constructor(
    private readonly owner: GatewayOwner,
    readonly address: string,
    private readonly channel: grpc.Client,
  ) {}

  callDirectory<Response>(
    method: string,
    request: BinaryWriter,
    decoder: Decoder<Response>,
    timeoutMs = directoryTimeoutMs,
  ): Promise<Response> {
    return new Promise((resolve, reject) => {
      if (this.isClosed) throw createError(createUnavailable(`the connection to ${this.address} is closed`));
      const rpc = this.channel.makeUnaryRequest(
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
    const decode = (encoded: Buffer) => WatchResponse.decode(encoded);
    const [method, encoded] = ["/tidemark.v1.Changes/Watch", WatchRequest.encode(request)];
    const rpc = this.channel.makeServerStreamRequest(method, finishMessage, decode, encoded, this.owner.metadata);
    rpc.on("error", () => undefined); // A cancellation emits an error after the iteration has ended.
    this.#rpcs.add(rpc);
    let [startTime, hasHeaders] = [0, false];
    rpc.on("metadata", () => (hasHeaders = true));
    const endWait = () => timeout.recordWait(performance.now() - startTime);
    const startTimer = () => {
      startTime = performance.now();
      return setTimeout(() => {
        if (hasHeaders) endWait();
        rpc.cancel();
      }, timeout.durationMs);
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
      throw createError(convertStatus(this.address, error as grpc.ServiceError));
    } finally {
      clearTimeout(timer);
      this.#rpcs.delete(rpc);
      rpc.cancel();
    }
    throw createError(createUnavailable(`${this.address} ended the watch`));
  }

  async fetchTopology(): Promise<Topology> {
    const startTime = performance.now();
    const response = await this.callDirectory("GetTopology", new BinaryWriter(), GetTopologyResponse);
    const topology = response.topology!;
    this.roundTripMs = Math.min(this.roundTripMs, performance.now() - startTime);
    this.node = topology.nodes.find((node) => node.id === topology.nodeId);
    this.isOutdated = response.isOutdated;
    this.#silentTicks = 0;
    this.owner.rankGateways();
    return topology;
  }

  openPipeline(): void {
    this.#pipeline = this.#openStream((cause) => this.closeConnection(cause));
    void this.#probeUntilCurrent(); // The first round trip included the handshake.
  }

  /** Takes the gateway out of service, and retries its calls on others. */
  closeConnection(cause: Failure): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.owner.rankGateways();
    this.#abandonCalls([...this.pending.keys()], createUnavailable(cause.message));
    for (const rpc of this.#rpcs) rpc.cancel();
    this.channel.close();
    this.#resolveClosed(cause);
  }

  sendCalls(calls: Call[]): void {
    let message = new BinaryWriter();
    let messageBytes = 0;
    for (const { request, deadline, members } of groupCalls(calls)) {
      const firstId = this.#nextId;
      for (const call of members) this.pending.set(this.#nextId++, call);
      const requestBytes = request.length + callHeaderBytes;
      if (requestBytes > maxSharedMessageBytes) {
        const callIds = members.map((_, index) => firstId + index);
        const stream = this.#openStream((cause) => this.#abandonCalls(callIds, cause));
        stream.end(appendCall(new BinaryWriter(), firstId, deadline, request));
        continue;
      }
      if (messageBytes + requestBytes > maxSharedMessageBytes) {
        this.#pipeline!.write(message);
        message = new BinaryWriter();
        messageBytes = 0;
      }
      appendCall(message, firstId, deadline, request);
      messageBytes += requestBytes;
    }
    if (messageBytes > 0) this.#pipeline!.write(message);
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
    if (++this.#silentTicks === probeAfterTicks) {
      // The probe can queue behind large requests, which get 1 s per MiB, up to 2 s.
      const timeoutMs = probeTimeoutMs + 2 * this.roundTripMs + 1000 * Math.min(uploadBytes / 2 ** 20, 2);
      this.#maxSilentTicks = probeAfterTicks + timeoutMs / tickMs;
      void this.#probeUntilCurrent();
    } else if (this.#silentTicks > this.#maxSilentTicks) {
      this.closeConnection(createUnavailable(`${this.address} is unresponsive`));
    }
  }

  async #probeUntilCurrent(): Promise<void> {
    if (this.#isProbing) return;
    this.#isProbing = true;
    try {
      await this.fetchTopology();
      while (this.isOutdated) {
        await sleep(probeAfterTicks * tickMs);
        await this.fetchTopology();
      }
    } catch (error) {
      if (this.isOutdated) this.closeConnection(requireTidemarkError(error)); // No call would start another probe.
    } finally {
      this.#isProbing = false;
    }
  }

  #openStream(handleEnd: (cause: Failure) => void): Stream {
    const decodeResponse = (encoded: Buffer) => kv.PipelineResponse.decode(encoded);
    const method = "/tidemark.v1.KV/Pipeline";
    const stream = this.channel.makeBidiStreamRequest(method, finishMessage, decodeResponse, this.owner.metadata);
    this.#rpcs.add(stream);
    stream.on("data", (response: kv.PipelineResponse) => this.#handleResponse(response));
    stream.on("error", () => undefined); // The status event follows.
    stream.on("status", (status) => {
      this.#rpcs.delete(stream);
      setImmediate(handleEnd, convertStatus(this.address, status)); // Buffered data events come first.
    });
    return stream;
  }

  #handleResponse(response: kv.PipelineResponse): void {
    this.#silentTicks = 0;
    for (const reply of response.replies) {
      const call = this.#takeCall(Number(reply.id));
      if (!call) continue;
      if (reply.error) {
        this.#handleFailure(call, reply.error);
        continue;
      }
      call.resolveReply(reply);
      const nodeId = call.request ? undefined : reply.get?.servedBy[0]?.nodeId;
      if (nodeId && nodeId !== this.node?.id) this.owner.reportForwarding(call.key, nodeId);
    }
    if (response.isDraining) {
      this.isDraining = true;
      this.#pipeline!.end();
      this.owner.rankGateways();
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

  #abandonCalls(callIds: number[], failure: Failure): void {
    for (const id of callIds) {
      const call = this.#takeCall(id);
      if (!call) continue;
      call.recordLostReply();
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
function appendCall(message: BinaryWriter, id: number, deadline: number, request: Uint8Array): BinaryWriter {
  const header = { id: BigInt(id), timeout: encodeDuration(Math.max(deadline - performance.now(), 1)) };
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
