package application

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Each migration leaves the application's invariants true, also if it stops after any of its statements.
// In these, @ stands for any table and # for a number that is used once.
var migrations = [][]string{
	{"alter table @ alter pad type numeric(9)", "alter table @ alter pad type int"},
	{"alter table @ alter pad type numeric(9)", "alter table @ alter pad type int"},
	{"alter table @ add c# float default random()", "alter table @ drop c#"},
	{"alter table @ add c# bigserial unique", "alter table @ drop c#"},
	{"alter table @ add c# int not null default 5, add constraint k# check (pad = 1)", "alter table @ drop c#, drop constraint k#"},
	{"alter table @ alter pad set not null", "alter table @ alter pad drop not null"},
	{"create index i# on @ (pad, id)", "drop index i#"},
	{"create unique index i# on @ (id) with (route_by = 'range(id, 8)')", "drop index i#"},
	{"reindex table @"},
	{"alter table @ rename to t#; alter table t# add c# int default 3; alter table t# rename to @", "alter table @ drop c#"},
	{"alter table accounts alter balance type numeric(15)", "alter table accounts alter balance type bigint"},
	{"alter table accounts alter shifted type bigint using shifted + 1"},
	{"alter table accounts alter shifted type bigint using shifted + 1"},
	{"create index i# on accounts (balance) include (code)", "alter table accounts alter shifted type bigint using shifted + 1", "drop index i#"},
	{"alter table accounts drop constraint accounts_pkey, add primary key (id, code)", "alter table accounts drop constraint accounts_pkey, add primary key (id)"},
	{"alter table tallies alter n type numeric(15)", "alter table tallies alter n type bigint"},
	{"alter table tallies drop constraint tallies_pkey, add primary key (id) with (route_by = 'range(id, 2)')", "alter table tallies drop constraint tallies_pkey, add primary key (id)"},
	{"alter table children drop constraint children_pkey, add primary key (parent, id)", "alter table children drop constraint children_pkey, add primary key (id)"},
	{"create index i# on children (parent)", "alter table parents alter pad type int using pad + 0", "drop index i#"},
	{"alter table children add constraint k# foreign key (parent) references parents on delete cascade", "alter table children drop constraint k#"},
	{"alter table parents alter name type numeric(9)", "alter table parents alter name type int"},
	{"alter type kind add value 'v#' before 'urgent'"},
	{"refresh materialized view total"},
	{"alter sequence tickets maxvalue 9000000000000000000", "alter sequence tickets no maxvalue"},
}

var tables = []string{"accounts", "transfers", "tallies", "parents", "children", "events"}

// A migration may meet another, or be cancelled.
var migrationErrors = []pgerr.Code{"55006", "57014", "40003"}

func (a *application) startMigrations() {
	for i := range 2 {
		random := rand.New(rand.NewPCG(*seed, uint64(i+1)))
		var pending []string
		a.start("migration", func(ctx context.Context, conn *pgx.Conn) error {
			if len(pending) == 0 {
				names := strings.NewReplacer("@", tables[random.IntN(len(tables))], "#", fmt.Sprint(a.lastToken.Add(1)))
				for _, sql := range migrations[random.IntN(len(migrations))] {
					pending = append(pending, names.Replace(sql))
				}
			}
			err := a.migrate(ctx, conn, pending[0], random.IntN(8) == 0)
			pending = pending[1:]
			if err != nil {
				pending = nil
			}
			return err
		}, migrationErrors...)
	}
	a.start("setval", a.skipTickets)
}

func (a *application) migrate(ctx context.Context, conn *pgx.Conn, sql string, cancel bool) error {
	timeout := 0
	if cancel {
		timeout = 1 + rand.IntN(300)
	}
	if _, err := conn.Exec(ctx, fmt.Sprint("set statement_timeout = ", timeout)); err != nil {
		return err
	}
	start := time.Now()
	_, err := conn.Exec(ctx, sql)
	if testcluster.Code(err) != "55006" {
		a.t.Logf("%s to %s %s: %v", start.Format("15:04:05.000"), time.Now().Format("05.000"), sql, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	a.migrations.Add(1)
	return nil
}

// skipTickets sets the sequence far ahead. Once that has returned, no node may hand out a lower value.
func (a *application) skipTickets(ctx context.Context, conn *pgx.Conn) error {
	linger()
	floor := a.lastToken.Add(1) * 1e9
	_, err := conn.Exec(ctx, "select setval('tickets', $1)", floor)
	if err == nil {
		a.tickets.floor.Store(floor)
	}
	return err
}
