package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type diskWith struct {
	vfs.FS
	free uint64
}

func (d diskWith) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 100 << 30}, nil
}

func TestDeletionsAreRationedUnlessHalfOfTheReserveIsKnownToBeLeft(t *testing.T) {
	for _, c := range []struct {
		free                 uint64
		groupIsLow, rationed bool
	}{{maxReserve / 4, false, true}, {maxReserve * 3 / 4, false, false}, {maxReserve * 3 / 4, true, true}, {10 * maxReserve, true, true}, {10 * maxReserve, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			w := &Monitor{fs: diskWith{free: c.free}}
			admits := func(bytes uint64) bool { return w.AdmitsDeletion(bytes, c.groupIsLow) }
			for range 2 {
				if admits(2*rationBytes) == c.rationed || !admits(rationBytes) || admits(1) == c.rationed {
					t.Errorf("wrongly judged: %+v", c)
				}
				time.Sleep(rationPeriod)
			}
		})
	}
}
