// Package control is a node's handle on etcd, the cluster's control plane. It
// founds or joins the cluster, keeps the registry of nodes, and holds elections.
//
// Its keys, under a prefix that lets the operator's etcd serve others too:
//
//	cluster          the Cluster, written when it is founded
//	nodes/ID         a Node's address and zone
//	addresses/ADDR   the ID of the node that joined at that address
//	next-node        the ID that the next to join will get
//	live/ID          there while the node keeps an etcd lease alive
//	roles/ROLE       who leads a role, and in which term
//
// A node is its address: whatever disk it comes back with, it has the same ID.
// What one node asks of etcd in a second does not grow with their number, and
// what all of them ask together grows far slower than it: see Spaced and OwnTxn.
package control

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control/courier"
	"ledgerline/internal/control/etcdclient"
	"ledgerline/internal/control/member"
	"ledgerline/internal/transport"
)

const (
	keyPrefix = "/ledgerline/"
	// retryInterval spaces out the attempts of a loop that waits for etcd.
	retryInterval = 100 * time.Millisecond
)

// Config says how a node finds or founds its cluster.
type Config struct {
	Dir     string
	Address string // at which the others reach this node
	Zone    string
	// Join lists the founders, in the same order on each of them. For any
	// other node it lists some nodes of the cluster. Empty, it founds a cluster
	// of one.
	Join []string
	// Etcd lists the members of the operator's etcd. Empty, etcd is embedded.
	Etcd []string

	// These take effect when the cluster is founded. Zero means the default.
	Shards      int
	LeasePeriod time.Duration
	Retention   time.Duration

	// These serve the embedded etcd: see member.Config.
	TrustDisk bool
	Mux       *http.ServeMux
	Listen    func() net.Listener
}

// A Plane is one node's handle on the control plane.
type Plane struct {
	// KV's calls end within seconds, and never hang on a paused member. The
	// outcome of a write that fails is unknown.
	clientv3.KV

	client  *etcdclient.Client
	courier *courier.Courier // nil until the node has a transport
	member  *member.Member   // nil with the operator's etcd
	cluster Cluster
	self    Node
	rank    int // how many nodes had a lower ID when this one joined

	identity atomic.Pointer[identity] // replaced under amending
	amending sync.Mutex
	joined   bool         // likewise
	burdens  atomic.Int32 // the roles of LeadApart that it holds, or is about to

	addresses sync.Map // transport.NodeID to string, for nodes that are not founders

	failed     chan error
	stopLive   func()
	stopMember func()
}

// Self returns this node's ID.
func (p *Plane) Self() transport.NodeID { return p.self.ID }

// Cluster returns what was fixed when the cluster was founded.
func (p *Plane) Cluster() Cluster { return p.cluster }

// Failed delivers the error of an embedded etcd member that cannot go on.
func (p *Plane) Failed() <-chan error { return p.failed }

// Close marks the node as down and stops its etcd member, if it has one.
func (p *Plane) Close() {
	p.stopLive()
	p.client.Close()
	p.stopMember()
}

// Sleep waits for d, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return ctx.Err() == nil
	}
}

// Spawn runs f in the background. The function it returns ends f's context and
// waits for f to return.
func Spawn(f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
