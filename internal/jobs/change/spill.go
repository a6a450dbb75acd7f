package change

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
)

// A transaction that spills (table/spill.go) stores keys in indexes that the catalog does not have. Before it does, it
// records their definitions. A split places the keys by those, so a load and a split need not take turns. And the owner
// removes the keys if the transaction ends without installing them. It is no job, and publishes no version.
//
// The owner takes a transaction for ended if its gateway says so, or if the gateway's tenure is over. No commit point
// can pass after either. An earlier one had its job recorded first, so the owner then finds the indexes in a job, in the
// catalog or in a gcRecord. Only the others are garbage.

// spillPrefix is followed by a holder and an index. Nodes write such keys since wire.V7.
const spillPrefix = "jobs/spills/"

// A spillRecord has the definition of a table whose indexes a transaction fills.
type spillRecord struct {
	Table   *catalog.Table
	Indexes []base.IndexID
	Holder  uint64
	Gateway base.NodeID
	Tenure  int64

	key string
}

// Spills is a transaction's handle on its records. It must end in Release.
type Spills struct {
	jobs     *Jobs
	holder   uint64
	recorded []base.IndexID
}

// NewSpills returns a handle without records.
func (js *Jobs) NewSpills() *Spills {
	s := &Spills{jobs: js, holder: rand.Uint64() | 1}
	js.holders.Store(s.holder, nil)
	return s
}

// Has reports whether an index has been recorded. s may be nil.
func (s *Spills) Has(index base.IndexID) bool { return s != nil && slices.Contains(s.recorded, index) }

// Record comes before the first key is stored in some indexes of a table. The transaction must commit in the given tenure.
func (s *Spills) Record(ctx context.Context, t *catalog.Table, indexes []base.IndexID, tenure int64) error {
	if err := s.jobs.Plane.CheckQuota(ctx); err != nil {
		return err
	}
	r := spillRecord{Table: t, Indexes: indexes, Holder: s.holder, Gateway: s.jobs.Plane.Self(), Tenure: tenure}
	_, err := control.RetryIdempotent(s.jobs.Plane.Txn(ctx).Then(putJSON(fmt.Sprintf("%s%016x/%d", spillPrefix, s.holder, indexes[0]), r)).Commit)
	if err == nil {
		s.recorded = append(s.recorded, indexes...)
	}
	return err
}

// Release follows the end of the transaction. s may be nil.
func (s *Spills) Release() {
	if s != nil {
		s.jobs.holders.Delete(s.holder)
	}
}

func (js *Jobs) spillRecords(ctx context.Context) ([]spillRecord, error) {
	reply, err := js.Plane.Get(ctx, spillPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	records := make([]spillRecord, len(reply.Kvs))
	for i, kv := range reply.Kvs {
		if err := json.Unmarshal(kv.Value, &records[i]); err != nil {
			return nil, fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
		records[i].key = string(kv.Key)
	}
	return records, nil
}

// collectSpills deletes the records of the transactions that have ended, and has their garbage removed.
func (o *owner) collectSpills(ctx context.Context) error {
	records, err := o.spillRecords(ctx)
	if err != nil || len(records) == 0 {
		return err
	}
	tenures, err := o.Leases.Tenures(ctx)
	if err != nil {
		return err
	}
	goesOn := map[uint64]bool{}
	records = slices.DeleteFunc(records, func(r spillRecord) bool {
		if _, asked := goesOn[r.Holder]; !asked {
			goesOn[r.Holder] = o.mayCommit(ctx, r, tenures)
		}
		return goesOn[r.Holder]
	})
	if len(records) == 0 {
		return nil
	}
	committing := map[base.IndexID]*catalog.Table{}
	if err := o.addCommitting(ctx, committing); err != nil {
		return err
	}
	installed, err := o.installedDefinitions(ctx, map[base.IndexID]*catalog.Table{})
	if err != nil {
		return err
	}
	for _, r := range records {
		if slices.ContainsFunc(r.Indexes, func(id base.IndexID) bool { return committing[id] != nil }) {
			continue
		}
		dropped := gcRecord{Version: installed.Schema.Version}
		dropped.Indexes = slices.DeleteFunc(r.Indexes, func(id base.IndexID) bool {
			t, _ := installed.Schema.IndexByID(id)
			return t != nil || slices.Contains(installed.dropped, id)
		})
		ops := []clientv3.Op{clientv3.OpDelete(r.key)}
		if len(dropped.Indexes) > 0 {
			ops = append(ops, putJSON(gcKey(0)+r.key, dropped))
		}
		if _, err := o.write(ctx, nil, ops...); err != nil {
			return err
		}
	}
	return nil
}

// mayCommit reports whether a record's transaction may yet reach its commit point. tenures were read after the record.
func (o *owner) mayCommit(ctx context.Context, r spillRecord, tenures []lease.Tenure) bool {
	at := slices.IndexFunc(tenures, func(t lease.Tenure) bool { return t.ID == r.Tenure })
	if at < 0 {
		return false
	}
	asking, cancel := context.WithTimeout(ctx, rereadInterval)
	defer cancel()
	if reply, err := holdsMethod.Call(asking, o.Transport, r.Gateway, &holdsRequest{r.Holder}); err == nil && !tenures[at].Expired {
		return reply.Holds
	}
	return !o.Leases.Revoke(ctx, tenures[at])
}
