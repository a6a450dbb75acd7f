// The list of schema changes, and the presses of their buttons.

import {card} from './card.js';
import {cancelQuestion, changeCard, countClashes, duplicatesTable, isActive, isBuild, isBulk, statusPill} from './change.js';
import {count, duration, h, pill, table} from './dom.js';
import {call, current, refresh} from './state.js';

const maxCards = 8, maxRecent = 6, maxFailed = 10;
// In milliseconds: how long a person needs to see that the page has moved, and to read a refusal.
const reactionTime = 700, refusalTime = 8000;

const opened = Date.now(), dismissed = new Set(), ended = new Set(), duplicates = new Map(); // by the job's id
let refusal = null, pointer = null, movedAt = -Infinity;

// latest returns so many of the jobs that have ended, and the failed ones before those, whose reasons are still wanted.
const latest = (jobs, most) => jobs.filter(job => !isActive(job)).filter((job, i) => i < most || job.status === 'failed').slice(0, most + maxFailed);

// followJobs reads what follows from the end of a job.
export async function followJobs() {
  const fresh = latest(current('jobs') ?? [], maxCards).filter(job => !ended.has(job.id));
  for (const job of fresh) ended.add(job.id);
  await Promise.all([fresh.length && refresh('indexes'), ...fresh.filter(job => job.error?.includes('SQLSTATE 23505')).map(job =>
    call(`/api/jobs/${job.id}/duplicates`).then(rows => duplicates.set(job.id, rows), () => ended.delete(job.id)))]);
}

// jobCards keeps the card of a job that has ended, so that its result is seen, and no other card takes its place.
export function jobCards() {
  const jobs = current('jobs') ?? [], active = jobs.filter(isActive).reverse();
  const lately = job => !isActive(job) && (job.index_name || isBulk(job) && job.error) && !dismissed.has(job.id) && job.now_ms - job.finished_at < Date.now() - opened;
  return h('div.stack',
    [...active, ...jobs.filter(lately)].slice(0, maxCards).sort((a, b) => a.id - b.id).map(job =>
      changeCard(job, (current('job_shards') ?? []).filter(shard => shard.job_id === job.id), current('nodes') ?? [], duplicates.get(job.id))),
    active.length > maxCards && h('p.hint', `And ${active.length - maxCards} more. "ledgerline jobs" lists them all.`));
}

export function recentJobs() {
  const clashes = rows => rows?.length > 0 && h('details', h('summary', countClashes(rows)), duplicatesTable(rows));
  const what = job => h('div', {'data-key': job.id}, h('code.clipped', {title: job.statement}, job.statement),
    job.status === 'failed' || job.error && isBulk(job) ? h('p.reason', job.error) : isBulk(job) && h('p.hint', `${count(job.rows_changed)} rows changed`),
    clashes(duplicates.get(job.id)));
  return card('jobs', 'Recent changes', null, jobs => jobs.every(isActive) ? h('p.empty', 'No change has ended yet.') :
    table(latest(jobs, maxRecent), [
      ['Job', job => String(job.id)], ['Statement', what],
      ['Result', job => isBuild(job) && job.index_state === 'readable' ? pill('good', 'readable') : statusPill(job)],
      ['>Took', job => duration((job.finished_at - job.started_at) / 1000)],
    ]));
}

export const refusalNotice = () => Date.now() < refusal?.until && h('p.notice.warn.refusal', {role: 'alert'}, refusal.text);

const jobUnderPointer = () => pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest('[data-job]')?.dataset.job;

// redrawing notes whether a change of the page has brought another job under the pointer.
export function redrawing(draw) {
  const before = jobUnderPointer();
  draw();
  if (jobUnderPointer() !== before) movedAt = performance.now();
}

addEventListener('pointermove', ({x, y}) => pointer = {x, y});

// press does what a click on a job's button asks for. The second click of a double one is for the button of the first, whatever that says by then.
export async function press({target, detail: clicks, timeStamp}) {
  const {action} = target.dataset, job = current('jobs')?.find(job => String(job.id) === target.closest('[data-job]')?.dataset.job);
  if (!action || !job || clicks > 1) return;
  refusal = null;
  try {
    if (clicks && timeStamp - movedAt < reactionTime) throw new Error('The list has just moved under the pointer, so nothing was done. Press again.');
    if (action === 'dismiss') dismissed.add(job.id);
    else if (action !== 'cancel' || confirm(cancelQuestion(job))) {
      await call(`/api/jobs/${job.id}/${action}`, 'POST');
      await refresh('jobs');
    }
  } catch (error) {
    refusal = {text: error.message, until: Date.now() + refusalTime};
  }
}
