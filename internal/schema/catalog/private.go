package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/value/expr"
)

// A transaction's DDL edits a private schema: a copy of a published version that only this
// transaction sees. Each statement makes a new one, so a savepoint keeps just a pointer. Safety rests on
// no lock: the transaction fails with 40001 if an object that it has changed is changed by another
// first. At COMMIT the differences become Changes (change.go).

// firstPrivateID is where the ids of a transaction's objects begin. Their rows are written before
// the catalog knows of them, so they cannot come from the catalog's own counter.
const firstPrivateID = 1 << 24

var privateIDs = Sequence{Start: firstPrivateID, Increment: 1} // no other sequence has the id 0

// NewID returns an id for an object of a private schema.
func (s *Sequences) NewID(ctx context.Context) (uint32, error) {
	id, err := s.Next(ctx, &privateIDs)
	if id > math.MaxInt32 {
		return 0, pgerr.New(pgerr.ProgramLimitExceeded, "the cluster has run out of ids for tables and indexes")
	}
	return uint32(id), err
}

// Forget removes the counters of sequences that no published schema has had. It does not wait for etcd.
func (s *Sequences) Forget(ids []SequenceID) {
	var ops []clientv3.Op
	for _, id := range ids {
		if _, used := s.blocks.LoadAndDelete(id); used {
			ops = append(ops, id.Forget())
		}
	}
	for some := range slices.Chunk(ops, etcdclient.MaxTxnOps) {
		go func() { _, _ = s.etcd.Txn(context.Background()).Then(some...).Commit() }() // a counter that stays does no harm
	}
}

// Needs says what the commit of a change to a table must do, besides installing its definition.
type Needs uint16

// The needs. They are stored, so their values are fixed.
const (
	// Offline keeps statements off the table for one version, because the two definitions
	// are not safe side by side.
	Offline Needs = 1 << iota
	// MustBeEmpty is Offline, and fails the commit if the table has a stored row. The transaction
	// has given it an index or a constraint without a scan.
	MustBeEmpty
	// Protected keeps the table's unique keys from being removed, until every node knows of a
	// new foreign key that refers to them.
	Protected
	// Copied comes only from a node of format 6, whose transaction may have copied the table without a lock. See Table.CopiedAt.
	Copied
	// These come with Offline and a new primary index, and are only for the catalog's history. A node of format version 5 ignores them.
	// Emptied says that the index has none of the table's former rows, and Written that the transaction has also written the table.
	Emptied
	Written
	// Discarded says that the commit stores rows in the index that it gives up, for the change feed. Only format 6 sets it.
	Discarded
	// Transcribed comes with a new primary index, and says that the commit's transcript tells the feed of that. Since wire.V7.
	Transcribed
	// Spilled comes with a new primary index, and says that the transaction has stored rows there before its commit (table/spill.go).
	// Unless the table is also Emptied, it had none before. Since wire.V7.
	Spilled
	// Withheld comes with Offline, and only in a reservation: the table has rows that the transaction has written or
	// locked. It needs no format version, since a node looks only at the needs that it knows.
	Withheld
)

// IsPrivate reports whether s is a transaction's own.
func (s *Schema) IsPrivate() bool { return s.published != nil }

// Published returns the version that a private schema is based on, and otherwise s.
func (s *Schema) Published() *Schema { return cmp.Or(s.published, s) }

// Drafts reports whether s is private, and its transaction has made, dropped or altered an object.
func (s *Schema) Drafts(id TableID) bool {
	_, touched := s.drafted[id] // any other differs at most in the version of an enum that it uses
	return touched && s.tables[id] != s.published.tables[id]
}

// BytesBeyond returns about how much memory a private schema keeps that an earlier one, which may be nil, does not.
func (s *Schema) BytesBeyond(earlier *Schema) int {
	if s == earlier {
		return 0
	}
	const entryBytes = 32 // in a map
	bytes := entryBytes * (len(s.drops) + len(s.tables) + len(s.byName) + len(s.byIndex) + len(s.children) + len(s.roles) +
		len(s.sizes) + len(s.enums) + len(s.drafted))
	earlier = cmp.Or(earlier, s.Published())
	for id := range s.drafted {
		if t := s.tables[id]; t != nil && t != earlier.tables[id] {
			bytes += t.encodedSize()
		}
	}
	return bytes
}

