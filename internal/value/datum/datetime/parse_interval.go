package datetime

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// ParseInterval reads an interval in PostgreSQL's form ("1 day 02:00 ago"), in
// SQL's ("1-2", "3 04:05:06") or in those of ISO 8601 ("P1DT2H", "P0001-02-03T04:05:06").
func ParseInterval(text string) (Interval, error) {
	var sum intervalSum
	err := sum.read(text)
	if err == errSyntax {
		sum = intervalSum{}
		err = sum.readISO(scanner(text))
	}
	if err != nil {
		return Interval{}, inputError(err, "interval", text)
	}
	return MakeInterval(12*sum.years+sum.months, sum.days, sum.micros)
}

// An intervalSum adds up the quantities in an interval's text. All but the microseconds fit in 32 bits.
type intervalSum struct{ years, months, days, micros int64 }

// A unitSet has a bit for each Field. No two tokens may give the same unit.
type unitSet uint32

const (
	secondAndBelow unitSet = 1<<Seconds | 1<<Milliseconds | 1<<Microseconds
	clockUnits             = 1<<Hours | 1<<Minutes | secondAndBelow
)

// read decodes the tokens from the right, since a unit follows its number. A number without a unit is seconds at the
// end, and days before hours.
func (sum *intervalSum) read(text string) error {
	var room [8]token
	tokens, err := split(room[:0], text, maxIntervalBytes)
	if err != nil {
		return err
	}
	unit, ago, seen := Seconds, false, unitSet(0)
	for _, t := range slices.Backward(tokens) {
		var units unitSet
		switch {
		case t.shape == wordShape && t.sign == 0 && strings.EqualFold(t.text, "ago"):
			unit, ago = NoField, true
		case t.shape == wordShape:
			unit = ParseField(t.text)
			if t.sign != 0 || !unit.isIntervalWord() {
				return errSyntax
			}
		case t.shape == clockShape:
			unit, units, err = Days, clockUnits, sum.setClock(t)
		case t.shape == signedShape && strings.Contains(t.text, ":") && sum.setClock(t) == nil:
			unit, units = Days, clockUnits
		default:
			unit, units, err = sum.addNumber(t, unit)
		}
		if err != nil {
			return err
		}
		if units&seen != 0 {
			return errSyntax
		}
		seen |= units
	}
	switch {
	case seen == 0:
		return errSyntax
	case !ago:
		return nil
	case sum.micros == math.MinInt64 || min(sum.years, sum.months, sum.days) == math.MinInt32:
		return errIntervalField
	}
	*sum = intervalSum{-sum.years, -sum.months, -sum.days, -sum.micros}
	return nil
}

// isIntervalWord reports whether PostgreSQL passes over a field's name in an interval, if no number goes with it.
func (f Field) isIntervalWord() bool { return f != NoField && f <= Millennium || f == ZoneSeconds }

// setClock takes 04:05:06. As in PostgreSQL, that replaces the hours which a fraction to its right has spilt.
func (sum *intervalSum) setClock(t token) error {
	c, err := readClock(scanner(t.text))
	if err == errSyntax {
		return err
	}
	if err != nil || c.hours > math.MaxInt64/Hour || c.total() < 0 {
		return errIntervalField
	}
	sum.micros = c.total()
	if t.sign == '-' {
		sum.micros = -sum.micros
	}
	return nil
}

// addNumber takes a number of some unit, or years and months as in 1-2. It also returns the unit of a number to the left.
func (sum *intervalSum) addNumber(t token, unit Field) (next Field, _ unitSet, err error) {
	s, sign := scanner(t.text), int64(1)
	if t.sign == '-' {
		sign = -1
	}
	var whole int64
	if digits := s.take(digit); digits != "" {
		magnitude, err := strconv.ParseUint(digits, 10, 64)
		whole = sign * int64(magnitude)
		if err != nil || whole != 0 && (whole < 0) != (sign < 0) {
			return 0, 0, errIntervalField
		}
	}
	var fraction float64
	if s.accept(dash) {
		months := s.integer()
		switch {
		case uint64(months) > 11:
			return 0, 0, errIntervalField
		case s != "":
			return 0, 0, errSyntax
		case !fitsInt32(whole):
			return 0, 0, errIntervalField
		}
		unit, whole = Month, 12*whole+sign*months
	} else if fraction, err = s.fraction(); err != nil {
		return 0, 0, err
	}
	next, units := unit, unitSet(1)<<unit
	if unit == Hours {
		next = Days
	} else if unit == Seconds && fraction != 0 {
		units = secondAndBelow
	}
	return next, units, sum.add(unit, whole, float64(sign)*fraction)
}

// add adds a quantity of some unit. A fraction spills into the smaller units,
// except that a fraction of a year is rounded to months.
func (sum *intervalSum) add(field Field, whole int64, fraction float64) error {
	var fits bool
	switch unit := field.unit(); {
	case unit == Interval{}:
		return errSyntax
	case unit.Micros != 0:
		fits = whole*unit.Micros/unit.Micros == whole && sum.addMicros(whole*unit.Micros) && sum.spill(fraction, unit.Micros)
	case unit.Days != 0:
		fits = addSmall(&sum.days, whole, int64(unit.Days)) && sum.spillDays(fraction, int64(unit.Days))
	case unit.Months == 1:
		fits = addSmall(&sum.months, whole, 1) && sum.spillDays(fraction, daysPerMonth)
	default:
		years := int64(unit.Months / 12)
		fits = addSmall(&sum.years, whole, years) && addSmall(&sum.months, int64(math.RoundToEven(fraction*float64(years)*12)), 1)
	}
	if !fits {
		return errIntervalField
	}
	return nil
}

// addSmall adds a product to a total, and reports whether each step fits in 32 bits.
func addSmall(total *int64, n, scale int64) bool {
	*total += n * scale
	return fitsInt32(n) && fitsInt32(n*scale) && fitsInt32(*total)
}

func (sum *intervalSum) addMicros(micros int64) (fits bool) {
	sum.micros, fits = addChecked(sum.micros, micros)
	return fits
}

// spill adds a fraction of so many microseconds. Half a microsecond is dropped.
func (sum *intervalSum) spill(fraction float64, micros int64) bool {
	whole, rest := math.Modf(fraction * float64(micros))
	return sum.addMicros(int64(whole + math.RoundToEven(rest)))
}

// spillDays adds a fraction of so many days.
func (sum *intervalSum) spillDays(fraction float64, days int64) bool {
	whole, rest := math.Modf(fraction * float64(days))
	return addSmall(&sum.days, int64(whole), 1) && sum.spill(rest, Day)
}
