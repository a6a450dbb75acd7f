package txn

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

const createNames = "create table names (id int primary key, name text); insert into names values (2, 'a')"

func startNames(t *testing.T) (writer, builder *testcluster.Conn) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	writer, builder = node.Connect(), node.Connect()
	builder.Do(createNames)
	return writer, builder
}

// The build does not wait for the block, whose insert has locked no value. PostgreSQL's would wait, and fail.
func TestABlockReadsNoDuplicateInANewerUniqueIndex(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	writer.Do("begin; insert into names values (1, 'a')")
	builder.Do("create unique index on names (name)")
	writer.Do("savepoint s")
	for _, query := range []string{
		"select count(*) from names where name = 'a'",
		"select * from names",
		"select * from names where id in (1, 2)",
		"select (select name from names where id = 1), (select name from names where id = 2)",
		"update names set name = name",
		"declare c cursor for select * from names; fetch 2 from c",
	} {
		writer.Fails(pgerr.UniqueViolation, query)
		writer.Do("rollback to s")
	}
	writer.Fails(pgerr.UniqueViolation, "commit")
}

// The block can put its row right by its key. A savepoint then brings the violation back.
func TestABlockReadsNoRowThatViolatesANewerConstraint(t *testing.T) {
	t.Parallel()
	const unique = "create unique index on names (name)"
	for name, c := range map[string]struct {
		write, change string
		code          pgerr.Code
	}{
		"unique":     {"insert into names values (1, 'a')", unique, pgerr.UniqueViolation},
		"own rows":   {"insert into names values (1, 'b'), (3, 'b')", unique, pgerr.UniqueViolation},
		"kept value": {"update names set name = name; insert into names values (1, 'a')", unique, pgerr.UniqueViolation},
		"expression": {"insert into names values (1, 'A')", "create unique index on names (lower(name))", pgerr.UniqueViolation},
		"constraint": {"insert into names values (1, 'a')", "alter table names add unique (name)", pgerr.UniqueViolation},
		"check":      {"insert into names values (1, '')", "alter table names add check (name <> '')", pgerr.CheckViolation},
		"not null":   {"insert into names values (1, null)", "alter table names alter name set not null", pgerr.NotNullViolation},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writer, builder := startNames(t)
			for _, level := range []string{"read committed", "repeatable read"} {
				builder.Do("drop table names")
				builder.Do(createNames)
				writer.Do("begin isolation level " + level + "; " + c.write)
				builder.Do(c.change)
				writer.Do("savepoint s")
				for range 2 {
					writer.Fails(c.code, "select * from names")
					writer.Do("rollback to s; update names set name = 'z' where id = 1; select * from names; rollback to s")
				}
				writer.Do("update names set name = 'z' where id = 1; commit")
			}
		})
	}
}

// The block's insert has locked its value in no index, or only in one that is then replaced.
func TestABlockReadsNoDuplicateThatFollowsANewerUniqueIndex(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	for _, change := range []string{"create unique index by_name on names (name)", "drop index by_name; create unique index by_name on names (name)", "alter table names alter id type text"} {
		writer.Do("begin; insert into names values ('1', 'b')")
		builder.Do(change)
		builder.Do("insert into names values ('3', 'b')")
		if err := writer.Try("select * from names"); testcluster.Code(err) != pgerr.UniqueViolation && testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("after %q, the query ends with %v", change, err)
		}
		writer.Do("rollback")
		builder.Do("delete from names where name = 'b'")
	}
}

// The duplicate is gone when the block looks its value up, but the cursor's snapshot has it.
func TestABlockReadsNoDuplicateThatHasLeftANewerUniqueIndex(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	writer.Do("begin; insert into names values (1, 'a')")
	builder.Do("create unique index on names (name)")
	writer.Do("declare c cursor for select * from names")
	builder.Do("delete from names")
	writer.Fails(pgerr.SerializationFailure, "fetch all from c")
}

// The block checks its rows only once, so it must keep others from their values.
func TestABlockThatHasReadItsRowsHoldsTheirValuesInANewerUniqueIndex(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	writer.Do("begin; update names set name = 'b'; insert into names values (1, 'a')")
	builder.Do("create unique index on names (name)")
	writer.Do("select * from names")
	inserted := builder.Go("insert into names values (3, 'b')")
	testcluster.Eventually(t, "the insert waits", func() error {
		if writer.Int("select count(*) from pg_locks where not granted") == 0 {
			return errors.New("nobody waits")
		}
		return nil
	})
	writer.Do("commit")
	if err := <-inserted; testcluster.Code(err) != pgerr.UniqueViolation {
		t.Errorf("the insert ends with %v", err)
	}
}

