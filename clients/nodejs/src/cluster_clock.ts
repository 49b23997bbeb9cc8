// The client's own bound for reads with a staleness.
// A node cannot notice a pause that stops both its clocks, and then measures a staleness from the start of the pause.
// The client's monotonic clock has run on, so it refuses such an answer. A new client has only its wall clock for that.

import { createUnavailable, type Failure } from "./errors.js";
import type { GetTopologyResponse } from "./generated/tidemark/v1/directory.js";
import type { Reply } from "./generated/tidemark/v1/kv.js";
import type { Topology } from "./generated/tidemark/v1/types.js";
import { RollbackDetector } from "./rollback.js";

// Two nodes' clocks can differ by this much, and the cluster time can run this much slower or faster than the client's.
const toleranceMs = 1000;
const rateError = 0.04;
// A node whose liveness lasts until this long after a sample has had the time from the system group since.
const confirmationMs = 4000;
// While the cluster time is being corrected, timeOfDayFloor rises within this interval.
const maxCorrectionGapMs = 120_000;

/** Returns the lead over the cluster time. If that may be ahead, a larger one over the node's wall clock counts. */
function measureWallLeadMs(topology: Topology): number {
  const toMs = ({ seconds = 0n, nanos = 0 } = {}) => Number(seconds) * 1000 + nanos / 1e6;
  const pendingLeadMs = toMs(topology.timeOfDayOffset);
  const leadMs = Date.now() - Number(topology.clock) / 1e6 - pendingLeadMs;
  const correctionAgeMs = (Number(topology.ageExpiration) - Number(topology.timeOfDayFloor)) / 1e6;
  const mayBeAhead = leadMs < -toleranceMs || correctionAgeMs < maxCorrectionGapMs;
  return mayBeAhead ? Math.max(leadMs, leadMs + pendingLeadMs - toMs(topology.excessClockOffset)) : leadMs;
}

/** A lower bound of the cluster time. All times are milliseconds, and local times are those of performance.now. */
export class ClusterClock {
  readonly rollback = new RollbackDetector();
  #sampledTime = 0;
  #localTime = 0;
  #ageFloor = -1n;
  /** The part of #sampledTime that comes from the wall clock of this client. */
  #wallLeadMs = 0;
  /** The last node's clock less the local time. It is no bound, because that node may be outdated. */
  #nodeOffsetMs = 0;
  /** The first sample of each node since the last one of any node that agreed with the bound. */
  readonly #laggingTimes = new Map<number, number>();

  /** Lowers the bound only if the cluster time itself has lost time, as in a downtime of all system voters. */
  recordSample(response: GetTopologyResponse, localTime: number): void {
    const { topology, isOutdated } = response;
    this.rollback.recordResponse(response);
    if (topology?.clock) this.#nodeOffsetMs = Number(topology.clock) / 1e6 - localTime;
    if (!topology?.ageClock) return;
    const sampledTime = Number(topology.ageClock) / 1e6;
    if (!this.#sampledTime && topology.ageExpiration) {
      const wallLeadMs = measureWallLeadMs(topology);
      if (wallLeadMs > toleranceMs) {
        [this.#sampledTime, this.#localTime] = [sampledTime + wallLeadMs, localTime];
        [this.#ageFloor, this.#wallLeadMs] = [topology.ageFloor, wallLeadMs];
      }
    }
    if (isOutdated) return;
    const lagMs = this.#computeBound(localTime) - sampledTime;
    if (lagMs > toleranceMs && topology.ageFloor <= this.#ageFloor) {
      const firstTime = this.#laggingTimes.get(topology.nodeId) ?? sampledTime;
      this.#laggingTimes.set(topology.nodeId, firstTime);
      if (Math.max(sampledTime, Number(topology.ageExpiration) / 1e6) < firstTime + confirmationMs) return;
    }
    this.#laggingTimes.clear();
    if (lagMs <= 0 || lagMs > toleranceMs) [this.#sampledTime, this.#localTime] = [sampledTime, localTime];
    [this.#ageFloor, this.#wallLeadMs] = [topology.ageFloor, 0];
  }

  /** Returns a failure if the read that began at startTime is older than its staleness allows. */
  checkReply(reply: Reply, stalenessMs: number | undefined, startTime: number): Failure | undefined {
    if (stalenessMs === undefined) return undefined;
    const { readTimestamp } = (reply.get ?? reply.scan ?? reply.count ?? reply.aggregate)!;
    const ageMs = this.#computeBound(startTime) - Number(readTimestamp) / 1e6;
    if (ageMs <= stalenessMs + toleranceMs) return undefined;
    const message = `a node answered with data from ${Math.round(ageMs)} ms ago, expected at most ${stalenessMs} ms`;
    return createUnavailable(`${message}; its clocks may have stopped in a pause`);
  }

  /** Returns the cluster time in nanoseconds, or 0 before the first topology. */
  estimateTimestamp(localTime: number): bigint {
    const offsetMs = this.#sampledTime ? this.#sampledTime - this.#wallLeadMs - this.#localTime : this.#nodeOffsetMs;
    return offsetMs ? BigInt(Math.round((localTime + offsetMs) * 1e6)) : 0n;
  }

  #computeBound(localTime: number): number {
    const elapsedMs = localTime - this.#localTime;
    return this.#sampledTime && this.#sampledTime + elapsedMs - rateError * Math.abs(elapsedMs);
  }
}
