package replica

import (
	"testing"

	"ledgerline/internal/storage/raftlog"
)

func TestABusyDiskIsNotASlowOne(t *testing.T) {
	for _, c := range []struct {
		name         string
		appended     raftlog.Position
		ticksPerSync int64
		keepsUp      bool
	}{
		{"a small write", 100, stallTicks / 2, true},
		{"a small write that stalls", 100, 2 * stallTicks, false},
		{"a large write, synced in steps", 16 * raftlog.BytesPerSync, stallTicks / 2, true},
		{"a large write on a busy disk", raftlog.BytesPerSync, 2 * stallTicks, true},
		{"a large write that hangs", raftlog.BytesPerSync, 2 * bulkStallTicks, false},
	} {
		watch, keepsUp := stallDetector{}, true
		for now := range int64(2 * bulkTicks) {
			synced := min(c.appended, raftlog.Position(now/c.ticksPerSync)*raftlog.BytesPerSync)
			keepsUp = watch.keepsUp(synced, c.appended, now) && keepsUp
		}
		if keepsUp != c.keepsUp {
			t.Errorf("%s: the disk keeps up: %v", c.name, keepsUp)
		}
	}
}
