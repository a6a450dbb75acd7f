package change

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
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
	held // by its block (stage.go)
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

// commitState is what the commit of DDL has. The gateway writes it too, to report its commit.
type commitState struct {
	Changes    changeList           `json:",omitempty"` // they are removed as they are installed
	Roles      []catalog.RoleChange `json:",omitempty"` // they are installed after the Changes
	Withheld   []catalog.TableID    `json:",omitempty"` // they are offline until both are installed
	Gate       base.IndexID         `json:",omitzero"`  // which the transaction's rows close; 0 if it has none
	Gateway    base.NodeID          `json:",omitzero"`  // which commits those, or has the block that holds the job
	Patience   time.Duration        `json:",omitzero"`  // how long that commit may take
	ReservedAt base.Timestamp       `json:",omitzero"`  // is below that commit; since wire.V6

	Phase    phase             `json:",omitzero"`
	Ready    bool              `json:",omitzero"` // the rows may commit, or the block that holds the job may go on
	Retiring []catalog.TableID `json:",omitempty"`
	// EnforcesKeys says that it has added a foreign key as NOT VALID. It ends only when no commit can escape that.
	EnforcesKeys bool `json:",omitzero"`
}

// A commitJob commits a transaction's DDL.
type commitJob struct {
	basicJob
	*commitState
}

func (j *job) asCommit() commitJob { return commitJob{j.asBasic(), &j.commitState} }

const (
	// Make the reservation ready for its commit point.
	stepPrepare step = "prepare"
	// Learn whether the commit point has passed.
	stepDecide step = "decide"
)

func (j commitJob) next() step {
	switch {
	case j.isOver():
		return stepFinish
	case j.Error != nil || j.Phase != reserved:
		return stepTransition
	case j.Ready:
		return stepDecide
	default:
		return stepPrepare
	}
}

func (j commitJob) action(s step) action {
	switch s {
	case stepPrepare:
		return (*run).prepare
	case stepDecide:
		return (*run).decide
	}
	return j.basicJob.action(s)
}

func (j commitJob) queued() bool { return !j.started() || j.Phase == admitting }

func (j commitJob) cancellable() bool { return !j.InFinalState && j.queued() }

func (j commitJob) removes() bool {
	return len(j.Roles) == 0 && !slices.ContainsFunc(j.Changes, func(c catalog.Change) bool { return c.New != nil })
}

func (j commitJob) extraBytes(s *catalog.Schema) (size int) {
	for _, c := range j.Changes[:j.nextInstalls()] {
		size += max(len(encode(c)), s.StoredBytes(c.ID))
	}
	for _, id := range j.Retiring[:min(len(j.Retiring), maxInstalls)] {
		size += s.StoredBytes(id)
	}
	if len(j.Roles) > 0 {
		size += len(encode(s.Role(j.Roles[0].Name)))
	}
	return size
}

func (j commitJob) objects() int { return min(max(len(j.Changes), len(j.Retiring), 1), maxInstalls) }

func (j commitJob) reachFaultPoint() {
	j.basicJob.reachFaultPoint()
	fault.Reach("change.commit." + [...]string{admitting: "admitting", reserved: "reserved", installing: "installing", retiring: "retiring"}[j.Phase])
}

