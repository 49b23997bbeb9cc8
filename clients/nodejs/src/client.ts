// The data operations.

import { Call, encodeRequest, type Request } from "./call.js";
import { requireTidemarkError, TidemarkError } from "./errors.js";
import { Freshness } from "./freshness.js";
import type { Reply } from "./generated/tidemark/v1/kv.js";
import { createHold, releaseHold, renewHold } from "./holds.js";
import {
  checkBoolean,
  checkDelta,
  checkOptionNames,
  checkTimestamp,
  encodeCommit,
  encodeData,
  encodeDeleteRange,
  encodeInterval,
  encodeKey,
  encodeKeys,
  encodePut,
  encodeWriteOptions,
  maxKeyBytes,
  planRead,
  readOptionNames,
  refuseArgument,
  type ReadPlan,
} from "./messages.js";
import { Reservation } from "./reservation.js";
import { Router } from "./router.js";
import { Transaction, type TransactionHistory } from "./transaction.js";
import type {
  AggregateOptions,
  AggregateResult,
  ClientOptions,
  CommitOptions,
  CommitWrite,
  CountOptions,
  CountResult,
  Data,
  DeleteRangeOptions,
  GetResult,
  Hold,
  HoldOptions,
  IncrementResult,
  Item,
  Page,
  PutOptions,
  ReadOptions,
  ReadResult,
  ScanOptions,
  TransactionResult,
  TransactOptions,
  Write,
  WriteOptions,
} from "./types.js";
import { watchChanges, type WatchBatch, type WatchOptions } from "./watch.js";
import { Writer } from "./writer.js";

const batchConcurrency = 1000;

/** Sends an encoded write, and returns its commit timestamp. */
type SendWrite = () => Promise<bigint>;

/** The operations of a client and of its sessions. Each rejects with TidemarkError. */
export abstract class Operations {
  /** @internal */
  protected sessionTimestamp = 0n;
  /** @internal */
  protected readonly router: Router;
  /** @internal */
  protected readonly writer: Writer;

  /** @internal */
  constructor(router: Router, writer: Writer) {
    this.router = router;
    this.writer = writer;
  }

  /** Reads one key. Concurrent calls share messages. */
  async get(key: Data, options: ReadOptions = {}): Promise<GetResult> {
    const plan = planRead(options, this.sessionTimestamp);
    const call = new Call(this.router.computeDeadline(options.timeoutMs), encodeKey(key), undefined, plan);
    const { items, readTimestamp, servedBy } = (await this.router.submitCall(call)).get!;
    const { value, timestamp = 0n, expiresAt = 0n } = items[0] ?? {};
    return { value, timestamp, expiresAt, readTimestamp, servedBy: servedBy[0]! };
  }

