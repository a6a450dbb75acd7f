package datetime

import (
	"os"
	"path/filepath"
	"testing"
)

// Package time reads ZONEINFO once, so no other test here may call time.LoadLocation.
func TestTheMachinesZoneFilesAreIgnored(t *testing.T) {
	const sevenHoursEast = "TZif" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x00\x00\x00\x01\x00\x00\x00\x01" + "\x00\x00\x62\x70\x00\x00\x00"
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "Japan"), []byte(sevenHoursEast), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("ZONEINFO", dir)
	zone, err := LoadZone("Japan")
	if err != nil {
		t.Fatal(err)
	}
	if got := Offset(0, zone); got != 9*Hour {
		t.Errorf("Japan is %d hours east of UTC", got/Hour)
	}
}
