package txn

import (
	"testing"

	"ledgerline/internal/base/pgerr"
)

// The writer's first statement takes a free key. Its second would succeed whether both came before the rival or after it.
func TestALostLockOnAFreeKeyGivesNoFalseError(t *testing.T) {
	t.Parallel()
	const (
		mine   = "insert into names values (1, 'a') on conflict (name) do nothing"
		theirs = "insert into names values (2, 'a') on conflict (name) do nothing"
	)
	for name, c := range map[string]struct{ first, rival, second string }{
		"duplicate":   {mine, theirs, "update names set id = id + 10 where id = 1"},
		"cardinality": {mine, theirs, "select (select id from names where name = 'a')"},
		"updated":     {"update names set name = 'a' where not exists (select from names where name = 'a')", theirs, "update names set id = 8 where id = 7"},
		"primary key": {
			"insert into parents values (3, 0) on conflict do nothing",
			"insert into parents values (3, 5) on conflict (id) do update set n = 5; update items set n = 5",
			"update items set n = (select n from parents where id = 3) - n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := prepareLossOfLocks(t)
			l.writer.Do("insert into names values (7, 'z')")
			l.writer.Do("begin; " + c.first)
			if l.overtake(t, c.rival) {
				l.writer.Fails(pgerr.SerializationFailure, c.second)
			}
		})
	}
}

// Nobody has taken its keys, so the block gets true errors, and commits.
func TestALostLockOnAFreeKeyAloneFailsNothing(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("insert into names values (7, 'z')")
	l.writer.Do("begin; insert into names values (1, 'a'); savepoint s")
	l.failOver(t)
	l.writer.Fails(pgerr.UniqueViolation, "insert into names values (2, 'a')")
	l.writer.Do("rollback to s")
	l.writer.Fails(pgerr.DivisionByZero, "select 1 / (id - 1) from names")
	l.writer.Do("rollback to s; insert into names values (3, 'b'); commit")
	if got := l.rival.Int("select count(*) from names"); got != 3 {
		t.Errorf("the table has %d rows", got)
	}
}
