package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// Whoever reads only the end of a run must find each failure's cause there. So this much of it is repeated.
const (
	messagesShown = 4 // the last of a test, since a fatal one comes last
	linesShown    = 8 // the first of a message
	bytesShown    = 400
)

var (
	messageStart = regexp.MustCompile(`^( +\w+\.go:\d+: |panic: |fatal error: |WARNING: DATA RACE|\*\*\* Test killed|FAIL\t|testrun: )`)
	crashStart   = regexp.MustCompile(`(?m)^(panic: |fatal error: )`)
	nodeLog      = regexp.MustCompile(`: the end of .*log:$`)
)

// printFailures names each test that has failed, with its own messages and without its nodes' logs.
func (r *reporter) printFailures(out io.Writer) {
	explained := map[string]bool{}
	// A package comes before its tests, and a test before its subtests.
	for _, t := range slices.Backward(r.tests) {
		if (t.result == "pass" || t.result == "skip") && !(r.failed && t.crashed()) {
			continue
		}
		messages := ownMessages(t.output.String())
		crashed := slices.ContainsFunc(messages, func(m []string) bool { return m[0][0] != ' ' && !strings.HasPrefix(m[0], "FAIL") })
		bystander := t.result == "" || t.name == "" && explained[t.pkg] || t.isParent && len(messages) == 0
		if bystander && !crashed {
			continue
		}
		explained[t.pkg] = true
		fmt.Fprintf(out, "--- FAIL: %s (%s)\n", cmp.Or(t.name, "TestMain"), t.pkg)
		for _, message := range messages[max(0, len(messages)-messagesShown):] {
			for _, line := range message[:min(len(message), linesShown)] {
				fmt.Fprintf(out, "%.*s\n", bytesShown, line)
			}
		}
	}
}

// ownMessages returns the lines of each message in a test's output.
func ownMessages(output string) (messages [][]string) {
	for line := range strings.SplitSeq(output, "\n") {
		if messageStart.MatchString(line) {
			messages = append(messages, nil)
		}
		if last := len(messages) - 1; last >= 0 && line != "" && !strings.Contains(line, "--- FAIL: ") {
			messages[last] = append(messages[last], line)
		}
	}
	return slices.DeleteFunc(messages, func(m []string) bool { return nodeLog.MatchString(m[0]) })
}
