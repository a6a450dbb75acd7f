package syntax

import (
	"os"
	"os/exec"
	"sort"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	_ "ledgerline/internal/resource/tuning" // sizes the threads' stacks
)

func nested(before, after string, n int) string {
	return "SELECT " + strings.Repeat(before, n) + "1" + strings.Repeat(after, n)
}

// largest returns the highest number up to twice maxDepth that passes.
func largest(passes func(n int) bool) int {
	return sort.Search(2*maxDepth, func(n int) bool { return !passes(n + 1) })
}

// FuzzDepth nests a shape as deeply as each guard allows, and gives it to the C code behind that guard.
func FuzzDepth(f *testing.F) {
	f.Add("a OR b AND (", ")")
	f.Add("CASE WHEN a OR b AND ", " THEN 1 END")
	f.Add("(SELECT ", ")")
	f.Add("NOT ", "")
	f.Add("", " UNION SELECT 1")
	f.Fuzz(func(t *testing.T, before, after string) {
		if len(before)+len(after) > 64 {
			return
		}
		n := largest(func(n int) bool {
			statements, _ := Split(nil, nested(before, after, n))
			return len(statements) == 1
		})
		if _, err := Parse(nested(before, after, n)); err != nil && !pgerr.Is(err, pgerr.StatementTooComplex) {
			if _, shallow := Parse(nested(before, after, 3)); shallow == nil && !pgerr.Is(err, pgerr.SyntaxError) {
				t.Errorf("at a depth of %d: %v", n, err)
			}
			return
		}
		n = largest(func(m int) bool {
			if m > n {
				return false
			}
			tree, err := Parse(nested(before, after, m))
			if err == nil {
				_, err = encode(tree)
			}
			return err == nil
		})
		if tree, err := Parse(nested(before, after, n)); err == nil {
			_, _ = Deparse(tree) // it must only return
		}
	})
}

func TestADeepTreeIsPrintedOrRefused(t *testing.T) {
	for n, tooDeep := range map[int]bool{600: false, 1200: true} {
		tree, err := Parse(nested("a OR b AND (", ")", n))
		if err == nil {
			_, err = Deparse(tree)
		}
		if tooDeep != pgerr.Is(err, pgerr.StatementTooComplex) || !tooDeep && err != nil {
			t.Errorf("%d brackets: %v", n, err)
		}
	}
}

func TestAnUnlimitedStackIsNoSmallerThanTheUsualOne(t *testing.T) {
	const script = `ulimit -s "$(ulimit -Hs)"; exec "$0" -test.run TestADeepTreeIsPrintedOrRefused -test.count 3`
	if output, err := exec.Command("sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
		t.Errorf("%v: %.300s", err, output)
	}
}
