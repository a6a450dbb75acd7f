package expr

import (
	"testing"

	"ledgerline/internal/value/datum"
)

// The answers are PostgreSQL's.
func TestGroupsOfARegexp(t *testing.T) {
	for _, c := range []struct{ text, pattern, want string }{
		{"baaa", `(ab?[ab]+?)(.*)`, `{aaa,""}`},
		{"a", `\w(1*?)?`, `{NULL}`},
		{"abcd", `(a|ab)(c|bcd)(d*)`, `{ab,c,d}`},
		{"bb a", `(.*)+`, `{""}`},
		{"bc", `(a*)*`, `{""}`},
		{"abab", `(a|ab|b){0,2}`, `{ab}`},
		{"abab", `(a|ab|b){0,3}`, `{ab}`},
		{"aaaa", `(a+?)*$`, `{a}`},
		{"ab", `(?:(a)|(b))*`, `{NULL,b}`},
		{"abb", `((a){1,1})b*?`, `{a,a}`},
		{"aab", `(a*?){0}(a*)`, `{NULL,aa}`},
		{"é ab", `(.*)\y(\w+)`, `{"é ",ab}`},
		{"A\nb", `(?in)^(a)$(\n.*)`, "{A,\"\nb\"}"},
		{"abc123xyz", `(.*?)(\d+)(.*)`, `{abc,1,""}`},
		{"abc123xyz", `(?:(.*?)(\d+)(.*)){1,1}`, `{abc,123,xyz}`},
		{"aaaaa", `(a{02})(a{00,010})`, `{aa,aaa}`},
	} {
		groups, err := call("regexp_match(text,text)", text(c.text), text(c.pattern)).Eval(new(Env), nil)
		if err != nil {
			t.Errorf("%s in %q: %v", c.pattern, c.text, err)
		} else if got := datum.Format(datum.Text.ArrayType(), groups); got != c.want {
			t.Errorf("in %q the groups of %s are %s, not %s", c.text, c.pattern, got, c.want)
		}
	}
}
