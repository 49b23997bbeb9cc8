// Keeps a run of a transaction from mixing rows from before and after a recovery, which may have dropped writes.

import { TidemarkError } from "./errors.js";
import type { ReadResult } from "./types.js";

/** @internal The cluster generation of the reads of one run. */
export class RunGeneration {
  error: TidemarkError | undefined;
  /** The higher of the two generations of error, or zero. */
  nextGeneration = 0;
  #generation: number | undefined;

  /** Returns result, unless an earlier one had another generation. */
  checkResult<Result extends ReadResult>(result: Result): Result {
    if (result.generation === undefined) return result;
    this.#generation ??= result.generation;
    if (result.generation === this.#generation) return result;
    this.nextGeneration = Math.max(this.#generation, result.generation);
    const message = `the transaction has read in cluster generations ${this.#generation} and ${result.generation}; start it again`;
    throw (this.error = new TidemarkError("history_collected", message));
  }
}
