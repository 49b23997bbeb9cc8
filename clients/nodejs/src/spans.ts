// Intervals of Latin-1 keys in one form, whether they were given as a key, a prefix or two bounds.

import type { TextInterval } from "./freshness.js";

/** @internal The end is exclusive. */
export type Span = readonly [start: string, end: string];

/** Is above every Latin-1 string. */
const keyspaceEnd = "\u0100";

function getPrefixEnd(prefix: string): string {
  let length = prefix.length;
  while (prefix[length - 1] === "\xff") length--;
  return length > 0 ? prefix.slice(0, length - 1) + String.fromCharCode(prefix.charCodeAt(length - 1) + 1) : keyspaceEnd;
}

/** @internal */
export const convertToSpan = ({ prefix, start, end }: TextInterval): Span => [prefix || start, end || getPrefixEnd(prefix)];
/** @internal */
export const convertToInterval = ([start, end]: Span): TextInterval => ({ prefix: "", start, end: end === keyspaceEnd ? "" : end });

/** Returns the length of the leading part of sorted whose elements satisfy isBelow. */
function countBelow<Element>(sorted: readonly Element[], isBelow: (element: Element) => boolean): number {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (isBelow(sorted[middle]!)) low = middle + 1;
    else high = middle;
  }
  return low;
}

function findSharedPrefix(bound: string, sortedBounds: readonly string[]): string {
  const index = countBelow(sortedBounds, (other) => other < bound);
  let length = 0;
  for (const other of sortedBounds.slice(Math.max(index - 1, 0), index + 1)) {
    if (!other.startsWith(bound.slice(0, length))) continue;
    while (length < bound.length && bound[length] === other[length]) length++;
  }
  return bound.slice(0, length);
}

/** @internal Extends each bound of a span over the longest prefix that it shares with one of sortedBounds. */
export function widenSpan([start, end]: Span, sortedBounds: readonly string[]): Span {
  const prefix = findSharedPrefix(end, sortedBounds);
  return [findSharedPrefix(start, sortedBounds), prefix === end ? end : getPrefixEnd(prefix)];
}

/** @internal The union of spans. */
export class SpanSet {
  /** They are in order, and neither overlap nor touch. */
  readonly #spans: Span[] = [];

  addSpan([start, end]: Span): void {
    if (start >= end) return;
    const index = countBelow(this.#spans, (span) => span[1] < start);
    const joined = this.#spans.splice(index, countBelow(this.#spans, (span) => span[0] <= end) - index);
    const bounds = [start, end, ...joined.flat()].sort();
    this.#spans.splice(index, 0, [bounds[0]!, bounds.at(-1)!]);
  }

  containsSpan([start, end]: Span): boolean {
    const candidate = this.#spans[countBelow(this.#spans, (span) => span[0] <= start) - 1];
    return candidate !== undefined && end <= candidate[1];
  }
}