  /** Reads 1 to 10,000 keys at one timestamp. */
  async getMany(keys: readonly Data[], options: ReadOptions = {}): Promise<ReadResult> {
    const plan = planRead(options, this.sessionTimestamp);
    const get = { keys: encodeKeys(keys), options: plan.options };
    return (await this.#runRead(get.keys[0]!, { get }, plan, options.timeoutMs)).get!;
  }

  /** Reads one page. The scan is finished when a page has no cursor, not when a page is short. */
  async scanPage(options: ScanOptions = {}): Promise<Page> {
    return (await this.scanPages(options).next()).value!;
  }

  /** Iterates over the pages of one snapshot. The timeout applies to each page. */
  async *scanPages(options: ScanOptions = {}): AsyncGenerator<Page, undefined> {
    checkOptionNames(options, ["prefix", "start", "end", "pageSize", "cursor", "reverse", "keysOnly", ...readOptionNames]);
    const { prefix, start = "", end = "", pageSize = 0, cursor = "", reverse, keysOnly, ...readOptions } = options;
    if (!Number.isInteger(pageSize) || pageSize < 0 || pageSize > 10_000) {
      refuseArgument("pageSize", pageSize, "an integer from 0 to 10000");
    }
    if (typeof cursor !== "string") refuseArgument("cursor", cursor, "a string");
    const plan = planRead(readOptions, this.sessionTimestamp);
    const scan = {
      ...encodeInterval("prefix" in options ? { prefix, start, end } : { start, end }),
      limit: pageSize,
      cursor,
      reverse: checkBoolean("reverse", reverse),
      keysOnly: checkBoolean("keysOnly", keysOnly),
      options: plan.options,
    };
    let key = scan.prefix.length > 0 ? scan.prefix : scan.start;
    do {
      const pagePlan = scan.cursor ? { ...plan, stalenessMs: undefined } : plan;
      const page = (await this.#runRead(key, { scan }, pagePlan, options.timeoutMs)).scan!;
      scan.cursor = page.cursor;
      key = page.items.at(-1)?.key ?? key;
      yield page;
    } while (scan.cursor);
  }

  /** Iterates over the items of one snapshot, in key order. The timeout applies to each page. */
  async *scan(options: ScanOptions = {}): AsyncGenerator<Item, undefined> {
    for await (const page of this.scanPages(options)) yield* page.items;
  }

  /** Returns the number of selected keys, which the replicas count in parallel. */
  async count(options: CountOptions = {}): Promise<CountResult> {
    checkOptionNames(options, ["prefix", "start", "end", ...readOptionNames]);
    const { prefix, start = "", end = "", ...readOptions } = options;
    const plan = planRead(readOptions, this.sessionTimestamp);
    const count = { ...encodeInterval("prefix" in options ? { prefix, start, end } : { start, end }), options: plan.options };
    const key = count.prefix.length > 0 ? count.prefix : count.start;
    const response = (await this.#runRead(key, { count }, plan, options.timeoutMs)).count!;
    return { count: Number(response.count), readTimestamp: response.readTimestamp };
  }

  /** Returns the totals of up to 100,000 groups of keys at one timestamp, which the replicas compute. */
  async aggregate(options: AggregateOptions = {}): Promise<AggregateResult> {
    checkOptionNames(options, ["prefix", "start", "end", "groupSegments", "separator", "values", ...readOptionNames]);
    const { prefix, start = "", end = "", groupSegments = 0, separator = "/", values, ...readOptions } = options;
    if (!Number.isInteger(groupSegments) || groupSegments < 0 || groupSegments > maxKeyBytes) {
      refuseArgument("groupSegments", groupSegments, `an integer from 0 to ${maxKeyBytes}`);
    }
    const plan = planRead(readOptions, this.sessionTimestamp);
    const aggregate = {
      ...encodeInterval("prefix" in options ? { prefix, start, end } : { start, end }),
      groupSegments,
      separator: encodeData("separator", separator, 1),
      values: checkBoolean("values", values),
      options: plan.options,
    };
    const firstKey = aggregate.prefix.length > 0 ? aggregate.prefix : aggregate.start;
    const response = (await this.#runRead(firstKey, { aggregate }, plan, options.timeoutMs)).aggregate!;
    const groups = response.groups.map(({ key, count, sum, min, max }) => {
      if (!aggregate.values) return { key, count: Number(count) };
      return count > 0n ? { key, count: Number(count), sum, min, max } : { key, count: 0, sum };
    });
    return { groups, readTimestamp: response.readTimestamp };
  }

  /** Keeps timestamp readable for ttlMs, beyond the retention period. The hold does not renew itself. */
  createHold(timestamp: bigint, options: HoldOptions = {}): Promise<Hold> {
    return createHold(this.router, timestamp, options);
  }

  /** Makes a hold last at least ttlMs from now. Throws ConditionFailedError if it has ended. */
  renewHold(holdId: bigint, ttlMs: number): Promise<Hold> {
    return renewHold(this.router, holdId, ttlMs);
  }

  /** Ends a hold, which may have ended already. */
  releaseHold(holdId: bigint): Promise<void> {
    return releaseHold(this.router, holdId);
  }

  /** Sets a key, and returns the commit timestamp. */
  async put(key: Data, value: Data, options: PutOptions = {}): Promise<bigint> {
    return this.#encodePut(key, value, options)();
  }

  /** Removes a key, which may be absent, and returns the commit timestamp. */
  async delete(key: Data, options: WriteOptions = {}): Promise<bigint> {
    return this.#encodeDelete(key, options)();
  }

  /**
   * Removes the selected keys, atomically in each range, and returns the highest commit timestamp.
   * After OutcomeUnknownError some ranges may be deleted, and the call can be repeated.
   */
  async deleteRange(options: DeleteRangeOptions): Promise<bigint> {
    const request = encodeDeleteRange(options);
    const deadline = this.router.computeDeadline(options.timeoutMs);
    const firstKey = ([request.prefix, request.start].find(({ length }) => length > 0) ?? Buffer.of(0)).subarray(0, maxKeyBytes);
    return this.observeCommit(await this.writer.runDeleteRange(firstKey, request, deadline));
  }

  /** Adds delta to a value that is a decimal int64. An absent key counts as 0. */
  async increment(key: Data, delta: bigint | number, options: WriteOptions = {}): Promise<IncrementResult> {
    const increment = { key: encodeKey(key), delta: checkDelta(delta), options: encodeWriteOptions(options) };
    const reply = await this.writer.runWrite([increment.key], { increment }, increment.options, options.timeoutMs);
    this.observeCommit(reply.increment!.timestamp);
    return reply.increment!;
  }

  /** Applies writes atomically, and returns their timestamp. A conflict throws ConditionFailedError. */
  async commit(writes: readonly CommitWrite[], options: CommitOptions = {}): Promise<bigint> {
    const commit = encodeCommit(writes, options);
    const keys = commit.writes.map(({ key }) => key);
    const reply = await this.writer.runWrite(keys, { commit }, commit, options.timeoutMs);
    return this.observeCommit(reply.commit!.timestamp);
  }

  /**
   * Calls run with a snapshot, and commits its writes, unless it throws.
   * After a conflict, run is called again with a newer snapshot, so it should have no other effects.
   * That also holds for a run that fails or writes nothing.
   */
  async transact<Value>(
    run: (transaction: Transaction) => Value | Promise<Value>,
    options: TransactOptions = {},
  ): Promise<TransactionResult<Value>> {
    checkOptionNames(options, ["timeoutMs", "skipRequestId"]);
    const lastCommit = this.writer.getLastCommit();
    const history: TransactionHistory = {
      operations: this,
      deadline: options.timeoutMs === undefined ? undefined : this.router.computeDeadline(options.timeoutMs),
      skipRequestId: options.skipRequestId ?? false,
      minTimestamp: lastCommit > this.sessionTimestamp ? lastCommit : this.sessionTimestamp,
      conflictCount: 0,
      firstReadTimestamp: 0n,
      previousReadTimestamp: 0n,
      hasReserved: false,
      generation: 0,
      freshness: new Freshness(this),
      reservation: new Reservation(this.writer),
    };
    try {
      for (;;) {
        const transaction = new Transaction(history);
        let value: Value;
        try {
          value = await run(transaction);
        } catch (error) {
          if (await transaction.confirmError(error)) throw error;
          continue;
        }
        const timestamp = await transaction.tryCommit();
        if (timestamp !== undefined) return { value, timestamp };
      }
    } finally {
      history.reservation.stopRenewal();
    }
  }

  /** Runs independent writes, neither atomically nor in order. Returns the commit timestamp or error of each. */
  async writeBatch(writes: Write[]): Promise<(bigint | TidemarkError)[]> {
    if (!Array.isArray(writes) || [...writes].some((write) => typeof write !== "object" || write === null)) {
      refuseArgument("writes", writes, "an array of objects");
    }
    const results = new Array<bigint | TidemarkError>(writes.length);
    // All writes are encoded before the first await, after which the caller may reuse its buffers.
    const remaining = writes.map((write) => this.#encodeBatchWrite(write)).entries();
    const runWrites = async () => {
      for (const [index, send] of remaining) {
        results[index] = send instanceof TidemarkError ? send : await send().catch(requireTidemarkError);
      }
    };
    await Promise.all(Array.from({ length: Math.min(writes.length, batchConcurrency) }, runWrites));
    return results;
  }

  #encodeBatchWrite({ key, value, isDelete, ...options }: Write): SendWrite | TidemarkError {
    try {
      return checkBoolean("isDelete", isDelete) ? this.#encodeDelete(key, options) : this.#encodePut(key, value, options);
    } catch (error) {
      return requireTidemarkError(error);
    }
  }

  #encodePut(key: Data, value: unknown, options: PutOptions): SendWrite {
    const put = encodePut(key, value, options);
    return async () => {
      const reply = await this.writer.runWrite([put.key], { put }, put.options, options.timeoutMs);
      return this.observeCommit(reply.put!.timestamp);
    };
  }

  #encodeDelete(key: Data, options: WriteOptions): SendWrite {
    const deletion = { key: encodeKey(key), options: encodeWriteOptions(options) };
    return async () => {
      const reply = await this.writer.runWrite([deletion.key], { delete: deletion }, deletion.options, options.timeoutMs);
      return this.observeCommit(reply.delete!.timestamp);
    };
  }

  #runRead(key: Buffer, request: Request, plan: ReadPlan, timeoutMs?: number): Promise<Reply> {
    return this.router.submitCall(new Call(this.router.computeDeadline(timeoutMs), key, encodeRequest(request), plan));
  }

  /** @internal */
  protected observeCommit(timestamp: bigint): bigint {
    this.writer.observeCommit(timestamp);
    return timestamp;
  }
}

/** Its reads with stalenessMs, maxStalenessMs or minTimestamp see its own writes. */
export class Session extends Operations {
  /** Returns the highest timestamp that the session has written or observed. */
  getTimestamp(): bigint {
    return this.sessionTimestamp;
  }

