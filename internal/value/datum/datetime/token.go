package datetime

import (
	"math"
	"strconv"
)

// This file splits the text of a date, time or interval into tokens, which appendix B of PostgreSQL's manual calls
// fields. A token's shape follows from its characters alone. Its meaning depends on the tokens around it.

type shape uint8

const (
	numberShape shape = iota // 1999, 19990108, 040506.789, .5
	clockShape               // 04:05:06.789
	joinedShape              // 1999-01-08, 8/Jan/1999, 040506-08, Europe/Oslo, UTC+3
	signedShape              // +01, -08:00, -1.5
	wordShape                // Jan, pm, MSK, -infinity
)

type token struct {
	text  string // without the sign
	shape shape
	sign  byte // '+', '-' or 0
}

// PostgreSQL takes so many tokens, and so many bytes in them, where each token counts one more than its length.
const (
	maxTokens         = 25
	maxDateBytes      = 129 // also of a time
	maxTimestampBytes = 153
	maxIntervalBytes  = 256
)

const spaces = " \t\n\r\v\f"

// A class is a set of characters.
type class uint16

const (
	digit class = 1 << iota
	letter
	space
	punctuation // all that has no class of its own
	colon
	dash
	dot
	slash
	plus
	underscore
	quote
)

var classes = func() (classes [256]class) {
	for c := '!'; c <= '~'; c++ {
		switch {
		case '0' <= c && c <= '9':
			classes[c] = digit
		case 'a' <= c|0x20 && c|0x20 <= 'z':
			classes[c] = letter
		default:
			classes[c] = punctuation
		}
	}
	for _, c := range spaces {
		classes[c] = space
	}
	for i, c := range `:-./+_"` {
		classes[c] = colon << i
	}
	return classes
}()

// split appends the tokens of a text. Punctuation between tokens counts as space.
func split(tokens []token, text string, maxBytes int) ([]token, error) {
	for s := scanner(text); ; {
		s.take(space)
		switch {
		case s == "":
			return tokens, nil
		case len(tokens) == maxTokens:
			return nil, errSyntax
		case s.accept(punctuation | colon | slash | underscore | quote):
			continue
		}
		var t token
		if s.at(plus | dash) {
			t.sign, s, maxBytes = s[0], s[1:], maxBytes-1
			s.take(space)
		}
		start := s
		switch {
		case t.sign != 0 && s.at(digit):
			t.shape = signedShape
			s.take(digit | colon | dot | dash)
		case t.sign != 0 && s.at(letter):
			t.shape = wordShape
			s.take(letter)
		case t.sign != 0:
			return nil, errSyntax
		case s.at(digit):
			t.shape = s.skipFromDigit()
		case s.at(letter):
			t.shape = s.skipFromLetter()
		case s.accept(dot):
			s.take(digit)
		default:
			return nil, errSyntax
		}
		t.text = string(start[:len(start)-len(s)])
		maxBytes -= len(t.text) + 1
		if maxBytes < 0 {
			return nil, errSyntax
		}
		tokens = append(tokens, t)
	}
}

// skipFromDigit passes a token that begins with a digit. A date keeps to the separator that it begins with.
func (s *scanner) skipFromDigit() shape {
	s.take(digit)
	if s.at(colon) {
		s.take(digit | colon | dot)
		return clockShape
	}
	if !s.at(dash | slash | dot) {
		return numberShape
	}
	separator := classes[(*s)[0]]
	s.accept(separator)
	switch {
	case s.take(digit) == "":
		s.take(digit | letter | separator)
	case s.at(separator):
		s.take(digit | separator)
	case separator == dot:
		return numberShape
	}
	return joinedShape
}

// skipFromLetter passes a token that begins with a letter. A number may follow a keyword at once, as in T04:05.
func (s *scanner) skipFromLetter() shape {
	word := s.take(letter)
	if !s.at(dash|slash|dot) && (!s.at(digit|plus) || lookUp(keywords, word).role != noRole) {
		return wordShape
	}
	s.take(digit | letter | plus | dash | slash | underscore | dot | colon)
	return joinedShape
}

// significantLetters is how much of a word PostgreSQL compares.
const significantLetters = 10

// lookUp finds a word of any case in a table whose keys are in lower case.
func lookUp[T any](table map[string]T, word string) T {
	var buffer [significantLetters]byte
	lower := buffer[:copy(buffer[:], word)]
	for i, c := range lower {
		if classes[c] == letter {
			lower[i] |= 0x20
		}
	}
	return table[string(lower)]
}

// A scanner is the text that remains to be read.
type scanner string

// at reports whether the next character is in a class.
func (s scanner) at(wanted class) bool { return s != "" && classes[s[0]]&wanted != 0 }

// accept drops the next character if it is in a class.
func (s *scanner) accept(wanted class) bool {
	if !s.at(wanted) {
		return false
	}
	*s = (*s)[1:]
	return true
}

// take drops and returns the characters of a class that come next.
func (s *scanner) take(wanted class) string {
	text, n := string(*s), 0
	for n < len(text) && classes[text[n]]&wanted != 0 {
		n++
	}
	*s = (*s)[n:]
	return text[:n]
}

// integer reads the integer that comes next, or gives 0 if none does. It saturates beyond the range of every field.
func (s *scanner) integer() (n int64) {
	const saturated = 1 << 40
	sign := int64(1)
	if s.at(dash) && (*s)[1:].at(digit) {
		sign, *s = -1, (*s)[1:]
	}
	digits := s.take(digit)
	for i := range len(digits) {
		n = min(10*n+int64(digits[i]-'0'), saturated)
	}
	return sign * n
}

// leadingInteger returns the integer with which a text begins.
func leadingInteger(s scanner) int64 { return s.integer() }

func fitsInt32(n int64) bool { return n == int64(int32(n)) }

// fraction reads what remains, which must be nothing, or a point and any digits.
func (s scanner) fraction() (float64, error) {
	if s == "" || s == "." {
		return 0, nil
	}
	if rest := s; !rest.accept(dot) || len(rest.take(digit)) != len(s)-1 {
		return 0, errSyntax
	}
	return strconv.ParseFloat(string(s), 64)
}

// micros is fraction for that of a second.
func (s scanner) micros() (int64, error) {
	f, err := s.fraction()
	return int64(math.RoundToEven(f * 1e6)), err
}

// A clock is the parts of a time of day, or of an interval's time.
type clock struct{ hours, minutes, seconds, micros int64 }

func (c clock) total() int64 { return c.hours*Hour + c.minutes*Minute + c.seconds*Second + c.micros }

// readClock reads 04:05, 04:05:06.7, or 05:06.7, which has no hours. The caller bounds the hours.
func readClock(s scanner) (c clock, err error) {
	c.hours = s.integer()
	if !s.accept(colon) {
		return c, errSyntax
	}
	c.minutes = s.integer()
	hasSeconds := s.accept(colon)
	if hasSeconds {
		c.seconds = s.integer()
	}
	if !fitsInt32(c.minutes) || !fitsInt32(c.seconds) {
		return c, errField
	}
	if !hasSeconds && s.at(dot) {
		c = clock{minutes: c.hours, seconds: c.minutes}
	}
	c.micros, err = s.micros()
	if err == nil && (uint64(c.minutes) > 59 || uint64(c.seconds) > 60) {
		err = errField
	}
	return c, err
}
