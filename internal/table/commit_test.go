package table

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A scriptedReferee gives the answers that a test has chosen.
type scriptedReferee struct {
	published bool
	waivers   []clock.Timestamp // handed out in turn
	spoiled   []pgerr.Code
}

func (r *scriptedReferee) Waive(context.Context, store.IndexID, store.ShardID, time.Duration) (clock.Timestamp, bool, error) {
	if r.published {
		return 0, true, nil
	}
	return take(&r.waivers, 1)[0], false, nil
}

func (r *scriptedReferee) Spoil(_ context.Context, _ store.IndexID, cause *pgerr.Error) (bool, error) {
	r.spoiled = append(r.spoiled, cause.Code)
	return r.published, nil
}

// addIndex leaves an index as a job does after its backfill: the shards show what is written to it.
func (f *fixture) addIndex(table string, index *catalog.Index, state catalog.State) (id store.IndexID) {
	f.publish(func(e *catalog.Edit) { id = e.AddIndex(e.Schema().Table(table).ID, index, state).ID })
	for shard := range store.ShardID(testShards) {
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
	for shard := range store.ShardID(testShards) {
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

func TestAnUnpublishedUniqueIndexRefusesNoWrite(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	f.addIndex(name, &catalog.Index{Keys: keysOn(c), Unique: true}, catalog.WriteOnly)
	now := must(f.clock.Now()).Latest
	referee := &scriptedReferee{waivers: []clock.Timestamp{now, now + clock.Timestamp(time.Hour)}}
	f.referee = referee
	check(f.load(name, newRow(1, 1, 7, "")))
	check(f.load(name, newRow(2, 2, 7, "")))
	if len(referee.waivers) > 0 {
		t.Error("the write went through on a waiver that had run out, or on none")
	}
	referee.published = true
	f.wantCode(pgerr.UniqueViolation, f.load(name, newRow(3, 3, 7, "")))
	f.wantStored(name, 1, "7 -> 1, 1; 7 -> 2, 2")
}

// Waivers are short and a large attempt is slow, so a commit that got them one
// attempt at a time would never hold them all at once.
func TestASecondClashWaivesEveryShardThatIsWrittenTo(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	f.addIndex(name, &catalog.Index{Keys: keysOn(c), Unique: true}, catalog.WriteOnly)
	lasting := must(f.clock.Now()).Latest.Add(time.Hour)
	referee := &scriptedReferee{waivers: slices.Repeat([]clock.Timestamp{lasting}, 1+testShards)}
	f.referee = referee
	var rows [][]datum.Datum
	for i := range int64(100) {
		rows = append(rows, newRow(i, 0, i, ""))
	}
	check(f.load(name, append(rows, newRow(0, 1, 0, ""), newRow(1, 1, 1, ""), newRow(2, 1, 2, ""))...))
	if len(referee.waivers) > 0 {
		t.Errorf("%d shards were left to another attempt", len(referee.waivers))
	}
}

// The trap: a half-built index cannot hold a row, and fails the user's write.
func TestTrapARowThatAnIndexCannotHoldFailsTheBuildAndNotTheWrite(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, long := f.createTable(), strings.Repeat("x", codec.MaxKeyBytes)
	f.addIndex(name, &catalog.Index{Keys: keysOn(d)}, catalog.WriteOnly)
	referee := &scriptedReferee{}
	f.referee = referee
	check(f.load(name, newRow(1, 1, 0, long), newRow(2, 2, 0, long), newRow(3, 3, 0, "short")))
	if got := fmt.Sprint(referee.spoiled); got != "[54000]" {
		t.Errorf("the referee heard %s", got)
	}
	referee.published = true
	f.wantCode(pgerr.ProgramLimitExceeded, f.load(name, newRow(4, 4, 0, long)))
	f.wantStored(name, 1, "short -> 3, 3")
}

func TestRewriteTakesOnlyWhatChangesNoEntry(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	check(f.load(name, newRow(1, 1, 7, "old")))
	text := func(s string) *expr.Expr { return expr.NewConst(datum.NewText(s), datum.Text.Type()) }
	rewrite := func(s *Statement, r Rewrite) string {
		r.Table, r.Key, r.Returning = s.Schema().Table(name), newRow(1, 1, 0, "")[:2], true
		result, done, err := s.Rewrite(f.ctx, &r)
		if check(err); !done {
			return "declined"
		} else if !result.Matched {
			return "no row"
		}
		return format(result.Values, allColumns)
	}
	planned := f.statement()
	f.addIndex(name, &catalog.Index{Keys: keysOn(b), Include: []int{c}}, catalog.DeleteOnly)
	if got := rewrite(planned, Rewrite{Set: []Assignment{{c, column(a)}}}); got != "declined" {
		t.Errorf("planned before the index: %s", got)
	}
	for i, step := range []struct {
		Rewrite
		want string
	}{
		{Rewrite{Set: []Assignment{{d, text("new")}}}, "1,1,7,new"},
		{Rewrite{Set: []Assignment{{d, text("lost")}}, Filter: compare(c, expr.Less, datum.NewInt(0))}, "no row"},
		{Rewrite{Set: []Assignment{{d, text("bad")}}, Checks: []*expr.Expr{compare(d, expr.NotEqual, datum.NewText("bad"))}}, "declined"},
		{Rewrite{Set: []Assignment{{c, column(a)}}}, "declined"},
		{Rewrite{Set: []Assignment{{a, column(c)}}}, "declined"},
		{Rewrite{}, "declined"},
		{Rewrite{Set: []Assignment{{d, column(d)}}}, "1,1,7,new"},
	} {
		if got := rewrite(f.statement(), step.Rewrite); got != step.want {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
}

func TestUncommittedWritesShareOneBudget(t *testing.T) {
	t.Parallel()
	f := start(t)
	name, large := f.createTable(), strings.Repeat("x", 150<<10)
	f.budget.limit = 1 << 20
	first := f.Begin(txn.ReadCommitted, false)
	check(f.insert(first, name, newRow(1, 1, 0, large)))
	f.wantCode(pgerr.OutOfMemory, f.load(name, newRow(2, 2, 0, large)))
	f.wantCode(pgerr.ProgramLimitExceeded, f.insert(first, name, newRow(3, 3, 0, large)))
	f.budget.limit = 0
	check(f.load(name, newRow(4, 4, 0, "a small write always has room")))
	first.Rollback()
	if used := f.budget.used.Load(); used != 0 {
		t.Errorf("%d bytes are still charged", used)
	}
}
