// The card of a schema change that is under way, or has just ended.

import {cells, count, duration, h, largest, legend, pill, table} from './dom.js';

// What writes and reads do with an index in each of F1's states.
const meanings = {
  'absent': 'Statements do not touch it',
  'delete-only': 'Writes remove entries',
  'write-only': 'Writes add entries too',
  'backfilled': 'Every row has its entry',
  'readable': 'Queries use it',
};
const phases = {scan: 'Scanning the table', load: 'Loading the index', verify: 'Verifying the index'};

// Beyond this many nodes, their schema versions are shown as counts.
const maxNamedNodes = 12;
// A build stops listing clashes at about this many.
const maxDuplicates = 1000;

export const isActive = job => job.status === 'running' || job.status === 'paused';

export const isBuild = job => job.pace != null;

export const isBulk = job => job.rows_changed != null;

const isSplit = job => /^(SELECT ledgerline\.split_shards\(|split )/.test(job.statement);

// cancelQuestion says what a cancel would leave behind.
export const cancelQuestion = job =>
  isBulk(job) ? `Cancel job ${job.id}? The ${count(job.rows_changed)} rows that it has changed so far stay changed.` :
  isSplit(job) ? `Cancel job ${job.id}? The shards that it has split so far stay split.` :
  `Cancel the build of ${job.index_name ?? job.statement} (job ${job.id}), and discard its work?`;

const tones = {running: 'busy', paused: 'warn', done: 'good', failed: 'bad', cancelled: 'idle'};

export const statusPill = job => isActive(job) && job.error ? pill('bad', isBulk(job) ? 'stopping' : 'rolling back') : pill(tones[job.status], job.status);

export const duplicatesTable = rows => h('div.duplicates', table(rows, [
  ['Clashing value', row => h('code', row.value)], ['In the row', row => h('code', row.primary_key)]]));

export const countClashes = rows => `${count(rows.length)} clashing rows${rows.length >= maxDuplicates ? ', and perhaps more: the list is cut' : ''}`;

export function changeCard(job, shards, nodes, duplicates) {
  const rollingBack = job.error != null;
  return h('section.card.change', {'data-key': job.id, 'data-job': job.id},
    h('header',
      h('div.title',
        h('div.eyebrow', `Job ${job.id}`, statusPill(job)),
        h('h2.statement', job.statement)),
      isActive(job) ? (job.index_state || isBulk(job) || isSplit(job)) && !rollingBack && controls(job) : h('button', {'data-action': 'dismiss'}, 'Dismiss')),
    job.index_state && ladder(job, isBuild(job) && !rollingBack),
    rollingBack && h('p.notice.bad', job.error),
    duplicates?.length > 0 && duplicatesTable(duplicates),
    job.waiting_for && h('p.notice.warn', h('b', 'Waiting for '), job.waiting_for),
    isActive(job) && h('div.split', isBuild(job) && !rollingBack && !(isSplit(job) && !job.rows_total) && progress(job, shards), !isBulk(job) && !isSplit(job) && versions(nodes)));
}

function controls(job) {
  const button = (kind, action, text, more) => h('button' + kind, {'data-action': action, ...more}, text);
  const pace = (value, text, title) => button('', value, text, {'aria-pressed': String(job.pace === value), title});
  return h('div.controls',
    isBuild(job) && h('div.segments', {role: 'group', 'aria-label': 'Pace'},
      pace('auto', 'Yield to traffic', 'Use only the CPU that the traffic leaves'), pace('full', 'Full speed', 'Take every core')),
    job.status === 'paused' ? button('.primary', 'resume', 'Resume') : button('', 'pause', 'Pause'),
    isBuild(job) && button('.danger', 'cancel', 'Cancel'));
}

function ladder(job, rising) {
  const all = Object.keys(meanings), skipped = isBuild(job) ? ['backfilled', 'readable'] : ['backfilled'];
  const states = rising ? all : all.reverse().filter(state => !skipped.includes(state) || state === job.index_state);
  const present = states.indexOf(job.index_state);
  const meaning = state => rising && state === 'absent' ? 'Built while writes ignore it' : meanings[state];
  return h('ol.ladder', states.map((state, i) =>
    h(`li.${i < present ? 'passed' : i === present ? 'present' : 'ahead'}`, h('i'), h('b', state), h('span', meaning(state)))));
}

function progress(job, shards) {
  const total = Math.max(job.rows_total, job.rows_done), share = job.rows_total ? job.rows_done / total : 0; // rows_total is an estimate
  const figure = (value, label) => h('div.figure', h('b', value), h('span', label));
  const done = shards.filter(shard => shard.state === 'done').length;
  const unit = isBulk(job) ? 'rows read' : isSplit(job) ? 'shards' : 'rows';
  return h('div.progress',
    h('div.figures',
      figure(`${Math.floor(100 * share)}%`, `${count(job.rows_done)} of ${count(total)} ${unit}`),
      isBulk(job) && figure(count(job.rows_changed), 'rows changed'),
      figure(duration(Math.max((job.now_ms - job.started_at) / 1000, 1)), 'so far'),
      figure(job.seconds_left == null ? '–' : duration(Math.max(job.seconds_left, 1)), 'left')),
    h('div.bar', {role: 'progressbar', 'aria-valuenow': Math.floor(100 * share)}, h('i', {style: `width: ${(100 * share).toFixed(1)}%`})),
    shards.length > 0 && [
      h('div.caption', h('h3', phases[shards[0].phase] ?? shards[0].phase, h('small', `${count(done)} of ${count(shards.length)} shards`)),
        legend([['done', 'done'], ['working', 'to do'], ['delayed', 'delayed']])),
      cells(shards, shard => h(`i.${shard.state}`, {title: `Shard ${shard.shard}: ${shard.state}`}))]);
}

function versions(all) {
  const nodes = all.filter(node => node.state !== 'removed'), newest = largest(nodes, node => node.schema_version);
  const tone = version => version == null ? 'none' : version === newest ? 'newest' : 'behind';
  const chip = (name, version) => h(`div.lease.${tone(version)}`, h('span', name), h('b', version == null ? 'no lease' : `v${version}`));
  const groups = [...Map.groupBy(nodes, node => node.schema_version)].sort(([a], [b]) => b - a);
  const name = group => group.length <= 3 ? `Node ${group.map(node => node.id).join(', ')}` : `${group.length} nodes`;
  return h('div.versions',
    h('h3', 'Schema version on each node'),
    h('div.leases', nodes.length <= maxNamedNodes
      ? nodes.map(node => chip(`Node ${node.id}`, node.schema_version))
      : groups.map(([version, group]) => chip(name(group), version))),
    h('p.hint', 'The index moves on only when no node leases an older version.'));
}
