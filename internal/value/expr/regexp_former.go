package expr

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// These are the rules of format version 3, which the oldest Former functions follow. Their groups are Go's, and
// not always PostgreSQL's. Indexes hold their values, so nothing here may be corrected.

var (
	errAmbiguousGroups = unsupportedInRegexp("a group that can match the text in several ways")
	fixedCount         = regexp.MustCompile(`^\{\d+\}`)
)

// beginsReluctant reports whether the first quantifier of a pattern in Go's syntax is reluctant. In PostgreSQL that makes
// the whole match the shortest, unless a | is at its level or outside. It reads the text, since a tree may have lost a |.
func beginsReluctant(source string) bool {
	type group struct{ decided, shortest bool }
	open := []group{{}}
	var closed group // the atom before this token
	for _, token := range regexpToken.FindAllString(source+" ", -1) {
		top, atom := &open[len(open)-1], closed
		closed = group{}
		if quantifier.MatchString(token) && !fixedCount.MatchString(token) {
			atom = group{decided: true, shortest: len(token) > 1 && strings.HasSuffix(token, "?")}
		}
		if !top.decided {
			top.decided, top.shortest = atom.decided, atom.shortest
		}
		switch token {
		case "(", "(?:":
			open = append(open, group{})
		case "|":
			top.decided, top.shortest = true, false
		case ")":
			closed, open = *top, open[:len(open)-1]
		}
	}
	return open[0].shortest
}

// mirrored returns a tree that makes the opposite choices, and whether there are any: its alternatives are
// in reverse order, and a quantifier inside a loop is reluctant if it was greedy.
func mirrored(tree *syntax.Regexp, inLoop bool) (_ *syntax.Regexp, differs bool) {
	mirror := *tree
	loops := tree.Op == syntax.OpStar || tree.Op == syntax.OpPlus || tree.Op == syntax.OpRepeat && tree.Max != 1
	if inLoop && (loops || tree.Op == syntax.OpQuest) {
		mirror.Flags, differs = tree.Flags^syntax.NonGreedy, true
	}
	mirror.Sub = make([]*syntax.Regexp, len(tree.Sub))
	for i, sub := range tree.Sub {
		var below bool
		mirror.Sub[i], below = mirrored(sub, inLoop || loops)
		differs = differs || below
	}
	if tree.Op == syntax.OpAlternate {
		slices.Reverse(mirror.Sub)
	}
	return &mirror, differs || tree.Op == syntax.OpAlternate
}

// checkGroups fails if the groups of a match depend on a choice that PostgreSQL makes differently.
// It takes the longest alternative where Go takes the first, and divides a loop's text in its own way.
func (r *compiledRegexp) checkGroups(env *Env, s string, bounds []int) error {
	before := min(bounds[0], 1)
	if r.mirror[before] == nil {
		return nil
	}
	other, err := r.search(env, r.mirror[before], s, bounds[0]-before)
	for i := 2; i < len(other); i++ {
		if bounds[i] != other[i] && bounds[i] >= 0 && other[i] >= 0 {
			return errAmbiguousGroups
		}
	}
	return err
}

// checkWordEdges is for the functions before wire.V6. It requires a word's character after each \m and before each \M.
// They then mean what Go's \b does, which matches both edges.
func checkWordEdges(tree *syntax.Regexp) error {
	for i, sub := range tree.Sub {
		switch inSequence := tree.Op == syntax.OpConcat; {
		case sub.Name == "start" && !(inSequence && i+1 < len(tree.Sub) && isWordAt(tree.Sub[i+1], false)),
			sub.Name == "end" && !(inSequence && i > 0 && isWordAt(tree.Sub[i-1], true)):
			return unsupportedInRegexp(`\m or \M that is not next to a letter or a digit`)
		}
		if err := checkWordEdges(sub); err != nil {
			return err
		}
	}
	return nil
}

// isWordAt reports whether all that a tree matches begins, or else ends, with a word's character.
func isWordAt(tree *syntax.Regexp, end bool) bool {
	index := func(length int) int {
		if end {
			return length - 1
		}
		return 0
	}
	switch tree.Op {
	case syntax.OpLiteral:
		return syntax.IsWordChar(tree.Rune[index(len(tree.Rune))])
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(tree.Rune, 2) {
			for r := bounds[0]; r <= bounds[1]; r++ {
				if !syntax.IsWordChar(r) && r != 'ſ' && r != '\u212A' { // ignoring case adds those to s and k
					return false
				}
			}
		}
		return true
	case syntax.OpRepeat:
		return tree.Min > 0 && isWordAt(tree.Sub[0], end)
	case syntax.OpCapture, syntax.OpPlus, syntax.OpConcat:
		return isWordAt(tree.Sub[index(len(tree.Sub))], end)
	case syntax.OpAlternate:
		return !slices.ContainsFunc(tree.Sub, func(sub *syntax.Regexp) bool { return !isWordAt(sub, end) })
	}
	return false
}
