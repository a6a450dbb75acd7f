package expr

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/value/unichar"
)

// Go's engine knows only ASCII's classes and words, and it ignores case otherwise than PostgreSQL, by the toolchain's tables.
// So where that could matter the automaton (regexp_groups.go) finds the match too, with the tests of this file.

var (
	bracketItem = regexp.MustCompile(`(?s)\[:\^?\w+:\]|\\x\{\w+\}|\\.|.`)
	// unicodeClass matches the items of a bracket whose class has more than ASCII's characters.
	unicodeClass = regexp.MustCompile(`\\[wW]|\[:\^?(alnum|alpha|cntrl|graph|lower|print|punct|space|upper|word):\]`)
	beyondASCII  = regexp.MustCompile(`[^\x00-\x7F]|\\x\{([89a-f]\w|\w{3,})\}`)

	characterClasses = map[string]func(rune) bool{
		"alnum": unichar.IsAlnum, "alpha": unichar.IsAlpha, "digit": unichar.IsDigit, "graph": unichar.IsGraph, "lower": unichar.IsLower,
		"print": unichar.IsPrint, "punct": unichar.IsPunct, "space": unichar.IsSpace, "upper": unichar.IsUpper, "word": unichar.IsWord,
		"ascii":  func(r rune) bool { return r < utf8.RuneSelf },
		"blank":  func(r rune) bool { return r == ' ' || r == '\t' },
		"cntrl":  func(r rune) bool { return r < ' ' || 0x7F <= r && r <= 0x9F },
		"xdigit": func(r rune) bool { return strings.ContainsRune("0123456789ABCDEFabcdef", r) },
	}
	escapedClasses = map[string]string{`\d`: "[:digit:]", `\D`: "[:^digit:]", `\w`: "[:word:]", `\W`: "[:^word:]"}

	// wordTests are given whether the characters before and after a place belong to a word.
	wordTests = map[string]func(before, after bool) bool{
		`\b`: func(before, after bool) bool { return before != after },
		`\B`: func(before, after bool) bool { return before == after },
		`\m`: func(before, after bool) bool { return !before && after },
		`\M`: func(before, after bool) bool { return before && !after },
	}
)

// KnowsLetters reports whether a call's function can depend on which characters beyond ASCII have a case or belong to a class.
func (e *Expr) KnowsLetters() bool {
	switch symbol, _, _ := strings.Cut(e.Func.Name, "_"); symbol {
	case "lower", "upper", "initcap", "~~*", "!~~*", "~", "~*", "!~", "!~*", "regexp":
		return true
	}
	return e.Func.Name == "substring" && e.Args[1].Type.IsString()
}

// PatternTellsLetters reports whether the pattern of such a call may make use of that.
func (e *Expr) PatternTellsLetters() bool {
	args, ok := e.constantArguments()
	if !ok {
		return true
	}
	flags := e.flagsIn(args)
	source, _, err := parseRegexp(new(Env), args[1], flags)
	exact, _, _ := parseRegexp(new(Env), args[1], strings.ReplaceAll(flags, "i", "")) // the other case of an ASCII letter is one too
	return err == nil && (needsAutomaton(source) == everyText || needsAutomaton(exact) != noText)
}

// A need says which texts only the automaton can search for a pattern.
type need uint8

const (
	noText need = iota
	textBeyondASCII
	everyText
)

// needsAutomaton takes a translated pattern that still has its \m and \M.
func needsAutomaton(source string) (n need) {
	if _, modes := parseTerms(source); ignoresCase(modes) && beyondASCII.MatchString(source) {
		return everyText
	} else if ignoresCase(modes) {
		n = textBeyondASCII
	}
	for _, token := range regexpToken.FindAllString(source, -1) {
		switch {
		case token == `\m` || token == `\M`:
			return everyText
		case wordTests[token] != nil, token[0] == '[' && unicodeClass.MatchString(token):
			n = textBeyondASCII
		}
	}
	return n
}

func ignoresCase(modes string) bool {
	return strings.LastIndex(modes, "(?i)") > strings.LastIndex(modes, "(?-i)")
}

// unicodeTest returns the test for a token, or nil if Go's will do.
func unicodeTest(token string, anyCase, ascii bool) *test {
	switch atWord := wordTests[token]; {
	case atWord != nil:
		isWord := func(r rune) bool { return (!ascii || r < utf8.RuneSelf) && unichar.IsWord(r) }
		return &test{place: func(before, after rune) bool { return atWord(isWord(before), isWord(after)) }}
	case slices.Contains([]string{".", "^", "$", `\A`, `\z`}, token):
		return nil
	case token[0] == '[':
		items, negated := strings.CutPrefix(token[1:len(token)-1], "^")
		set := parseBracket(bracketItem.FindAllString(items, -1), anyCase, ascii)
		return &test{character: func(r rune) bool { return set.has(r) != negated }, work: len(set.ranges) + len(set.classes)}
	}
	return &test{character: parseBracket([]string{token}, anyCase, ascii).has}
}

