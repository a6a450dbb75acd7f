package control

import (
	"math/rand/v2"
	"time"
)

// largeClusterNodes is the size beyond which nodes poll etcd and the timekeeper less often.
const largeClusterNodes = 100

// Size estimates the number of nodes without reading the registry. It is the number of founders, or
// this node's ID if that is higher.
func (p *Plane) Size() int { return max(len(p.cluster.Founders), int(p.self.ID)) }

// ScaleInterval lengthens the interval of a call that every node makes to one server, so that the
// total rate stays near that of largeClusterNodes nodes. Use it only for calls that may be late.
// Nodes that joined after the founding underestimate the size, and so add a rate that is
// logarithmic in their number.
func (p *Plane) ScaleInterval(interval time.Duration) time.Duration {
	return scaleInterval(interval, p.Size())
}

func scaleInterval(interval time.Duration, nodes int) time.Duration {
	return interval * time.Duration(max(nodes, largeClusterNodes)) / largeClusterNodes
}

// Jitter shortens an interval by up to a quarter, so that nodes which one event has synchronized
// drift apart.
func Jitter(interval time.Duration) time.Duration { return interval - rand.N(interval/4) }
