// One run of the function of transact: a snapshot, the writes so far, and the reads that its commit validates.

import type { Operations } from "./client.js";
import { ConditionFailedError, TidemarkError } from "./errors.js";
import { containsKey, convertToKey, convertToText, type Freshness, getMaximum, SnapshotRead } from "./freshness.js";
import { RunGeneration } from "./generation.js";
import { checkDelta, checkOptionNames, encodeCommit, encodeData, encodeInterval, encodeKey, encodeKeys, expiryOptionNames, refuseArgument } from "./messages.js";
import { minReservingConflicts, type Reservation } from "./reservation.js";
import type { CommitWrite, Data, ExpiryOptions, Interval, Item, ReadOptions, ReadResult, TransactionScanOptions } from "./types.js";

const maxIntegerBytes = 20;

/** Throws the error of a commit that adds delta to value. */
function addToValue(text: string, value: Buffer, delta: bigint): Buffer {
  const digits = value.toString("latin1");
  const number = digits.length <= maxIntegerBytes && /^[+-]?[0-9]+$/.test(digits) ? BigInt(digits) : null;
  if (number === null || [number, number + delta].some((each) => BigInt.asIntN(64, each) !== each)) {
    const message = `the value of key ${JSON.stringify(text)} is not a decimal 64-bit integer, or adding delta ${delta} overflows it`;
    throw new ConditionFailedError("condition_failed", message, 0n, convertToKey(text));
  }
  return Buffer.from(`${number + delta}`);
}

function applyDelta(text: string, stored: Item | undefined, delta: bigint): Item {
  const value = addToValue(text, stored?.value ?? Buffer.from("0"), delta);
  return { key: convertToKey(text), value, timestamp: 0n, expiresAt: stored?.expiresAt ?? 0n };
}

/** @internal What the runs of one transaction share. */
export interface TransactionHistory {
  readonly operations: Operations;
  /** In the time of performance.now. */
  readonly deadline: number | undefined;
  readonly skipRequestId: boolean;
  /** The lower bound of the next snapshot. */
  minTimestamp: bigint;
  conflictCount: number;
  firstReadTimestamp: bigint;
  /** That of the last commit. */
  previousReadTimestamp: bigint;
  hasReserved: boolean;
  /** The highest cluster generation that has caused another run. */
  generation: number;
  readonly freshness: Freshness;
  readonly reservation: Reservation;
}

/**
 * Its first read is strong, and fixes the timestamp of all reads.
 * Reads also see the transaction's own writes, as items whose timestamp is 0n.
 */
export class Transaction {
  readonly #history: TransactionHistory;
  #readTimestamp = 0n;
  #firstRead: Promise<unknown> | undefined;
  /** By Latin-1 key. The value of a delete is undefined. */
  readonly #writes = new Map<string, Buffer | undefined>();
  /** The additions to the keys that are not in #writes. */
  readonly #deltas = new Map<string, bigint>();
  readonly #putOptions = new Map<string, ExpiryOptions>();
  readonly #readKeys = new Set<string>();
  readonly #readIntervals = new Map<object, Interval>();
  readonly #reads = new Set<SnapshotRead>();
  readonly #generation = new RunGeneration();
  #hasExpiringRow = false;
  /** The unfinished scans with a row that expires in this run. The next run reaches rows that expire in turn. */
  readonly #expiredScans = new Set<object>();
  #isFinished = false;

  /** @internal */
  constructor(history: TransactionHistory) {
    this.#history = history;
  }

  /** Sets a key when the transaction commits. */
  put(key: Data, value: Data, options: ExpiryOptions = {}): void {
    checkOptionNames(options, expiryOptionNames);
    this.#addWrite(key, encodeData("value", value));
    this.#putOptions.set(convertToText(encodeKey(key)), { ...options });
  }

  /** Removes a key when the transaction commits. */
  delete(key: Data): void {
    this.#addWrite(key, undefined);
  }

