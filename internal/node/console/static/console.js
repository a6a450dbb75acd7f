// The console polls the node (state.js), and draws the whole page from the answers.

import {card} from './card.js';
import {isBuild} from './change.js';
import {latencyChart} from './chart.js';
import {bytes, cells, count, duration, h, largest, legend, meter, milliseconds, pill, sum, table, update} from './dom.js';
import {faultOf, findings, isDegraded, vitals} from './findings.js';
import {followJobs, jobCards, press, recentJobs, redrawing, refusalNotice} from './jobs.js';
import {current, page, poll, problem, serves, spans, state} from './state.js';
import {statementsPage} from './statements.js';

const members = () => (current('nodes') ?? []).filter(node => node.state !== 'removed');

function shardHealth() {
  const live = new Set(members().filter(node => node.live).map(node => node.id));
  return shard => shard.leader == null ? 'leaderless' : live.size && shard.replicas.some(id => !live.has(id)) ? 'lacking' : 'whole';
}

function health() {
  const status = current('status'), shards = (current('shards') ?? []).map(shardHealth());
  if (state.loggedOut) return pill('bad', 'Logged out');
  if (problem('status')) return pill('bad', 'No answer');
  if (!status) return pill('idle', 'Connecting');
  if (!serves(status) || shards.includes('leaderless')) return pill('bad', 'Not serving');
  if (shards.includes('lacking') || members().some(node => !node.live) || isDegraded()) return pill('warn', 'Degraded');
  if (problem('nodes') || problem('shards')) return pill('warn', 'Unknown');
  return current('nodes') && current('shards') ? pill('good', 'Healthy') : pill('idle', 'Connecting');
}

function trouble() {
  const status = current('status'), awaited = [...status?.etcd_awaits ?? [], ...status?.replicas_await ?? []];
  if (state.loggedOut) return h('p.notice.bad', 'The node no longer accepts this login. Reload the page to log in again.');
  if (problem('status')) return h('p.notice.bad', "This node does not answer. Try another node's console.");
  if (!status || serves(status) && !status.not_ready && !awaited.length) return null;
  return h('p.notice.bad', status.not_ready && `This node is not ready: ${status.not_ready}. `,
    awaited.length > 0 ? `It waits for ${[...new Set(awaited)].join(' and ')}. ` : !serves(status) && 'The cause may be other nodes, and it cannot tell which are down. ',
    h('code', 'ledgerline status'), ' asks each node, and says what to do.');
}

function tiles() {
  const seconds = 5, recent = ({now}) => [...state.points].filter(([second]) => second >= now - seconds).map(([, point]) => point);
  const worst = field => latency => {
    const ms = largest(recent(latency), point => point[field]);
    return [ms ? milliseconds(ms) : '–'];
  };
  const part = (all, holds) => [count(all.filter(holds).length), `of ${count(all.length)}`];
  const tile = (source, label, figure) => {
    const [value, unit] = current(source) ? figure(current(source)) : ['–'];
    return h('div.tile', h('span', label), h('b', value, unit && h('small', unit)));
  };
  return h('section.tiles',
    tile('nodes', 'Nodes live', () => part(members(), node => node.live)),
    tile('shards', 'Shards with a leader', shards => part(shards, shard => shard.leader != null)),
    tile('shards', 'Data', shards => [bytes(sum(shards, shard => shard.bytes))]),
    tile('latency', 'Statements', latency => [count(sum(recent(latency), point => point.Statements) / seconds), 'a second']),
    tile('latency', 'Read p99', worst('ReadP99')), tile('latency', 'Write p99', worst('WriteP99')));
}

function traffic() {
  const {sampled, live} = current('latency') ?? {};
  const marks = now => (current('jobs') ?? []).filter(job => job.index_name).map(job => {
    const onChart = time => now - (job.now_ms - time) / 1000; // the node's wall clock may differ from the chart's
    return {from: onChart(job.started_at), to: onChart(job.finished_at ?? job.now_ms), label: `${isBuild(job) ? 'Building' : 'Changing'} ${job.index_name}`};
  });
  const width = document.querySelector('.chart')?.clientWidth || 1200;
  return card('latency', ['Latency of the traffic', h('small', sampled < live ? `p99 of each second, on ${sampled} of ${live} nodes` : 'p99 of each second')],
    h('div.controls', legend([['reads', 'reads'], ['writes', 'writes']]), h('div.segments',
      Object.entries(spans).map(([span, text]) => h('button', {'data-span': span, 'aria-pressed': String(+span === state.span)}, text)))),
    ({now}) => latencyChart({points: state.points, marks: marks(now), now, span: state.span, width}));
}

