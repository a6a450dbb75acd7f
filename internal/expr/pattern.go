package expr

import (
	"errors"
	"hash/maphash"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
)

// A char(n) is matched with its padding, so it has overloads of its own.
var patternFunctions = slices.Concat(matchOperators(datum.Text), matchOperators(datum.Char), []builtin{
	{"like_escape(text, text) text", partial2(likeEscape)},
	{"similar_to_escape(text, ?text) text", similarToRegexp},
	{"regexp_like(text, text, ?text) bool", func(_ *Env, a Args) (datum.Datum, error) {
		return result(matchRegexp(a.At(0).Text(), a.At(1).Text(), a.or(2, datum.Null).Text()))
	}},
	{"regexp_match(text, text, ?text) text[]", regexpMatch},
	{"substring(text, text) text", func(env *Env, a Args) (datum.Datum, error) {
		groups, err := regexpMatch(env, a)
		if groups.IsNull() {
			return datum.Null, err
		}
		return groups.Elements()[0], nil
	}},
	{"regexp_replace(text, text, text, ?text) text", regexpReplace},
})

func matchOperators(subject datum.Kind) (table []builtin) {
	for symbol, match := range map[string]func(s, pattern string) (bool, error){
		"~~":  like,
		"~~*": func(s, pattern string) (bool, error) { return like(strings.ToLower(s), strings.ToLower(pattern)) },
		"~":   func(s, pattern string) (bool, error) { return matchRegexp(s, pattern, "") },
		"~*":  func(s, pattern string) (bool, error) { return matchRegexp(s, pattern, "i") },
	} {
		table = append(table,
			builtin{symbol + "(%s, text) bool", partial2(match)},
			builtin{"!" + symbol + "(%s, text) bool", partial2(func(s, pattern string) (bool, error) {
				matched, err := match(s, pattern)
				return !matched, err
			})})
	}
	return forKinds(table, subject)
}

// A call cannot be cancelled, so these bound its time and its memory.
const (
	maxLikeSteps    = 4 * maxStringBytes
	maxReplacements = 1 << 20
)

