// Cuts off and heals regions. The state lives on the nodes, so every console sees it, also after a reload.

import {ApiError, errorLifetimeMs, fetchFaults, getErrorMessage, replaceFaults} from './api.js';
import {chooseGateway} from './cluster.js';

/** @import {Cluster, Region} from './cluster.js' */

const maxCandidateCount = 8;

export class FaultControl {
  /** @type {Map<string, number>} For each region with nodes that are cut off, one of them. */
  cutOffRegions = new Map();
  /** @type {Set<number>} The nodes that block some other regions' nodes, but not all. */
  #partlyBlockingIds = new Set();
  /** True once a node has said that the user lacks the admin role. */
  isDenied = false;
  isBusy = false;
  /** Why the last change failed, or empty. */
  errorMessage = '';
  /** @type {number[]} The nodes on which the last change failed while they did not answer. Their return ends errorMessage. */
  #failedNodeIds = [];
  #errorTimer = 0;
  /** @type {Set<string>} The regions that refreshState is asking. */
  #pendingRegions = new Set();
  /** Counts the changes, so that an answer from before one is discarded. */
  #changeCount = 0;

  /** @param {Cluster} cluster */
  refreshState(cluster) {
    if (this.#failedNodeIds.length > 0 && !cluster.nodes.some(({record, status}) => status.error && this.#failedNodeIds.includes(record.id))) this.errorMessage = '';
    if (!cluster.hasFaultInjection || this.isDenied || this.isBusy) return;
    for (const region of cluster.regions.filter(({name}) => !this.#pendingRegions.has(name))) {
      this.#pendingRegions.add(region.name);
      this.#refreshRegion(cluster, region).finally(() => this.#pendingRegions.delete(region.name));
    }
  }

  /**
   * @param {Cluster} cluster
   * @param {Region} region
   */
  async #refreshRegion(cluster, region) {
    const changeCount = this.#changeCount, nodeId = await this.#findCutOffNode(cluster, region);
    if (changeCount !== this.#changeCount) return;
    if (nodeId) {
      this.cutOffRegions.set(region.name, nodeId);
    } else {
      this.cutOffRegions.delete(region.name);
    }
  }

  /**
   * Returns the ID of a node of the region that blocks others, or zero. It asks the gateway, and the nodes with the worst symptoms.
   * @param {Cluster} cluster
   * @param {Region} region
   */
  async #findCutOffNode(cluster, region) {
    const suspects = [...region.nodes.filter(({isDown}) => isDown), ...region.nodes.filter(({status}) => status.warnings.length > 0)];
    const candidates = [...new Set([chooseGateway(cluster, region), ...suspects.map(({record}) => record.id)])];
    const blockingIds = await Promise.all(candidates.slice(0, maxCandidateCount).map(async (nodeId) => {
      try {
        const blockedIds = (await fetchFaults(nodeId)).blocked_nodes ?? [];
        this.#partlyBlockingIds[listOutsideNodes(cluster, region).every((id) => blockedIds.includes(id)) ? 'delete' : 'add'](nodeId);
        return blockedIds.length > 0 ? nodeId : 0;
      } catch (error) {
        this.isDenied ||= nodeId === cluster.home.id && error instanceof ApiError && error.code === 'permission_denied';
        return 0;
      }
    }));
    return blockingIds.find(Boolean) ?? 0;
  }

  /**
   * Reports whether a region of cutOffRegions has only some failed links.
   * @param {string} name
   */
  hasOnlyFailedLinks(name) {
    return this.#partlyBlockingIds.has(this.cutOffRegions.get(name) ?? 0);
  }

  /**
   * Returns the nodes to ask so that every side of the partition is heard. The first is zero, for the page's own node.
   * @param {Cluster | undefined} cluster
   */
  listObservers(cluster) {
    if (!cluster || this.cutOffRegions.size === 0) return [0];
    const remoteRegions = cluster.regions.filter(({name}) => name !== cluster.home.region);
    return [0, ...remoteRegions.map((region) => this.cutOffRegions.get(region.name) ?? chooseGateway(cluster, region))];
  }

  /**
   * Replaces blocked_nodes on each node of the region, and keeps their other faults.
   * @param {Cluster} cluster
   * @param {Region} region
   * @param {boolean} isCutOff
   */
  async setCutOff(cluster, region, isCutOff) {
    this.isBusy = true;
    const blockedNodes = isCutOff ? listOutsideNodes(cluster, region) : [];
    const outcomes = await Promise.allSettled(region.nodes.map(async ({record}) =>
      replaceFaults(record.id, {...await fetchFaults(record.id), blocked_nodes: blockedNodes, drop_connections: false})));
    const failures = outcomes.filter((outcome) => outcome.status === 'rejected');
    this.errorMessage = failures.length === 0 ? '' :
      `Could not ${isCutOff ? 'cut off' : 'heal'} ${failures.length} of ${outcomes.length} nodes in ${region.name}. ${getErrorMessage(failures[0].reason)}`;
    this.#failedNodeIds = region.nodes.filter(({status}, index) => status.error && outcomes[index].status === 'rejected').map(({record}) => record.id);
    clearTimeout(this.#errorTimer);
    this.#errorTimer = setTimeout(() => (this.errorMessage = ''), errorLifetimeMs);
    this.#changeCount++;
    await this.#refreshRegion(cluster, region);
    this.isBusy = false;
  }
}

/** @type {(cluster: Cluster, region: Region) => number[]} */
function listOutsideNodes(cluster, region) {
  return cluster.nodes.filter(({record}) => record.region !== region.name).map(({record}) => record.id);
}
