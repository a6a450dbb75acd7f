package txn

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const parentAndChildren = `
	create table test (id int primary key, value int);
	create table parent (id int primary key, code int unique, value int);
	create table child (id int primary key, parent int references parent deferrable);
	create table coded (id int primary key, code int references parent (code) on update cascade on delete cascade)`

// playForeignKeys plays scripts as TestScripts does, on the tables of parentAndChildren.
func playForeignKeys(t *testing.T, connect func(i int) *session) {
	text, err := os.ReadFile("testdata/foreign_keys/waits.txt")
	if err != nil {
		t.Fatal(err)
	}
	admin := connect(0)
	defer admin.close()
	admin.conn.Do(parentAndChildren)
	defer admin.conn.Do("drop table test, parent, child, coded")
	for _, script := range strings.Split(string(text), "\n== ")[1:] {
		name, steps, _ := strings.Cut(script, "\n")
		for level := range levels {
			admin.conn.Do("delete from child; delete from parent; insert into parent values (1, 10), (2, 20)")
			if err := play(connect, level, false, steps); err != nil {
				t.Errorf("%s, %s: %v", name, levels[level], err)
			}
		}
	}
}

func TestForeignKeysOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	playForeignKeys(t, postgresSessions(t))
}

func TestForeignKeys(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	playForeignKeys(t, func(i int) *session { return ledgerlineSession(c, i) })
	for _, test := range []func(*family){
		lostLocks, openWhileTheKeyIsAdded, movedWhileTheKeyIsAdded, aNodeThatLacksTheKeysColumn,
		aKeyThatFailsLeavesNoTrace, aSearchThatPrecedesAnUnmarkedChild, aMissingParentOutlivesItsIndex,
		aChildThatIsReplacedUnderItsKey, childrenThatMoveUnchecked,
	} {
		f := &family{t, c, c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()}
		f.admin.Do("create table parent (id int primary key); create table child (id int primary key, parent int)")
		f.admin.Do("insert into parent values (1), (2), (3); insert into child values (0, 3)")
		test(f)
		f.admin.Do("drop table child, parent")
	}
}

type family struct {
	*testing.T
	*testcluster.Cluster
	admin, a, b *testcluster.Conn
}

const addKey = "alter table child add foreign key (parent) references parent on delete cascade"

func (f *family) expectChildren(want ...string) {
	f.Helper()
	if got := f.admin.Rows("select parent from child order by id"); !slices.Equal(got, want) {
		f.Errorf("the children refer to %q, want %q", got, want)
	}
}

func (f *family) setFault(name string, on bool) {
	for _, node := range f.Nodes {
		node.SetFault(name, on)
	}
}

// holdJobs stops the jobs at a point until the result is called, and waits until one is there.
func (f *family) holdJobs(point string, start func()) (release func()) {
	f.Helper()
	for _, node := range f.Nodes {
		node.Point(point).Hold()
	}
	start()
	testcluster.Eventually(f, "a job to reach "+point, func() error {
		if !slices.ContainsFunc(f.Nodes, func(node *testcluster.Node) bool { return node.Point(point).Held() > 0 }) {
			return fmt.Errorf("none has")
		}
		return nil
	})
	return func() {
		for _, node := range f.Nodes {
			node.Point(point).Release()
		}
	}
}

// Without the locks, whichever commits second finds out.
func lostLocks(f *family) {
	f.admin.Do(addKey)
	f.setFault("table.no-key-locks", true)
	defer f.setFault("table.no-key-locks", false)
	f.a.Do("begin; insert into child values (1, 1)")
	f.b.Do("delete from parent where id = 1")
	f.a.Fails(pgerr.ForeignKeyViolation, "commit")

	f.b.Do("begin; delete from parent where id = 2")
	f.a.Do("insert into child values (2, 2)")
	f.b.Do("commit")
	f.expectChildren("3")
}

