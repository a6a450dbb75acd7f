package datetime

import (
	"cmp"
	"strings"
	"time"
)

// A partSet names the parts of a moment. No two tokens may give the same part.
type partSet uint16

const (
	hasYear partSet = 1 << iota
	hasMonth
	hasDay
	hasDayOfYear
	hasHour
	hasMinute
	hasSecond
	hasFraction
	hasZone
	hasSummerTime   // DST, or an abbreviation such as CEST
	hasChangingZone // an abbreviation such as MSK
	hasWeekday
	hasMeridian
	hasEra
	hasSpecial

	hasDate = hasYear | hasMonth | hasDay
	hasTime = hasHour | hasMinute | hasSecond | hasFraction
)

// A moment is what the tokens so far have said about a point in time. Each decode method takes a token's values, and
// returns the parts that the token has given. The methods for numbers are in moment_number.go.
type moment struct {
	session  *time.Location
	now      time.Time
	timeOnly bool // the type is time, so a number is a part of a date only if it must be

	parts partSet
	label label // of the next number

	year, month, day, dayOfYear int64
	clock
	offset   int64 // east of UTC, unless zone has rules
	zone     Zone
	meridian int64 // the hours that AM or PM adds

	shortYear  bool // it has at most two digits, and so lies between 1970 and 2069
	exactYear  bool // a Julian day has given it, so that BC does not apply
	beforeEra  bool
	namedMonth bool // a token of its own has named the month
	saidDST    bool
	isSpecial  bool // date is that of "epoch" or an infinity, and the other parts are ignored

	date int64 // once all tokens are read
}

func (m *moment) has(parts partSet) bool { return m.parts&parts == parts }

// read decodes a text from the left, and checks the result.
func (m *moment) read(text string, maxBytes int) error {
	var room [6]token
	tokens, err := split(room[:0], text, maxBytes)
	if err != nil {
		return err
	}
	for i := range tokens {
		parts, err := m.decode(tokens, i)
		if err != nil {
			return err
		}
		if parts&m.parts != 0 {
			return errSyntax
		}
		m.parts |= parts
	}
	if err := m.settleDate(); err != nil {
		return err
	}
	if m.has(hasMeridian) {
		if m.hours > 12 {
			return errField
		}
		m.hours = m.hours%12 + m.meridian
	}
	switch {
	case m.timeOnly && m.exceedsDay(), !fitsInt32(m.total() / Second): // PostgreSQL wraps the latter around
		return errField
	case m.isSpecial:
	case m.timeOnly && (!m.has(hasTime) || m.lacksDateForZone()), !m.timeOnly && !m.has(hasDate):
		return errSyntax
	case m.saidDST && (m.zone.Rules != nil || !m.has(hasZone)): // DST moves only a fixed offset
		return errSyntax
	}
	return nil
}

func (c clock) exceedsDay() bool {
	return c.hours > 24 || c.minutes > 59 || c.seconds > 60 || c.total() > Day
}

// lacksDateForZone reports whether a time has too little of a date to tell its zone's offset. No date at all means
// today, except in a named zone.
func (m *moment) lacksDateForZone() bool {
	switch {
	case m.has(hasDate):
		return false
	case m.zone.Rules != nil && m.zone.meanings == nil:
		return !isFixed(m.zone.Rules)
	}
	return m.parts&hasDate != 0 && (m.zone.Rules != nil || !m.has(hasZone))
}

// settleDate checks the parts of the date that are there, and computes the date if all are.
func (m *moment) settleDate() error {
	switch {
	case !m.has(hasYear) || m.exactYear:
	case m.shortYear && !m.beforeEra:
		if m.year < 100 {
			m.year = 1970 + (m.year+30)%100
		}
	case m.year == 0:
		return errField
	case m.beforeEra:
		m.year = 1 - m.year
	}
	if m.has(hasDayOfYear) {
		first, _ := MakeDate(int(m.year), 1, 1)
		m.setDate(first + m.dayOfYear - 1)
	}
	if m.has(hasMonth) && (m.month < 1 || m.month > 12) || m.has(hasDay) && (m.day < 1 || m.day > 31) {
		return errField
	}
	if !m.has(hasDate) {
		return nil
	}
	date, exists := MakeDate(int(m.year), int(m.month), int(m.day))
	if !exists {
		return errField
	}
	if !m.isSpecial {
		m.date = date
	}
	return nil
}

