// Lists the busiest ranges, keys and clients.

import {ApiError, fetchTop, getErrorMessage} from './api.js';
import {createElement, updateContent} from './dom.js';
import {formatKey, formatRate} from './format.js';
import {createNote, createRangeLink, createTable} from './widgets.js';

/** @import {TopEntry} from './api.js' */
/** @import {Column} from './widgets.js' */

const rowCount = 5;
/** Each list asks every node, so they are refreshed less often than the status. */
const pollsPerRefresh = 5;

/** @type {Column<TopEntry>[]} The title, in lower case, is the dimension in the API. */
const subjectColumns = [
  {title: 'Range', getCell: ({range}) => range && createRangeLink(range.range_id, range.start)},
  {title: 'Key', getCell: ({key}) => createElement('code', {}, formatKey(key))},
  {title: 'Client', getCell: ({client}) => client},
];

/** @type {Column<TopEntry>[]} */
const rateColumns = [
  {title: 'Reads/s', style: 'number', getCell: (entry) => formatRate(entry.reads_per_second)},
  {title: 'Writes/s', style: 'number', getCell: (entry) => formatRate(entry.writes_per_second)},
];

export class BusiestPanel {
  /** Infinite during a refresh, and after a denial. */
  #pollsUntilRefresh = 0;

  async handlePoll() {
    if (--this.#pollsUntilRefresh > 0) return;
    this.#pollsUntilRefresh = Infinity;
    try {
      const lists = [];
      for (const column of subjectColumns) lists.push(await createList(column));
      updateContent('busiest', ...lists);
    } catch (error) {
      const isDenied = error instanceof ApiError && error.code === 'permission_denied';
      updateContent('busiest', createNote(isDenied ? 'This needs the admin role.' : getErrorMessage(error)));
      if (isDenied) return;
    }
    this.#pollsUntilRefresh = pollsPerRefresh;
  }
}

/** @param {Column<TopEntry>} column */
async function createList(column) {
  const dimension = column.title.toLowerCase(), {entries, missing_node_ids: missingIds} = await fetchTop(dimension, rowCount);
  return createElement('div', {},
    entries.length > 0 && createTable([column, ...rateColumns], entries),
    missingIds.length > 0 ? createNote(`The load of ${missingIds.length} nodes that did not answer is not included.`) :
      entries.length === 0 && createNote(`No ${dimension} is busy.`));
}
