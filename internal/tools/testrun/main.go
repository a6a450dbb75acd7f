// Testrun runs the cluster tests for CI, each in a process of its own. So each test's CPU time is known, with that
// of its nodes, and the longest tests of all packages can start first. The output is that of "go test -json".
//
// Every test runs without the race detector, which costs five times the CPU. Some also run with it: see chooseForRace.
//
//	go run ./internal/tools/testrun -list ./test/...      # what would run, in which order, and why
//	go run ./internal/tools/testrun -record ./test/... | go run ./internal/tools/testreport
//
// The second command makes .ci/tests.txt anew. It needs a quiet machine.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"ledgerline/internal/tools/testcluster"
)

var (
	since       = flag.String("since", testcluster.LastRelease, "a test has changed if its text differs from this `commit`'s")
	draw        = flag.String("draw", "", "the `text` that decides which of the other tests get the race detector")
	all         = flag.Bool("all", false, "run every test with the race detector too")
	changed     = flag.Bool("changed", false, "run only the changed tests: three times, and once with the race detector")
	list        = flag.Bool("list", false, "print the runs, and start none")
	record      = flag.Bool("record", false, "run every test once, measure its time and coverage, and write "+recordsFile)
	timeout     = flag.Duration("timeout", 80*time.Minute, "the limit for a test, which includes its waits for turns")
	turnTimeout = flag.Duration("turn-timeout", 10*time.Minute, "the limit for a test that has its turn; twice that under the race detector")
	tags        = flag.String("tags", "", "run the tests that have these build `tags`, and none with the race detector")
	only        = flag.String("run", "", "leave out the tests whose names do not match this regular `expression`")
)

// changedCount is how often -changed runs a test without the race detector.
const changedCount = 3

func main() {
	flag.Parse()
	if err := runAll(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "testrun:", err)
		os.Exit(1)
	}
}

func runAll(patterns []string) error {
	dir, err := os.MkdirTemp("", "testrun")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	b := &builds{dir: dir, cover: *record}
	tests, err := b.listTests(patterns)
	if err != nil {
		return err
	}
	runs, err := plan(tests)
	if err != nil {
		return err
	}
	if *list {
		for _, r := range runs {
			fmt.Printf("%5.0f s %5.0f CPU-s  %s %s %s\n", r.seconds(), r.cpu(), r.dir, r.name, r.race)
		}
		return nil
	}
	if err := b.buildFor(runs); err != nil {
		return err
	}
	out := newOutput(os.Stdout)
	var measured recorder
	schedule(runs, func(r run, queued func(bool)) {
		measured.add(r.testName, b.execute(r, queued, out))
	})
	if !out.finish() {
		return errors.New("a test has failed")
	}
	if *record {
		return os.WriteFile(recordsFile, []byte(formatRecords(measured.records())), 0o666)
	}
	return nil
}

// plan returns the runs that the flags ask for, in the order in which they are to start.
func plan(names []testName) ([]run, error) {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	tests, err := describe(names, *since)
	if err != nil {
		return nil, err
	}
	reasons := chooseForRace(tests, *draw)
	var runs []run
	for _, t := range tests {
		plain, race := run{test: t}, run{test: t, race: reasons[t.testName]}
		switch {
		case !wanted.MatchString(t.name), *changed && !t.changed:
		case *changed:
			runs = append(runs, slices.Repeat([]run{plain}, changedCount)...)
			runs = append(runs, run{test: t, race: isChanged})
		case *all:
			runs = append(runs, plain, run{test: t, race: isAsked})
		case *record || *tags != "" || race.race == "":
			runs = append(runs, plain)
		default:
			runs = append(runs, plain, race)
		}
	}
	if len(runs) == 0 && !*changed {
		return nil, errors.New("there is no test to run")
	}
	sortLongestFirst(runs)
	return runs, nil
}
