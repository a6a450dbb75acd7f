package datetime

import "strings"

// This file decides what a number in a date or time is, from its length and the parts that are known.

// decodeDate takes a date with separators. Only a zone, or a month's name, may have come before it.
func (m *moment) decodeDate(text string) (partSet, error) {
	var room [3]string
	known, numbers, namedMonth := m.parts, room[:0], false
	for s := scanner(text); s != ""; {
		s.take(^(digit | letter))
		piece := s.take(digit)
		if piece == "" {
			piece = s.take(letter)
		}
		s.accept(^class(0)) // the separator
		var k keyword
		if scanner(piece).at(letter) {
			k = lookUp(keywords, piece)
		}
		if scanner(piece).at(digit) || k.role == noise { // the latter fails in its turn
			numbers = append(numbers, piece)
			continue
		}
		if k.role != monthName || known&hasMonth != 0 {
			return 0, errSyntax
		}
		m.month, namedMonth, known = k.value, true, known|hasMonth
	}
	for _, number := range numbers {
		parts, err := m.decodeNumber(number, known, namedMonth)
		if err != nil {
			return 0, err
		}
		if parts&known != 0 {
			return 0, errSyntax
		}
		known |= parts
	}
	if known&^(hasDayOfYear|hasZone) != hasDate {
		return 0, errSyntax
	}
	return known &^ m.parts, nil
}

// decodeNumber takes the next part of the date, in the session's order, unless a number of over two digits has
// given the year first. After the date it takes a time.
func (m *moment) decodeNumber(text string, known partSet, namedMonth bool) (_ partSet, err error) {
	s := scanner(text)
	if !s.at(digit) {
		return 0, errSyntax
	}
	n, isLong := s.integer(), len(text) > 2
	if !fitsInt32(n) {
		return 0, errField
	}
	if s != "" {
		if m.micros, err = s.micros(); err != nil {
			return 0, err
		}
	}
	switch date := known & hasDate; {
	case date == hasDate:
		return m.decodeRun(text, known)
	case date == hasYear && len(text) == 3 && n >= 1 && n <= 366:
		m.dayOfYear = n
		return hasDayOfYear | hasMonth | hasDay, nil
	case date == 0 && isLong, date == hasMonth && namedMonth && isLong, date == hasMonth|hasDay:
		m.year, m.shortYear = n, !isLong
		return hasYear, nil
	case date == 0 && !IsDayFirst(m.session), date == hasYear, date == hasDay:
		m.month = n
		return hasMonth, nil
	case date == hasYear|hasDay:
		return 0, errSyntax
	}
	m.day = n
	return hasDay, nil
}

// decodeRun takes digits that have no separators: a date such as 19990108 or 990108 if that is still lacking, or else
// a time such as 0405 or 040506.789.
func (m *moment) decodeRun(text string, known partSet) (partSet, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	digits, n := scanner(whole), len(whole)
	if hasPoint {
		rest := scanner(fraction)
		m.micros, _ = scanner(text[n : n+1+len(rest.take(digit))]).micros() // a point and digits cannot fail
	}
	switch {
	case !hasPoint && known&hasDate != hasDate && n >= 6:
		m.year, m.month, m.day = leadingInteger(digits[:n-4]), leadingInteger(digits[n-4:n-2]), leadingInteger(digits[n-2:])
		m.year = min(m.year, 1<<31) // beyond the last date
		m.shortYear = m.shortYear || n == 6
		return hasDate, nil
	case known&hasTime != hasTime && (n == 4 || n == 6):
		m.hours, m.minutes, m.seconds = leadingInteger(digits[:2]), leadingInteger(digits[2:4]), leadingInteger(digits[4:])
		return hasTime, nil
	}
	return 0, errSyntax
}

// decodeLabelled takes the number after a label.
func (m *moment) decodeLabelled(text string) (_ partSet, err error) {
	s, label := scanner(text), m.label
	m.label, m.isSpecial = noLabel, false
	n := s.integer()
	switch {
	case !fitsInt32(n):
		return 0, errField
	case label == timeLabel:
		return m.decodeRun(text, m.parts|hasDate)
	case label == julianLabel && s == "":
		return hasDate, m.setJulianDay(n)
	case label == julianLabel:
		fraction, _ := s.fraction() // the token's shape allows nothing else
		m.setTime(int64(fraction * float64(Day)))
		return hasDate | hasTime, m.setJulianDay(n)
	case label == secondLabel:
		m.seconds = n
		if s != "" {
			m.micros, err = s.micros()
			return hasSecond | hasFraction, err
		}
		return hasSecond, nil
	case s != "":
	case label == yearLabel:
		m.year = n
		return hasYear, nil
	case label == minuteLabel, label == monthLabel && m.has(hasMonth|hasHour):
		m.minutes = n
		return hasMinute, nil
	case label == monthLabel:
		m.month = n
		return hasMonth, nil
	case label == dayLabel:
		m.day = n
		return hasDay, nil
	case label == hourLabel:
		m.hours = n
		return hasHour, nil
	}
	return 0, errSyntax
}

func (m *moment) setJulianDay(day int64) error {
	if !fitsInt32(day) {
		return errField
	}
	m.setDate(firstDate + day)
	m.exactYear = true
	return nil
}