func (m *moment) setDate(date int64) {
	year, month, day := DateToTime(date).Date()
	m.year, m.month, m.day = int64(year), int64(month), int64(day)
}

func (m *moment) setTime(micros int64) {
	m.clock = clock{micros / Hour, micros / Minute % 60, micros / Second % 60, micros % Second}
}

// decode takes the token at a position.
func (m *moment) decode(tokens []token, i int) (partSet, error) {
	t := tokens[i]
	// A time may begin with a date, if a clock comes next or a zone's name comes last.
	leads, endsJoined := i == 0 && len(tokens) > 1, tokens[len(tokens)-1].shape == joinedShape
	switch t.shape {
	case clockShape:
		return hasTime, m.decodeClock(t.text)
	case signedShape:
		return hasZone, m.decodeOffset(t.sign, scanner(t.text))
	case wordShape:
		return m.decodeWord(t, tokens[i+1:])
	case joinedShape:
		if m.timeOnly && leads && (endsJoined || tokens[1].shape == clockShape) {
			return m.decodeDate(t.text)
		}
		return m.decodeJoined(t.text)
	}
	whole := strings.IndexByte(t.text, '.') // its digits before the point
	switch {
	case m.label != noLabel:
		return m.decodeLabelled(t.text)
	case whole >= 0 && (m.timeOnly && leads && endsJoined || !m.timeOnly && m.parts&hasDate == 0):
		return m.decodeDate(t.text)
	case m.timeOnly && (whole >= 0 || len(t.text) > 4):
		return m.decodeRun(t.text, m.parts|hasDate)
	case m.timeOnly:
		return m.decodeNumber(t.text, m.parts|hasDate, false)
	case whole > 2, len(t.text) >= 6 && (m.parts&hasDate == 0 || m.parts&hasTime == 0):
		return m.decodeRun(t.text, m.parts)
	}
	return m.decodeNumber(t.text, m.parts, m.namedMonth)
}

// takeTimeLabel reports whether a time of day may come next, and uses up the T before it.
func (m *moment) takeTimeLabel() bool {
	if m.timeOnly {
		return true
	}
	label := m.label
	m.label = noLabel
	return label == noLabel || label == timeLabel
}

func (m *moment) decodeClock(text string) (err error) {
	if !m.takeTimeLabel() {
		return errSyntax
	}
	m.clock, err = readClock(scanner(text))
	if err == nil && (!m.timeOnly && m.exceedsDay() || !fitsInt32(m.hours)) {
		return errField
	}
	return err
}

// decodeOffset takes what follows the sign in +1, +0130, +01:30 or +01:30:15.
func (m *moment) decodeOffset(sign byte, s scanner) error {
	length := len(s)
	hours, minutes, seconds := s.integer(), int64(0), int64(0)
	if s.accept(colon) {
		minutes = s.integer()
		if s.accept(colon) {
			seconds = s.integer()
		}
	} else if s == "" && length > 2 {
		hours, minutes = hours/100, hours%100
	}
	switch {
	case uint64(hours) > maxOffsetHours || uint64(minutes) > 59 || uint64(seconds) > 59:
		return errOffset
	case s != "":
		return errSyntax
	}
	m.offset = (clock{hours, minutes, seconds, 0}).total()
	if sign == '-' {
		m.offset = -m.offset
	}
	return nil
}

