// Package history keeps the catalog's former definitions for as long as the shards keep the rows that they describe.
// With them a table can be read as of a time before it was dropped, truncated or altered.
//
// Invariants:
//
//   - A record says that an object had a definition at a time. It is written before the version that outdates the
//     definition, and is true whether or not that version is then published.
//   - So an object's definition at any time is that of its first record from then on, or else the present one.
//   - No record is deleted until the GC safe point has passed its time.
//
// The making of an object leaves no record. Before it, a table reads as empty.
package history

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

const (
	prefix = "history/"
	// These keep a request and a reply within etcd's limits.
	recordsAtOnce, bytesAtOnce = 64, 256 << 10
)

// A Record says that an object had a definition at a time.
type Record struct {
	At     base.Timestamp
	Object *catalog.Table
	// Checks is the ChecksDigest of the definition, since Object has none.
	Checks uint64 `json:",omitzero"`
	// ReservedAt, unless it is 0, is a time before the rows of the transaction that has outdated the definition.
	ReservedAt base.Timestamp `json:",omitzero"`
	// Needs are those of the change that has outdated it.
	Needs catalog.Needs `json:",omitzero"`
	// LostKeys marks a record that is no definition. It says only that Object's unique indexes held until At, or for the
	// transaction that has dropped them, until some statement. The change feed orders updates by them.
	LostKeys bool `json:",omitzero"`
	// Backup marks a record that says only that a backup has its snapshot at that time (backup.go).
	Backup bool `json:",omitzero"`
}

func keysFrom(at base.Timestamp) string { return fmt.Sprintf("%s%020d/", prefix, at) }

// Key returns the key of the record in etcd.
func (r Record) Key() string {
	key := fmt.Sprint(keysFrom(r.At), r.Object.ID)
	if r.LostKeys {
		key += "/keys"
	}
	return key
}

// Store stores records of the current definitions. write commits one transaction, on condition that they still are.
func Store[R interface{ Key() string }](records []R, write func(...clientv3.Op) error) error {
	for len(records) > 0 {
		var ops []clientv3.Op
		for size := 0; len(records) > 0 && len(ops) < recordsAtOnce && size < bytesAtOnce; records = records[1:] {
			value, err := json.Marshal(records[0])
			if err != nil {
				return err
			}
			ops, size = append(ops, clientv3.OpPut(records[0].Key(), string(value))), size+len(value)
		}
		if err := write(ops...); err != nil {
			return err
		}
	}
	return nil
}

// Expired returns the writes that delete the records below the GC safe point, if there are any.
func Expired(ctx context.Context, etcd clientv3.KV, safePoint base.Timestamp) (deletions []clientv3.Op, err error) {
	for _, keys := range [][2]string{{prefix, keysFrom(safePoint)}, {catalog.FormerPrefix, catalog.FormersFrom(safePoint)}} {
		reply, err := etcd.Get(ctx, keys[0], clientv3.WithRange(keys[1]), clientv3.WithCountOnly())
		if err != nil {
			return nil, err
		}
		if reply.Count > 0 {
			deletions = append(deletions, clientv3.OpDelete(keys[0], clientv3.WithRange(keys[1])))
		}
	}
	return deletions, nil
}

// A Past is the catalog as of a time.
type Past struct {
	*catalog.Schema
	// Through has, for each object that may have changed since, a time up to which it has not.
	Through map[catalog.TableID]base.Timestamp
	// Needs has those of the change at that time.
	Needs map[catalog.TableID]catalog.Needs
	// LostKeys has the records of that kind from the time on, oldest first.
	LostKeys []Record
	// Committing, if set, is of a table that a transaction has yet to change at that time, whose rows may have committed.
	Committing *Record
}

