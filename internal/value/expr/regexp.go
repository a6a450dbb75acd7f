package expr

import (
	"errors"
	"hash/maphash"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/unichar"
)

// Regular expressions are Go's, with PostgreSQL's syntax (regexp_syntax.go), its choice among matches (find),
// its groups (regexp_groups.go) and its classes (regexp_unicode.go).
// They lack back references and lookaround. A search takes time in proportion to the
// length of the text times the size of the program, and both can be large.
//
// Compiled ones are kept in fixed tables, where a new entry evicts the one in
// its slot. So a scan compiles its pattern once, and takes no lock.
var (
	smallRegexps [64]atomic.Pointer[compiledRegexp]
	largeRegexps [2]atomic.Pointer[compiledRegexp]
	// largeAutomata has the few patterns that keep an automaton of more than smallRegexpLimit states.
	largeAutomata [4]atomic.Pointer[compiledRegexp]
	regexpSeed    = maphash.MakeSeed()

	// To ignore case, the parser visits every character of such a range.
	wideRange = regexp.MustCompile(`-(\\x|[^\x00-\x7F])`)

	groupReference = regexp.MustCompile(`\\[1-9]`)

	// errRegexpTooComplex must stay an IsDataError. Unlike the other errors of its code, it is not AsInPostgres.
	errRegexpTooComplex = pgerr.New(pgerr.InvalidRegularExpression, "invalid regular expression: regular expression is too complex")
)

// Compiling cannot be interrupted, so these bound its time. They also bound the
// memory of the tables above.
const (
	maxRegexpBytes   = 32 << 10
	maxWideRanges    = 64
	maxInstructions  = 64 << 10
	smallRegexpLimit = 1 << 10 // instructions
	maxKeptStates    = 16 << 10

	instructionBytes = 128 // while compiling
)

// A program is compiled when it is first needed.
type program = func() (*regexp.Regexp, error)

type compiledRegexp struct {
	*regexp.Regexp
	pattern, flags string
	instructions   int
	// afterCharacter matches any character and then the pattern, as its first
	// group. It is nil unless a match can depend on the character before it.
	afterCharacter program
	// shorter is nil unless the shortest match is wanted. At the start of a text it matches no
	// character, or else one, then the pattern as its first group, and then one character more.
	shorter [2]program
	// automaton finds the groups of a match and, in the texts that need it, the match. It is made from
	// source when it is first needed, and kept unless it is very large.
	automaton atomic.Pointer[automaton]
	source    string
	need      need
	// uncorrected is that of the Env. Before wire.V4 mirror takes the place of automaton. It is nil unless there are groups,
	// and choices that could change them. It is like shorter, with the mirrored pattern and without the last character.
	uncorrected wire.Version
	mirror      [2]program
}

// A regexpSearch is a pattern's search of one text.
type regexpSearch struct {
	*compiledRegexp
	text   string
	finder *automaton // nil if Go's engine finds the matches
}

func newRegexpSearch(env *Env, text, pattern, flags string) (s regexpSearch, err error) {
	s.text = text
	s.compiledRegexp, err = compileRegexp(env, pattern, flags)
	if err == nil && (s.need == everyText || s.need == textBeyondASCII && !unichar.IsASCII(text)) {
		s.finder, err = s.loadAutomaton(env)
	}
	return s, err
}

func (r *compiledRegexp) loadAutomaton(env *Env) (*automaton, error) {
	if a := r.automaton.Load(); a != nil {
		return a, nil
	}
	a, err := newAutomaton(env, r.source, strings.HasPrefix(r.pattern, asciiDirector))
	if err != nil || len(a.edges) > maxKeptStates {
		return a, err
	}
	r.automaton.Store(a)
	if len(a.edges) > smallRegexpLimit {
		evicted := largeAutomata[maphash.String(regexpSeed, r.source)%uint64(len(largeAutomata))].Swap(r)
		if evicted != nil && evicted != r {
			evicted.automaton.Store(nil)
		}
	}
	return a, nil
}

