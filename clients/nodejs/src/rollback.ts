// Notices that all nodes have restarted on old disks, which they cannot tell from a power loss.

import type { Failure } from "./errors.js";
import type { Topology } from "./generated/tidemark/v1/types.js";

// A restart of the cluster time adds less than this to its ageFloor.
const maxFloorOffsetNs = 1n << 16n;
const rollbackFailure: Failure = {
  code: "history_collected",
  message: "the cluster has restarted on old or empty disks, and has lost its later writes; connect again to accept the loss",
};

/** A restart on current disks sets ageFloor to at least every ageExpiration that any node has reported. */
export class RollbackDetector {
  /** The failure of all calls after a rollback. */
  failure?: Failure;
  /** The highest ageExpiration of each cluster ID and generation, with its ageFloor. */
  readonly #marks = new Map<string, [bigint, bigint]>();

  recordTopology(topology: Topology, isOutdated: boolean): void {
    const key = `${topology.clusterId} ${topology.generation}`;
    const [expiration, floor] = this.#marks.get(key) ?? [0n, 0n];
    for (const { ageFloor, stepStart } of [...topology.restarts, ...topology.unrecordedRestarts]) {
      const isLater = ageFloor !== floor && stepStart > floor - maxFloorOffsetNs;
      if (isLater && 0n < ageFloor && ageFloor < expiration) this.failure = rollbackFailure;
    }
    // An earlier release lists no restarts.
    if (topology.restarts.length === 0 && !topology.isClockEstimated) {
      if (floor + maxFloorOffsetNs <= topology.ageFloor && topology.ageFloor < expiration) this.failure = rollbackFailure;
    }
    if (!isOutdated && this.#hasGenerationDecreased(topology)) this.failure = rollbackFailure;
    if (topology.ageExpiration > expiration) this.#marks.set(key, [topology.ageExpiration, topology.ageFloor]);
  }

  /** Requires a restart and a heartbeat after the mark, unlike those of a node that has missed a recovery. */
  #hasGenerationDecreased(topology: Topology): boolean {
    const restart = topology.restarts.at(-1);
    return [...this.#marks].some(([key, [expiration, floor]]) => {
      const [clusterId, generation] = key.split(" ");
      const isLater = (topology.ageExpiration || topology.ageClock) > expiration && (!restart || restart.stepStart > floor);
      return clusterId === topology.clusterId && Number(generation) > topology.generation && isLater;
    });
  }
}