// At returns the catalog as of a time at or above the GC safe point. present must have been the newest version after that time.
func At(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, at base.Timestamp) (Past, error) {
	var former []*catalog.Table
	through, needs := map[catalog.TableID]base.Timestamp{}, map[catalog.TableID]catalog.Needs{}
	var lostKeys []Record
	var committing *Record
	err := scanAll(ctx, etcd, at, func(r Record) {
		if r.LostKeys {
			lostKeys = append(lostKeys, r)
		} else if r.isDefinition() && through[r.Object.ID] == 0 {
			former, through[r.Object.ID], needs[r.Object.ID] = append(former, r.Object), r.At, r.Needs
			if (r.isOfPartialCommit() || r.Needs&catalog.Discarded != 0 && r.ReservedAt != 0) && r.ReservedAt < at {
				committing = &r
			}
		}
	})
	if err != nil {
		return Past{}, err
	}
	return Past{present.Reverted(former), through, needs, lostKeys, committing}, nil
}

// Unaltered returns the last time, from a given one on, that has nothing of a transaction which has outdated a definition.
// That is 0 if there has been none. It is before the record's own time, at which a change feed has a table's new rows.
// A change to a view or a routine does not count, and nor does one that leaves a scope its name, a sequence its name and counter, or a table its name, columns, checks, keys and sequences.
// present must have been the newest version after any time that the caller goes on to rely on.
func Unaltered(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, since base.Timestamp) (through base.Timestamp, err error) {
	count := func(r Record) {
		last := max(cmp.Or(r.ReservedAt, r.At)-1, since)
		through = min(cmp.Or(through, last), last)
	}
	tables := map[catalog.TableID]Record{} // whose next definition is yet to be seen
	follow := func(id catalog.TableID, next Record) {
		if r, found := tables[id]; found && !r.isKeptIn(next, present) {
			count(r)
		}
		delete(tables, id)
	}
	err = scan(ctx, etcd, since, func(r Record) {
		follow(r.Object.ID, r)
		switch {
		case r.Object.View != nil || r.Object.Materialized != nil || r.Object.Routine != nil:
		case r.Object.IsTable() || r.Object.Scope != nil || r.Object.Sequence != nil:
			tables[r.Object.ID] = r
		default:
			count(r)
		}
	})
	for id := range tables {
		follow(id, recordOf(present.ObjectByID(id)))
	}
	return through, err
}

// recordOf returns a record without a time. That of no table is zero.
func recordOf(t *catalog.Table) Record {
	if t == nil {
		return Record{}
	}
	return Record{Object: t, Checks: t.ChecksDigest()}
}

func (r Record) isKeptIn(next Record, present *catalog.Schema) bool {
	old, t := r.Object, next.Object
	return t != nil && t.FullName() == old.FullName() && slices.Equal(t.SequenceIDs(), old.SequenceIDs()) && (!t.IsTable() || r.hasColumnsOf(next, present))
}

func (r Record) hasColumnsOf(other Record, present *catalog.Schema) bool {
	return r.Checks == other.Checks && r.Object.BareColumns(present) == other.Object.BareColumns(present) &&
		maps.Equal(notNullBySlot(r.Object), notNullBySlot(other.Object))
}

// notNullBySlot leaves out hidden columns, such as that of a job which has failed.
func notNullBySlot(t *catalog.Table) map[int]bool {
	notNull := map[int]bool{}
	for slot, c := range t.Columns {
		if !c.Hidden {
			notNull[slot] = c.NotNull
		}
	}
	return notNull
}

// SameColumns reports whether each table of a schema has had its name, columns, checks and keys ever since a time, and each sequence its name and counter.
func SameColumns(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, since base.Timestamp) (bool, error) {
	same := true
	err := scan(ctx, etcd, since, func(r Record) {
		if t := present.ObjectByID(r.Object.ID); t != nil {
			same = same && (t.View != nil || r.isKeptIn(recordOf(t), present))
		} else if _, hasHeir := present.Sequence(r.Object.FullName()); hasHeir {
			same = false
		}
	})
	return same, err
}

