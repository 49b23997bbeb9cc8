// Answers "why is this follower behind?" for each replica of a key.

import {fetchDiagnosis, fetchFromEach, getErrorMessage} from './api.js';
import {createElement, updateContent} from './dom.js';
import {formatClock, formatDuration, formatKey, missingText, parseSeconds} from './format.js';
import {createBadge, createNote, createNotice, createTable} from './widgets.js';

/** @import {Diagnosis, ReplicaStatus} from './api.js' */
/** @import {Column} from './widgets.js' */

/** @param {ReplicaStatus} replica */
export function createCauseBadge({error, cause}) {
  if (error) return createBadge('bad', 'no answer');
  return cause === 'none' ? createBadge('good', 'up to date') : createBadge('warning', cause.replaceAll('_', ' '));
}

/** @param {ReplicaStatus} replica */
export const formatLag = ({lag, closed_timestamp}) => formatDuration(closed_timestamp === '0' ? NaN : parseSeconds(lag));

/**
 * A leaseholder that is cut off does not learn of its successor.
 * @param {ReplicaStatus} replica
 */
function formatRole({is_serving, cause}) {
  if (!is_serving) return 'follower';
  return cause === 'no_lease' ? 'expired leaseholder' : 'leaseholder';
}

/** @type {(getText: (replica: ReplicaStatus) => string) => (replica: ReplicaStatus) => string} */
const requireAnswer = (getText) => (replica) => (replica.error ? missingText : getText(replica));

/** @type {Column<ReplicaStatus>[]} */
const columns = [
  {title: 'Replica', getCell: (replica) => `node ${replica.node_id}`},
  {title: 'Region', getCell: (replica) => replica.region},
  {title: 'Role', getCell: requireAnswer(formatRole)},
  {title: 'Applied index', style: 'number', getCell: requireAnswer((replica) => replica.applied_index)},
  {title: 'Announced index', style: 'number', getCell: requireAnswer((replica) => replica.announced_index)},
  {title: 'Lag', style: 'number', getCell: formatLag},
  {title: 'Cause', getCell: createCauseBadge},
  {title: 'Why', style: 'prose', getCell: (replica) => replica.error || replica.explanation},
];

/**
 * Takes each replica's status from a side of the partition that reached it.
 * @param {Diagnosis[]} reports
 */
function createDiagnosis(reports) {
  const {range, replicas} = reports[0], answers = reports.flatMap((report) => report.replicas).filter((replica) => !replica.error);
  const merged = replicas.map((listed) => answers.find((replica) => replica.node_id === listed.node_id) ?? listed);
  const createBound = (/** @type {string} */ key, /** @type {string} */ emptyText) => (key ? createElement('code', {}, formatKey(key)) : emptyText);
  return [
    createNote(`Range ${range.range_id}, from `, createBound(range.start, 'the first key'), ' to ', createBound(range.end, 'the last key'),
      `, at ${formatClock(Date.now())}`),
    createTable(columns, merged.sort((a, b) => a.node_id - b.node_id)),
  ];
}

export class DiagnosisPanel {
  /** @type {{key: string, isLoading: boolean, content: Element[]} | undefined} */
  #subject;
  #listObservers;

  /** @param {() => number[]} listObservers Returns the nodes to ask. */
  constructor(listObservers) {
    this.#listObservers = listObservers;
  }

  /** @param {string | undefined} key In base64. Undefined empties the panel. */
  setKey(key) {
    this.#subject = key === undefined ? undefined : {key, isLoading: false, content: []};
    updateContent('diagnosis', this.#subject && createNote('Asking the replicas…'));
    this.refreshDiagnosis();
  }

  async refreshDiagnosis() {
    const subject = this.#subject;
    if (!subject || subject.isLoading) return;
    subject.isLoading = true;
    let notice;
    try {
      subject.content = createDiagnosis(await fetchFromEach(this.#listObservers(), (nodeId) => fetchDiagnosis(nodeId, subject.key)));
    } catch (error) {
      notice = createNotice('bad', `The diagnosis failed. ${getErrorMessage(error)}`);
    }
    subject.isLoading = false;
    if (subject === this.#subject) updateContent('diagnosis', ...subject.content.map((element) => element.cloneNode(true)), notice);
  }
}
