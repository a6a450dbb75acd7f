package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// A foreign key is enforced at the commit, like a unique index, under the schema of that moment and
// at one shard: the one that has the parent's key. See reference_commit.go.
//
//   - A commit that makes a row refer to a key expects the key to be present. It also leaves a
//     timestamp on the key's reference mark.
//   - A commit that removes a key has looked for rows that refer to it, at some timestamp. It expects
//     that the mark is no newer than that.
//
// So of a child's commit and a remover's, whichever reaches that shard second is refused. Its gateway
// then does the statement's work again, and either reports a violation or tries once more. The work
// at the end of a statement (reference_child.go, reference_parent.go) runs the actions, reports errors
// early, and takes the locks that make the two wait for each other. None of that is needed to prevent an orphan.
//
// But a child refers to a row, and must not miss that row's action and end up with another that has taken the key.
// That rests on the parent's row lock (lock_mode.go), which belongs to no index and is confirmed by the commit:
// a child has it FOR KEY SHARE, and a remover FOR UPDATE. If the key is the primary one, a commit's check that it is
// present obeys that lock too, so the child need not have taken it.
//
// A transaction that has written the parent's row itself needs no mark. A remover expects the version
// of the row that it read, and looks for children only after that.

// A foreignKey is a foreign key compiled under one schema.
type foreignKey struct {
	catalog.Reference
	child, parent *codec.Table
	index         *codec.Index // the parent's, in which keys are looked up
	suspect       bool         // that index cannot tell whether a key is present

	row []datum.Datum // scratch space, wide enough for either table
}

// A keyValue is the values of a foreign key's columns, in the constraint's order, and in the form that they
// have in the parent. It is nil for a row that is absent.
type keyValue []datum.Datum

// compileKey returns errOffline if the other table cannot be read now.
func (db *DB) compileKey(schema *catalog.Schema, reference catalog.Reference) (*foreignKey, error) {
	parent := schema.TableByID(reference.Parent)
	if reference.Parent == reference.Child.ID {
		parent = reference.Child
	}
	switch missing := parent == nil || parent.KeyOn(reference.ParentColumns) == nil; {
	case missing && len(schema.Reservers()) == 0: // a large change is installed over several versions
		return nil, fmt.Errorf("table: foreign key %q has no index to refer to", reference.Name)
	case missing, schema.Offline(parent), schema.Offline(reference.Child):
		return nil, errOffline
	}
	fk := &foreignKey{Reference: reference, child: db.compile(reference.Child), parent: db.compile(parent)}
	fk.index = fk.parent.Index(parent.KeyOn(fk.ParentColumns).ID)
	fk.suspect = schema.Suspect(fk.index.Index)
	fk.row = make([]datum.Datum, max(len(parent.Columns), len(fk.child.Columns)))
	return fk, nil
}

func pick(row []datum.Datum, slots []int) keyValue {
	values := make(keyValue, len(slots))
	for i, slot := range slots {
		values[i] = row[slot]
	}
	return values
}

// referredTo returns the key that a row of the child refers to.
func (fk *foreignKey) referredTo(row []datum.Datum) keyValue {
	value := pick(row, fk.Columns)
	for i := range value {
		own, referred := fk.typesOf(i)
		value[i] = catalog.Comparable(value[i], own, referred)
	}
	return value
}

// inChild is the reverse of referredTo. If no child can have the key, the result is some other that one can.
func (fk *foreignKey) inChild(key keyValue) keyValue {
	value := slices.Clone(key)
	for i := range value {
		if own, referred := fk.typesOf(i); own.IsInteger() && referred.Is(datum.Numeric) {
			n, _ := value[i].Numeric().Int64()
			value[i] = datum.NewInt(n)
		}
	}
	return value
}

// typesOf returns the types of one of the key's columns, in the child and in the parent.
func (fk *foreignKey) typesOf(i int) (own, referred datum.Type) {
	return fk.child.Columns[fk.Columns[i]].Type, fk.parent.Columns[fk.ParentColumns[i]].Type
}

func (v keyValue) hasNull() bool { return slices.ContainsFunc(v, datum.Datum.IsNull) }

