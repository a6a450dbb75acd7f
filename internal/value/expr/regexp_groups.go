package expr

import (
	"cmp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/wire"
)

// Go's engine finds a match, and this file divides it among the groups as PostgreSQL does: from the outside in,
// and from left to right. Each part of a sequence takes the longest text that leaves a match for the rest,
// or the shortest if its first quantifier is reluctant. Of several alternatives the first that fits is taken.

// traits are what decides how a part of a pattern takes its text.
type traits struct {
	prefers  preference // of its first quantifier
	mixed    bool       // another of its quantifiers prefers the opposite
	captures bool
}

type preference uint8

const (
	longest preference = 1 + iota
	shortest
)

// then returns the traits of one part followed by another.
func (t traits) then(next traits) traits {
	opposed := t.prefers != 0 && next.prefers != 0 && t.prefers != next.prefers
	return traits{cmp.Or(t.prefers, next.prefers), t.mixed || next.mixed || opposed, t.captures || next.captures}
}

// A term is an atom of a pattern, with its quantifier.
type term struct {
	token        string    // of a character or an assertion
	alternatives [][]*term // of anything in parentheses
	group        int       // the number of those, or 0
	min, max     int       // max is -1 if there is none
	atom, whole  traits    // without the quantifier, and with it
}

// A termParser reads a pattern in Go's syntax that is known to be valid. Go's own tree will not do, since it merges alternatives.
type termParser struct {
	tokens []string
	modes  string
	groups int
}

// parseTerms returns a pattern as one term, and the options that it begins with.
func parseTerms(source string) (_ *term, modes string) {
	p := termParser{tokens: regexpToken.FindAllString(source, -1)}
	root := &term{min: 1, max: 1}
	p.alternatives(root)
	return root, p.modes
}

// alternatives reads up to the end of a group.
func (p *termParser) alternatives(t *term) {
	t.alternatives = [][]*term{nil}
	var sequence, earlier traits
	for len(p.tokens) > 0 {
		token := p.tokens[0]
		p.tokens = p.tokens[1:]
		if token == ")" {
			break
		}
		switch last := &t.alternatives[len(t.alternatives)-1]; {
		case token == "|":
			t.alternatives, earlier, sequence = append(t.alternatives, nil), traits{prefers: longest}.then(earlier).then(sequence), traits{}
		case strings.HasPrefix(token, "(?") && token != "(?:":
			p.modes += token
		default:
			if next := p.term(token); next.max != 0 {
				*last, sequence = append(*last, next), sequence.then(next.whole)
			}
		}
	}
	t.atom = earlier.then(sequence).then(traits{captures: t.group > 0})
}

func (p *termParser) term(token string) *term {
	t := &term{token: token, min: 1, max: 1}
	if token == "(" {
		p.groups++
		t.group = p.groups
	}
	if token == "(" || token == "(?:" {
		p.alternatives(t)
	}
	if len(p.tokens) > 0 && quantifier.MatchString(p.tokens[0]) {
		t.quantify(p.tokens[0])
		p.tokens = p.tokens[1:]
	}
	endsSequence := len(p.tokens) == 0 || p.tokens[0] == ")" || p.tokens[0] == "|"
	if endsSequence && t.min == 1 && t.max == 1 && t.atom == (traits{captures: true}) {
		t.whole.prefers = 0 // PostgreSQL forgets a {1,1} there
	}
	t.whole = t.whole.then(t.atom)
	return t
}

func (t *term) quantify(token string) {
	t.whole.prefers = longest
	if len(token) > 1 && strings.HasSuffix(token, "?") {
		token, t.whole.prefers = token[:len(token)-1], shortest
	}
	counts := cmp.Or(map[string]string{"*": "0,", "+": "1,", "?": "0,1"}[token], strings.Trim(token, "{}"))
	low, high, isRange := strings.Cut(counts, ",")
	if !isRange {
		high, t.whole.prefers = low, 0
	}
	t.min, _ = strconv.Atoi(low)
	t.max, _ = strconv.Atoi(cmp.Or(high, "-1"))
}

