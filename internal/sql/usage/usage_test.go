package usage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestADamagedFileGivesNoCounts(t *testing.T) {
	path, count := filepath.Join(t.TempDir(), "usage"), Count{Reads: 50, LastRead: 1000}
	if err := writeFile(path, &record{[]entry{{7, count}}}); err != nil {
		t.Fatal(err)
	}
	sound, err := os.ReadFile(path)
	if counts := readFile(path); err != nil || counts[7] != count {
		t.Fatalf("a sound file gives %v, %v", counts, err)
	}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 0x40
		for _, damaged := range [][]byte{flipped, sound[:i]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if counts := readFile(path); len(counts) > 0 {
				t.Errorf("%x gives %v", damaged, counts)
			}
		}
	}
}
