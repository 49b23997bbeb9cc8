// Decides whether a run that commits nothing has seen every write that was acknowledged before transact began.
//
// The snapshot's timestamp comes from the leaseholders of the first read, and another leaseholder can be ahead of them.
// So each other read needs a strong timestamp of its own. If one of those is higher, the run is valid only if all its
// reads return the same rows there. No step depends on a clock.

import type { Operations } from "./client.js";
import { requireTidemarkError } from "./errors.js";
import { RunGeneration } from "./generation.js";
import { convertToInterval, convertToSpan, SpanSet, widenSpan, type Span } from "./spans.js";
import type { ReadResult } from "./types.js";

const maxConcurrentRepeats = 16;
const maxPageSize = 10_000;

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
  /** Shared by all reads of a run. */
  readonly generation: RunGeneration;

  constructor(selection: string[] | TextInterval, generation = new RunGeneration()) {
    this.selection = selection;
    this.generation = generation;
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
  readonly #spans = new SpanSet();
  /** The starts and ends of the spans that have needed a comparison in stale runs, in order. */
  #staleBounds: string[] = [];
  /** Has the JSON of each span that #coverWidenedSpans has tried. */
  readonly #widenedSpans = new Set<string>();

  constructor(operations: Operations) {
    this.#operations = operations;
  }

  addStrongRead({ selection }: SnapshotRead, timestamp: bigint): void {
    this.timestamp = getMaximum(this.timestamp, timestamp);
    if (Array.isArray(selection)) for (const text of selection) this.#texts.add(text);
    else this.#spans.addSpan(convertToSpan(selection));
  }

  /** Returns a timestamp at which reads hold, and which is strong for all their keys, or undefined if there is none. */
  async confirmSnapshot(reads: SnapshotRead[], readTimestamp: bigint, getTimeout: GetTimeout): Promise<bigint | undefined> {
    const uncovered = reads.filter((read) => this.#listUncoveredSpans(read).length > 0);
    const strongRepeats = await this.#repeatReads(uncovered, 0n, getTimeout);
    const compared = uncovered.filter((read, index) => read.needsComparison(strongRepeats[index]!));
    const comparedSpans = compared.flatMap((read) => this.#listUncoveredSpans(read));
    for (const [index, read] of uncovered.entries()) this.addStrongRead(read, strongRepeats[index]!.readTimestamp);
    if (compared.length === 0) return readTimestamp;
    const repeats = await this.#repeatReads(reads, this.timestamp, getTimeout);
    if (reads.every((read, index) => read.rows.hasSameRows(repeats[index]!))) return this.timestamp;
    if (this.#staleBounds.length > 0) await this.#coverWidenedSpans(comparedSpans, getTimeout);
    this.#staleBounds = this.#staleBounds.concat(comparedSpans.flat()).sort();
    return undefined;
  }

  /**
   * A function that reads new keys in each run could be stale without end. So each new key or interval is widened to the prefix
   * that it shares with the nearest one of an earlier stale run. A prefix of all of them could be denied or unavailable.
   */
  async #coverWidenedSpans(spans: Span[], getTimeout: GetTimeout): Promise<void> {
    const remaining = spans.map((span) => widenSpan(span, this.#staleBounds)).values();
    const coverRemainingSpans = async () => {
      for (const span of remaining) {
        if (this.#widenedSpans.has(JSON.stringify(span)) || this.#spans.containsSpan(span)) continue;
        this.#widenedSpans.add(JSON.stringify(span));
        await this.#coverSpan(span, getTimeout());
      }
    };
    await Promise.all(Array.from({ length: maxConcurrentRepeats }, coverRemainingSpans));
  }

  /** Ignores errors, because span has keys that the transaction does not need, and may not be allowed to read. */
  async #coverSpan(span: Span, { timeoutMs }: ReturnType<GetTimeout>): Promise<void> {
    const read = new SnapshotRead(convertToInterval(span));
    try {
      const rows = await this.#repeatRead(read, 0n, () => (timeoutMs ? { timeoutMs: timeoutMs / 2 } : {}));
      this.addStrongRead(read, rows.readTimestamp);
    } catch (error) {
      requireTidemarkError(error);
    }
  }

  #listUncoveredSpans({ selection }: SnapshotRead): Span[] {
    const spans = Array.isArray(selection)
      ? selection.filter((text) => !this.#texts.has(text)).map((text): Span => [text, `${text}\0`])
      : [convertToSpan(selection)];
    return spans.filter((span) => !this.#spans.containsSpan(span));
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
  async #repeatRead({ selection, rows: original, generation }: SnapshotRead, timestamp: bigint, getTimeout: GetTimeout): Promise<RowSummary> {
    const rows = new RowSummary();
    const getOptions = () => ({ ...(timestamp ? { timestamp } : {}), ...getTimeout() });
    if (Array.isArray(selection)) {
      rows.addResult(generation.checkResult(await this.#operations.getMany(selection.map(convertToKey), getOptions())));
      return rows;
    }
    const interval = { prefix: convertToKey(selection.prefix), start: convertToKey(selection.start), end: convertToKey(selection.end) };
    const maxRowCount = timestamp ? original.rowCount + Number(!original.isPartial) : 1;
    for (let cursor = ""; rows.rowCount < maxRowCount; ) {
      const pageSize = Math.min(maxRowCount - rows.rowCount, maxPageSize);
      const page = await this.#operations.scanPage({ ...interval, pageSize, cursor, keysOnly: true, ...getOptions() });
      rows.addResult(generation.checkResult(page));
      if (!timestamp || !(cursor = page.cursor)) break;
    }
    return rows;
  }
}
