package datetime

import (
	"strings"
	"time"
)

// A role is what a word does in the text of a date or time.
type role uint8

const (
	noRole       role = iota
	noise             // at, on
	monthName         // the value is its number
	weekdayName       // not checked against the date
	meridian          // the value is the hours that it adds
	era               // the value is 1 for BC
	summerTime        // DST, after a zone
	labelWord         // the value is the label of the next number
	relativeDay       // the value is the days from today
	presentTime       // now
	midnightUTC       // allballs
	specialValue      // the value is a date
)

// A label says what the number after it is, as in y1999m01d08, J2451187 and T040506.
type label uint8

const (
	noLabel label = iota
	yearLabel
	monthLabel // or the minute's, after a month and an hour
	dayLabel
	hourLabel
	minuteLabel
	secondLabel
	julianLabel
	timeLabel
	uselessLabel // of a field that only extract knows
)

type keyword struct {
	role  role
	value int64
}

var keywords = func() map[string]keyword {
	keywords := map[string]keyword{}
	add := func(words string, r role, value int64) {
		for word := range strings.FieldsSeq(strings.ToLower(words)) {
			keywords[word] = keyword{r, value}
		}
	}
	for month := time.January; month <= time.December; month++ {
		add(month.String()+" "+month.String()[:3], monthName, int64(month))
	}
	for day := time.Sunday; day <= time.Saturday; day++ {
		add(day.String()+" "+day.String()[:3], weekdayName, 0)
	}
	for l, words := range []string{
		yearLabel: "y", monthLabel: "m", dayLabel: "d", hourLabel: "h", minuteLabel: "mm", secondLabel: "s",
		julianLabel: "j jd julian", timeLabel: "t", uselessLabel: "dow doy isodow isoyear",
	} {
		add(words, labelWord, int64(l))
	}
	add("sept", monthName, int64(time.September))
	add("tues weds thur thurs", weekdayName, 0)
	add("at on", noise, 0)
	add("am", meridian, 0)
	add("pm", meridian, 12)
	add("ad", era, 0)
	add("bc", era, 1)
	add("dst", summerTime, 0)
	add("yesterday", relativeDay, -1)
	add("today", relativeDay, 0)
	add("tomorrow", relativeDay, 1)
	add("now", presentTime, 0)
	add("allballs", midnightUTC, 0)
	add("epoch", specialValue, UnixEpoch/Day)
	add("infinity", specialValue, DateInfinity)
	add("-infinity", specialValue, DateNegativeInfinity)
	return keywords
}()

// IsRelative reports whether text has a word such as "now" or "today".
func IsRelative(text string) bool {
	for s := scanner(text); s != ""; {
		if word := s.take(letter); word == "" {
			s = s[1:]
		} else if len(word) >= len("now") {
			if r := lookUp(keywords, word).role; r == relativeDay || r == presentTime {
				return true
			}
		}
	}
	return false
}
