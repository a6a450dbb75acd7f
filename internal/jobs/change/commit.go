package change

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table"
)

// A transaction's DDL is committed by a job, which makes it atomic with the transaction's rows,
// although those are on the shards and the catalog is in etcd:
//
//  1. Reserve. One version reserves the objects and their new names, if no other change has come
//     first. It takes offline the tables whose two definitions are not safe side by side, and those
//     with rows that some user must no longer read, or that the old definitions would misread.
//  2. Decide. The gateway commits the rows, and in the same transaction closes a gate (package
//     gate). That is the commit point. If it does not report in time the owner objects at the
//     gate, and the shard decides which came first.
//  3. Install. The next version has the new definitions or, after a failure, only ends the reservation.
//  4. Retire. Further versions take what was dropped through F1's states.
//
// Without rows, or reads to validate, there is nothing to decide. If no table need be offline either, the first version installs.

// A phase says how far a job of the kind changeTables has come. It is stored, so the values are fixed.
type phase uint8

const (
	admitting phase = iota // its Changes have yet to be reserved or installed
	reserved
	installing // the commit point has passed
	retiring

	// These come first in an ALTER TABLE that visits the rows (alter.go).
	filling
	building
	validating
)

const (
	// maxChangeBytes bounds a job's record with a transaction's definitions. One request to etcd must
	// hold that, the largest definition and the largest list of reservations.
	maxChangeBytes = 544 << 10
	// maxInstalls and maxInstallBytes bound what one version does for a job, to fit in a transaction of etcd.
	// An install writes up to three keys. If there are more, all the tables wait offline for the last.
	maxInstalls, maxInstallBytes = 36, 128 << 10
	// slowestCommit is the rate, in bytes a second, at which the owner expects a transaction's rows to commit.
	slowestCommit = 256 << 10
)

// Commit begins the job that commits a transaction's DDL, and commits the transaction's rows when
// that is ready for them. It returns their timestamp, and ends the transaction in any case. If it
// returns a job, the caller waits for that to learn the outcome.
func (js *Jobs) Commit(ctx context.Context, statement string, t *table.Txn) (_ JobID, _ base.Timestamp, err error) {
	defer t.Rollback()
	j := job{Kind: changeTables, Statement: statement, Withheld: t.Withheld()}
	j.Changes, j.Roles = t.Changes()
	if payload, commits := t.Payload(); commits {
		id, err := js.Sequences.NewID(ctx)
		if err != nil {
			return 0, 0, err
		}
		j.Gate, j.Gateway, j.Patience = base.IndexID(id), js.Plane.Self(), js.Leases.Period()+time.Duration(payload)*time.Second/slowestCommit
	}
	j.ID, err = js.recordChanges(ctx, j)
	if err != nil || j.Gate == 0 {
		return j.ID, 0, err
	}
	var committed base.Timestamp
	err = js.awaitReady(ctx, j.ID)
	if err == nil {
		fault.Reach("change.ready")
		committed, err = t.CommitClosing(ctx, int64(j.ID), j.Gate)
		fault.Reach("change.committed")
	}
	// If the report is lost, the owner learns the outcome from the gate.
	reporting, cancel := context.WithTimeout(context.WithoutCancel(ctx), outageTimeout)
	defer cancel()
	_ = js.amend(reporting, j.ID, func(j *job) error {
		j.noteCommit(err)
		return nil
	})
	if err != nil && !pgerr.Is(err, pgerr.CompletionUnknown) {
		return 0, 0, err
	}
	return j.ID, committed, nil
}

// noteCommit records what the gateway has learned of its commit, unless the job is decided already.
func (j *job) noteCommit(err error) {
	switch {
	case j.ended() || j.Error != nil || j.Phase > reserved:
	case err == nil:
		j.Phase = installing
	case pgerr.Is(err, pgerr.CompletionUnknown):
		j.Patience = 0
	default:
		j.Error = pgerr.From(err)
	}
}

// noteGate records the outcome that the owner has found at the gate.
func (j *job) noteGate(closed bool) {
	if closed {
		j.Phase = installing
	} else {
		j.Error = table.ErrAbandoned
	}
}

func (js *Jobs) recordChanges(ctx context.Context, j job) (JobID, error) {
	if len(encode(j)) > maxChangeBytes {
		return 0, pgerr.New(pgerr.ProgramLimitExceeded, "the definitions that a transaction changes can take at most %d bytes, compressed", maxChangeBytes).
			WithHint("Commit in smaller pieces.")
	}
	return js.submit(ctx, j)
}

