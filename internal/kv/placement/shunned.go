package placement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/replica"
)

func (s DiskEpochs) shunnedKey() string { return fmt.Sprint("shunned/", s.Plane.Self()) }

type storedExcuses map[base.ShardID]base.NodeID

// Wire implements wire.Message.
func (e *storedExcuses) Wire(c *wire.Codec) {
	if c.Decoding() {
		*e = storedExcuses{}
	}
	shards := slices.Sorted(maps.Keys(*e))
	wire.Slice(c, &shards, func(c *wire.Codec, shard *base.ShardID) {
		node := (*e)[*shard]
		wire.Uint(c, shard)
		wire.Uint(c, &node)
		if c.Decoding() {
			(*e)[*shard] = node
		}
	})
}

// LoadShunned implements replica.ShunStore. A record's version is the revision of its last write.
func (s DiskEpochs) LoadShunned(ctx context.Context) (record replica.ShunRecord, err error) {
	var response *clientv3.GetResponse
	err = retry(ctx, func() (err error) {
		response, err = s.Plane.Get(ctx, s.shunnedKey())
		return err
	})
	if err != nil || len(response.Kvs) == 0 {
		return record, err
	}
	if err := wire.Unmarshal(response.Kvs[0].Value, (*storedExcuses)(&record.Excused)); err != nil {
		return record, fmt.Errorf("etcd key %s: %w", s.shunnedKey(), err)
	}
	record.Version = response.Kvs[0].ModRevision
	return record, nil
}

// ReplaceShunned implements replica.ShunStore.
func (s DiskEpochs) ReplaceShunned(ctx context.Context, record replica.ShunRecord, epoch uint64) error {
	response, err := s.Plane.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(s.shunnedKey()), "=", record.Version),
			clientv3.Compare(clientv3.Value(s.key()), "<", fmt.Sprintf(epochFormat, epoch, true))).
		Then(clientv3.OpPut(s.shunnedKey(), string(wire.Marshal((*storedExcuses)(&record.Excused))))).
		Commit()
	if err == nil && !response.Succeeded {
		return errors.New("the record of shunned peers changed meanwhile, or the node has started again")
	}
	return err
}
