// Lists the ranges that need attention.

import {fetchRanges, getErrorMessage} from './api.js';
import {isDiskStalled} from './cluster.js';
import {createCauseBadge, formatLag} from './diagnosis.js';
import {createElement, getElement, handleClicks, updateContent} from './dom.js';
import {formatClock, formatCount, formatKey, parseSeconds} from './format.js';
import {createBadge, createNote, createNotice, createRangeLink, createTable} from './widgets.js';

/** @import {RangeLocation, ReplicaStatus} from './api.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Column} from './widgets.js' */

/** @typedef {{range: RangeLocation, liveCount: number}} UnhealthyRange */

const maxRowCount = 10;
const replicationFactor = 3;
/** One click reads at most maxPageCount pages of the directory. */
const pageRangeCount = 5000, maxPageCount = 10;

/** @type {Column<ReplicaStatus>[]} */
const laggingColumns = [
  {title: 'Range', getCell: ({range, node_id}) => range && createRangeLink(range.range_id, range.start, node_id)},
  {title: 'Replica', getCell: (replica) => `node ${replica.node_id}, ${replica.region}`},
  {title: 'Lag', style: 'number', getCell: formatLag},
  {title: 'Cause', getCell: createCauseBadge},
];

/** @param {Cluster} cluster */
export function renderLaggingRanges({nodes}) {
  const replicas = nodes.flatMap(({status}) => status.lagging_replicas).sort((a, b) => parseSeconds(b.lag) - parseSeconds(a.lag));
  const silentCount = nodes.filter(({status}) => status.error).length;
  const laggingCount = nodes.reduce((sum, {status}) => sum + Math.max(Number(status.lagging_replica_count), status.lagging_replicas.length), 0);
  const shown = replicas.slice(0, maxRowCount);
  updateContent('lagging',
    shown.length > 0 ? createTable(laggingColumns, shown) : laggingCount === 0 && createNote('No node reports a lagging range.'),
    laggingCount > shown.length && createNote(`${formatCount(laggingCount)} replicas lag. The table has the worst ${shown.length}.`),
    silentCount > 0 && createNote(`${silentCount} of ${nodes.length} nodes did not answer, so their replicas are not included.`));
}

/** @type {Column<UnhealthyRange>[]} */
const unhealthyColumns = [
  {title: 'Range', getCell: ({range}) => createRangeLink(range.range_id, range.start)},
  {title: 'Start key', getCell: ({range}) => createElement('code', {}, formatKey(range.start))},
  {title: 'Nodes', getCell: ({range}) => range.replicas.join(', ')},
  {title: 'Live', style: 'number', getCell: ({liveCount}) => String(liveCount)},
  {
    title: 'State',
    getCell: (found) => (isUnavailable(found) ? createBadge('bad', 'unavailable') : createBadge('warning', 'under-replicated')),
  },
];

/** @param {UnhealthyRange} found */
const isUnavailable = ({range, liveCount}) => 2 * liveCount <= range.replicas.length;

/**
 * Without the system group's leader the liveness records are outdated, so a node counts as live if it answers.
 * A node whose disk is stalled adds nothing to a majority.
 * @param {Cluster} cluster
 */
const listLiveIds = ({nodes, system}) =>
  nodes.filter(({record, status}) => (system ? record.is_live : !status.error) && !isDiskStalled(status)).map(({record}) => record.id);

/**
 * Returns a text that changes with the states that a search finds.
 * @param {Cluster} cluster
 */
const getHealthSignature = (cluster) =>
  JSON.stringify([listLiveIds(cluster), cluster.system?.under_replicated_range_count, cluster.system?.unavailable_range_count]);

/** Searches the range directory, on request only: the status has just the numbers of unhealthy ranges. */
export class RangeSearch {
  /** @type {Cluster | undefined} */
  #cluster;
  #hasResult = false;
  /** @type {string | undefined} The health signature at the start of the search whose result is shown, until that is outdated. */
  #resultSignature;