// decodeJoined takes a date, until the month and the day are known. After that it takes the name of a zone, or a time
// with an offset, as in 040506-08.
func (m *moment) decodeJoined(text string) (_ partSet, err error) {
	labelled := !m.timeOnly && m.label != noLabel
	switch s := scanner(text); {
	case labelled && m.label == julianLabel:
		if err := m.setJulianDay(s.integer()); err != nil {
			return 0, err
		}
		m.label = noLabel
		if !s.at(dash | plus) {
			return 0, errSyntax
		}
		return hasDate | hasTime | hasZone, m.decodeOffset(s[0], s[1:])
	case !labelled && !m.timeOnly && !m.has(hasMonth|hasDay):
		return m.decodeDate(text)
	case !labelled && s.at(letter):
		m.zone.Rules, err = findZone(strings.ToLower(text))
		return hasZone, err
	}
	run, offset, found := strings.Cut(text, "-")
	if !m.takeTimeLabel() || m.has(hasTime) || !found {
		return 0, errSyntax
	}
	if err := m.decodeOffset('-', scanner(offset)); err != nil {
		return 0, err
	}
	known := m.parts
	if m.timeOnly {
		known |= hasDate
	}
	parts, err := m.decodeRun(run, known)
	return parts | hasZone, err
}

// decodeWord takes a zone's abbreviation, a keyword, or a zone's name, in that order of preference.
func (m *moment) decodeWord(t token, rest []token) (_ partSet, err error) {
	word := t.text
	if t.sign != 0 {
		word = string(t.sign) + word
	}
	if a := lookUp(abbreviations, word); a != nil {
		return m.decodeAbbreviation(word, a)
	}
	k := lookUp(keywords, word)
	if m.timeOnly && (k.role == monthName || k.role == weekdayName || k.role == relativeDay || k.role == specialValue) {
		return 0, errSyntax
	}
	switch k.role {
	case noise:
		return 0, nil
	case weekdayName:
		return hasWeekday, nil
	case monthName:
		return m.decodeMonth(k.value), nil
	case meridian:
		m.meridian = k.value
		return hasMeridian, nil
	case era:
		m.beforeEra = k.value == 1
		return hasEra, nil
	case summerTime:
		m.offset, m.saidDST = m.offset+Hour, true
		return hasSummerTime, nil
	case labelWord:
		m.label = label(k.value)
		timeFollows := len(rest) > 0 && rest[0].shape != signedShape && rest[0].shape != wordShape
		if m.label == timeLabel && (!timeFollows || !m.timeOnly && !m.has(hasDate)) {
			return 0, errSyntax
		}
		return 0, nil
	case relativeDay, presentTime:
		return m.decodeRelative(k), nil
	case midnightUTC:
		m.clock, m.offset, m.isSpecial = clock{micros: m.micros}, 0, false
		return hasTime | hasZone, nil
	case specialValue:
		m.date, m.isSpecial = k.value, true
		return hasSpecial, nil
	}
	if m.zone.Rules, err = findZone(word); err != nil {
		return 0, errSyntax
	}
	return hasZone, nil
}

func (m *moment) decodeAbbreviation(word string, a *abbreviation) (_ partSet, err error) {
	if a.zone != "" {
		m.zone, err = ParseZone(word)
		return hasZone | hasChangingZone, err
	}
	m.offset = int64(a.seconds) * Second
	if a.isSummer {
		return hasZone | hasSummerTime, nil
	}
	return hasZone, nil
}

// decodeMonth takes a month's name. A number that was taken for the month is then the day, as in 8 Jan 1999.
func (m *moment) decodeMonth(month int64) partSet {
	parts := hasMonth
	if m.has(hasMonth) && !m.namedMonth && !m.has(hasDay) && m.month >= 1 && m.month <= 31 {
		m.day, parts = m.month, hasDay
	}
	m.month, m.namedMonth = month, true
	return parts
}

func (m *moment) decodeRelative(k keyword) partSet {
	now := FromTime(cmp.Or(m.now, time.Now()))
	offset := Offset(now, m.session)
	date, timeOfDay := Split(now + offset)
	m.setDate(date + k.value)
	m.isSpecial = false
	if k.role == relativeDay {
		return hasDate
	}
	m.setTime(timeOfDay)
	if m.timeOnly {
		return hasTime
	}
	m.offset = offset
	return hasDate | hasTime | hasZone
}
