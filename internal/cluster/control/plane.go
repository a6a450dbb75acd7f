// Package control is a node's client of the control plane, which is an etcd cluster: either
// embedded in a few of the nodes, or the operator's own. The package founds or joins the cluster,
// keeps the node registry and node liveness, elects the leaders of roles, and raises the cluster
// version.
//
// Its keys, under a prefix that lets the operator's etcd serve others too:
//
//	cluster          the Cluster, written when it is founded
//	cluster-version  the newest format that nodes may write
//	nodes/ID         a Node's address, zone and binary's version
//	addresses/ADDR   the ID of the node that joined at that address
//	next-node        the ID that the next to join will get
//	live/ID          present while the node keeps an etcd lease alive
//	mark             written in the operator's etcd after whatever must last
//	roles/ROLE       which node leads a role, and in which term
//
// Invariants:
//
//   - No cluster begins unless an operator has just asked for it, or Config.FoundUnasked is set.
//   - A node's address determines its ID, whatever disk it comes back with.
//   - Once a node has joined, its cluster and ID never change, and its cluster version never falls.
//   - A node uses no operator's etcd that lacks what it has seen there (memory.go), and calls no peer that has seen more (hearsay.go).
//     Most of the time quorum remembers each write there that has been confirmed (notary.go).
//   - The terms of a role do not overlap, and a write that carries a term's Guard fails once a
//     later term has begun.
//   - The rate of one node's calls to etcd does not grow with the size of the cluster, and the
//     total grows far more slowly than the cluster (see ScaleInterval). The exception is the
//     renewal of schema leases, which takes about 600 writes a second at 1,000 nodes.
package control

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/certs"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/net/dial"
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
	// other node it lists some nodes of the cluster. Empty, the node is alone, or waits
	// to be called.
	Join []string
	// FoundUnasked lets an empty directory begin a cluster without an operator's request (init.go).
	FoundUnasked bool
	// Etcd lists the members of the operator's etcd. Empty, etcd is embedded.
	Etcd []string

	// These take effect when the cluster is founded. Zero means the default.
	Shards      int
	LeasePeriod time.Duration
	Retention   time.Duration

	// Dial connects to other nodes, and DialEtcd to the members in Etcd.
	Dial, DialEtcd dial.Func

	// These configure the embedded etcd member: see member.Config.
	TrustDisk bool
	Awaiting  func(silent []string)
	Unusable  func(why error)
	SetAside  func() error
	Certs     certs.Dir
	Mux       *http.ServeMux
	Listen    func() net.Listener
}

// A Plane is one node's handle on the control plane.
type Plane struct {
	// KV's calls end within seconds, and never hang on a paused member. The
	// outcome of a write that fails is unknown.
	clientv3.KV

	dir      string
	client   *etcdclient.Client
	member   *member.Member // nil with the operator's etcd
	founding *founding
	cluster  Cluster
	self     Node
	rank     int // how many nodes had a lower ID when this one joined

	identity   atomic.Pointer[identity] // replaced under identityMu
	identityMu sync.Mutex
	joined     bool // guarded by identityMu

	grown atomic.Bool // the embedded etcd is known to have had several voters

	quotaGauge *quotaGauge // nil with the embedded etcd
	memory     *memory     // likewise

	notarization notarization
	refused      sync.Once

	addresses sync.Map // base.NodeID to string, for nodes that are not founders

	failed     chan error // buffered for one error from the etcd member or refuse, and one from FollowVersion
	stopLive   func()
	stopMember func()
	stopSaving func()
}

// Self returns this node's ID.
func (p *Plane) Self() base.NodeID { return p.self.ID }

// Cluster returns what was fixed when the cluster was founded.
func (p *Plane) Cluster() Cluster { return p.cluster }

// Failed delivers the error of an embedded etcd member that cannot go on, or
// says that this binary no longer supports the cluster version, or that the operator's etcd has gone back.
func (p *Plane) Failed() <-chan error { return p.failed }

// Close marks the node as down and stops its etcd member, if it has one.
func (p *Plane) Close() {
	p.stopLive()
	p.client.Close()
	p.stopMember()
	p.stopSaving()
}

// IdempotentTxn is Txn for a write that does no harm if it is applied twice, or
// late. The client repeats such a write at another member if the first one fails.
func (p *Plane) IdempotentTxn(ctx context.Context) clientv3.Txn {
	return p.Txn(etcdclient.Idempotent(ctx))
}
