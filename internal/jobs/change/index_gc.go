package change

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/jobs/split"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
)

const (
	// gcPrefix is followed by ReadUntil, so that the records that are due form one key range.
	gcPrefix = "jobs/gc/"
	// gcInterval is how often the owner checks whether the GC safe point has advanced.
	gcInterval = time.Second
	// maxDefinitionBytes bounds the definitions in one gcRecord.
	maxDefinitionBytes = 64 << 10
	// maxDeletesPerTxn keeps a transaction within etcd's 128 operations.
	maxDeletesPerTxn = 50
)

var removedIndexes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_change_removed_indexes_total", Help: "Dropped indexes whose keys and pins this node has had removed from every shard."})

// A gcRecord lists what a version dropped from the catalog and left on the shards. It is written
// with that version, and outlives its job.
type gcRecord struct {
	catalog.Garbage
	Version uint64
	// ReadUntil is above the timestamp of every statement that planned on the
	// indexes. It is 0 for one that never was readable, whose keys can go at once.
	ReadUntil base.Timestamp
	// Defined says that Tables has the definitions of the indexes that have keys, which a split needs to place
	// those. It is false if they are too large.
	Defined bool             `json:",omitzero"`
	Tables  []*catalog.Table `json:",omitzero"`
}

func gcKey(readUntil base.Timestamp) string {
	return fmt.Sprintf("%s%020d/", gcPrefix, readUntil)
}

// ops returns the writes that store the gcRecord, if any, of a job's last transition.
func (d *gcRecord) ops(j *job) []clientv3.Op {
	if d == nil || len(d.Indexes)+len(d.Sequences) == 0 {
		return nil
	}
	d.Version = j.Version
	// A build that starts again can have several records with one ReadUntil.
	return []clientv3.Op{putJSON(fmt.Sprintf("%s/%d", j.ID.key(gcKey(d.ReadUntil)), d.Version), d)}
}

// keepDefinitions fills in Tables from the last schema that had the indexes.
func (d *gcRecord) keepDefinitions(schema *catalog.Schema) {
	for _, id := range d.Indexes {
		t, _ := schema.IndexByID(id)
		if t != nil && !slices.ContainsFunc(d.Tables, func(kept *catalog.Table) bool { return kept.ID == t.ID }) {
			trimmed := *t
			trimmed.Indexes = slices.DeleteFunc(slices.Clone(t.Indexes), func(ix *catalog.Index) bool { return !ix.Primary && !slices.Contains(d.Indexes, ix.ID) })
			d.Tables = append(d.Tables, &trimmed)
		}
	}
	d.Defined = len(encode(d.Tables)) <= maxDefinitionBytes && !hasLoaded(schema, d.Indexes)
	if !d.Defined {
		d.Tables = nil
	}
}

