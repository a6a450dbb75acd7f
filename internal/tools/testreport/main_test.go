package main

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/tier"
)

func TestReport(t *testing.T) {
	at := func(second int64, action, test, output string) event {
		return event{Time: time.Unix(second, 0), Action: action, Package: "p", Test: test, Output: output, Key: tier.TurnAttribute}
	}
	ok, failed := []event{at(99, "output", "", "ok  \tp\n"), at(99, "pass", "", "")}, []event{at(99, "fail", "", "")}
	skip := []event{at(0, "output", "TestA", tier.Skipped+"\n"), at(0, "skip", "TestA", "")}
	for _, c := range []struct {
		name         string
		events, end  []event
		long, passes bool
		want, not    string
	}{
		{
			name: "a pass is timed from its turn", end: ok, long: true, passes: true, want: " 2.0 s  p TestA\n", not: "chatter",
			events: []event{at(0, "run", "TestA", ""), at(50, "attr", "TestA", ""), at(51, "output", "TestA", "chatter\n"), at(52, "pass", "TestA", "")},
		},
		{
			name: "a failure's lines stay together", end: failed, want: "why\n--- FAIL: TestA (1s)\n", not: "chatter",
			events: []event{
				at(0, "output", "TestA", "why\n"), at(0, "output", "TestB", "chatter\n"), at(1, "output", "TestA", "--- FAIL: TestA (1s)\n"),
				at(1, "fail", "TestA", ""), at(1, "pass", "TestB", ""),
			},
		},
		{
			name: "a test fails and then passes", end: failed, want: "why\n1 passed, 1 failed", not: "chatter",
			events: []event{
				at(0, "run", "TestA", ""), at(0, "output", "TestA", "why\n"), at(1, "fail", "TestA", ""),
				at(1, "run", "TestA", ""), at(1, "output", "TestA", "chatter\n"), at(2, "pass", "TestA", ""),
			},
		},
		{
			name: "a long wait", end: ok, passes: true, want: "p TestA waited 99 s\n",
			events: []event{{Action: "attr", Package: "p", Test: "TestA", Key: tier.LongWaitAttribute, Value: "99 s"}},
		},
		{
			name: "a test's CPU time", end: ok, passes: true, want: " 3.5 CPU-s in   2.0 s  p TestA\n",
			events: []event{at(0, "run", "TestA", ""), at(2, "pass", "TestA", ""), at(2, "output", "TestA", "CPU time: 3.500000 s\n")},
		},
		{name: "a test that never ends", events: []event{at(0, "output", "TestA", "panic: timed out\n")}, end: failed, want: "panic: timed out\n"},
		{
			name: "a crash just after a pass", end: failed, want: "panic: elsewhere\n",
			events: []event{at(0, "output", "TestA", "--- PASS: TestA (0s)\n"), at(0, "output", "TestA", "panic: elsewhere\n"), at(0, "pass", "TestA", "")},
		},
		{name: "a build fails", events: []event{{Action: "build-output", Output: "undefined: x\n"}}, end: failed, want: "undefined: x\n"},
		{name: "the quick tier skips a long test", events: skip, end: ok, passes: true, want: "1 skipped"},
		{name: "the long tier skips a long test", events: skip, end: ok, long: true, want: "--- FAIL: TestA "},
		{name: "the long tier runs a package's quick tests only", events: []event{at(0, "output", "", tier.Skipped)}, end: ok, long: true, want: "--- FAIL: TestMain "},
	} {
		var in, out strings.Builder
		for _, e := range append(c.events, c.end...) {
			if err := json.NewEncoder(&in).Encode(e); err != nil {
				t.Fatal(err)
			}
		}
		passed := report(strings.NewReader(in.String()), &out, io.Discard, c.long)
		if passed != c.passes || !strings.Contains(out.String(), c.want) || c.not != "" && strings.Contains(out.String(), c.not) {
			t.Errorf("%s: passed is %v, with\n%s", c.name, passed, &out)
		}
	}
}

func TestAFailureIsRepeatedWithItsOwnMessage(t *testing.T) {
	r := &reporter{out: io.Discard, byName: map[[2]string]*test{}}
	for _, e := range []event{
		{Action: "start"},
		{Action: "output", Test: "TestPasses", Output: "    a_test.go:1: chatter\n"},
		{Action: "pass", Test: "TestPasses"},
		{Action: "run", Test: "TestFails"},
		{Action: "output", Test: "TestFails/sub", Output: "    a_test.go:2: got 1\n        want 2\n"},
		{Action: "output", Test: "TestFails/sub", Output: "    testcluster.go:3: the end of node 1's log:\n        INFO ready\n"},
		{Action: "output", Test: "TestFails/sub", Output: "--- FAIL: TestFails/sub (1s)\n"},
		{Action: "fail", Test: "TestFails/sub"},
		{Action: "fail", Test: "TestFails"},
		{Action: "output", Test: "TestIsCutShort", Output: "    a_test.go:4: chatter\n"},
		{Action: "output", Test: "TestHangs", Output: "panic: TestHangs timed out\n"},
		{Action: "output", Output: "FAIL\tp\t9s\n"},
		{Action: "fail"},
	} {
		e.Package = "p"
		r.add(e)
	}
	var got strings.Builder
	r.printFailures(&got)
	want := "--- FAIL: TestHangs (p)\npanic: TestHangs timed out\n--- FAIL: TestFails/sub (p)\n    a_test.go:2: got 1\n        want 2\n"
	if got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}
