package expr

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

var timeOperators = slices.Concat(
	shifts("date", "timestamp", func(date int64, v datetime.Interval, _ *time.Location) (int64, error) {
		midnight, err := datetime.Join(date, 0)
		if err != nil {
			return 0, err
		}
		return datetime.AddInterval(midnight, v, nil)
	}),
	shifts("timestamp", "timestamp", func(timestamp int64, v datetime.Interval, _ *time.Location) (int64, error) {
		return datetime.AddInterval(timestamp, v, nil)
	}),
	shifts("timestamptz", "timestamptz stable", datetime.AddInterval),
	shifts("time", "time", func(timeOfDay int64, v datetime.Interval, _ *time.Location) (int64, error) {
		_, timeOfDay = datetime.Split(timeOfDay + v.Micros%datetime.Day)
		return timeOfDay, nil
	}),
	[]builtin{
		{"+(date, int4) date", partial2(addDays)},
		{"+(int4, date) date", swapped(partial2(addDays))},
		{"-(date, int4) date", partial2(func(date, days int64) (int64, error) { return addDays(date, -days) })},
		{"+(date, time) timestamp", partial2(datetime.Join)},
		{"+(time, date) timestamp", swapped(partial2(datetime.Join))},
		{"-(date, date) int4", partial2(func(a, b int64) (int64, error) {
			if !datetime.FiniteDate(a) || !datetime.FiniteDate(b) {
				return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "cannot subtract infinite dates")
			}
			return a - b, nil
		})},
		{"-(time, time) interval", total2(func(a, b int64) datetime.Interval { return datetime.Interval{Micros: a - b} })},
		{"-(timestamp, timestamp) interval", partial2(datetime.Difference)},
		{"-(timestamptz, timestamptz) interval", partial2(datetime.Difference)},
		{"+(interval, interval) interval", partial2(datetime.Interval.Add)},
		{"-(interval) interval", partial1(datetime.Interval.Neg)},
		{"-(interval, interval) interval", partial2(func(a, b datetime.Interval) (datetime.Interval, error) {
			negated, err := b.Neg()
			if err != nil {
				return negated, err
			}
			return a.Add(negated)
		})},
		{"*(interval, float8) interval", partial2(multiplyInterval)},
		{"*(float8, interval) interval", swapped(partial2(multiplyInterval))},
		{"/(interval, float8) interval", partial2(divideInterval)},
	})

// shifts defines the three ways to move a point in time by an interval.
func shifts(point, resultType string, add func(int64, datetime.Interval, *time.Location) (int64, error)) []builtin {
	plus := func(env *Env, a Args) (datum.Datum, error) {
		return result(add(a.At(0).Int(), a.At(1).Interval(), env.Zone))
	}
	minus := func(env *Env, a Args) (datum.Datum, error) {
		negated, err := a.At(1).Interval().Neg()
		if err != nil {
			return datum.Null, err
		}
		return result(add(a.At(0).Int(), negated, env.Zone))
	}
	return forKinds([]builtin{{"+(%s, interval) %s", plus}, {"+(interval, %s) %s", swapped(plus)}, {"-(%s, interval) %s", minus}}, point, resultType)
}

func addDays(date, days int64) (int64, error) {
	if !datetime.FiniteDate(date) {
		return date, nil
	}
	return datetime.CheckDate(date + days)
}

func multiplyInterval(v datetime.Interval, factor float64) (datetime.Interval, error) {
	return v.Scale(func(f float64) float64 { return f * factor })
}

func divideInterval(v datetime.Interval, divisor float64) (datetime.Interval, error) {
	if divisor == 0 {
		return v, errDivisionByZero
	}
	return v.Scale(func(f float64) float64 { return f / divisor })
}

