package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// errUnsearched says that a transaction removes a key whose children it has not looked for.
var errUnsearched = errors.New("table: a removed key's children have not been searched for")

// errUnlocked says that a transaction refers to a key of a secondary index, and has not locked the key's row.
var errUnlocked = errors.New("table: a parent has not been locked")

// writtenReferences returns the foreign keys whose child or parent the transaction has written.
func (t *Txn) writtenReferences(schema *catalog.Schema) (references []catalog.Reference) {
	for _, buffered := range t.buffer.Tables() {
		table := schema.TableByID(buffered.ID)
		if table == nil || buffered.Rows() == 0 {
			continue
		}
		for _, r := range slices.Concat(schema.ReferencesTo(table.ID), table.References()) {
			if !slices.Contains(references, r) {
				references = append(references, r)
			}
		}
	}
	return references
}

// removedKeys lists the committed keys that none of the parent's rows will have after the commit.
// It also reports whether any other has passed from one row to another.
func (t *Txn) removedKeys(fk *foreignKey) (removals []removal, passed bool, _ error) {
	removals, passed, err := t.keysRemovedBy(fk, t.finalWrites(fk, fk.parent))
	if err == nil {
		removals, err = t.appendOwnRemovals(removals, fk)
	}
	return removals, passed, err
}

func (t *Txn) keysRemovedBy(fk *foreignKey, writes iter.Seq2[int, *writeset.Write]) (removals []removal, passed bool, _ error) {
	for position, w := range writes {
		if w.Base == nil || w.Row != nil && w.Previous() == writeset.None && fk.index.Primary {
			continue
		}
		last, deleted := t.buffer.Fate(w)
		r, err := fk.removalBetween(w.Base, last, position)
		// A row that gave its key up before it was deleted left its children to ON UPDATE. Only a cascade took them along.
		if err == nil && deleted && (r.encoded == nil || fk.OnUpdate == catalog.Cascade) {
			r, err = fk.removalBetween(w.Base, nil, position)
		}
		if err != nil {
			return nil, false, err
		}
		if r.encoded != nil {
			removals = append(removals, r)
		}
	}
	left, err := t.withoutHeldKeys(fk, removals)
	return left, len(left) < len(removals), err
}

// searchFor returns when the transaction looked for the children of a removed key, or 0 if it has not
// done so since it read the key's row.
func (k *keyChecks) searchFor(fk *foreignKey, r removal) base.Timestamp {
	if found := k.state().searches[fk.searchName(r.encoded)]; found.writes > r.position {
		return found.at
	}
	return 0
}

// checkOwnChildren fails if one of the transaction's own rows refers to a key that it removes. The
// shards would not notice, since they check against what is stored. With onlyNew it passes
// over the rows that have done so ever since before the transaction, which an action may yet change.
func (t *Txn) checkOwnChildren(fk *foreignKey, removals []removal, onlyNew bool) error {
	if len(removals) == 0 {
		return nil
	}
	removed := make(map[string]bool, len(removals))
	for _, r := range removals {
		removed[string(r.encoded)] = true
	}
	for _, w := range t.finalWrites(fk, fk.child) {
		value, err := fk.referenceOf(w.Row)
		if onlyNew {
			value, err = fk.newReference(w.Base, w.Row)
			for earlier := w; earlier.Previous() != writeset.None && value == nil && err == nil; {
				earlier = t.buffer.At(earlier.Previous())
				value, err = fk.newReference(earlier.Row, w.Row)
			}
		}
		if err != nil {
			return err
		}
		if removed[string(fk.encode(fk.index, value))] {
			return fk.errStillReferenced(value)
		}
	}
	return nil
}

// addForeignKeys adds the writes by which the shards enforce the foreign keys.
func (d *derivation) addForeignKeys() error {
	if !d.schema.HasForeignKeys() {
		return nil
	}
	var gates []base.IndexID // that the attempt objects at
	for _, reference := range d.writtenReferences(d.schema) {
		fk, err := d.db.compileKey(d.schema, reference)
		if errors.Is(err, errOffline) && !d.affects(reference) {
			continue
		}
		if err != nil {
			return err
		}
		if !d.objectsTo(reference) {
			if err := d.objectIfPending(reference, d.addForeignKey(fk)); err != nil {
				return err
			}
		}
		if d.objectsTo(reference) && !slices.Contains(gates, reference.Gate) {
			d.batch.Writes, gates = append(d.batch.Writes, d.objections[round{index: reference.Gate}]...), append(gates, reference.Gate)
		}
	}
	return nil
}

