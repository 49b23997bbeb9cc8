// Decides whether a run that commits nothing has seen every write that was acknowledged before transact began.
//
// The snapshot's timestamp comes from the leaseholders of the first read, and another leaseholder can be ahead of them.
// So each other read needs a strong timestamp of its own. If one of those is higher, the run is valid only if all its
// reads return the same rows there. No step depends on a clock.

import type { Operations } from "./client.js";
import { requireTidemarkError } from "./errors.js";
import type { ReadResult } from "./types.js";

const maxConcurrentRepeats = 16;
const maxPageSize = 10_000;
/**
 * A function that reads new keys in each run could be stale without end. From this number of stale runs,
 * a strong read covers the common prefix of all such keys. Each further prefix is shorter.
 */
const maxStaleRunCount = 2;

/** @internal Latin-1 strings have the order and the equality of their bytes. */
export const convertToText = (key: Buffer) => key.toString("latin1");
/** @internal */
export const convertToKey = (text: string) => Buffer.from(text, "latin1");
/** @internal */
export const getMaximum = (a: bigint, b: bigint) => (a > b ? a : b);

/** @internal The bounds are Latin-1 strings, and empty if not given. */
export interface TextInterval {
  prefix: string;
  start: string;
  end: string;
}

/** @internal */
export function containsKey({ prefix, start, end }: TextInterval, text: string): boolean {
  return text.startsWith(prefix) && start <= text && (!end || text < end);
}

function getCommonPrefix(texts: readonly string[]): string {
  return texts.reduce((prefix, text) => {
    let length = 0;
    while (length < prefix.length && prefix[length] === text[length]) length++;
    return prefix.slice(0, length);
  });
}

/** @internal Identifies the rows that a read has returned. */
export class RowSummary {
  readTimestamp = 0n;
  rowCount = 0;
  lastText = "";
  newestVersion = 0n;
  /** True if a scan has not reached the end of its interval. */
  isPartial = false;

  addResult({ readTimestamp, items, cursor }: ReadResult & { cursor?: string }): void {
    [this.readTimestamp, this.isPartial] = [readTimestamp, Boolean(cursor)];
    this.rowCount += items.length;
    if (items.length > 0) this.lastText = convertToText(items.at(-1)!.key);
    for (const item of items) this.newestVersion = getMaximum(this.newestVersion, item.timestamp);
  }

  /** Each row of the later repeat with a version at or below readTimestamp is also in this read. */
  hasSameRows(repeat: RowSummary): boolean {
    return repeat.newestVersion <= this.readTimestamp && repeat.rowCount === this.rowCount && repeat.lastText === this.lastText;
  }
}

/** @internal A get of the Latin-1 keys in selection, or a scan of that interval. */
export class SnapshotRead {
  readonly rows = new RowSummary();
  readonly selection: string[] | TextInterval;

  constructor(selection: string[] | TextInterval) {
    this.selection = selection;
  }

  getPrefix(): string {
    const { selection } = this;
    return Array.isArray(selection) ? getCommonPrefix(selection) : selection.prefix || getCommonPrefix([selection.start, selection.end]);
  }

  /** Only a row shows that its key has had no write. An absent key may have been put and deleted. */
  needsComparison(strongRepeat: RowSummary): boolean {
    const { selection, rows } = this;
    const isUnwritten = Array.isArray(selection) && selection.length === rows.rowCount && rows.hasSameRows(strongRepeat);
    return !isUnwritten && strongRepeat.readTimestamp > rows.readTimestamp;
  }
}

type GetTimeout = () => { timeoutMs?: number };

/** @internal Remembers the strong reads of all runs of one transaction. */
export class Freshness {
  /** The highest result of a strong read. It is the lower bound of later snapshots. */
  timestamp = 0n;
  readonly #operations: Operations;
  readonly #texts = new Set<string>();
  readonly #intervals: TextInterval[] = [];
  /** Has one element for each stale run. */
  readonly #prefixes: string[] = [];

  constructor(operations: Operations) {
    this.#operations = operations;
  }

