package datetime

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
)

// The ways in which text can fail to be a date, time or interval. They become
// a client's error in inputError, which knows the type and the text.
var (
	errSyntax = errors.New("syntax")
	errField  = errors.New("field out of range")
	errOffset = errors.New("zone offset out of range")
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
func ParseDate(text string, zone *time.Location) (int64, error) {
	m, err := readDated(text, zone)
	if err != nil || !FiniteDate(m.date) {
		return m.date, inputError(err, "date", text)
	}
	return CheckDate(m.date)
}

// ParseTimestamp reads a timestamp, ignoring any zone in the text.
func ParseTimestamp(text string, zone *time.Location) (int64, error) {
	m, err := readDated(text, zone)
	if err != nil {
		return 0, inputError(err, "timestamp", text)
	}
	return Join(m.date, m.timeOfDay)
}

// ParseInstant reads a timestamp with time zone. The given zone applies unless
// the text has its own.
func ParseInstant(text string, zone *time.Location) (int64, error) {
	m, err := readDated(text, zone)
	if err != nil {
		return 0, inputError(err, "timestamp with time zone", text)
	}
	local, err := Join(m.date, m.timeOfDay)
	switch {
	case err != nil || !Finite(local):
		return local, err
	case m.hasOffset:
		return Check(local - m.offset)
	}
	return FromLocal(local, m.zone)
}

// ParseTime reads a time of day, ignoring any date or zone in the text.
func ParseTime(text string, zone *time.Location) (int64, error) {
	m, err := read(text, zone)
	if err == nil && !m.hasTime {
		err = errSyntax
	}
	return m.timeOfDay, inputError(err, "time", text)
}

// A moment is what a text says about a point in time.
type moment struct {
	date, timeOfDay, offset     int64
	hasDate, hasTime, hasOffset bool
	zone                        *time.Location

	// The date's fields, until all have been read and their order is clear.
	numbers   [3]string
	count     int
	monthName int
	beforeEra bool
	meridian  string // "am", "pm" or ""
	joinsLate bool   // a date with separators has come after a time or BC, where PostgreSQL reads no day of the year
}

func readDated(text string, zone *time.Location) (moment, error) {
	m, err := read(text, zone)
	if err == nil && !m.hasDate {
		err = errSyntax
	}
	return m, err
}

// read accepts ISO 8601, and the common forms with slashes or a month's name,
// with the month before the day as in PostgreSQL's default DateStyle.
func read(text string, zone *time.Location) (moment, error) {
	m, s := moment{zone: zone}, scanner(text)
	for s.skip(spaces + ","); s != ""; s.skip(spaces + ",") {
		var err error
		switch c := s[0]; {
		case s.acceptWord("-infinity"):
			err = m.setDate(DateNegativeInfinity)
		case isDigit(c):
			err = m.readNumber(&s)
		case c == '+' || c == '-':
			err = m.readOffset(&s)
		case isLetter(c):
			err = m.readWord(&s)
		default:
			err = errSyntax
		}
		if err != nil {
			return m, err
		}
	}
	if m.meridian != "" {
		if m.timeOfDay >= 13*Hour {
			return m, errField
		}
		m.timeOfDay %= 12 * Hour
		if m.meridian == "pm" {
			m.timeOfDay += 12 * Hour
		}
	}
	if m.count == 0 && m.monthName == 0 {
		return m, nil
	}
	return m, m.resolveDate()
}

func (m *moment) setDate(date int64) error {
	if m.hasDate {
		return errSyntax
	}
	m.date, m.hasDate = date, true
	return nil
}

func (m *moment) fields() int { return m.count + min(m.monthName, 1) }

// endField drops the separator between two fields of the date. After the last,
// a dash starts a zone's offset.
func (m *moment) endField(s *scanner) {
	if m.fields() < len(m.numbers) {
		s.accept("-/.")
	}
}

func (m *moment) readNumber(s *scanner) error {
	digits := s.take(isDigit)
	switch {
	case s.accept(":"):
		minutes, seconds := s.take(isDigit), "0"
		if s.accept(":") {
			seconds = s.take(isDigit)
		} else if strings.HasPrefix(string(*s), ".") {
			digits, minutes, seconds = "0", digits, minutes
		}
		return m.setTime(digits, minutes, seconds, s.fraction())
	case m.fields() == len(m.numbers) && (len(digits) == 4 || len(digits) == 6):
		return m.setTime(digits[:2], digits[2:4], "0"+digits[4:], s.fraction())
	case m.fields() == len(m.numbers):
		return errSyntax
	case m.fields() == 0 && len(digits) >= 6 && strings.IndexAny(string(*s), "-/.") != 0:
		// The year goes last if it is short, as it does in any other form.
		year, month, day := digits[:len(digits)-4], digits[len(digits)-4:len(digits)-2], digits[len(digits)-2:]
		m.numbers, m.count = [3]string{month, day, year}, 3
		if len(year) > 2 {
			m.numbers = [3]string{year, month, day}
		}
		return nil
	}
	if m.count == 0 && strings.IndexAny(string(*s), "-/.") == 0 {
		m.joinsLate = m.hasTime || m.beforeEra
	}
	m.numbers[m.count] = digits
	m.count++
	m.endField(s)
	return nil
}

func (m *moment) setTime(hours, minutes, seconds string, fraction float64) error {
	if m.hasTime || minutes == "" || seconds == "" {
		return errSyntax
	}
	h, mi, s := number(hours), number(minutes), number(seconds)
	m.timeOfDay, m.hasTime = h*Hour+mi*Minute+s*Second+int64(math.RoundToEven(fraction*1e6)), true
	if h > 24 || mi > 59 || s > 60 || m.timeOfDay > Day {
		return errField
	}
	return nil
}

func (m *moment) readOffset(s *scanner) error {
	west := (*s)[0] == '-'
	s.accept("+-")
	digits := s.take(isDigit)
	if digits == "" || m.hasOffset {
		return errSyntax
	}
	hours, minutes, seconds := number(digits), int64(0), int64(0)
	if s.accept(":") {
		minutes = number(s.take(isDigit))
		if s.accept(":") {
			seconds = number(s.take(isDigit))
		}
	} else if len(digits) > 2 {
		hours, minutes = hours/100, hours%100
	}
	if hours > maxOffsetHours || minutes > 59 || seconds > 59 {
		return errOffset
	}
	m.offset, m.hasOffset = hours*Hour+minutes*Minute+seconds*Second, true
	if west {
		m.offset = -m.offset
	}
	return nil
}

var daysFromToday = map[string]int64{"yesterday": -1, "today": 0, "now": 0, "tomorrow": 1}

var relativeWord = regexp.MustCompile(`(?i)\b(yesterday|today|now|tomorrow)\b(\(\))?`)

// IsRelative reports whether text has a word such as "now" or "today".
func IsRelative(text string) bool {
	return strings.ContainsAny(text, "oOyY") && relativeWord.MatchString(text)
}

// Resolve spells such words out as they are meant at now, which SQL takes to be the start of the
// transaction. Without it they are read by the clock.
func Resolve(text string, now time.Time, zone *time.Location) string {
	local := now.In(cmp.Or(zone, time.UTC))
	return relativeWord.ReplaceAllStringFunc(text, func(word string) string {
		word = strings.TrimSuffix(word, "()")
		if strings.EqualFold(word, "now") {
			return local.Format("2006-01-02 15:04:05.000000-07:00:00")
		}
		day := local.Day() + int(daysFromToday[strings.ToLower(word)])
		return time.Date(local.Year(), local.Month(), day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	})
}

func (m *moment) readWord(s *scanner) error {
	start := *s
	word := strings.ToLower(s.take(isLetter))
	if days, ok := daysFromToday[word]; ok {
		*s = scanner(strings.TrimPrefix(string(*s), "()"))
		now := FromTime(time.Now())
		date, timeOfDay := Split(now + Offset(now, m.zone))
		if word == "now" {
			m.timeOfDay, m.hasTime, m.offset, m.hasOffset = timeOfDay, true, Offset(now, m.zone), true
		}
		return m.setDate(date + days)
	}
	switch word {
	case "t", "ad", "at", "on", "tues", "weds", "thur", "thurs":
		return nil
	case "sept":
		word = "sep"
	case "j", "jd", "julian":
		s.skip(spaces)
		if digits := s.take(isDigit); digits != "" && !m.hasDate && m.fields() == 0 {
			return m.setFiniteDate(firstDate + number(digits))
		}
	case "bc":
		m.beforeEra = true
		return nil
	case "infinity":
		return m.setDate(DateInfinity)
	case "allballs":
		m.hasOffset = true
		return m.setTime("0", "0", "0", 0)
	case "epoch":
		m.hasOffset = true
		return m.setDate(UnixEpoch / Day)
	case "am", "pm":
		if m.meridian != "" {
			return errSyntax
		}
		m.meridian = word
		return nil
	}
	for i := range 12 {
		if names(word, time.Month(i+1).String()) && m.monthName == 0 && m.fields() < len(m.numbers) {
			m.monthName = i + 1
			m.endField(s)
			return nil
		}
		if names(word, time.Weekday(i%7).String()) {
			return nil
		}
	}
	*s = start
	return m.setZone(s.take(func(c byte) bool { return c != ' ' }))
}

// names reports whether word is the given name, or its first three letters.
func names(word, name string) bool {
	return strings.EqualFold(word, name) || strings.EqualFold(word, name[:3])
}

func (m *moment) setZone(name string) (err error) {
	if m.hasOffset {
		return errSyntax
	}
	m.zone, err = ParseZone(name)
	if err != nil && !strings.Contains(name, "/") {
		return errSyntax
	}
	return err
}

// resolveDate decides which number is which: a long first one is the year.
func (m *moment) resolveDate() error {
	n, laterDays := m.numbers, int64(0)
	if day := number(n[1]); m.count == 2 && m.monthName == 0 && !m.joinsLate && len(n[0]) > 2 && len(n[1]) == 3 && day >= 1 && day <= 366 { // of the year
		n[1], n[2], laterDays = "1", "1", day-1
	} else if m.fields() != len(n) {
		if first := number(n[0]); m.monthName == 0 && len(n[0]) <= 2 && (first < 1 || first > 12) {
			return errField // it is no month
		}
		return errSyntax
	}
	yearText, month, day := n[2], number(n[0]), number(n[1])
	switch yearFirst := len(n[0]) > 2; {
	case m.monthName != 0 && yearFirst:
		yearText, month = n[0], int64(m.monthName)
	case m.monthName != 0:
		yearText, month, day = n[1], int64(m.monthName), number(n[0])
	case yearFirst:
		yearText, month, day = n[0], number(n[1]), number(n[2])
	}
	year := number(yearText)
	switch {
	case len(yearText) <= 2 && !m.beforeEra:
		year = 1970 + (year+30)%100
	case year == 0:
		return errField
	case m.beforeEra:
		year = 1 - year
	}
	date, exists := MakeDate(int(year), int(month), int(day))
	if !exists {
		return errField
	}
	return m.setFiniteDate(date + laterDays)
}

func (m *moment) setFiniteDate(date int64) error {
	if date >= endDate || date < firstDate {
		return errField
	}
	return m.setDate(date)
}

const spaces = " \t\n\r\v\f"

// A scanner is the text that remains to be read.
type scanner string

func (s *scanner) skip(set string) { *s = scanner(strings.TrimLeft(string(*s), set)) }

// accept drops the next byte if it is in the set.
func (s *scanner) accept(set string) bool {
	if *s == "" || strings.IndexByte(set, (*s)[0]) < 0 {
		return false
	}
	*s = (*s)[1:]
	return true
}

func (s *scanner) acceptWord(word string) bool {
	if len(*s) < len(word) || !strings.EqualFold(string(*s)[:len(word)], word) {
		return false
	}
	*s = (*s)[len(word):]
	return true
}

func (s *scanner) take(wanted func(byte) bool) string {
	text, n := string(*s), 0
	for n < len(text) && wanted(text[n]) {
		n++
	}
	*s = (*s)[n:]
	return text[:n]
}

// fraction reads a point and the digits after it, if there is a point.
func (s *scanner) fraction() float64 {
	start := string(*s)
	if !s.accept(".") {
		return 0
	}
	f, _ := strconv.ParseFloat(start[:1+len(s.take(isDigit))], 64) // a bare point is zero
	return f
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

// number converts digits. Too many give a value beyond every field's range.
func number(digits string) (n int64) {
	for i := range len(digits) {
		n = min(10*n+int64(digits[i]-'0'), math.MaxInt32)
	}
	return n
}
