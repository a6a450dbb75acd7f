package datetime

import (
	"strings"
	"time"

	"ledgerline/internal/value/datum/decimal"
)

// A Field is a unit of time or a part of a date, as named in extract,
// date_trunc and intervals.
type Field uint8

// The fields. Those up to Millennium are units, in rising order.
const (
	NoField Field = iota
	Microseconds
	Milliseconds
	Seconds
	Minutes
	Hours
	Days
	Week
	Month
	Quarter
	Year
	Decade
	Century
	Millennium
	DayOfWeek
	ISODayOfWeek
	DayOfYear
	ISOYear
	Epoch
	ZoneSeconds
	ZoneHour
	ZoneMinute
)

var fieldTable = [...]struct {
	names string
	unit  Interval
}{
	Microseconds: {"microsecond microseconds us usec usecs usecond useconds", Interval{Micros: 1}},
	Milliseconds: {"millisecond milliseconds ms msec msecs msecond mseconds", Interval{Micros: 1000}},
	Seconds:      {"second seconds s sec secs", Interval{Micros: Second}},
	Minutes:      {"minute minutes m min mins", Interval{Micros: Minute}},
	Hours:        {"hour hours h hr hrs", Interval{Micros: Hour}},
	Days:         {"day days d", Interval{Days: 1}},
	Week:         {"week weeks w", Interval{Days: 7}},
	Month:        {"month months mon mons", Interval{Months: 1}},
	Quarter:      {names: "quarter qtr"},
	Year:         {"year years y yr yrs", Interval{Months: 12}},
	Decade:       {"decade decades dec decs", Interval{Months: 120}},
	Century:      {"century centuries c cent", Interval{Months: 1200}},
	Millennium:   {"millennium millennia mil mils", Interval{Months: 12000}},
	DayOfWeek:    {names: "dow"},
	ISODayOfWeek: {names: "isodow"},
	DayOfYear:    {names: "doy"},
	ISOYear:      {names: "isoyear"},
	Epoch:        {names: "epoch"},
	ZoneSeconds:  {names: "timezone"},
	ZoneHour:     {names: "timezone_hour"},
	ZoneMinute:   {names: "timezone_minute"},
}

var fieldsByName = func() map[string]Field {
	byName := map[string]Field{}
	for field, entry := range fieldTable {
		for name := range strings.FieldsSeq(entry.names) {
			byName[name[:min(len(name), significantLetters)]] = Field(field)
		}
	}
	return byName
}()

// ParseField returns the field with the given name, or NoField.
func ParseField(name string) Field { return lookUp(fieldsByName, name) }

func (f Field) unit() Interval { return fieldTable[f].unit }

// The Of methods extract a field, and report whether the type has it. Of an
// infinity, a field that grows with time is infinite and any other is NaN.

// OfDate returns a field of a date.
func (f Field) OfDate(date int64) (decimal.Decimal, bool) {
	n, ok := f.ofFiniteDate(date)
	if !FiniteDate(date) {
		return f.ofInfinity(date), ok
	}
	return decimal.FromInt(n), ok
}

func (f Field) ofInfinity(sign int64) decimal.Decimal {
	switch {
	case (f < Year || f > Millennium) && f != ISOYear && f != Epoch:
		return decimal.NaN
	case sign < 0:
		return decimal.NegativeInfinity
	}
	return decimal.Infinity
}

func (f Field) ofFiniteDate(date int64) (int64, bool) {
	t := DateToTime(date)
	isoYear, isoWeek := t.ISOWeek()
	var n int
	switch f {
	case Days:
		n = t.Day()
	case Week:
		n = isoWeek
	case Month:
		n = int(t.Month())
	case Quarter:
		n = int(t.Month()+2) / 3
	case Year:
		n = ordinal(t.Year(), 1)
	case Decade:
		n = floorTo(t.Year(), 10) / 10
	case Century:
		n = ordinal(t.Year(), 100)
	case Millennium:
		n = ordinal(t.Year(), 1000)
	case DayOfWeek:
		n = int(t.Weekday())
	case ISODayOfWeek:
		n = daysSinceMonday(t) + 1
	case DayOfYear:
		n = t.YearDay()
	case ISOYear:
		n = ordinal(isoYear, 1)
	case Epoch:
		return t.Unix(), true
	default:
		return 0, false
	}
	return int64(n), true
}

