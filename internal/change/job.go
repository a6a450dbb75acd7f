package change

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

// The keys of jobs in etcd. Each prefix is followed by a job's id.
const (
	counterKey       = "jobs/counter"
	activePrefix     = "jobs/active/"
	endedPrefix      = "jobs/ended/"
	progressPrefix   = "jobs/progress/" // apart from the record, which it would keep changing
	duplicatesPrefix = "jobs/duplicates/"
)

// A JobID names a job. They count from 1.
type JobID int64

func (id JobID) key(prefix string) string { return fmt.Sprintf("%s%012d", prefix, id) }

type kind string

const (
	createTable   kind = "create table"
	dropTable     kind = "drop table"
	truncateTable kind = "truncate table"
	createIndex   kind = "create index"
	dropIndex     kind = "drop index"
	alterIndex    kind = "alter index"
)

// A job is the durable record of one change.
type job struct {
	// What was asked.
	ID              JobID
	Kind            kind
	Statement       string
	Name            string         // of the table or index; it is resolved by the first step
	NewTable        *catalog.Table `json:",omitempty"`
	NewIndex        *catalog.Index `json:",omitempty"`
	Visible         bool           `json:",omitempty"`
	RestartIdentity bool           `json:",omitempty"`
	Rows            int64          `json:",omitempty"` // an estimate, until the backfill has counted them

	// How far it has come. Only the owner writes these.
	Table      catalog.TableID `json:",omitempty"`
	Index      store.IndexID   `json:",omitempty"`
	State      catalog.State
	Version    uint64          `json:",omitempty"` // published by its last move
	Snapshot   clock.Timestamp `json:",omitempty"` // of the backfill
	ReadableAt clock.Timestamp `json:",omitempty"`
	Arrived    bool            `json:",omitempty"` // it has made its last move

	// How it is steered. Any node writes these.
	Paused   bool         `json:",omitempty"`
	FullPace bool         `json:",omitempty"`
	Error    *pgerr.Error `json:",omitempty"` // why it is or was rolled back

	StartedAt  time.Time
	FinishedAt time.Time `json:",omitzero"`
	Profile    string    `json:",omitempty"` // where the time went, for people

	revision int64 // of the record in etcd
}

func (j *job) started() bool { return j.Version != 0 }

func (j *job) ended() bool { return !j.FinishedAt.IsZero() }

func (j *job) concernsIndex() bool {
	return j.Kind == createIndex || j.Kind == dropIndex || j.Kind == alterIndex
}

// unchanged is the condition that the job's record is still the one that was read.
func (j *job) unchanged() clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(j.ID.key(activePrefix)), "=", j.revision)
}

// put returns the write that stores the job as an active one.
func (j *job) put() clientv3.Op { return putJSON(j.ID.key(activePrefix), j) }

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

// encode is for values that are known to have an encoding: definitions are
// tried by checkSize before they are recorded.
func encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("change: cannot encode a %T: %v", value, err))
	}
	return data
}