// An automaton is a nondeterministic one, whose edges can be followed in both directions.
type automaton struct {
	edges [][2][]edge // by state and direction
	root  *part

	// These serve while it is being made.
	meter   *Meter
	modes   string
	unicode bool             // see regexp_unicode.go
	ascii   bool             // see asciiDirector
	tests   map[string]*test // by token
	err     error
}

type edge struct {
	to   int
	test *test // nil if there is none
}

// A test is either of the next character, or of the place between two. Beyond the text those are -1.
type test struct {
	character func(rune) bool
	place     func(before, after rune) bool
	work      int // beyond that of a simple one
}

const (
	forward = iota
	backward

	maxStates   = 4 * maxInstructions
	stateBytes  = 128
	edgeBytes   = 64
	searchBytes = 32 // for each state
)

// A part is the paths between two states. At most one of its lists is set, and none if it has no group inside.
type part struct {
	from, to int
	shortest bool
	group    int

	sequence, alternatives []*part
	// A part that may be repeated any number of times from 0 on has a body, which is not connected with it.
	// If that number is bounded, rounds has the state after each repetition.
	body   *part
	rounds []int
}

func newAutomaton(env *Env, source string, ascii bool) (*automaton, error) {
	env.reserve(len(source) * stateBytes)
	env.step(len(source) * stateBytes)
	root, modes := parseTerms(source)
	a := &automaton{meter: &env.Meter, modes: modes, ascii: ascii, unicode: !env.precedes(wire.V6), tests: map[string]*test{}}
	a.root = a.atomPart(root, a.state(), a.state())
	a.meter, a.tests = nil, nil
	return a, a.err
}

func (a *automaton) state() int {
	if len(a.edges) == maxStates {
		a.err = errRegexpTooComplex
	}
	a.meter.reserve(stateBytes)
	a.meter.step(stateBytes)
	a.edges = append(a.edges, [2][]edge{})
	return len(a.edges) - 1
}

func (a *automaton) connect(from, to int, test *test) {
	a.meter.reserve(edgeBytes)
	a.meter.step(edgeBytes)
	a.edges[from][forward] = append(a.edges[from][forward], edge{to, test})
	a.edges[to][backward] = append(a.edges[to][backward], edge{from, test})
}

func (a *automaton) test(token string) *test {
	if a.tests[token] == nil && a.unicode {
		a.tests[token] = unicodeTest(token, ignoresCase(a.modes), a.ascii)
	}
	if a.tests[token] == nil {
		a.tests[token] = a.goTest(token)
	}
	return a.tests[token]
}

// goTest returns the test that Go's engine makes for a token.
func (a *automaton) goTest(token string) *test {
	tree, err := syntax.Parse(a.modes+token, syntax.Perl)
	var program *syntax.Prog
	if err == nil {
		program, err = syntax.Compile(tree)
	}
	if err != nil {
		a.err = errGroupsNotFound
		return nil
	}
	switch first := &program.Inst[program.Start]; first.Op {
	case syntax.InstEmptyWidth:
		return &test{place: first.MatchEmptyWidth}
	default:
		return &test{character: first.MatchRune}
	}
}

// addAtom adds the paths for a term without its quantifier. None leads back to from, and none goes on from to.
func (a *automaton) addAtom(t *term, from, to int) {
	if t.alternatives == nil {
		a.connect(from, to, a.test(t.token))
	}
	for _, terms := range t.alternatives {
		at := from
		for _, t := range terms {
			at, _ = a.addRepeated(t, t.min, t.max, at)
		}
		a.connect(at, to, nil)
	}
}

