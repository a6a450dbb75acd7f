package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/cluster/control/etcdclient"
)

var errDamaged = errors.New("etcd's database is damaged")

// A summary describes one of etcd's database files.
type summary struct {
	applied  position
	members  []*etcdmember.Member
	removed  []uint64 // the IDs of former members
	revision int64
	digest   uint64 // the sum of hashKey over the keys that exist at the revision
}

// inspectDatabase reads all of a database file that etcd does not have open. It checks the values'
// checksums, and that the records agree with each other.
func inspectDatabase(path string) (s summary, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped
	defer reportDamage(&err)
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return s, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		s.readMeta(tx.Bucket(schema.Meta.Name()))
		return errors.Join(tx.ForEach(inspectOrder), s.readMembers(tx), s.readRemoved(tx), s.readKeys(tx))
	})
	return s, err
}

// buckets is the part of a bbolt transaction that inspectRevision needs.
type buckets interface {
	Bucket(name []byte) *bolt.Bucket
}

// inspectRevision returns a database's revision without reading all of it.
func inspectRevision(tx buckets) (revision int64, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer reportDamage(&err)
	var s summary
	s.readMeta(tx.Bucket(schema.Meta.Name()))
	if last, _ := tx.Bucket(schema.Key.Name()).Cursor().Last(); last != nil {
		s.revision = max(s.revision, mvcc.BytesToRev(last).Main)
	}
	return s.revision, nil
}

// reportDamage is deferred, and turns an error or a panic into errDamaged.
func reportDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("bad page: %v", cause)
	}
	if *err != nil {
		*err = fmt.Errorf("%w: %w", errDamaged, *err)
	}
}

func (s *summary) readMeta(meta *bolt.Bucket) {
	number := func(key []byte) uint64 {
		if value := meta.Get(key); value != nil {
			return binary.BigEndian.Uint64(value) // a revision begins with its main part
		}
		return 0
	}
	s.applied = position{number(schema.MetaTermKeyName), number(schema.MetaConsistentIndexKeyName)}
	// A compaction may have removed the newest record. An empty database has revision 1.
	s.revision = max(1, int64(number(schema.ScheduledCompactKeyName)), int64(number(schema.FinishedCompactKeyName)))
}

func (s *summary) readMembers(tx *bolt.Tx) error {
	return tx.Bucket(schema.Members.Name()).ForEach(func(_, value []byte) error {
		s.members = append(s.members, new(etcdmember.Member))
		return json.Unmarshal(value, s.members[len(s.members)-1])
	})
}

func (s *summary) readRemoved(tx *bolt.Tx) error {
	return tx.Bucket(schema.MembersRemoved.Name()).ForEach(func(key, _ []byte) error {
		id, err := types.IDFromString(string(key))
		s.removed = append(s.removed, uint64(id))
		return err
	})
}

// readKeys replays etcd's history of puts and deletions.
func (s *summary) readKeys(tx *bolt.Tx) error {
	live := map[string]*mvccpb.KeyValue{}
	err := tx.Bucket(schema.Key.Name()).ForEach(func(revision, encoded []byte) error {
		kv := new(mvccpb.KeyValue)
		if err := proto.Unmarshal(encoded, kv); err != nil {
			return err
		}
		s.revision = max(s.revision, mvcc.BytesToRev(revision).Main)
		if mvcc.IsTombstone(revision) {
			delete(live, string(kv.Key))
			return nil
		}
		live[string(kv.Key)] = kv
		defer func() { kv.Value = nil }()
		return inspectPut(mvcc.BytesToRev(revision).Main, kv)
	})
	leases := tx.Bucket(schema.Lease.Name())
	for _, kv := range live {
		s.digest += hashKey(kv)
		if kv.Lease != 0 && leases.Get(binary.BigEndian.AppendUint64(nil, uint64(kv.Lease))) == nil {
			return fmt.Errorf("the lease of %q does not exist", kv.Key)
		}
	}
	return err
}

func inspectOrder(_ []byte, bucket *bolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, _ []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return errors.New("keys are out of order")
		}
		previous = key
		return nil
	})
}

func inspectPut(revision int64, kv *mvccpb.KeyValue) error {
	if string(kv.Key) == barrierKey {
		return nil
	}
	if kv.ModRevision != revision || kv.CreateRevision > kv.ModRevision || kv.Version < 1 || kv.Version > kv.ModRevision-kv.CreateRevision+1 {
		return fmt.Errorf("the revisions of %q do not agree", kv.Key)
	}
	return etcdclient.StripChecksum(kv)
}

// hashKey covers what etcd's index holds of a key. The value has a checksum of its own.
func hashKey(kv *mvccpb.KeyValue) uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%d %d %d %s", kv.CreateRevision, kv.ModRevision, kv.Version, kv.Key)
	return hash.Sum64()
}
