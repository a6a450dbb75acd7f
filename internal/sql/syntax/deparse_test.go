package syntax

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

// TestDeparseKeepsPrecedence puts each form of expression inside each other.
func TestDeparseKeepsPrecedence(t *testing.T) {
	forms := []string{
		"-1", "-1.5", "'t'::boolean", "@ + a", "a * @", "- @", "NOT @", "@ AND a", "a OR @", "@ IS NULL", "@ IS NOT TRUE", "@ = a", "@ IS NOT DISTINCT FROM @",
		"@ IN (@, a)", "@ NOT IN (SELECT @)", "@ = ANY (@ || a)", "@ BETWEEN @ AND @", "@ LIKE @", "@ ILIKE @ ESCAPE @", "@ SIMILAR TO @ ESCAPE @",
		"@::text", `@ COLLATE "C"`, "@[1]", "@ AT TIME ZONE @", "position(@ IN @)", "substring(@ FROM @)", "extract(day FROM @)", "trim(@ FROM @)",
		"CASE @ WHEN @ THEN @ END", "ARRAY[@]", "(SELECT @)", "(SELECT a ORDER BY a OFFSET @ FETCH FIRST @ ROWS WITH TIES)", "(@, a) < (a, @)",
		"sum(@) OVER (ORDER BY @ ROWS BETWEEN @ PRECEDING AND @ FOLLOWING)",
	}
	for _, outer := range forms {
		for _, inner := range forms {
			text := "SELECT " + strings.ReplaceAll(outer, "@", "("+strings.ReplaceAll(inner, "@", "(b)")+")")
			tree, err := Parse(text)
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			printed, err := Deparse(tree)
			if again, _ := Parse(printed); err != nil || !proto.Equal(withoutLocations(again), withoutLocations(tree)) {
				t.Errorf("%s is printed as %s (%v)", text, printed, err)
			}
		}
	}
}
