package replica

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/store"
)

var (
	leadershipChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_leadership_changes_total",
		Help: "Times that a replica on this node gained or lost the lead.",
	})
	leads = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_leads",
		Help: "Shards that this node led a moment ago.",
	})
	movesForLoad = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_moves_for_load_total",
		Help: "Leads that this node has lent to a less busy peer, or given back.",
	})
	snapshotsInstalled = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_replica_snapshots_installed_total",
		Help: "Snapshots that this node has received and installed.",
	})
	hostedReplicas = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_hosted",
		Help: "Replicas on this node. One that has moved away counts until its data is deleted.",
	})
	brokenReplicas = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_replica_broken",
		Help: "Replicas that an error keeps from serving.",
	})
)

// raftLogger passes Raft's messages to slog. All but its errors describe the
// ordinary course of elections, and so are for debugging only.
type raftLogger struct{ shard store.ShardID }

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