// awaitReady waits until a job is ready for its transaction's rows, and this node knows of its reservation.
func (js *Jobs) awaitReady(ctx context.Context, id JobID) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	changed := make(chan struct{}, 1)
	go js.Plane.Watch(watching, id.key(activePrefix), func(control.Update) { wake(changed) })
	for heard := time.Now(); ; {
		switch j, err := js.load(ctx, id); {
		case err == nil && j.Error != nil:
			return j.Error
		case err == nil && j.Ready:
			return js.Leases.AwaitVersion(ctx, j.Version)
		case err == nil:
			heard = time.Now()
		case time.Since(heard) > outageTimeout:
			return err
		}
		select {
		case <-changed:
		case <-time.After(rereadInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// needs returns what any of the job's changes needs.
func (j *job) needs() (needs catalog.Needs) {
	for _, c := range j.Changes {
		needs |= c.Needs
	}
	return needs
}

// needsFence reports whether every write under an earlier version must have ended before the commit point.
// With a table offline, that is so whenever there is a commit, since it may validate reads.
func (j *job) needsFence() bool {
	return j.needs()&(catalog.MustBeEmpty|catalog.Protected) != 0 || j.Gate != 0 && j.needs()&catalog.Offline != 0
}

// transitionTables is transition for a job of the kind changeTables.
func (j *job) transitionTables(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	dropped := &gcRecord{ReadUntil: now}
	switch {
	case j.Error != nil && j.Phase == reserved:
		j.abandon(e, &dropped.Garbage)
	case j.Detached && j.mayRestart() && (j.Phase == building || j.Phase == validating):
		return dropped, j.restartAlteration(e, &dropped.Garbage)
	case j.Error != nil, j.Phase == retiring:
		return dropped, j.retire(e, &dropped.Garbage)
	case j.Alteration != nil:
		return nil, j.beginAlteration(e)
	case j.Phase == building:
		return dropped, j.continueAlteration(e, now, &dropped.Garbage)
	case j.Phase == admitting:
		return dropped, j.admit(e, now, &dropped.Garbage)
	default:
		j.install(e, now, &dropped.Garbage)
	}
	return dropped, nil
}

// admit reserves the job's changes, or installs them if one version will do.
func (j *job) admit(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) error {
	reservation, err := e.Schema().Admit(int64(j.ID), j.Changes, j.Roles)
	if err != nil {
		return err
	}
	if e.Schema().Reserved(j.Withheld, nil) {
		return catalog.ErrBusy
	}
	if !j.started() && (len(j.Withheld) > 0 || slices.ContainsFunc(j.Changes, func(c catalog.Change) bool { return c.Interrupts(e.Schema()) })) {
		// A node that has just failed would prolong the interruption by its lease. This version changes
		// nothing, and the next waits for that lease while the table is still in service.
		e.Release(int64(j.ID))
		return nil
	}
	several := j.nextInstalls() < len(j.Changes)
	// A dump waits for a reservation, so none has the old labels at a snapshot after their install.
	relabels := slices.ContainsFunc(j.Changes, func(c catalog.Change) bool { return c.Relabels(e.Schema()) })
	if !several && !relabels && len(j.Roles) == 0 && j.Gate == 0 && j.needs() == 0 {
		j.install(e, now, garbage)
		return nil
	}
	for _, c := range j.Changes {
		if several && c.New != nil && c.Base == 0 {
			reservation.Needs[c.ID] |= catalog.Offline
		}
	}
	for _, id := range j.Withheld {
		reservation.Needs[id] |= catalog.Offline
	}
	e.Reserve(reservation)
	j.Phase = reserved
	if j.Gate == 0 && !j.needsFence() {
		j.Phase = installing // the publisher itself waits until the reservation has settled
	}
	return nil
}

// nextInstalls returns how many of the job's changes the next version can install.
func (j *job) nextInstalls() (n int) {
	for size := 0; n < min(len(j.Changes), maxInstalls); n++ {
		size += len(encode(j.Changes[n]))
		if size > maxInstallBytes && n > 0 {
			break
		}
	}
	return n
}

func (j *job) install(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) {
	n, done := j.nextInstalls(), len(j.Changes)+len(j.Roles) == 0
	j.Phase = installing
	for _, c := range j.Changes[:n] {
		j.EnforcesKeys = j.EnforcesKeys || addsUnvalidatedKey(e.Schema(), c)
		e.Install(c, now, garbage)
		t := e.Schema().ObjectByID(c.ID)
		if t == nil || c.Touch {
			continue
		}
		if t.IsRetiring() && !slices.Contains(j.Retiring, t.ID) {
			j.Retiring = append(slices.Clip(j.Retiring), t.ID)
		}
		for _, ix := range t.Indexes {
			j.ReadableAt = max(j.ReadableAt, ix.ReadableAt)
		}
	}
	j.Changes = j.Changes[n:]
	if n == 0 && len(j.Roles) > 0 {
		j.installRole(e)
	}
	// Withheld rows wait for one more version. Whoever sees them then finds the definitions on every node.
	if done || len(j.Changes)+len(j.Roles)+len(j.Withheld) == 0 {
		j.release(e, garbage)
	}
}

// installRole makes the next changes to roles, as long as they are to the same one. A role's record can be large, so each has a version of its own.
func (j *job) installRole(e *catalog.Edit) {
	for name := j.Roles[0].Name; len(j.Roles) > 0 && j.Roles[0].Name == name; j.Roles = j.Roles[1:] {
		if err := e.ChangeRole(j.Roles[0]); err != nil {
			invariant.Violated("job %d cannot change a role that it has reserved: %v", j.ID, err)
		}
	}
}

// abandon ends the reservation of a transaction that has not committed, and so has left nothing on the shards.
func (j *job) abandon(e *catalog.Edit, garbage *catalog.Garbage) {
	for _, c := range j.Changes {
		var unused catalog.Garbage
		unused.AddLost(c.New, e.Schema().ObjectByID(c.ID))
		garbage.Sequences = append(garbage.Sequences, unused.Sequences...)
	}
	j.release(e, garbage)
}

func (j *job) release(e *catalog.Edit, garbage *catalog.Garbage) {
	e.Release(int64(j.ID))
	if j.Gate != 0 {
		garbage.Indexes = append(garbage.Indexes, j.Gate)
	}
	j.Changes, j.Roles, j.Withheld, j.Phase = nil, nil, nil, retiring
	j.forgetRetired(e.Schema())
}

// retire takes what the job has dropped, or has failed to add, one state down.
func (j *job) retire(e *catalog.Edit, garbage *catalog.Garbage) error {
	some := j.Retiring[:min(len(j.Retiring), maxInstalls)]
	if e.Schema().Reserved(some, nil) {
		return catalog.ErrBusy
	}
	for i, size := 0, 0; i < len(some) && size <= maxInstallBytes; i++ {
		size += e.Schema().StoredBytes(some[i])
		if i == 0 || size <= maxInstallBytes {
			e.Retire(some[i], garbage)
		}
	}
	e.Release(int64(j.ID)) // so that there is a version, even with nothing to retire
	j.Changes, j.Phase = nil, retiring
	j.forgetRetired(e.Schema())
	return nil
}

func (j *job) forgetRetired(s *catalog.Schema) {
	j.Retiring = slices.DeleteFunc(slices.Clone(j.Retiring), func(id catalog.TableID) bool {
		t := s.TableByID(id)
		return t == nil || !t.IsRetiring()
	})
	j.InFinalState = len(j.Retiring) == 0
}

// prepare makes a reservation ready for the commit point. Every node must know of it by then, so that a
// statement or a backup which sees the transaction's rows can wait for its definitions.
func (r *run) prepare(ctx context.Context, j job) error {
	if err := r.settle(ctx, j.Version, &r.waiting); err != nil {
		return err
	}
	if j.needsFence() {
		if _, err := r.fence(ctx, j.Version, &r.waiting); err != nil {
			return err
		}
	}
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return err
	}
	for _, c := range j.Changes {
		if t := schema.TableByID(c.ID); c.Needs&catalog.MustBeEmpty != 0 && t != nil {
			if empty, err := r.Tables.IsEmpty(ctx, t); err != nil {
				return err
			} else if !empty {
				return r.fail(ctx, pgerr.New(pgerr.SerializationFailure, "could not serialize access: table %q was altered as an empty one, and another transaction has since inserted into it", t.Name))
			}
		}
	}
	if j.Gate == 0 {
		j.Phase = installing
		return r.propose(ctx, j)
	}
	j.Ready = true
	return r.save(ctx, j)
}

// decide waits for the gateway's report, which interrupts it. If none comes, it settles the outcome at the gate.
func (r *run) decide(ctx context.Context, j job) error {
	r.waiting.setText("the commit of the transaction's rows")
	defer r.waiting.set(nil)
	for began := time.Now(); time.Since(began) < r.current().Patience && async.Sleep(ctx, reportInterval); {
		records, err := r.Leases.Records(ctx)
		if err == nil && !slices.ContainsFunc(records, func(record lease.Record) bool { return record.Node == j.Gateway }) {
			break
		}
	}
	closed, err := r.gate(j.Gate).Bar(ctx, table.ErrAbandoned)
	if err != nil {
		return err
	}
	j = r.current()
	if j.next() != stepDecide {
		return errStale
	}
	j.noteGate(closed)
	return r.save(ctx, j)
}

// isBusy reports whether a transition's error only asks it to wait for another job.
func isBusy(err error) bool { return errors.Is(err, catalog.ErrBusy) || errors.As(err, new(busyError)) }
