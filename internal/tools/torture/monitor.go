package torture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/torture/nemesis"
	"ledgerline/internal/tools/torture/operator"
)

const (
	// The monitor polls every monitorGap, plus another monitorGap for each nodesPerGap nodes.
	monitorGap  = 500 * time.Millisecond
	nodesPerGap = 40
	// scrapeTimeout bounds the readings that the run's result depends on.
	scrapeTimeout  = 10 * time.Second
	failedRenewals = "ledgerline_lease_failed_renewals_total"
	elections      = "ledgerline_replica_elections_total"
	// BulkFiles is the metric that counts the SSTs that a node has written directly from large commits.
	BulkFiles = "ledgerline_shard_bulk_files_total"
)

// The rare races, and the metric or the point that counts each.
var (
	raceMetrics = map[string]string{
		"ledgerline_table_objections_total":            "objection",
		"ledgerline_txn_recoveries_total":              "commit-recovered",
		"ledgerline_replica_snapshots_installed_total": "snapshot",
	}
	racePoints = map[string]string{
		"table.stale-lease":     "stale-lease",
		"shard.refused-unseen":  "refused-unseen",
		"shard.cascading-abort": "cascading-abort",
		"table.rebase":          "rebase",
		"shard.fetch-sst-set":   "fetch-sst-set",
	}
)

// The events that the variants and the larger clusters are meant to exercise, keyed by the
// metric that counts each.
var coverageMetrics = map[string]string{
	"ledgerline_placement_edits_total":          mapEdit,
	"ledgerline_shard_dependent_attempts_total": dependentCommit,
	operator.LoadTransfers:                      "load-based-transfer",
	"ledgerline_lease_lapses_total":             "lease-lapsed",
}

const (
	mapEdit = "map-edit"
	// companionBuild counts the polls that told a node of other builds on the same table, with which it may share a scan.
	companionBuild, companionPoint = "companion-build", "backfill.companions"
)

// Leak is the text of the violation for an idle cluster that still holds a pin, a lock, a
// commit attempt or temporary data.
const Leak = "something is left"

// leakMetrics must all be zero on an idle cluster.
var leakMetrics = []string{"ledgerline_shard_pins", "ledgerline_shard_locks", "ledgerline_shard_attempts", "ledgerline_temporary_bytes"}

// A monitor sums the nodes' counters over all their restarts. It misses what a
// node counted just before it died, so its sums are lower bounds.
type monitor struct {
	dsns   []string
	local  []*nemesis.Node   // nil if the cluster is someone else's
	points map[string]string // the event that each named point counts

	polling sync.Mutex

	mutex    sync.Mutex
	counters map[counter]*runningTotal
}

type counter struct {
	node int
	name string
}

type runningTotal struct{ last, sum float64 }

func newMonitor(dsns []string, local []*nemesis.Node) *monitor {
	return &monitor{dsns: dsns, local: local, points: maps.Clone(racePoints), counters: map[counter]*runningTotal{}}
}

func (m *monitor) run(ctx context.Context, slowdown int) {
	gap := monitorGap * time.Duration(1+slowdown/4+len(m.dsns)/nodesPerGap)
	for ; nemesis.Sleep(ctx, gap); m.poll(ctx, gap) {
		for _, node := range m.local {
			node.RestartIfExited()
		}
	}
}

// poll reads the counters of the nodes that answer in time. Polls are serialised: otherwise an
// older reading could follow a newer one, and look like a restart.
func (m *monitor) poll(ctx context.Context, timeout time.Duration) {
	m.polling.Lock()
	defer m.polling.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var polls sync.WaitGroup
	defer polls.Wait()
	for i, dsn := range m.dsns {
		polls.Go(func() {
			metrics, err := scrape.Metrics(ctx, dsn)
			if err != nil {
				return
			}
			m.note(counter{i, failedRenewals}, metrics[failedRenewals])
			m.note(counter{i, elections}, metrics[elections])
			m.note(counter{i, BulkFiles}, metrics[BulkFiles])
			for metric, race := range raceMetrics {
				m.note(counter{i, race}, metrics[metric])
			}
			for metric, what := range coverageMetrics {
				m.note(counter{i, what}, metrics[metric])
			}
			if m.local == nil {
				return
			}
			for name, event := range m.points {
				if point, err := m.local[i].Point(name); err == nil {
					m.note(counter{i, event}, float64(point.Hits))
				}
			}
		})
	}
}

func (m *monitor) note(c counter, value float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	t := m.counters[c]
	switch {
	case t == nil: // What it counted before the run is not ours.
		m.counters[c] = &runningTotal{last: value}
	case value < t.last:
		t.last, t.sum = value, t.sum+value
	default:
		t.last, t.sum = value, t.sum+value-t.last
	}
}

func (m *monitor) total(name string) (sum int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c, t := range m.counters {
		if c.name == name {
			sum += int(t.sum)
		}
	}
	return sum
}

// races returns how often each rare race was reached, if it was.
func (m *monitor) races() map[string]int {
	reached := map[string]int{}
	for _, races := range []map[string]string{raceMetrics, racePoints} {
		for _, race := range races {
			if count := m.total(race); count > 0 {
				reached[race] = count
			}
		}
	}
	return reached
}

// leaks returns an error that names whatever the nodes still hold.
func (m *monitor) leaks(ctx context.Context) (found error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	for i, dsn := range m.dsns {
		if m.local != nil && m.local[i].Absent() {
			continue
		}
		metrics, err := scrape.Metrics(ctx, dsn)
		if err != nil {
			return err
		}
		for _, name := range leakMetrics {
			if value := metrics[name]; value != 0 {
				found = errors.Join(found, fmt.Errorf("node %d has %s = %v", i+1, name, value))
			}
		}
	}
	return found
}
