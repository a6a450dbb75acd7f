package change

import (
	"context"
	"errors"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/backfill"
	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/lease"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/transport"
	"ledgerline/internal/txn"
)

const (
	// maxActiveJobs bounds the owner's memory and its rereading of the records.
	maxActiveJobs = 256
	// maxStatementBytes is how much of a statement's text its job keeps.
	maxStatementBytes = 2048
	// outagePatience is how long a client waits for etcd before it is told that
	// the fate of its job is unknown.
	outagePatience = 30 * time.Second
)

// Config is what Jobs needs.
type Config struct {
	Plane     *control.Plane
	Transport *transport.Transport
	Clock     *clock.Clock
	Leases    *lease.Holder
	Txns      *txn.DB
	Backfill  *backfill.Service
}

// Jobs is one node's access to schema changes. The methods that begin a job
// return once it is recorded, and must be called without a lease hold.
type Jobs struct {
	Config
	waivers waiverCache
}

// New returns a node's Jobs.
func New(config Config) *Jobs {
	js := &Jobs{Config: config}
	errandMethod.Handle(config.Transport, js.handleErrand)
	return js
}

// CreateTable begins CREATE TABLE. It takes over t and primaryKey, which are as
// Table.Complete wants them.
func (js *Jobs) CreateTable(ctx context.Context, statement string, t *catalog.Table, primaryKey *catalog.Index) (JobID, error) {
	if err := t.Complete(primaryKey); err != nil {
		return 0, err
	}
	return js.submit(ctx, job{Kind: createTable, Statement: statement, Name: t.Name, NewTable: t})
}

// DropTable begins DROP TABLE.
func (js *Jobs) DropTable(ctx context.Context, statement, table string) (JobID, error) {
	return js.submit(ctx, job{Kind: dropTable, Statement: statement, Name: table})
}

// TruncateTable begins TRUNCATE.
func (js *Jobs) TruncateTable(ctx context.Context, statement, table string, restartIdentity bool) (JobID, error) {
	return js.submit(ctx, job{Kind: truncateTable, Statement: statement, Name: table, RestartIdentity: restartIdentity})
}

// DropIndex begins DROP INDEX.
func (js *Jobs) DropIndex(ctx context.Context, statement, index string) (JobID, error) {
	return js.submit(ctx, job{Kind: dropIndex, Statement: statement, Name: index})
}

// SetVisible begins ALTER INDEX ... SET (visible = ...).
func (js *Jobs) SetVisible(ctx context.Context, statement, index string, visible bool) (JobID, error) {
	return js.submit(ctx, job{Kind: alterIndex, Statement: statement, Name: index, Visible: visible})
}

// CreateIndex begins CREATE INDEX, and takes over ix. It samples the table
// first, to refuse a build that the disks cannot hold and to choose the routing.
func (js *Jobs) CreateIndex(ctx context.Context, statement string, table catalog.TableID, ix *catalog.Index, notice func(*pgerr.Error)) (JobID, error) {
	if err := ix.Validate(); err != nil {
		return 0, err
	}
	j := job{Kind: createIndex, Statement: statement, Name: ix.Name, Table: table, NewIndex: ix}
	schema, err := js.rehearse(ctx, j)
	if err != nil {
		return 0, err
	}
	sampling := laps{last: time.Now()}
	routed := ix.Routed()
	ix.RouteByDefault()
	estimate, err := js.Backfill.Estimate(ctx, schema.TableByID(table), ix)
	if err != nil {
		return 0, err
	}
	switch {
	case routed:
	case ix.Unique && len(ix.Keys) == 1: // a common value is a duplicate, as the build will report
	case estimate.Skewed:
		spread(ix, notice)
	default:
		ix.Heavy = estimate.Heavy
	}
	sampling.end("sample")
	j.Rows, j.Profile = estimate.Rows, sampling.after("")
	return js.record(ctx, j)
}

