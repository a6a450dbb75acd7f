package replica

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
)

var (
	leadershipChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_leadership_changes_total",
		Help: "Times that a replica on this node gained or lost leadership.",
	})
	elections = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_elections_total",
		Help: "Times that a replica on this node lost touch with its leader and called an election. Transfers do not count.",
	})
	leaders = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_leaders",
		Help: "Shards that this node leads, as of its last load measurement.",
	})
	loadBasedTransfers = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_load_based_transfers_total",
		Help: "Load-based leadership transfers by this node, to a less busy peer or back to the preferred leader.",
	})
	snapshotsInstalled = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_snapshots_installed_total",
		Help: "Snapshots that this node has received and installed.",
	})
	hostedReplicas = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_hosted",
		Help: "Replicas on this node. One that has moved away or been split counts until its data is deleted.",
	})
	brokenReplicas = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_broken",
		Help: "Replicas that cannot serve because of an error.",
	})
)

// raftLogger passes Raft's messages to slog. All but its errors describe the
// ordinary course of elections, and so are for debugging only.
type raftLogger struct{ shard base.ShardID }

func (l raftLogger) log(level slog.Level, format string, args []any) {
	if slog.Default().Enabled(context.Background(), level) {
		slog.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, args...), "shard", l.shard)
	}
}

func (l raftLogger) Debugf(string, ...any)               {}
func (l raftLogger) Infof(format string, args ...any)    { l.log(slog.LevelDebug, format, args) }
func (l raftLogger) Warningf(format string, args ...any) { l.log(slog.LevelDebug, format, args) }
func (l raftLogger) Errorf(format string, args ...any)   { l.log(slog.LevelError, format, args) }
func (l raftLogger) Fatalf(format string, args ...any)   { l.Panicf(format, args...) }
func (l raftLogger) Panicf(format string, args ...any) {
	panic(fmt.Sprintf("raft: shard %d: %s", l.shard, fmt.Sprintf(format, args...)))
}

func (l raftLogger) Debug(...any)        {}
func (l raftLogger) Info(args ...any)    { l.Infof("%s", fmt.Sprint(args...)) }
func (l raftLogger) Warning(args ...any) { l.Warningf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Error(args ...any)   { l.Errorf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Fatal(args ...any)   { l.Panicf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Panic(args ...any)   { l.Panicf("%s", fmt.Sprint(args...)) }
