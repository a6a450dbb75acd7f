package table

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// addIndex leaves an index as a job does after its backfill: the shards show what is written to it.
func (f *fixture) addIndex(table string, index *catalog.Index, state catalog.State) (id base.IndexID) {
	f.publish(func(e *catalog.Edit) { id = e.AddIndex(e.Schema().Table(catalog.InPublic(table)).ID, index, state).ID })
	for shard := range base.ShardID(testShards) {
		check(f.txns.Unpin(f.ctx, shard, id))
	}
	return id
}

func (f *fixture) wantStored(table string, position int, want string) {
	f.t.Helper()
	if got := strings.Join(f.stored(table, position), "; "); got != want {
		f.t.Fatalf("the index holds %q, want %q", got, want)
	}
}

func TestEntriesAreDerivedUnderTheSchemaOfTheCommit(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	writer := f.Begin(txn.RepeatableRead, false)
	check(f.insert(writer, name, newRow(1, 1, 7, "")))
	id := f.addIndex(name, &catalog.Index{Keys: keysOn(c)}, catalog.DeleteOnly)
	check(f.load(name, newRow(2, 2, 8, "")))
	f.publish(func(e *catalog.Edit) { e.SetIndex(id, func(x *catalog.Index) { x.State = catalog.WriteOnly }) })
	must(writer.Commit(f.ctx))
	f.wantStored(name, 1, "7 -> 1, 1")
}

func TestAWriteThatIsFencedOffIsDerivedAgainUnseen(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	for shard := range base.ShardID(testShards) {
		must(f.txns.Fence(f.ctx, shard, must(f.leases.Newest(f.ctx)).Version+1))
	}
	done := make(chan error)
	go func() { done <- f.load(name, newRow(1, 1, 7, "")) }()
	select {
	case err := <-done:
		t.Fatalf("the write ended, in %v, under a version that is fenced off", err)
	case <-time.After(100 * time.Millisecond):
	}
	f.addIndex(name, &catalog.Index{Keys: keysOn(c)}, catalog.WriteOnly)
	check(<-done)
	f.wantStored(name, 1, "7 -> 1, 1")
}

func TestAUniqueIndexRefusesNoWriteUntilItsGateIsClosed(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	id := f.addIndex(name, &catalog.Index{Keys: keysOn(c), Unique: true}, catalog.WriteOnly)
	g := f.gate(id)
	check(f.load(name, newRow(1, 1, 7, "")))
	check(f.load(name, newRow(2, 2, 7, "")))
	if state := must(g.Read(f.ctx, 0)); state != (gate.State{}) {
		t.Errorf("a write was checked before the backfill had ended: %+v", state)
	}

	f.publish(func(e *catalog.Edit) { e.SetIndex(id, func(x *catalog.Index) { x.State = catalog.Backfilled }) })
	check(f.load(name, newRow(3, 3, 7, "")))
	if state := must(g.Close(f.ctx, 0)); state != (gate.State{Rescan: true}) {
		t.Errorf("after a duplicate the gate is %+v", state)
	}

	f.publish(func(e *catalog.Edit) { e.SetIndex(id, func(x *catalog.Index) { x.Round = 1 }) })
	must(g.Close(f.ctx, 1))
	f.wantCode(pgerr.UniqueViolation, f.load(name, newRow(4, 4, 7, "")))
	f.wantStored(name, 1, "7 -> 1, 1; 7 -> 2, 2; 7 -> 3, 3")
}

func TestADuplicateInTheLastRoundFailsTheBuild(t *testing.T) {
	t.Parallel()
	f := start(t)
	for _, commits := range [][][][]datum.Datum{
		{{newRow(1, 1, 7, "")}, {newRow(2, 2, 7, "")}},
		{{newRow(1, 1, 7, ""), newRow(2, 2, 7, "")}},
	} {
		name := f.createTable()
		g := f.gate(f.addIndex(name, &catalog.Index{Keys: keysOn(c), Unique: true, Round: gate.LastRound}, catalog.Backfilled))
		for _, rows := range commits {
			check(f.load(name, rows...))
		}
		if state := must(g.Close(f.ctx, gate.LastRound)); state.Closed || state.Failure == nil || state.Failure.First == nil {
			t.Errorf("after %d commits the gate is %+v", len(commits), state)
		}
	}
}

