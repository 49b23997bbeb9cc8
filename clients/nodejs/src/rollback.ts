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

  recordTopology(topology: Topology): void {
    const key = `${topology.clusterId} ${topology.generation}`;
    const [expiration, floor] = this.#marks.get(key) ?? [0n, 0n];
    for (const { ageFloor, stepStart } of [...topology.restarts, ...topology.unrecordedRestarts]) {
      const isLater = ageFloor !== floor && stepStart > floor - maxFloorOffsetNs;
      if (isLater && 0n < ageFloor && ageFloor < expiration) this.failure = rollbackFailure;
    }
    if (topology.ageExpiration > expiration) this.#marks.set(key, [topology.ageExpiration, topology.ageFloor]);
  }
}