// Commit begins the job that commits a transaction's DDL, and commits the transaction's rows when
// that is ready for them. It returns their timestamp, and ends the transaction in any case. If it
// returns a job, the caller waits for that to learn the outcome. schema is the transaction's.
func (js *Jobs) Commit(ctx context.Context, statement string, t *table.Txn, schema *catalog.Schema) (_ JobID, _ base.Timestamp, err error) {
	defer t.Rollback()
	if err := js.settleStagedDoubts(ctx, schema); err != nil {
		return 0, 0, err
	}
	j := newJob(changeTables, statement)
	j.Withheld = t.Withheld()
	j.Changes, j.Roles = t.Changes()
	if payload, commits := t.Payload(); commits {
		id, err := js.Sequences.NewID(ctx)
		if err != nil {
			return 0, 0, err
		}
		j.Gate, j.Gateway, j.Patience = base.IndexID(id), js.Plane.Self(), js.Leases.Period()+time.Duration(payload)*time.Second/slowestCommit
		js.holders.Store(j.committer(), nil)
		defer js.holders.Delete(j.committer())
	}
	j.ID, err = js.recordChanges(ctx, j)
	if err != nil || j.Gate == 0 {
		return j.ID, 0, err
	}
	var committed base.Timestamp
	_, err = js.awaitReady(ctx, j.ID)
	if err == nil {
		fault.Reach("change.ready")
		committed, err = t.CommitClosing(ctx, int64(j.ID), j.Gate)
		fault.Reach("change.committed")
	}
	if errors.Is(err, table.ErrObjected) {
		cause, _ := js.Objection(ctx, schema) // it only gives a better message
		err = cmp.Or(cause, err)
	}
	// If the report is lost, the owner learns the outcome from the gate.
	reporting, cancel := context.WithTimeout(context.WithoutCancel(ctx), outageTimeout)
	defer cancel()
	_ = js.amend(reporting, j.ID, func(j *job) error {
		j.asCommit().noteCommit(err)
		return nil
	})
	if err != nil && !pgerr.Is(err, pgerr.CompletionUnknown) {
		return 0, 0, err
	}
	return j.ID, committed, nil
}

