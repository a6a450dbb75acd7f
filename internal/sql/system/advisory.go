package system

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// advisoryLocks has the request that each function for taking a lock makes.
var advisoryLocks = map[string]advisory.Request{
	"pg_advisory_lock":                 {Mode: advisory.Exclusive},
	"pg_advisory_lock_shared":          {Mode: advisory.Shared},
	"pg_advisory_xact_lock":            {Mode: advisory.Exclusive, Transaction: true},
	"pg_advisory_xact_lock_shared":     {Mode: advisory.Shared, Transaction: true},
	"pg_try_advisory_lock":             {Mode: advisory.Exclusive, Try: true},
	"pg_try_advisory_lock_shared":      {Mode: advisory.Shared, Try: true},
	"pg_try_advisory_xact_lock":        {Mode: advisory.Exclusive, Try: true, Transaction: true},
	"pg_try_advisory_xact_lock_shared": {Mode: advisory.Shared, Try: true, Transaction: true},
}

// advisoryFunctions are open to every user, as in PostgreSQL.
func advisoryFunctions() []*expr.Func {
	functions := []*expr.Func{volatileFunction("pg_advisory_unlock_all", datum.Void, func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
		sessionOf(env).AdvisoryLocks().UnlockAll()
		return text(""), nil
	})}
	for _, key := range [][]datum.Kind{{datum.Int8}, {datum.Int4, datum.Int4}} {
		for _, name := range slices.Sorted(maps.Keys(advisoryLocks)) {
			functions = append(functions, advisoryLock(name, advisoryLocks[name], key))
		}
		functions = append(functions,
			advisoryUnlock("pg_advisory_unlock", advisory.Exclusive, key), advisoryUnlock("pg_advisory_unlock_shared", advisory.Shared, key))
	}
	return functions
}

func advisoryKey(env *expr.Env, args expr.Args) advisory.Key {
	key := advisory.Key{Database: advisoryDatabase(env), Value: args.At(0).Int()}
	if args.Len() == 2 {
		key.Value, key.Pair = key.Value<<32|int64(uint32(args.At(1).Int())), true
	}
	return key
}

// advisoryDatabase returns the ID of the session's database, or 0 if the node knows of none with its name.
func advisoryDatabase(env *expr.Env) catalog.TableID {
	if database := schemaOf(env).Database(sessionOf(env).Path().Database); database != nil {
		return database.ID
	}
	return 0
}

func advisoryLock(name string, kind advisory.Request, key []datum.Kind) *expr.Func {
	result := datum.Void
	if kind.Try {
		result = datum.Bool
	}
	return volatileFunction(name, result, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		session, request := sessionOf(env), kind
		request.Key, request.Timeout = advisoryKey(env, args), session.LockTimeout()
		granted, err := session.AdvisoryLocks().Lock(env.Context, request)
		if kind.Try {
			return datum.NewBool(granted), err
		}
		return text(""), err
	}, key...)
}

func advisoryUnlock(name string, mode advisory.Mode, key []datum.Kind) *expr.Func {
	return volatileFunction(name, datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		held, err := sessionOf(env).AdvisoryLocks().Unlock(advisoryKey(env, args), mode)
		if !held && err == nil {
			sessionOf(env).Warn(pgerr.New(pgerr.Warning, "you don't own a lock of type %s", mode))
		}
		return datum.NewBool(held), err
	}, key...)
}

// advisoryLockRow returns a row of pg_locks. A lock that holds in every database shows as one of the reader's.
func advisoryLockRow(env *expr.Env, entry advisory.Entry) row {
	null, keys, database := datum.Null, 1, cmp.Or(entry.Key.Database, advisoryDatabase(env))
	if entry.Key.Pair {
		keys = 2
	}
	return row{
		text("advisory"), integer(database), null, null, null, null, null, integer(uint32(entry.Key.Value >> 32)), integer(uint32(entry.Key.Value)),
		integer(keys), null, pidDatum(entry.PID), text(entry.Mode.String()), datum.NewBool(len(entry.Blockers) == 0), datum.NewBool(false), null,
		null, null, null, null,
	}
}
