package txn

import (
	"slices"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// In these tests each card names the person whose account it was given to.
const accountsAndCards = `
	drop table if exists cards, accounts;
	create table accounts (id int primary key, login text constraint logins unique, person text, n int default 0);
	create table cards (id int primary key, login text references accounts (login) on update cascade on delete cascade, person text, account int);
	insert into accounts values (1, 'ann', 'Ann'), (2, 'bob', 'Bob')`

const (
	addCard        = "insert into cards select 9, login, person from accounts where id = 1"
	replaceAccount = "delete from accounts where id = 1; insert into accounts values (1, 'ann', 'Another')"
	passLogin      = "update accounts set login = case id when 1 then 'anne' else 'ann' end"
	impatient      = "begin; set local lock_timeout = '300ms'; "
)

func expectOwnCards(t *testing.T, conn *testcluster.Conn, when string) {
	t.Helper()
	if strays := conn.Rows("select cards.id::text from cards left join accounts a on a.login = cards.login or a.id = account where cards.person is distinct from a.person"); len(strays) > 0 {
		t.Errorf("%s, the cards %q have passed to another account", when, strays)
	}
}

// Whichever of the two comes second must wait for the first, or one must fail.
func TestAChildStaysWithItsParentsRowWhateverBecomesOfTheIndex(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	first, second, admin := conns[0], conns[1], conns[2]
	for change, keepsLocks := range map[string]bool{
		"reindex index logins":                                                             true,
		"alter table accounts alter n type text using n::text":                             false,
		"alter table accounts drop constraint accounts_pkey, add primary key (id, person)": false,
	} {
		for _, order := range [][2]string{{addCard, replaceAccount}, {addCard, passLogin}, {replaceAccount, addCard}, {passLogin, addCard}} {
			admin.Do(accountsAndCards + "; alter table accounts alter n drop default")
			first.Do("begin; " + order[0])
			admin.Do(change)
			overtook := second.Try(impatient + order[1] + "; commit")
			second.Do("rollback")
			committed := first.Try("commit")
			when := "after " + order[0] + "; " + change + "; " + order[1]
			if keepsLocks && (testcluster.Code(overtook) != pgerr.LockNotAvailable || committed != nil) {
				t.Errorf("%s, the second gave %v and the first %v", when, overtook, committed)
			} else if committed != nil && testcluster.Code(committed) != pgerr.SerializationFailure {
				t.Errorf("%s, the first gave %v", when, committed)
			}
			expectOwnCards(t, admin, when)
		}
	}
}

func TestAChildStaysWithItsParentsRowThroughAFailover(t *testing.T) {
	t.Parallel()
	for name, order := range map[string][2]string{"child first": {addCard, replaceAccount}, "parent first": {replaceAccount, addCard}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := prepareLossOfLocks(t)
			l.writer.Do(accountsAndCards)
			l.writer.Do("begin; " + order[0])
			if l.overtake(t, order[1]) {
				l.writer.Fails(pgerr.SerializationFailure, "commit")
			}
			expectOwnCards(t, l.rival, "after a failover")
		})
	}
	t.Run("one statement", func(t *testing.T) {
		t.Parallel()
		l := prepareLossOfLocks(t)
		l.writer.Do(accountsAndCards)
		searched := l.survivor.Point("table.searched")
		searched.HoldNext()
		passed := l.writer.Go(passLogin)
		searched.AwaitHeld()
		l.overtake(t, addCard)
		searched.Release()
		if err := <-passed; err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
			t.Error(err)
		}
		expectOwnCards(t, l.rival, "after a failover")
	})
}

// The child's snapshot has the old parent, which is replaced while the child waits for it, or before that.
func TestAChildDoesNotGoToTheRowThatHasReplacedItsParent(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	parent, child, admin := conns[0], conns[1], conns[2]
	for _, byID := range []bool{false, true} {
		for _, replace := range []string{replaceAccount, "update accounts set id = 3, login = 'anne' where id = 1; update accounts set id = 1, login = 'ann' where id = 2"} {
			for _, begin := range []string{"", "begin", "begin isolation level repeatable read"} {
				add := setUpCards(admin, byID)
				parent.Do("begin; " + replace)
				child.Do(begin)
				added := child.Go(add)
				awaitLockWaiter(t, admin)
				parent.Do("commit")
				if err := <-added; err != nil && (begin == "" || testcluster.Code(err) != pgerr.SerializationFailure) {
					t.Errorf("after %q, the child gave %v", replace, err)
				}
				child.Do("commit")
				expectOwnCards(t, admin, "after a wait for "+replace)
			}
			add := setUpCards(admin, byID)
			child.Do("begin isolation level repeatable read; select from accounts")
			parent.Do(replace)
			child.Fails(pgerr.SerializationFailure, add)
			child.Do("rollback")
		}
	}
}

