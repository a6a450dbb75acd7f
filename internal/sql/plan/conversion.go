package plan

import (
	"math"
	"time"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A conversion stands between a key and the value that it is compared with,
// as in quantity < 2.5, where the integer is cast to numeric.
type conversion struct {
	// preimage returns the keys that are converted into the given set.
	preimage  func(valueSet) valueSet
	exact     bool  // and no others
	narrowest shape // of any preimage
}

var identity = conversion{preimage: func(set valueSet) valueSet { return set }, exact: true}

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
		return timeConversion(1), true
	case from.Is(datum.Date) && (to.Is(datum.Timestamp) || to.Is(datum.TimestampTZ)):
		return timeConversion(microsecondsPerDay), true
	}
	return conversion{}, false
}

// mapIntervals converts each interval of a set, and drops those that come out empty.
func mapIntervals(convert func(interval) (interval, bool)) func(valueSet) valueSet {
	return func(set valueSet) (keys valueSet) {
		for _, i := range set.intervals {
			if i, ok := convert(i); ok && !i.isEmpty() {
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
	convert := func(i interval) (keys interval, ok bool) {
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

// timeConversion inverts a cast from local time, counted in the given unit. Time
// zones make that cast jump both ways, so it widens the interval by more than any offset.
func timeConversion(microsecondsPerUnit int64) conversion {
	const slack = 8 * microsecondsPerDay // SET TIME ZONE allows a week
	widen := func(e edge, by int64) edge {
		if e.value.IsNull() || e.value.Int() > math.MaxInt64-slack || e.value.Int() < math.MinInt64+slack {
			return edge{}
		}
		return edge{value: datum.NewInt((e.value.Int() + by) / microsecondsPerUnit)}
	}
	convert := func(i interval) (interval, bool) {
		return interval{widen(i.low, -slack), widen(i.high, slack)}, true
	}
	return conversion{preimage: mapIntervals(convert), narrowest: bounded}
}
