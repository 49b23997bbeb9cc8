// Calls the HTTP API of the node that served the page. 64-bit numbers are strings, durations look like "1.5s",
// and keys are base64.

import {replaceTimestamps} from './format.js';

/**
 * @typedef {{id: number, region: string, zone: string, address: string, membership: string, is_live: boolean, is_read_only: boolean}} NodeRecord
 * @typedef {{range_id: string, start: string, end: string}} KeyRange
 * @typedef {{
 *   node_id: number, region: string, error: string, range?: KeyRange, is_serving: boolean, applied_index: string,
 *   announced_index: string, closed_timestamp: string, lag?: string, cause: string, explanation: string,
 * }} ReplicaStatus
 * @typedef {{
 *   follower_reads_per_second: number, leaseholder_reads_per_second: number, follower_refusals_per_second: number,
 *   writes_per_second: number, read_latency_p99?: string, write_latency_p99?: string,
 * }} Traffic
 * @typedef {{
 *   node: NodeRecord, error: string, version: string, uptime?: string, is_ready: boolean, warnings: string[],
 *   replica_count: string, lease_count: string, lag_p99?: string, lagging_replicas: ReplicaStatus[], lagging_replica_count: string,
 *   disk_available_bytes: string, traffic?: Traffic, has_fault_injection: boolean,
 *   peer_count: number, live_peer_count: number, unserved_replica_count: string, degradation?: {cause: string},
 * }} NodeStatus
 * @typedef {{last_timestamp: string, age?: string, max_hold?: string}} BackupStatus
 * @typedef {{key: string, range?: KeyRange, client: string, reads_per_second: number, writes_per_second: number}} TopEntry
 * @typedef {{active_version: number, target_version: number, blocking_node_ids: number[]}} UpgradeStatus
 * @typedef {{
 *   leader: number, range_count: string, under_replicated_range_count: string, unavailable_range_count: string, warnings: string[],
 *   upgrade?: UpgradeStatus, backup?: BackupStatus,
 * }} SystemStatus
 * @typedef {{cluster_id: string, node_id: number, nodes: NodeStatus[], system?: SystemStatus}} ClusterStatus
 * @typedef {{range: KeyRange, replicas: ReplicaStatus[]}} Diagnosis
 * @typedef {{node_id: number, region: string, role: string, is_first_attempt: boolean}} ServedBy
 * @typedef {{read_timestamp: string, items: {value: string, timestamp: string}[], served_by: ServedBy[]}} ReadResult
 * @typedef {{range_id: number, start: string, replicas: number[]}} RangeLocation
 * @typedef {{blocked_nodes?: number[], drop_connections?: boolean}} Faults
 */

const requestTimeoutMs = 12_000;
/** How long the page shows the error of a user's action. */
export const errorLifetimeMs = 30_000;

/** A refusal by a node, or the lack of an answer. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, closed_timestamp?: string}} body */
  constructor(body) {
    super(`${body.code}: ${replaceTimestamps(body.message)}`);
    this.code = body.code;
    this.closedTimestamp = body.closed_timestamp;
  }
}

/**
 * @template T
 * @param {string} endpoint
 * @param {{nodeId?: number, query?: Record<string, string>, body?: object}} options nodeId relays the request to that node.
 * @returns {Promise<T>}
 */
async function callApi(endpoint, {nodeId, query, body}) {
  // A relative URL would inherit a token in the page's URL, which fetch refuses.
  const url = `${location.origin}/v1/${nodeId ? `nodes/${nodeId}/` : ''}${endpoint}?${new URLSearchParams(query)}`;
  let response, reply;
  try {
    response = await fetch(url, {
      method: body ? 'POST' : 'GET', body: JSON.stringify(body), cache: 'no-store', signal: AbortSignal.timeout(requestTimeoutMs),
    });
    reply = await response.json();
  } catch (error) {
    const reason = response ? `HTTP status ${response.status}` : getErrorMessage(error);
    throw new ApiError({code: 'unavailable', message: `no valid answer from ${location.host} (${reason})`});
  }
  if (!response.ok) throw new ApiError(reply.error ?? {code: 'unavailable', message: `HTTP status ${response.status}`});
  return reply;
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @type {(nodeId: number) => Promise<ClusterStatus>} */
export const fetchStatus = (nodeId) => callApi('status', {nodeId});

/** @type {(nodeId: number, key: string) => Promise<Diagnosis>} */
export const fetchDiagnosis = (nodeId, key) => callApi('status/key', {nodeId, query: {key, encoding: 'base64'}});

/** @type {(nodeId: number, key: string, options: Record<string, string>) => Promise<ReadResult>} */
export const readKey = (nodeId, key, options) => callApi('get', {nodeId, query: {...options, key, encoding: 'base64'}});

/** @type {(cursor: string, limit: number) => Promise<{ranges: RangeLocation[], cursor?: string}>} */
export const fetchRanges = (cursor, limit) => callApi('ranges', {query: {cursor, limit: String(limit), encoding: 'base64'}});

/** @type {(by: string, limit: number) => Promise<{entries: TopEntry[], missing_node_ids: number[]}>} */
export const fetchTop = (by, limit) => callApi('admin/top', {query: {by, limit: String(limit)}});

/** @type {(nodeId: number) => Promise<Faults>} */
export const fetchFaults = (nodeId) => callApi('faults', {nodeId});

/** @type {(nodeId: number, faults: Faults) => Promise<Faults>} */
export const replaceFaults = (nodeId, faults) => callApi('faults', {nodeId, body: faults});

/**
 * Returns the replies of those nodes that answer. It fails with the first node's error if none does.
 * @template T
 * @param {number[]} nodeIds Zero is the node that served the page.
 * @param {(nodeId: number) => Promise<T>} fetchReply
 */
export async function fetchFromEach(nodeIds, fetchReply) {
  const requests = nodeIds.map((nodeId) => fetchReply(nodeId));
  const replies = (await Promise.allSettled(requests)).flatMap((outcome) => (outcome.status === 'fulfilled' ? [outcome.value] : []));
  return replies.length > 0 ? replies : [await requests[0]];
}