// spread reroutes an index whose first key has too few values to fill the shards evenly.
func spread(ix *catalog.Index, notice func(*pgerr.Error)) {
	remedy := "each entry is kept on the shard of its row"
	if !ix.Unique {
		ix.Routing, ix.Local = nil, true
	} else {
		remedy = "it is routed by all its key columns"
		ix.Routing = nil
		for i := range ix.Keys {
			ix.Routing = append(ix.Routing, i)
		}
	}
	notice(pgerr.New(pgerr.SuccessfulCompletion, "one value of the index's first column is too common for one shard, so %s", remedy).
		WithDetail("A lookup by the first column alone will ask every shard.").
		WithHint("To choose for yourself, add WITH (route_by = '...')."))
}

func (js *Jobs) submit(ctx context.Context, j job) (JobID, error) {
	if _, err := js.rehearse(ctx, j); err != nil {
		return 0, err
	}
	return js.record(ctx, j)
}

// rehearse tries the job's first move on this node's schema, which it returns,
// so that a plain mistake is reported at once and leaves no job behind.
func (js *Jobs) rehearse(ctx context.Context, j job) (*catalog.Schema, error) {
	hold, err := js.Leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	hold.Release()
	return hold.Schema, tryStart(j, hold.Schema)
}

// tryStart returns the error for which the job could not start on that schema, if any.
func tryStart(j job, schema *catalog.Schema) error {
	if err := j.start(schema.Edit()); !errors.As(err, new(busy)) {
		return err
	}
	return nil
}

// CheckDropTable returns the error that DropTable would give under
// that schema, if any.
func CheckDropTable(schema *catalog.Schema, table string) error {
	return tryStart(job{Kind: dropTable, Name: table}, schema)
}

// CheckTruncateTable is to TruncateTable what CheckDropTable is to DropTable.
func CheckTruncateTable(schema *catalog.Schema, table string) error {
	return tryStart(job{Kind: truncateTable, Name: table}, schema)
}

// CheckDropIndex is to DropIndex what CheckDropTable is to DropTable.
func CheckDropIndex(schema *catalog.Schema, index string) error {
	return tryStart(job{Kind: dropIndex, Name: index}, schema)
}

// record gives the job an id and stores it.
func (js *Jobs) record(ctx context.Context, j job) (JobID, error) {
	now, err := js.Clock.Now()
	if err != nil {
		return 0, err
	}
	// etcd counts the writes of a key, which gives ids without contention.
	reply, err := control.Insist(js.Plane.Txn(ctx).Then(
		clientv3.OpPut(counterKey, ""),
		clientv3.OpGet(counterKey),
		clientv3.OpGet(activePrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()),
	).Commit)
	if err != nil {
		return 0, err
	}
	if reply.Responses[2].GetResponseRange().Count >= maxActiveJobs {
		return 0, pgerr.New(pgerr.InsufficientResources, "%d schema changes are under way already", maxActiveJobs)
	}
	j.ID = JobID(reply.Responses[1].GetResponseRange().Kvs[0].Version)
	j.Statement, j.StartedAt = clip(j.Statement, maxStatementBytes), now.Latest.Time()

	// From here on the job may exist, so a client that cancels needs its id.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outagePatience)
	defer cancel()
	for {
		neverEnded := clientv3.Compare(clientv3.ModRevision(j.ID.key(endedPrefix)), "=", 0)
		if _, err := js.Plane.Txn(ctx).If(j.unchanged(), neverEnded).Then(j.put()).Commit(); err == nil {
			return j.ID, nil
		}
		if !control.Sleep(ctx, minRetryDelay) {
			return 0, fateUnknown(j.ID)
		}
	}
}

func fateUnknown(id JobID) error {
	return pgerr.New(pgerr.CompletionUnknown, "the outcome of job %d is unknown: it has not ended, or the control plane is out of reach", id).
		WithHint("Look in ledgerline.jobs, or call ledgerline.wait_job(%d), on another node.", id)
}

// clip shortens text to at most limit bytes and an ellipsis.
func clip(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + "..."
}
