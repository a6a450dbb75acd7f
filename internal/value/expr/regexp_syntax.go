package expr

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
)

// This file translates PostgreSQL's syntax of regular expressions into Go's. What Go cannot say is refused.

const (
	// The start and the end of a word, \m and \M, are marked like this for checkWordEdges.
	wordStart, wordEnd = `(?P<start>\b)`, `(?P<end>\b)`
	whiteSpace         = `[:space:]` // unlike Go's \s, it has the vertical tab
)

var (
	embeddedOptions = regexp.MustCompile(`^\(\?([a-z]+)\)`)
	numericEscape   = regexp.MustCompile(`^(?:x[[:xdigit:]]+|u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|0[0-7]{0,2}|[1-3][0-7]{2})`)
	regexpBound     = regexp.MustCompile(`^\{\d+(?:,\d*)?\}`)
	leadingZeros    = regexp.MustCompile(`([{,])0+(\d)`) // with those, Go takes a bound for plain text
	namedClass      = regexp.MustCompile(`^\[:[a-z]+:\]`)
	wordEdges       = strings.NewReplacer(wordStart, `\m`, wordEnd, `\M`)
	inGoSyntax      = strings.NewReplacer(`\m`, `\b`, `\M`, `\b`).Replace // no backslash of a translation is escaped

	characterEscapes = map[byte]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1B, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
	classEscapes     = map[byte]string{'d': `\d`, 'D': `\D`, 'w': `\w`, 'W': `\W`, 's': whiteSpace, 'S': `[:^space:]`}
	placeEscapes     = map[byte]string{'A': `\A`, 'Z': `\z`, 'y': `\b`, 'Y': `\B`, 'm': wordStart, 'M': wordEnd}

	lookaroundOrComment = regexp.MustCompile(`^\(\?(?:<?[=!]|#)`)

	errRegexpEscape = invalidRegexp(`invalid escape \ sequence`)
)

func invalidRegexp(problem any) error {
	return pgerr.New(pgerr.InvalidRegularExpression, "invalid regular expression: %s", problem).AsInPostgres()
}

func unsupportedInRegexp(what string) error {
	return pgerr.Unsupported("%s in a regular expression", what)
}

// translateRegexp returns a pattern with its flags in Go's syntax. Those of version 3 take a bound with leading zeros for text, and know no ***=.
func translateRegexp(pattern, flags string, former bool) (string, error) {
	if literal, ok := strings.CutPrefix(pattern, "***="); ok && !former {
		pattern = regexp.QuoteMeta(literal)
	} else if strings.HasPrefix(pattern, "***:") {
		return "", unsupportedInRegexp("the prefix ***:")
	} else if m := embeddedOptions.FindStringSubmatch(pattern); m != nil {
		pattern, flags = pattern[len(m[0]):], flags+m[1]
	}
	var out strings.Builder
	byLine := false
	out.WriteString("(?s)")
	for _, flag := range flags {
		mode, ok := map[rune]string{'i': "(?i)", 'c': "(?-i)", 'n': "(?m-s)", 'm': "(?m-s)", 's': "(?s-m)"}[flag]
		switch {
		case !ok && strings.ContainsRune("bepqtwx", flag):
			return "", unsupportedInRegexp("the option " + string(flag))
		case !ok:
			return "", pgerr.New(pgerr.InvalidParameterValue, `invalid regular expression option: "%c"`, flag)
		case flag != 'i' && flag != 'c':
			byLine = flag != 's'
		}
		out.WriteString(mode)
	}
	for rest := pattern; rest != ""; {
		part, length, err := rest[:1], 1, error(nil)
		switch {
		case rest[0] == '\\':
			part, length, err = translateEscape(rest, false)
		case rest[0] == '[':
			part, length, err = translateBracket(rest, byLine)
		case rest[0] == '{' && !former && regexpBound.MatchString(rest):
			part = regexpBound.FindString(rest)
			part, length = leadingZeros.ReplaceAllString(part, "$1$2"), len(part)
		case strings.HasPrefix(rest, "(?") && !strings.HasPrefix(rest, "(?:"):
			err = invalidRegexp("quantifier operand invalid")
			if lookaroundOrComment.MatchString(rest) {
				err = unsupportedInRegexp("lookaround, a comment, or any (? but (?:")
			}
		}
		if err != nil {
			return "", err
		}
		out.WriteString(part)
		rest = rest[length:]
	}
	return out.String(), nil
}

// translateEscape translates the escape that s begins with, and returns its length.
func translateEscape(s string, inBracket bool) (_ string, length int, _ error) {
	character := func(r rune, length int) (string, int, error) { return fmt.Sprintf(`\x{%x}`, r), length, nil }
	r, size := utf8.DecodeRuneInString(s[1:])
	if size == 0 {
		return "", 0, errRegexpEscape
	}
	switch c, number := s[1], numericEscape.FindString(s[1:]); {
	case characterEscapes[c] != 0:
		return character(characterEscapes[c], 2)
	case classEscapes[c] != "" && inBracket:
		return classEscapes[c], 2, nil
	case classEscapes[c] != "":
		return "[" + classEscapes[c] + "]", 2, nil
	case placeEscapes[c] != "" && !inBracket:
		return placeEscapes[c], 2, nil
	case c == 'c' && len(s) > 2 && s[2] < utf8.RuneSelf:
		return character(rune(s[2]&0x1F), 3)
	case number != "":
		digits, base := number, 8
		if c > '9' {
			digits, base = number[1:], 16
		}
		if code, err := strconv.ParseUint(digits, base, 32); err == nil && code <= unicode.MaxRune {
			return character(rune(code), 1+len(number))
		}
	case '1' <= c && c <= '9':
		return "", 0, unsupportedInRegexp("a back reference")
	case !syntax.IsWordChar(r) || r == '_':
		return character(r, 1+size)
	}
	return "", 0, errRegexpEscape
}

// translateBracket translates the bracket expression that s begins with, and returns its length.
func translateBracket(s string, byLine bool) (_ string, length int, _ error) {
	var out strings.Builder
	rest, negated := strings.CutPrefix(s[1:], "^")
	out.WriteString(s[:len(s)-len(rest)])
	if negated && byLine {
		out.WriteString(`\n-\n`) // as a range, so that it cannot begin one
	}
	for first := true; rest != ""; first = false {
		part, length, err := rest[:1], 1, error(nil)
		switch c := rest[0]; {
		case c == ']' && !first:
			return out.String() + "]", len(s) - len(rest) + 1, nil
		case c == '\\':
			part, length, err = translateEscape(rest, true)
		case c == '[' && namedClass.MatchString(rest):
			part = namedClass.FindString(rest)
			length = len(part)
		case c == '[' && strings.IndexAny(rest[1:], ":=.") == 0:
			err = unsupportedInRegexp(rest[:2])
		case c == '[' || c == ']':
			part = `\` + part
		}
		if err != nil {
			return "", 0, err
		}
		out.WriteString(part)
		rest = rest[length:]
	}
	return "", 0, invalidRegexp("brackets [] not balanced")
}

var (
	quantifier  = regexp.MustCompile(`^(?:[*+?]|\{\d+(?:,\d*)?\})\??$`)
	regexpToken = regexp.MustCompile(`(?s)\\x\{\w+\}|\\.|\[(?:\[:\^?\w+:\]|\\.|[^\]])*\]|\(\?[a-z-]+\)|\(\?:|(?:[*+?]|\{\d+(?:,\d*)?\})\??|.`)
)
