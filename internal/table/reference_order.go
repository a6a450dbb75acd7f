package table

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// Triggers can see the order of a foreign key's actions. So if an action fires any, or AFTER triggers are waiting, the
// actions of its round run in PostgreSQL's order: parent by parent as they were written, and for each parent key by key,
// each like a statement. The AFTER triggers fire between them.
//
// One search for each key still finds and locks the children of all parents. No other transaction's child can join them
// later, since its parent is gone. But an earlier action or a trigger can write a child, and a trigger can add one under
// a key that another row has taken. That parent's children are then read again.

// An action is what one foreign key has to do for some removed keys.
type action struct {
	fk       *foreignKey
	removals []removal
}

// firesTriggers reports whether an action can fire any of its child table's triggers.
func (s *Statement) firesTriggers(a action) bool {
	return s.Fires(a.fk.child.Table) && slices.ContainsFunc(a.removals, func(r removal) bool {
		change := a.fk.changeFor(&r)
		return changesChildren(a.fk.actionFor(r)) && change.firesTriggers()
	})
}

// An actionRunner runs the actions of one statement.
type actionRunner struct {
	*Statement
	unchecked  int              // the position of the first write that may have made a duplicate
	written    []*catalog.Table // from there on, up to the position listed
	listed     int
	acting     *foreignKey // whose action has begun last in this round
	waited     bool        // AFTER triggers have waited before some round
	firesEarly bool        // in this round
	judged     int         // the position up to which holdsTriggers has looked
	holds      bool        // see holdsTriggers
}

// run runs the actions of one round.
func (r *actionRunner) run(ctx context.Context, actions []action) error {
	r.acting = nil
	waiting, err := r.triggersWait(ctx, actions)
	r.firesEarly = waiting
	if err == nil && (waiting || slices.ContainsFunc(actions, r.firesTriggers)) {
		err = r.actInTurns(ctx, actions)
	}
	for i := 0; i < len(actions) && err == nil; i++ {
		if err = r.checkBefore(ctx, actions[i]); err == nil {
			err = r.txn.searchChildren(ctx, actions[i].fk, actions[i].removals, applyAction)
		}
	}
	return err
}

// triggersWait reports whether AFTER triggers are to fire between some actions. The first such trigger could remove a
// duplicate that the statement has written, so that is refused here.
func (r *actionRunner) triggersWait(ctx context.Context, actions []action) (bool, error) {
	if r.Triggers() == nil || !slices.ContainsFunc(actions, func(a action) bool { return len(a.removals) > 0 }) {
		return false, nil
	}
	waiting, err := r.Triggers().AreWaiting(r.txn.buffer.Len())
	if waiting && !r.holds && err == nil {
		err = r.holdsTriggers(ctx)
	}
	waiting = waiting && !r.holds
	if waiting && !r.waited && err == nil {
		r.waited, err = true, r.checkUnique(ctx, r.unchecked)
	}
	return waiting, err
}

// holdsTriggers keeps the AFTER triggers until the statement's end, once it has removed a key under RESTRICT or NO ACTION.
// Those are checked after the actions, and an earlier trigger could remove the child for which they must refuse.
func (r *actionRunner) holdsTriggers(ctx context.Context) error {
	b, from := &r.txn.buffer, max(r.judged, r.start)
	r.judged = b.Len()
	var references []catalog.Reference
	for _, t := range r.writtenTables(from) {
		references = append(references, r.schema.ReferencesTo(t.ID)...)
	}
	return r.eachKey(ctx, references, func(fk *foreignKey) error {
		removals, err := fk.removalsIn(b, from, r.judged, func(a catalog.Action) bool { return !changesChildren(a) })
		r.holds = r.holds || slices.ContainsFunc(removals, func(removed removal) bool { return !r.txn.nesting.made(removed.position) })
		return err
	})
}

// checkBefore refuses the duplicates that earlier writes, other than an action's own, have made in its table. If the
// action removed a duplicate, nothing would refuse that, and further actions would reach the other row's children.
func (r *actionRunner) checkBefore(ctx context.Context, a action) error {
	if len(a.removals) == 0 || a.fk == r.acting {
		return nil
	}
	r.written = append(r.written, r.writtenTables(r.listed)...)
	r.acting, r.listed = a.fk, r.txn.buffer.Len()
	if !slices.ContainsFunc(r.written, func(t *catalog.Table) bool { return t.ID == a.fk.child.ID }) {
		return nil
	}
	from := r.unchecked
	r.unchecked, r.written = r.listed, nil
	return r.checkUnique(ctx, from)
}

