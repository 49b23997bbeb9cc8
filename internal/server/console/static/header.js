// Says which cluster the page shows, how old its data is, and what is wrong.

import {getElement, updateContent} from './dom.js';
import {formatClock} from './format.js';
import {createClusterNotices} from './notices.js';
import {createNotice} from './widgets.js';

/** @import {Cluster} from './cluster.js' */
/** @import {FaultControl} from './faults.js' */

/**
 * @typedef {object} PollState
 * @property {Cluster} [cluster] The result of the last successful poll.
 * @property {number} updatedAtMs When that poll ended.
 * @property {string} errorMessage Why the last poll failed, or empty.
 * @property {number} intervalMs The time between two polls.
 */

/** How much longer than its interval a poll may take before the data is stale. A node waits 2 s for a silent one. */
const maxDelayMs = 4000;

/** @type {(state: PollState, faults: FaultControl) => void} */
export function renderHeader({cluster, updatedAtMs, errorMessage, intervalMs}, faults) {
  const ageMs = Date.now() - updatedAtMs;
  const isStale = errorMessage !== '' || cluster !== undefined && ageMs > intervalMs + maxDelayMs;
  document.body.classList.toggle('is-stale', isStale);
  if (cluster) {
    updateContent('identity', `Cluster ${cluster.id}, seen from node ${cluster.home.id} in ${cluster.home.region}`);
    updateContent('freshness', isStale ? `Stale for ${Math.round(ageMs / 1000)} s` : `Updated ${formatClock(updatedAtMs)}`);
    getElement('freshness').className = isStale ? 'badge bad' : 'badge good';
  }
  updateContent('notices',
    isStale && createNotice('bad', cluster ? `The data below is from ${formatClock(updatedAtMs)}. ` : 'There is no status yet. ',
      errorMessage ? `The last poll failed with ${errorMessage}` : 'The node has not answered yet.'),
    ...(cluster ? createClusterNotices(cluster) : []),
    faults.errorMessage !== '' && createNotice('bad', faults.errorMessage),
    ...[...faults.cutOffRegions].map(([name, nodeId]) => createNotice('warning', faults.hasOnlyFailedLinks(name) ?
      `Fault injection blocks some links of node ${nodeId} in ${name}.` :
      `Nodes in ${name} are cut off by fault injection. They still answer clients, but only for timestamps that they had closed. ` +
      'This page shows every side of the partition.')));
}