// keyOf returns the key of a stored row of the parent, NULLs too, or nil for no row.
func (fk *foreignKey) keyOf(stored []byte) (keyValue, error) {
	if stored == nil {
		return nil, nil
	}
	err := fk.parent.Decode(stored, fk.row[:len(fk.parent.Columns)])
	return pick(fk.row, fk.ParentColumns), err
}

// referenceOf is keyOf for what a row of the child refers to.
func (fk *foreignKey) referenceOf(stored []byte) (keyValue, error) {
	if stored == nil {
		return nil, nil
	}
	err := fk.child.Decode(stored, fk.row[:len(fk.child.Columns)])
	return fk.referredTo(fk.row), err
}

// encode returns a value as a key of one of the parent's indexes, or nil if it refers to nothing.
func (fk *foreignKey) encode(index *codec.Index, value keyValue) (key []byte) {
	if value == nil || value.hasNull() {
		return nil
	}
	for _, field := range index.Keys {
		key = datum.AppendKey(key, value[slices.Index(fk.ParentColumns, field.Expr.Index)], field.Order)
	}
	return key
}

// parentKey locates an encoded value in the parent's index.
func (db *DB) parentKey(fk *foreignKey, encoded []byte) (uniqueKey, error) {
	if fk.suspect {
		return uniqueKey{}, catalog.ErrSuspect(fk.index.Index)
	}
	return db.newUniqueKey(fk.parent, fk.index, encoded)
}

// markOf returns the reference mark of a value in one of the parent's indexes, which lies on the same shard.
func (db *DB) markOf(index *codec.Index, encoded []byte) (txn.Key, error) {
	hash, err := index.Hash(encoded)
	name := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(make([]byte, 0, 12+len(encoded)), hash), uint32(index.ID))
	return db.txns.KeyAt(hash, store.ReferenceIndex, append(name, encoded...)), err
}

// marksOf returns every mark that a child may have left for a value. A node of a neighbouring version
// may look the value up in another index, as during a REINDEX.
func (db *DB) marksOf(fk *foreignKey, value keyValue) (marks []txn.Key, err error) {
	for _, index := range fk.parent.Indexes {
		if index.State >= catalog.WriteOnly && !index.ForTarget && index.IsKeyOn(fk.ParentColumns) {
			compiled := fk.parent.Index(index.ID)
			mark, err := db.markOf(compiled, fk.encode(compiled, value))
			if err != nil {
				return nil, err
			}
			marks = append(marks, mark)
		}
	}
	return marks, nil
}

// holdsKey reports whether one of the transaction's own rows of the parent has a key now.
func (t *Txn) holdsKey(fk *foreignKey, encoded []byte) (bool, error) {
	position, err := uniqueKey{table: fk.parent, index: fk.index, lock: txn.Lock{Key: txn.Key{Bytes: encoded}}}.ownHolder(&t.buffer, t.eval.env)
	return position != writeset.None, err
}

// keyChecks is when a transaction checks its foreign keys, and what it has checked.
type keyChecks struct {
	deferral *deferral       // nil until SET CONSTRAINTS
	memo     *referenceState // nil until a foreign key needs it
}

// referenceState is what a transaction remembers for its foreign keys. Most have none.
type referenceState struct {
	searches map[searchName]search
	// since has, for a key that the transaction itself has added as NOT VALID, its first write that must meet it.
	since   map[base.IndexID]int
	parents map[keyName]txn.Entry // committed keys that it has found, and whose rows it has locked
	// checkedAt has, for a key that is newer than its first write, how many writes it had made when it checked them.
	checkedAt map[base.IndexID]int
}

// A searchName identifies the search for one key's children. It includes the tables' definitions,
// because a search counts only while the same indexes have the marks and the same rows the children.
type searchName struct {
	child, parent *catalog.Table
	key           base.IndexID
	encoded       string
}

// A search found no committed row that refers to a key, but those that the transaction has since written.
type search struct {
	at     base.Timestamp
	writes int // how many the transaction had made before it
}

func (fk *foreignKey) searchName(encoded []byte) searchName {
	return searchName{fk.child.Table, fk.parent.Table, fk.ID, string(encoded)}
}

