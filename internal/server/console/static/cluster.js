// Derives what the panels show from the status that nodes report.

import {parseSeconds} from './format.js';

/** @import {ClusterStatus, NodeRecord, NodeStatus, SystemStatus} from './api.js' */
/** @import {Severity} from './dom.js' */

/**
 * The measurements of a set of nodes, from those that answered. Counts and rates are sums, and durations are those of the worst node.
 * @typedef {{
 *   replicaCount: number, leaseCount: number, readRate: number, writeRate: number, hitFraction: number,
 *   lagSeconds: number, readLatencySeconds: number, writeLatencySeconds: number,
 * }} Measurements
 * @typedef {{record: NodeRecord, status: NodeStatus, state: string, severity: Severity, isDown: boolean, isSlow: boolean, measurements: Measurements}} ClusterNode
 * @typedef {{name: string, nodes: ClusterNode[], measurements: Measurements}} Region
 * @typedef {{
 *   id: string, home: NodeRecord, system?: SystemStatus, nodes: ClusterNode[], regions: Region[],
 *   measurements: Measurements, hasFaultInjection: boolean, unreachableIds: number[],
 * }} Cluster home is the node that served the page, and unreachableIds are the nodes that did not answer it.
 */

/** The lag above which a node calls a replica behind. */
const healthyLagSeconds = 1;
/** The lag above which followers refuse three-second-old reads. */
const usableLagSeconds = 3;
/** A node is slow if its write p99 exceeds slowWriteFactor times the median of the nodes, limited to these bounds. */
const slowWriteFactor = 3, minSlowWriteSeconds = 0.3, maxSlowWriteSeconds = 1;

/** @type {(lagSeconds: number) => Severity} */
export function getLagSeverity(lagSeconds) {
  if (lagSeconds > usableLagSeconds) return 'bad';
  return lagSeconds > healthyLagSeconds ? 'warning' : '';
}

/** @type {(statuses: NodeStatus[], isLivenessKnown: boolean) => Measurements} */
function measureNodes(statuses, isLivenessKnown) {
  const answered = statuses.filter((status) => !status.error);
  /** @type {(combine: (a: number, b: number) => number) => (getValue: (status: NodeStatus) => number | undefined) => number} */
  const createAggregate = (combine) => (getValue) => {
    const values = answered.map((status) => getValue(status) ?? NaN).filter((value) => !Number.isNaN(value));
    return values.length > 0 ? values.reduce(combine) : NaN;
  };
  const getSum = createAggregate((a, b) => a + b), getMaximum = createAggregate((a, b) => Math.max(a, b));
  const hitRate = getSum(({traffic}) => traffic?.follower_reads_per_second);
  return {
    replicaCount: getSum((status) => Number(status.replica_count)),
    // A node that is cut off still counts the leases that ended with its epoch.
    leaseCount: isLivenessKnown ? getSum((status) => (status.node.is_live ? Number(status.lease_count) : 0)) : NaN,
    readRate: hitRate + getSum(({traffic}) => traffic?.leaseholder_reads_per_second),
    writeRate: getSum(({traffic}) => traffic?.writes_per_second),
    hitFraction: hitRate / (hitRate + getSum(({traffic}) => traffic?.follower_refusals_per_second)),
    lagSeconds: getMaximum((status) => parseSeconds(status.lag_p99)),
    readLatencySeconds: getMaximum(({traffic}) => parseSeconds(traffic?.read_latency_p99)),
    writeLatencySeconds: getMaximum(({traffic}) => parseSeconds(traffic?.write_latency_p99)),
  };
}

/** @type {(statuses: NodeStatus[]) => number} */
function getSlowWriteSeconds(statuses) {
  const latencies = statuses.map(({traffic}) => parseSeconds(traffic?.write_latency_p99)).filter((seconds) => seconds > 0).sort((a, b) => a - b);
  const median = latencies[Math.floor((latencies.length - 1) / 2)] ?? 0;
  return Math.min(Math.max(slowWriteFactor * median, minSlowWriteSeconds), maxSlowWriteSeconds);
}

/**
 * A node that lacks disk space is degraded too, and has a warning that says so.
 * @param {NodeStatus} status
 */
export const isDegradedBySpeed = ({degradation}) => degradation !== undefined && degradation.cause !== 'space';

/** @type {(record: NodeRecord, status: NodeStatus, isSlow: boolean) => {state: string, severity: Severity}} */
function classifyNode(record, status, isSlow) {
  if (status.error) return {state: record.is_live ? 'unreachable' : 'dead', severity: 'bad'};
  if (!record.is_live) return {state: 'not live', severity: 'bad'};
  if (record.membership !== 'MEMBERSHIP_ACTIVE') return {state: record.membership.replace('MEMBERSHIP_', '').toLowerCase(), severity: 'warning'};
  if (!status.is_ready) return {state: 'not ready', severity: 'warning'};
  const needsAttention = isSlow || status.warnings.length > 0 || getLagSeverity(parseSeconds(status.lag_p99));
  return {state: 'serving', severity: needsAttention ? 'warning' : 'good'};
}

/** @type {(status: NodeStatus) => boolean} */
export const isDiskStalled = ({warnings}) => warnings.some((warning) => warning.startsWith('A disk sync is stalled'));

/** @type {(nodes: ClusterNode[]) => number} */
export const countServingNodes = (nodes) => nodes.filter(({state}) => state === 'serving').length;

/**
 * Merges the reports from the sides of a partition. Liveness comes from a side that reaches the system group's leader,
 * because the records of the other sides are outdated.
 * @param {ClusterStatus[]} reports The first is from the node that served the page.
 * @returns {Cluster}
 */
export function buildCluster(reports) {
  const authority = reports.find((report) => report.system) ?? reports[0];
  const answers = new Map(reports.flatMap((report) => report.nodes).filter((status) => !status.error).map((status) => [status.node.id, status]));
  const isLivenessKnown = authority.system !== undefined, slowWriteSeconds = getSlowWriteSeconds([...answers.values()]);
  const nodes = authority.nodes.map((listed) => {
    const record = listed.node, status = {...answers.get(record.id) ?? listed, node: record};
    const measurements = measureNodes([status], isLivenessKnown);
    const isSlow = record.is_live && (isDegradedBySpeed(status) || measurements.writeLatencySeconds > slowWriteSeconds);
    return {record, status, ...classifyNode(record, status, isSlow), isDown: status.error !== '' || !record.is_live, isSlow, measurements};
  });
  const regions = [...new Set(nodes.map(({record}) => record.region))].sort().map((name) => {
    const members = nodes.filter(({record}) => record.region === name);
    return {name, nodes: members, measurements: measureNodes(members.map(({status}) => status), isLivenessKnown)};
  });
  const home = nodes.find(({record}) => record.id === reports[0].node_id);
  if (!home) throw new Error(`node ${reports[0].node_id} is no longer a member of the cluster`);
  return {
    id: authority.cluster_id, home: home.record, system: authority.system, nodes, regions,
    measurements: measureNodes(nodes.map(({status}) => status), isLivenessKnown),
    unreachableIds: reports[0].nodes.filter((status) => status.error).map((status) => status.node.id),
    hasFaultInjection: home.status.has_fault_injection,
  };
}

/**
 * Returns the node through which to send a request from a region: the page's own, or else one that has answered.
 * @type {(cluster: Cluster, region: Region) => number}
 */
export function chooseGateway(cluster, region) {
  if (region.name === cluster.home.region) return cluster.home.id;
  return (region.nodes.find(({status}) => !status.error) ?? region.nodes[0]).record.id;
}