// commitUnderDeletion commits a once b's deletion of parent 3 has chosen that parent's child. The deletion must fail.
func (f *family) commitUnderDeletion() {
	f.Helper()
	lock := f.Node(3).Point("table.lock")
	before := lock.Hits()
	deleted := f.b.Go("delete from parent where id = 3")
	testcluster.Eventually(f, "the deletion to ask for the locks of the parent and the child", func() error {
		if lock.Hits() < before+2 {
			return errors.New("it has not")
		}
		return nil
	})
	f.a.Do("commit")
	if err := <-deleted; testcluster.Code(err) != pgerr.ForeignKeyViolation {
		f.Errorf("deleting a parent that has a child gave %v", err)
	}
}

// The deletion skips the new child, which is not the one that it chose. In PostgreSQL the two deadlock.
func aChildThatIsReplacedUnderItsKey(f *family) {
	f.admin.Do("alter table child add foreign key (parent) references parent deferrable")
	f.a.Do("begin; set constraints all deferred; delete from child; insert into child values (0, 3)")
	f.commitUnderDeletion()
}

// Under NOT VALID, a change of a child's primary key leaves no mark on its parent.
func childrenThatMoveUnchecked(f *family) {
	f.admin.Do("insert into child values (1, 9)")
	f.admin.Do("alter table child add constraint k foreign key (parent) references parent not valid")
	f.a.Do("begin; update child set id = id + 10")
	f.commitUnderDeletion()

	// An orphan that moved during the scan could escape it.
	f.a.Do("begin; update child set id = id + 10")
	var validated <-chan error
	release := f.holdJobs("change.scanning-keys", func() { validated = f.admin.Go("alter table child validate constraint k") })
	f.a.Fails(pgerr.ForeignKeyViolation, "commit")
	release()
	if err := <-validated; testcluster.Code(err) != pgerr.ForeignKeyViolation {
		f.Errorf("the validation gave %v", err)
	}
}

func openWhileTheKeyIsAdded(f *family) {
	f.a.Do("begin; insert into child values (1, 9)")
	f.b.Do("begin; delete from parent where id = 3")
	f.admin.Do(addKey)
	f.a.Fails(pgerr.ForeignKeyViolation, "commit")
	f.b.Fails(pgerr.SerializationFailure, "commit")
	f.expectChildren("3")
	f.b.Do("delete from parent where id = 3")
	f.expectChildren()
}

// The commit of a block that did not know the key runs none of its actions, whichever row has a child's key by then.
func movedWhileTheKeyIsAdded(f *family) {
	const move = "update parent set id = 4 where id = 3; "
	f.admin.Do("alter table parent add code int unique")
	for _, test := range []struct{ column, writes string }{
		{"id", move + "update parent set id = 5 where id = 4; insert into parent values (4)"},
		{"id", move + "insert into parent values (3); delete from parent where id = 3"},
		{"id", move + "delete from parent where id = 4; insert into parent values (4)"},
		{"code", move + "update parent set code = 6 where id = 4"},
		{"code", "update parent set id = 4, code = 6 where id = 3; insert into parent values (3, 7)"},
		{"id", "update parent set id = id + 1"},
	} {
		f.admin.Do("delete from child; delete from parent; insert into parent values (2, 2), (3, 3); insert into child values (0, 3), (1, 2)")
		f.a.Do("begin; " + test.writes)
		f.admin.Do("alter table child add constraint k foreign key (parent) references parent (" + test.column + ") on update cascade on delete cascade")
		f.a.Fails(pgerr.SerializationFailure, "commit")
		f.expectChildren("3", "2")
		f.admin.Do("alter table child drop constraint k")
	}
}

