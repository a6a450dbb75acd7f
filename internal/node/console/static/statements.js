// The page of the costliest statements, with the advice beside them.

import {card} from './card.js';
import {count, duration, h, largest, meter, milliseconds, pill, table} from './dom.js';
import {current} from './state.js';

const figure = (value, format) => value ? format(value) : '–';

function advice() {
  return card('advice', ['Advice', h('small', "by the planner's estimates")], null, rows => rows.length ? table(rows, [
    ['Action', row => pill(row.action === 'create' ? 'good' : 'warn', row.action)],
    ['Statement to run', row => [h('code.whole', row.statement), h('p.hint', row.reason)]],
    ['>Helps', row => count(row.queryids.length)], ['>Saves a day', row => figure(row.seconds_saved_a_day, duration)],
    ['>Build', row => figure(row.build_seconds, duration)],
    ['>Shards a write', row => figure(row.extra_shards_per_write, n => n.toLocaleString('en', {signDisplay: 'always'}))],
  ]) : h('p.empty', 'No index needs to be created or dropped.'));
}

// median is that of the latest plan, beside that of the one before if the indexes have changed.
function median(row) {
  const using = indexes => indexes ? `with ${indexes}` : 'with no index';
  return [h('span', {title: using(row.indexes)}, figure(row.latest_p50_ms, milliseconds)),
    row.former_p50_ms != null && h('p.hint.former', {title: using(row.former_indexes)}, `was ${milliseconds(row.former_p50_ms)}`)];
}

function statements() {
  const advised = statement => (current('advice') ?? []).filter(row => row.action === 'create' && row.queryids.includes(statement.queryid));
  return card('statements', ['Costliest statements', h('small', 'of the nodes that answer, since they started')], null, rows => rows.length ? table(rows, [
    ['Statement', row => [h('code.query', row.query), advised(row).map(({statement}) => h('p.advised', pill('good', 'needs'), h('code.whole', statement)))]],
    ['User', row => (row.rolname ?? '–') + (row.database ? ` in ${row.database}` : '')], ['>Calls', row => count(row.calls)], ['>Rows a call', row => count(row.rows / row.calls)],
    ['>Median', median], ['>p99', row => figure(row.p99_ms, milliseconds)], ['>Longest', row => milliseconds(row.max_ms)],
    ['>Total', row => [duration(row.total_ms / 1000), meter(row.total_ms / largest(rows, row => row.total_ms))]],
  ]) : h('p.empty', 'No statement has run yet.'));
}

export const statementsPage = () => [advice(), statements()];
