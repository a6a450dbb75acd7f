package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/raftlog"
)

// ErrStoreLacksData reports that files which a store does not name may hold the last copy of some data.
var ErrStoreLacksData = errors.New("the store lacks data, as if the end of its manifest were damaged")

// A Rehearsal returns a function that is given a shard's unapplied commands in order, and changes nothing. That
// fails with ErrStoreLacksData at a sideloaded command whose data Machine.Apply would have to fetch.
type Rehearsal func(base.ShardID) (try func(command []byte) error, err error)

// CheckStore fails if a store has lost data that the log in dir, as in Config, cannot bring back.
// It is for a node whose Host is not open yet.
func CheckStore(fs vfs.FS, dir string, placement Placement, self base.NodeID, store pebble.Reader, rehearse Rehearsal) (err error) {
	log, corrupt := raftlog.Open(raftlog.Config{FS: disk.Retrying(fs), Dir: fs.PathJoin(dir, LogDir)})
	if corrupt == nil {
		defer func() { err = errors.Join(err, log.Close()) }()
	} else if !errors.Is(corrupt, raftlog.ErrCorrupt) {
		return corrupt
	}
	for shard := range base.ShardID(placement.ShardIDs()) {
		if placement.Gone(shard) || slices.Contains(placement.Unfounded(), shard) {
			continue
		}
		sole := slices.Equal(placement.Replicas(shard), []base.NodeID{self})
		if corrupt != nil && sole {
			return fmt.Errorf("%w, so it may be that %w; no other node has shard %d; %s", corrupt, ErrStoreLacksData, shard, trustHint)
		} else if corrupt != nil {
			continue // Open sets the log aside, and the replica catches up
		}
		applied, err := loadApplied(store, appliedKey(shard))
		if err != nil {
			return err
		}
		group := log.Group(raftlog.GroupID(shard))
		state, _ := group.State()
		// A crash can leave the log of a replica that has been erased, but not of a shard's only one.
		if erased := applied.blank() && !sole; erased || state.LostData {
			continue
		}
		if !group.Continues(applied.index) {
			err = ErrStoreLacksData
		} else if sole { // any other fetches sideloaded data from a peer
			err = rehearseLog(group, applied.index, shard, rehearse)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

// rehearseLog tries all the commands after an index, since a shard's only replica commits whatever it has logged.
func rehearseLog(log *raftlog.Group, applied uint64, shard base.ShardID, rehearse Rehearsal) error {
	try, err := rehearse(shard)
	last, _ := log.Last()
	for index := applied + 1; index <= last && err == nil; index++ {
		var entries []*raftpb.Entry
		entries, err = log.Entries(index, index+1, 0)
		if err == nil && entries[0].GetType() != raftpb.EntryConfChange && len(entries[0].GetData()) > 0 {
			err = try(entries[0].GetData())
		}
	}
	return err
}