var timeFunctions = []builtin{
	{"now transaction_timestamp current_timestamp() timestamptz stable", transactionTime},
	{"localtimestamp() timestamp stable", transactionTime},
	{"current_date() date stable", transactionTime},
	{"localtime() time stable", transactionTime},
	{"statement_timestamp() timestamptz stable", func(env *Env, _ Args) (datum.Datum, error) { return datum.NewTimestamp(env.StatementTime), nil }},
	{"clock_timestamp() timestamptz volatile", total0(func() int64 { return datetime.FromTime(time.Now()) })},

	{"extract(text, date) numeric", extract},
	{"extract(text, time) numeric", extract},
	{"extract(text, timestamp) numeric", extract},
	{"extract(text, timestamptz) numeric stable", extract},
	{"extract(text, interval) numeric", extract},
	{"date_part(text, date) float8", datePart},
	{"date_part(text, time) float8 rounded", datePart},
	{"date_part(text, timestamp) float8 rounded", datePart},
	{"date_part(text, timestamptz) float8 stable rounded", datePart},
	{"date_part(text, interval) float8 rounded", datePart},
	{"date_trunc(text, timestamp) timestamp", func(_ *Env, a Args) (datum.Datum, error) { return truncate(&a, nil) }},
	{"date_trunc(text, timestamptz) timestamptz stable", func(env *Env, a Args) (datum.Datum, error) { return truncate(&a, env.Zone) }},
	{"date_trunc(text, timestamptz, text) timestamptz copies=9", func(_ *Env, a Args) (datum.Datum, error) {
		zone, err := datetime.ParseZone(a.At(2).Text())
		if err != nil {
			return datum.Null, err
		}
		return truncate(&a, zone.Rules)
	}},
	{"date_trunc(text, interval) interval", func(_ *Env, a Args) (datum.Datum, error) {
		if v, ok := datetime.ParseField(a.At(0).Text()).TruncateInterval(a.At(1).Interval()); ok {
			return datum.NewInterval(v), nil
		}
		return datum.Null, unitError(&a)
	}},
	{"timezone(text, timestamptz) timestamp copies=9", atTimeZone(datetime.Zone.ToLocal)},
	{"timezone(text, timestamp) timestamptz copies=9", atTimeZone(datetime.Zone.FromLocal)},
	{"timezone(interval, timestamptz) timestamp", atOffset(datetime.ToLocal)},
	{"timezone(interval, timestamp) timestamptz", atOffset(datetime.FromLocal)},
	{"age(timestamp, timestamp) interval", partial2(datetime.Age)},
	{"age(timestamptz, timestamptz) interval stable", func(env *Env, a Args) (datum.Datum, error) {
		later, earlier := a.At(0).Int(), a.At(1).Int()
		return result(datetime.Age(later+datetime.Offset(later, env.Zone), earlier+datetime.Offset(earlier, env.Zone)))
	}},
	{"isfinite(date) bool", total1(datetime.FiniteDate)},
	{"isfinite(timestamp) bool", total1(datetime.Finite)},
	{"isfinite(timestamptz) bool", total1(datetime.Finite)},
	{"isfinite(interval) bool", total0(func() bool { return true })},
	{"to_timestamp(float8) timestamptz", partial1(fromUnixSeconds)},
	{"to_char(timestamp, text) text stable copies=9", func(env *Env, a Args) (datum.Datum, error) { return toChar(env, &a, datetime.NoZone) }},
	{"to_char(timestamptz, text) text stable copies=9", func(env *Env, a Args) (datum.Datum, error) { return toChar(env, &a, cmp.Or(env.Zone, time.UTC)) }},
}

func transactionTime(env *Env, a Args) (datum.Datum, error) {
	return convert(datum.NewTimestamp(env.TransactionTime), datum.TimestampTZ.Type(), a.call.Func.Result, env.Zone)
}

func atTimeZone(shift func(datetime.Zone, int64) (int64, error)) evalFunc {
	return partial2(func(name string, timestamp int64) (int64, error) {
		if !datetime.Finite(timestamp) {
			return timestamp, nil
		}
		zone, err := datetime.ParseZone(name)
		if err != nil {
			return 0, err
		}
		return shift(zone, timestamp)
	})
}

func atOffset(shift func(int64, *time.Location) (int64, error)) evalFunc {
	return partial2(func(offset datetime.Interval, timestamp int64) (int64, error) {
		zone, err := datetime.ZoneAt(offset)
		if err != nil {
			return 0, err
		}
		return shift(timestamp, zone)
	})
}

func unitError(a *Args) error {
	if datetime.ParseField(a.At(0).Text()) == datetime.NoField {
		significant := strings.ToLower(fmt.Sprintf("%.10s", a.At(0).Text())) // PostgreSQL reads no more
		return pgnames.Unit.Missing(significant, pgerr.New(pgerr.InvalidParameterValue, `unit "%s" not recognized for type %s`, a.At(0).Text(), a.Type(1).Base()))
	}
	return pgerr.New(pgerr.FeatureNotSupported, `unit "%s" not supported for type %s`, a.At(0).Text(), a.Type(1).Base()).AsInPostgres()
}

func truncate(a *Args, zone *time.Location) (datum.Datum, error) {
	switch field := datetime.ParseField(a.At(0).Text()); {
	case !datetime.Finite(a.At(1).Int()):
		return a.At(1), nil
	case field == datetime.NoField || field > datetime.Millennium:
		return datum.Null, unitError(a)
	default:
		return result(field.Truncate(a.At(1).Int(), zone))
	}
}

