package expr

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// Earlier releases gave other values for some regular expressions, and their indexes hold those values.

var (
	// patternFlags has the functions that an index can call with a pattern, and the position of their flags.
	patternFlags = map[string]int{
		"~": 2, "~*": 2, "!~": 2, "!~*": 2, "regexp_like": 2, "regexp_count": 2, "regexp_substr": 2, "regexp_split_to_array": 2,
		"regexp_match": 2, "substring": 2, "regexp_replace": 3,
	}
	misreadBound    = regexp.MustCompile(`\{(0|0,0|1,1)\}|\{(\d+,)?0\d`)
	misreadSyntax   = regexp.MustCompile(`\\[bBxmMsS]|[*+?}]\?|^\(\?[a-z]`)
	misreadBrackets = regexp.MustCompile(`.\[:|\[\^?\]`) // of SIMILAR TO
	choiceOfGroups  = regexp.MustCompile(`\||\)[*+{]|[*+?}]\?`)
)

// DifferedInVersion2 reports whether e calls a regular expression for which format version 2, which passed
// patterns on to Go's engine under the same functions, may have given another value.
func (e *Expr) DifferedInVersion2() bool {
	return e.Contains(func(call *Expr) bool {
		return call.Op == Call && patternFlags[call.Func.Name] > 0 && len(call.Args) > 1 && call.Args[1].Type.Is(datum.Text) && call.hadOtherValues(true)
	})
}

// hadOtherValues reports whether a call may have had another value in version 3 or, with version2, in either.
func (e *Expr) hadOtherValues(version2 bool) bool {
	args, ok := e.constantArguments()
	if !ok {
		return true
	}
	pattern, flags, replaces := args[1], e.flagsIn(args), e.Func.Name == "regexp_replace"
	source, _, err := parseRegexp(&Env{uncorrected: wire.V6}, pattern, flags)
	if err != nil {
		return true
	}
	root, _ := parseTerms(source)
	usesGroups := root.atom.captures && (e.Func.Name == "regexp_match" || e.Func.Name == "substring" || replaces && groupReference.MatchString(args[2]))
	if usesGroups && choiceOfGroups.MatchString(pattern) || misreadBound.MatchString(pattern) {
		return true
	}
	return version2 && (misreadSyntax.MatchString(pattern) || strings.Trim(flags, "i") != "" || replaces && root.mayBeEmpty() ||
		e.Args[1].Op != Const && misreadBrackets.MatchString(pattern))
}

// constantArguments returns the arguments of a call after its first, each at its position, if they are all constant texts.
func (e *Expr) constantArguments() (args [4]string, ok bool) {
	for i := 1; i < len(e.Args); i++ {
		arg, err := e.Args[i].Fold(nil)
		if err != nil || arg.Op != Const || arg.Type.Array {
			return args, false
		}
		args[i] = arg.Value.Text()
	}
	return args, true
}

// flagsIn returns the flags with which a call compiles its pattern.
func (e *Expr) flagsIn(args [4]string) string {
	if strings.HasSuffix(e.Func.Name, "~*") {
		return "i"
	}
	return strings.ReplaceAll(args[cmp.Or(patternFlags[e.Func.Name], 2)], "g", "")
}

// mayBeEmpty reports whether a term's atom can match without a character.
func (t *term) mayBeEmpty() bool {
	return slices.Contains([]string{"^", "$", `\A`, `\z`, `\b`, `\B`}, t.token) || slices.ContainsFunc(t.alternatives, allMayBeEmpty)
}

func allMayBeEmpty(terms []*term) bool {
	return !slices.ContainsFunc(terms, func(t *term) bool { return t.min > 0 && !t.mayBeEmpty() })
}
