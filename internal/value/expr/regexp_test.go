package expr

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

// PostgreSQL lets a group's first quantifier decide for all of the group, and has rules of its own for one that matches nothing.
func TestKnownBugGroupsOfARegexp(t *testing.T) {
	for _, c := range []struct{ text, pattern, postgres string }{{"baaa", "(ab?[ab]+?)(.*)", "'aaa'::text"}, {"a", `\w(1*?)?`, "NULL::text"}} {
		got, err := call("substring(text,text)", text(c.text), text(c.pattern)).Fold(new(Env))
		if err != nil {
			t.Fatal(err)
		}
		var bug error
		if got.String() != c.postgres {
			bug = fmt.Errorf("in %q the group of %s is %s, not %s", c.text, c.pattern, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
