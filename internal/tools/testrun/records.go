package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

const recordsFile = ".ci/tests.txt"

// coveredShare ends the coverage list. The last blocks, many of which a test reaches only by chance, would cost
// several times as much as all the others (journal 4050).
const coveredShare = 0.98

const recordsHeader = `# What each cluster test took without the race detector. internal/tools/testrun reads this, and says how to make it
# anew. A test that is missing here runs all the same.
# Columns: package, test, seconds, CPU-seconds, busy cores for each turn, runs in sequence, is in the coverage list.
`

// A testRecord is what a test took when it was measured.
type testRecord struct {
	wall, used float64 // seconds, without the wait for the first turn; and CPU-seconds, with those of the nodes
	cores      float64 // how many were busy, on average, for each turn that the test held; 0 if that is not known
	serial     bool    // the test does not call t.Parallel
	covers     bool    // the test is one of those that together reach nearly all that any test does
}

// unrecorded stands for a test that is newer than the records. It is above the average, so that such a test starts early.
var unrecorded = testRecord{wall: 30, used: 8}

func parseRecords(text string) (map[testName]testRecord, error) {
	records := map[testName]testRecord{}
	for _, line := range entries(text) {
		var n testName
		var r testRecord
		if _, err := fmt.Sscan(line, &n.dir, &n.name, &r.wall, &r.used, &r.cores, &r.serial, &r.covers); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", recordsFile, line, err)
		}
		records[n] = r
	}
	return records, nil
}

func formatRecords(records map[testName]testRecord) string {
	var lines []string
	for n, r := range records {
		lines = append(lines, fmt.Sprintf("%s %s %.1f %.1f %.2f %t %t\n", n.dir, n.name, r.wall, r.used, r.cores, r.serial, r.covers))
	}
	slices.Sort(lines)
	return recordsHeader + strings.Join(lines, "")
}

// A measurement is of one run of a test.
type measurement struct {
	testRecord
	blocks []string // of the server's code, which the test has reached
}

// A recorder collects the measurements of tests that run side by side.
type recorder struct {
	mu       sync.Mutex
	measured map[testName]testRecord
	blocks   map[testName][]int32
	numbers  map[string]int32 // of the blocks
}

func (r *recorder) add(n testName, m measurement) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.measured == nil {
		r.measured, r.blocks, r.numbers = map[testName]testRecord{}, map[testName][]int32{}, map[string]int32{}
	}
	r.measured[n] = m.testRecord
	for _, block := range m.blocks {
		if _, ok := r.numbers[block]; !ok {
			r.numbers[strings.Clone(block)] = int32(len(r.numbers))
		}
		r.blocks[n] = append(r.blocks[n], r.numbers[block])
	}
}

// records makes the coverage list. It adds the test with the most new blocks for its CPU time, until the
// list has coveredShare of the blocks that any test reaches.
func (r *recorder) records() map[testName]testRecord {
	reached := make([]bool, len(r.numbers))
	gain := func(n testName) float64 { return float64(len(r.blocks[n])) / max(r.measured[n].used, 0.1) }
	for count := 0; float64(count) < coveredShare*float64(len(reached)); {
		best := slices.MaxFunc(slices.Collect(maps.Keys(r.blocks)), func(a, b testName) int {
			return cmp.Or(cmp.Compare(gain(a), gain(b)), cmp.Compare(b.dir+b.name, a.dir+a.name))
		})
		record := r.measured[best]
		record.covers = true
		r.measured[best] = record
		count += len(r.blocks[best])
		for _, block := range r.blocks[best] {
			reached[block] = true
		}
		for n, blocks := range r.blocks {
			r.blocks[n] = slices.DeleteFunc(blocks, func(b int32) bool { return reached[b] })
			if len(r.blocks[n]) == 0 {
				delete(r.blocks, n)
			}
		}
	}
	return r.measured
}
