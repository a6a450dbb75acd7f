package plan

import (
	"cmp"
	"math"
	"time"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// A conversion stands between a key and the value that it is compared with,
// as in quantity < 2.5, where the integer is cast to numeric.
type conversion struct {
	// preimage returns the keys that are converted into the given set. Without an Env, that is in any time zone.
	preimage  func(valueSet, *expr.Env) valueSet
	exact     bool  // and no others
	narrowest shape // of any preimage
}

var identity = conversion{preimage: func(set valueSet, _ *expr.Env) valueSet { return set }, exact: true}

// conversionOf reports whether subject is key, or a cast of it that an index can see through.
func conversionOf(key, subject *expr.Expr) (conversion, bool) {
	if subject.Equal(key) {
		return identity, true
	}
	to := subject.Type
	if subject.Op != expr.Cast || !subject.Args[0].Equal(key) || to != to.Base() {
		return conversion{}, false
	}
	switch from := key.Type; {
	case from.IsInteger() && to.Is(datum.Numeric):
		return integerConversion(datum.NumericFromInt), true
	case from.IsInteger() && to.Is(datum.Float8):
		return integerConversion(func(n int64) datum.Datum { return datum.NewFloat(float64(n)) }), true
	case from.Is(datum.Float4) && to.Is(datum.Float8):
		return identity, true // one representation
	case from.Is(datum.Timestamp) && to.Is(datum.TimestampTZ):
		return timeConversion(1, true), true
	case from.Is(datum.Date) && (to.Is(datum.Timestamp) || to.Is(datum.TimestampTZ)):
		return timeConversion(microsecondsPerDay, to.Is(datum.TimestampTZ)), true
	}
	return conversion{}, false
}

// mapIntervals converts each interval of a set, and drops those that come out empty.
func mapIntervals(convert func(interval, *expr.Env) (interval, bool)) func(valueSet, *expr.Env) valueSet {
	return func(set valueSet, env *expr.Env) (keys valueSet) {
		for _, i := range set.intervals {
			if i, ok := convert(i, env); ok && !i.isEmpty() {
				keys.intervals = append(keys.intervals, i)
			}
		}
		keys.normalize()
		return keys
	}
}

// integerConversion inverts a cast that never decreases by searching the
// integers. That is exact whatever the cast rounds, and for NaN and infinities too.
func integerConversion(cast func(int64) datum.Datum) conversion {
	// first returns the least integer whose cast is above value, or also equal to it.
	first := func(value datum.Datum, orEqual bool) (int64, bool) {
		reached := func(n int64) bool {
			order := datum.Compare(cast(n), value)
			return order > 0 || order == 0 && orEqual
		}
		low, high := int64(math.MinInt64), int64(math.MaxInt64)
		for low < high {
			if middle := low + int64(uint64(high-low)/2); reached(middle) {
				high = middle
			} else {
				low = middle + 1
			}
		}
		return low, reached(low)
	}
	convert := func(i interval, _ *expr.Env) (keys interval, ok bool) {
		if !i.low.value.IsNull() {
			least, found := first(i.low.value, !i.low.exclusive)
			if !found {
				return keys, false
			}
			keys.low.value = datum.NewInt(least)
		}
		if !i.high.value.IsNull() {
			if beyond, found := first(i.high.value, i.high.exclusive); found {
				keys.high.value = datum.NewInt(beyond - 1)
				return keys, beyond != math.MinInt64
			}
		}
		return keys, true
	}
	return conversion{preimage: mapIntervals(convert), exact: true, narrowest: points}
}

const microsecondsPerDay = int64(24 * time.Hour / time.Microsecond)

// maxOffset is more than that of any time zone. SET TIME ZONE allows a week.
const maxOffset = 8 * microsecondsPerDay

// timeConversion inverts a cast from local time, counted in the given unit. A time zone makes that
// cast jump both ways, so each edge moves by the furthest offset that the zone has around it.
func timeConversion(microsecondsPerUnit int64, zoned bool) conversion {
	move := func(e edge, env *expr.Env, direction int64) edge {
		at := e.value.Int()
		if e.value.IsNull() || at > math.MaxInt64-2*maxOffset || at < math.MinInt64+2*maxOffset {
			return edge{}
		}
		if zoned {
			at += furthestOffset(at, env, direction)
		}
		return edge{value: datum.NewInt(at / microsecondsPerUnit)}
	}
	convert := func(i interval, env *expr.Env) (interval, bool) {
		return interval{move(i.low, env, -1), move(i.high, env, 1)}, true
	}
	return conversion{preimage: mapIntervals(convert), narrowest: bounded}
}

// furthestOffset returns the least or the greatest offset from UTC that the session's zone has near an instant.
func furthestOffset(instant int64, env *expr.Env, direction int64) int64 {
	if env == nil {
		return direction * maxOffset
	}
	// No zone has jumped by more than a day, or kept an offset for less than one.
	furthest := -maxOffset
	for day := int64(-2); day <= 2; day++ {
		_, seconds := datetime.ToTime(instant + day*microsecondsPerDay).In(cmp.Or(env.Zone, time.UTC)).Zone()
		furthest = max(furthest, direction*int64(seconds)*1e6)
	}
	return direction * furthest
}
