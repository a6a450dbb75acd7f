package change

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
)

// maxTransitionsPerVersion keeps a transaction within etcd's 128 operations.
const maxTransitionsPerVersion = 24

// A publisher is the only writer of catalog versions. Each version must wait until the cluster has
// settled on the last, so it carries the transitions of all the jobs that are ready by then. Many
// jobs thus need no more versions than one, and none is starved.
type publisher struct {
	*owner
	proposals chan *proposal
	taken     []*proposal // all that the version under way has received
	suspects  int         // how many versions are yet to have one job each, after a panic that may be any job's
	left      *proposal   // it did not fit in the last version
	waiting   waitReason
	schema    *catalog.Schema // the current version; nil after an error, when it must be read again
}

// A proposal asks for a job's next transition to be published.
type proposal struct {
	ctx     context.Context
	job     job // becomes the record after the transition
	outcome chan error
}

func newPublisher(o *owner) *publisher {
	return &publisher{owner: o, proposals: make(chan *proposal)}
}

// propose publishes j's next transition, if its record is unchanged, and returns the new record.
func (p *publisher) propose(ctx context.Context, j job) (job, error) {
	proposed := &proposal{ctx: ctx, job: j, outcome: make(chan error, 1)}
	select {
	case p.proposals <- proposed:
	case <-ctx.Done():
		return j, context.Cause(ctx)
	}
	select {
	case err := <-proposed.outcome:
		return proposed.job, err
	case <-ctx.Done():
		return j, context.Cause(ctx)
	}
}

func (p *publisher) run(ctx context.Context) {
	for limit := maxTransitionsPerVersion; ; {
		if p.left == nil {
			select {
			case p.left = <-p.proposals:
			case <-ctx.Done():
				return
			}
		}
		batch := []*proposal{p.left}
		p.left, p.taken = nil, []*proposal{p.left}
		for err := p.prepare(ctx); err != nil; err = p.prepare(ctx) {
			p.waiting.setText(err.Error())
			if !async.Sleep(ctx, maxRetryDelay) {
				return
			}
		}
		if p.suspects > 0 {
			p.suspects, limit = p.suspects-1, 1
		}
		err := contain.Run(func() error {
			moved, err := p.publish(ctx, p.gather(batch, limit))
			for _, m := range moved {
				m.outcome <- err
			}
			return err
		})
		if contain.Panic(err) != nil {
			p.blame(err)
		}
		// One job's failed condition, or sheer size, fails the whole batch. So
		// after a failure the next job goes alone.
		limit = maxTransitionsPerVersion
		if err != nil {
			p.schema, limit = nil, 1
		}
	}
}

// prepare waits until the cluster has settled on the current version, so that the next may be
// published. This is what keeps at most two versions in use.
func (p *publisher) prepare(ctx context.Context) error {
	if p.schema == nil {
		schema, err := p.Leases.Newest(ctx)
		if err != nil {
			return err
		}
		p.schema = schema
	}
	return p.settle(ctx, p.schema.Version, &p.waiting)
}

// gather adds the waiting proposals to the batch, in order of arrival.
func (p *publisher) gather(batch []*proposal, limit int) []*proposal {
	size, ops := batch[0].job.transitionBytes(p.schema), catalog.FixedOps+batch[0].job.transitionOps()
	for more := true; more && len(batch) < limit && size < batchBytes; {
		select {
		case next := <-p.proposals:
			p.taken = append(p.taken, next)
			size, ops = size+next.job.transitionBytes(p.schema), ops+next.job.transitionOps()
			more = ops <= etcdclient.MaxTxnOps
			if more {
				batch = append(batch, next)
			} else {
				p.left = next
			}
		default:
			more = false
		}
	}
	return slices.DeleteFunc(batch, func(m *proposal) bool { return m.ctx.Err() != nil })
}

// checkCurrent fails if a job has moved on since its proposal's record, as when the reply to its last version was lost.
// The publication would fail too. But a transition takes the schema to be as the job's record left it, and must not run on a later one.
func (p *publisher) checkCurrent(ctx context.Context, batch []*proposal) error {
	var conditions []clientv3.Cmp
	for _, m := range batch {
		if m.job.started() && m.job.Version != p.schema.Version { // with that version, it has made no later transition
			conditions = append(conditions, m.job.unchanged())
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	_, err := p.write(ctx, conditions)
	return err
}

// transition is the job's own, except that a DROP INDEX does not begin if a view has named the index since it was submitted.
func (p *publisher) transition(j *job, e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if _, ix := e.Schema().Index(j.indexName()); ix != nil && j.Kind == dropIndex && !j.started() {
		if err := p.CheckUnnamed(e.Schema(), j.indexName()); err != nil {
			return nil, err
		}
	}
	return j.transition(e, now)
}

// publish commits one version together with the records of the jobs that made it. It answers the
// proposals that are stale or must wait, and returns the others.
func (p *publisher) publish(ctx context.Context, batch []*proposal) (moved []*proposal, err error) {
	if err := p.checkCurrent(ctx, batch); err != nil {
		return batch, err
	}
	// The version's timestamps must be above the commits before it, and the reads under the leases that etcd has shown released.
	if err := p.Leases.Confirm(ctx, false); err != nil {
		return batch, err
	}
	now, err := p.Clock.Now()
	if err != nil {
		return batch, err
	}
	edit := p.schema.Edit()
	conditions := []clientv3.Cmp{catalog.IsCurrent(p.schema.Version)}
	var ops []clientv3.Op
	pending := pendingRecords(batch)
	for _, m := range batch {
		fault.Reach("change.transition")
		dropped, err := p.transition(&m.job, edit, now.Latest)
		if refusal, ok := errors.AsType[*pgerr.Error](err); ok {
			m.job.Error = refusal
		} else if err != nil {
			m.outcome <- err
			continue
		}
		if dropped != nil && dropped.ReadUntil != 0 {
			dropped.keepDefinitions(p.schema)
		}
		moved = append(moved, m)
		p.noteReservation(&m.job, now.Latest)
		conditions = append(conditions, m.job.unchanged())
		ops = slices.Concat(ops, dropped.ops(&m.job), []clientv3.Op{m.job.put()})
	}
	if edit.Changed() {
		if v := p.Plane.Version(); p.schema.IsFirst() && v < edit.Schema().Revision() {
			edit.SetRevision(v) // an older release has founded the cluster
			if v < wire.V7 {
				edit.SetFoundedBefore7()
			}
		}
		formers, err := p.formers(ctx, edit, moved, now.Latest)
		if err != nil {
			return moved, err
		}
		if err := p.recordHistory(ctx, edit, pending, now.Latest); err != nil {
			return moved, err
		}
		version, err := edit.Ops()
		if err != nil {
			return moved, err
		}
		if ops, err = p.withFormers(ctx, append(ops, version...), formers); err != nil {
			return moved, err
		}
		p.schema = edit.Schema()
	}
	// With no ops at all, this still finds out whether the schema was stale.
	revision, err := p.write(ctx, conditions, ops...)
	for _, m := range moved {
		m.job.revision = revision
	}
	return moved, err
}
