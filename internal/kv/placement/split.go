package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement/balance"
)

const (
	// MaxShards bounds the live shards.
	MaxShards = 1 << 14
	// maxShardIDs bounds all that there have ever been, and so the records of splits.
	maxShardIDs = 4 * MaxShards
)

// A SplitPhase is how far a split has come. It only advances, and Abandoned can follow only the first two.
type SplitPhase uint8

const (
	// Founding lets the parent's nodes create the children's Raft groups. Nothing is copied yet.
	Founding SplitPhase = iota
	// Copying has the parent's leader fill the children, seal the parent and activate the children.
	Copying
	// Switched is the commit point: requests go to the children. The parent only answers queries about attempts.
	Switched
	// Erased says that nobody asks the parent any more. Each node erases it once it finds that its successors serve.
	Erased
	// Abandoned is the rollback: the children are erased, and the parent goes on.
	Abandoned
)

// A Split is the map's record of one try at splitting a shard.
type Split struct {
	hashspace.Split
	Phase            SplitPhase
	Founders         []base.NodeID // of every child: the parent's nodes when the split began
	Job              int64
	Paused, FullPace bool
	Failure          *pgerr.Error // why it was abandoned, unless its job was cancelled or it gave way to a build

	revision int64 // of the record in etcd
}

// Wire implements wire.Message.
func (s *Split) Wire(c *wire.Codec) {
	s.Split.Wire(c)
	wire.Uint(c, &s.Phase)
	wireNodes(c, &s.Founders)
	wire.Int(c, &s.Job)
	c.Flags(&s.Paused, &s.FullPace)
	wire.Optional(c, &s.Failure)
}

// UnderWay reports whether the split has been neither committed nor rolled back.
func (s Split) UnderWay() bool { return s.Phase <= Copying }

func (s Split) key() string { return fmt.Sprintf("%s%010d", splitPrefix, s.FirstChild) }

func (s Split) put() clientv3.Op { return clientv3.OpPut(s.key(), string(wire.Marshal(&s))) }

// applySplit adds or replaces a record. Records come in the order of their children's IDs, which have no gaps.
func (v *view) applySplit(value []byte, revision int64) error {
	s := Split{revision: revision}
	if err := wire.Unmarshal(value, &s); err != nil {
		return err
	}
	if i, found := findSplit(v.splits, s.FirstChild); found {
		v.splits[i] = s
		return nil
	}
	if int(s.FirstChild) != len(v.assignments) || s.Parent >= s.FirstChild {
		return fmt.Errorf("its shards do not follow the %d that there are", len(v.assignments))
	}
	v.splits = append(v.splits, s)
	for i := range s.Children() {
		first := (i + 1) % len(s.Founders) // so that the children have different leaders
		nodes := slices.Concat(s.Founders[first:], s.Founders[:first])
		v.founding, v.assignments = append(v.founding, nodes), append(v.assignments, balance.Assignment{Nodes: nodes})
	}
	return nil
}

func findSplit(splits []Split, firstChild base.ShardID) (int, bool) {
	return slices.BinarySearchFunc(splits, firstChild, func(s Split, id base.ShardID) int { return int(s.FirstChild) - int(id) })
}

// deriveFromSplits computes the fields that follow from the records.
func (v *view) deriveFromSplits() {
	v.gone = make([]bool, len(v.assignments))
	var switched []hashspace.Split
	for _, s := range v.splits {
		switch s.Phase {
		case Founding:
			v.unfounded = append(v.unfounded, s.Children()...)
		case Switched, Erased:
			switched, v.gone[s.Parent] = append(switched, s.Split), s.Phase == Erased
		case Abandoned:
			for _, child := range s.Children() {
				v.gone[child] = true
			}
		}
	}
	if len(switched) != v.shards.Splits() {
		v.shards = hashspace.Even(v.shards.Founded()).With(switched...)
	}
}

// hosted yields the shards that should have replicas: the live ones, the children that are being
// filled, and the parents that are not erased yet.
func (v *view) hosted(yield func(base.ShardID, balance.Assignment) bool) {
	for id, assignment := range v.assignments {
		if !v.gone[id] && !yield(base.ShardID(id), assignment) {
			return
		}
	}
}

