// What the page knows of the cluster, and how it keeps that current. An answer that is no longer
// current is not shown at all: it could name as down the one node that is up.

import {largest} from './dom.js';

export const spans = {120: '2 min', 600: '10 min', 3600: '1 hour'};

export const state = {points: new Map(), span: 120, loggedOut: false};

export const page = () => location.hash === '#/statements' ? 'statements' : 'overview';

export async function call(path, method = 'GET', seconds = 10) {
  const response = await fetch(location.origin + path, {method, signal: AbortSignal.timeout(1000 * seconds)})
    .catch(() => Promise.reject(new Error('this node does not answer')));
  if (response.status === 401 || response.status === 403) state.loggedOut = true;
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function readLatency() {
  const overlap = 5; // seconds, for nodes whose clocks are behind
  const latency = await call(`/api/latency?since=${(sources.latency.value?.now ?? overlap) - overlap}`);
  for (const [second, point] of Object.entries(latency.points)) state.points.set(+second, point);
  for (const second of state.points.keys()) {
    if (second < latency.now - largest(Object.keys(spans), Number)) state.points.delete(second);
  }
  return latency;
}

// Each source is polled every so many seconds, on the page that it names or else on all. It gains a value or an error.
const view = (name, every, page, timeout) => [name, {every, page, read: () => call(`/api/views/${name}`, 'GET', timeout)}];
const sources = Object.fromEntries([
  ['status', {every: 2, read: () => call('/status')}], ['latency', {every: 2, page: 'overview', read: readLatency}],
  view('jobs', 1, 'overview'), view('job_shards', 1, 'overview'), view('nodes', 2),
  view('shards', 5), view('indexes', 5, 'overview'), view('hot_keys', 5, 'overview'), // these ask every shard
  view('findings', 5), view('vitals', 5, 'overview'), // and these every node
  view('statements', 5, 'statements'), view('advice', 20, 'statements', 65),
]);

export const serves = status => status.serving && !status.time_awaits;

// problem returns why a source has no current value, unless that is only still to come.
export function problem(name) {
  if (state.loggedOut) return 'the login is no longer valid';
  if (name === 'status') return sources.status.error;
  if (sources.status.value && !serves(sources.status.value)) return 'this node is not serving';
  return sources.status.error ?? sources[name].error;
}

// current returns a source's value, or undefined.
export const current = name => problem(name) ? undefined : sources[name].value;

export async function refresh(name) {
  const source = sources[name], asked = source.asked = (source.asked ?? 0) + 1;
  const answer = await source.read().then(value => ({value, error: undefined}), error => ({value: undefined, error: error.message}));
  if (asked < source.answered) return; // a later question has been answered already
  Object.assign(source, answer, {answered: asked});
  if (name === 'status' && !(answer.value && serves(answer.value))) {
    for (const other of Object.values(sources)) if (other !== source) other.value = undefined;
  }
}

// poll calls changed after each answer. It ends with the login, since the node logs each wrong password.
export function poll(changed) {
  Object.entries(sources).forEach(async ([name, source]) => {
    let wake;
    for (const event of ['hashchange', 'visibilitychange']) addEventListener(event, () => wake?.());
    while (!state.loggedOut) {
      if (!document.hidden && (source.page ?? page()) === page()) await refresh(name);
      else source.value = source.error = undefined;
      changed(name);
      await new Promise(resolve => setTimeout(wake = resolve, 1000 * source.every));
    }
  });
}
