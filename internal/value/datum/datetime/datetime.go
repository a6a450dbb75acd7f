// Package datetime implements PostgreSQL's calendar: the text forms and the
// arithmetic of dates, times, timestamps and intervals, and time zones.
//
// As in PostgreSQL, a date is a count of days since 2000-01-01, a timestamp is
// one of microseconds since then, and a time is one since midnight. The largest
// and smallest date and timestamp are the infinities. Wherever a function takes
// a zone, nil means UTC.
package datetime

import (
	"math"
	"time"

	"ledgerline/internal/base/pgerr"
)

// Spans of time, in microseconds.
const (
	Second int64 = 1e6
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// The infinities.
const (
	DateInfinity              = math.MaxInt32
	DateNegativeInfinity      = math.MinInt32
	TimestampInfinity         = math.MaxInt64
	TimestampNegativeInfinity = math.MinInt64
)

// UnixEpoch is the timestamp of 1970-01-01.
const UnixEpoch = -10957 * Day

// Dates run from 4714-11-24 BC to the year 5874897, timestamps to 294276.
const (
	firstDate        = -2451545
	endDate          = 2145031949
	endTimestampDate = 106751983
	secondsPerDay    = Day / Second
)

// The errors for results outside those ranges.
var (
	ErrDateRange      = pgerr.New(pgerr.DatetimeFieldOverflow, "date out of range")
	ErrTimestampRange = pgerr.New(pgerr.DatetimeFieldOverflow, "timestamp out of range")
	ErrIntervalRange  = pgerr.New(pgerr.DatetimeFieldOverflow, "interval out of range")
)

// FiniteDate reports whether date is neither infinity.
func FiniteDate(date int64) bool { return date != DateInfinity && date != DateNegativeInfinity }

// Finite reports whether timestamp is neither infinity.
func Finite(timestamp int64) bool {
	return timestamp != TimestampInfinity && timestamp != TimestampNegativeInfinity
}

// CheckDate returns a finite date, or an error if it is out of range.
func CheckDate(date int64) (int64, error) {
	if date < firstDate || date >= endDate {
		return 0, ErrDateRange
	}
	return date, nil
}

// Check returns a finite timestamp, or an error if it is out of range.
func Check(timestamp int64) (int64, error) {
	if timestamp < firstDate*Day || timestamp >= endTimestampDate*Day {
		return 0, ErrTimestampRange
	}
	return timestamp, nil
}

// FromTime returns the timestamp of t, which must be in range.
func FromTime(t time.Time) int64 {
	return (t.Unix()+UnixEpoch/Second)*Second + int64(t.Nanosecond()/1000)
}

// ToTime returns a finite timestamp as a time in UTC.
func ToTime(timestamp int64) time.Time {
	return time.Unix(timestamp/Second-UnixEpoch/Second, timestamp%Second*1000).UTC()
}

// DateToTime returns the midnight that starts a finite date, in UTC.
func DateToTime(date int64) time.Time {
	return time.Unix(date*secondsPerDay-UnixEpoch/Second, 0).UTC()
}

// MakeDate returns the date of a day, and whether the month has such a day.
// The year before 1 is 0.
func MakeDate(year, month, day int) (date int64, exists bool) {
	t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return (t.Unix() + UnixEpoch/Second) / secondsPerDay, t.Day() == day && int(t.Month()) == month
}

// Split returns the date and the time of day of a timestamp.
func Split(timestamp int64) (date, timeOfDay int64) {
	switch timestamp {
	case TimestampInfinity:
		return DateInfinity, 0
	case TimestampNegativeInfinity:
		return DateNegativeInfinity, 0
	}
	date, timeOfDay = timestamp/Day, timestamp%Day
	if timeOfDay < 0 {
		return date - 1, timeOfDay + Day
	}
	return date, timeOfDay
}

// Join is the inverse of Split.
func Join(date, timeOfDay int64) (int64, error) {
	switch {
	case date == DateInfinity:
		return TimestampInfinity, nil
	case date == DateNegativeInfinity:
		return TimestampNegativeInfinity, nil
	case date < firstDate || date >= endTimestampDate:
		return 0, ErrTimestampRange
	}
	return Check(date*Day + timeOfDay)
}

// Round rounds a count of microseconds to the given digits of a second.
func Round(micros int64, digits int) int64 {
	if !Finite(micros) {
		return micros
	}
	unit := int64(math.Pow10(6 - digits))
	if micros < 0 {
		return (micros - unit/2) / unit * unit
	}
	return (micros + unit/2) / unit * unit
}
