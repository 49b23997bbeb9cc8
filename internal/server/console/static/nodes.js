// Renders the table of nodes.

import {getField, updateContent} from './dom.js';
import {formatBytes, formatCount, formatDuration, formatRate, missingText, parseSeconds} from './format.js';
import {createBadge, createNote, createTable} from './widgets.js';

/** @import {Cluster, ClusterNode} from './cluster.js' */
/** @import {Column} from './widgets.js' */

const maxRowCount = 30;
const severityOrder = ['bad', 'warning', 'good'];

/** @type {Column<ClusterNode>[]} */
const columns = [
  {title: 'Node', getCell: ({record}) => String(record.id)},
  {title: 'Region', getCell: ({record}) => record.region},
  {title: 'Address', getCell: ({record}) => record.address},
  {title: 'State', getCell: ({severity, state}) => createBadge(severity, state)},
  {title: 'Replicas', style: 'number', getCell: ({measurements}) => formatCount(measurements.replicaCount)},
  {title: 'Leases', style: 'number', getCell: ({measurements}) => formatCount(measurements.leaseCount)},
  {title: 'Lag p99', style: 'number', getCell: ({measurements}) => formatDuration(measurements.lagSeconds)},
  {title: 'Reads/s', style: 'number', getCell: ({measurements}) => formatRate(measurements.readRate)},
  {title: 'Writes/s', style: 'number', getCell: ({measurements}) => formatRate(measurements.writeRate)},
  {title: 'Disk free', style: 'number', getCell: ({status}) => formatBytes(status.error ? NaN : Number(status.disk_available_bytes))},
  {title: 'Uptime', style: 'number', getCell: ({status}) => formatDuration(parseSeconds(status.uptime))},
  {title: 'Version', getCell: ({status}) => status.version || missingText},
  {title: 'Warnings', style: 'prose', getCell: ({status}) => status.error || status.warnings.join(' ')},
];

/** @type {(node: ClusterNode, filter: string) => boolean} */
function matchesFilter({record, state}, filter) {
  if (/^\d+$/.test(filter)) return record.id === Number(filter);
  return [record.region, record.address, state].some((text) => text.toLowerCase().includes(filter));
}

/** @param {Cluster} cluster */
export function renderNodes(cluster) {
  const filter = getField('node-filter').value.trim().toLowerCase();
  const nodes = cluster.nodes.filter((node) => matchesFilter(node, filter))
    .sort((a, b) => severityOrder.indexOf(a.severity) - severityOrder.indexOf(b.severity));
  updateContent('nodes',
    nodes.length > 0 ? createTable(columns, nodes.slice(0, maxRowCount)) : createNote('No node matches the filter.'),
    nodes.length > maxRowCount && createNote(`${nodes.length - maxRowCount} more nodes are not listed. Filter, or click a node in its region.`));
}