// The trap: a half-built index cannot hold a row, and fails the user's write.
func TestTrapARowThatAnIndexCannotHoldFailsTheBuildAndNotTheWrite(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, long := f.createTable(), strings.Repeat("x", codec.MaxKeyBytes)
	g := f.gate(f.addIndex(name, &catalog.Index{Keys: keysOn(d)}, catalog.WriteOnly))
	check(f.load(name, newRow(1, 1, 0, long), newRow(2, 2, 0, long), newRow(3, 3, 0, "short")))
	if state := must(g.Close(f.ctx, 0)); state.Closed || state.Failure == nil || state.Failure.Error.Code != pgerr.ProgramLimitExceeded {
		t.Errorf("the gate is %+v", state)
	}

	name = f.createTable()
	must(f.gate(f.addIndex(name, &catalog.Index{Keys: keysOn(d)}, catalog.Backfilled)).Close(f.ctx, 0))
	f.wantCode(pgerr.ProgramLimitExceeded, f.load(name, newRow(4, 4, 0, long)))
}

func TestOnlyAnUpdateThatChangesNoEntryIsPushedDown(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	check(f.load(name, newRow(1, 1, 7, "old")))
	text := func(s string) *expr.Expr { return expr.NewConst(datum.NewText(s), datum.Text.Type()) }
	update := func(s *Statement, r PushedUpdate) string {
		r.Table, r.Key, r.Returning = s.Schema().Table(catalog.InPublic(name)), newRow(1, 1, 0, "")[:2], true
		result, done, err := s.PushUpdate(f.ctx, &r)
		check(err)
		if !done {
			return "declined"
		} else if !result.Matched {
			return "no row"
		}
		return format(result.Values, allColumns)
	}
	planned := f.statement()
	f.addIndex(name, &catalog.Index{Keys: keysOn(b), Include: []int{c}}, catalog.DeleteOnly)
	if got := update(planned, PushedUpdate{Set: []pushdown.Assignment{{Slot: c, Value: column(a)}}}); got != "declined" {
		t.Errorf("planned before the index: %s", got)
	}
	for i, step := range []struct {
		PushedUpdate
		want string
	}{
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: d, Value: text("new")}}}, "1,1,7,new"},
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: d, Value: text("lost")}}, Filter: compare(c, expr.Less, datum.NewInt(0))}, "no row"},
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: d, Value: text("bad")}}, Checks: []*expr.Expr{compare(d, expr.NotEqual, datum.NewText("bad"))}}, "declined"},
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: c, Value: column(a)}}}, "declined"},
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: a, Value: column(c)}}}, "declined"},
		{PushedUpdate{}, "declined"},
		{PushedUpdate{Set: []pushdown.Assignment{{Slot: d, Value: column(d)}}}, "1,1,7,new"},
	} {
		if got := update(f.statement(), step.PushedUpdate); got != step.want {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
}

func TestUncommittedWritesShareOneBudget(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, large := f.createTable(), strings.Repeat("x", 150<<10)
	memory := quota.New(1 << 20)
	f.writeMemory = memory
	first := f.Begin(txn.ReadCommitted, false)
	check(f.insert(first, name, newRow(1, 1, 0, large)))
	f.wantCode(pgerr.OutOfMemory, f.load(name, newRow(2, 2, 0, large)))
	f.wantCode(pgerr.ProgramLimitExceeded, f.insert(first, name, newRow(3, 3, 0, large)))
	f.writeMemory = quota.New(0)
	check(f.load(name, newRow(4, 4, 0, "a small write always has room")))
	first.Rollback()
	if used := memory.Used() + f.writeMemory.Used(); used != 0 {
		t.Errorf("%d bytes are still charged", used)
	}
}

// A message between nodes could not hold it.
func TestAnUpdateWithHugeConstantsIsNotPushedDown(t *testing.T) {
	f := start(t)
	name := f.createTable()
	check(f.load(name, newRow(1, 1, 1, "")))
	s := f.statement()
	huge := expr.NewCompare(expr.Less, column(d), expr.NewConst(datum.NewText(strings.Repeat("x", codec.MaxRowBytes+1)), datum.Text.Type()))
	filter := expr.NewAnd(compare(c, expr.Less, datum.NewInt(0)), huge) // cheap, so a shard would not decline it
	update := &PushedUpdate{Table: s.Schema().Table(catalog.InPublic(name)), Key: newRow(1, 1, 0, "")[:2], Filter: filter, Set: []pushdown.Assignment{{Slot: c, Value: column(a)}}}
	if _, done, err := s.PushUpdate(f.ctx, update); done || err != nil {
		t.Errorf("it was pushed down: %t, with the error %v", done, err)
	}
}
