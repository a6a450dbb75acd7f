package table

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// searchOverhead is what the record of one key's search costs beyond the key's bytes.
const searchOverhead = 160

// eachKey visits the foreign keys that statements enforce. One that is pending is left to the commit.
//
// If a key's other table is offline, it waits for the next version. A key that is gone by then is skipped.
func (s *Statement) eachKey(ctx context.Context, references []catalog.Reference, visit func(*foreignKey) error) error {
	for _, reference := range references {
		if reference.Pending {
			continue
		}
		fk, err := s.txn.db.compileKey(s.schema, reference)
		if errors.Is(err, errOffline) {
			var current *Statement
			current, fk, err = s.txn.beginSearch(ctx, reference.Child, reference.ID)
			if current != nil {
				current.reader.Rollback()
			}
			if err == ErrKeyReplaced && !s.txn.HasWritten(reference.Parent) { // the commit checks a child against the new key
				err = nil
			}
		}
		if fk != nil {
			err = visit(fk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// presentStatement starts a statement that reads the present, whatever the transaction's isolation
// level, and whose reads the commit does not validate. The caller must roll its reader back.
func (t *Txn) presentStatement(ctx context.Context) (*Statement, error) {
	if err := t.SettleConfirmation(ctx); err != nil {
		return nil, err
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	schema, err := t.Schema(hold.Schema)
	if err != nil {
		return nil, err
	}
	s := &Statement{txn: t, schema: schema, snapshot: hold.Now, start: t.buffer.Len(), reader: t.db.txns.Begin(txn.ReadCommitted), restorations: t.recovery.restorations}
	s.reader.SetSnapshot(s.snapshot)
	return s, nil
}

// beginSearch is presentStatement, at a time when both of a key's tables are online. It returns a key as that statement's schema has it, or two
// nils if the key is gone. child is the caller's definition of the key's table.
func (t *Txn) beginSearch(ctx context.Context, child *catalog.Table, key base.IndexID) (*Statement, *foreignKey, error) {
	for {
		s, err := t.presentStatement(ctx)
		if err != nil {
			return nil, nil, err
		}
		var fk *foreignKey
		present := cmp.Or(s.schema.TableByID(child.ID), new(catalog.Table))
		for _, reference := range present.References() {
			if reference.ID == key {
				fk, err = t.db.compileKey(s.schema, reference)
			}
		}
		if fk == nil && err == nil && hasHeir(child, present, key) {
			err = ErrKeyReplaced
		}
		if fk != nil {
			if err = t.checkFollowed(s.schema, fk); err == nil {
				err = t.fillOwnRows(ctx, s.schema)
			}
			if err == nil {
				return s, fk, nil
			}
		}
		s.reader.Rollback()
		if !errors.Is(err, errOffline) {
			return nil, nil, err
		}
		if err := s.AwaitSchema(ctx); err != nil {
			return nil, nil, err
		}
	}
}

// ErrKeyReplaced says that a foreign key was replaced while a statement was removing keys that it refers to. The
// statement must not pass between the two keys, and so meet neither. The caller undoes its writes, and runs it again.
var ErrKeyReplaced error = pgerr.New(pgerr.SerializationFailure, "could not serialize access: a foreign key was replaced while the statement was running")

// hasHeir reports whether a table, which has lost a foreign key since an earlier definition, has gained one to the same parent.
func hasHeir(earlier, present *catalog.Table, lost base.IndexID) bool {
	was := earlier.ForeignKey(lost)
	return was != nil && slices.ContainsFunc(present.ForeignKeys, func(is catalog.ForeignKey) bool {
		return is.Parent == was.Parent && earlier.ForeignKey(is.ID) == nil
	})
}

// removalsIn lists the keys that the writes between two positions have taken from the parent's rows.
func (fk *foreignKey) removalsIn(b *writeset.Buffer, from, to int, wanted func(catalog.Action) bool) (removals []removal, _ error) {
	for rows := b.Find(fk.parent); from < to; from++ {
		w := b.At(from)
		if w.Table != rows {
			continue
		}
		before := w.Base
		if w.Previous() != writeset.None {
			before = b.At(w.Previous()).Row
		}
		r, err := fk.removalBy(b, from, before)
		if err != nil {
			return nil, err
		}
		if r.encoded != nil && wanted(fk.actionFor(r)) {
			removals = append(removals, r)
		}
	}
	return removals, nil
}

// Keys that refer to each other can swap values for ever. That would take hours to fill the transaction,
// so runActions looks now and then whether its rounds have long ceased to reach new rows.
const cycleCheckRounds, maxRoundsPerKey = 2048, 16

// runActions runs the actions for the writes from a position on, then those for the writes that
// they have made, and so on. It ends because each round writes, and a transaction's size is bounded.
func (s *Statement) runActions(ctx context.Context, from int) error {
	b, runner, first := &s.txn.buffer, actionRunner{Statement: s, unchecked: from, listed: from}, from
	for round := 1; from < b.Len(); round++ {
		if round%cycleCheckRounds == 0 && round > maxRoundsPerKey*b.KeysWrittenSince(first) {
			return pgerr.New(pgerr.StatementTooComplex, "the actions of foreign keys change the same rows again and again")
		}
		if err := s.checkActions(from); err != nil {
			return err
		}
		to := b.Len()
		var references []catalog.Reference
		for _, t := range s.writtenTables(from) {
			references = append(references, s.schema.ReferencesTo(t.ID)...)
		}
		references = slices.DeleteFunc(references, func(r catalog.Reference) bool {
			return r.OnDelete == catalog.NoAction && r.OnUpdate == catalog.NoAction
		})
		slices.SortStableFunc(references, func(a, b catalog.Reference) int { return restricts(a) - restricts(b) })
		var actions []action
		err := s.eachKey(ctx, references, func(fk *foreignKey) error {
			removals, err := fk.removalsIn(b, from, to, func(action catalog.Action) bool { return action != catalog.NoAction })
			if err != nil {
				return err
			}
			removals = slices.DeleteFunc(removals, func(r removal) bool { return s.txn.nesting.made(r.position) })
			// If 1 became 2 and 2 became 3, a twin of an earlier key would move the children of 1 on to 3.
			if slices.ContainsFunc(actions, func(a action) bool { return fk.cascadesLike(a.fk) }) {
				removals = slices.DeleteFunc(removals, func(r removal) bool { return r.next != nil })
			}
			actions = append(actions, action{fk, removals})
			return nil
		})
		if err == nil {
			err = runner.run(ctx, actions)
		}
		if err != nil {
			return err
		}
		from = to
	}
	return nil
}

// cascadesLike reports whether two keys both have ON UPDATE CASCADE between the same columns, as while one replaces the other.
func (fk *foreignKey) cascadesLike(other *foreignKey) bool {
	same := fk.OnUpdate == catalog.Cascade && other.OnUpdate == catalog.Cascade &&
		fk.child.ID == other.child.ID && fk.Parent == other.Parent && len(fk.Columns) == len(other.Columns)
	for i := 0; same && i < len(fk.Columns); i++ {
		at := slices.Index(other.Columns, fk.Columns[i])
		same = at >= 0 && other.ParentColumns[at] == fk.ParentColumns[i]
	}
	return same
}

// restricts puts RESTRICT last in a round, so that it does not refuse for a row that another key's action removes.
func restricts(r catalog.Reference) int {
	if r.OnDelete == catalog.Restrict {
		return 1
	}
	return 0
}

// refuseOrphans is NO ACTION: it fails if a row refers to a key that the statement has removed, and that no row has now.
// A row can also be left so by SET DEFAULT, which is never deferred.
func (s *Statement) refuseOrphans(ctx context.Context, fk *foreignKey) error {
	b := &s.txn.buffer
	checked := func(a catalog.Action) bool {
		return a == catalog.SetDefault || a == catalog.NoAction && !s.txn.keyChecks.defers(fk.ForeignKey)
	}
	if !checked(fk.OnDelete) && !checked(fk.OnUpdate) {
		return nil
	}
	removals, err := fk.removalsIn(b, s.start, b.Len(), checked)
	if err == nil {
		removals, err = s.txn.withoutHeldKeys(fk, removals)
	}
	if err != nil {
		return err
	}
	return s.txn.searchChildren(ctx, fk, removals, refuse)
}

func (t *Txn) withoutHeldKeys(fk *foreignKey, removals []removal) (left []removal, _ error) {
	for _, r := range removals {
		if held, err := t.holdsKey(fk, r.encoded); err != nil {
			return nil, err
		} else if !held {
			left = append(left, r)
		}
	}
	return left, nil
}

// A searchMode says what a search does with a row that refers to a removed key.
type searchMode uint8

const (
	applyAction searchMode = iota
	refuse                 // whatever the key's action is
	observe                // like refuse, but it takes no locks, and so waits for no transaction
)

// A childSearch finds the rows that refer to some removed keys, in a statement that reads the present.
type childSearch struct {
	*Statement
	action
	mode   searchMode
	byKey  map[string]*removal
	within []Range // the primary keys of all children, if they are known
	noted  int     // the position of the first write that noteNewChildren has not seen
}

// searchChildren deals with the rows that refer to some removed keys, and records the search for the commit.
func (t *Txn) searchChildren(ctx context.Context, fk *foreignKey, removals []removal, mode searchMode) error {
	c, err := t.openSearch(ctx, action{fk, removals}, mode)
	if c == nil {
		return err
	}
	defer c.reader.Rollback()
	err = c.visitChildren(ctx, func(r *removal, row *Row) error { return c.actOn(c.fk, r, row, false) })
	if err := c.conclude(ctx, t.buffer.Len() > c.start, err); err != nil {
		return err
	}
	return c.finishUpdates(ctx)
}

// openSearch returns nil if there is nothing to search for. Otherwise the caller must roll the search's reader back.
func (t *Txn) openSearch(ctx context.Context, a action, mode searchMode) (*childSearch, error) {
	if len(a.removals) == 0 {
		return nil, nil
	}
	if err := t.AwaitDependencies(ctx); err != nil {
		return nil, err
	}
	s, fk, err := t.beginSearch(ctx, a.fk.child.Table, a.fk.ID)
	if s == nil {
		return nil, err
	}
	c := &childSearch{s, action{fk, a.removals}, mode, make(map[string]*removal, len(a.removals)), nil, s.start}
	for i := range c.removals {
		r := &c.removals[i]
		r.encoded = fk.encode(fk.index, r.old) // the index may be another by now
		c.byKey[string(r.encoded)] = r
	}
	return c, nil
}

// conclude follows visitChildren, and is given its error. It records the search for the commit.
func (c *childSearch) conclude(ctx context.Context, foundAny bool, err error) error {
	t := c.txn
	if dependsOnRows(err) { // the child that stands in the way may be gone from the table's new index
		if err := c.checkNotRewritten(ctx, c.grants.list); err != nil {
			return err
		}
	}
	if err == nil && foundAny || dependsOnRows(err) {
		err = cmp.Or(t.confirmTakenKeys(ctx, c.fk, c.removals), err)
	}
	if err != nil {
		return err
	}
	fault.Reach("table.searched")
	for _, r := range c.removals {
		if err := t.buffer.Charge(len(r.encoded) + searchOverhead); err != nil {
			return err
		}
		t.keyChecks.state().searches[c.fk.searchName(r.encoded)] = search{c.snapshot, c.start}
	}
	return nil
}

// confirmTakenKeys follows an action or a refusal. It fails if the transaction itself had given a row one of the removed keys,
// and another's row has that too, as it can once the lock on the key is lost. The search has then found that row's children.
func (t *Txn) confirmTakenKeys(ctx context.Context, fk *foreignKey, removals []removal) error {
	var keys []uniqueKey
	for _, r := range removals {
		committed, err := fk.keyOf(t.buffer.At(r.position).Base)
		if err != nil {
			return err
		}
		if fk.changedKey(r.old, committed) != nil {
			key, err := t.db.parentKey(fk, r.encoded)
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
	}
	for some := range slices.Chunk(keys, maxUniqueKeys) {
		found, err := (&parentCheck{txn: t, fk: fk, keys: some}).lookUp(ctx, txn.Peek)
		if err != nil {
			return err
		}
		for _, holder := range found {
			if absent(holder.Entry) {
				continue
			}
			_, rowKey, _, err := fk.index.Split(holder.Key)
			if err != nil {
				return err
			}
			if own := t.buffer.Last(t.buffer.Find(fk.parent), rowKey); own == writeset.None || t.buffer.At(own).Base == nil {
				return errConcurrentUpdate
			}
		}
	}
	return nil
}

// visitChildren passes act each child that an action has to change. It fails for a child that stands in the way.
func (c *childSearch) visitChildren(ctx context.Context, act func(*removal, *Row) error) error {
	s, fk, removals, mode := c.Statement, c.fk, c.removals, c.mode
	removalOf := func(row []datum.Datum) *removal { return c.byKey[string(fk.encode(fk.index, fk.referredTo(row)))] }
	scan, err := s.childScan(fk, removals)
	if err != nil {
		return err
	}
	if c.within != nil {
		scan.Index, scan.Ranges = fk.child.Primary.Index, c.within
	}
	if mode != observe { // a row that is being deleted or moved is waited for
		scan.Residual = func(row []datum.Datum) (bool, error) { return removalOf(row) != nil, nil }
		scan.Lock = &Locking{Wait: txn.Block, Residual: scan.Residual}
		if mode == applyAction && fk.OnDelete == catalog.Cascade && slices.ContainsFunc(removals, func(r removal) bool { return r.next == nil }) {
			scan.Lock.Mode = txn.ForUpdate
		}
	}
	if mode != applyAction || !slices.ContainsFunc(removals, func(r removal) bool { return changesChildren(fk.actionFor(r)) }) {
		scan.Limit = 1
	} else {
		scan.Certain = math.MaxInt64
	}
	rows, err := s.Scan(scan)
	if err != nil {
		return err
	}
	defer rows.Close()
	for {
		row, err := rows.Next(ctx)
		if row == nil {
			return err
		}
		switch r := removalOf(row.Values); {
		case r == nil:
		case mode != applyAction || !changesChildren(fk.actionFor(*r)):
			return fk.errStillReferenced(r.old)
		default:
			if err := act(r, row); err != nil {
				return err
			}
		}
	}
}

func changesChildren(action catalog.Action) bool {
	return action != catalog.NoAction && action != catalog.Restrict
}

// childScan returns a scan that finds at least the rows that refer to some keys. It uses the index
// with the most leading columns of the foreign key, and otherwise has the shards filter the table.
func (s *Statement) childScan(fk *foreignKey, removals []removal) (_ *Scan, err error) {
	scan := &Scan{Table: fk.child.Table, Index: fk.child.Primary.Index, Columns: fk.Columns, Ranges: []Range{{}}}
	var leading []int // positions in the foreign key
	for _, index := range fk.child.Indexes {
		if matched := fk.leadingColumns(index); len(matched) > len(leading) && s.CanUse(index) && !index.Invisible && index.Predicate == nil && s.schema.Invalid(index) == "" {
			scan.Index, leading = index, matched
		}
	}
	if len(leading) > 0 {
		scan.Ranges = make([]Range, len(removals))
		for i, r := range removals {
			scan.Ranges[i].Equal = pick(fk.inChild(r.old), leading)
		}
	}
	for i := 0; i < len(fk.Columns) && len(removals) <= maxUniqueKeys; i++ {
		own, referred := fk.typesOf(i)
		if slices.Contains(leading, i) || own.Is(datum.Char) != referred.Is(datum.Char) {
			continue
		}
		if own.IsInteger() {
			referred = datum.Int8.Type()
		}
		in := &expr.Expr{Op: expr.In, Type: datum.Bool.Type(), Args: []*expr.Expr{expr.NewColumn(fk.Columns[i], own)}}
		for _, r := range removals {
			in.Args = append(in.Args, expr.NewConst(fk.inChild(r.old)[i], referred))
		}
		scan.Filter, err = in.Fold(s.env())
		break
	}
	return scan, err
}

func (fk *foreignKey) leadingColumns(index *catalog.Index) (positions []int) {
	for _, key := range index.Keys {
		slot, plain := key.Column()
		if !plain || index.Inverted() || !slices.Contains(fk.Columns, slot) {
			break
		}
		positions = append(positions, slices.Index(fk.Columns, slot))
	}
	return positions
}

// An ActionSession is an Env's Session that has privileges. Until restore is called, it has those for an action on a child.
type ActionSession interface {
	EnterAction(schema *catalog.Schema, child *catalog.Table) (restore func(), _ error)
}

// defaultInAction evaluates a child's default. Its functions must not get the privileges of whoever has changed the parent.
func (s *Statement) defaultInAction(child *catalog.Table, value *expr.Expr) (datum.Datum, error) {
	if session, ok := s.env().Session.(ActionSession); ok && value.Volatility() != expr.Immutable {
		restore, err := session.EnterAction(s.schema, child)
		if err != nil {
			return datum.Null, err
		}
		defer restore()
	}
	return s.txn.db.evalDefault(s.env(), nil, value)
}

// actOn applies CASCADE, SET NULL or SET DEFAULT to a locked row.
func (s *Statement) actOn(fk *foreignKey, r *removal, row *Row, movesAtOnce bool) (err error) {
	if s.txn.isolation != txn.ReadCommitted && row.Ref.entry.Time > s.txn.snapshot {
		return errConcurrentUpdate
	}
	action, child, env := fk.actionFor(*r), fk.child.Table, s.env()
	change := fk.changeFor(r)
	change.Old, change.movesAtOnce = row.Values, movesAtOnce
	if change.Event == catalog.OnDelete {
		_, err := s.Replace(change, row.Ref, 0)
		return err
	}
	defer env.ReleaseTo(env.Held())
	values := slices.Clone(row.Values)
	keeps := func(slot int) bool { return r.next == nil && len(fk.Cleared) > 0 && !slices.Contains(fk.Cleared, slot) }
	for i, slot := range fk.Columns {
		switch column := &child.Columns[slot]; {
		case keeps(slot):
		case action == catalog.Cascade:
			next := expr.NewConst(r.next[i], fk.parent.Columns[fk.ParentColumns[i]].Type)
			values[slot], err = (&expr.Expr{Op: expr.Cast, Type: column.Type, Args: []*expr.Expr{next}}).Eval(env, nil)
		case action == catalog.SetDefault && column.Sequence != nil:
			err = pgerr.Unsupported("SET DEFAULT of a serial or identity column")
		case action == catalog.SetDefault && column.Default != nil:
			values[slot], err = s.defaultInAction(child, column.Default.Revised(s.schema.Revision()))
		default:
			values[slot] = datum.Null
		}
		if err != nil {
			return err
		}
	}
	change.New = values
	done, err := s.Replace(change, row.Ref, slices.Max(fk.Columns)+1)
	for _, slot := range fk.Columns {
		if done && action == catalog.SetDefault && !keeps(slot) {
			s.NoteDefault(child, slot)
		}
	}
	return err
}
