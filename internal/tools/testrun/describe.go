package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// listedFile names the tests that always get the race detector.
const listedFile = ".ci/race.txt"

// A testName names a top-level test.
type testName struct {
	dir  string // such as test/txn
	name string
}

// A test is all that is known of a test before it runs.
type test struct {
	testName
	testRecord
	listed  bool // listedFile names the test
	changed bool
}

// describe looks the tests up in the committed lists and in git. A list may lack a test, or name one that has gone.
func describe(names []testName, since string) ([]test, error) {
	recorded, err := os.ReadFile(recordsFile)
	if err != nil {
		return nil, err
	}
	records, err := parseRecords(string(recorded))
	if err != nil {
		return nil, err
	}
	listed, err := listedTests()
	if err != nil {
		return nil, err
	}
	changed, err := changedTests(since)
	if err != nil {
		return nil, err
	}
	var tests []test
	for _, n := range names {
		record, ok := records[n]
		if !ok {
			record = unrecorded
		}
		tests = append(tests, test{n, record, listed[n.name], changed[n]})
	}
	return tests, nil
}

// listedTests returns the names of the tests that listedFile has, by their names or by their files.
func listedTests() (map[string]bool, error) {
	list, err := os.ReadFile(listedFile)
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, entry := range entries(string(list)) {
		names[entry] = true
		files, err := filepath.Glob(entry)
		if err != nil {
			return nil, fmt.Errorf("%s: %q: %w", listedFile, entry, err)
		}
		for _, file := range files {
			source, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			for _, function := range testFunction.FindAllStringSubmatch(string(source), -1) {
				names[function[1]] = true
			}
		}
	}
	return names, nil
}

// entries returns the lines of a list that are neither empty nor comments.
func entries(list string) (lines []string) {
	for line := range strings.Lines(list) {
		line = strings.TrimSpace(line)
		if line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	return lines
}

// testFunction matches a test in a file that gofmt has formatted.
var testFunction = regexp.MustCompile(`(?ms)^func ((?:Test|Fuzz)\w+)\((?:[^\n]*}$|.*?^}$)`)

// changedTests returns the tests of the work tree whose text is not in the commit. A move changes no test.
func changedTests(commit string) (map[testName]bool, error) {
	const files = "test/*_test.go"
	edited, err := commandOutput("git", "diff", "--name-only", "--no-renames", commit, "--", files)
	if err != nil {
		return nil, err
	}
	untracked, err := commandOutput("git", "ls-files", "--others", "--exclude-standard", "--", files)
	if err != nil {
		return nil, err
	}
	var before strings.Builder
	now := map[string]string{}
	for _, file := range strings.Fields(edited + untracked) {
		old, _ := commandOutput("git", "show", commit+":"+file) // which fails for a new file
		before.WriteString(old)
		source, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		now[path.Dir(file)] += string(source)
	}
	return newTests(before.String(), now), nil
}

// newTests returns the tests in the directories' sources whose text is not among the earlier sources.
func newTests(before string, sources map[string]string) map[testName]bool {
	tests := map[testName]bool{}
	for dir, source := range sources {
		for _, function := range testFunction.FindAllStringSubmatch(source, -1) {
			if !strings.Contains(before, function[0]) {
				tests[testName{dir, function[1]}] = true
			}
		}
	}
	return tests
}

func commandOutput(argv ...string) (string, error) { return outputIn("", argv...) }

func outputIn(dir string, argv ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir, command.Stderr = dir, &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s%s", argv, err, output, &stderr)
	}
	return string(output), nil
}