// The block has made an orphan, from either side. It can put that right.
func TestABlockReadsNoOrphanUnderANewerForeignKey(t *testing.T) {
	t.Parallel()
	const orphans = "select count(*) from pets where owner not in (select id from names)"
	writer, builder := startNames(t)
	for _, c := range []struct {
		write, action, repair string
		code                  pgerr.Code
	}{
		{"insert into pets values (2, 7)", "no action", "delete from pets where id = 2", pgerr.ForeignKeyViolation},
		{"delete from names", "no action", "insert into names values (2, 'b')", pgerr.ForeignKeyViolation},
		{"delete from names", "cascade", "delete from pets where owner = 2", pgerr.SerializationFailure},
	} {
		builder.Do("create table pets (id int primary key, owner int); insert into pets values (1, 2)")
		writer.Do("begin; " + c.write)
		builder.Do("alter table pets add foreign key (owner) references names on delete " + c.action)
		writer.Do("savepoint s")
		for range 2 {
			writer.Do("rollback to s")
			writer.Fails(c.code, orphans)
			writer.Do("rollback to s; " + c.repair)
			if got := writer.Int(orphans); got != 0 {
				t.Errorf("after %q, the block reads %d orphans", c.write, got)
			}
		}
		writer.Do("commit")
		builder.Do("drop table pets")
	}
}

// The key's action must not leave the block with rows that an older constraint forbids.
func TestTheActionOfANewerForeignKeyMeetsOtherConstraints(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	builder.Do("insert into names values (3, 'b')")
	for action, code := range map[string]pgerr.Code{"cascade": pgerr.ForeignKeyViolation, "set default": pgerr.UniqueViolation} {
		builder.Do("create table pets (id int primary key, owner int default 3 unique); create table toys (pet int references pets)")
		builder.Do("insert into pets values (1, 2), (2, 3); insert into toys values (1)")
		writer.Do("begin; delete from names where id = 2")
		builder.Do("alter table pets add foreign key (owner) references names on delete " + action)
		writer.Do("savepoint s")
		writer.Fails(pgerr.SerializationFailure, "select * from toys full join pets on pet = id")
		writer.Do("rollback to s")
		writer.Fails(pgerr.SerializationFailure, "commit")
		writer.Fails(code, "delete from names where id = 2")
		builder.Do("drop table toys, pets")
	}
}

// In PostgreSQL the ALTER TABLE waits for the block, so the children stay whatever the block reads.
func TestANewerActionSparesTheChildrenOfAParentThatIsPutBack(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	for _, c := range []struct{ action, between string }{
		{"cascade", "select * from pets"},
		{"set null", "select * from pets"},
		{"cascade deferrable initially deferred", "set constraints all immediate"},
	} {
		builder.Do("create table pets (id int primary key, owner int); insert into pets values (1, 2)")
		writer.Do("begin; delete from names; savepoint s")
		builder.Do("alter table pets add foreign key (owner) references names on delete " + c.action)
		if err := writer.Try(c.between); testcluster.Code(err) == pgerr.SerializationFailure {
			writer.Do("rollback to s")
		}
		writer.Do("insert into names values (2, 'b'); select * from pets; commit")
		if builder.Int("select count(*) from pets where owner = 2") != 1 {
			t.Errorf("with %s, the parent has lost its child", c.action)
		}
		builder.Do("drop table pets")
	}
}

// Many clients add RETURNING to every write.
func TestABlockPutsItsRowRightWithReturning(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	writer.Do("begin; insert into names values (1, 'a'), (3, 'a')")
	builder.Do("create unique index on names (name)")
	writer.Do("savepoint s")
	writer.Fails(pgerr.UniqueViolation, "select * from names where id = 1 for update")
	writer.Do("rollback to s; update names set name = 'b' where id = 1 returning *; delete from names where id = 3 returning id; commit")
}

// The block has given its value up before another takes it, so no state has had a duplicate.
func TestAnOlderCursorReportsNoFalseDuplicateInANewerUniqueIndex(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	writer.Do("begin; insert into names values (1, 'b')")
	builder.Do("create unique index on names (name)")
	writer.Do("declare c cursor for select * from names; update names set name = 'c' where id = 1")
	builder.Do("insert into names values (3, 'b')")
	writer.Fails(pgerr.SerializationFailure, "fetch all from c")
}

// ON CONFLICT finds its rows without a scan, and the target of a write is not checked against a foreign key before it starts.
func TestAWriteReturnsNoRowsThatANewerConstraintForbids(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, change, write string
		code                 pgerr.Code
	}{
		"duplicate": {
			"insert into names values (1, 'a')", "create unique index on names (name)",
			"insert into names values (1), (2) on conflict (id) do update set name = names.name returning name", pgerr.UniqueViolation,
		},
		"orphan": {
			"insert into pets values (1, 7)", "alter table pets add foreign key (owner) references names",
			"update pets set id = id returning owner", pgerr.ForeignKeyViolation,
		},
		"deleted parent": {
			"insert into pets values (1, 2); delete from names", "alter table pets add foreign key (owner) references names",
			"with u as (update pets set id = id where id = 1 returning owner) select * from u", pgerr.ForeignKeyViolation,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writer, builder := startNames(t)
			builder.Do("create table pets (id int primary key, owner int)")
			writer.Do("begin; " + c.first)
			builder.Do(c.change)
			writer.Do("savepoint s")
			writer.Fails(c.code, c.write)
			writer.Do("rollback to s")
			writer.Fails(c.code, "commit")
		})
	}
}