// NewSequences returns the sequences that a private schema has, and its published one lacks.
func (s *Schema) NewSequences() []SequenceID {
	var ids, old []SequenceID
	for id := range s.drafted {
		if s.Drafts(id) {
			ids = append(ids, cmp.Or(s.tables[id], new(Table)).SequenceIDs()...)
			old = append(old, cmp.Or(s.published.tables[id], new(Table)).SequenceIDs()...)
		}
	}
	return slices.DeleteFunc(ids, func(id SequenceID) bool { return slices.Contains(old, id) })
}

// TurnsBack reports whether s is private, and has altered a published sequence so that it may return to values
// that it has passed. Both definitions have one counter, which no rollback restores.
func (s *Schema) TurnsBack(sequence *Sequence) bool {
	for id := range s.drafted {
		for old := range s.published.sequencesOf(s.published.tables[id]) {
			if old.ID == sequence.ID {
				return old.Increment > 0 != (sequence.Increment > 0) || sequence.Cycle && !old.Cycle
			}
		}
	}
	return false
}

func (s *Schema) private() *Schema {
	next := s.successor()
	next.Version, next.Edition, next.published = s.Version, rand.Uint64()|1, s.Published()
	next.drafted, next.roleChanges, next.stagings, next.skipped = map[TableID]Needs{}, s.roleChanges, s.stagings, s.skipped
	maps.Copy(next.drafted, s.drafted)
	return next
}

// EditPrivately begins a DDL statement. The edit's Schema is a private one.
func (s *Schema) EditPrivately(ids func() (uint32, error)) *Edit {
	return &Edit{previous: s, next: s.private(), ids: ids}
}

// Require touches a table, and records what the commit must do for it.
func (e *Edit) Require(id TableID, needs Needs) {
	e.Touch(id)
	e.next.drafted[id] |= needs
}

// MustBeEmpty reports whether the commit of a private schema has that need for a table.
func (s *Schema) MustBeEmpty(id TableID) bool { return s.drafted[id]&MustBeEmpty != 0 }

// Protect is Touch for the table that a new foreign key refers to.
func (e *Edit) Protect(id TableID) { e.Require(id, Protected) }

// ErrBusy says that another change to an object is about to end. The statement should run again
// under the next version.
var ErrBusy = errors.New("catalog: another schema change is under way")

// A StagedError is ErrBusy, for a table that another block has staged in some version. That lasts as long as the block's client likes.
type StagedError struct {
	Table   TableID
	Version uint64
}

func (StagedError) Error() string { return ErrBusy.Error() }
func (StagedError) Unwrap() error { return ErrBusy }

// maxRoleChanges bounds those of one transaction, which are made again whenever its schema is rebased.
const maxRoleChanges = 1000

// Finish ends a DDL statement. It returns the private schema, or why the statement must fail.
func (e *Edit) Finish() (*Schema, error) {
	s, grew := e.next, false
	if e.failure != nil {
		return nil, e.failure
	}
	if len(s.roleChanges) > maxRoleChanges {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "a transaction can make at most %d changes to roles", maxRoleChanges)
	}
	for _, id := range e.changed {
		old, t := s.published.tables[id], s.tables[id]
		if old != nil && (old != t || old.Alteration != nil) && !s.holds(old) {
			if err := s.published.CheckIdle(old); err != nil {
				return nil, err
			}
		}
		if t != nil && (s.sizes[id] == 0 || s.sizes[id] > s.published.sizes[id]) {
			if err := t.checkSize(); err != nil {
				return nil, err
			}
			grew = true
		}
	}
	if err := s.published.checkReliances(s); err != nil {
		return nil, err
	}
	if err := e.touchNewSequences(); err != nil {
		return nil, err
	}
	if grew {
		return s, s.checkTotals()
	}
	return s, nil
}

