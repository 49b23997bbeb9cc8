import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import type { StatusObject } from "@grpc/grpc-js";
import { Error as ErrorDetail } from "./generated/tidemark/v1/types.js";

export const denialCodes = ["unauthenticated", "permission_denied"];
// The fields of google.rpc.Status and google.protobuf.Any, whose definitions are in none of the client's dependencies.
const statusDetailsField = 3;
const [anyTypeField, anyValueField] = [1, 2];

const errorCodes = [
  "invalid_argument",
  "condition_failed",
  "timestamp_refused",
  "not_closed",
  "no_local_replica",
  "history_collected",
  "unavailable",
  "overloaded",
  "unauthenticated",
  "permission_denied",
  "outcome_unknown",
] as const;

export type ErrorCode = (typeof errorCodes)[number];

/** An error without a stack trace, which many calls can share. */
export interface Failure {
  code: string;
  message: string;
  timestamp?: bigint;
  key?: Buffer;
  reason?: string;
  retryAfter?: { seconds: bigint; nanos: number } | undefined;
}

/** A refused or failed call. A write that throws any code but outcome_unknown never takes effect. */
export class TidemarkError extends Error {
  override name = this.constructor.name;
  /** For overloaded, the resource that is short. */
  reason = "";
  /** For overloaded, the time to wait before a retry. */
  retryAfterMs = 0;

  constructor(
    readonly code: ErrorCode,
    message: string,
    /**
     * The closed timestamp for not_closed, the key's version for condition_failed,
     * the oldest readable timestamp for history_collected, and the write's expiration (or 0n) for outcome_unknown.
     */
    readonly timestamp = 0n,
    /** The conflicting key for the condition_failed of a commit. */
    readonly key: Buffer = Buffer.alloc(0),
  ) {
    super(message);
  }
}

/** ifTimestamp is not the key's version, a commit has a conflict, or a value cannot be incremented. */
export class ConditionFailedError extends TidemarkError {}

/** The write may or may not take effect. Repeat it with requestId to get its result. */
export class OutcomeUnknownError extends TidemarkError {
  requestId = "";
}

export function createError({ code, message, timestamp, key, reason, retryAfter }: Failure): TidemarkError {
  if (code === "condition_failed") return new ConditionFailedError(code, message, timestamp, key);
  if (code === "outcome_unknown") return new OutcomeUnknownError(code, message, timestamp);
  const error = new TidemarkError(code as ErrorCode, message, timestamp);
  error.reason = reason ?? "";
  if (retryAfter) error.retryAfterMs = Number(retryAfter.seconds) * 1e3 + retryAfter.nanos / 1e6;
  return error;
}

export function createUnavailable(message: string): Failure {
  return { code: "unavailable", message };
}

/** Returns whether the replicas store failure as the result of the write's request ID. */
export function isRecordedFailure({ code, timestamp }: Failure): boolean {
  return code === "condition_failed" || (code === "timestamp_refused" && Boolean(timestamp));
}

/** A node's status has its error as a detail. Any other status is a transport failure. */
export function convertStatus(address: string, { details, metadata }: StatusObject): Failure {
  const [encodedStatus = Buffer.alloc(0)] = metadata.get("grpc-status-details-bin") as Buffer[];
  const encodedAny = findField(encodedStatus, statusDetailsField);
  if (Buffer.from(findField(encodedAny, anyTypeField)).toString().endsWith("/tidemark.v1.Error")) {
    return ErrorDetail.decode(findField(encodedAny, anyValueField));
  }
  // A proxy may pass only the message, which starts with the code.
  const code = errorCodes.find((code) => details.startsWith(`${code}: `));
  if (code) return { code, message: details.slice(code.length + 2) };
  return createUnavailable(`${address}: ${details || "the stream has ended"}`);
}

/** Returns the first occurrence of a length-delimited field, or no bytes. */
function findField(encoded: Uint8Array, fieldNumber: number): Uint8Array {
  for (const reader = new BinaryReader(encoded); reader.pos < reader.len; ) {
    const [number, wireType] = reader.tag();
    if (number === fieldNumber && wireType === WireType.LengthDelimited) return reader.bytes();
    reader.skip(wireType);
  }
  return new Uint8Array();
}

/** Rethrows a programming error. */
export function requireTidemarkError(error: unknown): TidemarkError {
  if (error instanceof TidemarkError) return error;
  throw error;
}