  constructor() {
    getElement('search-ranges').addEventListener('click', () => this.#searchRanges(''));
    handleClicks('data-range-cursor', (cursor) => this.#searchRanges(cursor));
  }

  /** @param {Cluster} cluster */
  setCluster(cluster) {
    this.#cluster = cluster;
    const unhealthyCount = Number(cluster.system?.under_replicated_range_count) + Number(cluster.system?.unavailable_range_count);
    getElement('search-ranges').hidden = unhealthyCount === 0;
    if (unhealthyCount === 0) {
      this.#hasResult = false;
      updateContent('unhealthy', createNote('Every range has all its replicas on live nodes.'));
    } else if (!this.#hasResult) {
      updateContent('unhealthy', ...(cluster.system?.warnings ?? ['It is unknown whether ranges lack a live replica.']).map((warning) => createNote(warning)),
        createNote('List searches the directory for ranges that lack a live replica.'));
    } else if (this.#resultSignature && this.#resultSignature !== getHealthSignature(cluster)) {
      this.#resultSignature = undefined;
      getElement('unhealthy').prepend(createNotice('warning', 'This list is outdated, because the cluster has changed. Press List again.'));
    }
  }

  /** @param {string} cursor */
  async #searchRanges(cursor) {
    if (!this.#cluster) return;
    this.#hasResult = true;
    this.#resultSignature = undefined;
    const signature = getHealthSignature(this.#cluster);
    updateContent('unhealthy', createNote('Searching…'));
    try {
      const {found, nextCursor, searchedCount} = await findUnhealthyRanges(this.#cluster, cursor);
      const hasOtherCause = !cursor && !nextCursor && !found.some(isUnavailable) && Number(this.#cluster.system?.unavailable_range_count) > 0;
      updateContent('unhealthy',
        hasOtherCause && createNotice('warning', 'The unavailable ranges have a majority on live nodes, so this search cannot name them. See the warnings of the nodes.'),
        found.length > 0 && createTable(unhealthyColumns, found),
        createNote(`Found ${found.length} among ${formatCount(searchedCount)} ranges, at ${formatClock(Date.now())}. `,
          nextCursor ? createElement('button', {'class': 'link', 'data-range-cursor': nextCursor}, 'Continue') : 'There are no more.'));
    } catch (error) {
      updateContent('unhealthy', createNotice('bad', getErrorMessage(error)));
    }
    this.#resultSignature = signature;
  }
}

/**
 * Finds the next ranges without a live majority or, if there are none of those, without all their replicas on live nodes.
 * @param {Cluster} cluster
 * @param {string} cursor
 */
async function findUnhealthyRanges(cluster, cursor) {
  if (!cluster.system || Number(cluster.system.unavailable_range_count) > 0) {
    const result = await searchDirectory(cluster, cursor, true);
    if (result.found.length > 0 || result.nextCursor) return result;
  }
  return searchDirectory(cluster, cursor, false);
}

/**
 * @param {Cluster} cluster
 * @param {string} cursor
 * @param {boolean} hasUnavailable Whether to list only the ranges without a live majority.
 */
async function searchDirectory(cluster, cursor, hasUnavailable) {
  const liveIds = new Set(listLiveIds(cluster));
  const expectedCount = Math.min(replicationFactor, cluster.nodes.length);
  /** @type {UnhealthyRange[]} */
  const found = [];
  let searchedCount = 0;
  do {
    const page = await fetchRanges(cursor, pageRangeCount);
    for (const range of page.ranges) {
      // A cursor is a start key in unpadded base64url.
      if (found.length === maxRowCount) return {found, searchedCount, nextCursor: range.start.replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '')};
      const candidate = {range, liveCount: range.replicas.filter((id) => liveIds.has(id)).length};
      if (hasUnavailable ? isUnavailable(candidate) : candidate.liveCount < expectedCount) found.push(candidate);
      searchedCount++;
    }
    cursor = page.cursor ?? '';
  } while (cursor && searchedCount < pageRangeCount * maxPageCount);
  return {found, searchedCount, nextCursor: cursor};
}