// PartialCommits returns pairs of times, from a given one on, strictly between which a backup may have only a part of a
// transaction: its rows have committed, and its DDL is yet to be installed. Those that end latest for a
// transaction come first. present must have been the newest version before the call.
func PartialCommits(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, since base.Timestamp) (periods [][2]base.Timestamp, _ error) {
	formers, err := FormersSince(ctx, etcd, since)
	if err != nil {
		return nil, err
	}
	for _, f := range formers.Atomic(present) {
		if f.ReservedAt != 0 { // a Former still holds at its own time, which may be the greatest
			periods = append(periods, [2]base.Timestamp{f.ReservedAt, max(f.At, f.At+1)})
		}
	}
	err = scan(ctx, etcd, since, func(r Record) { // a truncation or a fill may leave no Former
		if r.isOfPartialCommit() {
			periods = append(periods, [2]base.Timestamp{r.ReservedAt, r.At})
		}
	})
	return slices.Compact(periods), err
}

func (r Record) isOfPartialCommit() bool {
	return r.ReservedAt != 0 && r.ReservedAt < r.At && r.Object.IsTable() && r.Object.Materialized == nil
}

// LastChanges returns the time of each object's last record from a time on. For one that is gone, that is its drop.
func LastChanges(ctx context.Context, etcd clientv3.KV, since base.Timestamp) (map[catalog.TableID]base.Timestamp, error) {
	last := map[catalog.TableID]base.Timestamp{}
	return last, scan(ctx, etcd, since, func(r Record) { last[r.Object.ID] = r.At })
}

// Shape stands for a table's id, name, columns, checks, keys and sequences. That of no table is empty.
func Shape(t *catalog.Table) string { return recordOf(t).shape() }

func (r Record) shape() string {
	t := r.Object
	if t == nil || !t.IsTable() {
		return ""
	}
	hash := xxhash.New()
	fmt.Fprintln(hash, t.ID, t.Namespace, t.Name, r.Checks, t.SequenceIDs(), t.Primary().Columns())
	for _, c := range t.Columns {
		if !c.Hidden {
			fmt.Fprintln(hash, c.Name, c.Type.OID(), c.Type.Mod, c.NotNull, c.Collation)
		}
	}
	return fmt.Sprintf("%x", hash.Sum64())
}

// ShapesAt returns the Shape that each table had at a time, by the records.
func ShapesAt(ctx context.Context, etcd clientv3.KV, present *catalog.Schema, at base.Timestamp) (map[string]bool, error) {
	shapes, recorded := map[string]bool{}, map[catalog.TableID]bool{}
	first := func(r Record) {
		if !recorded[r.Object.ID] {
			shapes[r.shape()], recorded[r.Object.ID] = true, true
		}
	}
	err := scan(ctx, etcd, at, first)
	for _, t := range present.Tables() {
		first(recordOf(t))
	}
	return shapes, err
}

// isDefinition is also false for the record of a setval in format 6, which has no Object.
func (r Record) isDefinition() bool { return r.Object != nil && !r.LostKeys }

// scan shows visit the records of definitions from a time on, oldest first.
func scan(ctx context.Context, etcd clientv3.KV, since base.Timestamp, visit func(Record)) error {
	return scanAll(ctx, etcd, since, func(r Record) {
		if r.isDefinition() {
			visit(r)
		}
	})
}

func scanAll(ctx context.Context, etcd clientv3.KV, since base.Timestamp, visit func(Record)) error {
	return scanKeys(ctx, etcd, keysFrom(since), prefix, visit)
}

// scanKeys shows visit the records that have some prefix, from one key on.
func scanKeys[R any](ctx context.Context, etcd clientv3.KV, from, prefix string, visit func(R)) error {
	for more := true; more; {
		reply, err := etcd.Get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(recordsAtOnce))
		if err != nil {
			return err
		}
		for _, kv := range reply.Kvs {
			var r R
			if err := json.Unmarshal(kv.Value, &r); err != nil {
				return fmt.Errorf("decoding %s: %w", kv.Key, err)
			}
			visit(r)
			from = string(kv.Key) + "\x00"
		}
		more = reply.More
	}
	return nil
}
