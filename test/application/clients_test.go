package application

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

const (
	accountRows = 30
	tallyRows   = 4
)

// Some migrations add one to every account's "shifted". So a row that is converted twice, or not at all, differs from the others.
const schema = `
create type kind as enum ('plain', 'urgent');
create table accounts (id int primary key, code int not null unique, balance bigint not null, shifted bigint not null, pad int default 1);
insert into accounts select n, n, 0, 0 from generate_series(0, 29) n;
create table transfers (id bigserial primary key, token bigint not null, payer int references accounts (code),
	payee int references accounts (code), amount int, kind kind default 'urgent', pad int default 1);
create view flows as select payee as code, amount from transfers union all select payer, -amount from transfers;
create table tallies (id int primary key, n bigint not null, pad int default 1);
insert into tallies select n, 0 from generate_series(0, 4) n;
create table parents (id bigint primary key, name int unique, pad int default 1);
insert into parents values (0, null);
create table children (id bigint primary key, parent bigint not null references parents on delete cascade, pad int default 1);
create table events (id bigint primary key with (route_by = 'range(id, 4)'), pad int default 1);
create materialized view total as select count(*) as n, sum(amount) as amount from flows;
create sequence tickets`

// Each of these finds what no snapshot may have.
var invariants = []string{
	"select count(*) || ' accounts hold ' || sum(balance) from accounts having count(*) <> 30 or sum(balance) <> 0",
	"select 'by index, ' || count(*) || ' accounts hold ' || sum(balance) from accounts where code >= 0 and balance > -1000000000 having count(*) <> 30 or sum(balance) <> 0",
	"select 'shifts from ' || min(shifted - balance) || ' to ' || max(shifted - balance) from accounts having min(shifted - balance) <> max(shifted - balance)",
	`select 'account ' || a.code || ' holds ' || balance || ', and its transfers ' || coalesce(f.sum, 0)
		from accounts a left join (select code, sum(amount) from flows group by code) f using (code) where balance <> coalesce(f.sum, 0)`,
	"select 'two transfers have the id ' || id from transfers group by id having count(*) > 1",
	"select 'transfer ' || token || ' is there twice' from transfers group by token having count(*) > 1",
	"select 'transfer ' || token || ' has lost a default' from transfers where kind is distinct from 'urgent' or pad is distinct from 1",
	"select 'child ' || id || ' is an orphan of ' || parent from children c where not exists (select from parents p where p.id = c.parent)",
	"select 'two parents have the name ' || name from parents where name is not null group by name + 0, name having count(*) > 1",
	"select 'the materialized view has ' || count(*) || ' rows' from total having count(*) <> 1 or sum(amount) <> 0",
	`select 'the latest events are ' || x::text || ', not ' || y::text from (select array(select id from events order by id desc limit 5) x,
		array(select id from events order by id + 0 desc limit 5) y) q where x <> y`,
}

func (a *application) startClients() {
	for range 3 {
		a.start("transfer", a.transfer)
		a.start("tally", a.tally)
	}
	for range 2 {
		a.start("audit", a.audit)
		a.start("turn", a.turn)
		a.start("ticket", a.ticket)
		a.start("parent", a.replaceParent, "23505")
		a.start("child", a.addChild, "23503")
	}
	a.start("cursor", a.readByCursor)
	a.start("event", a.addEvent)
}

func inTransaction(ctx context.Context, conn *pgx.Conn, level pgx.TxIsoLevel, work func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error {
		err := work(tx)
		if rand.IntN(8) == 0 {
			linger()
		}
		return err
	})
}

func anyLevel() pgx.TxIsoLevel {
	return pick(pgx.ReadCommitted, pgx.ReadCommitted, pgx.RepeatableRead, pgx.Serializable)
}

// linger keeps a transaction open for long enough that a migration may pass it.
func linger() { time.Sleep(rand.N(300 * time.Millisecond)) }

func writeOne(ctx context.Context, conn *pgx.Conn, sql string, args ...any) error {
	tag, err := conn.Exec(ctx, sql, args...)
	if err == nil && tag.RowsAffected() != 1 {
		return wrong("%s %v: %s", sql, args, tag)
	}
	return err
}