func compileRegexp(env *Env, pattern, flags string) (*compiledRegexp, error) {
	hash := maphash.Comparable(regexpSeed, [2]string{pattern, flags}) + uint64(env.uncorrected)
	small, large := &smallRegexps[hash%uint64(len(smallRegexps))], &largeRegexps[hash%uint64(len(largeRegexps))]
	for _, cached := range [...]*compiledRegexp{small.Load(), large.Load()} {
		if cached != nil && cached.pattern == pattern && cached.flags == flags && cached.uncorrected == env.uncorrected {
			return cached, nil
		}
	}
	source, tree, err := parseRegexp(env, pattern, flags)
	if err != nil {
		return nil, err
	}
	r := &compiledRegexp{pattern: strings.Clone(pattern), flags: strings.Clone(flags), source: source, uncorrected: env.uncorrected, instructions: instructionsOf(tree)}
	if r.instructions > maxInstructions {
		return nil, errRegexpTooComplex
	}
	env.reserve(r.instructions * instructionBytes)
	root, _ := parseTerms(source)
	longest := root.atom.prefers != shortest
	if env.precedes(wire.V4) {
		longest = !beginsReluctant(source)
	}
	if !env.precedes(wire.V6) {
		r.need = needsAutomaton(source)
	}
	compile := func(source string) (*regexp.Regexp, error) {
		compiled, err := regexp.Compile(source)
		if err != nil {
			return nil, errRegexpTooComplex // it has parsed before
		}
		if longest {
			compiled.Longest()
		}
		return compiled, nil
	}
	if r.Regexp, err = compile(inGoSyntax(source)); err != nil {
		return nil, err
	}
	between := func(before string, tree *syntax.Regexp, after string) program {
		return sync.OnceValues(func() (*regexp.Regexp, error) { return compile(before + "(" + tree.String() + ")" + after) })
	}
	if looksBehind(tree) {
		r.afterCharacter = between("(?s:.)", tree, "")
	}
	for i, before := range []string{`\A`, `\A(?s:.)`} {
		if !longest {
			r.shorter[i] = between(before, tree, "(?s:.)")
		} else if env.precedes(wire.V4) && r.NumSubexp() > 0 {
			if mirror, differs := mirrored(tree, false); differs {
				r.mirror[i] = between(before, mirror, "")
			}
		}
	}
	if r.instructions <= smallRegexpLimit {
		small.Store(r)
	} else {
		large.Store(r)
	}
	return r, nil
}

// parseRegexp also returns the pattern in Go's syntax, apart from \m and \M.
func parseRegexp(env *Env, pattern, flags string) (source string, tree *syntax.Regexp, err error) {
	const maxFlags = 64
	if len(pattern) > maxRegexpBytes || len(flags) > maxFlags {
		return "", nil, errRegexpTooComplex
	}
	env.reserve(len(pattern) * 2 * instructionBytes)
	if !env.precedes(wire.V6) {
		pattern = strings.TrimPrefix(pattern, asciiDirector)
	}
	marked, err := translateRegexp(pattern, flags, env.precedes(wire.V4))
	if err != nil {
		return "", nil, err
	}
	if len(wideRange.FindAllStringIndex(marked, maxWideRanges+1)) > maxWideRanges {
		return "", nil, errRegexpTooComplex
	}
	source = wordEdges.Replace(marked)
	tree, err = syntax.Parse(inGoSyntax(source), syntax.Perl)
	if err == nil && source != marked && env.precedes(wire.V6) {
		source = inGoSyntax(source)
		var edges *syntax.Regexp
		if edges, err = syntax.Parse("("+marked+")", syntax.Perl); err == nil {
			err = checkWordEdges(edges)
		}
	}
	if problem, ok := errors.AsType[*syntax.Error](err); ok {
		err = invalidRegexp(problem.Code)
		if isLimitOfGo(problem) {
			err = errRegexpTooComplex
		}
	}
	return source, tree, err
}

// isLimitOfGo reports whether a pattern was refused for its size, and not for a mistake.
func isLimitOfGo(problem *syntax.Error) bool {
	if problem.Code == syntax.ErrInvalidRepeatSize { // a count that is valid by itself has multiplied with those inside it
		_, err := syntax.Parse("a"+problem.Expr, syntax.Perl)
		return err == nil
	}
	return problem.Code == syntax.ErrLarge || problem.Code == syntax.ErrNestingDepth
}

// instructionsOf estimates the size of a tree's program. A count such as {1000} multiplies it.
func instructionsOf(tree *syntax.Regexp) int {
	size := 1
	switch tree.Op {
	case syntax.OpLiteral:
		size = len(tree.Rune)
	case syntax.OpCharClass:
		size += len(tree.Rune) / 32
	}
	for _, sub := range tree.Sub {
		size += instructionsOf(sub)
	}
	if tree.Op == syntax.OpRepeat {
		size *= max(tree.Min, tree.Max, 1)
	}
	return size
}

func looksBehind(tree *syntax.Regexp) bool {
	switch tree.Op {
	case syntax.OpBeginLine, syntax.OpBeginText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return true
	}
	return slices.ContainsFunc(tree.Sub, looksBehind)
}

