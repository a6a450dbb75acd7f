// Package tier divides the tests into two tiers. A plain "go test ./..." runs the quick one.
// With LEDGERLINE_LONG=1 it runs every test, as CI does.
//
// A unit test is quick unless it calls [Long]. In a package that starts clusters it is the other
// way round: a test is long unless [Quick] names it, so that a new one does not slow the quick tier.
//
// Whoever asks for particular tests, with -run or with a package's own flag such as -rewrite, gets
// them from both tiers. Otherwise such a command would pass without having done anything.
package tier

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

// Variable names the environment variable that turns the long tests on.
const Variable = "LEDGERLINE_LONG"

// Skipped is in the output of every test binary that has left a long test out. CI looks for it.
const Skipped = "set " + Variable + "=1 to run the long tests"

// TurnAttribute is the attribute (see testing.T.Attr) by which a test reports that its wait for a
// turn is over. Its time, for the choice of a tier, counts from then.
const TurnAttribute = "waited"

// QueuedAttribute is the attribute by which a test reports that it has begun to wait for a turn.
const QueuedAttribute = "queued"

// CPUTimeFormat is the line of output that says how much CPU time a test or a package took, with its child processes.
const CPUTimeFormat = "CPU time: %f s\n"

// LongWaitAttribute is the attribute of a test in which a wait has used much of its time limit.
const LongWaitAttribute = "long-wait"

// Long skips the test unless the long tier is on. It is the first call of a test that takes over about 5 s.
func Long(t testing.TB) {
	t.Helper()
	if !longIsOn() {
		t.Skip(Skipped)
	}
}

// Quick is the TestMain of a package that starts clusters. Unless the long tier
// is on, it runs only the named tests. A name may be that of a subtest.
func Quick(m *testing.M, names ...string) {
	flag.Parse()
	if !longIsOn() {
		fmt.Println(Skipped)
		// The go command does not see that the variable was read before m.Run. It would cache this
		// pass, and report it for a run of the long tier too. Without a log it caches nothing.
		if err := errors.Join(flag.Set("test.run", pattern(names)), flag.Set("test.testlogfile", "")); err != nil {
			panic(err)
		}
		narrowed = true
	}
	m.Run()
}

// narrowed says that -run comes from Quick, and not from the user.
var narrowed bool

func longIsOn() bool {
	on := os.Getenv(Variable) != ""
	flag.Visit(func(given *flag.Flag) {
		on = on || given.Name == "test.run" && !narrowed || !strings.HasPrefix(given.Name, "test.")
	})
	return on
}

// pattern returns the value of -run that selects exactly these tests.
func pattern(names []string) string {
	return "^" + strings.ReplaceAll(strings.Join(names, "$|^"), "/", "$/^") + "$"
}
