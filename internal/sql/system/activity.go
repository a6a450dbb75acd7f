package system

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/system/pgcatalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// pidOf returns the session that a transaction belongs to, or 0 if it is a job's.
func pidOf(id shardapi.ID) activity.PID {
	if txn.SessionOf(id) == 0 {
		return 0
	}
	return activity.PIDOf(id.Gateway, txn.SessionOf(id))
}

func pidDatum(pid activity.PID) datum.Datum { return integer(int(pid)) }

// locks returns what the leader of each shard says of its locks.
func (c Cluster) locks(env *expr.Env) ([]shard.LocksReply, error) {
	ctx, cancel := context.WithTimeout(env.Context, shardReportTimeout)
	defer cancel()
	reports, err := c.Txns.Locks(ctx, true)
	return reports, cmp.Or(err, context.Cause(env.Context))
}

// RowWaits returns the waits for the sessions' row locks, on the shards that answer before ctx ends.
func (c Cluster) RowWaits(ctx context.Context) (waits []advisory.Wait) {
	reports, _ := c.Txns.Locks(ctx, true) // it fails only before there are advisory locks
	for _, report := range reports {
		for _, entry := range report.Entries {
			if waiter, holder := pidOf(entry.Txn), pidOf(entry.Blocker); holder != 0 {
				waits = append(waits, advisory.Wait{
					Waiter: waiter, Holder: holder, Transactions: [2]uint64{entry.Txn.Sequence, entry.Blocker.Sequence}, Index: entry.Index,
				})
			}
		}
	}
	return waits
}

// advisoryLocks returns none if etcd does not answer, so that the other locks can be seen during its outage.
func (c Cluster) advisoryLocks(env *expr.Env) []advisory.Entry {
	ctx, cancel := context.WithTimeout(env.Context, shardReportTimeout)
	defer cancel()
	entries, _ := c.Advisory.List(ctx)
	return entries
}

// Waits says which sessions wait for which. A session keeps it for one statement, which may call
// pg_blocking_pids for every row.
type Waits struct {
	statement time.Time
	blockers  map[activity.PID][]activity.PID
	events    map[activity.PID]string // what kind of lock each session waits for, unless it is a row's
}

func (c Cluster) blockers(env *expr.Env) (map[activity.PID][]activity.PID, error) {
	waits := sessionOf(env).Waits()
	if waits.statement == env.StatementTime {
		return waits.blockers, nil
	}
	reports, err := c.locks(env)
	if err != nil {
		return nil, err
	}
	blockers := map[activity.PID][]activity.PID{}
	for _, report := range reports {
		for _, entry := range report.Entries {
			if waiter, holder := pidOf(entry.Txn), pidOf(entry.Blocker); entry.Blocker != (shardapi.ID{}) && !slices.Contains(blockers[waiter], holder) {
				blockers[waiter] = append(blockers[waiter], holder)
			}
		}
	}
	events := map[activity.PID]string{}
	for _, entry := range c.advisoryLocks(env) {
		if len(entry.Blockers) > 0 {
			blockers[entry.PID], events[entry.PID] = entry.Blockers, "advisory"
		}
	}
	_, tableWaits := c.tableLocks(env)
	for _, wait := range tableWaits {
		events[wait.Waiter] = "relation"
		if !slices.Contains(blockers[wait.Waiter], wait.Holder) {
			blockers[wait.Waiter] = append(blockers[wait.Waiter], wait.Holder)
		}
	}
	*waits = Waits{env.StatementTime, blockers, events}
	return blockers, nil
}

// Sessions implements pgcatalog.Storage. A user that is no superuser gets only its own.
func (c Cluster) Sessions(env *expr.Env) ([]activity.Session, error) {
	sessions, err := c.Activity.List(env.Context)
	slices.SortFunc(sessions, func(a, b activity.Session) int { return cmp.Compare(a.PID, b.PID) })
	return slices.DeleteFunc(sessions, func(s activity.Session) bool { return !isSuperuser(env) && s.User != sessionOf(env).User().Name }), err
}

func (c Cluster) activityView() *plan.Source {
	return &plan.Source{
		Name: "pg_stat_activity",
		Columns: columns(`datid oid, datname name, pid int, leader_pid int, usesysid oid, usename name, application_name text,
			client_addr text, client_hostname text, client_port int, backend_start timestamptz, xact_start timestamptz, query_start timestamptz,
			state_change timestamptz, wait_event_type text, wait_event text, state text, query text, backend_type text, node int`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			sessions, err := c.Sessions(env)
			if err != nil {
				return nil, err
			}
			blockers, err := c.blockers(env)
			for _, s := range sessions {
				rows = append(rows, activityRow(env, s, blockers[s.PID] != nil))
			}
			return rows, err
		},
	}
}

