// Notices that all nodes have restarted on old disks, which they cannot tell from a power loss.

import type { Failure } from "./errors.js";
import type { GetTopologyRequest, GetTopologyResponse, History } from "./generated/tidemark/v1/directory.js";

const rollbackFailure: Failure = {
  code: "history_collected",
  message: "the cluster has restarted on old or empty disks, and has lost its later writes; connect again to accept the loss",
};

/** Presents the latest history that the client has seen. The node decides whether the cluster has lost it. */
export class RollbackDetector {
  /** The failure of all calls after a rollback. */
  failure?: Failure;
  #clusterId?: string;
  #seen?: History;
  #isCheckRequired = false;

  createRequest(): GetTopologyRequest {
    return { seenHistory: this.#seen };
  }

  recordResponse({ topology, historyCheck, isOutdated }: GetTopologyResponse): void {
    this.#clusterId ??= topology?.clusterId;
    if (topology?.clusterId !== this.#clusterId) return;
    const isEarlierRelease = !historyCheck && !isOutdated;
    if (historyCheck?.isLost || (isEarlierRelease && this.#isCheckRequired)) this.failure = rollbackFailure;
    if (!historyCheck?.history?.expiration) return;
    const [{ generation, expiration }, seen] = [historyCheck.history, this.#seen];
    if (!seen || generation > seen.generation || (generation === seen.generation && expiration > seen.expiration)) {
      [this.#seen, this.#isCheckRequired] = [historyCheck.history, historyCheck.isRequired];
    }
  }
}