// touchNewSequences touches each sequence that a default has come to draw from, in whatever way, and refuses one that is missing.
// A default has only its sequence's name, which a concurrent rename or drop would leave dangling.
func (e *Edit) touchNewSequences() error {
	for _, id := range e.changed {
		before := e.next.published.tables[id].drawnFrom()
		for _, name := range e.next.tables[id].drawnFrom() {
			if slices.Contains(before, name) {
				continue
			}
			found, ok := e.next.Sequence(name)
			if !ok {
				return pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", name.Local).WithDetail("A default of %s draws from it.", e.next.tables[id].Name)
			}
			e.Touch(found.Record.ID)
		}
	}
	return nil
}

// drawnFrom returns the sequences that the defaults of a table, which may be nil, name.
func (t *Table) drawnFrom() (names []Name) {
	for i := 0; t != nil && i < len(t.Columns); i++ {
		t.Columns[i].Default.Walk(func(e *expr.Expr) bool {
			if name, ok := DrawsFrom(e); ok {
				names = append(names, name)
			}
			return true
		})
	}
	return names
}

// CheckIdle returns ErrBusy if a brief change to a table is under way, or a block's. A build may take hours, so
// for that it returns an error for the client.
func (s *Schema) CheckIdle(t *Table) error {
	if t.IsStaged() {
		return StagedError{t.ID, s.Version}
	}
	if t.Alteration != nil {
		return InUse("cannot change %q because an ALTER TABLE is under way on it", t.Name)
	}
	for _, ix := range t.Indexes {
		if ix.IsPaired() {
			return errPaired(ix)
		}
		// An index is Published once it has become readable, and stays so while it is dropped.
		if !ix.Published || ix.Replaces != 0 {
			return InUse("cannot change %q because index %q is being built on it", t.Name, ix.Name)
		}
	}
	if t.IsRetiring() || s.Reserved([]TableID{t.ID}, nil) || slices.ContainsFunc(t.Indexes, func(ix *Index) bool { return !ix.State.Reads() }) {
		return ErrBusy
	}
	return nil
}

// InUse returns the error for a change that conflicts with a job which may take long.
func InUse(format string, args ...any) error {
	return pgerr.New(pgerr.ObjectInUse, format, args...).
		WithHint("Find the build in ledgerline.jobs. Wait for it, or stop it with ledgerline.cancel_job(id).")
}

// ErrConflict returns the error of a transaction whose DDL has lost to another's.
func ErrConflict(name string) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access due to a concurrent change to the definition of %q", name)
}

// Rebase returns a private schema with the same changes as s, based on a later version. The
// reservation of the given job, which is the transaction's own, is left out.
func (s *Schema) Rebase(published *Schema, job int64) (*Schema, error) {
	if s.published == published {
		return s, nil
	}
	if err := s.CheckRolesIn(published); err != nil {
		return nil, err
	}
	next, ids := published.private(), slices.Sorted(maps.Keys(s.drafted))
	next.drafted, next.stagings, next.skipped = s.drafted, s.stagings, s.skipped
	next.release(job)
	followed := map[TableID]*Table{}
	for _, id := range ids {
		if old := s.published.tables[id]; !sameDefinition(s.withoutStaging(old), s.withoutStaging(published.tables[id])) {
			followed[id] = s.spillUnder(published, id)
			if followed[id] == nil {
				return nil, ErrConflict(cmp.Or(old, published.tables[id]).Name)
			}
		}
		if s.Drafts(id) {
			next.remove(id)
		}
	}
	for _, id := range ids {
		if t := cmp.Or(followed[id], s.tables[id]); t != nil && s.Drafts(id) {
			if err := next.checkStillFree(t, s.published.tables[id] == nil); err != nil {
				return nil, err
			}
			next.put(t)
			next.sizes[id] = s.sizes[id]
		}
	}
	return next, cmp.Or(next.checkScopes(ids), next.changeRoles(s.roleChanges))
}

func sameDefinition(a, b *Table) bool {
	if a == b {
		return true
	}
	first, _ := json.Marshal(a) // both were decoded from JSON
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