// A key on a new column needs no scan. A node that knows of neither yet changes the key's other column.
func aNodeThatLacksTheKeysColumn(f *family) {
	f.admin.Do("alter table parent add code int default 7, add unique (id, code)")
	committed, waits := f.Node(1).Point("change.committed"), f.Node(2).Point("table.unknown-reference")
	committed.HoldNext()
	added := f.admin.Go(`begin; create table applied (id int); alter table child add code int, add foreign key (parent, code) references parent (id, code);
		insert into applied values (1); commit`)
	committed.AwaitHeld()
	f.Node(2).SetFault("lease.never-adopt", true)
	committed.Release()
	awaitTrue(f.T, "node 3 to have the column", func() bool { // to name it sooner would wait for the reservation, and so for node 2
		return f.b.Int("select count(*) from information_schema.columns where table_name = 'child' and column_name = 'code'") == 1
	})
	f.b.Do("update child set code = 7") // which must not wait for node 2
	waits.HoldNext()
	updated := f.a.Go("update child set parent = 9 where id = 0")
	waits.AwaitHeld()
	f.Node(2).SetFault("lease.never-adopt", false)
	waits.Release()
	if err := <-updated; testcluster.Code(err) != pgerr.ForeignKeyViolation {
		f.Errorf("the update gave %v", err)
	}
	if err := <-added; err != nil {
		f.Fatal(err)
	}
	f.admin.Do("drop table applied")
	f.expectChildren("3")
}

// A write that breaks the key after its scan is neither refused nor cascaded, and fails it.
func aKeyThatFailsLeavesNoTrace(f *family) {
	for _, write := range []string{"insert into child values (1, 9)", "delete from parent where id = 3"} {
		var added <-chan error
		f.admin.Do("delete from child where id = 1")
		release := f.holdJobs("change.keys-scanned", func() { added = f.admin.Go(addKey) })
		f.a.Do("insert into child values (2, 2); delete from child where id = 2")
		f.b.Do(write)
		release()
		if err := <-added; testcluster.Code(err) != pgerr.ForeignKeyViolation {
			f.Errorf("after %q, adding the key gave %v", write, err)
		}
	}
	f.a.Do("insert into child values (1, 8)")
	f.expectChildren("3", "8")
}

// A node that does not know of the key commits a child, after another has looked for children.
func aSearchThatPrecedesAnUnmarkedChild(f *family) {
	version := func(node int) int64 {
		return f.b.Int("select schema_version from ledgerline.nodes where id = $1", node)
	}
	awaitVersion := func(node int, want int64) {
		testcluster.Eventually(f, "a schema version", func() error {
			if got := version(node); got != want {
				return fmt.Errorf("node %d has %d, not %d", node, got, want)
			}
			return nil
		})
	}
	var added <-chan error
	before := version(2)
	release := f.holdJobs("change.table", func() { added = f.admin.Go(addKey) })
	awaitVersion(2, before+1) // in which writes take no notice of the key yet
	insert, remove := f.Node(2).Point("table.commit"), f.Node(3).Point("table.commit")
	insert.HoldNext()
	inserted := f.a.Go("insert into child values (1, 1)")
	insert.AwaitHeld()
	release()
	awaitVersion(3, before+2)
	remove.HoldNext()
	deleted := f.b.Go("delete from parent where id = 1")
	remove.AwaitHeld()
	release = f.holdJobs("change.keys-scanned", insert.Release)
	remove.Release()
	if err := errors.Join(<-inserted, <-deleted); err != nil {
		f.Fatal(err)
	}
	release()
	if err := <-added; testcluster.Code(err) != pgerr.ForeignKeyViolation {
		f.Errorf("adding the key gave %v, with the children %q", err, f.admin.Rows("select * from child"))
	}
}

// The index in which a SERIALIZABLE transaction has missed a parent is replaced before the parent comes.
func aMissingParentOutlivesItsIndex(f *family) {
	f.admin.Do("alter table parent add code int")
	f.admin.Do("create unique index by_code on parent (code)")
	f.admin.Do("alter table child add code int references parent (code)")
	f.a.Do("begin isolation level serializable; insert into child values (1, 1); savepoint probe")
	f.a.Fails(pgerr.ForeignKeyViolation, "insert into child values (2, 1, 40)")
	f.a.Do("rollback to probe")
	f.admin.Do("reindex index by_code")
	f.b.Do("insert into parent values (4, 40)")
	f.a.Fails(pgerr.SerializationFailure, "commit")
}
