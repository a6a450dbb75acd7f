package control

import (
	"math/rand/v2"
	"time"
)

// crowd is how many nodes may each call one place at the intervals that suit a
// small cluster.
const crowd = 100

// Size estimates the number of nodes. One that joined later goes by its ID, which
// needs no census.
func (p *Plane) Size() int { return max(len(p.cluster.Founders), int(p.self.ID)) }

// Spaced stretches the interval of something that every node asks of one place,
// so that however many they are, they ask no more often than a crowd would. It is
// for what may be late. Nodes that joined later add the logarithm of their number.
func (p *Plane) Spaced(interval time.Duration) time.Duration { return spaced(interval, p.Size()) }

func spaced(interval time.Duration, nodes int) time.Duration {
	return interval * time.Duration(max(nodes, crowd)) / crowd
}

// Jitter shortens an interval by up to a quarter, to part nodes that one event
// has set off together.
func Jitter(interval time.Duration) time.Duration { return interval - rand.N(interval/4) }
