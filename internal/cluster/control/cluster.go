package control

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/unichar"
)

const (
	clusterKey = "cluster"

	// By default a cluster has a few shards for each founder, so that load
	// can be evened out, and enough to grow into.
	defaultShardsPerFounder = 4
	minDefaultShards        = 8
	defaultLeasePeriod      = 10 * time.Second
	defaultRetention        = time.Minute
)

// A Cluster holds what is fixed at founding.
type Cluster struct {
	ID          uint64 `json:",string"`
	Shards      int
	Founders    []string      // their addresses; founder i is node i+1
	LeasePeriod time.Duration // of an F1 schema lease
	Retention   time.Duration // of old MVCC versions
	// Unicode is the version of the tables behind lower, upper and ILIKE. Releases before
	// format version 6 took them from their toolchain. Index entries depend on them, so every node must have it.
	Unicode string
}

// loadCluster reads the cluster's record, and checks the node's disk and
// settings against it. If there is none, a bootstrapper writes it: in an embedded etcd, which exists only
// because a founding was asked for, or else while one is asked for.
func (p *Plane) loadCluster(ctx context.Context, cfg Config, disk identity, founders []string) error {
	for {
		found, err := p.getJSON(ctx, clusterKey, &p.cluster)
		switch {
		case err != nil:
			return err
		case found:
			if _, err := p.checkVersion(ctx); err != nil { // first, since another version's record may lack fields
				return err
			}
			return p.cluster.admit(cfg, disk)
		case disk.Cluster != 0:
			return errUnknownCluster(cfg.Dir)
		case !slices.Contains(bootstrappers(founders), cfg.Address), p.member == nil && !p.founding.isAsked():
			async.Sleep(ctx, scaleInterval(retryInterval, len(founders)))
		default:
			absent := clientv3.Compare(clientv3.CreateRevision(clusterKey), "=", 0)
			record, version := putJSON(clusterKey, newCluster(cfg, founders)), putJSON(versionKey, wire.Supported().Newest)
			reply, err := p.Txn(ctx).If(absent).Then(record, version).Commit()
			if err != nil {
				return err
			}
			if reply.Succeeded {
				p.founding.wrote.Store(true)
				slog.Info("founded a new, empty cluster", "dir", cfg.Dir, "founders", len(founders))
			}
		}
	}
}

func errUnknownCluster(dir string) error {
	return fmt.Errorf("directory %s belongs to a cluster that etcd knows nothing of", dir)
}

func errOtherCluster(dir string, own, found uint64) error {
	return fmt.Errorf("directory %s belongs to another cluster (%016x, not %016x)", dir, own, found)
}

func newCluster(cfg Config, founders []string) Cluster {
	return Cluster{
		ID:          rand.Uint64() | 1,
		Shards:      cmp.Or(cfg.Shards, max(minDefaultShards, defaultShardsPerFounder*len(founders))),
		Founders:    founders,
		LeasePeriod: cmp.Or(cfg.LeasePeriod, defaultLeasePeriod),
		Retention:   cmp.Or(cfg.Retention, defaultRetention),
		Unicode:     unichar.Version,
	}
}

func (c Cluster) admit(cfg Config, disk identity) error {
	if disk.Cluster != 0 && disk.Cluster != c.ID {
		return errOtherCluster(cfg.Dir, disk.Cluster, c.ID)
	}
	if cfg.Shards != 0 && cfg.Shards != c.Shards {
		return fmt.Errorf("the cluster was founded with %d shards, not %d: `ledgerline shards split` raises their number", c.Shards, cfg.Shards)
	}
	if c.Unicode != unichar.Version {
		return fmt.Errorf("the cluster was founded with Unicode %s and this binary has %s, so it could compute other index entries: "+
			"back the cluster up with its old binary, and restore that into a new one", c.Unicode, unichar.Version)
	}
	return nil
}

// getJSON decodes a key's value into v, and reports whether there was one.
func (p *Plane) getJSON(ctx context.Context, key string, v any, options ...clientv3.OpOption) (found bool, err error) {
	reply, err := p.Get(ctx, key, options...)
	if err != nil || len(reply.Kvs) == 0 {
		return false, err
	}
	return true, json.Unmarshal(reply.Kvs[0].Value, v)
}

func putJSON(key string, v any) clientv3.Op { return clientv3.OpPut(key, encode(v)) }

func encode(v any) string {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // only this package's plain records come here
	}
	return string(data)
}
