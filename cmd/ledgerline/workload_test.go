package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/workload/report"
)

func TestJudgePoolsTheFilesThatRunsWrite(t *testing.T) {
	var stats report.Stats
	stats.Record(0, 7*time.Millisecond, false)
	during := report.Phase{Name: report.During, Seconds: 3}
	stats.Summarize(&during)
	for _, correct := range []bool{true, false} {
		to := outputs{json: filepath.Join(t.TempDir(), "run.json")}
		if err := to.publish(&report.Run{Phases: []report.Phase{during}, Correct: correct}, io.Discard); correct && err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		judge := judgeCommand()
		judge.SetOut(&out)
		err := judge.RunE(judge, []string{to.json, to.json})
		if errors.Is(err, errWrongAnswer) == correct || !strings.Contains(out.String(), "2 builds of 6.0 s") || !strings.Contains(out.String(), "7.0") {
			t.Errorf("correct is %v, and the error %v:\n%s", correct, err, &out)
		}
	}
}
