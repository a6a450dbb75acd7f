package main

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestEntriesAreListedByNumberUnderTheirSubjects(t *testing.T) {
	journal := fstest.MapFS{
		"subjects.txt": {Data: []byte("# A comment.\n\nTime\n\t100*\n\nDisks\n")},
		"100-b.md":     {Data: []byte("# Listed\n\nStatus: removed.\n")},
		"20-a.md":      {Data: []byte("# A | B\n\nStatus: current.\nSubject: Time.\n")},
	}
	text, err := index(journal)
	want := "| [20](20-a.md) | A \\| B | current |\n| [100](100-b.md) | Listed | removed |\n\n## Disks\n"
	if err != nil || !strings.Contains(text, want) {
		t.Fatalf("got %q and %v, want it to contain %q", text, err, want)
	}

	if key := "|--:|---|---|\n| [100](100-b.md) | Listed | Time |\n\n## Time"; !strings.Contains(text, key) {
		t.Errorf("the key decisions are not %q in %q", key, text)
	}

	journal["3-c.md"] = &fstest.MapFile{Data: []byte("# No subject\n\nStatus: current.\n")}
	if _, err := index(journal); err == nil || !strings.Contains(err.Error(), "3-c.md") {
		t.Errorf("an entry without a subject gave %v", err)
	}
}

func TestBugsAreListedApartWithinTheirSubject(t *testing.T) {
	text, err := index(fstest.MapFS{
		"subjects.txt": {Data: []byte("Time\n\tbugs: 1\n")},
		"1-a.md":       {Data: []byte("# Listed\n\nStatus: current.\n")},
		"2-b.md":       {Data: []byte("# Named\n\nStatus: current.\nSubject: Time (bug).\n")},
		"3-c.md":       {Data: []byte("# Decision\n\nStatus: current.\nSubject: Time.\n")},
	})
	want := "| [3](3-c.md) | Decision | current |\n\n### Bugs that independent checks found\n\n" + tableHead +
		"| [1](1-a.md) | Listed | current |\n| [2](2-b.md) | Named | current |\n"
	if err != nil || !strings.HasSuffix(text, want) {
		t.Errorf("got %q and %v, want it to end in %q", text, err, want)
	}
}
