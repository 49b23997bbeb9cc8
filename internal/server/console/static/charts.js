// Keeps the recent measurements of each region, and draws them over time.

import {createElement, createSvgElement, getElement, updateContent} from './dom.js';
import {formatClock, formatDuration, formatPercent, formatRate} from './format.js';
import {createSwatch, getSeriesClass} from './widgets.js';

/** @import {Cluster, Measurements} from './cluster.js' */

/**
 * @typedef {{timeMs: number, regions: Map<string, Measurements>}} Sample
 * @typedef {{title: string, detail: string, field: keyof Measurements, format: (value: number) => string, minimumTop: number}} Chart
 */

/** @type {Chart[]} */
const charts = [
  {title: 'Closed timestamp lag', detail: 'p99, worst node', field: 'lagSeconds', format: formatDuration, minimumTop: 0.5},
  {title: 'Reads', detail: 'per second', field: 'readRate', format: formatRate, minimumTop: 10},
  {title: 'Writes', detail: 'per second', field: 'writeRate', format: formatRate, minimumTop: 10},
  {title: 'Follower hit fraction', detail: 'answered, not refused', field: 'hitFraction', format: formatPercent, minimumTop: 1},
  {title: 'Read latency', detail: 'in the store, p99, worst node', field: 'readLatencySeconds', format: formatDuration, minimumTop: 1e-5},
  {title: 'Write latency', detail: 'on the leaseholder, p99, worst node', field: 'writeLatencySeconds', format: formatDuration, minimumTop: 0.01},
];

const minSpanMs = 60_000, maxSpanMs = 300_000;
/** A line is interrupted between samples that are further apart. */
const maxGapMs = 12_000;
/** In the units of the SVG's viewBox. */
const plot = {width: 440, height: 124, left: 48, right: 436, top: 10, bottom: 104};

export class ChartPanel {
  /** @type {Sample[]} In time order, within maxSpanMs. */
  #samples = [];
  /** @type {number | undefined} The pointer's position on the time axis, from 0 to 1. */
  #pointerFraction;

  constructor() {
    const panel = getElement('charts');
    panel.addEventListener('pointermove', ({target, clientX}) => {
      const bounds = target instanceof Element ? target.closest('svg')?.getBoundingClientRect() : undefined;
      this.#movePointer(bounds && (((clientX - bounds.left) / bounds.width) * plot.width - plot.left) / (plot.right - plot.left));
    });
    panel.addEventListener('pointerleave', () => this.#movePointer(undefined));
  }

  /** @param {Cluster} cluster */
  addSample(cluster) {
    const timeMs = Date.now();
    this.#samples = this.#samples.filter((sample) => sample.timeMs >= timeMs - maxSpanMs && sample.timeMs < timeMs);
    this.#samples.push({timeMs, regions: new Map(cluster.regions.map(({name, measurements}) => [name, measurements]))});
    this.#renderCharts();
  }

  /** @param {number | undefined} fraction */
  #movePointer(fraction) {
    if (fraction === this.#pointerFraction) return;
    this.#pointerFraction = fraction;
    this.#renderCharts();
  }

  #renderCharts() {
    const samples = this.#samples, endMs = samples[samples.length - 1].timeMs;
    const startMs = Math.min(samples[0].timeMs, endMs - minSpanMs);
    const pointerMs = startMs + (this.#pointerFraction ?? 1) * (endMs - startMs);
    const selected = samples.reduce((a, b) => (Math.abs(a.timeMs - pointerMs) < Math.abs(b.timeMs - pointerMs) ? a : b));
    updateContent('charts', ...charts.map((chart) => createChart(chart, samples, startMs, selected)));
  }
}

/**
 * Returns the smallest of 1, 2, 3, 4, 6 and 8 times a power of ten that is at least value.
 * @param {number} value
 */
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/** @type {(chart: Chart, samples: Sample[], startMs: number, selected: Sample) => Element} */
function createChart({title, detail, field, format, minimumTop}, samples, startMs, selected) {
  const latest = samples[samples.length - 1], names = [...latest.regions.keys()];
  const getValue = (/** @type {Sample} */ sample, /** @type {string} */ name) => sample.regions.get(name)?.[field] ?? NaN;
  const values = names.flatMap((name) => samples.map((sample) => getValue(sample, name))).filter((value) => !Number.isNaN(value));
  const top = roundUpScale(Math.max(minimumTop, ...values));
  const getX = (/** @type {number} */ timeMs) => plot.left + ((timeMs - startMs) / (latest.timeMs - startMs)) * (plot.right - plot.left);
  const getY = (/** @type {number} */ value) => plot.bottom - (value / top) * (plot.bottom - plot.top);
  const buildPath = (/** @type {string} */ name) => samples.map((sample, index) => {
    const value = getValue(sample, name), previous = samples[index - 1];
    if (Number.isNaN(value)) return '';
    const point = `${getX(sample.timeMs).toFixed(1)} ${getY(value).toFixed(1)}`;
    const isContinued = previous && sample.timeMs - previous.timeMs <= maxGapMs && !Number.isNaN(getValue(previous, name));
    return isContinued ? `L${point}` : `M${point}h0`;
  }).join('');
  /** @type {(x: number, y: number, anchor: string, text: string) => Element} */
  const createLabel = (x, y, anchor, text) => createSvgElement('text', {x, y, 'text-anchor': anchor}, text);

  return createElement('div', {class: 'card chart'},
    createElement('h2', {}, title, createElement('small', {}, selected === latest ? detail : `at ${formatClock(selected.timeMs)}`)),
    createElement('div', {class: 'legend'}, ...names.map((name, index) =>
      createElement('span', {}, createSwatch(index), ` ${name} `, createElement('b', {}, format(getValue(selected, name)))))),
    createSvgElement('svg', {'viewBox': `0 0 ${plot.width} ${plot.height}`, 'role': 'img', 'aria-label': `${title} over time`},
      ...[0, top / 2, top].flatMap((value) => [
        createSvgElement('path', {class: 'grid', d: `M${plot.left} ${getY(value)}H${plot.right}`}),
        createLabel(plot.left - 6, getY(value) + 3.5, 'end', format(value)),
      ]),
      createLabel(plot.left, plot.height - 4, 'start', formatClock(startMs)),
      createLabel(plot.right, plot.height - 4, 'end', formatClock(latest.timeMs)),
      ...names.map((name, index) => createSvgElement('path', {class: `trace ${getSeriesClass(index)}`, d: buildPath(name)})),
      values.length === 0 && createLabel((plot.left + plot.right) / 2, getY(top * 0.7), 'middle', 'No such requests yet'),
      selected !== latest && createSvgElement('path', {class: 'cursor', d: `M${getX(selected.timeMs)} ${plot.top}V${plot.bottom}`})));
}