// A characterSet is what a bracket lists.
type characterSet struct {
	ranges  []characterRange
	classes []func(rune) bool
	ascii   bool // no other character has a case or belongs to a class
}

type characterRange struct {
	first, last rune
	anyCase     bool // it also has the small and the capital form of each
}

func parseBracket(items []string, anyCase, ascii bool) *characterSet {
	set := &characterSet{ascii: ascii}
	for ; len(items) > 0; items = items[1:] {
		switch class, r := classOf(items[0], anyCase), characterOf(items[0]); {
		case class != nil:
			set.classes = append(set.classes, class)
		case len(items) > 2 && items[1] == "-":
			set.ranges, items = append(set.ranges, characterRange{r, characterOf(items[2]), anyCase}), items[2:]
		case anyCase && (!ascii || r < utf8.RuneSelf): // as in PostgreSQL, a character in title case does not match itself
			small, capital := unichar.ToLower(r), unichar.ToUpper(r)
			set.ranges = append(set.ranges, characterRange{first: small, last: small}, characterRange{first: capital, last: capital})
		default:
			set.ranges = append(set.ranges, characterRange{first: r, last: r})
		}
	}
	return set
}

// classOf returns nil for an item that is a character.
func classOf(item string, anyCase bool) func(rune) bool {
	name, isClass := strings.CutPrefix(cmp.Or(escapedClasses[item], item), "[:")
	if !isClass {
		return nil
	}
	name, negated := strings.CutPrefix(strings.TrimSuffix(name, ":]"), "^")
	if anyCase && (name == "lower" || name == "upper") {
		name = "alpha"
	}
	is := characterClasses[name]
	return func(r rune) bool { return is != nil && is(r) != negated }
}

func characterOf(item string) rune {
	if digits, ok := strings.CutPrefix(item, `\x{`); ok {
		code, _ := strconv.ParseInt(strings.TrimSuffix(digits, "}"), 16, 32) // translateEscape wrote them
		return rune(code)
	}
	if item == `\n` {
		return '\n'
	}
	r, _ := utf8.DecodeLastRuneInString(item)
	return r
}

func (s *characterSet) has(r rune) bool {
	known := !s.ascii || r < utf8.RuneSelf
	for _, c := range s.ranges {
		within := func(r rune) bool { return c.first <= r && r <= c.last }
		if within(r) || known && c.anyCase && slices.ContainsFunc(unichar.MappedTo(r), within) {
			return true
		}
	}
	if !known && r <= 0x9F {
		r = 0x80 // a control character under any collation, and nothing else
	} else if !known {
		r = utf8.MaxRune // in no class
	}
	return slices.ContainsFunc(s.classes, func(is func(rune) bool) bool { return is(r) })
}

// A thread is a path through the automaton, from a position at which a match may begin.
type thread struct{ state, begin int }

// find returns the bounds of the first match at or after an offset, or nil. It follows all threads in the order
// of their beginnings, so the earliest one to reach a state keeps it, and no character is read twice.
func (a *automaton) find(env *Env, text string, offset int) (bounds []int) {
	defer env.ReleaseTo(env.held)
	env.reserve(len(a.edges) * 2 * searchBytes)
	env.step(len(a.edges))
	d := division{automaton: a, env: env, text: text, visited: make([]int, len(a.edges))}
	var threads, next []thread
	for position := offset; bounds == nil || len(threads) > 0; threads, next = next, threads[:0] {
		if bounds == nil {
			threads = append(threads, thread{a.root.from, position})
		}
		before, after, _, size := around(text, position)
		d.steps++
		for _, t := range threads {
			d.stack, d.active = append(d.stack, t.state), d.active[:0]
			matchedEarlier := d.visited[a.root.to] == d.steps
			if bounds != nil && (t.begin > bounds[0] || t.begin == bounds[0] && a.root.shortest) {
				d.stack = d.stack[:0] // it can find no better match
			}
			d.advance(forward, a.root.to, before, after)
			if !matchedEarlier && d.visited[a.root.to] == d.steps {
				bounds = append(bounds[:0], t.begin, position)
			}
			for _, state := range d.active {
				next = append(next, thread{state, t.begin})
			}
		}
		if position == len(text) {
			break
		}
		position += size
	}
	return bounds
}
