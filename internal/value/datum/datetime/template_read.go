package datetime

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
)

// A reading is the text of to_date or to_timestamp, as far as its template has been followed. It is as lenient as
// PostgreSQL: any separator stands for any other or for none, and the text may end early or go on.
type reading struct {
	rest    string
	fields  map[string]int
	skipped int  // spaces since the last field, less the separators of the template
	dash    bool // the last separator was one, so it may have been a sign
}

// readWidths has the digits of each number that can be read.
var readWidths = map[string]int{"YYYY": 4, "YY": 2, "MM": 2, "DD": 2, "HH24": 2, "HH12": 2, "HH": 2, "MI": 2, "SS": 2, "MS": 3, "US": 6, "TZH": 2, "TZM": 2}

const asciiSpace = " \t\n\v\f\r"

func isSeparator(c byte) bool {
	return strings.IndexByte(asciiSpace, c) >= 0 || ' ' < c && c < 0x7F && (c|0x20)-'a' >= 26 && c-'0' >= 10
}

// ReadByTemplate returns the date and the time of day in a text, and its offset from UTC if it has one.
func ReadByTemplate(text, template string, step func()) (date, timeOfDay int64, offset *int64, err error) {
	r := reading{rest: text, fields: map[string]int{}}
	// The first pass only refuses what is not supported. That may change what the fields before it mean.
	if err := cmp.Or(new(reading).follow(template, step), r.follow(template, step)); err != nil {
		return 0, 0, nil, err
	}
	return r.moment(text)
}

func (r *reading) follow(template string, step func()) (err error) {
	for s := scanner(template); s != "" && err == nil; {
		step()
		free := s.acceptPattern(pattern{name: "FM"})
		i := slices.IndexFunc(patterns, s.acceptPattern)
		if i < 0 && len(s) == len(template) {
			r.skipSpace()
		}
		switch {
		case i >= 0:
			err = r.field(patterns[i], free || !mayBeginWithDigit(s))
		case free || s[0] == '\\' || s[0] >= 0x80:
			err = pgerr.Unsupported("this template in to_date or to_timestamp")
		case s[0] == '"':
			for _, c := range string(s.appendLiteral(nil)) {
				if isSeparator(byte(min(c, 0x80))) {
					err = pgerr.Unsupported("a quoted separator in to_date or to_timestamp")
				}
				r.passLetter()
			}
		case isSeparator(s.appendLiteral(nil)[0]):
			r.passSeparator()
		default:
			r.passLetter()
		}
	}
	return err
}

// mayBeginWithDigit reports whether the rest of a template does, so that the number before it has a fixed width.
func mayBeginWithDigit(s scanner) bool {
	s.acceptPattern(pattern{name: "FM"})
	if i := slices.IndexFunc(patterns, s.acceptPattern); i >= 0 {
		return patterns[i].layout == "" && patterns[i].name != "TZH"
	}
	literal := strings.TrimLeft(string(s), `"`)
	return literal != "" && literal[0]-'0' < 10
}

func (r *reading) skipSpace() {
	rest := strings.TrimLeft(r.rest, asciiSpace)
	r.dash = r.dash && rest == r.rest
	r.rest, r.skipped = rest, r.skipped+len(r.rest)-len(rest)
}

func (r *reading) passSeparator() {
	if r.rest != "" && isSeparator(r.rest[0]) {
		r.rest, r.dash = r.rest[1:], r.rest[0] == '-'
	} else {
		r.skipped--
	}
}

func (r *reading) passLetter() {
	if r.skipped > 0 {
		r.skipped--
	} else if r.rest != "" {
		_, size := utf8.DecodeRuneInString(r.rest)
		r.rest, r.dash = r.rest[size:], r.rest[0] == '-'
	}
}

func (r *reading) field(p pattern, anyWidth bool) (err error) {
	width, isNumber := readWidths[p.name]
	if !isNumber && (p.layout == "" || p.name == "TZ") {
		return pgerr.Unsupported("the pattern %s in to_date or to_timestamp", p.name)
	}
	if r.rest == "" {
		return nil
	}
	r.skipSpace()
	if isNumber {
		err = r.number(p.name, width, anyWidth)
	} else {
		err = r.word(p)
	}
	r.skipped, r.dash = 0, false
	r.skipSpace()
	return err
}

func (r *reading) set(field string, value int) error {
	if former := r.fields[field]; former != 0 && former != value {
		return pgerr.New(pgerr.InvalidDatetimeFormat, `conflicting values for "%s" field in formatting string`, field)
	}
	r.fields[field] = value
	return nil
}

var signedDigits = regexp.MustCompile(`^[+-]?[0-9]+`)

