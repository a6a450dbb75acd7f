package vitals

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
)

const (
	// A node or a shard stands out if its figure is outlierFactor times the others' median, and passes the figure's own least.
	outlierFactor                 = 4
	minStallShare, minStalls      = 0.05, 3
	minSync, minSyncs             = 20 * time.Millisecond, 10
	minShardReads, minShardWrites = 2000, 500
	// minDiscards is the entries a second that scans of an index must discard, on all nodes together.
	minDiscards = 20_000
	// minSilence is the shortest single stall, or sync, that is reported.
	minSilence = time.Second

	// Stalls are beyond doubt if they go on, and take graveShare of the time, and graveFactor times the others' share.
	// So is a slow disk if half of its syncs take graveFactor times the others' median, and there have been enough for graveSyncing.
	graveShare, graveFactor, graveSinceLast = 0.15, 10, 5 * time.Second
	graveSyncing                            = 3 * time.Second
)

// A Kind is a kind of cause.
type Kind string

// The first five are faults of a node. The others come from the traffic.
const (
	Silent   Kind = "silent node"
	Stalling Kind = "stalling node"
	SlowDisk Kind = "slow disk"
	SlowNode Kind = "slow node"
	CutLink  Kind = "cut link"
	HotKey   Kind = "hot key"
	HotShard Kind = "hot shard"
	Scans    Kind = "scanned table"
)

// A Finding is a likely cause of slowness.
type Finding struct {
	Kind         Kind
	Node         base.NodeID   // 0 if it concerns none
	Shard        *base.ShardID // nil if it concerns none
	What, Remedy string
	// Degrades says that the evidence is beyond doubt, so that the cluster does not count as healthy.
	Degrades bool
}

// Names tells what the schema calls an index and a key. Each function returns a zero value for an index that is unknown.
type Names struct {
	Index func(base.IndexID) string
	Key   func(shardapi.Key) string
	Table func(base.IndexID) catalog.TableID
}

// Findings returns the faults of nodes, and then what the traffic does.
func (s Survey) Findings(names Names) []Finding {
	return slices.Concat(s.Faults(), s.hotKeys(names), s.hotShards(), s.scans(names))
}

func (s Survey) answered() Survey {
	return slices.DeleteFunc(slices.Clone(s), func(a Answer) bool { return a.Report == nil })
}

// medianOfOthers returns the median of some figures without their largest, which is that of the suspect or of a worse one.
func medianOfOthers[T cmp.Ordered](figures []T) (median T) {
	if len(figures) < 2 {
		return median
	}
	return slices.Sorted(slices.Values(figures))[(len(figures)-2)/2]
}

// Faults returns what is wrong with nodes.
func (s Survey) Faults() (findings []Finding) {
	var shares []float64
	var medians, p90s []time.Duration
	for _, a := range s.answered() {
		shares = append(shares, a.Stalls.Share())
		if a.Syncs > 0 {
			medians, p90s = append(medians, a.SyncP50), append(p90s, a.SyncP90)
		}
	}
	usualShare, usualMedian, usualP90 := medianOfOthers(shares), medianOfOthers(medians), medianOfOthers(p90s)
	for _, a := range s {
		if f := a.slowness(usualShare, usualMedian, usualP90); f.Kind != "" {
			f.Degrades = f.Degrades && len(s) > 1 // a lone node has no other to be compared with, or to take its work
			f.Node, f.What = a.Node, fmt.Sprintf("node %d %s.", a.Node, f.What)
			findings = append(findings, f)
		}
		if a.Report != nil {
			for _, peer := range a.CutLinks {
				findings = append(findings, Finding{Kind: CutLink, Node: a.Node, Degrades: true, Remedy: "Check the network and the firewalls between them.",
					What: fmt.Sprintf("node %d has no link to node %d, and goes through another node.", a.Node, peer)})
			}
		}
	}
	return findings
}

