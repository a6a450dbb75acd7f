package history

import (
	"context"
	"encoding/json"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
)

// A copy of a lone node has the cluster's id and its times, but other rows from some moment on. So a backup leaves a record
// at its snapshot. A cluster that has the record has that snapshot's rows, and it lasts as long as they do.

func backupKey(snapshot base.Timestamp) string { return keysFrom(snapshot) + "backup" }

// MarkBackup records that a backup has taken a snapshot.
func MarkBackup(ctx context.Context, etcd clientv3.KV, snapshot base.Timestamp) error {
	value, _ := json.Marshal(Record{At: snapshot, Backup: true}) // it has only plain fields
	_, err := etcd.Put(ctx, backupKey(snapshot), string(value))
	return err
}

// HasBackup reports whether there is that record.
func HasBackup(ctx context.Context, etcd clientv3.KV, snapshot base.Timestamp) (bool, error) {
	reply, err := etcd.Get(ctx, backupKey(snapshot), clientv3.WithCountOnly())
	return err == nil && reply.Count > 0, err
}
