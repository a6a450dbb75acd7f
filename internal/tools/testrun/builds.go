package main

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/tools/testcluster"
)

// builds has the programs that the runs need.
type builds struct {
	dir     string
	cover   bool            // the server counts the blocks that it reaches
	servers map[bool]string // by whether they have the race detector
}

// testLine matches what "-test.list" prints for a test. A benchmark does not run under "go test" either.
var testLine = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// listTests builds the packages' tests without the race detector, and returns them all.
func (b *builds) listTests(patterns []string) ([]testName, error) {
	const withTests = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	packages, err := commandOutput(append([]string{"go", "list", "-tags=" + *tags, "-f", withTests}, patterns...)...)
	if err != nil {
		return nil, err
	}
	dirs := strings.Fields(strings.ReplaceAll(packages, "ledgerline/", ""))
	if err := b.buildTests(dirs, false); err != nil {
		return nil, err
	}
	var tests []testName
	for _, dir := range dirs {
		names, err := outputIn(dir, b.testBinary(dir, false), "-test.list=.", "-test.run=.")
		if err != nil {
			return nil, err
		}
		for _, name := range testLine.FindAllString(names, -1) {
			tests = append(tests, testName{dir, name})
		}
	}
	return tests, nil
}

// buildFor builds what else the runs need. Each test would otherwise spend a second on finding its server up to date.
func (b *builds) buildFor(runs []run) (err error) {
	if _, err := commandOutput("go", "build", "-o", b.dir+"/", "cmd/test2json", "cmd/covdata"); err != nil {
		return err
	}
	var flags, raceDirs []string
	if b.cover {
		flags = []string{"-cover", "-coverpkg=ledgerline/..."}
	}
	b.servers = map[bool]string{}
	if b.servers[false], err = testcluster.Build(flags...); err != nil {
		return err
	}
	for _, r := range runs {
		if r.race != "" && !slices.Contains(raceDirs, r.dir) {
			raceDirs = append(raceDirs, r.dir)
		}
	}
	if len(raceDirs) == 0 {
		return nil
	}
	if b.servers[true], err = testcluster.Build("-race"); err != nil {
		return err
	}
	return b.buildTests(raceDirs, true)
}

// buildTests fails if two packages have the same name, as the go command does.
func (b *builds) buildTests(dirs []string, race bool) error {
	argv := []string{"go", "test", "-c", "-vet=off", "-o", b.testsDir(race) + "/"}
	if race {
		argv = append(argv, "-race", "-tags=invariants")
	} else {
		argv = append(argv, "-tags="+*tags)
	}
	for _, dir := range dirs {
		argv = append(argv, "./"+dir)
	}
	_, err := commandOutput(argv...)
	return err
}

func (b *builds) testsDir(race bool) string { return filepath.Join(b.dir, fmt.Sprint("race-", race)) }

func (b *builds) testBinary(dir string, race bool) string {
	return filepath.Join(b.testsDir(race), path.Base(dir)+".test")
}

// reachedBlocks reads the counters that servers have left in a directory.
func (b *builds) reachedBlocks(dir string) (blocks []string, err error) {
	profile := filepath.Join(dir, "profile")
	if _, err := commandOutput(filepath.Join(b.dir, "covdata"), "textfmt", "-i", dir, "-o", profile); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(profile)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[2] != "0" { // the block, its statements, its count
			blocks = append(blocks, fields[0])
		}
	}
	return blocks, err
}