// affects reports whether the transaction has written a key's child, or replaced a row of its parent.
func (d *derivation) affects(reference catalog.Reference) bool {
	for position := range d.buffer.Len() {
		if w := d.buffer.At(position); w.Table.ID == reference.Child.ID || w.Table.ID == reference.Parent && w.Base != nil {
			return true
		}
	}
	return false
}

func (d *derivation) addForeignKey(fk *foreignKey) error {
	removals, _, err := d.removedKeys(fk)
	if err == nil {
		err = d.addRemovals(fk, removals)
	}
	if err == nil {
		err = d.checkOwnChildren(fk, removals, false)
	}
	if err == nil { // a key that was removed before the constraint came may have old children, but no new ones
		removals, _, err = d.keysRemovedBy(fk, d.buffer.LastWrites(fk.parent, 0, d.keyChecks.exemptWrites(fk)))
	}
	if err == nil {
		err = d.checkOwnChildren(fk, removals, true)
	}
	if err != nil {
		return err
	}
	for position := range d.finalWrites(fk, fk.child) {
		value, err := d.finalReference(fk, position)
		if value != nil {
			err = d.addReference(fk, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *derivation) addRemovals(fk *foreignKey, removals []removal) error {
	for _, r := range removals {
		searched := d.keyChecks.searchFor(fk, r)
		if searched == 0 {
			return errUnsearched
		}
		if fault.On("table.ignore-marks") {
			continue
		}
		marks, err := d.db.marksOf(fk, r.old)
		if err != nil {
			return err
		}
		for _, mark := range marks {
			w := d.addOnce(txn.Write{Key: mark, Op: txn.Check, Expect: searched, Unchanged: true})
			w.Expect = min(w.Expect, searched)
		}
	}
	if len(removals) == 0 {
		return nil
	}
	// A child that the transaction has inserted and deleted again hides its key from the searches. The lock
	// on that key can be lost, so another transaction may have put a child there.
	for _, w := range d.buffer.LastWrites(fk.child, 0, d.buffer.Len()) {
		if w.Row == nil && w.Base == nil {
			key, err := d.db.locate(fk.child.Primary, w.Key)
			if err != nil {
				return err
			}
			d.addOnce(txn.Write{Key: key, Op: txn.Check, Expect: txn.Absent})
		}
	}
	return nil
}

func (d *derivation) addReference(fk *foreignKey, value keyValue) error {
	encoded := fk.encode(fk.index, value)
	if at, added := d.added[keyName{fk.index.ID, string(encoded)}]; added && d.batch.Writes[at].Expect == txn.Present {
		return nil
	}
	if held, err := d.holdsKey(fk, encoded); held || err != nil {
		return err
	}
	deleted := fk.index.Primary && d.buffer.Last(d.buffer.Find(fk.parent), encoded) != writeset.None
	if deleted || len(encoded) > codec.MaxKeyBytes {
		return fk.errNoParent(value)
	}
	key, err := d.db.parentKey(fk, encoded)
	if err != nil {
		return err
	}
	if !fk.index.Primary && d.enforcesKey(fk.Reference) && locksKeys() {
		if _, locked := d.keyChecks.state().parents[key.name()]; !locked {
			return errUnlocked
		}
	}
	mark, err := d.db.markOf(fk.index, encoded)
	d.addOnce(txn.Write{Key: key.lock.Key, Op: txn.Check, Expect: txn.Present})
	d.addOnce(txn.Write{Key: mark, Op: txn.Delete})
	return err
}

// addOnce adds a write, unless it has added one for that key before. It returns the one in the batch.
func (d *derivation) addOnce(w txn.Write) *txn.Write {
	name := keyName{w.Index, string(w.Bytes)}
	if d.added == nil {
		d.added = map[keyName]int{}
	}
	if _, added := d.added[name]; !added {
		d.added[name], d.batch.Writes = len(d.batch.Writes), append(d.batch.Writes, w)
	}
	return &d.batch.Writes[d.added[name]]
}

// awaitProtection returns errOffline if a table is about to get a child, and the transaction removes one of its keys.
func (d *derivation) awaitProtection(rows *writeset.Table, table *codec.Table) error {
	if !d.schema.Protected(table.ID) {
		return nil
	}
	if removes, err := removesUniqueKey(&d.buffer, rows, table); !removes {
		return err
	}
	return errOffline
}

// awaitColumns returns errOffline if a table may be about to get a foreign key, and the transaction writes a row
// with columns that the node does not know. A key on a new column is installed without a scan, so nothing else would check that row.
func (d *derivation) awaitColumns(rows *writeset.Table, table *codec.Table) error {
	if !d.schema.MayGainReference(table.ID) {
		return nil
	}
	for w := range d.buffer.Outcome(rows) {
		if w.Row != nil && codec.RemainderOf(w.Row, 0, 0).Columns > len(table.Columns) {
			fault.Reach("table.unknown-reference")
			return errOffline
		}
	}
	return nil
}

// sameReferences reports whether two schemas have the same foreign keys on both sides of a table.
func sameReferences(a, b *catalog.Schema, id catalog.TableID) bool {
	if a.Protected(id) != b.Protected(id) || !slices.Equal(a.ReferencesTo(id), b.ReferencesTo(id)) {
		return false
	}
	return !slices.ContainsFunc(cmp.Or(b.TableByID(id), new(catalog.Table)).References(), func(r catalog.Reference) bool {
		parent := b.TableByID(r.Parent)
		return parent == nil || parent != a.TableByID(r.Parent) || b.Offline(parent)
	})
}

// removesUniqueKey reports whether the transaction takes any unique key from a table's committed rows.
func removesUniqueKey(b *writeset.Buffer, rows *writeset.Table, table *codec.Table) (bool, error) {
	before, after := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	for w := range b.Outcome(rows) {
		if w.Base == nil {
			continue
		}
		if w.Row == nil {
			return true, nil
		}
		if err := errors.Join(table.Decode(w.Base, before), table.Decode(w.Row, after)); err != nil {
			return false, err
		}
		differs := func(slot int) bool { return !sameKey(before[slot], after[slot]) }
		for _, index := range table.Secondary {
			if index.Unique && !index.ForTarget && slices.ContainsFunc(index.Columns(), differs) {
				return true, nil
			}
		}
	}
	return false, nil
}

// enforcesKey is enforces for a foreign key.
func (c *commit) enforcesKey(r catalog.Reference) bool { return !r.Pending || c.closed[r.Gate] }

// objectsTo reports whether the commit is known to violate a pending key, or another with the same gate.
func (c *commit) objectsTo(r catalog.Reference) bool {
	return !c.enforcesKey(r) && c.objections[round{index: r.Gate}] != nil
}

// objectIfPending turns the violation of a key that may not refuse the commit into an objection. It returns any other error.
func (c *commit) objectIfPending(r catalog.Reference, err error) error {
	if c.enforcesKey(r) || !pgerr.Is(err, pgerr.ForeignKeyViolation) {
		return err
	}
	if c.objections == nil {
		c.objections = map[round][]txn.Write{}
	}
	c.objections[round{index: r.Gate}] = c.db.gate(r.Gate).FailBuild(gate.Failure{Error: pgerr.From(err)})
	fault.Reach("table.objecting")
	return nil
}

// isAboutForeignKey reports whether an attempt has failed for what addForeignKeys did.
func (c *commit) isAboutForeignKey(failure error) bool {
	refusal, refused := errors.AsType[*txn.Refusal](failure)
	switch {
	case !refused:
		return errors.Is(failure, errUnsearched) || errors.Is(failure, errUnlocked)
	case refusal.Reason == txn.Missing:
		return !c.buffer.ReliesOn(refusal.Key) // or else it has lost the row's lock
	}
	return refusal.Key.Index == store.ReferenceIndex || refusal.Reason == txn.LockHeld && c.writeOf(refusal.Key).Expect == txn.Present
}

// writeOf returns the last attempt's write of a key, or the zero Write.
func (c *commit) writeOf(key txn.Key) txn.Write {
	for _, w := range c.writes {
		if w.Index == key.Index && bytes.Equal(w.Bytes, key.Bytes) {
			return w
		}
	}
	return txn.Write{}
}

// recoverForeignKeys does what the statements would have done, had they run now. It returns nil if another attempt is in order.
func (c *commit) recoverForeignKeys(ctx context.Context, failure error) error {
	refusal, refused := errors.AsType[*txn.Refusal](failure)
	if refused && refusal.Reason == txn.LockHeld {
		parent := txn.Lock{Key: c.writeOf(refusal.Key).Key, Mode: txn.ForKeyShare} // another transaction's lock on it is in the way
		if _, err := c.lock(ctx, []txn.Lock{parent}, txn.Block, txn.NoValues); err != nil {
			return err
		}
	} else if refused {
		fault.Reach("table.reference-refused")
		if refusal.Reason == txn.Changed {
			clear(c.keyChecks.state().searches)
		} else {
			clear(c.keyChecks.state().parents)
		}
	}
	findParents := errors.Is(failure, errUnlocked) || refused && refusal.Reason != txn.Changed
	return c.withOwnEnv(ctx, func(s *Statement) error {
		for _, reference := range c.writtenReferences(s.schema) {
			if c.objectsTo(reference) {
				continue
			}
			fk, err := c.db.compileKey(s.schema, reference)
			if err == nil {
				err = s.checkTransaction(ctx, fk, c.enforcesKey(reference), findParents)
			}
			if err := c.objectIfPending(reference, err); err != nil && !errors.Is(err, errOffline) { // the next attempt waits for that
				return err
			}
		}
		return nil
	})
}

// withOwnEnv runs work that belongs to none of the client's statements.
func (t *Txn) withOwnEnv(ctx context.Context, work func(*Statement) error) error {
	s, err := t.presentStatement(ctx)
	if err != nil {
		return err
	}
	s.reader.Rollback() // each search has its own
	now, outer := time.Now(), t.eval.env
	t.eval.env = &expr.Env{Meter: expr.Meter{Context: ctx, Memory: t.db.work.Account(commitAllowance)}, Zone: t.eval.zone, TransactionTime: now, StatementTime: now}
	defer func() {
		t.eval.env.Memory.Close()
		t.eval.env = outer
	}()
	return work(s)
}

// checkTransaction checks all the transaction's writes against one key. It searches for the children of
// the removed keys where that is still to do, and with parents also looks up the new references.
func (s *Statement) checkTransaction(ctx context.Context, fk *foreignKey, enforced, parents bool) error {
	t, from := s.txn, s.txn.buffer.Len()
	removals, passed, err := t.removedKeys(fk)
	if err == nil {
		err = t.checkOwnChildren(fk, removals, true)
	}
	if err != nil {
		return err
	}
	unsearched := slices.DeleteFunc(slices.Clone(removals), func(r removal) bool { return t.keyChecks.searchFor(fk, r) != 0 })
	mode, missesAction := observe, enforced && t.missesAction(s.schema, fk, unsearched)
	if missesAction {
		mode = refuse
	} else if enforced {
		mode = applyAction
	}
	if err := t.searchChildren(ctx, fk, unsearched, mode); missesAction && pgerr.Is(err, pgerr.ForeignKeyViolation) {
		return errMissedAction
	} else if err != nil {
		return err
	}
	// The children of a key that has passed to another row may have missed their action too, and can no longer be told from that row's.
	if passed && t.buffer.Len() > from {
		return errConcurrentUpdate
	}
	if err := s.runActions(ctx, from); err != nil {
		return err
	}
	if parents {
		if err := t.checkAllReferences(ctx, fk, enforced); err != nil {
			return err
		}
	}
	return t.checkOwnChildren(fk, removals, false)
}

// missesAction reports whether a key would change the children of some removals, though another transaction has added it
// since this one began to write. In PostgreSQL the removal would have come first, and no statement has asked for the action.
func (t *Txn) missesAction(schema *catalog.Schema, fk *foreignKey, removals []removal) bool {
	isNewer := !hasKey(t.used.firstWrittenUnder, fk.Reference) && (fk.Pending || hasKey(schema.Published(), fk.Reference))
	return isNewer && slices.ContainsFunc(removals, func(r removal) bool { return changesChildren(fk.actionFor(r)) })
}

// hasKey reports whether a schema has a foreign key, and not just as pending.
func hasKey(schema *catalog.Schema, r catalog.Reference) bool {
	child := schema.TableByID(r.Child.ID)
	return child != nil && child.ForeignKey(r.ID) != nil
}

// errMissedAction says that a transaction removed a key before a foreign key with an action came, and that the key has children.
var errMissedAction error = pgerr.New(pgerr.SerializationFailure, "could not serialize access: a foreign key was added after the transaction had removed a key that it refers to")

// checkBeforeCommit is checkTransaction for a transaction that goes on. It fails if an action was still to
// run, because the transaction may yet put the key back, and then the children must stay.
func (s *Statement) checkBeforeCommit(ctx context.Context, references []catalog.Reference) error {
	err := s.eachKey(ctx, references, func(fk *foreignKey) error { return s.checkTransaction(ctx, fk, true, true) })
	if s.txn.buffer.Len() > s.start && (err == nil || dependsOnRows(err)) {
		return errMissedAction
	}
	return s.ConfirmFailure(ctx, err)
}