// A meteredText feeds a search one character at a time, and counts the work
// that each may cause. That is how a long search is stopped.
type meteredText struct {
	strings.Reader
	meter *Meter
	work  int
}

func (t *meteredText) ReadRune() (rune, int, error) {
	t.meter.step(t.work)
	return t.Reader.ReadRune()
}

// meter charges for a search of s that keeps track of so many groups. It returns
// nil if the search is sure to be short, and so may use the faster methods on strings.
func (r *compiledRegexp) meter(env *Env, s string, groups int) *meteredText {
	// A search has up to two threads for each instruction, each with its own bounds of the groups.
	threadBytes := 32 + 16*groups
	env.reserve(2 * r.instructions * threadBytes)
	work := r.instructions * threadBytes / 8
	if total := work * (len(s) + 1); total <= 8*checkInterval {
		env.step(total / 8) // few searches come near their worst case
		return nil
	}
	return &meteredText{*strings.NewReader(s), &env.Meter, work}
}

// find returns the bounds of the first match at or after an offset, and of its groups.
// Of the matches that begin at one place, PostgreSQL takes the longest or the shortest.
func (r regexpSearch) find(env *Env, offset int) (bounds []int, err error) {
	s := r.text
	if r.finder != nil {
		bounds = r.finder.find(env, s, offset)
		if bounds != nil {
			env.step(r.NumSubexp())
			bounds = append(bounds, make([]int, 2*r.NumSubexp())...)
		}
		return bounds, nil
	}
	if offset > 0 && r.afterCharacter != nil {
		bounds, err = r.search(env, r.afterCharacter, s, offset-1) // the last byte of a longer character is no newline and no letter either
	} else {
		bounds, err = r.search(env, nil, s, offset)
	}
	if bounds == nil {
		return nil, err
	}
	before := min(bounds[0], 1)
	for r.shorter[before] != nil {
		shorter, err := r.search(env, r.shorter[before], s[:bounds[1]], bounds[0]-before)
		if shorter == nil {
			return bounds, err
		}
		bounds = shorter
	}
	return bounds, nil
}

// findGroups sets the bounds of a match's groups, which those of find only make room for.
func (r regexpSearch) findGroups(env *Env, bounds []int) (err error) {
	if env.precedes(wire.V4) {
		return r.checkGroups(env, r.text, bounds)
	}
	if r.NumSubexp() == 0 {
		return nil
	}
	defer env.ReleaseTo(env.held)
	a := r.finder
	if a == nil {
		if a, err = r.loadAutomaton(env); err != nil {
			return err
		}
	}
	return a.findGroups(env, r.text, bounds)
}

// search runs the pattern from an offset, or else a program that has the pattern as its first group.
func (r *compiledRegexp) search(env *Env, around program, s string, offset int) (bounds []int, err error) {
	defer env.ReleaseTo(env.held)
	program := r.Regexp
	if around != nil {
		if program, err = around(); err != nil {
			return nil, err
		}
	}
	if text := r.meter(env, s[offset:], program.NumSubexp()+1); text != nil {
		bounds = program.FindReaderSubmatchIndex(text)
	} else {
		bounds = program.FindStringSubmatchIndex(s[offset:])
	}
	if bounds != nil && around != nil {
		bounds = bounds[2:]
	}
	for i := range bounds {
		if bounds[i] >= 0 {
			bounds[i] += offset
		}
	}
	return bounds, nil
}

func matchRegexp(env *Env, s, pattern, flags string) (bool, error) {
	r, err := newRegexpSearch(env, s, pattern, flags)
	if err != nil {
		return false, err
	}
	if r.finder != nil {
		return r.finder.find(env, s, 0) != nil, nil
	}
	if text := r.meter(env, s, r.NumSubexp()); text != nil {
		return r.MatchReader(text), nil
	}
	return r.MatchString(s), nil
}

// regexpMatch returns the groups of the first match, or all of it if it has none.
func regexpMatch(env *Env, a Args) (datum.Datum, error) {
	s := a.At(0).Text()
	r, err := newRegexpSearch(env, s, a.At(1).Text(), a.or(2, datum.Null).Text())
	if err != nil {
		return datum.Null, err
	}
	bounds, err := r.find(env, 0)
	if bounds != nil {
		err = r.findGroups(env, bounds)
	}
	if bounds == nil || err != nil {
		return datum.Null, err
	}
	return groupsOf(env, s, bounds)
}

func groupsOf(env *Env, s string, bounds []int) (datum.Datum, error) {
	var groups arrayBuilder
	for bounds := range slices.Chunk(bounds[min(2, len(bounds)-2):], 2) {
		group := datum.Null
		if bounds[0] >= 0 {
			group = datum.NewText(s[bounds[0]:bounds[1]])
		}
		if err := groups.add(env, group); err != nil {
			return datum.Null, err
		}
	}
	return groups.result(), nil
}