// ShardIDs returns how many IDs have been given to shards, of which some may be gone.
func (m *Map) ShardIDs() int { return len(m.current.Load().assignments) }

// Unfounded returns the children of the splits that are in the phase Founding.
func (m *Map) Unfounded() []base.ShardID { return m.current.Load().unfounded }

// Gone reports whether a shard is an erased parent or an abandoned child. That is for good.
func (m *Map) Gone(shard base.ShardID) bool {
	gone := m.current.Load().gone
	return int(shard) < len(gone) && gone[shard]
}

// Successors returns the live shards that have taken over from one that was split, or none if it was not.
func (m *Map) Successors(shard base.ShardID) []base.ShardID {
	if layout := m.Layout(); layout.IsRetired(shard) {
		return layout.Current([]base.ShardID{shard})
	}
	return nil
}

// Moving reports whether a shard's replicas are being moved.
func (m *Map) Moving(shard base.ShardID) bool { return m.current.Load().assignments[shard].Moving() }

// Splits returns the records of all splits, the oldest first. The caller must not change them.
func (m *Map) Splits() []Split { return m.current.Load().splits }

// SplitInto returns the record of the split that has the given first child.
func (m *Map) SplitInto(firstChild base.ShardID) (s Split, found bool) {
	splits := m.Splits()
	if i, found := findSplit(splits, firstChild); found {
		return splits[i], true
	}
	return s, false
}

// Refresh brings the copy up to date with etcd.
func (m *Map) Refresh(ctx context.Context) error {
	v, err := m.refresh(ctx)
	if err == nil && m.current.Load().revision < v.revision {
		return errors.New("a test keeps this node's shard map stale")
	}
	return err
}

// BeginSplit records a split of s.Parent at s.Cuts, if the guards hold and the map has not changed since
// this node last read it. It chooses the children's IDs and nodes.
func (m *Map) BeginSplit(ctx context.Context, s Split, guards ...clientv3.Cmp) error {
	v := m.current.Load()
	busy := slices.ContainsFunc(v.splits, func(other Split) bool { return other.Parent == s.Parent && other.Phase != Abandoned })
	switch {
	case busy || !slices.Contains(v.shards.Live(), s.Parent) || v.assignments[s.Parent].Moving():
		return errRaced
	case len(v.assignments)+len(s.Cuts) >= maxShardIDs:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a cluster can have at most %d shards in all its life", maxShardIDs)
	}
	s.FirstChild, s.Founders, s.Phase = base.ShardID(len(v.assignments)), v.assignments[s.Parent].Nodes, Founding
	if err := v.commit(ctx, m.plane, []clientv3.Op{s.put()}, guards...); err != nil {
		return err
	}
	return m.Refresh(ctx)
}

// EditSplit changes the record of a split, unless that is no longer in one of the given phases. It depends on
// no other part of the map, so the many splits of a large cluster do not make each other's edits fail.
func (m *Map) EditSplit(ctx context.Context, firstChild base.ShardID, edit func(*Split), in ...SplitPhase) error {
	for {
		v, err := m.refresh(ctx)
		if err != nil {
			return err
		}
		i, found := findSplit(v.splits, firstChild)
		if !found || !slices.Contains(in, v.splits[i].Phase) {
			return nil
		}
		s := v.splits[i]
		edit(&s)
		unchanged := clientv3.Compare(clientv3.ModRevision(s.key()), "=", s.revision)
		response, err := m.plane.Txn(ctx).If(unchanged).Then(announced(s.put())...).Commit()
		if err != nil {
			return err
		} else if response.Succeeded {
			return m.Refresh(ctx)
		}
	}
}

// AbandonSplit rolls a split back, unless it has been switched. The failure may be nil.
func (m *Map) AbandonSplit(ctx context.Context, firstChild base.ShardID, failure *pgerr.Error) error {
	return m.EditSplit(ctx, firstChild, func(s *Split) { s.Phase, s.Failure = Abandoned, failure }, Founding, Copying)
}
