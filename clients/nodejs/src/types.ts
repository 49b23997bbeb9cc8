// Options and results. A timestamp is a bigint of Unix nanoseconds, which a number cannot hold exactly.

/** A key or value. A string is encoded as UTF-8. */
export type Data = string | Uint8Array;

/** The PEM contents of ca.crt, and optionally of a client certificate and its key. */
export interface TlsOptions {
  ca: Buffer;
  certificate?: Buffer;
  key?: Buffer;
}

export interface ClientOptions {
  /** The region whose nodes the client calls. The default is that of the first address to answer. */
  region?: string;
  tls?: TlsOptions;
  /** A bearer token. It requires tls. */
  token?: string;
  /** The timeout of connect, and the default for each call, including its retries. The default is 5,000. */
  timeoutMs?: number;
}

/** At most one of the first four selects the timestamp. With none of them, the read is strong. */
export interface ReadOptions {
  /** Read exactly this long ago. */
  stalenessMs?: number;
  /** Read at exactly this timestamp. */
  timestamp?: bigint;
  /** Read the newest data of the nearest replicas, at most this old. */
  maxStalenessMs?: number;
  /** Read the newest data of the nearest replicas, at or above this timestamp. */
  minTimestamp?: bigint;
  route?: "nearest" | "nearest_only" | "leaseholder";
  /** Skip the round trip in which a majority confirms the leaseholder of a strong read. */
  trustLease?: boolean;
  timeoutMs?: number;
}

/** Selects prefix, or the interval from start (inclusive) to end (exclusive). The default is every key. */
export interface Interval {
  prefix?: Data;
  start?: Data;
  end?: Data;
}

export interface TransactionScanOptions extends Interval {
  /** The most items in a page: by default 1,000, at most 10,000. */
  pageSize?: number;
}

export interface ScanOptions extends TransactionScanOptions, ReadOptions {
  /** Continues after an earlier page, at its timestamp and in its direction. */
  cursor?: string;
  /** Return the same keys in descending order. */
  reverse?: boolean;
  /** Return items with empty values. */
  keysOnly?: boolean;
}

export interface CountOptions extends Interval, ReadOptions {}

export interface CountResult {
  count: number;
  readTimestamp: bigint;
}

export interface AggregateOptions extends CountOptions {
  /** A key's group is this many of its first segments, or the whole of a shorter key. The default gives one group. */
  groupSegments?: number;
  /** Divides a key into segments. The default is a slash. */
  separator?: Data;
  /** Also read each value as a decimal int64, for the sum, min and max of its group. */
  values?: boolean;
}

/** The totals of the keys that start with the same segments. Only an aggregate with values has sum, min and max. */
export interface Group {
  /** Those segments, without a final separator. */
  key: Buffer;
  count: number;
  sum?: bigint;
  min?: bigint;
  max?: bigint;
}

export interface AggregateResult {
  /** In key order. An empty interval has no group, or without groupSegments one with count 0 and no min or max. */
  groups: Group[];
  readTimestamp: bigint;
}

export interface HoldOptions {
  /** How long the hold lasts without a renewal: by default a minute, at most 7 days. */
  ttlMs?: number;
  /** Tells an operator who owns the hold. */
  label?: string;
  /** Create the hold even if a replica may have collected the timestamp. */
  allowPartial?: boolean;
}

export interface Hold {
  id: bigint;
  timestamp: bigint;
  /** The remaining duration. */
  ttlMs: number;
  label: string;
  /** A replica may have collected the timestamp, so the hold only stops further collection. */
  isPartial: boolean;
}

export interface WriteOptions {
  /** Throw ConditionFailedError unless this is the key's version. 0n requires that the key is absent. */
  ifTimestamp?: bigint;
  /** Commit at or above this timestamp. */
  minTimestamp?: bigint;
  /** Fail with timestamp_refused rather than commit above this timestamp. */
  maxTimestamp?: bigint;
  /** A repeat with the same key and requestId returns the first result. The default is a new UUIDv7. */
  requestId?: string;
  /** Save the replicas the record of a request ID. A gateway's failure then throws OutcomeUnknownError. */
  skipRequestId?: boolean;
  timeoutMs?: number;
}

/** By default a row does not expire. At most one of these may be set. */
export interface ExpiryOptions {
  /** The row is absent from its commit timestamp plus this duration. */
  ttlMs?: number;
  /** The row is absent from this timestamp. */
  expiresAt?: bigint;
}

export interface PutOptions extends WriteOptions, ExpiryOptions {}

export interface DeleteRangeOptions extends Interval {
  /** Select every key. Without it, prefix, start or end is required. */
  all?: boolean;
  timeoutMs?: number;
}

/** A put or delete in writeBatch. */
export type Write = WriteOptions &
  ((ExpiryOptions & { key: Data; value: Data; isDelete?: false }) | { key: Data; value?: never; isDelete: true });

/** A put, a delete, or an addition to a decimal int64 in commit. An absent key counts as 0. */
export type CommitWrite = Pick<WriteOptions, "ifTimestamp"> &
  (
    | (ExpiryOptions & { key: Data; value: Data; isDelete?: false })
    | { key: Data; value?: never; isDelete: true }
    | { key: Data; delta: bigint | number; value?: never; isDelete?: never }
  );

/** The version that a key must have. 0n requires that it is absent. */
export interface Check {
  key: Data;
  ifTimestamp: bigint;
}

/** The key of requestId is the lowest written key. */
export interface CommitOptions
  extends Pick<WriteOptions, "minTimestamp" | "maxTimestamp" | "requestId" | "skipRequestId" | "timeoutMs"> {
  checks?: readonly Check[];
  /** The commit fails if one of readKeys or readIntervals has changed since this timestamp. */
  readTimestamp?: bigint;
  readKeys?: readonly Data[];
  readIntervals?: readonly Interval[];
  /** With firstReadTimestamp, gives a repeated transaction precedence over younger ones. transact sets both. */
  conflictCount?: number;
  firstReadTimestamp?: bigint;
}

export interface TransactOptions extends Pick<WriteOptions, "skipRequestId"> {
  /** Bounds all runs together. Without it, each read and commit has the client's timeout. */
  timeoutMs?: number;
}

export interface TransactionResult<Value> {
  /** What the last run of the function has returned. */
  value: Value;
  /** The commit timestamp, or that of the snapshot if the function has written nothing. */
  timestamp: bigint;
}

export interface IncrementResult {
  /** The key's value after the increment. */
  value: bigint;
  timestamp: bigint;
}

export interface Item {
  key: Buffer;
  value: Buffer;
  timestamp: bigint;
  /** The timestamp from which the row is absent. 0n if it does not expire. */
  expiresAt: bigint;
}

/** The replica that answered for one range. */
export interface ServedBy {
  rangeId: bigint;
  nodeId: number;
  region: string;
  role: string;
}

export interface GetResult {
  /** Undefined if the key is absent. */
  value: Buffer | undefined;
  /** The key's version, for ifTimestamp. 0n if the key is absent. */
  timestamp: bigint;
  /** That of Item. */
  expiresAt: bigint;
  readTimestamp: bigint;
  servedBy: ServedBy;
}

export interface ReadResult {
  /** The keys that exist: in request order for getMany, and in key order for a scan. */
  items: Item[];
  readTimestamp: bigint;
  servedBy: ServedBy[];
  /** @internal The cluster generation, or undefined from a node of an earlier release. */
  generation?: number | undefined;
}

export interface Page extends ReadResult {
  /** Continues the scan. Empty on its last page. */
  cursor: string;
}
