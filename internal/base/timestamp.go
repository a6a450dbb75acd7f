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

// Time returns t as a date, for people to read.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)) }

// Wire implements wire.Message.
func (t *Timestamp) Wire(c *wire.Codec) { wire.Int(c, t) }
