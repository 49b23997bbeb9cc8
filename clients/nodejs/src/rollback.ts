// Notices that all nodes have restarted on old disks, which they cannot tell from a power loss.

import type { Failure } from "./errors.js";
import type { GetTopologyRequest, GetTopologyResponse, History } from "./generated/tidemark/v1/directory.js";
import { checkHistory } from "./history_check.js";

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
    if (!topology || topology.clusterId !== this.#clusterId) return;
    const seen = this.#seen;
    const { isLost, history, isRequired } = historyCheck ?? checkHistory(topology, isOutdated, seen);
    const isEarlierRelease = !historyCheck && !isOutdated;
    if (isLost || (isEarlierRelease && this.#isCheckRequired)) this.failure = rollbackFailure;
    if (!history?.expiration) return;
    if (!seen || history.generation > seen.generation || (history.generation === seen.generation && history.expiration > seen.expiration)) {
      [this.#seen, this.#isCheckRequired] = [history, isRequired];
    }
  }
}
