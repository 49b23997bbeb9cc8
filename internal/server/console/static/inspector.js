// The form that reads a key, and the result of the read.

import {ApiError, errorLifetimeMs, getErrorMessage, readKey} from './api.js';
import {chooseGateway} from './cluster.js';
import {createElement, getElement, getField, handleClicks, updateContent} from './dom.js';
import {decodeText, formatCount, formatDateTime, formatDuration, formatTimestamp, parseKey} from './format.js';
import {createBadge, createFacts, createNote, createNotice} from './widgets.js';

/** @import {ReadResult} from './api.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {DiagnosisPanel} from './diagnosis.js' */

const maxValueLength = 16_384;

export class KeyInspector {
  /** @type {Cluster | undefined} */
  #cluster;
  #diagnosis;
  /** Counts the user's requests, so that a slow reply does not replace a newer one. */
  #requestCount = 0;

  /** @param {DiagnosisPanel} diagnosis */
  constructor(diagnosis) {
    this.#diagnosis = diagnosis;
    getElement('key-form').addEventListener('submit', (event) => {
      event.preventDefault();
      this.#inspectKey();
    });
    getElement('time-mode').addEventListener('change', resetTimeField);
    handleClicks('data-diagnose', (key) => this.#diagnoseRange(key));
  }

  /** @param {Cluster} cluster */
  setCluster(cluster) {
    const isFirst = !this.#cluster;
    this.#cluster = cluster;
    updateContent('origin', ...cluster.regions.map(({name}) => createElement('option', {value: name}, name)));
    if (isFirst) getField('origin').value = cluster.home.region;
  }

  async #inspectKey() {
    const requestNumber = ++this.#requestCount;
    const text = getField('key').value, key = getField('encoding').value === 'text' ? parseKey(text) : text;
    const region = this.#cluster?.regions.find(({name}) => name === getField('origin').value);
    const gatewayId = this.#cluster && region ? chooseGateway(this.#cluster, region) : 0;
    const mode = getField('time-mode').value;
    const options = {route: getField('route').value, ...(mode && {[mode]: getField('time').value.trim()})};
    this.#diagnosis.setKey(key || undefined);
    updateContent('read-result', createNote('Reading…'));
    const startMs = performance.now();
    const showResult = (/** @type {Element[]} */ ...content) => requestNumber === this.#requestCount && updateContent('read-result', ...content);
    try {
      const result = await readKey(gatewayId, key, options);
      showResult(...createReadResult(result, gatewayId, (performance.now() - startMs) / 1000));
    } catch (error) {
      showResult(createReadError(error));
      setTimeout(showResult, errorLifetimeMs);
    }
  }

  /** @param {string} startKey In base64. */
  #diagnoseRange(startKey) {
    this.#requestCount++;
    // A text field drops line breaks.
    const text = decodeText(startKey), isText = text !== undefined && !/[\n\r]/.test(text);
    getField('key').value = isText ? text : startKey;
    getField('encoding').value = isText ? 'text' : 'base64';
    updateContent('read-result');
    this.#diagnosis.setKey(startKey);
    getElement('key-panel').scrollIntoView({block: 'center'});
  }
}

function resetTimeField() {
  const mode = getField('time-mode').value, field = getField('time');
  updateContent('time-label', mode === 'timestamp' ? 'RFC 3339 or Unix nanoseconds' : 'Duration');
  field.disabled = !mode;
  field.value = {staleness: '3s', max_staleness: '10s', timestamp: new Date(Date.now() - 3000).toISOString()}[mode] ?? '';
}

/** @param {unknown} error */
function createReadError(error) {
  const closed = error instanceof ApiError ? error.closedTimestamp : undefined;
  return createNotice('bad', getErrorMessage(error),
    closed !== undefined && closed !== '0' && createElement('div', {}, 'The replica can serve reads up to ', createTimestamp(closed)));
}

/** @param {string} nanoseconds */
const createTimestamp = (nanoseconds) => createElement('span', {class: 'timestamp'},
  formatDateTime(nanoseconds), ' ', createElement('code', {title: nanoseconds}, formatTimestamp(nanoseconds)));

/** @type {(result: ReadResult, gatewayId: number, seconds: number) => Element[]} */
function createReadResult({read_timestamp, items: [item], served_by: [replica]}, gatewayId, seconds) {
  const facts = createFacts({
    'Answered by': createElement('span', {}, `node ${replica.node_id} in ${replica.region} `, createBadge('good', replica.role),
      !replica.is_first_attempt && createBadge('warning', 'after a retry')),
    'Sent through': gatewayId ? `node ${gatewayId}` : 'this node',
    'Time in this browser': formatDuration(seconds),
    'Read at': createTimestamp(read_timestamp),
    ...(item && {'Written at': createTimestamp(item.timestamp)}),
  });
  return [facts, ...(item ? createValue(item.value) : [createNote('The key does not exist at that time.')])];
}

/** @param {string} base64 */
function createValue(base64) {
  if (!base64) return [createNote('The value is empty.')];
  const text = decodeText(base64), shown = text ?? base64;
  return [
    createElement('pre', {}, shown.slice(0, maxValueLength)),
    ...(text === undefined ? [createNote('The value is not printable text, and is shown in base64.')] : []),
    ...(shown.length > maxValueLength ? [createNote(`Showing ${formatCount(maxValueLength)} of ${formatCount(shown.length)} characters.`)] : []),
  ];
}