func (r *reading) number(name string, width int, anyWidth bool) error {
	switch {
	case name == "TZH" && r.rest != "" && (r.rest[0] == '+' || r.rest[0] == '-'):
		r.fields["sign"], r.rest = map[byte]int{'+': 1, '-': -1}[r.rest[0]], strings.TrimLeft(r.rest[1:], asciiSpace)
	case name == "TZH" && r.dash && r.skipped > 0:
		r.fields["sign"] = -1
	case name == "TZH" || name == "TZM" && r.fields["sign"] == 0:
		r.fields["sign"] = 1
	}
	digits := signedDigits.FindString(r.rest)
	if !anyWidth && len(digits) < width || digits == "" {
		return pgerr.New(pgerr.InvalidDatetimeFormat, `invalid value "%.*s" for "%s"`, width, r.rest, name)
	} else if !anyWidth {
		digits = digits[:width]
	}
	r.rest = r.rest[len(digits):]
	n, err := strconv.ParseInt(digits, 10, 32)
	if err != nil {
		return pgerr.New(pgerr.DatetimeFieldOverflow, `value for "%s" in source string is out of range`, name)
	}
	field := cmp.Or(map[string]string{"YY": "YYYY", "HH12": "HH24", "HH": "HH24"}[name], name)
	if err := r.set(field, int(n)); err != nil {
		return err
	}
	switch name {
	case "HH", "HH12":
		r.fields["half days"] = 1
	case "MS", "US": // a fraction
		for range width - len(digits) {
			r.fields[field] *= 10
		}
	case "YY": // the year nearest to 2020
		for _, era := range [][2]int64{{70, 2000}, {100, 1900}, {520, 2000}, {1000, 1000}} {
			if len(digits) < 4 && n < era[0] {
				r.fields[field] += int(era[1])
				break
			}
		}
	}
	return nil
}

func (r *reading) word(p pattern) error {
	field, choices, nth := "MM", 12, func(i int) time.Time { return time.Date(2000, time.Month(i), 1, 0, 0, 0, 0, time.UTC) }
	switch p.name {
	case "DAY", "DY":
		field, choices, nth = "D", 7, func(i int) time.Time { return time.Date(2000, 1, i, 0, 0, 0, 0, time.UTC) }
	case "AM", "PM":
		field, choices, nth = "PM", 2, func(i int) time.Time { return time.Date(2000, 1, 1, 12*(i-1), 0, 0, 0, time.UTC) }
		r.fields["half days"] = 1
	}
	for i := 1; i <= choices; i++ {
		if word := nth(i).Format(p.layout); len(r.rest) >= len(word) && strings.EqualFold(r.rest[:len(word)], word) {
			r.rest = r.rest[len(word):]
			if field == "PM" {
				return r.set(field, i-1)
			}
			return r.set(field, i)
		}
	}
	return pgerr.New(pgerr.InvalidDatetimeFormat, `invalid value "%.9s" for "%s"`, r.rest, p.name)
}

// moment takes a year, month or day of 0 for one that is not given.
func (r *reading) moment(text string) (date, timeOfDay int64, offset *int64, err error) {
	f := r.fields
	year, month, day, hour, micros := f["YYYY"], cmp.Or(f["MM"], 1), cmp.Or(f["DD"], 1), f["HH24"], f["MS"]*1000+f["US"]
	if f["half days"] != 0 {
		if hour < 1 || hour > 12 {
			return 0, 0, nil, pgerr.New(pgerr.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour)
		}
		hour = hour%12 + 12*f["PM"]
	}
	if year < 0 {
		year++
	}
	date, exists := MakeDate(year, month, day)
	isWhole := f["YYYY"] != 0 && f["MM"] != 0 && f["DD"] != 0
	within := func(n, end int) bool { return 0 <= n && n < end }
	if !within(month-1, 12) || !within(day-1, 31) || isWhole && !exists || !within(hour, 24) || !within(f["MI"], 60) || !within(f["SS"], 60) || !within(micros, 1e6) {
		return 0, 0, nil, inputError(errField, "", text)
	}
	if !exists { // the day runs over into the next month
		date, _ = MakeDate(year, month, 1)
		date += int64(day - 1)
	}
	if f["sign"] != 0 {
		if !within(f["TZH"], 16) || !within(f["TZM"], 60) {
			return 0, 0, nil, inputError(errOffset, "", text)
		}
		offset = new(int64(f["sign"]*(f["TZH"]*60+f["TZM"])) * 60e6)
	}
	date, err = CheckDate(date)
	return date, int64((hour*60+f["MI"])*60+f["SS"])*1e6 + int64(micros), offset, err
}
