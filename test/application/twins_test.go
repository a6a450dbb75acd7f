package application

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var twinMigrations = flag.Int64("migrations", 20, "how many migrations to make beside the twins' statements")

// One client sends the same statements to two sets of tables, of which only one is being migrated. No migration changes a
// value or what the tables accept, so the answers must be the same. In this file, ~ stands for the name of a set.
const twinSchema = `
create table g~ (k int primary key, id int not null unique, v int not null default 0, w int);
create table p~ (k int primary key, id int not null unique, u int unique, v int not null default 0, w int);
create table c~ (k int primary key, id int not null unique, v int not null default 0, w int,
	a int not null references p~ (id) on delete cascade on update cascade,
	b int references p~ (u) on delete set null on update set null,
	g int references g~ deferrable initially deferred,
	s int references c~ (id) on delete cascade on update cascade);
create unique index on p~ (k);
create unique index on c~ (k);
create view j~ as select c.id, c.a, p.u from c~ c join p~ p on p.id = c.a`

// In these, @ is any table, and each ? is a small number.
var twinStatements = []string{
	"insert into g~ (k, id, v) values (?, ?, ?)",
	"insert into p~ (k, id, u, v) values (?, ?, ?, ?)",
	"insert into p~ (k, id, u) values (?, ?, ?), (?, ?, null) on conflict do nothing",
	"insert into p~ (k, id, v) values (?, ?, ?) on conflict (id) do update set v = excluded.v, w = p~.v returning k, v::int, w::int",
	"insert into p~ (k, id, v) values (?, ?, ?) on conflict (k) do update set id = excluded.id returning u",
	"insert into c~ (k, id, a, v) values (?, ?, ?, ?)",
	"insert into c~ (k, id, a, b) select ?, ?, id, u from p~ where id >= ? order by id limit 1",
	"insert into c~ (k, id, a, g) select ?, ?, id, ? from p~ where id <= ? order by id desc limit 1 on conflict do nothing",
	"insert into c~ (k, id, a, s) select ?, ?, a, id from c~ where id >= ? order by id limit 1 on conflict (k) do update set a = excluded.a",
	"update @ set v = (v + 1) % 12 where k = ?",
	"update @ set w = ? where id = ? returning v::int",
	"update @ set v = ?, w = v where v between ? and ? returning k",
	"update @ set k = ? where k = ?",
	"update @ set k = 11 - k",
	"update @ set id = ? where id = ?",
	"update p~ set u = ? where k = ?",
	"update p~ set id = 11 - id",
	"update c~ set a = ? where k = ?",
	"update c~ set g = ? where a = ?",
	"update c~ set w = p~.v from p~ where p~.id = a and p~.k > ?",
	"delete from @ where k = ?",
	"delete from @ where id = ? returning k, w::int",
	"delete from @ where v = ? and k > ?",
	"select k, v::int from @ where k = ? for update",
	"select k, w::int from @ where v = ? for update",
	"select k, id from @ where v >= ? order by v, k limit 3",
	"select k from @ order by k desc limit 2",
	"select id from @ where id > ? order by id limit 2",
	"select count(*), sum(v)::int, max(k), min(w)::int from @",
	"select k, id from c~ where a = ?",
	"select * from j~ where a < ?",
}

var twinContents = []string{"select k, id, v::int, w::int from g~", "select k, id, u, v::int, w::int from p~", "select k, id, v::int, w::int, a, b, g, s from c~"}