func extract(env *Env, a Args) (datum.Datum, error) {
	return extractAs(a.Type(1).Kind, env, &a, a.At(1))
}

// datePart is the older form of extract. It treats a date as its midnight.
func datePart(env *Env, a Args) (d datum.Datum, err error) {
	kind, value := a.Type(1).Kind, a.At(1)
	if kind == datum.Date {
		kind = datum.Timestamp
		if value, err = toTemporal(value, datum.Date, kind, nil); err != nil {
			return datum.Null, err
		}
	}
	d, err = extractAs(kind, env, &a, value)
	if err != nil || d.IsNull() {
		return datum.Null, err
	}
	d, err = toFloat(d, datum.Numeric, datum.Float8)
	// A date is a whole number of seconds, so both ways of rounding agree on it.
	if field := datetime.ParseField(a.At(0).Text()); err == nil && !env.precedes(wire.V5) && roundsInSteps(field, kind) && !math.IsInf(d.Float(), 0) {
		d = datum.NewFloat(roundInSteps(field, kind, value, d.Float()))
	}
	return d, err
}

// roundsInSteps reports whether PostgreSQL's date_part of a field can differ from the float that is nearest to its exact value.
func roundsInSteps(field datetime.Field, kind datum.Kind) bool {
	return field == datetime.Seconds || field == datetime.Milliseconds || field == datetime.Epoch && kind != datum.Time
}

// roundInSteps computes such a field as PostgreSQL does, given the nearest float. Each product in a sum is
// exact, so it does not matter whether the processor fuses the two.
func roundInSteps(field datetime.Field, kind datum.Kind, value datum.Datum, nearest float64) float64 {
	const second, day = datetime.Second, float64(datetime.Day / datetime.Second)
	switch {
	case field == datetime.Seconds:
		micros := int64(math.Round(nearest * 1e6))
		return float64(micros/second) + float64(micros%second)/1e6
	case field == datetime.Milliseconds:
		micros := int64(math.Round(nearest * 1e3))
		return float64(micros/second*1000) + float64(micros%second)/1e3
	case kind == datum.Interval:
		v := value.Interval()
		return float64(v.Micros)/1e6 + 365.25*day*float64(v.Months/12) + 30*day*float64(v.Months%12) + day*float64(v.Days)
	case value.Int() < math.MaxInt64+datetime.UnixEpoch:
		return float64(value.Int()-datetime.UnixEpoch) / 1e6
	}
	return (float64(value.Int()) - float64(datetime.UnixEpoch)) / 1e6
}

func extractAs(kind datum.Kind, env *Env, a *Args, value datum.Datum) (datum.Datum, error) {
	var n decimal.Decimal
	var ok bool
	switch field := datetime.ParseField(a.At(0).Text()); kind {
	case datum.Date:
		n, ok = field.OfDate(value.Int())
	case datum.Time:
		n, ok = field.OfTime(value.Int())
	case datum.Timestamp:
		n, ok = field.OfTimestamp(value.Int())
	case datum.TimestampTZ:
		n, ok = field.OfInstant(value.Int(), env.Zone)
	default:
		n, ok = field.OfInterval(value.Interval())
	}
	switch {
	case !ok:
		return datum.Null, unitError(a)
	case n == decimal.NaN:
		return datum.Null, nil
	}
	return datum.NewNumeric(n), nil
}

// makeDate counts years before the era from -1, as there was no year 0.
func makeDate(year, month, day int64) (int64, error) {
	date, exists := datetime.MakeDate(int(year-min(max(year, -1), 0)), int(month), int(day))
	if !exists || year == 0 {
		return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return datetime.CheckDate(date)
}

func fromUnixSeconds(seconds float64) (int64, error) {
	micros := math.RoundToEven((seconds + float64(datetime.UnixEpoch/datetime.Second)) * 1e6)
	switch {
	case math.IsInf(seconds, 1):
		return datetime.TimestampInfinity, nil
	case math.IsInf(seconds, -1):
		return datetime.TimestampNegativeInfinity, nil
	case !(math.Abs(micros) < math.MaxInt64):
		return 0, datetime.ErrTimestampRange
	}
	return datetime.Check(int64(micros))
}

func toChar(env *Env, a *Args, zone *time.Location) (datum.Datum, error) {
	if !datetime.Finite(a.At(0).Int()) || a.At(1).Text() == "" {
		return datum.Null, nil
	}
	const patternWork = 512
	return result(datetime.Format(a.At(0).Time().In(zone), a.At(1).Text(), func() { env.step(patternWork) }))
}
