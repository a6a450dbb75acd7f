package expr

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/unichar"
)

// A char(n) is matched with its padding, so it has overloads of its own.
var patternFunctions = slices.Concat(matchOperators(datum.Text), matchOperators(datum.Char), []builtin{
	{"like_escape(text, text) text copies=4", metered2(likeEscape)},
	{"similar_to_escape(text, ?text) text copies=10", similarToRegexp},
	{"regexp_like(text, text, ?text) bool regexp", func(env *Env, a Args) (datum.Datum, error) {
		return result(matchRegexp(env, a.At(0).Text(), a.At(1).Text(), a.or(2, datum.Null).Text()))
	}},
	{"regexp_match(text, text, ?text) text[] copies=0 regexp", regexpMatch},
	{"substring(text, text) text copies=0 regexp", func(env *Env, a Args) (datum.Datum, error) {
		groups, err := regexpMatch(env, a)
		return elementAt(groups, 1), err
	}},
	{"regexp_replace(text, text, text, ?text) text copies=0 regexp", regexpReplace},
})

type matcher = func(env *Env, s, pattern string) (bool, error)

func matchOperators(subject datum.Kind) (table []builtin) {
	add := func(symbol string, match matcher) {
		regular := " regexp"
		if strings.Contains(symbol, "~~") {
			regular = ""
		}
		table = append(table, builtin{symbol + "(%s, text) bool" + regular, metered2(match)})
		for _, quantifier := range []Op{Any, All} {
			table = append(table, builtin{QuantifiedName(symbol, quantifier) + "(%s, text[]) bool nulls" + regular, quantify(quantifier, metered2(match))})
		}
	}
	for symbol, match := range map[string]matcher{
		"~~": like,
		"~~*": func(env *Env, s, pattern string) (bool, error) {
			env.reserve(len(s) + len(pattern))
			return like(env, unichar.Lower(s), unichar.Lower(pattern))
		},
		"~":  func(env *Env, s, pattern string) (bool, error) { return matchRegexp(env, s, pattern, "") },
		"~*": func(env *Env, s, pattern string) (bool, error) { return matchRegexp(env, s, pattern, "i") },
	} {
		add(symbol, match)
		add("!"+symbol, func(env *Env, s, pattern string) (bool, error) {
			matched, err := match(env, s, pattern)
			return !matched, err
		})
	}
	return forKinds(table, subject)
}

// like matches from the left. On a mismatch it lets the latest % take one more
// character. Earlier ones need never be revisited, so time is at worst quadratic.
func like(env *Env, s, pattern string) (bool, error) {
	var retryText, retryPattern string
	for canRetry := false; s != ""; {
		env.step(4)
		literal := strings.TrimPrefix(pattern, `\`)
		switch {
		case pattern == `\`:
			return false, pgerr.New(pgerr.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
		case pattern == "%":
			return true, nil
		case strings.HasPrefix(pattern, "%"):
			pattern = pattern[1:]
			canRetry, retryText, retryPattern = true, s, pattern
		case strings.HasPrefix(pattern, "_"):
			s, pattern = s[skipCharacters(s, 1):], pattern[1:]
		case literal != "" && literal[0] == s[0]:
			s, pattern = s[1:], literal[1:]
		case canRetry:
			retryText = retryText[skipCharacters(retryText, 1):]
			if retryPattern != "" && !strings.Contains(`%_\`, retryPattern[:1]) { // in UTF-8, only a character's start can equal that byte
				skipped := strings.IndexByte(retryText, retryPattern[0])
				if skipped < 0 {
					skipped = len(retryText)
				}
				env.step(skipped)
				retryText = retryText[skipped:]
			}
			s, pattern = retryText, retryPattern
		default:
			return false, nil
		}
	}
	return strings.Trim(pattern, "%") == "", nil
}

// LikePrefix recognizes a LIKE whose constant pattern starts with plain text.
// Whatever matches starts with that prefix, which bounds a scan of an index.
func (e *Expr) LikePrefix() (subject *Expr, prefix string, ok bool) {
	if e.Op != Call || e.Func.signature != "~~(text,text)" || e.Args[1].Op != Const {
		return nil, "", false
	}
	var plain []byte
	for pattern := e.Args[1].Value.Text(); pattern != "" && pattern != `\` && pattern[0] != '%' && pattern[0] != '_'; {
		pattern = strings.TrimPrefix(pattern, `\`)
		plain, pattern = append(plain, pattern[0]), pattern[1:]
	}
	return e.Args[0], string(plain), len(plain) > 0
}

// rewritePattern rebuilds a pattern, telling each character whether the escape
// character came before it.
func rewritePattern(env *Env, pattern, escape string, rewrite func(character string, escaped bool) string) (string, error) {
	if utf8.RuneCountInString(escape) > 1 {
		return "", pgerr.New(pgerr.InvalidEscapeSequence, "invalid escape string")
	}
	var out strings.Builder
	escaped := false
	for character := range strings.SplitSeq(pattern, "") {
		env.step(nodeWork)
		if character == escape && !escaped {
			escaped = true
			continue
		}
		out.WriteString(rewrite(character, escaped))
		escaped = false
	}
	if escaped {
		out.WriteString(rewrite("", true))
	}
	return out.String(), nil
}

// likeEscape converts a pattern with an ESCAPE clause to one with backslashes.
func likeEscape(env *Env, pattern, escape string) (string, error) {
	return rewritePattern(env, pattern, escape, func(character string, escaped bool) string {
		if escaped || character == `\` {
			return `\` + character
		}
		return character
	})
}

// similarToRegexp gives PostgreSQL's own translation. The part between two escaped quotes is the only group.
func similarToRegexp(env *Env, a Args) (datum.Datum, error) {
	var (
		brackets int // that are open
		inside   int // characters of the outermost so far, apart from a leading ^
		negated  bool
		quotes   int
	)
	body, err := rewritePattern(env, a.At(0).Text(), a.or(1, datum.NewText(`\`)).Text(), func(character string, escaped bool) string {
		switch {
		case escaped && character == `"` && brackets == 0:
			quotes++
			return []string{"){1,1}(?:", "){1,1}?("}[quotes%2]
		case escaped && character != "", character == `\`:
			inside++
			return `\` + character
		case brackets > 0 && character == "^" && inside == 0 && !negated:
			negated = true
		case brackets > 0:
			if character == "[" {
				brackets++
			} else if character == "]" && inside > 0 {
				brackets--
			}
			inside++
		case character == "[":
			brackets, inside, negated = 1, 0, false
		case character == "(":
			return "(?:"
		case character == "%":
			return ".*"
		case character == "_":
			return "."
		case strings.Contains("^.$", character):
			return regexp.QuoteMeta(character)
		}
		return character
	})
	if err == nil && quotes > 2 {
		err = pgerr.New(pgerr.InvalidUseOfEscapeCharacter, "SQL regular expression may not contain more than two escape-double-quote separators")
	}
	return result("^(?:"+body+")$", err)
}
