import { setTimeout as sleep } from "node:timers/promises";
import { Call, encodeRequest, type Request } from "./call.js";
import { isRecordedFailure, OutcomeUnknownError, requireTidemarkError, TidemarkError } from "./errors.js";
import type { DeleteRangeRequest, KVCommitRequest, Reply, WriteOptions } from "./generated/tidemark/v1/kv.js";
import { checkRequestSize, containsKey, maxTimestamp as highestTimestamp, planRead } from "./messages.js";
import type { Router } from "./router.js";

// TCP has stopped retransmitting a request by then.
const fenceRetentionMs = 20 * 60_000;
// A write with this max_timestamp returns the first result of its request ID, or records a refusal under that ID.
const unsatisfiableBounds = { minTimestamp: 0n, maxTimestamp: 1n };
const fenceConcurrency = 1000;
// A deletion of an interval has no request ID, so after an unknown outcome later writes wait for its maxTimestamp.
const deletionLifetimeMs = 5000;

interface IdentifiedWrite {
  key: Buffer;
  requestId: string;
}

/** The writes of one key with an unknown outcome: their request IDs, or for those without one their expiration. */
interface Fence {
  removalTime: number;
  /** The key of a commit's request ID is its lowest written key. All fences of one call share an element. */
  requests: Set<IdentifiedWrite>;
  expiration: bigint;
}

/** Orders the writes of one client, although they go through different gateways. */
export class Writer {
  #minTimestamp = 0n;
  /** By Latin-1 key, oldest first. */
  readonly #fences = new Map<string, Fence>();
  /** The deletions of intervals that can still commit, at or below their maxTimestamp. */
  readonly #unsettledDeletions = new Set<DeleteRangeRequest>();
  /** True after a gateway has reported a partial deletion, whose repeat may need more time than the first attempt. */
  #isDeletionPartial = false;

  constructor(private readonly router: Router) {}