// A turn is the part of an action that runs as one statement.
type turn struct {
	action
	search   *childSearch
	children []foundChild
}

type foundChild struct {
	removal *removal
	row     Ref
}

// foundChildBytes is the size of a foundChild, with room for a slice of them to grow.
const foundChildBytes = entryBytes + 16

// turnsOf divides an action by parent. But if key 1 becomes 2 and a later write takes 2 away, both share a turn,
// since a second search for 2 would find the children of 1.
func turnsOf(search *childSearch) (turns []*turn) {
	fk, removals := search.fk, search.removals
	for first, end := 0, 0; first < len(removals); first = end {
		for i := first; i == first || i < end; i++ {
			end = max(end, i+1)
			if removals[i].next == nil {
				continue
			}
			if taken := search.byKey[string(fk.encode(fk.index, removals[i].next))]; taken != nil {
				for end < len(removals) && removals[end].position <= taken.position {
					end++
				}
			}
		}
		turns = append(turns, &turn{action: action{fk, removals[first:end]}, search: search})
	}
	return turns
}

// A turnTaker runs the actions of one round in turns.
type turnTaker struct {
	*actionRunner
	searches []*childSearch
	bytes    int // charged for the children that have been found
}

// actInTurns runs the actions that change children, and leaves in each only the removals that it may have to refuse.
func (r *actionRunner) actInTurns(ctx context.Context, actions []action) error {
	t := &turnTaker{actionRunner: r}
	defer t.close()
	var turns []*turn
	for _, a := range actions {
		changing := slices.DeleteFunc(slices.Clone(a.removals), func(r removal) bool { return !changesChildren(a.fk.actionFor(r)) })
		found, err := t.find(ctx, action{a.fk, changing}, nil)
		if pgerr.Is(err, pgerr.OutOfMemory) && !slices.ContainsFunc(actions, r.firesTriggers) {
			r.holds = true // nothing has been done, and without turns no child needs to be kept
			return nil
		} else if err != nil {
			return err
		}
		turns = append(turns, found...)
	}
	for i, a := range actions {
		actions[i].removals = slices.DeleteFunc(a.removals, func(r removal) bool { return changesChildren(a.fk.actionFor(r)) })
	}
	slices.SortStableFunc(turns, func(a, b *turn) int { return cmp.Compare(a.removals[0].position, b.removals[0].position) })
	for _, next := range turns {
		if err := t.take(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// find locks the children of an action's parents, and returns the action's turns. If an earlier search has found
// them, and they have kept their primary keys, it reads just those. The commit then goes by the earlier search.
func (t *turnTaker) find(ctx context.Context, a action, earlier *turn) ([]*turn, error) {
	search, err := t.txn.openSearch(ctx, a, applyAction)
	if search == nil {
		return nil, err
	}
	t.searches = append(t.searches, search)
	if earlier != nil && earlier.fk.child.Primary.ID == search.fk.child.Primary.ID {
		if search.within, err = earlier.primaryKeys(); err != nil {
			return nil, err
		}
	}
	turns, found := turnsOf(search), false
	err = search.visitChildren(ctx, func(r *removal, row *Row) error {
		at, _ := slices.BinarySearchFunc(turns, r.position, func(own *turn, position int) int {
			return cmp.Compare(own.removals[len(own.removals)-1].position, position)
		})
		turns[at].children, found = append(turns[at].children, foundChild{r, row.Ref}), true
		return t.charge(foundChildBytes + len(row.Ref.entry.Key) + len(row.Ref.entry.Value))
	})
	if search.within != nil {
		return turns, err
	}
	return turns, search.conclude(ctx, found, err)
}

// primaryKeys returns those of a turn's children, or nil if one has got another since it was found.
func (t *turn) primaryKeys() (keys []Range, _ error) {
	b, table := &t.search.txn.buffer, t.fk.child
	row := make([]datum.Datum, len(table.Columns))
	for _, child := range t.children {
		e := child.row.entry
		for at := b.Last(b.Find(table), e.Key); at >= t.search.start; at = b.At(at).Previous() {
			if _, moved := b.MovedTo(at); moved {
				return nil, nil
			}
		}
		if err := table.Primary.Read(e.Key, e.Value, row); err != nil {
			return nil, err
		}
		var key []datum.Datum
		for _, part := range table.Primary.Keys {
			key = append(key, row[part.Expr.Index])
		}
		keys = append(keys, Range{Equal: key})
	}
	return keys, nil
}

func (t *turnTaker) charge(bytes int) error {
	err := t.env().Memory.Grow(bytes, "the rows of a foreign key's action")
	if err == nil {
		t.bytes += bytes
	}
	return err
}

// take runs one turn.
func (t *turnTaker) take(ctx context.Context, next *turn) error {
	if t.firesEarly {
		if err := t.Triggers().BeforeAction(next.removals[0].position); err != nil {
			return err
		}
	}
	if err := next.search.noteNewChildren(); err != nil {
		return err
	}
	earlier := next
	if slices.ContainsFunc(next.removals, func(r removal) bool { return r.hasNewChild }) {
		earlier = nil
	} else if !slices.ContainsFunc(next.children, next.search.isOutdated) {
		return t.act(ctx, next)
	}
	before := len(t.searches)
	defer t.closeFrom(before)
	again, err := t.find(ctx, next.action, earlier)
	for i := 0; i < len(again) && err == nil; i++ {
		err = t.act(ctx, again[i])
	}
	return err
}

// noteNewChildren marks the removed keys that triggers have made a row refer to since the search.
func (c *childSearch) noteNewChildren() error {
	b, fk := &c.txn.buffer, c.fk
	for rows := b.Find(fk.child); c.noted < b.Len(); c.noted++ {
		w := b.At(c.noted)
		if w.Table != rows || !c.txn.nesting.made(c.noted) {
			continue
		}
		was, err := fk.referenceOf(b.VersionBefore(c.noted, c.noted, false))
		if err != nil {
			return err
		}
		is, err := fk.referenceOf(w.Row)
		if err != nil {
			return err
		}
		if r := c.byKey[string(fk.changedKey(is, was))]; r != nil {
			r.hasNewChild = true
		}
	}
	return nil
}

// isOutdated reports whether the transaction has written a child since the search that found it.
func (c *childSearch) isOutdated(child foundChild) bool {
	return c.IsRewritten(c.fk.child.Table, child.row)
}

// act changes a turn's children. The conditions of their triggers see nothing that is written meanwhile.
func (t *turnTaker) act(ctx context.Context, next *turn) error {
	if err := t.checkBefore(ctx, next.action); err != nil {
		return err
	}
	for i := range next.removals {
		next.removals[i].actedAt = t.txn.buffer.Len()
	}
	if err := t.tell(next, Triggers.BeforeStatement); err != nil {
		return err
	}
	if err := next.changeChildren(ctx); err != nil {
		return err
	}
	return t.tell(next, Triggers.AfterStatement)
}

// changeChildren puts a child that gets another primary key in its place at once, so that the next trigger finds it.
// The children of several parents may be exchanging keys. They must wait, and checkNested then refuses to show the table.
func (t *turn) changeChildren(ctx context.Context) error {
	search, n := t.search, &t.search.txn.nesting
	n.interrupted = append(n.interrupted, search.Statement)
	defer func() { n.interrupted = n.interrupted[:len(n.interrupted)-1] }()
	row := Row{Values: make([]datum.Datum, len(t.fk.child.Columns))}
	for _, child := range t.children {
		row.Ref = child.row
		err := cmp.Or(search.timeSlice.Step(ctx), t.fk.child.Primary.Read(row.Ref.entry.Key, row.Ref.entry.Value, row.Values))
		if err == nil {
			err = search.actOn(t.fk, child.removal, &row, len(t.removals) == 1)
		}
		if err != nil {
			return err
		}
	}
	return search.finishUpdates(ctx)
}

// tell passes the statements of a turn to the triggers.
func (t *turnTaker) tell(next *turn, method func(Triggers, Change) error) (err error) {
	for i := 0; i < len(next.removals) && t.Fires(next.fk.child.Table) && err == nil; i++ {
		change := next.fk.changeFor(&next.removals[i])
		change.Position = t.txn.buffer.Len()
		err = method(t.Triggers(), change)
	}
	return err
}

// closeFrom ends all searches but the first few.
func (t *turnTaker) closeFrom(first int) {
	for _, search := range t.searches[first:] {
		search.reader.Rollback()
	}
	t.searches = slices.Delete(t.searches, first, len(t.searches))
}

func (t *turnTaker) close() {
	t.closeFrom(0)
	t.env().Memory.Shrink(t.bytes)
}
