package tier

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The quick run comes first, so that the long one fails if it is served from that one's cache.
func TestWhichTestsRun(t *testing.T) {
	const all = "TestNamed TestNamedNot TestMarked TestCases TestCases/named TestCases/other"
	for _, c := range []struct{ long, flag, want string }{
		{"", "-v", "TestNamed TestCases TestCases/named"},
		{"1", "-v", all},
		{"", "-run=Not|Marked", "TestNamedNot TestMarked"},
		{"", "-rewrite", all},
	} {
		command := exec.Command("go", "test", "-v", "./testdata/sample", c.flag)
		command.Env = append(os.Environ(), Variable+"="+c.long)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		var passed []string
		for _, line := range regexp.MustCompile(`--- PASS: (\S+)`).FindAllStringSubmatch(string(output), -1) {
			passed = append(passed, line[1])
		}
		if got := strings.Join(passed, " "); got != c.want {
			t.Errorf("%+v ran %s", c, got)
		}
		if said, left := strings.Contains(string(output), Skipped), c.long == "" && c.flag == "-v"; said != left {
			t.Errorf("%+v said that it skipped long tests: %v", c, said)
		}
	}
}
