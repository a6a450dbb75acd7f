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
	for free, rationed := range map[uint64]bool{maxReserve / 4: true, maxReserve * 3 / 4: false, 10 * maxReserve: true} {
		synctest.Test(t, func(t *testing.T) {
			w := &Monitor{fs: diskWith{free: free}}
			for range 2 {
				if w.AdmitsDeletion(2*rationBytes) == rationed || !w.AdmitsDeletion(rationBytes) || w.AdmitsDeletion(1) == rationed {
					t.Errorf("with %d bytes free, that deletions are rationed should be %v", free, rationed)
				}
				time.Sleep(rationPeriod)
			}
		})
	}
}
