// Says what is wrong with the cluster, starting with the cause.

import {isDegradedBySpeed, isDiskStalled} from './cluster.js';
import {createElement} from './dom.js';
import {formatCount, formatDuration} from './format.js';
import {createNotice} from './widgets.js';

/** @import {SystemStatus} from './api.js' */
/** @import {Cluster, ClusterNode, Region} from './cluster.js' */
/** @import {Child} from './dom.js' */

const maxNamedCount = 5;

/** @type {(nodes: ClusterNode[], describeNode: (node: ClusterNode) => string) => string} */
function describeNodes(nodes, describeNode) {
  const sentences = nodes.slice(0, maxNamedCount).map((node) => `Node ${node.record.id} in ${node.record.region} ${describeNode(node)}.`);
  return sentences.join(' ') + (nodes.length > maxNamedCount ? ` The table has ${nodes.length - maxNamedCount} more.` : '');
}

/** @type {(regions: Region[], isFailed: (node: ClusterNode) => boolean) => string[]} */
const listFailedRegions = (regions, isFailed) => regions.flatMap(({name, nodes}) => {
  const failedCount = nodes.filter(isFailed).length;
  return failedCount > 0 ? [`${name} (${failedCount} of ${nodes.length})`] : [];
});

/**
 * One node cannot tell a lost majority from its own isolation, or from an election.
 * @param {Cluster} cluster
 */
function createLeaderNotice({home, regions, unreachableIds}) {
  const failedRegions = listFailedRegions(regions, ({record}) => unreachableIds.includes(record.id));
  return createNotice('bad', createElement('strong', {}, 'No leader. '),
    `Node ${home.id} reaches no leader of the system group, so writes and recent reads through it fail. `,
    failedRegions.length === 0 ? 'Unless an election ends this within seconds, check the disks and the network of the nodes.' :
      `It gets no answer from nodes in ${failedRegions.join(', ')}. This node may be cut off, so open the console of one of them. ` +
      'If they are down, start them.');
}

/** @type {(system: SystemStatus, regions: Region[]) => Child} */
function createSystemNotice(system, regions) {
  const unavailableCount = Number(system.unavailable_range_count);
  if (unavailableCount === 0) return system.warnings.length > 0 && createNotice('warning', system.warnings.join(' '));
  const isNotLive = (/** @type {ClusterNode} */ {record}) => !record.is_live;
  const failedRegions = listFailedRegions(regions, isNotLive);
  // A range has its voters on three nodes, and in three regions if the cluster has them.
  const votingRegions = regions.filter(({nodes}) => !nodes[0].record.is_read_only);
  const mayLackMajority = (votingRegions.length >= 3 ? listFailedRegions(votingRegions, isNotLive) : votingRegions.flatMap(({nodes}) => nodes.filter(isNotLive))).length > 1;
  return createNotice('bad', createElement('strong', {}, mayLackMajority ? 'No majority. ' : 'Unavailable ranges. '),
    `${formatCount(unavailableCount)} of ${formatCount(Number(system.range_count))} ranges cannot commit a write. `,
    failedRegions.length > 0 && `Nodes are down or unreachable in ${failedRegions.join(', ')}. Start them, or repair the network. `,
    mayLackMajority && 'Only if their disks are lost for good, run "tidemark recover". ',
    system.warnings.join(' '));
}

/** @type {(node: ClusterNode) => number} The rank of a node's worst warning. A stalled disk fails all writes, and a full one all puts. */
function rankWarnings(node) {
  const ranks = [isDiskStalled(node.status), node.status.warnings.some((warning) => warning.startsWith('The disk is nearly full')), hasOwnWarning(node), true];
  return ranks.indexOf(true);
}

/**
 * Silent peers and replicas without a leaseholder are warnings about other nodes.
 * @param {ClusterNode} node
 */
const hasOwnWarning = ({status}) =>
  status.warnings.length > Number(status.live_peer_count < status.peer_count) + Number(Number(status.unserved_replica_count) > 0);

/** @param {ClusterNode} node */
function describeSlowness({record, status, measurements}) {
  if (!isDegradedBySpeed(status)) return `is slow: its write p99 is ${formatDuration(measurements.writeLatencySeconds)}`;
  return record.is_read_only ? 'is slow' : 'is slow, so it gets no leases';
}

/** @type {(cluster: Cluster) => Child[]} */
export function createClusterNotices(cluster) {
  const down = cluster.nodes.filter(({isDown}) => isDown), slow = cluster.nodes.filter(({isSlow}) => isSlow);
  const warned = cluster.nodes.filter(({isDown, status}) => !isDown && status.warnings.length > 0);
  const named = warned.filter((node) => down.length === 0 || hasOwnWarning(node)).sort((a, b) => rankWarnings(a) - rankWarnings(b)).at(0);
  return [
    cluster.system ? createSystemNotice(cluster.system, cluster.regions) : createLeaderNotice(cluster),
    down.length > 0 && createNotice('bad', describeNodes(down, ({state}) => `is ${state}`)),
    slow.length > 0 && createNotice('warning', describeNodes(slow, describeSlowness)),
    named !== undefined && createNotice('warning',
      `${warned.length} of ${cluster.nodes.length} nodes have warnings. Node ${named.record.id}: ${named.status.warnings.join(' ')}`),
  ];
}
