package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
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
// etcd would take for a torn write. A sound one gives the state its roster.
func inspectDatabase(dir string, state *status) (err error) {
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
		var applied uint64
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
				applied = binary.BigEndian.Uint64(index)
			}
		}
		if applied > state.Log.Index {
			return fmt.Errorf("the log ends at entry %d, before what the database has applied", state.Log.Index)
		}
		members, err := readMembers(tx)
		state.Roster = newRoster(applied, members, state.ID, state.Address)
		return errors.Join(err, tx.ForEach(inspectBucket))
	})
}

func readMembers(tx *bolt.Tx) (members []*membership.Member, err error) {
	if bucket := tx.Bucket(schema.Members.Name()); bucket != nil {
		err = bucket.ForEach(func(_, value []byte) error {
			members = append(members, new(membership.Member))
			return json.Unmarshal(value, members[len(members)-1])
		})
	}
	return members, err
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
