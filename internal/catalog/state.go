package catalog

import (
	"fmt"
	"slices"
)

// A State is a rung on the ladder that an index climbs when it is created and
// descends when it is dropped (Rae et al., "Online, Asynchronous Schema Change
// in F1", VLDB 2013):
//
//	create:  absent → delete-only → write-only → backfilled → readable
//	drop:    readable → write-only → delete-only → absent
//
// Nodes learn of a new version at different times, but leases keep them within
// one version of each other, and an index moves one rung per version. So it is
// enough that each rung is safe beside its neighbours:
//
//   - Nobody inserts an entry until everybody deletes them. Otherwise a node
//     that knew nothing of the index would delete a row and orphan its entry.
//   - Nobody reads until everybody inserts, and the backfill has added the
//     rows that were written before that. Otherwise a read would miss a row.
type State uint8

// The rungs, lowest first.
const (
	Absent State = iota
	DeleteOnly
	WriteOnly
	Backfilled
	Readable
)

// Deletes reports whether a write removes the entry of the row that it replaces.
func (s State) Deletes() bool { return s >= DeleteOnly }

// Inserts reports whether a write adds an entry for its row.
func (s State) Inserts() bool { return s >= WriteOnly }

// Reads reports whether a statement may answer from the index.
func (s State) Reads() bool { return s == Readable }

// Up returns the next state of an index that is being created.
func (s State) Up() State { return min(s+1, Readable) }

// Down returns the next state of an index that is being dropped. To a node,
// backfilled and write-only are the same, so the way down needs only one of them.
func (s State) Down() State {
	switch s {
	case Readable:
		return WriteOnly
	case Backfilled, WriteOnly:
		return DeleteOnly
	default:
		return Absent
	}
}

var stateNames = []string{"absent", "delete-only", "write-only", "backfilled", "readable"}

func (s State) String() string { return stateNames[s] }

// MarshalText stores a state by name, which outlives a change to the ladder.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (s *State) UnmarshalText(name []byte) error {
	i := slices.Index(stateNames, string(name))
	if i < 0 {
		return fmt.Errorf("unknown index state %q", name)
	}
	*s = State(i)
	return nil
}
