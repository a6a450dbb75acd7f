package textsearch

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// A style has the options of ts_headline.
type style struct {
	minWords, maxWords, shortWord, maxFragments int
	highlightAll                                bool
	startSel, stopSel, delimiter                string
}

// option matches one, whose value is in single quotes, in double ones, or bare.
var option = regexp.MustCompile(`^("(?:[^"]|"")*"|[^\s="][^\s=]*)\s*=\s*(?:E?('(?:[^']|'')*')|("(?:[^"]|"")*")|([^\s'"][^\s,]*))`)

var singlyQuoted = strings.NewReplacer("''", "'", `\\`, `\`)

func unquoted(text string) string {
	if text[0] != '"' {
		return text
	}
	return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
}

func parseStyle(text string) (style, error) {
	s := style{minWords: 15, maxWords: 35, shortWord: 3, startSel: "<b>", stopSel: "</b>", delimiter: " ... "}
	for rest := text; ; {
		rest = strings.TrimLeft(rest, ", \t\n\v\f\r")
		if rest == "" {
			return s, s.check()
		}
		match := option.FindStringSubmatch(rest)
		if match == nil || strings.HasPrefix(match[4], "E'") {
			return s, pgerr.New(pgerr.SyntaxError, `invalid parameter list format: "%s"`, text)
		}
		value := match[4]
		if n, err := strconv.ParseInt(value, 10, 32); err == nil {
			value = strconv.FormatInt(n, 10)
		} else if match[2] != "" {
			value = singlyQuoted.Replace(match[2][1 : len(match[2])-1])
		} else if match[3] != "" {
			value = unquoted(match[3])
		}
		if err := s.set(unquoted(match[1]), value); err != nil {
			return s, err
		}
		rest = rest[len(match[0]):]
	}
}

func (s *style) set(name, value string) error {
	key := strings.ToLower(name)
	if number := map[string]*int{"minwords": &s.minWords, "maxwords": &s.maxWords, "shortword": &s.shortWord, "maxfragments": &s.maxFragments}[key]; number != nil {
		n, err := strconv.ParseInt(strings.TrimSpace(value), 10, 32)
		if err != nil && n != 0 {
			return pgerr.New(pgerr.NumericValueOutOfRange, `value "%s" is out of range for type integer`, value)
		} else if err != nil {
			return pgerr.New(pgerr.InvalidTextRepresentation, `invalid input syntax for type integer: "%s"`, value)
		}
		*number = int(n)
	} else if text := map[string]*string{"startsel": &s.startSel, "stopsel": &s.stopSel, "fragmentdelimiter": &s.delimiter}[key]; text != nil {
		*text = value
	} else if key == "highlightall" {
		s.highlightAll = slices.Contains([]string{"1", "on", "true", "t", "y", "yes"}, strings.ToLower(value))
	} else {
		return pgerr.New(pgerr.InvalidParameterValue, `unrecognized headline parameter: "%s"`, name)
	}
	return nil
}

func (s style) check() error {
	switch {
	case s.highlightAll && s.maxFragments == 0: // no other number matters
	case s.highlightAll && (s.minWords <= 0 || s.minWords >= s.maxWords || s.shortWord < 0 || s.maxFragments < 0):
		return pgerr.Unsupported("HighlightAll with MaxFragments and numbers that are invalid without it")
	case s.minWords >= s.maxWords:
		return pgerr.New(pgerr.InvalidParameterValue, "MinWords should be less than MaxWords")
	case s.minWords <= 0:
		return pgerr.New(pgerr.InvalidParameterValue, "MinWords should be positive")
	case s.shortWord < 0:
		return pgerr.New(pgerr.InvalidParameterValue, "ShortWord should be >= 0")
	case s.maxFragments < 0:
		return pgerr.New(pgerr.InvalidParameterValue, "MaxFragments should be >= 0")
	}
	return nil
}
