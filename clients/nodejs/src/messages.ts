// Validates arguments and converts them to messages. Invalid input fails here, before it joins a batch.

import { inspect } from "node:util";
import { v7 as generateUuidV7 } from "uuid";
import { TidemarkError } from "./errors.js";
import type { Duration } from "./generated/google/protobuf/duration.js";
import * as kv from "./generated/tidemark/v1/kv.js";
import type {
  Check,
  CommitOptions,
  CommitWrite,
  DeleteRangeOptions,
  Interval,
  PutOptions,
  ReadOptions,
  WriteOptions,
} from "./types.js";

export const maxKeyBytes = 4 << 10;
const maxValueBytes = 1 << 20;
const maxRequestBytes = 16 << 20;
export const maxTimestamp = 2n ** 63n - 1n;
const maxDurationMs = Number(maxTimestamp / 1_000_000n);

const routes = new Map<unknown, kv.Route>([
  ["nearest", kv.Route.ROUTE_NEAREST],
  ["nearest_only", kv.Route.ROUTE_NEAREST_ONLY],
  ["leaseholder", kv.Route.ROUTE_LEASEHOLDER],
]);

export function refuseArgument(name: string, value: unknown, expected: string): never {
  throw new TidemarkError("invalid_argument", `${name} is ${inspect(value).slice(0, 80)}, expected ${expected}`);
}

/** Returns a copy, so the caller may reuse its buffer. */
export function encodeData(name: string, data: unknown, minBytes = 0, maxBytes = maxValueBytes): Buffer {
  let encoded: Buffer;
  if (typeof data === "string" && data.isWellFormed()) encoded = Buffer.from(data);
  else if (data instanceof Uint8Array) encoded = Buffer.from(data);
  else refuseArgument(name, data, "a Uint8Array, or a string without lone surrogates");
  if (encoded.length < minBytes || encoded.length > maxBytes) {
    refuseArgument(`the length of ${name}`, encoded.length, `${minBytes} to ${maxBytes} bytes`);
  }
  return encoded;
}

export function encodeKey(key: unknown): Buffer {
  return encodeData("key", key, 1, maxKeyBytes);
}

function checkArray<Element>(name: string, value: readonly Element[]): Element[] {
  return Array.isArray(value) ? [...(value as Element[])] : refuseArgument(name, value, "an array");
}

export function encodeKeys(keys: readonly unknown[]): Buffer[] {
  if (!Array.isArray(keys) || keys.length === 0) refuseArgument("keys", keys, "an array of at least one key");
  return Array.from(keys, encodeKey);
}

export function encodeInterval(interval: Interval): kv.Interval {
  checkOptionNames(interval, ["prefix", "start", "end"]);
  const { prefix, start = "", end = "" } = interval;
  return {
    prefix: encodeData("prefix", "prefix" in interval ? prefix : ""), // An undefined prefix must not select every key.
    start: encodeData("start", start),
    end: encodeData("end", end),
  };
}

export function checkDelta(delta: unknown): bigint {
  if (typeof delta === "number" && Number.isSafeInteger(delta)) return BigInt(delta);
  if (typeof delta === "bigint" && BigInt.asIntN(64, delta) === delta) return delta;
  refuseArgument("delta", delta, "a safe integer, or a bigint that fits an int64");
}

/** Refuses a number, which has lost precision, and undefined, which would silently drop a condition or a bound. */
export function checkTimestamp(name: string, value: unknown): bigint {
  if (typeof value === "bigint" && value >= 0n && value <= maxTimestamp) return value;
  refuseArgument(name, value, `a bigint from 0 to ${maxTimestamp}`);
}

function checkDuration(name: string, value: unknown): number {
  if (typeof value === "number" && value >= 0 && value <= maxDurationMs) return value;
  refuseArgument(name, value, `0 to ${maxDurationMs} milliseconds`);
}

export function checkTimeout(value: unknown): number {
  return checkDuration("timeoutMs", value) || refuseArgument("timeoutMs", value, "a positive number");
}

export function checkBoolean(name: string, value: unknown = false): boolean {
  return typeof value === "boolean" ? value : refuseArgument(name, value, "a boolean");
}

/** Refuses a misspelled option, which would otherwise have no effect. */
export function checkOptionNames(options: unknown, names: readonly string[]): void {
  if (typeof options !== "object" || options === null) refuseArgument("options", options, "an object");
  for (const name in options) {
    if (!names.includes(name)) refuseArgument("an option's name", name, `one of ${names.join(", ")}`);
  }
}