function indexes() {
  const ago = time => Date.now() - time < 10000 ? 'just now' : `${duration((Date.now() - time) / 1000)} ago`;
  const notes = index => h('div.pills',
    index.is_unique && pill('idle', index.is_primary ? 'primary key' : 'unique'), index.state !== 'readable' && pill('busy', index.state),
    !index.visible && pill('idle', 'invisible'), index.invalid && pill('bad', `invalid: ${index.invalid}`),
    index.unused && pill('warn', 'unused'), index.redundant_with && pill('warn', `redundant with ${index.redundant_with}`));
  return card('indexes', ['Indexes', h('small', 'all that are unused or redundant can be dropped together')], null, all => {
    const most = largest(all, index => index.bytes);
    return all.length ? table(all, [
      ['Index', index => h('code', index.name)], ['Table', index => index.table_name], ['Columns', index => h('code', index.columns)], ['Notes', notes],
      ['>Size', index => [bytes(index.bytes), meter(index.bytes / most)]], ['>Reads', index => count(index.reads)],
      ['>Last read', index => index.last_read ? ago(index.last_read) : 'never'],
    ]) : h('p.empty', 'There are no indexes yet.');
  });
}

function nodes() {
  const led = current('shards') && Map.groupBy(current('shards'), shard => shard.leader);
  const condition = node => !node.live ? pill('bad', node.state === 'active' ? 'down' : node.state)
    : node.state !== 'active' ? pill('warn', node.state) : faultOf(node) ? pill('warn', `slow: ${faultOf(node).kind}`) : pill('good', 'live');
  return card('nodes', 'Nodes', null, all => table(members().sort((a, b) => a.live - b.live), [
    ['Node', node => h('b', String(node.id))], ['Address', node => [h('code', node.address), node.etcd && h('small', 'etcd')]],
    ...all.some(node => node.zone) ? [['Zone', node => node.zone]] : [],
    ['State', condition], ['>Schema', node => node.schema_version == null ? '–' : `v${node.schema_version}`],
    ['>Replicas', node => [count(node.replicas), node.moving > 0 && h('small', `${node.moving} moving`)]], ['>Leads', node => led ? count(led.get(node.id)?.length ?? 0) : '–'],
  ]));
}

function shards() {
  const most = largest(current('shards') ?? [], shard => shard.bytes), healthOf = shardHealth();
  const describe = shard => `Shard ${shard.id}: ${shard.leader == null ? 'no leader' : `${bytes(shard.bytes)}, led by node ${shard.leader}`}, on nodes ${shard.replicas.join(', ')}`;
  return card('shards', ['Shards', most > 0 && h('small', `shaded by size, up to ${bytes(most)}`)], legend([['lacking', 'a copy is down'], ['leaderless', 'no leader']]),
    all => cells(all, shard => h(`i.${healthOf(shard)}`, {title: describe(shard), style: `--share: ${Math.round(15 + 70 * shard.bytes / (most || 1))}%`})));
}

function hotKeys() {
  return card('hot_keys', ['Hot keys', h('small', 'locks that writers have waited for')], null, keys => keys.length ? table(keys, [
    ['Key', key => h('code.clipped', {title: key.key}, key.key)], ['Table', key => key.table_name], ['>Shard', key => String(key.shard)],
    ['>Waiters', key => key.mean_waiters.toFixed(1)], ['>Mean wait', key => milliseconds(key.mean_wait_ms)],
  ]) : h('p.empty', 'No writer has waited for a lock lately.'));
}

const overviewPage = () => [tiles(), jobCards(), findings(), traffic(), indexes(), nodes(), vitals(), h('div.pairs', hotKeys(), shards()), recentJobs()];

function draw() {
  const tab = (name, text) => h('a', {href: `#/${name}`, 'aria-current': page() === name && 'page'}, text);
  redrawing(() => update(document.getElementById('page'), h('div', {id: 'page'},
    h('nav', h('div', h('img', {src: '/static/icon.svg', alt: ''}), h('h1', 'Ledgerline'), tab('overview', 'Overview'), tab('statements', 'Statements'), health(),
      h('span.where', current('status')?.address), h('a', {href: '/metrics'}, 'Metrics'), h('a', {href: '/debug/pprof/'}, 'Profiles'))),
    h('main', {'data-key': page()}, h('div.stack', trouble()), page() === 'statements' ? statementsPage() : overviewPage()),
    refusalNotice())));
}

addEventListener('click', async event => {
  state.span = +(event.target.dataset.span ?? state.span);
  await press(event);
  draw();
});
addEventListener('resize', draw);
addEventListener('hashchange', draw);
poll(name => {
  draw();
  if (name === 'jobs') followJobs().then(draw);
});
