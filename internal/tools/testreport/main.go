// Testreport turns the output of "go test -json", on its standard input, into a report for CI: the
// output of whatever failed, a line for each package, what was skipped, long waits, the slowest tests, and
// the CPU time of each test or package that has reported one.
// On its standard error it repeats the failures in short.
//
// It fails if a test did. With the long tier on (see package tier) it also fails if a long test was left out.
package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/tier"
)

const slowestShown = 15

func main() {
	if !report(os.Stdin, os.Stdout, os.Stderr, os.Getenv(tier.Variable) != "") {
		os.Exit(1)
	}
}

// An event is a line of "go test -json".
type event struct {
	Time                  time.Time
	Action, Package, Test string
	Output                string
	Key, Value            string // of an attribute
}

// A test is one that has begun. A package has one too, without a name.
type test struct {
	pkg, name string
	output    strings.Builder
	began     time.Time // when it last had to wait for no other test
	took      time.Duration
	cpu       float64 // in seconds
	result    string  // pass, fail or skip, once it has ended
	isParent  bool
}

type reporter struct {
	out    io.Writer
	long   bool
	failed bool
	tests  []*test
	byName map[[2]string]*test
}

// report prints each package's part as soon as it has ended, and says whether all was well.
func report(in io.Reader, out, failures io.Writer, long bool) (passed bool) {
	r := &reporter{out: out, long: long, byName: map[[2]string]*test{}}
	for lines := bufio.NewReader(in); ; {
		line, err := lines.ReadBytes('\n')
		var e event
		if json.Unmarshal(line, &e) == nil {
			r.add(e)
		} else {
			fmt.Fprintf(out, "%s", line) // from the go command itself
		}
		if err != nil {
			r.printCPUTimes()
			r.summarize()
			r.printFailures(failures)
			return !r.failed && err == io.EOF
		}
	}
}

func (r *reporter) add(e event) {
	if e.Package == "" {
		fmt.Fprint(r.out, e.Output) // from the compiler
		return
	}
	t := r.byName[[2]string{e.Package, e.Test}]
	if t == nil || e.Action == "run" { // under -count a name comes again, and a later pass must not hide a failure
		t = &test{pkg: e.Package, name: e.Test, began: e.Time}
		r.byName[[2]string{e.Package, e.Test}] = t
		r.tests = append(r.tests, t)
		for name := e.Test; strings.Contains(name, "/"); {
			name = name[:strings.LastIndex(name, "/")]
			if parent := r.byName[[2]string{e.Package, name}]; parent != nil {
				parent.isParent = true
			}
		}
	}
	switch e.Action {
	case "cont":
		t.began = e.Time
	case "attr":
		if e.Key == tier.TurnAttribute {
			t.began = e.Time
		} else if e.Key == tier.LongWaitAttribute {
			fmt.Fprintf(r.out, "%s %s waited %s\n", t.pkg, t.name, e.Value)
		}
	case "output":
		if _, err := fmt.Sscanf(e.Output, tier.CPUTimeFormat, &t.cpu); err != nil && !strings.HasPrefix(e.Output, "=== ") {
			t.output.WriteString(e.Output)
		}
		if r.long && strings.Contains(e.Output, tier.Skipped) {
			fmt.Fprintf(r.out, "--- FAIL: %s (%s skipped a long test)\n", cmp.Or(t.name, "TestMain"), t.pkg)
			r.failed = true
		}
	case "pass", "fail", "skip":
		t.result, t.took = e.Action, e.Time.Sub(t.began)
		r.failed = r.failed || e.Action == "fail"
		if e.Test == "" {
			r.printPackage(t)
		} else if e.Action == "fail" { // at once, since a package of cluster tests can take half an hour
			fmt.Fprint(r.out, t.output.String())
		}
	}
}

// crashed says whether the test's output has the last words of its process.
// "go test" gives those to the test that it has named last, even if that has passed.
func (t *test) crashed() bool { return crashStart.MatchString(t.output.String()) }

// printPackage includes the tests that never ended, since one of them may have caused a crash.
func (r *reporter) printPackage(p *test) {
	for _, t := range r.tests {
		if t.pkg == p.pkg && t != p && p.result == "fail" && t.result != "fail" && (t.result == "" || t.crashed()) {
			fmt.Fprint(r.out, t.output.String())
		}
	}
	for line := range strings.Lines(p.output.String()) {
		if p.result == "fail" || strings.HasPrefix(line, "ok ") {
			fmt.Fprint(r.out, line)
		}
	}
}

func (r *reporter) printCPUTimes() {
	byCPU := slices.SortedStableFunc(slices.Values(r.tests), func(a, b *test) int { return cmp.Compare(a.cpu, b.cpu) })
	for _, t := range byCPU {
		if t.cpu > 0 {
			fmt.Fprintf(r.out, "%7.1f CPU-s in %5.1f s  %s %s\n", t.cpu, t.took.Seconds(), t.pkg, t.name)
		}
	}
}

func (r *reporter) summarize() {
	results := map[string]int{}
	var timed []*test
	for _, t := range r.tests {
		if t.name == "" {
			continue
		}
		results[t.result]++
		if t.result == "skip" && !strings.Contains(t.output.String(), tier.Skipped) {
			reason, _, _ := strings.Cut(t.output.String(), "\n")
			fmt.Fprintf(r.out, "skipped %s %s: %s\n", t.pkg, t.name, strings.TrimSpace(reason))
		}
		if !t.isParent {
			timed = append(timed, t)
		}
	}
	slices.SortFunc(timed, func(a, b *test) int { return cmp.Compare(b.took, a.took) })
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped. The slowest, without their wait for a turn:\n", results["pass"], results["fail"], results["skip"])
	for _, t := range timed[:min(len(timed), slowestShown)] {
		fmt.Fprintf(r.out, "%6.1f s  %s %s\n", t.took.Seconds(), t.pkg, t.name)
	}
}
