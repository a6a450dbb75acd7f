package member

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/control/etcdclient"
)

// inspectDatabase reads all of a stopped member's database. etcd would meet a
// bad page on a goroutine of its own, and end the process. Pages have no
// checksums, but our values do.
//
// A database that is ahead of the log shows that the log has lost its end, which
// etcd would take for a torn write.
func inspectDatabase(dir string, log position) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("bad page: %v", cause)
		}
	}()
	db, err := bolt.Open(datadir.ToBackendFileName(dir), 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			if applied := meta.Get(schema.MetaConsistentIndexKeyName); applied != nil && binary.BigEndian.Uint64(applied) > log.Index {
				return fmt.Errorf("the log ends at entry %d, before what the database has applied", log.Index)
			}
		}
		return tx.ForEach(inspectBucket)
	})
}

func inspectBucket(name []byte, bucket *bolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return errors.New("keys are out of order")
		}
		if previous = key; bytes.Equal(name, schema.Key.Name()) {
			return inspectRevision(key, value)
		}
		return nil
	})
}

// inspectRevision checks one put or deletion in etcd's history.
func inspectRevision(revision, encoded []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(encoded, &kv); err != nil || mvcc.IsTombstone(revision) || string(kv.Key) == barrierKey {
		return err
	}
	if kv.ModRevision != mvcc.BytesToRev(revision).Main || kv.CreateRevision > kv.ModRevision || kv.Version < 1 || kv.Version > kv.ModRevision-kv.CreateRevision+1 {
		return fmt.Errorf("the revisions of %q do not agree", kv.Key)
	}
	return etcdclient.Unseal(&kv)
}
