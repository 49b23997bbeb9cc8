import { createError, isRecordedFailure, OutcomeUnknownError, type Failure } from "./errors.js";
import * as kv from "./generated/tidemark/v1/kv.js";
import type { ReadPlan } from "./messages.js";

/** The request field of a Call message. */
export type Request = Omit<kv.Call, "id" | "sendTimestamp" | "timeout">;

export function encodeRequest(request: Request): Uint8Array {
  return kv.Call.encode({ id: 0n, sendTimestamp: 0n, ...request }).finish();
}

/** The state of one call across its attempts. */
export class Call {
  readonly reply: Promise<kv.Reply>;
  resolveReply!: (reply: kv.Reply) => void;
  #rejectReply!: (error: Error) => void;
  /** An earlier attempt of this write may take effect. */
  isAmbiguous = false;
  /** Unlike isAmbiguous, false if the only cause is a request ID whose result has been deleted. */
  mayBeInFlight = false;
  failedAddresses?: string[];
  lastFailure?: Failure;
  retryTime = 0;
  readonly startTime = performance.now();

  constructor(
    /** In the time of performance.now. */
    readonly deadline: number,
    /** Selects the gateway. */
    readonly key: Buffer,
    /** The result of encodeRequest. Undefined for a get of key alone, which becomes part of a get_each. */
    readonly request: Uint8Array | undefined,
    /** Undefined for a write. */
    readonly plan: ReadPlan | undefined,
    readonly requestId = "",
  ) {
    this.reply = new Promise((resolve, reject) => {
      this.resolveReply = resolve;
      this.#rejectReply = reject;
    });
  }

  recordLostReply(): void {
    this.isAmbiguous = this.mayBeInFlight = !this.plan;
  }

  canRetry({ code }: Failure): boolean {
    // A partitioned gateway reaches only its own replica.
    if (code === "not_closed") return this.plan?.options.route !== kv.Route.ROUTE_NEAREST_ONLY;
    const isTransient = code === "unavailable" || code === "overloaded" || code === "outcome_unknown";
    return isTransient && (!this.isAmbiguous || this.requestId !== "");
  }

  /** After an ambiguous attempt, only a failure that is recorded under the request ID is definite. */
  setFailure(cause: Failure): void {
    if (this.isAmbiguous && !isRecordedFailure(cause) && cause.code !== "outcome_unknown") {
      cause = { code: "outcome_unknown", message: `the write may or may not take effect: ${cause.message}` };
    } else if (cause.code === "outcome_unknown" && this.requestId && this.failedAddresses) {
      // The expiration of the last attempt does not bound the earlier ones. Without a request ID, those have failed.
      cause = { ...cause, timestamp: 0n };
    }
    const error = createError(cause);
    if (error instanceof OutcomeUnknownError) error.requestId = this.requestId;
    this.#rejectReply(error);
  }
}