var twinChanges = [][]string{
	{"alter table @ alter v type numeric(9)", "alter table @ alter v type int"},
	{"alter table @ alter w type numeric(9), add c# serial", "alter table @ alter w type int, drop c#"},
	{"alter table @ alter k type int using k + 0"},
	{"alter table @ add c# uuid not null default gen_random_uuid() unique", "alter table @ drop c#"},
	{"alter table @ add c# int not null default 5, add constraint k# check (v >= 0)", "alter table @ drop c#, drop constraint k#"},
	{"alter table @ add constraint k# unique (v, k)", "alter table @ alter v type int using v + 0", "alter table @ drop constraint k#"},
	{"create index i# on @ (v) include (w)", "alter table @ alter w type int using w + 0", "reindex table @", "drop index i#"},
	{"create index i# on @ (v, k) with (route_by = 'range(v, 2)')", "alter table @ alter v type int using v + 0", "drop index i#"},
	{"create index i# on @ ((v + 1)) where w > 3", "alter table @ alter v type bigint", "alter table @ alter v type int", "drop index i#"},
	{"alter table @ rename w to x#; alter table @ add c# int; alter table @ rename x# to w", "alter table @ drop c#"},
	{"reindex table @"},
	{"alter table p~ drop constraint if exists p~_pkey, add primary key (id, k)"},
	{"alter table p~ drop constraint if exists p~_pkey, add primary key (v, k)"},
	{"alter table p~ drop constraint if exists p~_pkey, add primary key (k) with (route_by = 'range(k, 2)')"},
	{"alter table p~ drop constraint if exists p~_pkey", "alter table p~ add primary key (k)"},
	{"alter table c~ drop constraint if exists c~_pkey", "alter table c~ add primary key (k) with (route_by = 'range(k, 2)')"},
	{"alter table p~ add constraint k# unique (id)", "alter table p~ alter w type int using w + 0", "alter table p~ drop constraint k#"},
	{"alter table @ alter w set default null", "alter table @ alter w drop default"},
	{"alter table c~ add c# int references g~, add d# float default random()", "alter table c~ drop c#, drop d#"},
	{"alter table c~ drop constraint c~_b_fkey, add constraint c~_b_fkey foreign key (b) references p~ (u) on delete set null on update set null not valid", "alter table c~ validate constraint c~_b_fkey"},
	{"create or replace view j~ as select c.id, c.a, p.u from p~ p, c~ c where p.id = c.a and '#' <> ''"},
	{"alter table c~ drop constraint if exists c~_pkey, add primary key (a, k)"},
	{"alter table c~ drop constraint if exists c~_pkey, add primary key (k)"},
	{"create index i# on c~ (a)", "create index j# on c~ (g, s)", "alter table c~ alter w type int using w + 0", "drop index i#, j#"},
	{"alter table c~ add constraint k# foreign key (a) references p~ (id) on delete cascade on update cascade", "alter table c~ drop constraint k#"},
	{"alter table c~ add constraint k# foreign key (g) references g~ deferrable initially deferred not valid", "alter table c~ validate constraint k#", "alter table c~ drop constraint k#"},
}

// The type of a foreign key's column cannot change, nor that of a column which a cancelled change has left routed by range.
var twinRefusals = []pgerr.Code{"0A000", "22023"}

// twins is the client of one pair of sets.
type twins struct {
	t                 *testing.T
	random            *rand.Rand
	migrated, control string
	conns             [2]*testcluster.Conn // for the migrated set and for the control
	history           []string
}

// ask returns the answer to a statement. Which of several violations it reports may depend on the table's indexes.
func ask(conn *testcluster.Conn, set, sql string, args []any) (answer string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
	defer cancel()
	rows, _ := conn.Query(ctx, strings.ReplaceAll(sql, "~", set), args...)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		values, err := row.Values()
		return fmt.Sprint(values), err
	})
	if strings.HasPrefix(string(testcluster.Code(err)), "23") {
		return "violation", err
	} else if err != nil {
		return err.Error(), err
	}
	slices.Sort(lines)
	return fmt.Sprint(rows.CommandTag(), lines), nil
}

// both sends a statement to both sets. It returns false if the migrated one asks for a retry, and then spares the control.
func (w *twins) both(sql string, args ...any) (answered, succeeded bool) {
	got, err := ask(w.conns[0], w.migrated, sql, args)
	w.history = append(w.history[max(0, len(w.history)-30):], fmt.Sprintf("%s %s %v: %s %v", time.Now().Format("15:04:05.000"), sql, args, got, err))
	if slices.Contains(retryable, testcluster.Code(err)) {
		return false, false
	}
	want, failure := ask(w.conns[1], w.control, sql, args)
	if slices.Contains(retryable, testcluster.Code(failure)) {
		w.t.Errorf("the control got %v", failure)
	} else if got != want {
		w.t.Errorf("set %s: the control got %s %v, after:\n%s", w.migrated, want, failure, strings.Join(w.history, "\n"))
	}
	return true, err == nil
}