// A statement by itself, or a block with a deferred key, locks its parent only in its commit.
func TestAChildThatLocksLateMeetsAHolderFromBeforeARewrite(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	parent, child, admin := n.Connect(), n.Connect(), n.Connect()
	child.Do("set lock_timeout = '300ms'")
	for _, add := range []string{addCard, "begin; set constraints all deferred; " + addCard + "; commit"} {
		for _, replace := range []string{replaceAccount, passLogin} {
			admin.Do(accountsAndCards + "; alter table cards alter constraint cards_login_fkey deferrable")
			parent.Do("begin; " + replace)
			admin.Do("alter table accounts alter n type int using n + 1")
			child.Fails(pgerr.LockNotAvailable, add)
			parent.Do("commit")
			expectOwnCards(t, admin, "after "+replace+" and "+add)
		}
	}
}

// An index that is newer than the child's snapshot cannot tell which row had the key then.
func TestAChildDoesNotGoToAnotherRowAfterAReindex(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	child, admin := n.Connect(), n.Connect()
	for write, want := range map[string]pgerr.Code{
		replaceAccount: pgerr.SerializationFailure,
		"update accounts set login = 'anne' where id = 1; update accounts set login = 'ann' where id = 2": pgerr.SerializationFailure,
		"update accounts set n = 1": "",
	} {
		admin.Do(accountsAndCards)
		child.Do("begin isolation level repeatable read; select from accounts")
		admin.Do(write)
		admin.Do("reindex index logins")
		if err := child.Try(addCard + "; commit"); testcluster.Code(err) != want {
			t.Errorf("after %q, the child gave %v", write, err)
		}
		child.Do("rollback")
		expectOwnCards(t, admin, "after "+write)
	}
}

// A child of a primary key takes no lock in autocommit, so the block has to find out about it.
func TestABlockThatFollowsARewriteFindsTheChildThatItHasNotKeptOut(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	block, admin := conns[0], conns[1]
	for _, statements := range []string{replaceAccount, "select from accounts where id = 1 for update"} {
		add := setUpCards(admin, true)
		block.Do("begin; " + statements)
		admin.Do("alter table accounts alter n type numeric")
		admin.Do(add)
		block.Fails(pgerr.SerializationFailure, "commit")
	}
}

// setUpCards makes the tables, and returns the statement that adds a card. With byID, a card refers to the primary key.
func setUpCards(conn *testcluster.Conn, byID bool) string {
	conn.Do(accountsAndCards)
	if !byID {
		return addCard
	}
	conn.Do("alter table cards drop constraint cards_login_fkey, add foreign key (account) references accounts on update cascade on delete cascade")
	return "insert into cards select 9, null, person, id from accounts where id = 1"
}

func TestAKeyDoesNotPassToAnotherRowUnderAnOpenChild(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	block, other := conns[0], conns[1]
	block.Do("create table parents (id int primary key, code int unique, n int); create table children (id int primary key, code int references parents (code))")
	block.Do("insert into parents values (1, 5, 0), (2, 6, 0)")
	block.Do("begin; insert into children values (1, 5)")
	other.Fails(pgerr.LockNotAvailable, impatient+"update parents set code = code - 1")
	other.Do("rollback")
	block.Do("update parents set n = 1 where id = 1; insert into children values (2, 5); commit")
}

// The block takes the parent's row early from a commit that changes its key, and then fails.
func TestAChildIsNotCheckedAgainstATentativeParent(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 12)
	doomed, block := c.Node(1).Connect(), c.Node(2).Connect()
	doomed.Do(`create table parents (id int primary key, code int unique, n int);
		create table children (id int primary key, code int references parents (code));
		create table notes (id int primary key, parent int references parents deferrable initially deferred)`)
	doomed.Do("insert into parents values (1, 5, 0)")
	missing := doomed.Int("select min(n)::bigint from generate_series(2, 99) n where ledgerline.shard_of('parents', n) <> ledgerline.shard_of('parents', 1)")
	prepared := c.Node(1).Point("txn.after-prepare")
	var codes []pgerr.Code
	for _, key := range []int{5, 7} {
		doomed.Do("begin; update parents set code = 7 where id = 1")
		doomed.Do("insert into notes values (1, $1::bigint)", missing)
		prepared.HoldNext()
		committed := doomed.Go("commit")
		prepared.AwaitHeld()
		block.Do("begin")
		block.Do("update parents set n = n + 1 where id = 1")
		prepared.Release()
		codes = append(codes, testcluster.Code(block.Try("insert into children values (1, $1::int)", key)))
		block.Do("rollback")
		codes = append(codes, testcluster.Code(<-committed))
	}
	if refused := pgerr.ForeignKeyViolation; !slices.Equal(codes, []pgerr.Code{"", refused, refused, refused}) {
		t.Errorf("the child of the real key, the commit, the child of the tentative key and the commit gave %q", codes)
	}
}