export function encodeDuration(durationMs: number): Duration {
  const nanos = Math.min(Math.round((durationMs % 1000) * 1e6), 1e9 - 1);
  return { seconds: BigInt(Math.floor(durationMs / 1000)), nanos };
}

/** Validated ReadOptions. Gets can share a get_each only if they have the same instance. */
export interface ReadPlan {
  options: kv.ReadOptions;
  needsLeaseholder: boolean;
  /** The value of stalenessMs or maxStalenessMs, if it chooses the timestamp. */
  stalenessMs: number | undefined;
}

const timeOptionNames = ["stalenessMs", "maxStalenessMs", "timestamp", "minTimestamp"] as const;
export const readOptionNames = [...timeOptionNames, "route", "trustLease", "timeoutMs"];
const maxRecentPlanCount = 8;
const recentPlans: (ReadPlan & { timeName?: string; time?: number | bigint })[] = [];

export function planRead(options: ReadOptions, sessionTimestamp: bigint): ReadPlan {
  checkOptionNames(options, readOptionNames);
  const timeNames = timeOptionNames.filter((name) => name in options);
  if (timeNames.length > 1) refuseArgument("the list of time options", timeNames, "at most one");
  const timeName = timeNames[0];
  const time = timeName && options[timeName];
  const trustLease = checkBoolean("trustLease", options.trustLease);
  const route =
    routes.get(options.route ?? "nearest") ?? refuseArgument("route", options.route, [...routes.keys()].join(" or "));
  for (const plan of recentPlans) {
    const recent = plan.options;
    const hasSameTime = plan.timeName === timeName && plan.time === time && recent.sessionTimestamp === sessionTimestamp;
    if (hasSameTime && recent.route === route && recent.trustLease === trustLease) return plan;
  }

  const encoded: kv.ReadOptions = { route, trustLease, sessionTimestamp };
  if (timeName === "stalenessMs") encoded.staleness = encodeDuration(checkDuration(timeName, time));
  else if (timeName === "maxStalenessMs") encoded.maxStaleness = encodeDuration(checkDuration(timeName, time));
  else if (timeName) encoded[timeName] = checkTimestamp(timeName, time);
  const needsLeaseholder = !timeName || route === kv.Route.ROUTE_LEASEHOLDER;
  const stalenessMs = options.stalenessMs ?? options.maxStalenessMs;
  const plan = { options: encoded, needsLeaseholder, stalenessMs, timeName, time };
  if (recentPlans.unshift(plan) > maxRecentPlanCount) recentPlans.pop();
  return plan;
}

const writeOptionNames = ["ifTimestamp", "minTimestamp", "maxTimestamp", "requestId", "skipRequestId", "timeoutMs"];

export function encodeWriteOptions(options: WriteOptions, names = writeOptionNames): kv.WriteOptions {
  checkOptionNames(options, names);
  const encoded: kv.WriteOptions = { minTimestamp: 0n, maxTimestamp: 0n, requestId: "" };
  for (const name of ["ifTimestamp", "minTimestamp", "maxTimestamp"] as const) {
    if (name in options) encoded[name] = checkTimestamp(name, options[name]);
  }
  const skipsRequestId = checkBoolean("skipRequestId", options.skipRequestId);
  if ("requestId" in options) {
    if (skipsRequestId) refuseArgument("requestId", options.requestId, "none with skipRequestId");
    if (typeof options.requestId !== "string") refuseArgument("requestId", options.requestId, "a string");
    encoded.requestId = encodeData("requestId", options.requestId, 1).toString();
  } else if (!skipsRequestId) {
    encoded.requestId = generateUuidV7();
  }
  return encoded;
}

export const expiryOptionNames = ["ttlMs", "expiresAt"];

/** Refuses an expiresAt of 0n, which would mean that the row never expires. */
function encodeExpiry(options: object): { ttl: Duration | undefined; expiresAt: bigint } {
  const ttl = "ttlMs" in options ? encodeDuration(checkDuration("ttlMs", options.ttlMs)) : undefined;
  if (!("expiresAt" in options)) return { ttl, expiresAt: 0n };
  return { ttl, expiresAt: checkTimestamp("expiresAt", options.expiresAt) || refuseArgument("expiresAt", 0n, "a positive bigint") };
}

