package replica

import (
	"testing"

	"ledgerline/internal/raftlog"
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
		{"a large write, stride by stride", 16 * raftlog.StrideBytes, stallTicks / 2, true},
		{"a large write on a busy disk", raftlog.StrideBytes, 2 * stallTicks, true},
		{"a large write that hangs", raftlog.StrideBytes, 2 * bulkStallTicks, false},
	} {
		watch, keepsUp := stallWatch{}, true
		for now := range int64(2 * bulkTicks) {
			synced := min(c.appended, raftlog.Position(now/c.ticksPerSync)*raftlog.StrideBytes)
			keepsUp = watch.keepsUp(synced, c.appended, now) && keepsUp
		}
		if keepsUp != c.keepsUp {
			t.Errorf("%s: the disk keeps up: %v", c.name, keepsUp)
		}
	}
}
