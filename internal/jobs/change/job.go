package change

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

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

// A job is the durable record of one change: a header, and the state of each kind of job, of which all but its own are zero.
// In JSON the parts are one flat object, so no two may have a field of the same name. Their rules see only their own parts (kinds.go).
type job struct {
	header
	indexState
	buildState
	visibilityState
	commitState
	alterState
	stageState
	splitState
	roleState
	setvalState
	reviseState
	bulkState
}

// A header is what every kind of job has.
type header struct {
	// What was asked.
	ID          JobID
	Kind        kind
	Statement   string
	Name        string          // of its index, sequence or check; the first transition resolves it
	Namespace   catalog.TableID `json:",omitzero"` // of the index that it names; since wire.V6
	Table       catalog.TableID `json:",omitempty"`
	Rows        int64           `json:",omitempty"` // an estimate, until the job has counted them
	LockTimeout time.Duration   `json:",omitzero"`  // see Jobs.WithLockTimeout
	Detached    bool            `json:",omitzero"`  // see Jobs.Detached

	// How far it has come.
	Version      uint64         `json:",omitempty"` // published by its last transition
	ReadableAt   base.Timestamp `json:",omitempty"` // of its indexes; it ends only once that has passed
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

func newJob(k kind, statement string) job { return job{header: header{Kind: k, Statement: statement}} }

func (j *header) started() bool { return j.Version != 0 }

func (j *header) ended() bool { return !j.FinishedAt.IsZero() }

// isOver reports whether the job has no change left to make or to undo.
func (j *header) isOver() bool { return j.InFinalState || j.Error != nil && !j.started() }

func (j *header) concernsIndex() bool {
	return j.Kind == createIndex || j.Kind == dropIndex || j.Kind == alterIndex
}

// unchanged is the condition that the job's record is still the one that was read.
func (j *header) unchanged() clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(j.ID.key(activePrefix)), "=", j.revision)
}

// put returns the write that stores the job as an active one.
func (j *job) put() clientv3.Op { return j.putAt(activePrefix) }

func decodeJob(value []byte, revision int64) (job, error) {
	j := job{header: header{revision: revision}}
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

// indexName returns the name that the first transition resolves.
func (j *header) indexName() catalog.Name { return catalog.Name{Namespace: j.Namespace, Local: j.Name} }
