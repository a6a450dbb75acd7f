package change

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
)

// A Report is what users are shown of a job. Zero values stand for NULL.
type Report struct {
	ID                    JobID
	Statement, IndexName  string
	Namespace             catalog.TableID // of the index
	Table                 catalog.TableID
	Index                 base.IndexID
	Building              bool   // an unfinished CREATE INDEX
	Status                string // running, paused, done, failed or cancelled
	IndexState            string
	Phase                 string  // as in pg_stat_progress_create_index
	RowsDone, RowsTotal   int64   // a split counts shards
	RowsChanged           *int64  // by a bulk job, whose RowsDone are those that it has read
	SecondsLeft           float64 // negative if unknown
	WaitingFor            string
	Error                 *pgerr.Error
	StartedAt, FinishedAt base.Timestamp
	Profile               string
	Pace                  string // of a CREATE INDEX: auto or full
	Task, Shards          string // as in backfill.Progress
}

// List returns the active jobs and the most recently ended ones, by id. It returns once this node
// has leased every version that they have published, so that no later statement here finds an
// index in an earlier state than its job showed. The caller must not hold a schema lease.
func (js *Jobs) List(ctx context.Context) ([]Report, error) {
	reply, err := js.Plane.Txn(ctx).Then(
		clientv3.OpGet(progressPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(activePrefix, clientv3.WithPrefix()),
		clientv3.OpGet(endedPrefix, clientv3.WithPrefix()),
	).Commit()
	if err != nil {
		return nil, err
	}
	progress := map[string]backfill.Progress{}
	for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
		var p backfill.Progress
		if err := json.Unmarshal(kv.Value, &p); err != nil {
			return nil, err
		}
		progress[string(kv.Key)] = p
	}
	var reports []Report
	var published uint64
	for _, response := range reply.Responses[1:] {
		for _, kv := range response.GetResponseRange().Kvs {
			j, err := decodeJob(kv.Value, kv.ModRevision)
			if err != nil {
				return nil, err
			}
			reports = append(reports, j.report(progress[j.ID.key(progressPrefix)]))
			published = max(published, j.Version)
		}
	}
	if err := js.Leases.AwaitVersion(ctx, published); err != nil {
		return nil, err
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.ID, b.ID) })
	return reports, nil
}

func (j *job) report(p backfill.Progress) Report {
	r := Report{
		ID: j.ID, Namespace: j.Namespace, Statement: j.Statement, Table: j.Table, Index: j.Index,
		Status: j.status(), Phase: j.phase(),
		RowsTotal: j.Rows, SecondsLeft: -1, WaitingFor: p.WaitingFor,
		Error: j.Error, StartedAt: base.StoredTimestamp(j.StartedAt), FinishedAt: base.StoredTimestamp(j.FinishedAt), Profile: j.Profile,
	}
	j.rules().describe(&r, p)
	return r
}

func (j *header) pace() string {
	if j.FullPace {
		return "full"
	}
	return "auto"
}

func (j *header) status() string {
	switch {
	case !j.ended() && j.Paused && j.Error == nil && !j.InFinalState:
		return "paused"
	case !j.ended():
		return "running"
	case j.cancelled():
		return "cancelled"
	case j.Error != nil:
		return "failed"
	default:
		return "done"
	}
}

func (j *job) phase() string {
	switch {
	case j.Error != nil:
		return "waiting for readers before dropping"
	case j.InFinalState:
		return "waiting for old snapshots"
	case j.State == catalog.Backfilled:
		return "index validation: scanning index"
	case j.Snapshot != 0:
		return "building index"
	case j.started():
		return "waiting for writers before build"
	default:
		return "initializing"
	}
}
