package txn

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
)

// sentFrom returns a function that tells how many messages of a method have been sent
// since. It counts those of the whole process, so the test must run alone.
func sentFrom() func(method string) int {
	read := func() map[string]int {
		sent := map[string]int{}
		for _, family := range must(prometheus.DefaultGatherer.Gather()) {
			if family.GetName() == "ledgerline_transport_sent_messages_total" {
				for _, m := range family.GetMetric() {
					sent[m.GetLabel()[0].GetValue()] = int(m.GetCounter().GetValue())
				}
			}
		}
		return sent
	}
	before := read()
	return func(method string) int { return read()[method] - before[method] }
}

// The bounds leave room for a busy machine, where a node may seem silent for a moment.
func TestAWideAttemptIsRecoveredOnceHoweverManySuspectIt(t *testing.T) {
	const nodes, shards, gateway, slack = 8, 32, 1, 3
	c := startAlone(t, replicatest.Options{Nodes: nodes, Shards: shards})
	var participants []base.ShardID
	for id := range base.ShardID(shards) {
		if c.shardMap.Replicas(id)[0] != gateway {
			participants = append(participants, id)
		}
	}
	h := c.attempt(gateway, participants...)
	h.gateway.outcomes.open(h.ID)
	sent := sentFrom()
	inParallel(len(participants), func(i int) { h.prepare(participants[i], put(key(participants[i], "wide"), "x")) })

	c.eventually("the gateway is asked", func() bool { return sent("txn.recover")+sent("txn.probe") >= nodes-1 })
	time.Sleep(5 * suspiciousPrepareAge)
	asked := sent("txn.recover") + sent("txn.probe")
	if asked > 2*slack*nodes {
		t.Errorf("%d nodes asked about a slow gateway %d times", nodes, asked)
	}

	sent = sentFrom()
	c.Stop(gateway)
	c.eventually("every participant has the outcome", func() bool {
		for node := base.NodeID(gateway + 1); node <= nodes; node++ {
			for _, id := range participants {
				if c.db(node).host.AwaitsOutcome(id, h.ID) {
					return false
				}
			}
		}
		return true
	})
	inquiries, resolves := sent("shard.inquire"), sent("shard.resolve")
	t.Logf("%d questions about the slow gateway; then %d inquiries and %d resolves", asked, inquiries, resolves)
	if inquiries > slack*len(participants) || resolves > slack*nodes {
		t.Errorf("recovery on %d shards of %d nodes took %d inquiries and %d resolves", len(participants), nodes, inquiries, resolves)
	}
	first := must(c.readAt(2, c.now(), key(participants[0], "wide")))
	for _, id := range participants {
		c.wantValue(2, key(id, "wide"), first)
	}
}

func TestAWideAttemptEndsAsItsPrepareResultsSay(t *testing.T) {
	const shards = 18
	c := startWith(t, replicatest.Options{Shards: shards})
	var all []base.ShardID
	for id := range base.ShardID(shards) {
		all = append(all, id)
	}
	for want, prepared := range map[string][]base.ShardID{"whole": all, "": all[1:]} {
		h := c.attempt(1, all...)
		for _, id := range prepared {
			h.mustPrepare(id, put(key(id, want), "whole"))
		}
		h.abandon()
		for _, id := range all {
			c.wantValue(2, key(id, want), want)
		}
	}
}

func TestTheOutcomeCacheKeepsOnlyOutcomesAndOnlyTheLatest(t *testing.T) {
	d := outcomeCache{searches: map[shardapi.ID]*outcomeSearch{}}
	find := func(sequence uint64, status shardapi.Status) (searched bool) {
		v, opened := d.open(shardapi.ID{Sequence: sequence})
		if opened {
			d.close(v, shardapi.PrepareResult{Status: status})
		}
		return opened
	}
	if !find(0, shardapi.Unknown) || !find(0, shardapi.Aborted) || find(0, shardapi.Aborted) {
		t.Error("a search must be repeated until it has an outcome, and no longer")
	}
	for sequence := range uint64(maxCachedOutcomes) {
		find(sequence+1, shardapi.Committed)
	}
	if find(1, shardapi.Committed) || !find(0, shardapi.Aborted) {
		t.Error("the oldest outcome, and only that, must be evicted")
	}
}