// addRepeated adds the paths for some repetitions of an atom. It returns their end, and the state after each optional one.
func (a *automaton) addRepeated(t *term, least, most, from int) (to int, rounds []int) {
	to = a.state()
	for count := 0; count < max(least, most, 1) && most != 0 && a.err == nil; count++ {
		before, after := a.state(), a.state()
		a.connect(from, before, nil)
		a.addAtom(t, before, after)
		if count >= least {
			a.connect(from, to, nil)
			rounds = append(rounds, after)
		}
		if most < 0 && count+1 >= least {
			a.connect(after, before, nil)
			rounds = nil
		}
		from = after
	}
	a.connect(from, to, nil)
	return to, rounds
}

// atomPart is addAtom for an atom that has groups.
func (a *automaton) atomPart(t *term, from, to int) *part {
	p := &part{from: from, to: to, shortest: t.atom.prefers == shortest, group: t.group}
	for _, terms := range t.alternatives {
		alternative := a.sequencePart(terms)
		a.connect(from, alternative.from, nil)
		a.connect(alternative.to, to, nil)
		p.alternatives = append(p.alternatives, alternative)
	}
	return p
}

// sequencePart makes one part of each run of terms that have no group and agree in what they prefer.
func (a *automaton) sequencePart(terms []*term) *part {
	p := &part{from: a.state()}
	p.to = p.from
	var run *part
	var runTraits traits
	for _, t := range terms {
		both := runTraits.then(t.whole)
		plain := !both.mixed && !both.captures
		next := a.termPart(t, p.to)
		p.to = next.to
		switch {
		case !plain:
			p.sequence, run, runTraits = append(p.sequence, next), nil, traits{}
		case run == nil:
			p.sequence, run, runTraits = append(p.sequence, next), next, both
		default:
			run.to, run.shortest, runTraits = next.to, both.prefers == shortest, both
		}
	}
	return p
}

// termPart returns a repeated atom. Its groups have the text of the last repetition.
func (a *automaton) termPart(t *term, from int) *part {
	p := &part{from: from, shortest: t.whole.prefers == shortest}
	switch {
	case !t.whole.captures || a.err != nil:
		p.to, _ = a.addRepeated(t, t.min, t.max, from)
	case t.min == 0:
		p.to, p.rounds = a.addRepeated(t, 0, t.max, from)
		p.body = a.atomPart(t, a.state(), a.state())
	default:
		earlier := &part{from: from, shortest: p.shortest}
		earlier.to, _ = a.addRepeated(t, t.min-1, max(t.max-1, -1), from)
		p.to = a.state()
		p.sequence = []*part{earlier, a.atomPart(t, earlier.to, p.to)}
	}
	return p
}

// errGroupsNotFound would mean that Go reads a pattern otherwise than a termParser.
var errGroupsNotFound = unsupportedInRegexp("a group of this form")

// A division finds the groups of one match.
type division struct {
	*automaton
	env    *Env
	text   string
	bounds []int

	visited       []int // for each state, the last step that has reached it
	steps         int
	active, stack []int
	fits          []bool // by position in the match: the rest of a part can begin there
}

// findGroups replaces the bounds of a match's groups.
func (a *automaton) findGroups(env *Env, text string, bounds []int) error {
	length := bounds[1] - bounds[0] + 1
	env.reserve(len(a.edges)*searchBytes + length)
	env.step(len(a.edges) + length)
	d := division{automaton: a, env: env, text: text, bounds: bounds, visited: make([]int, len(a.edges)), fits: make([]bool, length)}
	for i := 2; i < len(bounds); i++ {
		bounds[i] = -1
	}
	if !d.divide(a.root, bounds[0], bounds[1]) {
		return errGroupsNotFound
	}
	return nil
}

// divide sets the groups of a part that matches the text between two positions.
func (d *division) divide(p *part, begin, end int) bool {
	if p.group > 0 {
		d.bounds[2*p.group], d.bounds[2*p.group+1] = begin, end
	}
	if p.body != nil {
		return d.divideRepeated(p, begin, end)
	}
	for i, alternative := range p.alternatives {
		if i == len(p.alternatives)-1 || d.matches(alternative, begin, end) {
			return d.divide(alternative, begin, end)
		}
	}
	for i, next := range p.sequence {
		middle := end
		if i < len(p.sequence)-1 {
			d.markFits(next.to, p.to, begin, end)
			middle = d.take(next, begin, begin, end)
		}
		if middle < 0 || !d.divide(next, begin, middle) {
			return false
		}
		begin = middle
	}
	return true
}