func (w *twins) statement() (answered, succeeded bool) {
	sql := strings.ReplaceAll(twinStatements[w.random.IntN(len(twinStatements))], "@", []string{"g~", "p~", "c~"}[w.random.IntN(3)])
	var args []any
	for strings.Contains(sql, "?") {
		args = append(args, w.random.IntN(12))
		sql = strings.Replace(sql, "?", fmt.Sprintf("$%d::int", len(args)), 1)
	}
	return w.both(sql, args...)
}

func (w *twins) block() {
	answered, _ := w.both("begin isolation level " + []string{"read committed", "repeatable read", "serializable"}[w.random.IntN(3)])
	for n := 1 + w.random.IntN(6); n > 0 && answered; n-- {
		succeeded := false
		answered, _ = w.both("savepoint s")
		if answered {
			answered, succeeded = w.statement()
		}
		if answered && (!succeeded || w.random.IntN(8) == 0) {
			answered, _ = w.both("rollback to s")
		}
		if w.random.IntN(10) == 0 {
			linger()
		}
	}
	if answered {
		w.both("commit")
	}
	for _, conn := range w.conns {
		_ = conn.Try("rollback")
	}
}

// migrate makes changes in a random order, and cancels one statement in ten.
func (w *twins) migrate(conn *testcluster.Conn, done *atomic.Int64) {
	random := rand.New(rand.NewPCG(*seed, uint64(w.migrated[1])))
	for n := 0; done.Load() < *twinMigrations && !w.t.Failed(); n++ {
		names := strings.NewReplacer("@", []string{"g", "p", "c"}[random.IntN(3)]+w.migrated, "~", w.migrated, "#", fmt.Sprint(w.migrated, n))
		for _, sql := range twinChanges[random.IntN(len(twinChanges))] {
			start, timeout := time.Now(), 0
			if random.IntN(10) == 0 {
				timeout = 1 + random.IntN(400)
			}
			err := conn.Try(fmt.Sprint("set statement_timeout = ", timeout))
			if err == nil {
				err = conn.Try(names.Replace(sql))
			}
			w.t.Logf("%s to %s %s: %v", start.Format("15:04:05.000"), time.Now().Format("05.000"), names.Replace(sql), err)
			if err == nil {
				done.Add(1)
				continue
			}
			if !slices.Contains(slices.Concat(retryable, migrationErrors, twinRefusals), testcluster.Code(err)) {
				w.t.Errorf("%s: %v", names.Replace(sql), err)
			}
			break
		}
	}
}

func TestAMigrationChangesNoAnswer(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	var done atomic.Int64
	var clients sync.WaitGroup
	for i, node := range cluster.Nodes {
		w := &twins{t: t, random: rand.New(rand.NewPCG(*seed, uint64(i))), migrated: fmt.Sprint("m", i), control: fmt.Sprint("c", i)}
		w.conns = [2]*testcluster.Conn{node.Connect(), node.Connect()}
		w.conns[0].Do(strings.ReplaceAll(twinSchema, "~", w.migrated) + ";" + strings.ReplaceAll(twinSchema, "~", w.control))
		admin := cluster.Nodes[0].Connect()
		clients.Go(func() { w.migrate(admin, &done) })
		clients.Go(func() {
			for done.Load() < *twinMigrations && !t.Failed() {
				if w.random.IntN(4) == 0 {
					w.block()
				} else {
					w.statement()
				}
				w.both(twinContents[w.random.IntN(len(twinContents))])
			}
		})
	}
	if err := cluster.Nodes[0].Connect().Try("select ledgerline.split_shards(7)"); err != nil {
		t.Error(err)
	}
	clients.Wait()
}
