package replica

import (
	"sync/atomic"
	"time"
)

// A sync of the log costs about as much CPU as a whole request, and a log that syncs whenever it has
// something to write does so all the time, however few entries each sync carries. So the log spaces
// its syncs by a fraction of the time that a commit takes. Where that time is mostly the sync itself,
// as on a quiet node with a fast network, nothing is delayed. Where it is mostly the network or the
// queue for the cores, each sync serves several times as many entries.
const (
	syncsPerCommit  = 3
	maxSyncInterval = 3 * time.Millisecond

	// latencySamples is about how many of the latest commits the average covers.
	latencySamples = 64
)

// A commitLatency is a moving average of the time from a proposal to its commit, over all the groups
// that a node leads. Concurrent samples may overwrite each other, which an average can afford.
type commitLatency struct{ average atomic.Int64 }

func (c *commitLatency) observe(took time.Duration) {
	took = min(took, syncsPerCommit*maxSyncInterval) // so one stall hardly moves the average
	average := c.average.Load()
	c.average.Store(average + (int64(took)-average)/latencySamples)
}

// syncInterval is the log's Config.SyncInterval.
func (c *commitLatency) syncInterval() time.Duration {
	return time.Duration(c.average.Load()) / syncsPerCommit
}
