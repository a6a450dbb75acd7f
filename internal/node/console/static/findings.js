// What slows the cluster down, and the figures of each node that show it.

import {card} from './card.js';
import {count, h, milliseconds, pill, table} from './dom.js';
import {current} from './state.js';

const maxNodes = 10;

export const isDegraded = () => (current('findings') ?? []).some(finding => finding.degrades);

// faultOf returns the finding by which a node counts as slow, if there is one.
export const faultOf = node => current('findings')?.find(finding => finding.degrades && finding.node === node.id);

export function findings() {
  return current('findings')?.length > 0 && card('findings', 'What may slow the cluster down', null, rows => table(rows, [
    ['Cause', row => pill(row.degrades ? 'bad' : 'warn', row.kind)], ['Evidence', row => h('div.prose', row.what, h('p.hint', row.remedy))],
  ]));
}

export function vitals() {
  const p99 = row => Math.max(row.read_p99_ms, row.write_p99_ms), ms = value => value == null ? '–' : milliseconds(value);
  const slowest = rows => rows.length <= maxNodes ? rows : rows.toSorted((a, b) => !!b.suspected - !!a.suspected || p99(b) - p99(a)).slice(0, maxNodes);
  const all = current('vitals')?.length;
  return card('vitals', ['Speed of the nodes', all > maxNodes && h('small', `the slowest ${maxNodes} of ${all}`)], null, rows => table(slowest(rows), [
    ['Node', row => [h('b', String(row.node)), ' ', row.suspected && pill('warn', row.suspected)]],
    ['>Statements a second', row => row.stalled == null ? '–' : count(row.statements_per_second)],
    ['>Read p99', row => ms(row.read_p99_ms)], ['>Write p99', row => ms(row.write_p99_ms)],
    ['>Stalled', row => row.stalled == null ? '–' : `${count(100 * row.stalled)}%`], ['>Sync p90', row => ms(row.sync_p90_ms)],
  ]));
}
