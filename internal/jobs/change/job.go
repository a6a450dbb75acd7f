package change

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/minio/minlz"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// The keys of jobs in etcd. Each prefix is followed by a job's id.
const (
	counterKey       = "jobs/counter"
	recordedKey      = "jobs/recorded" // written with each new record, so etcd counts them
	activePrefix     = "jobs/active/"
	endedPrefix      = "jobs/ended/"
	progressPrefix   = "jobs/progress/" // separate from the record, so that progress does not fail its compare-and-swap
	duplicatesPrefix = "jobs/duplicates/"
)

// A JobID names a job. They count from 1.
type JobID int64

func (id JobID) key(prefix string) string { return fmt.Sprintf("%s%012d", prefix, id) }

type kind string

const (
	changeTables  kind = "change tables" // since wire.V3, in place of the next three
	createTable   kind = "create table"
	dropTable     kind = "drop table"
	truncateTable kind = "truncate table"
	createIndex   kind = "create index"
	dropIndex     kind = "drop index"
	alterIndex    kind = "alter index"
	splitShards   kind = "split shards" // since wire.V3
	changeRole    kind = "change role"  // since wire.V3
	setval        kind = "setval"       // since wire.V3
	noteLoss      kind = "note loss"    // since wire.V3
)

// A job is the durable record of one change.
type job struct {
	// What was asked.
	ID              JobID
	Kind            kind
	Statement       string
	Name            string              // of the table or index; it is resolved by the first step
	NewTable        *catalog.Table      `json:",omitempty"`
	NewIndex        *catalog.Index      `json:",omitempty"`
	Role            *catalog.RoleChange `json:",omitempty"`
	Setval          *catalog.Setval     `json:",omitempty"`
	Visible         bool                `json:",omitempty"`
	RestartIdentity bool                `json:",omitempty"`
	Rows            int64               `json:",omitempty"` // an estimate, until the backfill has counted them
	LockTimeout     time.Duration       `json:",omitzero"`  // see Jobs.WithLockTimeout
	Detached        bool                `json:",omitzero"`  // see Jobs.Detached
	// SideLog says that the backfill runs while the index is absent, and a catch-up follows. A job that
	// was recorded before the cluster had reached wire.V3 backfills in the write-only state.
	SideLog bool `json:",omitzero"`
	// Replaces makes a build a REINDEX, since wire.V3. Once the new index is readable, it takes the name
	// of this one, and the job goes on as a drop of this one.
	Replaces base.IndexID `json:",omitzero"`
	// These are of the kind changeTables. Changes are removed as they are installed.
	Changes    changeList           `json:",omitempty"`
	Roles      []catalog.RoleChange `json:",omitempty"` // they are installed after the Changes
	Withheld   []catalog.TableID    `json:",omitempty"` // they are offline until both are installed
	Alteration *catalog.Alteration  `json:",omitempty"` // until it is in the catalog
	Spare      base.IndexID         `json:",omitzero"`  // see catalog.Alteration.Builds; 0 unless the job began with one
	Gate       base.IndexID         `json:",omitzero"`  // which the transaction's rows close; 0 if it has none
	Gateway    base.NodeID          `json:",omitzero"`  // which commits those
	Patience   time.Duration        `json:",omitzero"`  // how long that may take
	Phase      phase                `json:",omitzero"`  // the gateway sets it too, to report its commit
	Ready      bool                 `json:",omitzero"`  // the rows may commit
	Retiring   []catalog.TableID    `json:",omitempty"`
	LeftOpen   []base.IndexID       `json:",omitempty"` // the indexes of an ALTER TABLE whose gates close only with its last
	CopiedAt   base.Timestamp       `json:",omitzero"`  // the snapshot of a new primary index
	FilledAt   base.Timestamp       `json:",omitzero"`
	// Scanned lists, for each foreign key that is being validated, the hashes whose rows have parents.
	Scanned map[base.IndexID]hashRanges `json:",omitempty"`
	// EnforcesKeys says that it has added a foreign key as NOT VALID. It ends only when no commit can escape that.
	EnforcesKeys bool `json:",omitzero"`

	// A split raises the number of shards to SplitTo, or halves those that are TooLarge.
	SplitTo  int            `json:",omitzero"`
	TooLarge []base.ShardID `json:",omitzero"`

	// How far it has come. Only the owner writes these.
	Table        catalog.TableID `json:",omitempty"`
	Index        base.IndexID    `json:",omitempty"`
	State        catalog.State
	Version      uint64         `json:",omitempty"` // published by its last transition
	Snapshot     base.Timestamp `json:",omitempty"` // of the backfill
	CaughtUp     base.Timestamp `json:",omitzero"`  // the index has the entries of all writes up to it; 0 until the backfill is done
	Duplicated   []base.ShardID `json:",omitzero"`  // the shards on which a unique index had duplicates at Snapshot
	ReadableAt   base.Timestamp `json:",omitempty"`
	Round        uint8          `json:",omitempty"` // of validation
	Closing      bool           `json:",omitempty"` // this round's scan was clean, so the gate may be closed
	Restarts     int            `json:",omitzero"`  // of a build, after an inconclusive failure
	InFinalState bool           `json:",omitempty"` // it has made its last catalog change, but may still run

	// What operators have asked for, and why it failed. Any node writes these.
	Paused     bool         `json:",omitempty"`
	FullPace   bool         `json:",omitempty"`
	SkipSearch bool         `json:",omitempty"` // it is to end without the whole list of duplicates
	Error      *pgerr.Error `json:",omitempty"` // why it is or was rolled back

	StartedAt  time.Time
	FinishedAt time.Time `json:",omitzero"`
	Profile    string    `json:",omitempty"` // where the time went, for people

	revision int64 // of the record in etcd
}