func activityRow(env *expr.Env, s activity.Session, blocked bool) row {
	at := func(micros int64) datum.Datum { return datum.NewTimestamp(time.UnixMicro(micros)) }
	host, port, _ := net.SplitHostPort(s.Client)
	portNumber, _ := strconv.Atoi(port)
	userID, waitType, wait := datum.Null, datum.Null, datum.Null
	if role := schemaOf(env).Role(s.User); role != nil {
		userID = integer(max(role.ID, pgcatalog.AdministratorOID))
	}
	if s.State != "active" {
		waitType, wait = text("Client"), text("ClientRead")
	} else if blocked {
		waitType, wait = text("Lock"), text(cmp.Or(sessionOf(env).Waits().events[s.PID], "tuple"))
	}
	return row{
		databaseID(env, s.Database), text(cmp.Or(s.Database, catalog.MainDatabaseName)), pidDatum(s.PID), datum.Null, userID, orNull(s.User, text), text(s.Application),
		text(host), datum.Null, integer(portNumber), at(s.Started), orNull(s.TransactionStarted, at), orNull(s.QueryStarted, at),
		at(s.Changed), waitType, wait, text(s.State), text(s.Query), text("client backend"), integer(s.PID.Node()),
	}
}

// tupleLockModes has PostgreSQL's names for the modes of a row's lock.
var tupleLockModes = map[locktable.Mode]string{
	locktable.KeyShare: "AccessShareLock", locktable.Share: "RowShareLock", locktable.NoKeyUpdate: "ExclusiveLock", locktable.Update: "AccessExclusiveLock",
}

// locksView has a row for each lock on a row or on a unique value, for each advisory lock and table lock, and for
// each wait for one. PostgreSQL's columns that only other kinds of lock use are NULL.
func (c Cluster) locksView() *plan.Source {
	return &plan.Source{
		Name: "pg_locks",
		Columns: columns(`locktype text, database oid, relation oid, page int, tuple int, virtualxid text, transactionid bigint, classid oid, objid oid,
			objsubid int, virtualtransaction text, pid int, mode text, granted bool, fastpath bool, waitstart timestamptz,
			table_name text, index_name text, key text, shard int`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			reports, err := c.locks(env)
			null, now := datum.Null, time.Now()
			for id, report := range reports {
				for _, entry := range report.Entries {
					table, index := schemaOf(env).IndexByID(entry.Index)
					if entry.Blocker != (shardapi.ID{}) { // a holder has the lock under the present name too
						table, index = schemaOf(env).IndexOfLock(entry.Index)
					}
					if index == nil {
						continue
					}
					granted, since := entry.Blocker == shardapi.ID{}, null
					if !granted {
						since = datum.NewTimestamp(now.Add(-entry.Age))
					}
					key := codec.NewTable(table).Index(index.ID).Describe(entry.Key)
					rows = append(rows, row{
						text("tuple"), databaseHolding(schemaOf(env), table), integer(table.ID), null, null, null, null, null, null,
						null, text(fmt.Sprint(entry.Txn.Gateway, "/", entry.Txn.Sequence)), orNull(pidOf(entry.Txn), pidDatum),
						text(tupleLockModes[entry.Mode]), datum.NewBool(granted), datum.NewBool(false), since,
						label(env, table.FullName()), label(env, table.Sibling(index.Name)), text("(" + key.Columns + ")=(" + key.Values + ")"), integer(id),
					})
				}
			}
			for _, entry := range c.advisoryLocks(env) {
				rows = append(rows, advisoryLockRow(env, entry))
			}
			entries, _ := c.tableLocks(env)
			for _, entry := range withoutColumns(entries) {
				rows = append(rows, c.tableLockRow(env, entry))
			}
			return rows, err
		},
	}
}

func (c Cluster) activityFunctions() []*expr.Func {
	signal := func(name string, terminate bool) *expr.Func {
		return volatileFunction(name, datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			found, err := c.Activity.Send(env.Context, &activity.Signal{
				PID: activity.PID(args.At(0).Int()), Terminate: terminate, Superuser: isSuperuser(env), User: sessionOf(env).User().Name,
			})
			return datum.NewBool(found), cmp.Or(context.Cause(env.Context), err)
		}, datum.Int4)
	}
	blocking := volatileFunction("pg_blocking_pids", datum.Int4, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		blockers, err := c.blockers(env)
		var pids []datum.Datum
		for _, pid := range blockers[activity.PID(args.At(0).Int())] {
			pids = append(pids, pidDatum(pid))
		}
		return datum.NewArray(pids), err
	}, datum.Int4)
	blocking.Result.Array = true
	return []*expr.Func{
		stableFunction("pg_backend_pid", datum.Int4, func(s Session) datum.Datum { return pidDatum(s.PID()) }),
		signal("pg_cancel_backend", false), signal("pg_terminate_backend", true), blocking,
	}
}
