package torture

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ledgerline/internal/scrape"
	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/nemesis"
	"ledgerline/internal/torture/operator"
)

const (
	// monitorGap is longer by itself again for each nodesPerGap nodes.
	monitorGap  = 500 * time.Millisecond
	nodesPerGap = 40
	// scrapeTimeout is for a reading that a verdict rests on.
	scrapeTimeout  = 10 * time.Second
	failedRenewals = "ledgerline_lease_failed_renewals_total"
	// BulkFiles counts the files that a node has made straight from large commits.
	BulkFiles = "ledgerline_shard_bulk_files_total"
)

// The rare races, and the metric or the point that counts each.
var (
	raceMetrics = map[string]string{
		"ledgerline_change_waivers_total":              "waived",
		"ledgerline_txn_recoveries_total":              "commit-recovered",
		"ledgerline_replica_snapshots_installed_total": "snapshot",
	}
	racePoints = map[string]string{
		"table.stale-lease":    "stale-lease",
		"shard.refused-unseen": "refused-unseen",
		"shard.wrong-forecast": "wrong-forecast",
		"shard.fetch-piece":    "fetch-piece",
	}
)

// What the variants and the larger clusters are there to reach, and the metric that counts each.
var reachMetrics = map[string]string{
	"ledgerline_placement_edits_total":            mapEdit,
	"ledgerline_shard_casting_votes_total":        castingVote,
	operator.LeadsMoved:                           "lead-moved-for-load",
	"ledgerline_courier_bypasses_total":           "courier-bypassed",
	"ledgerline_lease_lapses_total":               "lease-lapsed",
	"ledgerline_transport_datagrams_total":        "datagram",
	"ledgerline_transport_missed_datagrams_total": "datagram-missed",
}

const mapEdit = "map-edit"

// Leak is what a violation says of a cluster that is at rest, and still holds something.
const Leak = "something is left"

// What a cluster at rest has none of.
var leakMetrics = []string{"ledgerline_shard_pins", "ledgerline_shard_locks", "ledgerline_shard_attempts", "ledgerline_temporary_bytes"}

// A monitor sums the nodes' counters over all their restarts. It misses what a
// node counted just before it died, so its sums are lower bounds.
type monitor struct {
	urls  []string
	local []*nemesis.Node // nil if the cluster is someone else's

	polling sync.Mutex

	mutex    sync.Mutex
	counters map[counter]*tally
}

type counter struct {
	node int
	name string
}

type tally struct{ last, sum float64 }

func newMonitor(dsns []string, local []*nemesis.Node) (*monitor, error) {
	m := &monitor{local: local, counters: map[counter]*tally{}}
	for _, dsn := range dsns {
		address, err := client.Address(dsn)
		if err != nil {
			return nil, err
		}
		m.urls = append(m.urls, "http://"+address)
	}
	return m, nil
}

func (m *monitor) run(ctx context.Context) {
	gap := monitorGap * time.Duration(1+len(m.urls)/nodesPerGap)
	for ; nemesis.Sleep(ctx, gap); m.poll(ctx, gap) {
		for _, node := range m.local {
			node.Tend()
		}
	}
}

// poll reads the counters of the nodes that answer in time. Polls take turns, or an
// older reading might follow a newer one and pass for a restart.
func (m *monitor) poll(ctx context.Context, timeout time.Duration) {
	m.polling.Lock()
	defer m.polling.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var polls sync.WaitGroup
	defer polls.Wait()
	for i, url := range m.urls {
		polls.Go(func() {
			metrics, err := scrape.Metrics(ctx, url)
			if err != nil {
				return
			}
			m.note(counter{i, failedRenewals}, metrics[failedRenewals])
			m.note(counter{i, BulkFiles}, metrics[BulkFiles])
			for metric, race := range raceMetrics {
				m.note(counter{i, race}, metrics[metric])
			}
			for metric, what := range reachMetrics {
				m.note(counter{i, what}, metrics[metric])
			}
			if m.local == nil {
				return
			}
			for name, race := range racePoints {
				if point, err := m.local[i].Point(name); err == nil {
					m.note(counter{i, race}, float64(point.Hits))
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
		m.counters[c] = &tally{last: value}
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
	for i, url := range m.urls {
		if m.local != nil && m.local[i].Absent() {
			continue
		}
		metrics, err := scrape.Metrics(ctx, url)
		if err != nil {
			return err
		}
		for _, name := range leakMetrics {
			if value := metrics[name]; value != 0 {
				found = errors.Join(found, fmt.Errorf("%s has %s = %v", url, name, value))
			}
		}
	}
	return found
}