// divideRepeated repeats a body only for some text, except that a greedy one matches an empty text once if it can.
func (d *division) divideRepeated(p *part, begin, end int) bool {
	if begin == end {
		return p.body.shortest || !d.matches(p.body, begin, end) || d.divide(p.body, begin, end)
	}
	for round := 0; ; round++ {
		if round < len(p.rounds) {
			d.markFits(p.rounds[round], p.to, begin, end)
		} else if round == 0 {
			d.markFits(p.from, p.to, begin, end)
		}
		middle := d.take(p.body, begin, begin+1, end)
		if middle < 0 || middle == end {
			return middle == end && d.divide(p.body, begin, end)
		}
		begin = middle
	}
}

func (d *division) matches(p *part, begin, end int) (matched bool) {
	d.walk(forward, p.from, p.to, begin, end, func(position int) bool {
		matched = position == end
		return true
	})
	return matched
}

// markFits notes the positions from which a path between two states leads to the end.
func (d *division) markFits(from, to, begin, end int) {
	fits := d.fits[begin-d.bounds[0] : end-d.bounds[0]+1]
	d.env.step(len(fits) / 8)
	clear(fits)
	d.walk(backward, to, from, end, begin, func(position int) bool {
		fits[position-begin] = true
		return true
	})
}

// take returns the position that a part prefers to end at, among those from least on that fit, or -1.
func (d *division) take(p *part, begin, least, end int) int {
	best := -1
	d.walk(forward, p.from, p.to, begin, end, func(position int) bool {
		if position >= least && d.fits[position-d.bounds[0]] {
			best = position
		}
		return best < 0 || !p.shortest
	})
	return best
}

// walk follows all paths from a state, through the text from a position to a limit. It calls
// arrive with each position at which one has reached the goal, until that returns false.
func (d *division) walk(direction, start, goal, position, limit int, arrive func(position int) bool) {
	for d.stack = append(d.stack[:0], start); len(d.stack) > 0; {
		before, after, sizeBefore, distance := around(d.text, position)
		if direction == backward {
			distance = -sizeBefore
		}
		d.steps, d.active = d.steps+1, d.active[:0]
		d.advance(direction, goal, before, after)
		if d.visited[goal] == d.steps && !arrive(position) || position == limit {
			return
		}
		d.stack, d.active, position = d.active, d.stack, position+distance
	}
}

// around returns the characters on both sides of a position, each -1 if there is none, and their sizes.
func around(text string, position int) (before, after rune, sizeBefore, sizeAfter int) {
	before, sizeBefore = utf8.DecodeLastRuneInString(text[:position])
	if sizeBefore == 0 {
		before = -1
	}
	after, sizeAfter = utf8.DecodeRuneInString(text[position:])
	if sizeAfter == 0 {
		after = -1
	}
	return before, after, sizeBefore, sizeAfter
}

// advance visits the states that those on the stack lead to between two characters, and makes those active that follow the next.
func (d *division) advance(direction, goal int, before, after rune) {
	character := [...]rune{forward: after, backward: before}[direction]
	for len(d.stack) > 0 {
		state := d.stack[len(d.stack)-1]
		d.stack = d.stack[:len(d.stack)-1]
		seen := d.visited[state] == d.steps
		d.visited[state] = d.steps
		if seen || state == goal {
			continue
		}
		d.env.step(8 * len(d.edges[state][direction]))
		for _, e := range d.edges[state][direction] {
			switch {
			case e.test == nil, e.test.place != nil && e.test.place(before, after):
				d.stack = append(d.stack, e.to)
			case e.test.character != nil:
				d.env.step(4 * e.test.work)
				if e.test.character(character) {
					d.active = append(d.active, e.to)
				}
			}
		}
	}
}
