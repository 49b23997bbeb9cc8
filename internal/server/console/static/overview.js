// Renders the cluster's totals, and a card for each region.

import {countServingNodes, getLagSeverity} from './cluster.js';
import {createElement, updateContent} from './dom.js';
import {formatCount, formatDateTime, formatDuration, formatPercent, formatRate, parseSeconds} from './format.js';
import {createBadge, createFacts, createSwatch} from './widgets.js';

/** @import {BackupStatus, UpgradeStatus} from './api.js' */
/** @import {Cluster, Region} from './cluster.js' */
/** @import {Severity} from './dom.js' */
/** @import {FaultControl} from './faults.js' */

const expectedHitFraction = 0.99;
/** A region with more nodes shows them smaller. */
const maxLargeNodeCount = 24;

/** @type {(title: string, value: string, detail: string, severity: Severity) => Element} */
function createTile(title, value, detail, severity) {
  return createElement('div', {class: `card ${severity}`},
    createElement('span', {class: 'muted'}, title), createElement('strong', {class: 'toned'}, value), createElement('small', {}, detail));
}

/** @param {BackupStatus} backup */
function createBackupTile({last_timestamp, age, max_hold}) {
  if (!age) return createTile('Last backup', 'none', 'run "tidemark backup"', '');
  return createTile('Last backup', `${formatDuration(parseSeconds(age))} ago`, formatDateTime(last_timestamp),
    parseSeconds(age) > parseSeconds(max_hold) ? 'warning' : '');
}

/** @param {UpgradeStatus} upgrade */
function createUpgradeTile({active_version: active, target_version: target, blocking_node_ids: blockingIds}) {
  if (active === target) return createTile('Cluster version', String(active), 'no upgrade in progress', '');
  return createTile('Upgrade', `${active} to ${target}`,
    blockingIds.length > 0 ? `nodes left to upgrade: ${blockingIds.length}` : 'run "tidemark upgrade finalize"', 'warning');
}

/** @param {Cluster} cluster */
export function renderSummary({nodes, regions, system, measurements}) {
  const servingCount = countServingNodes(nodes);
  const underReplicatedCount = Number(system?.under_replicated_range_count), unavailableCount = Number(system?.unavailable_range_count);
  const rangeDetail = system ? `of ${formatCount(Number(system.range_count))} ranges` : 'unknown without the system group';
  updateContent('summary',
    createTile('Nodes serving', `${servingCount} of ${nodes.length}`, `in ${regions.length} region${regions.length === 1 ? '' : 's'}`,
      servingCount < nodes.length ? 'warning' : ''),
    createTile('Under-replicated', formatCount(underReplicatedCount), rangeDetail, underReplicatedCount > 0 ? 'warning' : ''),
    createTile('Unavailable', formatCount(unavailableCount), rangeDetail, unavailableCount > 0 ? 'bad' : ''),
    createTile('Closed timestamp lag', formatDuration(measurements.lagSeconds), 'p99 on the worst node', getLagSeverity(measurements.lagSeconds)),
    createTile('Follower hit fraction', formatPercent(measurements.hitFraction), 'of reads sent to followers',
      measurements.hitFraction < expectedHitFraction ? 'warning' : ''),
    createTile('Reads per second', formatRate(measurements.readRate), `and ${formatRate(measurements.writeRate)} writes`, ''),
    system?.upgrade && createUpgradeTile(system.upgrade),
    system?.backup && createBackupTile(system.backup));
}

/** @type {(cluster: Cluster, faults: FaultControl) => void} */
export function renderRegions(cluster, faults) {
  const canCutOff = cluster.hasFaultInjection && cluster.regions.length > 1;
  updateContent('regions', ...cluster.regions.map((region, index) => createElement('div', {class: 'card'},
    createElement('h2', {}, createSwatch(index), region.name,
      createElement('small', {}, `${countServingNodes(region.nodes)} of ${region.nodes.length} serving`),
      region.nodes[0].record.is_read_only && createBadge('', 'read-only'),
      faults.cutOffRegions.has(region.name) && (faults.hasOnlyFailedLinks(region.name) ? createBadge('warning', 'blocked links') : createBadge('bad', 'cut off')),
      canCutOff && createFaultButton(region, faults)),
    createNodeGrid(region),
    createFacts({
      'Replicas': formatCount(region.measurements.replicaCount),
      'Leases': formatCount(region.measurements.leaseCount),
      'Lag p99': formatDuration(region.measurements.lagSeconds),
      'Follower hits': formatPercent(region.measurements.hitFraction),
    }))));
}

/** @type {(region: Region, faults: FaultControl) => Element} */
function createFaultButton({name}, faults) {
  const isCutOff = faults.cutOffRegions.has(name);
  return createElement('button', {
    [isCutOff ? 'data-heal' : 'data-cut-off']: name,
    'data-focus-key': `fault ${name}`,
    'class': isCutOff ? 'primary' : 'bad toned',
    'disabled': faults.isDenied,
    // A disabled button would lose the focus.
    'aria-disabled': faults.isBusy,
    'title': faults.isDenied && 'Fault injection needs the admin role',
  }, isCutOff ? 'Heal' : 'Cut off');
}

/** @param {Region} region */
function createNodeGrid({nodes}) {
  return createElement('div', {class: nodes.length > maxLargeNodeCount ? 'node-grid dense' : 'node-grid'},
    ...nodes.map(({record, status, state, severity}) => createElement('button', {
      'class': `node ${severity}`, 'data-node': record.id, 'data-focus-key': `node ${record.id}`,
      'title': [`Node ${record.id}: ${state}`, ...status.warnings].join('\n'),
    }, String(record.id))));
}