  /** keys lists the written keys. options must be the submessage of request. */
  async runWrite(keys: Buffer[], request: Request, options: WriteOptions, timeoutMs?: number): Promise<Reply> {
    const deadline = this.router.computeDeadline(timeoutMs);
    const { minTimestamp, maxTimestamp, requestId } = options;
    const key = keys.reduce((lowest, next) => (next.compare(lowest) < 0 ? next : lowest));
    const expiration = await this.#fenceEarlierWrites(keys, key, requestId, deadline);
    const lowerBound = this.#getLowerBound(keys, expiration);
    if (minTimestamp <= maxTimestamp && maxTimestamp > 0n && maxTimestamp < lowerBound) {
      Object.assign(options, unsatisfiableBounds);
    } else if (minTimestamp < lowerBound) {
      if (lowerBound > this.#minTimestamp) await this.#waitForTimestamp(key, lowerBound, deadline);
      options.minTimestamp = lowerBound;
    }
    const call = new Call(deadline, key, checkRequestSize(encodeRequest(request)), undefined, requestId);
    try {
      return await this.router.submitCall(call);
    } catch (error) {
      if (error instanceof OutcomeUnknownError && call.mayBeInFlight) this.#addFences(keys, call, error.timestamp);
      throw error;
    }
  }

  /** Extends the reservation of a commit's keys. It writes nothing, and succeeds by rejecting with timestamp_refused. */
  async sendRenewal(commit: KVCommitRequest): Promise<void> {
    const request = checkRequestSize(encodeRequest({ commit: { ...commit, ...unsatisfiableBounds } }));
    await this.router.submitCall(new Call(this.router.computeDeadline(undefined), commit.writes[0]!.key, request, undefined, ""));
  }

  async runDeleteRange(firstKey: Buffer, deleteRange: DeleteRangeRequest, deadline: number): Promise<bigint> {
    const fencedKeys = Array.from(this.#fences.keys(), (text) => Buffer.from(text, "latin1"));
    const keys = fencedKeys.filter((key) => containsKey(deleteRange, key));
    deleteRange.minTimestamp = this.#getLowerBound([], await this.#fenceEarlierWrites(keys, firstKey, "", deadline));
    for (let lifetimeMs = this.#isDeletionPartial ? Infinity : deletionLifetimeMs; ; lifetimeMs *= 2) {
      const present = await this.#waitForTimestamp(firstKey, deleteRange.minTimestamp, deadline);
      const remainingMs = Math.max(Math.ceil(deadline - performance.now()), 1);
      // Only this bound keeps a paused gateway from deleting later writes.
      const bound = present + BigInt(Math.min(lifetimeMs, remainingMs)) * 1_000_000n;
      deleteRange.maxTimestamp = bound < highestTimestamp ? bound : highestTimestamp;
      try {
        const reply = await this.router.submitCall(new Call(deadline, firstKey, encodeRequest({ deleteRange }), undefined, ""));
        this.#isDeletionPartial = false;
        return reply.deleteRange!.timestamp;
      } catch (error) {
        if (error instanceof OutcomeUnknownError) {
          this.#unsettledDeletions.add(deleteRange);
          this.#isDeletionPartial = error.timestamp !== 0n;
        }
        if (requireTidemarkError(error).code !== "timestamp_refused") throw error;
        if (lifetimeMs >= remainingMs) throw new TidemarkError("unavailable", "the deletion timed out, and had no effect");
      }
    }
  }

  /** Returns the cluster time once it has reached timestamp. A node would refuse a minTimestamp past deadline. */
  async #waitForTimestamp(key: Buffer, timestamp: bigint, deadline: number): Promise<bigint> {
    const call = new Call(deadline, key, undefined, planRead({ trustLease: true }, 0n));
    const present = (await this.router.submitCall(call)).get!.readTimestamp;
    if (present >= timestamp) return present;
    const delayMs = Number(timestamp - present) / 1e6;
    if (performance.now() + delayMs >= deadline) {
      throw new TidemarkError("unavailable", `an earlier write has an unknown outcome, and can commit until ${timestamp}`);
    }
    await sleep(delayMs);
    return timestamp;
  }

  /** Returns a timestamp from expiration on, above every earlier commit and every unsettled deletion of one of keys. */
  #getLowerBound(keys: Buffer[], expiration: bigint): bigint {
    let lowerBound = expiration > this.#minTimestamp ? expiration : this.#minTimestamp;
    for (const deletion of this.#unsettledDeletions) {
      if (deletion.maxTimestamp < this.#minTimestamp) this.#unsettledDeletions.delete(deletion);
      if (deletion.maxTimestamp >= lowerBound && keys.some((key) => containsKey(deletion, key))) {
        lowerBound = deletion.maxTimestamp + 1n;
      }
    }
    return lowerBound;
  }

  observeCommit(timestamp: bigint): void {
    if (timestamp >= this.#minTimestamp) this.#minTimestamp = timestamp + 1n;
  }

  getLastCommit(): bigint {
    return this.#minTimestamp && this.#minTimestamp - 1n;
  }

  #addFences(keys: Buffer[], call: Call, expiration: bigint): void {
    const request = { key: call.key, requestId: call.requestId };
    for (const key of keys) {
      const text = key.toString("latin1");
      const fence: Fence = this.#fences.get(text) ?? { removalTime: 0, requests: new Set(), expiration: 0n };
      fence.removalTime = performance.now() + fenceRetentionMs;
      if (request.requestId) fence.requests.add(request);
      else if (expiration > fence.expiration) fence.expiration = expiration;
      this.#fences.delete(text);
      this.#fences.set(text, fence);
    }
  }

  /** Cancels the earlier writes of keys that have a request ID. Returns the latest expiration of the others. */
  async #fenceEarlierWrites(keys: Buffer[], nextKey: Buffer, nextId: string, deadline: number): Promise<bigint> {
    for (const [text, { removalTime }] of this.#fences) {
      if (removalTime > performance.now()) break;
      this.#fences.delete(text);
    }
    if (this.#fences.size === 0) return 0n;
    const fences = keys.flatMap((key) => this.#fences.get(key.toString("latin1")) ?? []);
    const fencesByWrite = new Map<IdentifiedWrite, Fence[]>();
    for (const fence of fences) {
      for (const earlier of fence.requests) {
        if (earlier.requestId === nextId && earlier.key.equals(nextKey)) continue;
        if (!fencesByWrite.has(earlier)) fencesByWrite.set(earlier, []);
        fencesByWrite.get(earlier)!.push(fence);
      }
    }
    const remaining = fencesByWrite.entries();
    const cancelWrites = async () => {
      for (const [earlier, earlierFences] of remaining) {
        await this.#cancelWrite(earlier, deadline);
        for (const { requests } of earlierFences) requests.delete(earlier);
      }
    };
    await Promise.all(Array.from({ length: Math.min(fencesByWrite.size, fenceConcurrency) }, cancelWrites));
    return fences.reduce((latest, { expiration }) => (expiration > latest ? expiration : latest), 0n);
  }

  async #cancelWrite({ key, requestId }: IdentifiedWrite, deadline: number): Promise<void> {
    const request = encodeRequest({ delete: { key, options: { requestId, ...unsatisfiableBounds } } });
    await this.router.submitCall(new Call(deadline, key, request, undefined, requestId)).catch((cause: unknown) => {
      const error = requireTidemarkError(cause);
      if (isRecordedFailure(error)) return;
      const message = `the earlier write ${requestId} of this key is not settled: ${error.message}`;
      throw new TidemarkError("unavailable", message);
    });
  }
}
