// Renews the reservation of a transaction's keys, so that it can be short, and ends soon after the client has died.

import { setTimeout as sleep } from "node:timers/promises";
import { TidemarkError } from "./errors.js";
import type { KVCommitRequest } from "./generated/tidemark/v1/kv.js";
import type { Writer } from "./writer.js";

export const minReservingConflicts = 3;
const reservationMs = 750;
const renewalIntervalMs = 200;

/** Its times are those of performance.now. */
interface Renewal {
  renewedAt: number;
  endsAt: number;
}

const hasLapsed = (renewal: Renewal) => performance.now() - renewal.renewedAt > reservationMs;

export class Reservation {
  readonly #startedAt = performance.now();
  #renewal: Renewal = { renewedAt: Infinity, endsAt: 0 };

  constructor(private readonly writer: Writer) {}

  /**
   * Calls commit, which has the keys of request, with its conflictCount.
   * That asks for a longer reservation only if the renewals of the last one have lapsed.
   */
  async commitWithRenewal(request: KVCommitRequest, commit: (conflictCount: number) => Promise<bigint>): Promise<bigint> {
    const conflictCount = hasLapsed(this.#renewal) ? request.conflictCount : minReservingConflicts;
    this.stopRenewal();
    const renewal = (this.#renewal = { renewedAt: performance.now(), endsAt: Infinity });
    void this.#renewKeys(request, renewal);
    try {
      return await commit(conflictCount);
    } finally {
      // A function that hangs keeps the keys only for as long again as the transaction has taken.
      renewal.endsAt = 2 * performance.now() - this.#startedAt;
    }
  }

  stopRenewal(): void {
    this.#renewal.endsAt = 0;
  }

  /** Stops the renewal, which does not count as a lapse. */
  resetRenewal(): void {
    this.stopRenewal();
    this.#renewal = { renewedAt: Infinity, endsAt: 0 };
  }

  async #renewKeys(request: KVCommitRequest, renewal: Renewal): Promise<void> {
    for (;;) {
      await sleep(renewalIntervalMs, undefined, { ref: false });
      if (performance.now() >= renewal.endsAt) return;
      const error = await this.writer.sendRenewal(request).catch((cause: unknown) => cause);
      if (!(error instanceof TidemarkError) || error.code !== "timestamp_refused" || hasLapsed(renewal)) return;
      renewal.renewedAt = performance.now();
    }
  }
}
