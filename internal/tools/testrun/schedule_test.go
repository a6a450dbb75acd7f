package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each turn takes a tenth of a second to get. TestSilent needs none.
func TestTheLongestStartFirstAndSerialRunsNeverOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		add := func(runs []run, name string, seconds float64, serial bool, count int) []run {
			r := run{test: test{testName: testName{"test/a", name}, testRecord: testRecord{wall: seconds, serial: serial}}}
			return append(runs, slices.Repeat([]run{r}, count)...)
		}
		runs := add(add(add(add(nil, "TestShort", 1, false, 20), "TestSerial", 5, true, 9), "TestSilent", 30, false, 6), "TestLong", 20, false, 2)
		sortLongestFirst(runs)
		line, serial := make(chan bool, 1), make(chan bool, 1)
		var mu sync.Mutex
		first, count, began := map[string]time.Duration{}, 0, time.Now()
		schedule(runs, func(r run, queued func(bool)) {
			mu.Lock()
			if _, ok := first[r.name]; !ok {
				first[r.name] = time.Since(began)
			}
			count++
			mu.Unlock()
			if r.serial {
				select {
				case serial <- true:
					defer func() { <-serial }()
				default:
					t.Error("two serial runs overlap")
				}
			}
			if r.name != "TestSilent" {
				queued(true)
				line <- true
				time.Sleep(100 * time.Millisecond)
				<-line
				queued(false)
			}
			time.Sleep(time.Duration(r.wall) * time.Second)
		})
		want := map[string]time.Duration{"TestSerial": 0, "TestSilent": 0, "TestLong": time.Second, "TestShort": 1100 * time.Millisecond}
		if took := time.Since(began); count != len(runs) || !maps.Equal(first, want) || took > 50*time.Second {
			t.Errorf("%d runs of %d took %v, and began at %v", count, len(runs), took, first)
		}
	})
}

// The sample's tests end in each way that a process can.
func TestOnlyATestThatEndsWellPasses(t *testing.T) {
	b := &builds{dir: t.TempDir()}
	if _, err := commandOutput("go", "build", "-o", b.dir+"/", "cmd/test2json"); err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join("testdata", "sample")
	if err := b.buildTests([]string{dir}, false); err != nil {
		t.Fatal(err)
	}
	for name, passes := range map[string]bool{
		"TestPasses": true, "TestSkips": true,
		"TestFails": false, "TestPanics": false, "TestExits": false, "TestIsKilled": false, "TestIsMissing": false,
	} {
		var events strings.Builder
		out := newOutput(&events)
		b.execute(run{test: test{testName: testName{dir, name}}}, func(bool) {}, out)
		b.execute(run{test: test{testName: testName{dir, "TestPasses"}}}, func(bool) {}, out)
		named := strings.Contains(events.String(), fmt.Sprintf(`"Action":"fail","Package":"ledgerline/%s","Test":%q`, dir, name))
		if out.finish() != passes || named == passes {
			t.Errorf("%s gave\n%s", name, &events)
		}
	}
}

func TestTheCommittedListsAreWellFormed(t *testing.T) {
	t.Chdir("../../..")
	if _, err := os.Stat(".git"); err != nil {
		t.Skip("this needs git's history")
	}
	tests, err := describe([]testName{{"test/torture", "TestSeeds"}, {"test/none", "TestNew"}}, "HEAD")
	if err != nil {
		t.Fatal(err)
	}
	if known, unknown := tests[0], tests[1]; !known.listed || known.cores == 0 || unknown.listed || unknown.testRecord != unrecorded {
		t.Errorf("got %+v", tests)
	}
}
