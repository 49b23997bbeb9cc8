// Follows one watch from gateway to gateway.

import { createError, createUnavailable, requireTidemarkError } from "./errors.js";
import type * as messages from "./generated/tidemark/v1/watch.js";
import { checkBoolean, checkOptionNames, checkTimestamp, encodeInterval, refuseArgument } from "./messages.js";
import { ReceiveTimeout } from "./receive_timeout.js";
import type { Router } from "./router.js";
import type { Interval } from "./types.js";

// The kinds are in the order in which the changes of one timestamp take effect.
const kinds = ["expire", "delete_range", "delete", "put"] as const;
const retryableCodes = ["unavailable", "overloaded", "not_closed"];
const retryStepMs = 20;
const maxRetryMs = 500;

/** The default is all keys, from now on. */
export interface WatchOptions extends Interval {
  /** Deliver the changes above this timestamp. */
  timestamp?: bigint;
  /** Continue an earlier watch of the same keys. It overrides timestamp and snapshot. */
  cursor?: string;
  /** Deliver the rows at timestamp before the changes. */
  snapshot?: boolean;
  /** Deliver the changes of each timestamp as one batch, in order, and never repeat one. */
  transactions?: boolean;
}

/** What happened to key at timestamp. A delete_range removes the keys from key up to end. */
export interface Change {
  kind: (typeof kinds)[number];
  key: Buffer;
  timestamp: bigint;
  /** Undefined unless kind is put. */
  value?: Buffer;
  /** Zero, except for a put with a TTL. */
  expiresAt: bigint;
  /** Empty is the end of the keyspace. */
  end: Buffer;
}

export interface WatchBatch {
  changes: Change[];
  isSnapshot: boolean;
  /** Unless zero, all changes at or below it have been delivered, those of this batch included. */
  resolvedTimestamp: bigint;
  /** Set with resolvedTimestamp and with isSnapshot. Save it after processing changes. */
  cursor: string;
}

function encodeRequest(options: WatchOptions): { request: messages.WatchRequest; groupsTransactions: boolean } {
  checkOptionNames(options, ["prefix", "start", "end", "timestamp", "cursor", "snapshot", "transactions"]);
  const { timestamp, cursor = "", snapshot, transactions, ...interval } = options;
  if (typeof cursor !== "string") refuseArgument("cursor", cursor, "a string");
  if (timestamp === 0n) refuseArgument("timestamp", timestamp, "a positive bigint");
  const position = { timestamp: checkTimestamp("timestamp", "timestamp" in options ? timestamp : 0n), cursor };
  return {
    request: { ...encodeInterval(interval), ...position, snapshot: checkBoolean("snapshot", snapshot) },
    groupsTransactions: checkBoolean("transactions", transactions),
  };
}

function decodeChange(change: messages.Change): Change {
  const kind = kinds[change.kind - 1]!;
  return { ...change, kind, value: kind === "put" ? change.value : undefined };
}

function groupByTimestamp(changes: messages.Change[]): WatchBatch[] {
  const batches: WatchBatch[] = [];
  changes.sort((a, b) => Number(a.timestamp - b.timestamp) || a.kind - b.kind || a.key.compare(b.key));
  for (const change of changes.map(decodeChange)) {
    const last = batches.at(-1);
    if (last?.changes[0]?.timestamp === change.timestamp) last.changes.push(change);
    else batches.push({ changes: [change], isSnapshot: false, resolvedTimestamp: 0n, cursor: "" });
  }
  return batches;
}

export async function* watchChanges(router: Router, options: WatchOptions): AsyncGenerator<WatchBatch, void> {
  const { request, groupsTransactions } = encodeRequest(options);
  const failureTimes = new Map<string, number>();
  const receiveTimeout = new ReceiveTimeout();
  let deadline = router.computeDeadline();
  let delayMs = 0;
  do {
    const gateway = router.chooseWatchGateway(failureTimes);
    let unresolved: messages.Change[] = [];
    try {
      if (!gateway) throw createError(createUnavailable("no node is reachable"));
      for await (const response of gateway.receiveChanges(request, receiveTimeout)) {
        // While a range is unavailable, a watch from a cursor or a timestamp gets no cursor.
        if (response.cursor || response.changes.length > 0 || request.cursor) deadline = Infinity;
        if (response.cursor && response.cursor !== request.cursor) {
          [request.cursor, delayMs] = [response.cursor, 0];
          failureTimes.clear();
          receiveTimeout.recordNewCursor();
        }
        if (groupsTransactions && !response.isSnapshot) {
          for (const change of response.changes.splice(0)) unresolved.push(change);
        }
        if (response.resolvedTimestamp) {
          yield* groupByTimestamp(unresolved.filter((change) => change.timestamp <= response.resolvedTimestamp));
          unresolved = unresolved.filter((change) => change.timestamp > response.resolvedTimestamp);
        }
        if (response.changes.length > 0 || response.cursor) yield { ...response, changes: response.changes.map(decodeChange) };
      }
    } catch (error) {
      if (!retryableCodes.includes(requireTidemarkError(error).code) || performance.now() >= deadline) throw error;
    }
    if (gateway) failureTimes.set(gateway.address, performance.now());
    delayMs = Math.min(2 * delayMs + retryStepMs, maxRetryMs);
  } while (await router.sleepWhileOpen((delayMs * (1 + Math.random())) / 2));
  throw createError(createUnavailable("the client is closed"));
}