// like matches from the left. On a mismatch it lets the latest % take one more
// character. Earlier ones need never be revisited, so time is at worst quadratic.
func like(s, pattern string) (bool, error) {
	var retryText, retryPattern string
	for canRetry, steps := false, 0; s != ""; steps++ {
		literal := strings.TrimPrefix(pattern, `\`)
		switch {
		case steps > maxLikeSteps:
			return false, pgerr.New(pgerr.ProgramLimitExceeded, "LIKE pattern is too costly for a text of this length")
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
func rewritePattern(pattern, escape string, rewrite func(character string, escaped bool) string) (string, error) {
	if utf8.RuneCountInString(escape) > 1 {
		return "", pgerr.New(pgerr.InvalidEscapeSequence, "invalid escape string")
	}
	var out strings.Builder
	escaped := false
	for character := range strings.SplitSeq(pattern, "") {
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
func likeEscape(pattern, escape string) (string, error) {
	return rewritePattern(pattern, escape, func(character string, escaped bool) string {
		if escaped || character == `\` {
			return `\` + character
		}
		return character
	})
}

func similarToRegexp(_ *Env, a Args) (datum.Datum, error) {
	inClass := false
	body, err := rewritePattern(a.At(0).Text(), a.or(1, datum.NewText(`\`)).Text(), func(character string, escaped bool) string {
		switch {
		case escaped && character != "", character == `\`:
			return `\` + character
		case inClass || character == "[":
			inClass = character != "]"
		case character == "%":
			return ".*"
		case character == "_":
			return "."
		case strings.Contains("^.$", character):
			return regexp.QuoteMeta(character)
		}
		return character
	})
	return result("^(?:"+body+")$", err)
}

// Regular expressions are Go's, whose time is linear in the text. They agree
// with PostgreSQL's except in lacking back references and lookaround.
//
// Compiled ones are kept in a fixed table, where a newcomer evicts whichever had
// its slot: a scan compiles its pattern once, and takes no lock.
var (
	regexpCache [64]atomic.Pointer[cachedRegexp]
	regexpSeed  = maphash.MakeSeed()

	wordEdges = strings.NewReplacer(`\\`, `\\`, `\m`, `\b`, `\M`, `\b`, `\y`, `\b`, `\Y`, `\B`, `\Z`, `\z`)
	reluctant = regexp.MustCompile(`[*+?}]\?`)
)

// maxRegexpBytes bounds the cost of compiling, and the memory of the cache.
const maxRegexpBytes = 32 << 10

type cachedRegexp struct {
	pattern, flags string
	compiled       *regexp.Regexp
}

func compileRegexp(pattern, flags string) (*regexp.Regexp, error) {
	slot := &regexpCache[maphash.Comparable(regexpSeed, [2]string{pattern, flags})%uint64(len(regexpCache))]
	if cached := slot.Load(); cached != nil && cached.pattern == pattern && cached.flags == flags {
		return cached.compiled, nil
	}
	if len(pattern) > maxRegexpBytes {
		return nil, pgerr.New(pgerr.InvalidRegularExpression, "invalid regular expression: regular expression is too complex")
	}
	modes := "(?s)"
	for _, flag := range flags {
		mode, ok := map[rune]string{'i': "(?i)", 'c': "(?-i)", 'n': "(?m-s)", 'm': "(?m-s)", 's': "(?s-m)"}[flag]
		if !ok {
			return nil, pgerr.New(pgerr.InvalidParameterValue, `invalid regular expression option: "%c"`, flag)
		}
		modes += mode
	}
	compiled, err := regexp.Compile(modes + wordEdges.Replace(pattern))
	if problem, ok := errors.AsType[*syntax.Error](err); ok {
		if problem.Code == syntax.ErrInvalidPerlOp || problem.Code == syntax.ErrInvalidNamedCapture || strings.IndexAny(problem.Expr, "123456789") == 1 {
			return nil, pgerr.Unsupported("%s in a regular expression", problem.Expr)
		}
		return nil, pgerr.New(pgerr.InvalidRegularExpression, "invalid regular expression: %s", problem.Code)
	}
	if !reluctant.MatchString(pattern) {
		compiled.Longest()
	}
	slot.Store(&cachedRegexp{strings.Clone(pattern), strings.Clone(flags), compiled})
	return compiled, nil
}

func matchRegexp(s, pattern, flags string) (bool, error) {
	compiled, err := compileRegexp(pattern, flags)
	return err == nil && compiled.MatchString(s), err
}

// regexpMatch returns the groups of the first match, or all of it if it has none.
func regexpMatch(_ *Env, a Args) (datum.Datum, error) {
	s := a.At(0).Text()
	compiled, err := compileRegexp(a.At(1).Text(), a.or(2, datum.Null).Text())
	if err != nil {
		return datum.Null, err
	}
	bounds := compiled.FindStringSubmatchIndex(s)
	if bounds == nil {
		return datum.Null, nil
	}
	groups := make([]datum.Datum, len(bounds)/2)
	for i := range groups {
		if bounds[2*i] >= 0 {
			groups[i] = datum.NewText(s[bounds[2*i]:bounds[2*i+1]])
		}
	}
	return datum.NewArray(groups[min(1, len(groups)-1):]), nil
}

func regexpReplace(_ *Env, a Args) (datum.Datum, error) {
	s, flags, count := a.At(0).Text(), a.or(3, datum.Null).Text(), 1
	if strings.Contains(flags, "g") {
		flags, count = strings.ReplaceAll(flags, "g", ""), maxReplacements+1
	}
	compiled, err := compileRegexp(a.At(1).Text(), flags)
	if err != nil {
		return datum.Null, err
	}
	template, _ := rewritePattern(a.At(2).Text(), `\`, templateCharacter)
	var out []byte
	copied := 0
	for i, bounds := range compiled.FindAllStringSubmatchIndex(s, count) {
		if i == maxReplacements || len(out)+strings.Count(template, "$")*(bounds[1]-bounds[0]) > maxStringBytes {
			return datum.Null, errStringTooLong
		}
		out, copied = compiled.ExpandString(append(out, s[copied:bounds[0]]...), template, s, bounds), bounds[1]
	}
	return datum.NewText(string(out) + s[copied:]), nil
}

// templateCharacter converts a replacement's \1 and \& to Go's ${1} and ${0}.
func templateCharacter(character string, escaped bool) string {
	switch {
	case escaped && character == "&":
		return "${0}"
	case escaped && "1" <= character && character <= "9":
		return "${" + character + "}"
	case escaped && character != `\`:
		character = `\` + character
	}
	return strings.ReplaceAll(character, "$", "$$")
}
