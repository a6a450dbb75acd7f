package shardapi

import "ledgerline/internal/base"

// The change feed gives each change of a commit a position of its own, among the timestamps just below the commit's
// (sql/replication/lsn.go). Two rules keep those positions apart from all others. Commits have timestamps only on a
// grid, and changes lie between its points. And a commit is so far above the one before it on each of its shards
// that all its changes fit in between.

const (
	// GridStep is the distance between two timestamps that a commit may have.
	GridStep = 4
	// PositionsPerWrite is the most positions that the feed needs for one write.
	PositionsPerWrite = 16
	// sharedPositions allows for small commits on other shards that get the same timestamp. The feed sends them as one.
	sharedPositions = 256
)

// A Spacing is how many timestamps an attempt needs for itself, up to its own. The zero Spacing is that of a cluster
// below wire.V8, and asks neither for room nor for the grid.
type Spacing uint32

// SpacingFor returns that of an attempt with so many writes, on all its shards together.
func SpacingFor(writes int) Spacing { return Spacing(sharedPositions + PositionsPerWrite*writes) }

// After returns the first timestamp that the attempt may have after a commit or a read.
func (s Spacing) After(earlier base.Timestamp) base.Timestamp {
	return s.From(earlier + base.Timestamp(max(s, 1)))
}

// From returns the first timestamp that the attempt may have from a given one on.
func (s Spacing) From(least base.Timestamp) base.Timestamp {
	if s == 0 {
		return least
	}
	return GridCeiling(least)
}

// GridFloor returns the last point of the grid that is not above a timestamp.
func GridFloor(t base.Timestamp) base.Timestamp { return t - t%GridStep }

// GridCeiling returns the first point of the grid that is not below a timestamp.
func GridCeiling(t base.Timestamp) base.Timestamp { return GridFloor(t + GridStep - 1) }
