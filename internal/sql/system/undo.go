package system

import (
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// This file has what it takes to undo a mistake: the retention of history, and reading it.

// maxDistance bounds how far from the present a time can be, and still have a timestamp.
const maxDistance = 100 * 365 * 24 * time.Hour

func (c Cluster) retention() txn.Retention { return txn.Retention{DB: c.Txns, Plane: c.Plane} }

func (c Cluster) historyView() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.history", Columns: columns("retention interval, oldest timestamptz, short_of_space bool"),
		Rows: func(env *expr.Env, _ row) ([]row, error) {
			policy, err := c.retention().Policy(env.Context)
			if err != nil {
				return nil, err
			}
			onWall := c.wallClock(env)
			period := datum.NewInterval(datetime.Interval{Micros: policy.Period.Microseconds()})
			return []row{{period, onWall(policy.From), datum.NewBool(policy.ShortOfSpace)}}, nil
		},
	}
}

func (c Cluster) undoFunctions() []*expr.Func {
	return []*expr.Func{
		volatileFunction("ledgerline.set_retention", datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			given := args.At(0).Interval()
			period := (30*float64(given.Months)+float64(given.Days))*float64(24*time.Hour) + float64(given.Micros)*float64(time.Microsecond)
			return datum.NewBool(true), c.retention().SetPeriod(env.Context, time.Duration(min(max(period, 0), float64(maxDistance))))
		}, datum.Interval),
		volatileFunction("ledgerline.timestamp_at", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			at, err := c.timestampAt(env, args.At(0))
			return integer(at), err
		}, datum.TimestampTZ),
		volatileFunction("ledgerline.copy_as_of", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			at, err := c.timestampAt(env, args.At(1))
			if err != nil {
				return datum.Null, err
			}
			return copyAt(env, args, at)
		}, datum.Text, datum.TimestampTZ, datum.Text),
		volatileFunction("ledgerline.copy_at", datum.Int8, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return copyAt(env, args, base.Timestamp(args.At(1).Int()))
		}, datum.Text, datum.Int8, datum.Text),
		volatileFunction("ledgerline.timeline_since", datum.Text, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			timeline, err := c.Jobs.Clock.Timeline(env.Context)
			return asJSON(timeline.Since(base.Timestamp(args.At(0).Int())), err)
		}, datum.Int8),
	}
}

func copyAt(env *expr.Env, args expr.Args, at base.Timestamp) (datum.Datum, error) {
	rows, err := sessionOf(env).CopyAsOf(env.Context, args.At(0).Text(), at, args.At(2).Text())
	return integer(rows), err
}

// timestampAt is the inverse of wallClock, but refuses to guess.
func (c Cluster) timestampAt(env *expr.Env, moment datum.Datum) (base.Timestamp, error) {
	now, limit := datum.NewTimestamp(time.Now()).Int(), maxDistance.Microseconds()
	if moment.Int() < now-limit || moment.Int() > now+limit {
		return 0, pgerr.New(pgerr.InvalidParameterValue, "the time is too far from the present")
	}
	timeline, err := c.Jobs.Clock.Timeline(env.Context)
	if err != nil {
		return 0, err
	}
	at, err := timeline.TimestampAt(moment.Time())
	if err != nil {
		return 0, pgerr.From(err).WithHint("Give a timestamp to ledgerline.copy_at or to SET TRANSACTION SNAPSHOT, and check the rows.")
	}
	return at, nil
}
