// Notices that all nodes have restarted on old disks, which they cannot tell from a power loss.

import type { Failure } from "./errors.js";
import type { TimeRestart, Topology } from "./generated/tidemark/v1/types.js";

// A restart of the cluster time adds less than this to its ageFloor.
const maxFloorOffsetNs = 1n << 16n;
const rollbackFailure: Failure = {
  code: "history_collected",
  message: "the cluster has restarted on old or empty disks, and has lost its later writes; connect again to accept the loss",
};

type Mark = [expiration: bigint, floor: bigint];

/** Ignores the restart with floor, and those before it. */
function hasRestartBelow(restarts: TimeRestart[], [expiration, floor]: Mark): boolean {
  return restarts.some(
    ({ ageFloor, stepStart }) => ageFloor !== floor && stepStart > floor - maxFloorOffsetNs && 0n < ageFloor && ageFloor < expiration,
  );
}

/** Each ends where the next restart can begin at the earliest. Only unrecordedRestarts can have gaps. */
function listEarlierMarks({ restarts, unrecordedRestarts }: Topology): Mark[] {
  return [
    ...unrecordedRestarts.map(({ ageFloor, stepStart }): Mark => [stepStart, ageFloor]),
    ...restarts.slice(1).map(({ ageFloor }, index): Mark => [ageFloor - maxFloorOffsetNs, restarts[index]!.ageFloor]),
  ];
}

/** A restart on current disks sets ageFloor to at least every ageExpiration that any node has reported. */
export class RollbackDetector {
  /** The failure of all calls after a rollback. */
  failure?: Failure;
  /** The highest ageExpiration of each cluster ID and generation, with its ageFloor. */
  readonly #marks = new Map<string, Mark>();
  /** The marks of the restarts before that of each entry of #marks. */
  readonly #earlierMarks = new Map<string, Mark[]>();

  recordTopology(topology: Topology, isOutdated: boolean): void {
    const key = `${topology.clusterId} ${topology.generation}`;
    const [expiration, floor] = this.#marks.get(key) ?? [0n, 0n];
    const restarts = [...topology.restarts, ...topology.unrecordedRestarts];
    if (hasRestartBelow(restarts, [expiration, floor]) || this.#hasDiverged(topology, key)) this.failure = rollbackFailure;
    // An earlier release lists no restarts.
    if (topology.restarts.length === 0 && !topology.isClockEstimated) {
      if (floor + maxFloorOffsetNs <= topology.ageFloor && topology.ageFloor < expiration) this.failure = rollbackFailure;
    }
    if (!isOutdated && this.#hasGenerationDecreased(topology)) this.failure = rollbackFailure;
    if (topology.ageExpiration > expiration) {
      this.#marks.set(key, [topology.ageExpiration, topology.ageFloor]);
      this.#earlierMarks.set(key, listEarlierMarks(topology));
    }
  }

  /** Exposes a rollback whose restart is below the floor of the mark of key. */
  #hasDiverged(topology: Topology, key: string): boolean {
    return this.#earlierMarks.get(key)?.some((mark) => hasRestartBelow(topology.restarts, mark)) ?? false;
  }

  /** A node that has only missed a recovery has not diverged, and has no restart and heartbeat after the mark. */
  #hasGenerationDecreased(topology: Topology): boolean {
    const restart = topology.restarts.at(-1);
    return [...this.#marks].some(([key, [expiration, floor]]) => {
      const [clusterId, generation] = key.split(" ");
      const isLater = (topology.ageExpiration || topology.ageClock) > expiration && (!restart || restart.stepStart > floor);
      return clusterId === topology.clusterId && Number(generation) > topology.generation && (isLater || this.#hasDiverged(topology, key));
    });
  }
}
