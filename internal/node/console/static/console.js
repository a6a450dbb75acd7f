// The console polls the node, keeps the answers in `state`, and draws the whole page from that.

import {changeCard, isActive, isBuild} from './change.js';
import {latencyChart} from './chart.js';
import {bytes, cells, count, duration, h, largest, legend, meter, milliseconds, pill, sum, table, update} from './dom.js';

// Seconds between polls. The last three views ask every shard.
const intervals = {jobs: 1, job_shards: 1, nodes: 2, shards: 5, indexes: 5, hot_keys: 5};
const spans = {120: '2 min', 600: '10 min', 3600: '1 hour'};
const maxCards = 8, maxRecent = 6;

const state = {
  ...Object.fromEntries(Object.keys(intervals).map(name => [name, []])),
  loaded: new Set(), errors: {}, // by what was polled
  status: null, latency: null, points: new Map(), span: 120, refusal: null,
};

async function call(path, method = 'GET') {
  const response = await fetch(location.origin + path, {method, signal: AbortSignal.timeout(15000)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function poll(name, seconds, read) {
  for (let first = true; ; first = false) {
    if (first || !document.hidden) {
      try {
        await read();
        state.loaded.add(name);
        delete state.errors[name];
      } catch (error) {
        state.errors[name] = error.message;
      }
      draw();
    }
    await new Promise(resolve => setTimeout(resolve, 1000 * seconds));
  }
}

async function readView(name) {
  state[name] = await call(`/api/views/${name}`);
}

async function readLatency() {
  const overlap = 5; // seconds, for nodes whose clocks are behind
  state.latency = await call(`/api/latency?since=${state.latency ? state.latency.now - overlap : 0}`);
  for (const [second, point] of Object.entries(state.latency.points)) state.points.set(+second, point);
  for (const second of state.points.keys()) {
    if (second < state.latency.now - largest(Object.keys(spans), Number)) state.points.delete(second);
  }
}

async function onClick({target}) {
  const {action, span} = target.dataset, job = target.closest('[data-job]')?.dataset.job;
  if (span) state.span = +span;
  if (action && (action !== 'cancel' || confirm(`Cancel job ${job}, and discard what it has built?`))) {
    try {
      await call(`/api/jobs/${job}/${action}`, 'POST');
      await readView('jobs');
      state.refusal = null;
    } catch (error) {
      state.refusal = error.message;
    }
  }
  draw();
}

const members = () => state.nodes.filter(node => node.state !== 'removed');

function shardHealth() {
  const live = new Set(state.nodes.filter(node => node.live).map(node => node.id));
  return shard => shard.leader == null ? 'leaderless' : live.size && shard.replicas.some(id => !live.has(id)) ? 'lacking' : 'whole';
}

function health() {
  const shards = state.shards.map(shardHealth());
  if (state.errors.status) return pill('bad', 'No answer');
  if (!state.status) return pill('idle', 'Connecting');
  if (!state.status.serving || shards.includes('leaderless')) return pill('bad', 'Not serving');
  if (shards.includes('lacking') || members().some(node => !node.live)) return pill('warn', 'Degraded');
  return state.loaded.has('nodes') && state.loaded.has('shards') ? pill('good', 'Healthy') : pill('idle', 'Connecting');
}

function trouble() {
  const {status, errors, refusal} = state, awaited = [...status?.etcd_awaits ?? [], ...status?.replicas_await ?? []];
  if (errors.status) return h('p.notice.bad', 'This node does not answer. What follows is out of date.');
  if (status?.not_ready || awaited.length) {
    return h('p.notice.bad', status.not_ready && `This node is not ready: ${status.not_ready}. `,
      awaited.length > 0 && `It waits for ${[...new Set(awaited)].join(' and ')}. `, h('code', 'ledgerline status'), ' says what to do.');
  }
  return (refusal ?? errors.jobs) && h('p.notice.warn', refusal ?? errors.jobs);
}

function tiles() {
  const seconds = 5, recent = [...state.points].filter(([second]) => second >= state.latency.now - seconds).map(([, point]) => point);
  const worst = field => largest(recent, point => point[field]) ? milliseconds(largest(recent, point => point[field])) : '–';
  const tile = (source, label, value, unit) => h('div.tile', h('span', label), state.loaded.has(source) ? h('b', value, unit && h('small', unit)) : h('b', '–'));
  return h('section.tiles',
    tile('nodes', 'Nodes live', count(members().filter(node => node.live).length), `of ${count(members().length)}`),
    tile('shards', 'Shards with a leader', count(state.shards.filter(shard => shard.leader != null).length), `of ${count(state.shards.length)}`),
    tile('shards', 'Data', bytes(sum(state.shards, shard => shard.bytes))),
    tile('latency', 'Statements', count(sum(recent, point => point.Statements) / seconds), 'a second'),
    tile('latency', 'Read p99', worst('ReadP99')), tile('latency', 'Write p99', worst('WriteP99')));
}

// card shows no content until its view has been read, or while that fails.
function card(name, title, aside, content) {
  const instead = state.errors[name] ?? (!state.loaded.has(name) && 'Loading…');
  return h('section.card', {id: name}, h('header', h('h2', title), aside), instead ? h('p.empty', instead) : content);
}

function traffic() {
  const {now = Date.now() / 1000, sampled, live} = state.latency ?? {};
  const marks = state.jobs.filter(job => job.index_name).map(job => {
    const onChart = time => now - (job.now_ms - time) / 1000; // jobs have cluster time, which is not quite the wall clock's
    return {from: onChart(job.started_at), to: onChart(job.finished_at ?? job.now_ms), label: `${isBuild(job) ? 'Building' : 'Changing'} ${job.index_name}`};
  });
  const width = document.querySelector('.chart')?.clientWidth || 1200;
  return card('latency', ['Latency of the traffic', h('small', sampled < live ? `p99 of each second, on ${sampled} of ${live} nodes` : 'p99 of each second')],
    h('div.controls', legend([['reads', 'reads'], ['writes', 'writes']]), h('div.segments',
      Object.entries(spans).map(([span, text]) => h('button', {'data-span': span, 'aria-pressed': String(+span === state.span)}, text)))),
    latencyChart({points: state.points, marks, now, span: state.span, width}));
}

function indexes() {
  const most = largest(state.indexes, index => index.bytes);
  const ago = time => Date.now() - time < 10000 ? 'just now' : `${duration((Date.now() - time) / 1000)} ago`;
  const condition = index => index.state !== 'readable' ? pill('busy', index.state) : !index.visible && pill('idle', 'invisible');
  return card('indexes', ['Indexes', h('small', "reads are counted by each shard's present leader")], null, state.indexes.length ? table(state.indexes, [
    ['Index', index => [h('code', index.name), condition(index)]], ['Table', index => index.table_name],
    ['>Size', index => [bytes(index.bytes), meter(index.bytes / most)]], ['>Reads', index => count(index.reads)],
    ['>Last read', index => index.last_read ? ago(index.last_read) : index.state === 'readable' ? pill('warn', 'unused') : '–'],
  ]) : h('p.empty', 'There are no tables yet.'));
}

function nodes() {
  const led = Map.groupBy(state.shards, shard => shard.leader);
  const condition = node => !node.live ? pill('bad', node.state === 'active' ? 'down' : node.state) : node.state === 'active' ? pill('good', 'live') : pill('warn', node.state);
  return card('nodes', 'Nodes', null, table(members().sort((a, b) => a.live - b.live), [
    ['Node', node => h('b', String(node.id))], ['Address', node => [h('code', node.address), node.etcd && h('small', 'etcd')]],
    ...state.nodes.some(node => node.zone) ? [['Zone', node => node.zone]] : [],
    ['State', condition], ['>Schema', node => node.schema_version == null ? '–' : `v${node.schema_version}`],
    ['>Replicas', node => [count(node.replicas), node.moving > 0 && h('small', `${node.moving} moving`)]], ['>Leads', node => count(led.get(node.id)?.length ?? 0)],
  ]));
}

function shards() {
  const most = largest(state.shards, shard => shard.bytes) || 1, healthOf = shardHealth();
  const describe = shard => `Shard ${shard.id}: ${shard.leader == null ? 'no leader' : `${bytes(shard.bytes)}, led by node ${shard.leader}`}, on nodes ${shard.replicas.join(', ')}`;
  return card('shards', ['Shards', h('small', `shaded by size, up to ${bytes(most)}`)], legend([['lacking', 'a copy is down'], ['leaderless', 'no leader']]),
    cells(state.shards, shard => h(`i.${healthOf(shard)}`, {title: describe(shard), style: `--share: ${Math.round(15 + 70 * shard.bytes / most)}%`})));
}

function hotKeys() {
  return card('hot_keys', ['Hot keys', h('small', 'locks that writers have waited for')], null, state.hot_keys.length ? table(state.hot_keys, [
    ['Key', key => h('code.clipped', {title: key.key}, key.key)], ['Table', key => key.table_name], ['>Shard', key => String(key.shard)],
    ['>Waiters', key => key.mean_waiters.toFixed(1)], ['>Mean wait', key => milliseconds(key.mean_wait_ms)],
  ]) : h('p.empty', 'No writer has waited for a lock lately.'));
}

function recent() {
  const ended = state.jobs.filter(job => !isActive(job)).slice(0, maxRecent), tones = {done: 'good', failed: 'bad', cancelled: 'idle'};
  return card('jobs', 'Recent changes', null, ended.length ? table(ended, [
    ['Job', job => String(job.id)], ['Statement', job => h('code.clipped', {title: job.statement}, job.statement)],
    ['Result', job => h('span', {title: job.error}, pill(tones[job.status], job.status))], ['>Took', job => duration((job.finished_at - job.started_at) / 1000)],
  ]) : h('p.empty', 'The schema has not been changed yet.'));
}

function draw() {
  const active = state.jobs.filter(isActive).reverse();
  update(document.getElementById('page'), h('div', {id: 'page'},
    h('nav', h('div', h('img', {src: '/static/icon.svg', alt: ''}), h('h1', 'Ledgerline'), health(),
      h('span.where', state.status?.address), h('a', {href: '/metrics'}, 'Metrics'), h('a', {href: '/debug/pprof/'}, 'Profiles'))),
    h('main',
      h('div.stack', trouble()), tiles(),
      h('div.stack', active.slice(0, maxCards).map(job => changeCard(job, state.job_shards.filter(shard => shard.job_id === job.id), state.nodes)),
        active.length > maxCards && h('p.hint', `And ${active.length - maxCards} more. "ledgerline jobs" lists them all.`)),
      traffic(), h('div.pairs', indexes(), nodes(), hotKeys(), shards()), recent())));
}

addEventListener('click', onClick);
addEventListener('resize', draw);
for (const [name, seconds] of Object.entries(intervals)) poll(name, seconds, () => readView(name));
poll('status', 2, async () => { state.status = await call('/status'); });
poll('latency', 2, readLatency);
