package system

import (
	"context"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// OtherWaits returns the waits for advisory locks and for rows, those of jobs too.
func (c Cluster) OtherWaits(ctx context.Context) (waits []tablelock.Wait) {
	for _, w := range c.Advisory.Waits(ctx) {
		wait := tablelock.Wait{Waiter: w.Waiter, Holder: w.Holder, ID: w.ID()}
		if table, _ := c.Leases.Latest().IndexByID(w.Index); w.Waiter == 0 && table != nil {
			wait.Job = table.ID
		}
		waits = append(waits, wait)
	}
	return waits
}

func (c Cluster) tableLocks(env *expr.Env) ([]tablelock.Entry, []tablelock.Wait) {
	ctx, cancel := context.WithTimeout(env.Context, shardReportTimeout)
	defer cancel()
	return c.TableLocks.List(ctx)
}

// withoutColumns keeps the first of the entries that differ only in their columns, which pg_locks does not show.
func withoutColumns(entries []tablelock.Entry) []tablelock.Entry {
	seen := map[tablelock.Entry]bool{}
	return slices.DeleteFunc(entries, func(e tablelock.Entry) bool {
		shown := tablelock.Entry{Lock: tablelock.Lock{Table: e.Table, Mode: e.Mode, Kind: e.Kind}, PID: e.PID, Granted: e.Granted}
		repeats := seen[shown]
		seen[shown] = true
		return repeats
	})
}

// tableLockRow returns a row of pg_locks. A lock that is only due has a type of its own, since it blocks no reader or writer.
func (c Cluster) tableLockRow(env *expr.Env, entry tablelock.Entry) row {
	null := datum.Null
	kind, database, name, since := "relation", null, null, null
	if entry.Kind.IsDue() {
		kind = "definition"
	}
	if t := schemaOf(env).ObjectByID(entry.Table); t != nil {
		database, name = databaseHolding(schemaOf(env), t), label(env, t.FullName())
	} else if t := schemaOf(env).Published().ObjectByID(entry.Table); t != nil {
		database, name = databaseHolding(schemaOf(env).Published(), t), label(env, t.FullName())
	} else if found, ok := schemaOf(env).Published().SequenceWith(catalog.SequenceID(entry.Table)); ok {
		database, name = databaseHolding(schemaOf(env).Published(), found.Record), label(env, found.FullName())
		if !found.InColumn() {
			entry.Table = found.Record.ID
		}
	}
	if !entry.Granted {
		since = c.wallClock(env)(entry.Began)
	}
	return row{
		text(kind), database, integer(entry.Table), null, null, null, null, null, null,
		null, null, orNull(entry.PID, pidDatum), text(entry.Mode.String()), datum.NewBool(entry.Granted), datum.NewBool(entry.Kind == tablelock.Implicit && entry.Granted), since,
		name, null, null, null,
	}
}