// slowness returns at most one finding, a cause before its effects: a node that stalls has slow syncs too, and its peers judge it slow.
func (a Answer) slowness(usualShare float64, usualMedian, usualP90 time.Duration) Finding {
	const (
		checkMachine = "Look on its machine for a CPU quota, swapping, a busy neighbour, or something that stops the process. Drain it if that goes on."
		checkDisk    = "Look for another user of that disk, a limit on its operations, or a failing device. Drain the node if that goes on."
	)
	if a.Report == nil {
		return Finding{Kind: Silent, Degrades: true, What: "has not answered", Remedy: "It may be stopped, or cut off."}
	}
	stalls, share := a.Stalls, a.Stalls.Share()
	switch {
	case stalls.Count >= minStalls && share >= max(minStallShare, outlierFactor*usualShare):
		return Finding{Kind: Stalling, Remedy: checkMachine, Degrades: share >= max(graveShare, graveFactor*usualShare) && stalls.SinceLast < graveSinceLast,
			What: fmt.Sprintf("stalls: it did not run for about %.0f%% of the last %v, up to %v at a time, against %.0f%% on other nodes",
				100*share, stallWindow, brief(stalls.Longest), 100*usualShare)}
	case a.Syncs >= minSyncs && a.SyncP50 >= max(minSync, outlierFactor*usualMedian): // which shows even if all disks have long tails
		lasts := time.Duration(a.Syncs)*a.SyncP50 >= graveSyncing
		return Finding{Kind: SlowDisk, Remedy: checkDisk, Degrades: lasts && usualMedian > 0 && a.SyncP50 >= graveFactor*usualMedian,
			What: fmt.Sprintf("has a slow disk: half of its syncs take %v, against %v on other nodes", brief(a.SyncP50), brief(usualMedian))}
	case a.Syncs >= minSyncs && a.SyncP90 >= max(minSync, outlierFactor*usualP90):
		return Finding{Kind: SlowDisk, Remedy: checkDisk,
			What: fmt.Sprintf("has a slow disk: one sync in ten takes %v, against %v on other nodes", brief(a.SyncP90), brief(usualP90))}
	case stalls.Longest >= minSilence:
		return Finding{Kind: Silent, Remedy: checkMachine, What: fmt.Sprintf("was silent for %v within the last %v", brief(stalls.Longest), stallWindow)}
	case a.Syncing >= minSilence:
		return Finding{Kind: SlowDisk, Remedy: checkDisk, What: fmt.Sprintf("has a slow disk: a sync has taken %v so far", brief(a.Syncing))}
	case a.JudgedSlow:
		return Finding{Kind: SlowNode, What: "has lately answered its peers much more slowly than they answer each other, and leads no shards for a while",
			Remedy: "If its stalls and syncs have been like the others', check its network."}
	}
	return Finding{}
}

func brief(d time.Duration) time.Duration {
	if d >= time.Second {
		return d.Round(100 * time.Millisecond)
	} else if d >= 10*time.Millisecond {
		return d.Round(time.Millisecond)
	}
	return d.Round(100 * time.Microsecond)
}

// gather joins one list of each node's traffic.
func gather[T any](s Survey, list func(*shard.Traffic) []T) (all []T) {
	for _, a := range s.answered() {
		all = append(all, list(&a.Traffic)...)
	}
	return all
}

func (s Survey) leaderOf(id base.ShardID) base.NodeID {
	for _, a := range s.answered() {
		if slices.ContainsFunc(a.Traffic.Shards, func(r shard.Rates) bool { return r.Shard == id }) {
			return a.Node
		}
	}
	return 0
}

func count(n int) string { return humanize.Comma(int64(n)) }