// OfTime returns a field of a time.
func (f Field) OfTime(micros int64) (decimal.Decimal, bool) {
	switch f {
	case Microseconds, Milliseconds, Seconds:
		return decimal.FromParts(micros%Minute, "", 3*int32(f-Microseconds)), true
	case Minutes:
		return decimal.FromInt(micros / Minute % 60), true
	case Hours:
		return decimal.FromInt(micros / Hour), true
	}
	return totalSeconds(0, micros), f == Epoch
}

// OfTimestamp returns a field of a timestamp without time zone.
func (f Field) OfTimestamp(timestamp int64) (decimal.Decimal, bool) {
	date, timeOfDay := Split(timestamp)
	switch {
	case !Finite(timestamp):
		return f.ofInfinity(timestamp), f != NoField
	case f == Epoch:
		return totalSeconds(-UnixEpoch/Second, timestamp), true
	case f < Days:
		return f.OfTime(timeOfDay)
	}
	return f.OfDate(date)
}

// OfInstant returns a field of a timestamp with time zone, as it is in a zone.
func (f Field) OfInstant(instant int64, zone *time.Location) (decimal.Decimal, bool) {
	switch offset := Offset(instant, zone); {
	case f == Epoch || !Finite(instant):
		return f.OfTimestamp(instant)
	case f == ZoneSeconds:
		return decimal.FromInt(offset / Second), true
	case f == ZoneHour:
		return Hours.OfTime(offset)
	case f == ZoneMinute:
		return Minutes.OfTime(offset)
	default:
		return f.OfTimestamp(instant + offset)
	}
}

// OfInterval returns a field of an interval. Its epoch counts 365.25 days a year.
func (f Field) OfInterval(v Interval) (decimal.Decimal, bool) {
	months := int64(v.Months)
	switch f {
	case Days:
		return decimal.FromInt(int64(v.Days)), true
	case Month:
		return decimal.FromInt(months % 12), true
	case Quarter:
		return decimal.FromInt(months%12/3 + 1), true
	case Year, Decade, Century, Millennium:
		return decimal.FromInt(months / int64(f.unit().Months)), true
	case Epoch:
		quarterDays := 1461*(months/12) + 4*(daysPerMonth*(months%12)+int64(v.Days))
		return totalSeconds(quarterDays*(secondsPerDay/4), v.Micros), true
	}
	return f.OfTime(v.Micros)
}

func totalSeconds(seconds, micros int64) decimal.Decimal {
	sum, _ := decimal.Add(decimal.FromInt(seconds+micros/Second), decimal.FromParts(micros%Second, "", 6)) // far from overflow
	return sum
}

// Truncate returns the start of the unit f that holds a finite timestamp, on
// the calendar of the zone. The field must be a unit.
func (f Field) Truncate(timestamp int64, zone *time.Location) (int64, error) {
	offset := Offset(timestamp, zone)
	date, timeOfDay := Split(timestamp + offset)
	if f < Days {
		return Check(timestamp - timeOfDay%f.unit().Micros)
	}
	t := DateToTime(date)
	switch f {
	case Week:
		date -= int64(daysSinceMonday(t))
	case Month:
		date -= int64(t.Day() - 1)
	case Quarter:
		date, _ = MakeDate(t.Year(), floorTo(int(t.Month())-1, 3)+1, 1)
	case Decade:
		date, _ = MakeDate(floorTo(t.Year(), 10), 1, 1)
	case Year, Century, Millennium:
		date, _ = MakeDate(floorTo(t.Year()-1, int(f.unit().Months/12))+1, 1, 1)
	}
	return FromLocal(date*Day, zone)
}

// TruncateInterval drops what is below the unit f, and reports whether an
// interval has such a unit.
func (f Field) TruncateInterval(v Interval) (Interval, bool) {
	switch unit := f.unit(); {
	case unit.Micros > 0:
		v.Micros -= v.Micros % unit.Micros
	case f == Days:
		v.Micros = 0
	case f == Quarter:
		v = Interval{Months: v.Months - v.Months%3}
	case unit.Months > 0:
		v = Interval{Months: v.Months - v.Months%unit.Months}
	default:
		return v, false
	}
	return v, true
}

func daysSinceMonday(t time.Time) int { return int(t.Weekday()+6) % 7 }

// floorTo rounds n down to a multiple of step.
func floorTo(n, step int) int { return n - (n%step+step)%step }

// ordinal numbers the spans of the given length from year 1. There is no span 0.
func ordinal(year, length int) int {
	n := floorTo(year-1, length) / length
	if n >= 0 {
		n++
	}
	return n
}
