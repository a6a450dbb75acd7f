package balance

const (
	// In a cluster of more than smallCluster nodes, a node may differ from the mean by one part in
	// slackDivisor. A new node can then take its share from a few nodes, whereas exact balance would make
	// it a Raft peer of them all.
	smallCluster = 12
	slackDivisor = 10

	// To spread shards over zones, a node is given at most maxSkew times the mean. Otherwise a zone with
	// one node, among hundreds, would get every shard.
	maxSkew = 2
)

// A band is the range of replica counts that are close enough to the mean to be left alone.
type band struct{ low, high int }

func bandAround(total, nodes int) band {
	nodes = max(nodes, 1)
	return band{total / nodes, (total + nodes - 1) / nodes}
}

func (b band) widened(by int) band { return band{b.low - by, b.high + by} }

// improves reports whether moving a replica between nodes with these counts brings either closer to the
// band, and takes neither out of it. The counts then differ by two or more, so the sum of their squares
// falls.
func (b band) improves(from, to int) bool {
	return from > b.high && to < b.high || to < b.low && from > b.low
}

// setBands works out the band of the cluster, and that of each zone. Where zones
// differ in size, and shards span them, only the second can be reached.
func (p *planner) setBands() {
	nodes, replicas := map[string]int{}, map[string]int{}
	for _, h := range p.hosts {
		if h.State == Active {
			p.active++
			nodes[h.Zone]++
			replicas[h.Zone] += h.replicas
		}
	}
	loose := func(b band) band {
		if p.active <= smallCluster {
			return b
		}
		return b.widened(b.low / slackDivisor)
	}
	p.zones, p.band = len(nodes), loose(bandAround(len(p.assignments)*min(Copies, p.active), p.active))
	for _, h := range p.hosts {
		h.band = loose(bandAround(replicas[h.Zone], nodes[h.Zone]))
	}
}

// overloaded reports whether a node has reached the limit that maxSkew sets.
func (p *planner) overloaded(h *host) bool { return h.replicas >= maxSkew*p.band.high }