  /** Makes later reads see everything up to timestamp, such as the writes of a session in another process. */
  observeTimestamp(timestamp: bigint): void {
    if (checkTimestamp("timestamp", timestamp) > this.sessionTimestamp) this.sessionTimestamp = timestamp;
  }

  /** @internal */
  protected override observeCommit(timestamp: bigint): bigint {
    this.observeTimestamp(timestamp);
    return super.observeCommit(timestamp);
  }
}

/** Create one client with connect, and share it in the process. */
export class Client extends Operations {
  /** Connects to any of addresses (HOST:PORT), and finds the other nodes through it. */
  static async connect(addresses: string[], options: ClientOptions = {}): Promise<Client> {
    const router = new Router(addresses, options);
    try {
      await router.connectNodes();
    } catch (error) {
      router.closeConnections();
      throw error;
    }
    return new Client(router, new Writer(router));
  }

  /**
   * Iterates over the changes of the selected keys, and resumes by itself on another node.
   * The changes above the last resolved timestamp are then repeated, unless transactions is set.
   */
  watch(options: WatchOptions = {}): AsyncGenerator<WatchBatch, void> {
    return watchChanges(this.router, options);
  }

  /** Returns a session that reads its own writes. It uses the client's connections, and needs no closing. */
  createSession(): Session {
    return new Session(this.router, this.writer);
  }

  /** Fails the calls in progress, and closes the connections. The process cannot exit before that. */
  close(): void {
    this.router.closeConnections();
  }
}
