package change

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/catalog"
	"ledgerline/internal/control"
	"ledgerline/internal/pgerr"
)

// maxMovesPerVersion keeps a transaction within etcd's 128 operations.
const maxMovesPerVersion = 24

// A publisher makes the versions of the catalog. Each must wait for the cluster
// to settle on the last, so every job that is ready by then shares it: many
// jobs take no more versions than one, and none can be starved.
type publisher struct {
	*owner
	proposals chan *proposal
	waiting   wait
	schema    *catalog.Schema // the current version; nil after any doubt
}

// A proposal asks that a job make its next move.
type proposal struct {
	ctx        context.Context
	job        job // becomes the record after the move
	conditions []clientv3.Cmp
	outcome    chan error
}

func newPublisher(o *owner) *publisher {
	return &publisher{owner: o, proposals: make(chan *proposal)}
}

// propose has j make its next move, if its record is unchanged and the
// conditions hold, and returns the new record.
func (p *publisher) propose(ctx context.Context, j job, conditions []clientv3.Cmp) (job, error) {
	proposed := &proposal{ctx: ctx, job: j, conditions: conditions, outcome: make(chan error, 1)}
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
	for limit := maxMovesPerVersion; ; {
		var batch []*proposal
		select {
		case first := <-p.proposals:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for err := p.prepare(ctx); err != nil; err = p.prepare(ctx) {
			p.waiting.say(err.Error())
			if !control.Sleep(ctx, maxRetryDelay) {
				return
			}
		}
		moved, err := p.publish(ctx, p.gather(batch, limit))
		for _, m := range moved {
			m.outcome <- err
		}
		// One job's failed condition, or sheer size, fails the whole batch. So
		// after a failure the next job goes alone.
		if limit = maxMovesPerVersion; err != nil {
			p.schema, limit = nil, 1
		}
	}
}

// prepare waits until the next version may be published: the grant guard.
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

// gather adds the proposals that are waiting, in the order of their coming.
func (p *publisher) gather(batch []*proposal, limit int) []*proposal {
	for more := true; more && len(batch) < limit; {
		select {
		case next := <-p.proposals:
			batch = append(batch, next)
		default:
			more = false
		}
	}
	return slices.DeleteFunc(batch, func(m *proposal) bool { return m.ctx.Err() != nil })
}

// publish commits one version together with the records of the jobs that made
// it. It answers the proposals that cannot move, and returns the others.
func (p *publisher) publish(ctx context.Context, batch []*proposal) (moved []*proposal, err error) {
	now, err := p.Clock.Now()
	if err != nil {
		return batch, err
	}
	edit := p.schema.Edit()
	conditions := []clientv3.Cmp{catalog.IsCurrent(p.schema.Version)}
	var ops []clientv3.Op
	for _, m := range batch {
		dropped, err := m.job.move(edit, now.Latest)
		if refusal, ok := errors.AsType[*pgerr.Error](err); ok {
			m.job.Error = refusal
		} else if err != nil {
			m.outcome <- err
			continue
		}
		moved = append(moved, m)
		conditions = append(append(conditions, m.conditions...), m.job.unchanged())
		ops = slices.Concat(ops, m.job.gateOps(), dropped.ops(&m.job), []clientv3.Op{m.job.put()})
	}
	if edit.Changed() {
		version, err := edit.Ops()
		if err != nil {
			return moved, err
		}
		ops, p.schema = append(ops, version...), edit.Schema()
	}
	// With no ops at all, this still finds out whether the schema was stale.
	revision, err := p.write(ctx, conditions, ops...)
	for _, m := range moved {
		m.job.revision = revision
	}
	return moved, err
}