func (k *keyChecks) state() *referenceState {
	if k.memo == nil {
		k.memo = &referenceState{
			searches: map[searchName]search{}, since: map[base.IndexID]int{}, parents: map[keyName]txn.Entry{}, checkedAt: map[base.IndexID]int{},
		}
	}
	return k.memo
}

// exemptEarlierWrites is called after a DDL statement, with the transaction's schemas before and after it. As in
// PostgreSQL, a key that the statement has added as NOT VALID does not apply to the writes so far.
func (t *Txn) exemptEarlierWrites(before, after *catalog.Schema) {
	for _, r := range t.writtenReferences(after) {
		child := before.TableByID(r.Child.ID)
		if isNew := child == nil || child.ForeignKey(r.ID) == nil; isNew && r.State == catalog.NotValid && after.Drafts(r.Child.ID) {
			t.keyChecks.state().since[r.ID] = t.buffer.Len()
		}
	}
}

// exemptWrites returns how many of the transaction's writes, from the first, need not meet a key.
func (k *keyChecks) exemptWrites(fk *foreignKey) int {
	if k.memo == nil || fk.State != catalog.NotValid {
		return 0
	}
	return k.memo.since[fk.ID]
}

// finalWrites yields the last write of each of a table's rows that must meet a key, with its position.
func (t *Txn) finalWrites(fk *foreignKey, table *codec.Table) iter.Seq2[int, *writeset.Write] {
	return t.buffer.LastWrites(table, t.keyChecks.exemptWrites(fk), t.buffer.Len())
}

// forgetSearches is called when the transaction goes back to having made that many writes.
func (k *keyChecks) forgetSearches(writes int) {
	if k.memo != nil {
		maps.DeleteFunc(k.memo.searches, func(_ searchName, s search) bool { return s.writes >= writes })
		maps.DeleteFunc(k.memo.checkedAt, func(_ base.IndexID, at int) bool { return at > writes })
	}
}

// forgetParents is called when the transaction undoes a locked read.
func (k *keyChecks) forgetParents() {
	if k.memo != nil {
		clear(k.memo.parents)
	}
}

// changedKey returns the encoded value that one row has in some columns and another has not, or nil.
func (fk *foreignKey) changedKey(value, other keyValue) []byte {
	encoded := fk.encode(fk.index, value)
	if bytes.Equal(encoded, fk.encode(fk.index, other)) {
		return nil
	}
	return encoded
}

func describeKey(t *codec.Table, slots []int, value keyValue) string {
	names, values := make([]string, len(slots)), make([]string, len(slots))
	for i, slot := range slots {
		names[i], values[i] = t.ColumnName(slot), datum.Format(t.Columns[slot].Type, value[i])
	}
	return fmt.Sprintf("Key (%s)=(%s)", strings.Join(names, ", "), strings.Join(values, ", "))
}

func (fk *foreignKey) violation(message, detail string) error {
	err := pgerr.New(pgerr.ForeignKeyViolation, "%s", message)
	err.Table, err.Constraint, err.Detail = fk.child.Name, fk.Name, detail
	return err
}

// errNoParent is the error for a child's value that the parent lacks, or that MATCH FULL does not allow.
func (fk *foreignKey) errNoParent(value keyValue) error {
	detail := "MATCH FULL does not allow mixing of null and nonnull key values."
	if !value.hasNull() {
		detail = fmt.Sprintf("%s is not present in table %q.", describeKey(fk.child, fk.Columns, fk.inChild(value)), fk.parent.Name)
	}
	return fk.violation(fmt.Sprintf("insert or update on table %q violates foreign key constraint %q", fk.child.Name, fk.Name), detail)
}

func (fk *foreignKey) errStillReferenced(value keyValue) error {
	return fk.violation(
		fmt.Sprintf("update or delete on table %q violates foreign key constraint %q on table %q", fk.parent.Name, fk.Name, fk.child.Name),
		fmt.Sprintf("%s is still referenced from table %q.", describeKey(fk.parent, fk.ParentColumns, value), fk.child.Name))
}

// checkNulls checks a child's value that has a NULL.
func (fk *foreignKey) checkNulls(value keyValue) error {
	if fk.MatchFull && slices.ContainsFunc(value, func(d datum.Datum) bool { return !d.IsNull() }) {
		return fk.errNoParent(value)
	}
	return nil
}

