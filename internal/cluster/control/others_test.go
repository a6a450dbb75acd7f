package control

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestADamagedListOfNodesNamesNoStranger(t *testing.T) {
	t.Parallel()
	dir, addresses := t.TempDir(), []string{"a.test:5433", "b.test:5433"}
	read := func() []string {
		record := readOthers(dir)
		return slices.Concat(record.Addresses, record.Leaving)
	}
	if err := writeOthers(dir, newOthersRecord(addresses[:1], addresses[1:])); err != nil || !slices.Equal(read(), addresses) {
		t.Fatalf("read %q back: %v", read(), err)
	}
	path := filepath.Join(dir, othersFile)
	intact, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := read(); got != nil && !slices.Equal(got, addresses) {
			t.Fatalf("%q is read as %q", damaged, got)
		}
	}
}
