package datetime

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"strings"
)

var errIntervalField = errors.New("interval field out of range")

// ParseInterval reads an interval in PostgreSQL's form ("1 day 02:00 ago"), in
// SQL's ("1-2", "3 04:05:06") or in that of ISO 8601 ("P1DT2H").
func ParseInterval(text string) (Interval, error) {
	s := scanner(strings.Trim(text, spaces))
	var sum intervalSum
	var err error
	if s.accept("P") {
		err = sum.readISO(s)
	} else {
		err = sum.read(s)
	}
	if err == nil && sum.seen == 0 {
		err = errSyntax
	}
	if err != nil {
		return Interval{}, inputError(err, "interval", text)
	}
	return sum.Interval, nil
}

// An intervalSum adds up the quantities in an interval's text.
type intervalSum struct {
	Interval
	seen uint32 // a bit for each Field, since none may come twice
	bare bool   // the last term was a number without a unit, which only hours may follow
}

func (sum *intervalSum) read(s scanner) (err error) {
	ago := false
	for s.skip(spaces + "@,"); s != ""; s.skip(spaces + ",") {
		if s.acceptWord("ago") {
			ago = true
		} else if err := sum.readTerm(&s); err != nil {
			return err
		}
	}
	if sum.bare {
		return errSyntax
	}
	if ago {
		sum.Interval, err = sum.Neg()
	}
	return err
}

func (sum *intervalSum) readTerm(s *scanner) error {
	sign, whole, fraction, err := readQuantity(s)
	switch {
	case err != nil:
		return err
	case fraction != 0 && strings.IndexAny(string(*s), ":-") == 0:
		return errSyntax
	case s.accept(":"):
		return sum.readClock(s, sign, whole)
	case s.accept("-"):
		months := number(s.take(isDigit))
		if strings.HasPrefix(string(*s), "-") {
			return errSyntax // it is a date
		}
		if months > 11 {
			return errIntervalField
		}
		return cmp.Or(sum.add(Year, sign*whole, 0), sum.add(Month, sign*months, 0))
	}
	s.skip(spaces + ",")
	word := s.take(isLetter)
	field := ParseField(word)
	if word == "" {
		// A bare number is seconds at the end, and days before a time.
		field = Seconds
		if *s != "" {
			field = Days
		}
	}
	err = sum.add(field, sign*whole, float64(sign)*fraction)
	sum.bare = word == "" && field == Days
	return err
}

func (sum *intervalSum) readClock(s *scanner, sign, hours int64) error {
	minutes, seconds := number(s.take(isDigit)), int64(0)
	if s.accept(":") {
		seconds = number(s.take(isDigit))
	} else if strings.HasPrefix(string(*s), ".") {
		hours, minutes, seconds = 0, hours, minutes
	}
	if minutes > 59 || seconds > 60 {
		return errIntervalField
	}
	return cmp.Or(sum.add(Hours, sign*hours, 0), sum.add(Minutes, sign*minutes, 0),
		sum.add(Seconds, sign*seconds, float64(sign)*s.fraction()))
}

func (sum *intervalSum) readISO(s scanner) error {
	letters, fields := "YMWD", []Field{Year, Month, Week, Days}
	for s != "" {
		if s.accept("T") {
			letters, fields = "HMS", []Field{Hours, Minutes, Seconds}
			continue
		}
		sign, whole, fraction, err := readQuantity(&s)
		if err != nil {
			return err
		}
		if s == "" || strings.IndexByte(letters, s[0]) < 0 {
			return errSyntax
		}
		if err := sum.add(fields[strings.IndexByte(letters, s[0])], sign*whole, float64(sign)*fraction); err != nil {
			return err
		}
		s = s[1:]
	}
	return nil
}

func readQuantity(s *scanner) (sign, whole int64, fraction float64, err error) {
	sign = 1
	if s.accept("-") {
		sign = -1
	} else {
		s.accept("+")
	}
	s.skip(spaces)
	before := len(*s)
	digits := s.take(isDigit)
	fraction = s.fraction()
	if len(*s) == before {
		return 0, 0, 0, errSyntax
	}
	if whole, err = strconv.ParseInt("0"+digits, 10, 64); err != nil {
		err = errIntervalField
	}
	return sign, whole, fraction, err
}

// add adds a quantity of some unit. A fraction spills into the smaller units,
// except that a fraction of a year is rounded to months.
func (sum *intervalSum) add(field Field, whole int64, fraction float64) error {
	unit := field.unit()
	if unit == (Interval{}) || sum.seen&(1<<field) != 0 || sum.bare && field != Hours {
		return errSyntax
	}
	sum.seen, sum.bare = sum.seen|1<<field, false
	if limit := math.MaxInt64 / max(unit.Micros, int64(unit.Months), int64(unit.Days)); whole > limit || whole < -limit {
		return errIntervalField
	}
	months, days, micros := whole*int64(unit.Months), whole*int64(unit.Days), whole*unit.Micros
	if unit.Months > 1 {
		months += int64(math.RoundToEven(fraction * float64(unit.Months)))
	} else {
		spiltDays, rest := math.Modf(fraction * float64(unit.Months*daysPerMonth+unit.Days))
		days += int64(spiltDays)
		total, fits := addChecked(micros, int64(math.RoundToEven(float64(rest*float64(Day))+float64(fraction*float64(unit.Micros)))))
		if !fits {
			return errIntervalField
		}
		micros = total
	}
	term, err := MakeInterval(months, days, micros) // a sum that has wrapped is far outside 32 bits too
	if err == nil {
		sum.Interval, err = sum.Add(term)
	}
	if err != nil {
		return errIntervalField
	}
	return nil
}
