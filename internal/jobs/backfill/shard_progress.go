package backfill

import "bytes"

// A ShardProgress says how far one shard is in the present phase of a build. Progress.Shards has
// one for each shard ID, as a letter, which keeps the report small at thousands of shards.
type ShardProgress byte

// The values of ShardProgress.
const (
	ShardWorking ShardProgress = 'w'
	ShardDelayed ShardProgress = '!' // its task has failed, or its node is slow
	NoShard      ShardProgress = '-' // no live shard has this ID
	ShardDone    ShardProgress = '.'
)

// shardProgress returns the present phase, and how far each shard is in it. Both are empty between phases.
func (d *dispatcher) shardProgress() (task, shards string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.phase == nil {
		return "", ""
	}
	letters := bytes.Repeat([]byte{byte(NoShard)}, d.layout.IDBound())
	for _, shard := range d.shards {
		switch pending := d.phase.pending[shard]; {
		case pending == nil:
			letters[shard] = byte(ShardDone)
		case pending.problem != "":
			letters[shard] = byte(ShardDelayed)
		default:
			letters[shard] = byte(ShardWorking)
		}
	}
	return d.phase.kind.String(), string(letters)
}