  addStrongRead({ selection }: SnapshotRead, timestamp: bigint): void {
    this.timestamp = getMaximum(this.timestamp, timestamp);
    if (Array.isArray(selection)) for (const text of selection) this.#texts.add(text);
    else this.#intervals.push(selection);
  }

  /** Returns a timestamp at which reads hold, and which is strong for all their keys, or undefined if there is none. */
  async confirmSnapshot(reads: SnapshotRead[], readTimestamp: bigint, getTimeout: GetTimeout): Promise<bigint | undefined> {
    const uncovered = reads.filter((read) => !this.#isCovered(read));
    const strongRepeats = await this.#repeatReads(uncovered, 0n, getTimeout);
    for (const [index, read] of uncovered.entries()) this.addStrongRead(read, strongRepeats[index]!.readTimestamp);
    const prefixes = uncovered.filter((read, index) => read.needsComparison(strongRepeats[index]!)).map((read) => read.getPrefix());
    if (prefixes.length === 0) return readTimestamp;
    const repeats = await this.#repeatReads(reads, this.timestamp, getTimeout);
    if (reads.every((read, index) => read.rows.hasSameRows(repeats[index]!))) return this.timestamp;
    if (this.#prefixes.push(getCommonPrefix(prefixes)) >= maxStaleRunCount) await this.#coverCommonPrefix(getTimeout());
    return undefined;
  }

  /** Ignores errors, because the prefix has keys that the transaction does not need, and may not be allowed to read. */
  async #coverCommonPrefix({ timeoutMs }: ReturnType<GetTimeout>): Promise<void> {
    const read = new SnapshotRead({ prefix: getCommonPrefix(this.#prefixes), start: "", end: "" });
    try {
      const rows = await this.#repeatRead(read, 0n, () => (timeoutMs ? { timeoutMs: timeoutMs / 2 } : {}));
      this.addStrongRead(read, rows.readTimestamp);
    } catch (error) {
      requireTidemarkError(error);
    }
  }

  #isCovered(read: SnapshotRead): boolean {
    const { selection } = read;
    if (Array.isArray(selection)) {
      return selection.every((text) => this.#texts.has(text) || this.#intervals.some((interval) => containsKey(interval, text)));
    }
    const readPrefix = read.getPrefix();
    return this.#intervals.some(({ prefix, start, end }) =>
      start || end ? start === selection.start && end === selection.end : readPrefix.startsWith(prefix),
    );
  }

  async #repeatReads(reads: SnapshotRead[], timestamp: bigint, getTimeout: GetTimeout): Promise<RowSummary[]> {
    const repeats: RowSummary[] = [];
    while (repeats.length < reads.length) {
      const batch = reads.slice(repeats.length, repeats.length + maxConcurrentRepeats);
      repeats.push(...(await Promise.all(batch.map((read) => this.#repeatRead(read, timestamp, getTimeout)))));
    }
    return repeats;
  }

  /** The repeat is strong if timestamp is 0n. A scan then needs no rows. */
  async #repeatRead({ selection, rows: original }: SnapshotRead, timestamp: bigint, getTimeout: GetTimeout): Promise<RowSummary> {
    const rows = new RowSummary();
    const getOptions = () => ({ ...(timestamp ? { timestamp } : {}), ...getTimeout() });
    if (Array.isArray(selection)) {
      rows.addResult(await this.#operations.getMany(selection.map(convertToKey), getOptions()));
      return rows;
    }
    const interval = { prefix: convertToKey(selection.prefix), start: convertToKey(selection.start), end: convertToKey(selection.end) };
    const maxRowCount = timestamp ? original.rowCount + Number(!original.isPartial) : 1;
    for (let cursor = ""; rows.rowCount < maxRowCount; ) {
      const pageSize = Math.min(maxRowCount - rows.rowCount, maxPageSize);
      const page = await this.#operations.scanPage({ ...interval, pageSize, cursor, keysOnly: true, ...getOptions() });
      rows.addResult(page);
      if (!timestamp || !(cursor = page.cursor)) break;
    }
    return rows;
  }
}