func (js *Jobs) gcRecords(ctx context.Context) ([]gcRecord, error) {
	reply, err := js.Plane.Get(ctx, gcPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	records := make([]gcRecord, len(reply.Kvs))
	for i, kv := range reply.Kvs {
		if err := json.Unmarshal(kv.Value, &records[i]); err != nil {
			return nil, fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
	}
	return records, nil
}

// Definitions returns what a split needs to know of the indexes. A definition goes from a spillRecord to the job of a
// transaction, whose rows may have committed already, to the catalog, and from there to a gcRecord. They are read in that
// order, so none is missed.
func (js *Jobs) Definitions(ctx context.Context) (split.Definitions, error) {
	others := map[base.IndexID]*catalog.Table{}
	spills, err := js.spillRecords(ctx)
	if err != nil {
		return split.Definitions{}, err
	}
	for _, r := range spills {
		addIndexes(others, r.Table)
	}
	if err := js.addCommitting(ctx, others); err != nil {
		return split.Definitions{}, err
	}
	all, err := js.installedDefinitions(ctx, others)
	return all.Definitions, err
}

func addIndexes(tables map[base.IndexID]*catalog.Table, t *catalog.Table) {
	for i := 0; t != nil && i < len(t.Indexes); i++ {
		tables[t.Indexes[i].ID] = t
	}
}

// addCommitting adds the tables that the jobs of transactions with rows have yet to install.
func (js *Jobs) addCommitting(ctx context.Context, tables map[base.IndexID]*catalog.Table) error {
	active, err := js.Plane.Get(ctx, activePrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, kv := range active.Kvs {
		j, err := decodeJob(kv.Value, kv.ModRevision)
		if err != nil {
			return err
		}
		for i := 0; j.Gate != 0 && i < len(j.Changes); i++ {
			addIndexes(tables, j.Changes[i].New)
		}
	}
	return nil
}

// installed is what the catalog has, or has had.
type installed struct {
	split.Definitions
	dropped []base.IndexID // and not yet removed
}

// installedDefinitions reads the catalog, and then adds the dropped indexes to others.
func (js *Jobs) installedDefinitions(ctx context.Context, others map[base.IndexID]*catalog.Table) (all installed, err error) {
	all.Others = others
	if all.Schema, err = js.Leases.Newest(ctx); err != nil {
		return installed{}, err
	}
	records, err := js.gcRecords(ctx)
	for _, d := range records {
		all.dropped = append(all.dropped, d.Indexes...)
		for _, t := range d.Tables {
			addIndexes(others, t)
		}
		for i := 0; d.ReadUntil == 0 && i < len(d.Indexes); i++ {
			others[d.Indexes[i]] = nil
		}
	}
	return all, err
}

// lacksDefinitions reports whether a split has to wait until the indexes are removed.
func (d gcRecord) lacksDefinitions() bool {
	return d.ReadUntil != 0 && len(d.Indexes) > 0 && !d.Defined
}

// indexGC deletes the keys of dropped indexes and the expired definitions, until ctx ends.
func (o *owner) indexGC(ctx context.Context) {
	var trimmed base.Timestamp
	for {
		if safePoint := o.Txns.SafePoint(); safePoint > trimmed && o.trimDefinitions(ctx, safePoint) == nil {
			trimmed = safePoint
		}
		err := errors.Join(o.collectSpills(ctx), o.collectDue(ctx))
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not delete the keys of dropped indexes yet", "error", err)
		}
		select {
		case <-o.gcNow:
		case <-time.After(gcInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (o *owner) trimDefinitions(ctx context.Context, safePoint base.Timestamp) error {
	expired, err := history.Expired(ctx, o.Plane, safePoint)
	if len(expired) > 0 {
		_, err = o.write(ctx, nil, expired...)
	}
	return err
}

// collectDue deletes the indexes whose ReadUntil the GC safe point has passed. An open snapshot
// holds the safe point back, so no scan loses its index.
func (o *owner) collectDue(ctx context.Context) error {
	due := clientv3.WithRange(gcKey(max(o.Txns.SafePoint(), 1)))
	reply, err := o.Plane.Get(ctx, gcPrefix, due, clientv3.WithLimit(maxDeletesPerTxn))
	if err != nil {
		return err
	}
	removed := false
	for _, kv := range reply.Kvs {
		var d gcRecord
		if err := json.Unmarshal(kv.Value, &d); err != nil {
			return fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
		if o.isSearching(d.Indexes) {
			continue
		}
		if err := o.remove(ctx, d); err != nil {
			return err
		}
		if _, err := o.write(ctx, nil, clientv3.OpDelete(string(kv.Key))); err != nil {
			return err
		}
		removed = true
	}
	if reply.More && removed {
		wake(o.gcNow)
	}
	return nil
}

func (o *owner) remove(ctx context.Context, d gcRecord) error {
	var unseen waitReason
	if err := o.settle(ctx, d.Version, &unseen); err != nil {
		return err
	}
	// Without the fence, a write still in flight could add keys after the removal, and they would
	// stay for ever.
	if _, err := o.fence(ctx, d.Version, &unseen); err != nil {
		return err
	}
	for _, index := range d.Indexes {
		if _, err := o.onShards(ctx, shardCommand{Op: shard.Remove, Index: index}, &unseen, "remove an index"); err != nil {
			return err
		}
		if err := o.gate(index).Remove(ctx); err != nil {
			return err
		}
	}
	removedIndexes.Add(float64(len(d.Indexes)))
	schema, err := o.Leases.Newest(ctx)
	if err != nil {
		return err
	}
	for _, sequence := range d.Sequences {
		if schema.HasCounter(sequence) {
			continue
		}
		if _, err := o.write(ctx, nil, sequence.Forget()); err != nil {
			return err
		}
	}
	return nil
}