// noteCommit records what the gateway has learned of its commit, unless the job is decided already.
func (j commitJob) noteCommit(err error) {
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
func (j commitJob) noteGate(closed bool) {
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

// awaitReady waits until a job is Ready, and this node has its last version. It returns the job's record, if it has one.
func (js *Jobs) awaitReady(ctx context.Context, id JobID) (job, error) {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	changed := make(chan struct{}, 1)
	go js.Plane.Signal(watching, id.key(activePrefix), func() { wake(changed) })
	for heard := time.Now(); ; {
		switch j, err := js.load(ctx, id); {
		case err == nil && j.Error != nil:
			return j, j.Error
		case err == nil && j.Ready:
			return j, js.Leases.AwaitVersion(ctx, j.Version)
		case err == nil:
			heard = time.Now()
		case time.Since(heard) > outageTimeout:
			return job{}, err
		}
		select {
		case <-changed:
		case <-time.After(rereadInterval):
		case <-ctx.Done():
			return job{}, context.Cause(ctx)
		}
	}
}

// needs returns what any of the job's changes needs.
func (j *commitState) needs() (needs catalog.Needs) {
	for _, c := range j.Changes {
		needs |= c.Needs
	}
	return needs
}

// needsFence reports whether every write under an earlier version must have ended before the commit point.
// With a table offline, that is so whenever there is a commit, since it may validate reads.
func (j *commitState) needsFence() bool {
	return j.needs()&(catalog.MustBeEmpty|catalog.Protected) != 0 || j.Gate != 0 && j.needs()&catalog.Offline != 0
}

func (j commitJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	dropped := &gcRecord{ReadUntil: now}
	switch {
	case j.Error != nil && j.Phase == reserved:
		j.abandon(e, &dropped.Garbage)
	case j.Error != nil, j.Phase == retiring:
		return dropped, j.retire(e, &dropped.Garbage)
	case j.Phase == admitting:
		return dropped, j.admit(e, now, &dropped.Garbage)
	default:
		j.install(e, now, &dropped.Garbage)
	}
	return dropped, nil
}

// admit reserves the job's changes, or installs them if one version will do.
func (j commitJob) admit(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) error {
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
	// So does a change feed, which must not pass the time at which it is to send a new column's values.
	awaited := slices.ContainsFunc(j.Changes, func(c catalog.Change) bool { return c.Relabels(e.Schema()) || c.Fills(e.Schema()) })
	if !several && !awaited && len(j.Roles) == 0 && j.Gate == 0 && j.needs() == 0 {
		j.install(e, now, garbage)
		return nil
	}
	for _, c := range j.Changes {
		if several && c.New != nil && c.Base == 0 {
			reservation.Needs[c.ID] |= catalog.Offline
		}
	}
	for _, id := range j.Withheld {
		reservation.Needs[id] |= catalog.Offline | catalog.Withheld
	}
	e.Reserve(reservation)
	j.Phase = reserved
	if j.Gate == 0 && !j.needsFence() {
		j.Phase = installing // the publisher itself waits until the reservation has settled
	}
	return nil
}

// nextInstalls returns how many of the job's changes the next version can install.
func (j *commitState) nextInstalls() (n int) {
	for size := 0; n < min(len(j.Changes), maxInstalls); n++ {
		size += len(encode(j.Changes[n]))
		if size > maxInstallBytes && n > 0 {
			break
		}
	}
	return n
}

func (j commitJob) install(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) {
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
func (j commitJob) installRole(e *catalog.Edit) {
	for name := j.Roles[0].Name; len(j.Roles) > 0 && j.Roles[0].Name == name; j.Roles = j.Roles[1:] {
		if err := e.ChangeRole(j.Roles[0]); err != nil {
			invariant.Violated("job %d cannot change a role that it has reserved: %v", j.ID, err)
		}
	}
}

// abandon ends the reservation of a transaction that has not committed, and so has left nothing on the shards.
func (j commitJob) abandon(e *catalog.Edit, garbage *catalog.Garbage) {
	for _, c := range j.Changes {
		var unused catalog.Garbage
		unused.AddLost(c.New, e.Schema().ObjectByID(c.ID))
		garbage.Sequences = append(garbage.Sequences, unused.Sequences...)
	}
	j.release(e, garbage)
}

func (j commitJob) release(e *catalog.Edit, garbage *catalog.Garbage) {
	e.Release(int64(j.ID))
	if j.Gate != 0 {
		garbage.Indexes = append(garbage.Indexes, j.Gate)
	}
	j.Changes, j.Roles, j.Withheld, j.Phase = nil, nil, nil, retiring
	j.forgetRetired(e.Schema())
}

// retire takes what the job has dropped, or has failed to add, one state down.
func (j commitJob) retire(e *catalog.Edit, garbage *catalog.Garbage) error {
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

func (j commitJob) forgetRetired(s *catalog.Schema) {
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
				return r.fail(ctx, catalog.ErrNotEmpty(t.Name))
			}
		}
	}
	if j.Gate == 0 {
		j.Phase = installing
		return r.propose(ctx, j)
	}
	if err := r.Clock.WaitPast(ctx, j.ReservedAt); err != nil {
		return err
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
		if err == nil && !slices.ContainsFunc(records, func(record lease.Record) bool { return record.Node == j.Gateway }) || r.gatewayHasGivenUp(ctx, j) {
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
	j.asCommit().noteGate(closed)
	return r.save(ctx, j)
}

// committer is the holder under which a gateway vouches for a commit. It is even, and those of Stages are odd.
func (j *job) committer() uint64 { return uint64(j.Gate) << 1 }

// gatewayHasGivenUp reports whether the gateway says that it no longer has the commit, as after a restart.
func (r *run) gatewayHasGivenUp(ctx context.Context, j job) bool {
	asking, cancel := context.WithTimeout(ctx, rereadInterval)
	defer cancel()
	reply, err := holdsMethod.Call(asking, r.Transport, j.Gateway, &holdsRequest{j.committer()})
	return err == nil && !reply.Holds
}

// isBusy reports whether a transition's error only asks it to wait for another job.
func isBusy(err error) bool { return errors.Is(err, catalog.ErrBusy) || errors.As(err, new(busyError)) }
