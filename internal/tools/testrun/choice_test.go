package main

import (
	"fmt"
	"maps"
	"reflect"
	"testing"
)

// manyTests returns 256 tests of equal cost. Test0 is listed, and Test1 covers.
func manyTests(changed int) (tests []test) {
	for i := range 256 {
		record := testRecord{used: 10, covers: i == 1}
		tests = append(tests, test{testName{"test/a", fmt.Sprint("Test", i)}, record, i == 0, i < changed})
	}
	return tests
}

func TestTheRaceDetectorKeepsToItsBudgets(t *testing.T) {
	for _, c := range []struct {
		name    string
		changed int
		listed  float64 // the CPU-seconds of Test0
		want    map[reason]int
	}{
		{"few have changed", 12, 10, map[reason]int{isListed: 1, covers: 1, isChanged: 10, isDrawn: 70}},
		{"all have changed", 256, 10, map[reason]int{isListed: 1, covers: 1, isChanged: 16, isDrawn: 64}},
		{"the list exceeds the budget", 12, 2570, map[reason]int{isListed: 1, covers: 1, isChanged: 10, isDrawn: 11}},
	} {
		tests, got := manyTests(c.changed), map[reason]int{}
		tests[0].used = c.listed
		for _, why := range chooseForRace(tests, "1") {
			got[why]++
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}

func TestADrawRepeatsAndOtherDrawsReachEveryTest(t *testing.T) {
	tests, reached := manyTests(0), map[testName]reason{}
	tests[2].used = 2000
	for draw := range 60 {
		chosen := chooseForRace(tests, fmt.Sprint(draw))
		if !maps.Equal(chosen, chooseForRace(tests, fmt.Sprint(draw))) {
			t.Errorf("draw %d has made two choices", draw)
		}
		maps.Copy(reached, chosen)
	}
	if len(reached) != len(tests) {
		t.Errorf("%d tests of %d were ever chosen", len(reached), len(tests))
	}
}

func TestWhichTestsHaveChanged(t *testing.T) {
	const same, short = "func TestSame(t *testing.T) {\n\ta()\n}\n", "func TestShort(t *testing.T) { a() }\n"
	before := short + same + "func TestEdited(t *testing.T) {\n\tif a {\n\t}\n\tb()\n}\n"
	now := same + "func TestEdited(t *testing.T) {\n\tif a {\n\t}\n\tc()\n}\n" + short + "func TestNew(t *testing.T) { a() }\n"
	want := map[testName]bool{{"test/a", "TestEdited"}: true, {"test/a", "TestNew"}: true}
	if got := newTests(before, map[string]string{"test/a": now}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheCoverageListReachesEveryBlockCheaply(t *testing.T) {
	var r recorder
	want := map[testName]testRecord{}
	for _, c := range []struct {
		name   string
		cpu    float64
		blocks []string
		covers bool
	}{
		{"TestCostly", 50, []string{"a", "b", "c"}, false},
		{"TestCheap", 1, []string{"a", "b"}, true},
		{"TestRest", 2, []string{"b", "c"}, true},
		{"TestCostlyButAlone", 99, []string{"d"}, true},
		{"TestWithoutNodes", 1, nil, false},
	} {
		record := testRecord{wall: 3, used: c.cpu, cores: 0.25, serial: true}
		r.add(testName{"test/a", c.name}, measurement{record, c.blocks})
		record.covers = c.covers
		want[testName{"test/a", c.name}] = record
	}
	if got, err := parseRecords(formatRecords(r.records())); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}