var regexpFunctions = []builtin{
	{"regexp_split_to_array(text, text, ?text) text[] copies=0 regexp", regexpSplit},
	{"regexp_count(text, text) int4 regexp", func(env *Env, a Args) (datum.Datum, error) {
		var count int64
		err := eachMatch(env, a.At(0).Text(), a.At(1).Text(), "g", false, func([]int) error { count++; return nil })
		return datum.NewInt(count), err
	}},
	{"regexp_substr(text, text) text copies=0 regexp", func(env *Env, a Args) (found datum.Datum, err error) {
		s := a.At(0).Text()
		err = eachMatch(env, s, a.At(1).Text(), "", false, func(bounds []int) error { found = datum.NewText(s[bounds[0]:bounds[1]]); return nil })
		return found, err
	}},
}

// eachMatch visits the bounds of the first match, or with the flag g of every match.
// groups says that the bounds of the groups are wanted too.
func eachMatch(env *Env, s, pattern, flags string, groups bool, visit func(bounds []int) error) error {
	r, err := newRegexpSearch(env, s, pattern, strings.ReplaceAll(flags, "g", ""))
	for offset := 0; err == nil && offset <= len(s); {
		var bounds []int
		bounds, err = r.find(env, offset)
		if bounds == nil {
			break
		}
		if groups {
			err = r.findGroups(env, bounds)
		}
		if err == nil {
			err = visit(bounds)
		}
		if !strings.Contains(flags, "g") {
			break
		}
		offset = bounds[1]
		if bounds[0] == bounds[1] {
			offset += max(skipCharacters(s[offset:], 1), 1)
		}
	}
	return err
}

func regexpMatches(env *Env, a Args) (datum.Datum, error) {
	var matches arrayBuilder
	err := eachMatch(env, a.At(0).Text(), a.At(1).Text(), a.or(2, datum.Null).Text(), true, func(bounds []int) error {
		groups, err := groupsOf(env, a.At(0).Text(), bounds)
		if err != nil {
			return err
		}
		return matches.add(env, groups)
	})
	return matches.result(), err
}

// regexpSplit ignores an empty match at either end of the text, or right after another match.
func regexpSplit(env *Env, a Args) (datum.Datum, error) {
	s, flags := a.At(0).Text(), a.or(2, datum.Null).Text()
	if strings.Contains(flags, "g") {
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, `splitting by a regular expression does not support the "global" option`)
	}
	var parts arrayBuilder
	taken := 0
	err := eachMatch(env, s, a.At(1).Text(), flags+"g", false, func(bounds []int) error {
		if bounds[0] == len(s) || bounds[1] == taken {
			return nil
		}
		part := s[taken:bounds[0]]
		taken = bounds[1]
		return parts.add(env, datum.NewText(part))
	})
	if err == nil {
		err = parts.add(env, datum.NewText(s[taken:]))
	}
	return parts.result(), err
}

func regexpReplace(env *Env, a Args) (datum.Datum, error) {
	s, replacement := a.At(0).Text(), a.At(2).Text()
	var out joiner
	copied := 0
	err := eachMatch(env, s, a.At(1).Text(), a.or(3, datum.Null).Text(), groupReference.MatchString(replacement), func(bounds []int) error {
		if err := out.addText(env, s[copied:bounds[0]]); err != nil {
			return err
		}
		copied = bounds[1]
		return expand(env, &out, replacement, s, bounds)
	})
	if err == nil {
		err = out.addText(env, s[copied:])
	}
	return out.result(), err
}

// expand adds a replacement, in which \1 to \9 stand for groups and \& for the whole match.
func expand(env *Env, out *joiner, replacement, s string, bounds []int) error {
	for rest := replacement; rest != ""; {
		part, length := rest, len(rest)
		switch at := strings.IndexByte(rest, '\\'); {
		case at > 0:
			part, length = rest[:at], at
		case at < 0 || len(rest) == 1:
		case rest[1] == '\\':
			part, length = `\`, 2
		default:
			part, length = `\`, 1
			if group := strings.IndexByte("&123456789", rest[1]); group >= 0 {
				part, length = "", 2
				if 2*group < len(bounds) && bounds[2*group] >= 0 {
					part = s[bounds[2*group]:bounds[2*group+1]]
				}
			}
		}
		if err := out.addText(env, part); err != nil {
			return err
		}
		rest = rest[length:]
	}
	return nil
}