func (s Survey) hotKeys(names Names) (findings []Finding) {
	const spreadWrites = "Spread its writes over several rows, or write it last in each transaction."
	add := func(key shardapi.Key, what, remedy string) {
		if name, leader := names.Key(key), s.leaderOf(key.Shard); name != "" {
			findings = append(findings, Finding{Kind: HotKey, Node: leader, Shard: &key.Shard, Remedy: remedy,
				What: fmt.Sprintf("the key %s is hot: %s, on shard %d, which node %d leads.", name, what, key.Shard, leader)})
		}
	}
	for _, k := range shard.Top(gather(s, func(t *shard.Traffic) []shard.HotKey { return t.Awaited }), shard.HottestFirst) {
		add(k.Key, fmt.Sprintf("on average %.1f transactions wait for its lock", k.MeanWaiters()), spreadWrites)
	}
	for _, k := range shard.Top(gather(s, func(t *shard.Traffic) []shard.KeyRate { return t.Written }), shard.FastestFirst) {
		add(k.Key, "it is written about "+count(k.Rate)+" times a second", spreadWrites)
	}
	for _, k := range shard.Top(gather(s, func(t *shard.Traffic) []shard.KeyRate { return t.Read }), shard.FastestFirst) {
		add(k.Key, "it is read about "+count(k.Rate)+" times a second", "One node serves all of those. Cache it in the application if that node is busy.")
	}
	return findings
}

func (s Survey) hotShards() (findings []Finding) {
	all := gather(s, func(t *shard.Traffic) []shard.Rates { return t.Shards })
	find := func(what string, least int, rate func(shard.Rates) int) {
		var rates []int
		for _, r := range all {
			rates = append(rates, rate(r))
		}
		usual := medianOfOthers(rates)
		for _, r := range shard.Top(all, func(a, b shard.Rates) int { return cmp.Compare(rate(b), rate(a)) }) {
			if len(all) > 1 && rate(r) >= max(least, outlierFactor*usual) {
				leader := s.leaderOf(r.Shard)
				findings = append(findings, Finding{Kind: HotShard, Node: leader, Shard: &r.Shard,
					What:   fmt.Sprintf("shard %d, which node %d leads, is hot: it has %s %s a second, against %s on other shards.", r.Shard, leader, count(rate(r)), what, count(usual)),
					Remedy: "Unless one key is the cause, more shards spread that: ledgerline shards split."})
			}
		}
	}
	find("writes", minShardWrites, func(r shard.Rates) int { return r.Writes })
	find("reads", minShardReads, func(r shard.Rates) int { return r.Reads })
	return findings
}

func (s Survey) scans(names Names) (findings []Finding) {
	var sums []shard.KeyRate
	for _, k := range gather(s, func(t *shard.Traffic) []shard.KeyRate { return t.Discarded }) {
		if i := slices.IndexFunc(sums, func(sum shard.KeyRate) bool { return sum.Index == k.Index }); i >= 0 {
			sums[i].Rate += k.Rate
		} else {
			sums = append(sums, k)
		}
	}
	for _, k := range shard.Top(sums, shard.FastestFirst) {
		if name := names.Index(k.Index); name != "" && k.Rate >= minDiscards {
			what := fmt.Sprintf("queries scan %s rows a second of %s that they do not return: one may lack an index.", count(k.Rate), name)
			if query := s.scannerOf(names.Table(k.Index)); query != "" {
				what += " One of them is: " + query
			}
			findings = append(findings, Finding{Kind: Scans, What: what, Remedy: "SELECT statement, queries FROM ledgerline.advice names the query and its index."})
		}
	}
	return findings
}

// scannerOf returns the statement that most nodes have last seen scan a table, or "".
func (s Survey) scannerOf(table catalog.TableID) (commonest string) {
	nodes := map[string]int{}
	for _, a := range s.answered() {
		for _, scanner := range a.Scanners {
			if scanner.Table == table {
				nodes[scanner.Text]++
				if nodes[scanner.Text] > nodes[commonest] {
					commonest = scanner.Text
				}
			}
		}
	}
	return commonest
}
