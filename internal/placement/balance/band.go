package balance

const (
	// In a cluster of more than smallCluster nodes, a node may stray from the mean
	// by one part in slackDivisor. A newcomer can then take its share from a few
	// nodes, where exact evenness would make it the peer of them all.
	smallCluster = 12
	slackDivisor = 10

	// maxSkew times the mean is the most that a node is given so that shards span
	// zones. A zone of one node among hundreds would else get every shard.
	maxSkew = 2
)

// A band is the counts that are near enough to a mean to be left alone.
type band struct{ low, high int }

func bandAround(total, nodes int) band {
	nodes = max(nodes, 1)
	return band{total / nodes, (total + nodes - 1) / nodes}
}

func (b band) widened(by int) band { return band{b.low - by, b.high + by} }

// improves reports whether to pass one from a node with the first count to a
// node with the second brings either nearer the band, and takes neither out of
// it. The counts then differ by two or more, so the sum of their squares falls.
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
	p.zones, p.band = len(nodes), loose(bandAround(len(p.wishes)*min(Copies, p.active), p.active))
	for _, h := range p.hosts {
		h.band = loose(bandAround(replicas[h.Zone], nodes[h.Zone]))
	}
}

// overloaded reports whether a node has all that it may be given for its zone's sake.
func (p *planner) overloaded(h *host) bool { return h.replicas >= maxSkew*p.band.high }