// newReference returns what a write makes a child row refer to, unless that is nothing or the row did so before.
func (fk *foreignKey) newReference(before, after []byte) (keyValue, error) {
	value, err := fk.referenceOf(after)
	if value == nil || err != nil {
		return nil, err
	}
	if value.hasNull() {
		return nil, fk.checkNulls(value)
	}
	old, err := fk.referenceOf(before)
	if err != nil || fk.changedKey(value, old) == nil {
		return nil, err
	}
	return value, nil
}

// addedReference is newReference for the write at a position, since the writes from start on. A remover that has
// chosen a child skips another row that has taken its key, so that row's reference is new even if it is the same.
func (fk *foreignKey) addedReference(b *writeset.Buffer, position, start int) (keyValue, error) {
	return fk.newReference(b.VersionBefore(position, start, fk.letsOrphansMove()), b.At(position).Row)
}

// letsOrphansMove reports whether a row may change its primary key without a check of its reference. While
// the key is being validated it may not, since an orphan could move to a shard that has been scanned.
func (fk *foreignKey) letsOrphansMove() bool {
	alteration := fk.Child.Alteration
	return fk.State == catalog.NotValid && (alteration == nil || !slices.Contains(alteration.References, fk.ID))
}

// A removal is a key that a write has taken from a row of the parent.
type removal struct {
	encoded   []byte
	old, next keyValue // next is what the row has in its place, or nil if the row is deleted
	position  int      // of the write
	actedAt   int      // how many writes came before its action, if that fires triggers

	hasNewChild bool // a trigger has made a row refer to the key since the search for its children
}

func (fk *foreignKey) actionFor(r removal) catalog.Action {
	if r.next == nil {
		return fk.OnDelete
	}
	return fk.OnUpdate
}

// removalBy returns the key that the write at a position takes from an earlier version of its row. Its
// encoded is nil if there is none. As in PostgreSQL, the actions also run if the key only changes its form, as from 1.5 to 1.50.
func (fk *foreignKey) removalBy(b *writeset.Buffer, position int, before []byte) (r removal, err error) {
	after := b.At(position).Row
	if before == nil || after != nil && fk.index.Primary && fk.OnUpdate == catalog.NoAction {
		return r, nil
	}
	if to, moved := b.MovedTo(position); moved {
		after = b.At(to).Row
	}
	r, err = fk.removalBetween(before, after, position)
	if r.encoded == nil && r.next != nil && err == nil && fk.OnUpdate != catalog.NoAction && !slices.Equal(r.old, r.next) &&
		describeKey(fk.parent, fk.ParentColumns, r.old) != describeKey(fk.parent, fk.ParentColumns, r.next) {
		r.encoded = fk.encode(fk.index, r.old)
	}
	return r, err
}

// removalBetween returns the key that one version of a row has, and a later one has not.
func (fk *foreignKey) removalBetween(before, after []byte, position int) (r removal, _ error) {
	old, errOld := fk.keyOf(before)
	next, errNext := fk.keyOf(after)
	if err := cmp.Or(errOld, errNext); err != nil {
		return r, err
	}
	return removal{encoded: fk.changedKey(old, next), old: old, next: next, position: position}, nil
}

// touchesForeignKey reports whether an update could change what a row refers to, or delete a row that is referred to.
// The other ways to remove a key change an index entry.
func (r *PushedUpdate) touchesForeignKey(schema *catalog.Schema) bool {
	if len(r.Set) == 0 {
		return schema.IsReferenced(r.Table.ID) || schema.Protected(r.Table.ID)
	}
	return schema.MayGainReference(r.Table.ID) || slices.ContainsFunc(r.Table.ForeignKeys, func(fk catalog.ForeignKey) bool {
		return slices.ContainsFunc(r.Set, func(a pushdown.Assignment) bool { return slices.Contains(fk.Columns, a.Slot) })
	})
}

// HashOfMark returns the hash that picks the shard of a reference mark.
func HashOfMark(key []byte) uint64 { return binary.BigEndian.Uint64(key) }