export function encodePut(key: unknown, value: unknown, options: PutOptions): kv.PutRequest & { options: kv.WriteOptions } {
  const encoded = encodeWriteOptions(options, [...writeOptionNames, ...expiryOptionNames]);
  return { key: encodeKey(key), value: encodeData("value", value), options: encoded, ...encodeExpiry(options) };
}

/** Refuses an empty or undefined bound, which would widen the interval. */
export function encodeDeleteRange(options: DeleteRangeOptions): kv.DeleteRangeRequest {
  checkOptionNames(options, ["prefix", "start", "end", "all", "timeoutMs"]);
  const encodeBound = (name: keyof Interval) => (name in options ? encodeData(name, options[name], 1) : Buffer.alloc(0));
  const interval = { prefix: encodeBound("prefix"), start: encodeBound("start"), end: encodeBound("end") };
  return { ...interval, all: checkBoolean("all", options.all), minTimestamp: 0n, maxTimestamp: 0n };
}

export function containsKey({ prefix, start, end }: kv.Interval, key: Buffer): boolean {
  return prefix.equals(key.subarray(0, prefix.length)) && key.compare(start) >= 0 && (end.length === 0 || key.compare(end) < 0);
}

const readSetNames = ["checks", "readTimestamp", "readKeys", "readIntervals", "conflictCount", "firstReadTimestamp"];
const commitOptionNames = [...readSetNames, "minTimestamp", "maxTimestamp", "requestId", "skipRequestId", "timeoutMs"];

function encodeCheck({ key, ifTimestamp }: Partial<Check>): kv.Check {
  return { key: encodeKey(key), ifTimestamp: checkTimestamp("ifTimestamp", ifTimestamp) };
}

function encodeCommitWrite(write: CommitWrite): kv.CommitWrite {
  if (typeof write === "object" && (write as unknown) !== null && "delta" in write) {
    checkOptionNames(write, ["key", "delta", "ifTimestamp"]);
    // isDeleted and this value make a node that does not know delta refuse the commit.
    return { key: encodeKey(write.key), delta: checkDelta(write.delta), isDeleted: true, value: Buffer.from("delta"), expiresAt: 0n };
  }
  checkOptionNames(write, ["key", "value", "isDelete", "ifTimestamp", ...expiryOptionNames]);
  const isDeleted = checkBoolean("isDelete", write.isDelete);
  const value = encodeData("value", isDeleted ? (write.value ?? "") : write.value);
  return { key: encodeKey(write.key), value, isDeleted, ...encodeExpiry(write) };
}

export function encodeCommit(writes: readonly CommitWrite[], options: CommitOptions): kv.KVCommitRequest {
  checkOptionNames(options, commitOptionNames);
  // Unlike a default in the pattern, these leave an undefined option to be refused: it would drop a condition.
  const defaults = { checks: [], readTimestamp: 0n, readKeys: [], readIntervals: [] };
  const { checks, readTimestamp, readKeys, readIntervals, ...rest } = { ...defaults, ...options };
  const { conflictCount = 0, firstReadTimestamp = 0n, ...writeOptions } = rest;
  if (typeof conflictCount !== "number" || conflictCount >>> 0 !== conflictCount) {
    refuseArgument("conflictCount", conflictCount, "a 32-bit unsigned integer");
  }
  for (const check of checkArray("checks", checks)) checkOptionNames(check, ["key", "ifTimestamp"]);
  const request = {
    writes: checkArray("writes", writes).map(encodeCommitWrite),
    checks: [...checks, ...writes.filter((write) => "ifTimestamp" in write)].map(encodeCheck),
    readTimestamp: checkTimestamp("readTimestamp", readTimestamp),
    readKeys: checkArray("readKeys", readKeys).map(encodeKey),
    readIntervals: checkArray("readIntervals", readIntervals).map(encodeInterval),
    conflictCount,
    firstReadTimestamp: checkTimestamp("firstReadTimestamp", firstReadTimestamp),
    ...encodeWriteOptions(writeOptions),
  };
  if (writes.length === 0) refuseArgument("writes", writes, "at least one write");
  return request;
}

/** A node ends the stream of a larger message, which would leave the outcome unknown. */
export function checkRequestSize(request: Uint8Array): Uint8Array {
  if (request.length <= maxRequestBytes) return request;
  refuseArgument("the size of the request", request.length, `at most ${maxRequestBytes} bytes`);
}
