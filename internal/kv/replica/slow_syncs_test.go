package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/storage/raftlog"
)

// A queued command waits for a third sync, which only a fast disk can afford.
func TestNoCommandIsQueuedWhereSyncsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncTime time.Duration
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(syncTime)
			}
			return nil
		}))
		log, err := raftlog.Open(raftlog.Config{FS: fs, Dir: "log", SegmentBytes: 1 << 20, Synced: func([]raftlog.GroupID) {}, Failed: func(err error) { t.Error(err) }})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		h := &Host{log: log}
		for _, c := range []struct {
			syncs  int
			each   time.Duration
			queues bool
		}{{100, time.Millisecond, true}, {1, time.Minute, true}, {100, 3 * time.Millisecond, false}, {100, time.Millisecond, true}} {
			syncTime = c.each
			for range c.syncs {
				if err := log.SetDiskEpoch(1); err != nil {
					t.Fatal(err)
				}
			}
			if got := h.mayQueue(); got != c.queues {
				t.Errorf("after %d syncs of %v, queueing is %v", c.syncs, c.each, got)
			}
		}
	})
}
