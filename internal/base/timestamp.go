package base

import (
	"time"

	"ledgerline/internal/base/wire"
)

// A Timestamp is an MVCC timestamp: a moment of cluster time, in nanoseconds. Cluster time starts
// at Unix time and stays near it, but nothing may depend on that.
type Timestamp int64

// Add returns the timestamp d after t.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d) }

// Sub returns how long after earlier t is.
func (t Timestamp) Sub(earlier Timestamp) time.Duration { return time.Duration(t - earlier) }

// Stored returns t as the records of jobs have it. That is no time by the wall clock: package timeline gives those.
func (t Timestamp) Stored() time.Time { return time.Unix(0, int64(t)) }

// StoredTimestamp is the inverse of Stored. The zero time gives 0.
func StoredTimestamp(stored time.Time) Timestamp {
	if stored.IsZero() {
		return 0
	}
	return Timestamp(stored.UnixNano())
}

// Wire implements wire.Message.
func (t *Timestamp) Wire(c *wire.Codec) { wire.Int(c, t) }
