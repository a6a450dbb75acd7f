package expr

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// These are the rules of format version 3, which the Former functions follow. Their groups are Go's, and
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