func (a *application) transfer(ctx context.Context, conn *pgx.Conn) error {
	token, payer, amount, level := a.lastToken.Add(1), rand.IntN(accountRows-1), rand.IntN(99)-49, anyLevel()
	payee := payer + 1 + rand.IntN(accountRows-1-payer)
	err := inTransaction(ctx, conn, level, func(pgx.Tx) error {
		if err := credit(ctx, conn, level, payer, -amount); err != nil {
			return err
		}
		if rand.IntN(8) == 0 {
			linger()
		}
		if err := credit(ctx, conn, level, payee, amount); err != nil {
			return err
		}
		return writeOne(ctx, conn, "insert into transfers (token, payer, payee, amount) values ($1, $2, $3, $4)", token, payer, payee, amount)
	})
	a.transfers.add(token, err)
	return err
}

// credit changes a balance in one of the ways that an application would.
func credit(ctx context.Context, conn *pgx.Conn, level pgx.TxIsoLevel, account, amount int) error {
	const add = "update accounts set balance = balance + $2::int, shifted = shifted + $2::int where "
	switch rand.IntN(6) {
	case 0:
		return writeOne(ctx, conn, add+"code = $1", account, amount)
	case 1:
		return writeOne(ctx, conn, `insert into accounts (id, code, balance, shifted) values ($1, $1, $2::int, $2::int) on conflict (code)
			do update set balance = accounts.balance + excluded.balance, shifted = accounts.shifted + excluded.shifted`, account, amount)
	case 2:
		read, balance := "select balance::bigint from accounts where id = $1", 0
		if level == pgx.ReadCommitted {
			read += " for update"
		}
		if err := conn.QueryRow(ctx, read, account).Scan(&balance); err != nil {
			return fmt.Errorf("%s: %w", read, err)
		}
		if rand.IntN(4) == 0 {
			linger()
		}
		return writeOne(ctx, conn, "update accounts set balance = $3::bigint, shifted = shifted + $2::int where id = $1", account, amount, balance+amount)
	case 3:
		if _, err := conn.Exec(ctx, fmt.Sprintf("savepoint s; update accounts set balance = 7777777 where id = %d; rollback to s", account)); err != nil {
			return err
		}
	}
	return writeOne(ctx, conn, add+"id = $1", account, amount)
}

// tally is an update that its shard can make alone.
func (a *application) tally(ctx context.Context, conn *pgx.Conn) error {
	id := rand.IntN(tallyRows)
	floor, n := a.tallies[id].floor.Load(), int64(0)
	err := conn.QueryRow(ctx, "update tallies set n = n + 1 where id = $1 returning n::bigint", id).Scan(&n)
	return a.tallies[id].raise(n, floor, err)
}

// turn raises the last tally with nothing but an advisory lock to keep others out.
func (a *application) turn(ctx context.Context, conn *pgx.Conn) (err error) {
	floor, n := a.turns.floor.Load(), int64(0)
	raise := func(lock string) error {
		if _, err := conn.Exec(ctx, lock); err != nil {
			return err
		}
		if err := conn.QueryRow(ctx, "select n::bigint + 1 from tallies where id = $1", tallyRows).Scan(&n); err != nil {
			return err
		}
		if rand.IntN(4) == 0 {
			linger()
		}
		return writeOne(ctx, conn, "update tallies set n = $2::bigint where id = $1", tallyRows, n)
	}
	if rand.IntN(2) == 0 {
		err = inTransaction(ctx, conn, pgx.ReadCommitted, func(pgx.Tx) error { return raise("select pg_advisory_xact_lock(1)") })
		return a.turns.raise(n, floor, err)
	}
	err = raise("select pg_advisory_lock(1)")
	err = a.turns.raise(n, floor, err)
	if _, failure := conn.Exec(ctx, "select pg_advisory_unlock_all()"); failure != nil {
		_ = conn.Close(ctx)
	}
	return err
}

func (a *application) ticket(ctx context.Context, conn *pgx.Conn) error {
	floor, n := a.tickets.floor.Load(), int64(0)
	err := conn.QueryRow(ctx, "select nextval('tickets')").Scan(&n)
	return a.tickets.add(n, floor, err)
}

// replaceParent adds a parent, and deletes a recent one. No key is used twice, so an orphan stays one.
func (a *application) replaceParent(ctx context.Context, conn *pgx.Conn) error {
	id := a.lastParent.Add(1)
	if _, err := conn.Exec(ctx, "insert into parents (id, name) values ($1, $2)", id, rand.IntN(20)); err != nil && testcluster.Code(err) != "23505" {
		return err
	}
	return inTransaction(ctx, conn, anyLevel(), func(pgx.Tx) error {
		_, err := conn.Exec(ctx, "delete from parents where id between 1 and $1", id-2-rand.Int64N(4))
		return err
	})
}

