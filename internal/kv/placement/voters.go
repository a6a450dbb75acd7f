package placement

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
)

var errRecordChanged = errors.New("the voter record changed meanwhile")

// Voters keeps the shards' voter records in etcd. It implements replica.VoterStore.
// The records are not part of each node's copy of the map: a replica that needs one
// needs it fresh, and every edit of the map wakes every node.
type Voters struct{ Plane *control.Plane }

func votersKey(shard base.ShardID) string { return fmt.Sprint("voters/", shard) }

type storedVoters []base.NodeID

// Wire implements wire.Message.
func (v *storedVoters) Wire(c *wire.Codec) { wireNodes(c, (*[]base.NodeID)(v)) }

// Load returns a shard's record. Its version is the revision of its last write.
func (v Voters) Load(ctx context.Context, shard base.ShardID) (record replica.VoterRecord, err error) {
	response, err := v.Plane.IdempotentTxn(ctx).Then(clientv3.OpGet(votersKey(shard)), clientv3.OpGet(builtKey(shard))).Commit()
	if err != nil {
		return record, err
	}
	for _, kv := range response.Responses[0].GetResponseRange().Kvs {
		if err := wire.Unmarshal(kv.Value, (*storedVoters)(&record.Nodes)); err != nil {
			return record, fmt.Errorf("etcd key %s: %w", votersKey(shard), err)
		}
		record.Version = kv.ModRevision
	}
	for _, kv := range response.Responses[1].GetResponseRange().Kvs {
		if err := record.Built.UnmarshalText(kv.Value); err != nil {
			return record, fmt.Errorf("etcd key %s: %w", builtKey(shard), err)
		}
	}
	return record, nil
}

// Replace writes a shard's record, if that still has the given version.
func (v Voters) Replace(ctx context.Context, shard base.ShardID, version int64, nodes []base.NodeID) (int64, error) {
	key := votersKey(shard)
	response, err := v.Plane.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(key), "=", version)).
		Then(clientv3.OpPut(key, string(wire.Marshal((*storedVoters)(&nodes))))).
		Commit()
	if err != nil {
		return 0, err
	}
	if !response.Succeeded {
		return 0, errRecordChanged
	}
	return response.Header.Revision, nil
}