func (j *job) started() bool { return j.Version != 0 }

// queued reports whether the job has yet to reserve or change anything.
func (j *job) queued() bool { return !j.started() || j.Kind == changeTables && j.Phase == admitting }

func (j *job) ended() bool { return !j.FinishedAt.IsZero() }

// A changeList is stored compressed if it is long. Definitions repeat themselves, and a first migration may have hundreds.
type changeList []catalog.Change

// MarshalJSON implements json.Marshaler.
func (l changeList) MarshalJSON() ([]byte, error) {
	const short = 16 << 10
	plain, err := json.Marshal([]catalog.Change(l))
	if err != nil || len(plain) <= short || len(plain) > minlz.MaxBlockSize {
		return plain, err
	}
	compressed, err := minlz.Encode(nil, plain, minlz.LevelFastest)
	if err != nil || 2*len(compressed) > len(plain) {
		return plain, err
	}
	return json.Marshal(compressed)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *changeList) UnmarshalJSON(data []byte) (err error) {
	var compressed []byte
	if data[0] == '"' && json.Unmarshal(data, &compressed) == nil {
		if data, err = minlz.Decode(nil, compressed); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, (*[]catalog.Change)(l))
}

// alters reports whether the job is an ALTER TABLE that visits the rows. Its kind is createIndex during each of its builds.
func (j *job) alters() bool { return j.Spare != 0 }

func (j *job) concernsIndex() bool {
	return j.Kind == createIndex || j.Kind == dropIndex || j.Kind == alterIndex
}

// unchanged is the condition that the job's record is still the one that was read.
func (j *job) unchanged() clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(j.ID.key(activePrefix)), "=", j.revision)
}

// put returns the write that stores the job as an active one.
func (j *job) put() clientv3.Op { return j.putAt(activePrefix) }

func decodeJob(value []byte, revision int64) (job, error) {
	j := job{revision: revision}
	if err := json.Unmarshal(value, &j); err != nil {
		return j, fmt.Errorf("decoding a job: %w", err)
	}
	return j, nil
}

// load reads a job, active or ended.
func (js *Jobs) load(ctx context.Context, id JobID) (job, error) {
	reply, err := js.Plane.Txn(ctx).Then(clientv3.OpGet(id.key(activePrefix)), clientv3.OpGet(id.key(endedPrefix))).Commit()
	if err != nil {
		return job{}, err
	}
	for _, response := range reply.Responses {
		if found := response.GetResponseRange().Kvs; len(found) > 0 {
			return decodeJob(found[0].Value, found[0].ModRevision)
		}
	}
	return job{}, pgerr.New(pgerr.UndefinedObject, "job %d does not exist", id)
}

func putJSON(key string, value any) clientv3.Op { return clientv3.OpPut(key, string(encode(value))) }

// encode panics on a value that has no JSON encoding. No user's definition can cause that, because
// CheckLimits encodes each before it is recorded.
func encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("change: cannot encode a %T: %v", value, err))
	}
	return data
}
