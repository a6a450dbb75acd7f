package catalog

import (
	"fmt"
	"slices"
)

// A State is one of the states that an index passes through when it is created or dropped
// (Rae et al., "Online, Asynchronous Schema Change in F1", VLDB 2013):
//
//	create:  absent → delete-only → write-only → backfilled → readable
//	drop:    readable → write-only → delete-only → absent
//
// Nodes learn of a new version at different times, but schema leases keep them within one
// version of each other, and an index moves one state per version. So it is enough that
// each state is safe beside its neighbours:
//
//   - Nobody inserts an entry until everybody deletes them. Otherwise a node
//     that knew nothing of the index would delete a row and orphan its entry.
//   - Nobody reads until everybody inserts, and the job has added the
//     rows that were written before that. Otherwise a read would miss a row.
//
// F1 backfills in the write-only state, so every write pays for the index throughout a long
// build. Here the bulk of that work is done while the index is still absent: the catalog
// has its name and id, but no statement touches it. The job then climbs the states, and
// adds the entries of the writes that it has missed meanwhile (package catchup).
type State uint8

// The states, in the order of creation.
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

// Down returns the next state of an index that is being dropped. Backfilled and
// write-only maintain the index alike, so a drop needs only one of them.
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

// MarshalText stores a state by name, so that stored catalogs survive the addition of a
// state.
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
