package torture

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/torture/nemesis"
)

func TestADrawnPlanIsReadBack(t *testing.T) {
	drawn, path := drawShape(Config{Seed: 7, Fleet: true, Light: true}), filepath.Join(t.TempDir(), PlanFile)
	n := &nemesis.Nemesis{Config: nemesis.Config{Lease: drawn.Lease}, HasHooks: true}
	var err error
	if drawn.Schedule, err = n.Draw(drawn.Seed, time.Hour, nil); err != nil {
		t.Fatal(err)
	}
	if err := drawn.Save(path); err != nil {
		t.Fatal(err)
	}
	if read, err := LoadPlan(path); err != nil || !reflect.DeepEqual(read, drawn) {
		t.Errorf("the plan came back changed, with error %v", err)
	}
}

func TestABadPlanIsRefused(t *testing.T) {
	const heading = "seed 1 nodes 3 shards 3 lease 2s volatile true\n"
	for text, want := range map[string]string{
		"":                                       ":1: ",
		strings.TrimSpace(heading) + " gentle":   `no variant "gentle"`,
		heading + "1s kill owner 1s":             ":2: ",
		heading + "soon kill owner 1s - 5":       "invalid duration",
		heading + "1s maim owner 1s - 5":         `no fault "maim"`,
		heading + "1s kill king 1s - 5":          `no role "king"`,
		heading + "1s kill-at owner 1s nook 5":   `no detail "nook"`,
		heading + "1s kill-all owner 1s pause 5": `no detail "pause"`,
	} {
		path := filepath.Join(t.TempDir(), PlanFile)
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadPlan(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
