package change

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
)

// The publisher keeps the catalog's history (package history). A definition's record has a time below that of
// every row which needs the next definition. A transaction with DDL commits such rows before its definitions are installed.

// noteReservation follows a job's transition.
func (p *publisher) noteReservation(j *job, now base.Timestamp) {
	if j.Phase == reserved && j.Gate != 0 && j.ReservedAt == 0 {
		j.ReservedAt = now
	}
}

// pendingRecords returns, for the objects that some jobs have yet to install, what only those jobs know of their records.
// The Object is the change's Interim.
func pendingRecords(batch []*proposal) map[catalog.TableID]history.Record {
	pending := map[catalog.TableID]history.Record{}
	for _, m := range batch {
		for _, c := range m.job.Changes {
			if m.job.Phase == installing { // another job may be waiting for the same object
				pending[c.ID] = history.Record{ReservedAt: m.job.ReservedAt, Needs: c.Needs, Object: c.Interim}
			}
		}
	}
	return pending
}

// recordHistory keeps the definitions that an edit outdates. The version's own transaction may have no room for them.
func (p *publisher) recordHistory(ctx context.Context, edit *catalog.Edit, pending map[catalog.TableID]history.Record, now base.Timestamp) error {
	var records []history.Record
	for _, old := range edit.Outdated(p.schema) {
		r := pending[old.ID]
		r.At, r.Checks = now, p.schema.ObjectByID(old.ID).ChecksDigest()
		if r.Object == nil || r.ReservedAt == 0 {
			r.Object = old
			if r.ReservedAt != 0 && p.schema.CanPrecede(edit.Schema().ObjectByID(old.ID)) {
				r.At = r.ReservedAt
			}
		} else { // which holds from the reservation to the install
			records = append(records, history.Record{At: r.ReservedAt, Object: old, Checks: r.Checks, ReservedAt: r.ReservedAt})
		}
		records = append(records, r)
	}
	for _, id := range edit.Touched() {
		r := pending[id]
		if r.Needs&catalog.Spilled == 0 {
			continue
		}
		if empty := edit.BeforeSpill(id); empty != nil {
			r.At, r.Object, r.Checks = now, empty, edit.Schema().ObjectByID(id).ChecksDigest()
			records = append(records, r)
		}
	}
	for _, old := range edit.LostKeys(p.schema) {
		records = append(records, history.Record{At: now, Object: old, ReservedAt: pending[old.ID].ReservedAt, LostKeys: true})
	}
	if len(records) == 0 {
		return nil
	}
	err := history.Store(records, p.whileCurrent(ctx))
	if err != nil {
		return err
	}
	err = p.Clock.WaitPast(ctx, now)
	fault.Reach("change.history-recorded")
	return err
}

// formers returns what a restore needs of the moments before an edit. It reads the counters once the records' time
// has passed, so they are beyond every value that has committed by then.
func (p *publisher) formers(ctx context.Context, edit *catalog.Edit, moved []*proposal, now base.Timestamp) ([]catalog.Former, error) {
	formers, sequences := edit.Formers(p.schema, now), edit.Redirected(p.schema)
	if len(formers)+len(sequences) == 0 {
		return nil, nil
	}
	for _, m := range moved {
		for i := range formers {
			if formers[i].Job == int64(m.job.ID) {
				formers[i].ReservedAt = m.job.ReservedAt
			}
		}
	}
	if err := p.Clock.WaitPast(ctx, now); err != nil {
		return nil, err
	}
	positions, err := catalog.Positions(ctx, p.Plane, sequences)
	for _, position := range positions {
		formers = append(formers, catalog.Former{At: now, Counter: &position})
	}
	return formers, err
}

// withFormers adds to a version's writes those of its formers for which they have ample room. It stores the others now.
func (p *publisher) withFormers(ctx context.Context, version []clientv3.Op, formers []catalog.Former) ([]clientv3.Op, error) {
	err := history.Store(formers, func(ops ...clientv3.Op) error {
		joined, size := slices.Concat(version, ops), 0
		for _, op := range joined {
			size += len(op.KeyBytes()) + len(op.ValueBytes())
		}
		if len(joined)+catalog.FixedOps > etcdclient.MaxTxnOps || size > batchBytes {
			return p.whileCurrent(ctx)(ops...)
		}
		version = joined
		return nil
	})
	return version, err
}

// whileCurrent returns a function that commits writes, unless another version has been published.
func (p *publisher) whileCurrent(ctx context.Context) func(...clientv3.Op) error {
	return func(ops ...clientv3.Op) error {
		_, err := p.write(ctx, []clientv3.Cmp{catalog.IsCurrent(p.schema.Version)}, ops...)
		return err
	}
}
