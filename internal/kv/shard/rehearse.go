package shard

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/replica"
)

// Rehearse is a replica.Rehearsal on a store. Of applier.apply it repeats only what decides whether an SST set is taken.
func Rehearse(s pebble.Reader, id base.ShardID, isChild bool) (try func(entry []byte) error, err error) {
	next, err := loadState(s, id, isChild)
	return func(entry []byte) error {
		var cmd command
		if err := wire.Unmarshal(entry, &cmd); err != nil {
			return err
		}
		next.filling = next.filling && cmd.Activation == nil
		if cmd.Index != nil {
			next.advanceIndex(cmd.Index.Index, cmd.Index.To)
		}
		set := cmd.SSTSet
		if set == nil || !next.takes(set.Index, set.Snapshot) {
			return nil
		}
		if held, err := getRecord(s, set.markerKey(id), new(wire.Empty)); held || err != nil {
			return err
		}
		return fmt.Errorf("%w: it does not name the files of index %d", replica.ErrStoreLacksData, set.Index)
	}, err
}
