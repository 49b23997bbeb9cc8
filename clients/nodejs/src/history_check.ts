// Makes the history check that nodes of release 0.6 lack. It follows hlc.History.HasLost, and ends with the support of those nodes.

import type { History, HistoryCheck } from "./generated/tidemark/v1/directory.js";
import type { Topology } from "./generated/tidemark/v1/types.js";

// A restart of the cluster time adds less than this to its ageFloor.
const maxFloorOffsetNs = 1n << 16n;

/** Returns the answer that the node of topology would give to seen. */
export function checkHistory(topology: Topology, isOutdated: boolean, seen: History | undefined): HistoryCheck {
  const [firstRestart] = topology.restarts;
  if (!firstRestart) {
    return { isLost: seen !== undefined && hasLostWithoutLineage(topology, isOutdated, seen), history: undefined, isRequired: false };
  }
  const history: History = {
    generation: topology.generation,
    expiration: topology.isClockEstimated ? 0n : topology.ageExpiration,
    lineage: [...topology.unrecordedRestarts, ...topology.restarts].map(({ ageFloor }) => ageFloor),
    completeFrom: firstRestart.ageFloor,
    isRecorded: false,
  };
  return { isLost: seen !== undefined && hasLost(history, seen, topology.ageClock < history.expiration), history, isRequired: false };
}

/** A node of release 0.5 reports only its time and its last floor. */
function hasLostWithoutLineage({ generation, ageClock, ageFloor, isClockEstimated }: Topology, isOutdated: boolean, seen: History): boolean {
  if (generation !== seen.generation) return generation < seen.generation && !isOutdated && ageClock > seen.expiration;
  return !isClockEstimated && seen.lineage.at(-1)! + maxFloorOffsetNs <= ageFloor && ageFloor < seen.expiration;
}

function hasLost(present: History, seen: History, isLive: boolean): boolean {
  const [floor, isSameGeneration] = [present.lineage.at(-1)!, present.generation === seen.generation];
  const isBehind = isSameGeneration ? floor < seen.lineage.at(-1)! : present.generation < seen.generation;
  if (isBehind && isLive && !seen.lineage.includes(floor)) return true;
  return isSameGeneration && (lacksRestart(present, seen) || lacksRestart(seen, present));
}

/** Reports whether other has a restart in the period for which the first history has all. */
function lacksRestart({ lineage, completeFrom, expiration }: History, other: History): boolean {
  return other.lineage.some(
    (floor) => completeFrom - maxFloorOffsetNs < floor && (floor < expiration || floor < lineage.at(-1)!) && !lineage.includes(floor),
  );
}
