package expr

import (
	"math"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// makeFunctions build times from their fields.
var makeFunctions = []builtin{
	{"make_date(int4, int4, int4) date", partial3(makeDate)},
	{"make_time(int4, int4, float8) time v7", partial3(makeTime)},
	{"make_timestamp(int4, int4, int4, int4, int4, float8) timestamp", func(_ *Env, a Args) (datum.Datum, error) { return result(makeTimestamp(&a)) }},
	{"make_timestamptz(int4, int4, int4, int4, int4, float8) timestamptz stable v7", func(env *Env, a Args) (datum.Datum, error) {
		local, err := makeTimestamp(&a)
		if err != nil {
			return datum.Null, err
		}
		return result(datetime.FromLocal(local, env.Zone))
	}},
	{"make_interval(?int4, ?int4, ?int4, ?int4, ?int4, ?int4, ?float8) interval v7", makeInterval},
}

func makeTime(hour, minute int64, second float64) (int64, error) {
	timeOfDay := hour*datetime.Hour + minute*datetime.Minute + int64(math.RoundToEven(second*1e6))
	if hour < 0 || hour > 24 || minute < 0 || minute > 59 || !(0 <= second && second <= 60) || timeOfDay > datetime.Day {
		return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "time field value out of range: %d:%02d:%02g", hour, minute, second)
	}
	return timeOfDay, nil
}

func makeTimestamp(a *Args) (int64, error) {
	date, err := makeDate(a.At(0).Int(), a.At(1).Int(), a.At(2).Int())
	if err != nil {
		return 0, err
	}
	timeOfDay, err := makeTime(a.At(3).Int(), a.At(4).Int(), a.At(5).Float())
	if err != nil {
		return 0, err
	}
	return datetime.Join(date, timeOfDay)
}

// makeInterval fails where the fields of PostgreSQL 15's wrap round.
func makeInterval(_ *Env, a Args) (datum.Datum, error) {
	field := func(i int) int64 { return a.or(i, datum.NewInt(0)).Int() }
	micros := math.RoundToEven(a.or(6, datum.NewFloat(0)).Float() * 1e6)
	if !(math.Abs(micros) < math.MaxInt64) {
		return datum.Null, pgerr.New(pgerr.DatetimeFieldOverflow, "interval out of range")
	}
	v, err := datetime.MakeInterval(12*field(0)+field(1), 7*field(2)+field(3), field(4)*datetime.Hour+field(5)*datetime.Minute)
	if err != nil {
		return datum.Null, err
	}
	return result(v.Add(datetime.Interval{Micros: int64(micros)}))
}