  /** Adds to a decimal int64 when the transaction commits. It conflicts only if the function also reads key. */
  add(key: Data, delta: bigint | number): void {
    this.#requireRunning();
    const [text, change] = [convertToText(encodeKey(key)), checkDelta(delta)];
    const value = this.#writes.get(text);
    if (value) this.#writes.set(text, addToValue(text, value, change));
    else if (this.#writes.has(text)) this.put(key, `${change}`);
    else this.#deltas.set(text, BigInt(addToValue(text, Buffer.from(`${this.#deltas.get(text) ?? 0n}`), change).toString()));
  }

  /** Reads one key. Returns undefined if it is absent. */
  async get(key: Data): Promise<Item | undefined> {
    return (await this.getMany([key]))[0];
  }

  /** Returns those of keys that exist, in request order. */
  async getMany(keys: readonly Data[]): Promise<Item[]> {
    const texts = encodeKeys(keys).map(convertToText);
    const found = new Map(texts.map((text) => [text, this.#findWrite(text)]));
    const storedTexts = texts.filter((text) => !this.#writes.has(text));
    const deltas = [...this.#deltas].filter(([text]) => found.has(text));
    if (storedTexts.length > 0) {
      const storedKeys = storedTexts.map(convertToKey);
      const record = new SnapshotRead(storedTexts, this.#generation);
      const { items } = await this.#readSnapshot(record, (options) => this.#history.operations.getMany(storedKeys, options));
      for (const text of storedTexts) this.#readKeys.add(text);
      for (const item of items) {
        found.set(convertToText(item.key), item);
        this.#recordExpiry(item);
      }
    }
    for (const [text, delta] of deltas) found.set(text, applyDelta(text, found.get(text), delta));
    return texts.flatMap((text) => found.get(text) ?? []);
  }

  /**
   * Iterates over the selected keys in order, with the writes that precede the iteration.
   * The transaction conflicts with any change in the part of the interval that the iteration has reached.
   */
  async *scan(options: TransactionScanOptions = {}): AsyncGenerator<Item, undefined> {
    checkOptionNames(options, ["prefix", "start", "end", "pageSize"]);
    const { pageSize = 0, ...bounds } = options;
    const interval = encodeInterval(bounds);
    const [prefix = "", start = "", end = ""] = [interval.prefix, interval.start, interval.end].map(convertToText);
    const record = new SnapshotRead({ prefix, start, end }, this.#generation);
    const isSelected = (text: string) => containsKey({ prefix, start, end }, text);
    const writes = new Map([...this.#writes.keys()].filter(isSelected).map((text) => [text, this.#findWrite(text)]));
    const deltas = new Map([...this.#deltas].filter(([text]) => isSelected(text)));
    let cursor = "";
    do {
      const request = { ...interval, pageSize, cursor };
      const page = await this.#readSnapshot(record, (time) => this.#history.operations.scanPage({ ...request, ...time }));
      cursor = page.cursor;
      const items = new Map<string, Item | undefined>(page.items.map((item) => [convertToText(item.key), item]));
      const lastText = [...items.keys()].at(-1) ?? "";
      for (const [text, item] of writes) {
        if (cursor && text > lastText) continue;
        items.set(text, item);
        writes.delete(text);
      }
      const addedTexts = [...deltas.keys()].filter((text) => !cursor || text <= lastText);
      for (const text of [...new Set([...items.keys(), ...addedTexts])].sort()) {
        const delta = deltas.get(text);
        const item = delta === undefined ? items.get(text) : applyDelta(text, items.get(text), delta);
        deltas.delete(text);
        if (!item) continue;
        this.#readIntervals.set(interval, { start: convertToKey(prefix || start), end: convertToKey(`${text}\0`) });
        if (this.#recordExpiry(item)) this.#expiredScans.add(interval);
        yield item;
      }
    } while (cursor);
    this.#readIntervals.set(interval, interval);
    this.#expiredScans.delete(interval);
  }

  /**
   * Notes a row that expires during the next run, if this run and that take as long as the previous one.
   * A row that was written since then will probably be written again before it expires.
   * Returns whether the row expires during this run.
   */
  #recordExpiry({ timestamp, expiresAt }: Item): boolean {
    const previous = this.#history.previousReadTimestamp;
    const [runDuration, lifetime] = [this.#readTimestamp - previous, expiresAt - this.#readTimestamp];
    this.#hasExpiringRow ||= runDuration < lifetime && lifetime <= 2n * runDuration && timestamp <= previous;
    return 0n < lifetime && lifetime <= runDuration;
  }

  #requireRunning(): void {
    if (this.#isFinished) refuseArgument("the transaction", "finished", "a write before its function returns");
  }

  #addWrite(key: Data, value: Buffer | undefined): void {
    this.#requireRunning();
    const text = convertToText(encodeKey(key));
    this.#writes.set(text, value);
    this.#deltas.delete(text);
  }

  /** A repeat would fail again. In a conflict, the key was read, and its version is later or zero. */
  #isRefusedAddition({ key, timestamp }: ConditionFailedError): boolean {
    const text = key && convertToText(key);
    if (!text || !this.#deltas.has(text)) return false;
    const isRead =
      this.#readKeys.has(text) ||
      [...this.#readIntervals.values()].map(encodeInterval).some((interval) => {
        const [prefix = "", start = "", end = ""] = [interval.prefix, interval.start, interval.end].map(convertToText);
        return containsKey({ prefix, start, end }, text);
      });
    return !isRead || (0n < timestamp && timestamp <= this.#readTimestamp);
  }

  #findWrite(text: string): Item | undefined {
    const value = this.#writes.get(text);
    return value && { key: convertToKey(text), value: Buffer.from(value), timestamp: 0n, expiresAt: 0n };
  }

  #getTimeout(): { timeoutMs?: number } {
    const { deadline, conflictCount } = this.#history;
    if (deadline === undefined) return {};
    const timeoutMs = deadline - performance.now();
    if (timeoutMs > 0) return { timeoutMs };
    throw new TidemarkError("unavailable", `the transaction timed out after ${conflictCount} conflicts`);
  }

  async #readSnapshot<Result extends ReadResult>(record: SnapshotRead, read: (options: ReadOptions) => Promise<Result>): Promise<Result> {
    const result = this.#generation.checkResult(await this.#readAtTimestamp(record, read));
    if (!this.#isFinished) {
      this.#reads.add(record);
      record.rows.addResult(result);
    }
    return result;
  }

  /** A repeat may trust the lease, because its minTimestamp already covers the strong read of the first run. */
  async #readAtTimestamp<Result extends ReadResult>(record: SnapshotRead, read: (options: ReadOptions) => Promise<Result>): Promise<Result> {
    while (this.#firstRead) await Promise.allSettled([this.#firstRead]);
    if (!this.#readTimestamp) {
      try {
        const options = { trustLease: this.#history.conflictCount > 0, ...this.#getTimeout() };
        const result = await (this.#firstRead = read(options));
        const { minTimestamp, freshness } = this.#history;
        this.#readTimestamp = [result.readTimestamp, minTimestamp, freshness.timestamp].reduce(getMaximum);
        if (!options.trustLease && !this.#isFinished) freshness.addStrongRead(record, result.readTimestamp);
        if (result.readTimestamp === this.#readTimestamp) return result;
      } finally {
        this.#firstRead = undefined;
      }
    }
    return read({ timestamp: this.#readTimestamp, ...this.#getTimeout() });
  }

  /** @internal Returns false if the function's error may rest on a stale snapshot, so that it must run again. */
  async confirmError(error: unknown): Promise<boolean> {
    this.#isFinished = true;
    // A timeout says nothing about the rows, and a write of the function with an unknown outcome must not repeat.
    const isFinal = error instanceof TidemarkError && ["unavailable", "outcome_unknown"].includes(error.code);
    return isFinal || (await this.#confirmSnapshot()) !== undefined;
  }

  /** Each recovery causes one more run. Nodes that stay in different generations cause an error. */
  async #confirmSnapshot(): Promise<bigint | undefined> {
    const [history, generation] = [this.#history, this.#generation];
    try {
      if (generation.error) throw generation.error;
      return await history.freshness.confirmSnapshot([...this.#reads], this.#readTimestamp, () => this.#getTimeout());
    } catch (error) {
      if (generation.nextGeneration <= history.generation) throw error;
      history.generation = generation.nextGeneration;
      return undefined;
    }
  }

  /** @internal Returns undefined after a conflict or a stale snapshot. */
  async tryCommit(): Promise<bigint | undefined> {
    this.#isFinished = true;
    if (this.#writes.size + this.#deltas.size === 0 || this.#generation.error) return this.#confirmSnapshot();
    const history = this.#history;
    const writes = Array.from(this.#writes, ([text, value]): CommitWrite => {
      const key = convertToKey(text);
      return value ? { key, value, ...this.#putOptions.get(text) } : { key, isDelete: true };
    });
    for (const [text, delta] of this.#deltas) writes.push({ key: convertToKey(text), delta });
    const options = {
      readTimestamp: this.#readTimestamp,
      readKeys: Array.from(this.#readKeys, convertToKey),
      readIntervals: [...this.#readIntervals.values()],
      conflictCount: history.conflictCount,
      firstReadTimestamp: history.firstReadTimestamp,
      skipRequestId: history.skipRequestId,
      ...this.#getTimeout(),
    };
    const commit = (conflictCount: number) => history.operations.commit(writes, { ...options, conflictCount });
    // No reservation prevents an expiry, so one would stop the keys' writers for as long as such rows remain.
    // The first is an exception, because the rows may only be renewed late.
    if (history.hasReserved && (this.#hasExpiringRow || this.#expiredScans.size > 0)) {
      history.reservation.resetRenewal();
      options.conflictCount = 0;
    }
    history.previousReadTimestamp = this.#readTimestamp;
    try {
      if (options.conflictCount < minReservingConflicts) return await commit(options.conflictCount);
      history.hasReserved = true;
      const deletes = writes.map(({ key }): CommitWrite => ({ key, isDelete: true }));
      return await history.reservation.commitWithRenewal(encodeCommit(deletes, { ...options, skipRequestId: true }), commit);
    } catch (error) {
      if (!(error instanceof ConditionFailedError) || this.#isRefusedAddition(error)) throw error;
      history.conflictCount++;
      history.firstReadTimestamp ||= this.#readTimestamp;
      history.minTimestamp = getMaximum(this.#readTimestamp, error.timestamp);
      return undefined;
    }
  }
}
