package system

import (
	"context"
	"math"
	"strconv"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// stableFunction returns a function of the session that takes no arguments.
func stableFunction(name string, result datum.Kind, of func(Session) datum.Datum) *expr.Func {
	return &expr.Func{
		Name: name, Result: result.Type(), Volatility: expr.Stable,
		Eval: func(env *expr.Env, _ expr.Args) (datum.Datum, error) { return of(sessionOf(env)), nil },
	}
}

func volatileFunction(name string, result datum.Kind, eval func(*expr.Env, expr.Args) (datum.Datum, error), args ...datum.Kind) *expr.Func {
	f := &expr.Func{Name: name, Result: result.Type(), Volatility: expr.Volatile, Eval: eval}
	for _, arg := range args {
		f.Args = append(f.Args, arg.Type())
	}
	return f
}

func sessionFunctions() []*expr.Func {
	user := func(s Session) datum.Datum { return text(s.User().Name) }
	database := func(s Session) datum.Datum { return text(s.Path().DatabaseName()) }
	onlyInRecovery := func(Session) datum.Datum { return datum.Null }
	set := volatileFunction("set_config", datum.Text, setConfig, datum.Text, datum.Text, datum.Bool)
	send := volatileFunction("pg_notify", datum.Void, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		return text(""), sessionOf(env).Notify(env.Context, args.At(0).Text(), args.At(1).Text())
	}, datum.Text, datum.Text)
	set.TakesNulls, send.TakesNulls = true, true
	return []*expr.Func{
		stableFunction("version", datum.Text, func(Session) datum.Datum { return text("PostgreSQL " + settings.ServerVersion + " (Ledgerline)") }),
		stableFunction("current_user", datum.Name, user),
		stableFunction("current_role", datum.Name, user),
		stableFunction("session_user", datum.Name, func(s Session) datum.Datum { return text(s.Login()) }),
		stableFunction("user", datum.Name, user),
		stableFunction("current_database", datum.Name, database),
		stableFunction("current_catalog", datum.Name, database),
		stableFunction("current_schema", datum.Name, func(s Session) datum.Datum {
			for namespace := range s.Schema().Listed(s.Path()) {
				return text(namespace.Name)
			}
			return datum.Null
		}),
		stableFunction("pg_is_in_recovery", datum.Bool, func(Session) datum.Datum { return datum.NewBool(false) }),
		stableFunction("pg_last_wal_receive_lsn", datum.Text, onlyInRecovery),
		stableFunction("pg_last_wal_replay_lsn", datum.Text, onlyInRecovery),
		stableFunction("pg_last_xact_replay_timestamp", datum.TimestampTZ, onlyInRecovery),
		stableFunction("ledgerline.snapshot", datum.Int8, func(s Session) datum.Datum { return integer(s.Statement().Snapshot()) }),
		stableFunction("ledgerline.last_commit", datum.Int8, func(s Session) datum.Datum { return orNull(s.LastCommit(), integer) }),
		stableFunction("pg_export_snapshot", datum.Text, func(s Session) datum.Datum {
			return text(strconv.FormatInt(int64(s.Statement().Snapshot()), 10))
		}),
		volatileFunction("current_setting", datum.Text, currentSetting, datum.Text),
		volatileFunction("current_setting", datum.Text, currentSetting, datum.Text, datum.Bool),
		set,
		send,
		volatileFunction("pg_sleep", datum.Void, sleep, datum.Float8),
	}
}

func currentSetting(env *expr.Env, args expr.Args) (datum.Datum, error) {
	value, err := sessionOf(env).Setting(args.At(0).Text())
	if missingOK := args.Len() > 1 && args.At(1).Bool(); err != nil && missingOK {
		return datum.Null, nil
	}
	return text(value), err
}

// setConfig takes a NULL value for RESET.
func setConfig(env *expr.Env, args expr.Args) (_ datum.Datum, err error) {
	zone := sessionOf(env).Location()
	switch name, local := args.At(0).Clone().Text(), args.At(2).Bool(); {
	case args.At(0).IsNull():
		err = pgerr.New(pgerr.NullValueNotAllowed, "SET requires parameter name")
	case args.At(1).IsNull():
		err = sessionOf(env).Reset(name, local)
	default:
		err = sessionOf(env).Set(name, args.At(1).Clone().Text(), local)
	}
	if err != nil {
		return datum.Null, err
	}
	if changed := sessionOf(env).Location(); changed != zone { // TimeZone and DateStyle hold for the rest of the statement
		env.Zone = changed
	}
	value, err := sessionOf(env).Setting(args.At(0).Text())
	return text(value), err
}

func sleep(env *expr.Env, args expr.Args) (datum.Datum, error) {
	if seconds := args.At(0).Float(); seconds > 0 {
		async.Sleep(env.Context, time.Duration(min(seconds, math.MaxInt32)*float64(time.Second)))
	}
	if deadline, ok := env.Context.Deadline(); ok && !time.Now().Before(deadline) {
		<-env.Context.Done() // its timer is due too, but may run after ours
	}
	return text(""), context.Cause(env.Context)
}

var listeningChannels = &plan.Source{
	Name: "pg_listening_channels", Columns: columns("pg_listening_channels text"),
	Rows: func(env *expr.Env, _ row) (rows []row, _ error) {
		for _, name := range sessionOf(env).Channels() {
			rows = append(rows, row{text(name)})
		}
		return rows, nil
	},
}
