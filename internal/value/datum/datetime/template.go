package datetime

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
)

// A pattern is one of to_char's. It gives a number, padded with zeros to the
// width, or a word in one of Go's layouts, padded with spaces.
type pattern struct {
	name   string
	width  int
	number func(time.Time) int
	layout string
}

// patterns lists each name before any that is a prefix of it. Those with neither
// a number nor a layout are refused.
var patterns = []pattern{
	{name: "YYYY", width: 4, number: yearOfEra},
	{name: "YYY", width: 3, number: func(t time.Time) int { return yearOfEra(t) % 1000 }},
	{name: "YY", width: 2, number: func(t time.Time) int { return yearOfEra(t) % 100 }},
	{name: "Y,YYY"},
	{name: "Y", number: func(t time.Time) int { return yearOfEra(t) % 10 }},
	{name: "IYYY", width: 4, number: func(t time.Time) int { year, _ := t.ISOWeek(); return year }},
	{name: "IW", width: 2, number: func(t time.Time) int { _, week := t.ISOWeek(); return week }},
	{name: "IDDD"},
	{name: "ID", number: func(t time.Time) int { return daysSinceMonday(t) + 1 }},
	{name: "Q", number: func(t time.Time) int { return int(t.Month()+2) / 3 }},
	{name: "MONTH", width: 9, layout: "January"},
	{name: "MON", layout: "Jan"},
	{name: "MM", width: 2, number: func(t time.Time) int { return int(t.Month()) }},
	{name: "WW", width: 2, number: func(t time.Time) int { return (t.YearDay() + 6) / 7 }},
	{name: "DAY", width: 9, layout: "Monday"},
	{name: "DY", layout: "Mon"},
	{name: "DDD", width: 3, number: time.Time.YearDay},
	{name: "DD", width: 2, number: time.Time.Day},
	{name: "D", number: func(t time.Time) int { return int(t.Weekday()) + 1 }},
	{name: "HH24", width: 2, number: time.Time.Hour},
	{name: "HH12", width: 2, number: hourOfHalfDay},
	{name: "HH", width: 2, number: hourOfHalfDay},
	{name: "MI", width: 2, number: time.Time.Minute},
	{name: "SSSS"},
	{name: "SS", width: 2, number: time.Time.Second},
	{name: "MS", width: 3, number: func(t time.Time) int { return t.Nanosecond() / 1e6 }},
	{name: "US", width: 6, number: func(t time.Time) int { return t.Nanosecond() / 1e3 }},
	{name: "AM", layout: "PM"},
	{name: "PM", layout: "PM"},
	{name: "TZH"}, {name: "TZM"},
	{name: "TZ", layout: "MST"},
	{name: "OF"}, {name: "FF"}, {name: "FX"}, {name: "TH"}, {name: "TM"}, {name: "RM"}, {name: "CC"}, {name: "AD"}, {name: "BC"},
	{name: "A.M."}, {name: "P.M."}, {name: "A.D."}, {name: "B.C."}, {name: "I"}, {name: "J"}, {name: "W"},
}

func yearOfEra(t time.Time) int     { return max(t.Year(), 1-t.Year()) }
func hourOfHalfDay(t time.Time) int { return (t.Hour()+11)%12 + 1 }

// NoZone is the location in which Format takes a timestamp without time zone.
var NoZone = time.FixedZone("", 0)

// Format writes t by a template of to_char. It calls step before each pattern.
func Format(t time.Time, template string, step func()) (string, error) {
	var out []byte
	for s := scanner(template); s != ""; {
		step()
		padded := !s.acceptPattern(pattern{name: "FM"})
		start := string(s)
		i := slices.IndexFunc(patterns, s.acceptPattern)
		if i < 0 {
			out = s.appendLiteral(out)
			continue
		}
		p, spelling := patterns[i], start[:len(start)-len(s)]
		if !padded && p.name != "MS" && p.name != "US" {
			p.width = 0
		}
		switch {
		case p.name == "TZ" && t.Location() == NoZone:
		case p.number != nil:
			out = appendPadded(out, int64(p.number(t)), p.width)
		case p.layout != "":
			out = fmt.Appendf(out, "%-*s", p.width, inCaseOf(spelling, t.Format(p.layout)))
		default:
			return "", pgerr.Unsupported("the pattern %s in to_char", p.name)
		}
	}
	return string(out), nil
}

// acceptPattern takes a name in upper or in lower case, and that of a month or a day also with a capital.
func (s *scanner) acceptPattern(p pattern) bool {
	if len(*s) < len(p.name) {
		return false
	}
	spelling, lower := string(*s)[:len(p.name)], strings.ToLower(p.name)
	if capitalized := len(p.layout) > 1 && p.layout != strings.ToUpper(p.layout); spelling != p.name && spelling != lower && (!capitalized || spelling != p.name[:1]+lower[1:]) {
		return false
	}
	*s = (*s)[len(p.name):]
	return true
}

// appendLiteral moves one byte of a template to out, or a text in quotes. A backslash escapes a quote,
// and between quotes anything.
func (s *scanner) appendLiteral(out []byte) []byte {
	quoted := s.accept(quote)
	for *s != "" && !(quoted && s.accept(quote)) {
		if len(*s) > 1 && (*s)[0] == '\\' && (quoted || (*s)[1] == '"') {
			*s = (*s)[1:]
		}
		out, *s = append(out, (*s)[0]), (*s)[1:]
		if !quoted {
			break
		}
	}
	return out
}

// inCaseOf returns a capitalized word in the case that its pattern was spelt in.
func inCaseOf(spelling, word string) string {
	switch spelling {
	case strings.ToUpper(spelling):
		return strings.ToUpper(word)
	case strings.ToLower(spelling):
		return strings.ToLower(word)
	}
	return word
}