// Each statement leaves the block with violations, but returns none.
func TestABlockPutsItsRowsRightOneByOneWithReturning(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	builder.Do("create table pets (id int primary key, owner int)")
	writer.Do("begin; insert into names values (1, 'a'), (3, 'a'), (4, 'd'); insert into pets values (1, 7), (2, 7), (3, 4)")
	builder.Do("create unique index on names (name)")
	builder.Do("alter table pets add foreign key (owner) references names")
	writer.Do("insert into names values (1, 'b'), (4, 'd'), (5, 'e') on conflict (id) do update set name = excluded.name returning *")
	writer.Do("update pets set owner = 2 where id = 1 returning *; update pets set owner = owner where id = 3 returning *")
	writer.Do("update names set name = 'c' where id = 3 returning *; delete from pets where owner = 7 returning *; commit")
}

// The write waits for another that gives its value up. Without the index change it then succeeds, so it must with it.
func TestAnIndexChangeFailsNoWriteThatReturnsAFreedValue(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	writer, rival, builder := node.Connect(), node.Connect(), node.Connect()
	for _, c := range []struct{ before, change string }{
		{"select", "create unique index by_name on names (name)"},
		{"create unique index by_name on names (name)", "reindex index by_name"},
	} {
		for _, write := range []string{
			"insert into names values (3, 'a') returning id",
			"update names set name = 'a' where id = 2 returning id",
			"insert into names values (2, 'a') on conflict (id) do update set name = 'a' returning id",
		} {
			builder.Do(createNames)
			builder.Do(c.before)
			writer.Do("begin; insert into names values (1, 'z')")
			builder.Do(c.change)
			rival.Do("begin; update names set name = 'b' where id = 2")
			written := writer.Go(write)
			testcluster.Eventually(t, "the write waits", func() error {
				if builder.Int("select count(*) from pg_locks where not granted") == 0 {
					return errors.New("nobody waits")
				}
				return nil
			})
			rival.Do("commit")
			if err := <-written; err != nil {
				t.Errorf("after %q, %q ends with %v", c.change, write, err)
			}
			writer.Do("commit")
			builder.Do("drop table names")
		}
	}
}

// The block goes on after its job, and may put the parent back. In PostgreSQL the children stay.
func TestAJobInABlockRunsNoNewerAction(t *testing.T) {
	t.Parallel()
	writer, builder := startNames(t)
	for _, first := range []string{"select", "create table if not exists toys (id int); comment on table toys is 'new'"} {
		builder.Do("create table pets (id int primary key, owner int); insert into pets values (1, 2)")
		writer.Do("begin; " + first + "; delete from names")
		builder.Do("alter table pets add foreign key (owner) references names on delete cascade")
		writer.Do("create index on pets (owner); insert into names values (2, 'a'); commit")
		if builder.Int("select count(*) from pets join names on owner = names.id") != 1 {
			t.Errorf("after %q, the parent or its child is gone", first)
		}
		writer.Do("begin; " + first + "; delete from names; create index on pets (id); insert into names values (2, 'a'); commit")
		if builder.Int("select count(*) from pets") != 0 {
			t.Errorf("after %q, a key that is older than the block has not cascaded", first)
		}
		builder.Do("drop table pets")
	}
}

// In PostgreSQL the change waits for the block, and none of these statements fails.
func TestKnownBugABlockThatIsOlderThanAConstraintCannotReadItsRows(t *testing.T) {
	t.Parallel()
	const cascade = "alter table pets add foreign key (owner) references names on delete cascade"
	const declare = "declare c cursor for select * from names"
	for name, c := range map[string]struct{ write, change, between, rival, next string }{
		"a freed value": {"insert into names values (1, 'a')", "create unique index on names (name)", declare, "delete from names", "fetch all from c"},
		"a due action":  {"delete from names", cascade, "", "", "select * from pets"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writer, builder := startNames(t)
			builder.Do("create table pets (id int primary key, owner int); insert into pets values (1, 2)")
			writer.Do("begin; " + c.write)
			builder.Do(c.change)
			writer.Do(c.between)
			builder.Do(c.rival)
			err := writer.Try(c.next)
			if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
				t.Fatal(err)
			}
			knownbug.Expect(t, err)
		})
	}
}