// addChild refers to a parent that is about to be deleted, or to parent 0, which stays.
func (a *application) addChild(ctx context.Context, conn *pgx.Conn) error {
	token, parent := a.lastToken.Add(1), pick[int64](0, 1, 1, 1)*max(0, a.lastParent.Load()-rand.Int64N(4))
	err := inTransaction(ctx, conn, anyLevel(), func(pgx.Tx) error {
		return writeOne(ctx, conn, "insert into children (id, parent) values ($1, $2)", token, parent)
	})
	if parent == 0 {
		a.children.add(token, err)
		if testcluster.Code(err) == "23503" {
			return wrong("%v", err)
		}
	}
	return err
}

// addEvent leaves gaps between its keys, so that most go to a new bucket.
func (a *application) addEvent(ctx context.Context, conn *pgx.Conn) error {
	id, latest := a.lastEvent.Add(1+rand.Int64N(30)), int64(0)
	if err := writeOne(ctx, conn, "insert into events (id) values ($1)", id); err != nil {
		return err
	}
	err := conn.QueryRow(ctx, "select id from events order by id desc limit 1").Scan(&latest)
	if err == nil && latest != id {
		return wrong("the latest event is %d, just after %d", latest, id)
	}
	return err
}

// audit checks an invariant in a statement by itself, or several in one transaction.
func (a *application) audit(ctx context.Context, conn *pgx.Conn) error {
	check := func() error {
		sql := pick(invariants...)
		rows, _ := conn.Query(ctx, sql)
		found, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		} else if len(found) > 0 {
			return wrong("%q", found)
		}
		return nil
	}
	if rand.IntN(4) > 0 {
		return check()
	}
	return inTransaction(ctx, conn, anyLevel(), func(pgx.Tx) error {
		if err := check(); err != nil {
			return err
		}
		linger()
		return check()
	})
}

// readByCursor adds up the balances so slowly that migrations and splits pass it.
func (a *application) readByCursor(ctx context.Context, conn *pgx.Conn) error {
	return inTransaction(ctx, conn, anyLevel(), func(pgx.Tx) error {
		_, err := conn.Exec(ctx, "declare c cursor for select (select balance::bigint from accounts where code = n) from generate_series(0, 29) n")
		total := int64(0)
		for i := 0; i < accountRows && err == nil; i++ {
			var balance *int64
			err = conn.QueryRow(ctx, "fetch c", pgx.QueryExecModeSimpleProtocol).Scan(&balance)
			if err == nil && balance == nil {
				return wrong("the cursor found no account %d", i)
			} else if err == nil {
				total += *balance
				time.Sleep(thinkTime)
			}
		}
		if err == nil && total != 0 {
			return wrong("the cursor's balances add up to %d", total)
		}
		return err
	})
}

// checkRecord compares what a node has with what the clients were told.
func (a *application) checkRecord(conn *testcluster.Conn) {
	read := func(sql string) (rows []string) {
		testcluster.Eventually(a.t, sql, func() (err error) {
			rows, err = conn.TryRows(sql)
			if err != nil && !slices.Contains(retryable, testcluster.Code(err)) {
				a.t.Fatalf("%s: %v", sql, err)
			}
			return err
		})
		return rows
	}
	for _, sql := range invariants {
		if found := read(sql); len(found) > 0 {
			a.violation("at the end: %q", found)
		}
	}
	for sql, told := range map[string]*outcomes{"select token from transfers": &a.transfers, "select id from children": &a.children} {
		present := map[string]bool{}
		for _, token := range read(sql) {
			present[token] = true
		}
		for i, token := range slices.Concat(told.committed, told.refused) {
			if committed := i < len(told.committed); present[fmt.Sprint(token)] != committed {
				a.violation("%s: %d was acknowledged: %t, and is there: %t", sql, token, committed, !committed)
			}
		}
	}
	for id, stored := range read("select n from tallies order by id") {
		told, n := &a.turns, int64(0)
		if id < tallyRows {
			told = &a.tallies[id]
		}
		if _, err := fmt.Sscan(stored, &n); err != nil || n < told.highest || n > int64(len(told.seen))+told.unknown {
			a.violation("tally %d is %s after %d raises up to %d, and %d of unknown outcome", id, stored, len(told.seen), told.highest, told.unknown)
		}
	}
}
