package datetime

import (
	"errors"
	"time"

	"ledgerline/internal/base/pgerr"
)

// The Parse functions read what PostgreSQL 15 reads with the DateStyle MDY or DMY, by appendix B of its manual: token.go
// splits the text, and moment.go decodes the tokens from the left. A word such as "today" is meant at the time now,
// which SQL takes to be the start of the transaction. If now is zero, the word is read by the clock.

// The ways in which text can fail to be a date, time or interval. They become
// a client's error in inputError, which knows the type and the text.
var (
	errSyntax        = errors.New("syntax")
	errField         = errors.New("field out of range")
	errOffset        = errors.New("zone offset out of range")
	errIntervalField = errors.New("interval field out of range")
)

func inputError(err error, typeName, text string) error {
	switch err {
	case errSyntax:
		return pgerr.New(pgerr.InvalidDatetimeFormat, `invalid input syntax for type %s: "%s"`, typeName, text)
	case errField:
		return pgerr.New(pgerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
	case errOffset:
		return pgerr.New(pgerr.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%s"`, text)
	case errIntervalField:
		return pgerr.New(pgerr.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	}
	return err
}

// ParseDate reads a date. The zone matters only to words such as "today".
func ParseDate(text string, zone *time.Location, now time.Time) (int64, error) {
	m := moment{session: zone, now: now}
	if err := m.read(text, maxDateBytes); err != nil {
		return 0, inputError(err, "date", text)
	}
	if m.isSpecial {
		return m.date, nil
	}
	return CheckDate(m.date)
}

// ParseTimestamp reads a timestamp, ignoring any zone in the text.
func ParseTimestamp(text string, zone *time.Location, now time.Time) (int64, error) {
	m := moment{session: zone, now: now}
	if err := m.read(text, maxTimestampBytes); err != nil {
		return 0, inputError(err, "timestamp", text)
	}
	if m.isSpecial {
		return Join(m.date, 0)
	}
	return Check(m.local())
}

// ParseInstant reads a timestamp with time zone. The given zone applies unless the text has its own.
func ParseInstant(text string, zone *time.Location, now time.Time) (int64, error) {
	m := moment{session: zone, now: now}
	if err := m.read(text, maxTimestampBytes); err != nil {
		return 0, inputError(err, "timestamp with time zone", text)
	}
	switch local := m.local(); {
	case m.isSpecial:
		return Join(m.date, 0)
	case m.zone.Rules != nil:
		return m.zone.FromLocal(local)
	case m.has(hasZone):
		return Check(local - m.offset)
	default:
		return FromLocal(local, zone)
	}
}

// ParseTime reads a time of day, ignoring any date or zone in the text.
func ParseTime(text string, zone *time.Location, now time.Time) (int64, error) {
	m := moment{session: zone, now: now, timeOnly: true}
	if err := m.read(text, maxDateBytes); err != nil {
		return 0, inputError(err, "time", text)
	}
	return m.total(), nil
}

// local joins the date and the time, and leaves the range to the caller: a zone may yet bring the result into it.
func (m *moment) local() int64 {
	const margin = 7 // days: as much as a zone's offset, and too few to overflow
	if m.date < firstDate-margin || m.date+m.total()/Day >= endTimestampDate+margin {
		return (endTimestampDate + margin) * Day
	}
	return m.date*Day + m.total()
}
