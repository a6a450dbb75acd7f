package node

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
)

const (
	statusPath = "/status"
	// resolveTimeout bounds the wait for etcd to name the address of a node that is not a founder.
	resolveTimeout = 200 * time.Millisecond
	// roundTimeout bounds the wait for the time quorum, since a slow report counts as none.
	roundTimeout = 500 * time.Millisecond
)

var readyGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "ledgerline_ready", Help: "1 while /ready answers 200."})

// A selfReport is what a node can say of itself without a lease, the time or a quorum. The command
// "ledgerline status" gathers these, and works out what is wrong with the cluster.
type selfReport struct {
	Address  string   `json:"address"`
	Joined   bool     `json:"joined"`  // its directory belongs to a cluster
	Serving  bool     `json:"serving"` // it holds a schema lease
	NotReady string   `json:"not_ready,omitempty"`
	Peers    []string `json:"peers"` // some other nodes, for a caller that cannot list them through SQL

	// The silent nodes that its member of etcd, and its replicas, must hear from after a restart.
	EtcdAwaits    []string `json:"etcd_awaits,omitempty"`
	ReplicasAwait []string `json:"replicas_await,omitempty"`
	// LacksWrites is the shards without a leader of which it lacks acknowledged writes.
	LacksWrites []base.ShardID `json:"lacks_writes,omitempty"`
	// TimeAwaits is the members of the time quorum, if too few of them answer.
	TimeAwaits []string `json:"time_awaits,omitempty"`
	// TimeMembers is the members in any case.
	TimeMembers []base.NodeID `json:"time_members,omitempty"`
	// CutLinks is the nodes that it reaches only through another.
	CutLinks []string `json:"cut_links,omitempty"`

	// EtcdUnusable says what is wrong with its member's files, or with the operator's etcd.
	EtcdUnusable string `json:"etcd_unusable,omitempty"`
	// SetAside says that it has files in damagedDir, and KeptAside that it will not delete them.
	SetAside  bool `json:"set_aside,omitempty"`
	KeptAside bool `json:"kept_aside,omitempty"`

	// SuspectIndexes counts those that a lost write has made invalid, and UnfitIndexes the other unique ones that refuse new values.
	SuspectIndexes int `json:"suspect_indexes,omitempty"`
	UnfitIndexes   int `json:"unfit_indexes,omitempty"`

	DiskHangs          bool      `json:"disk_hangs,omitempty"`
	DiskFull           bool      `json:"disk_full,omitempty"`
	Damaged            bool      `json:"damaged,omitempty"`
	BrokenReplicas     int       `json:"broken_replicas,omitempty"`
	TrustsDisk         bool      `json:"trusts_disk,omitempty"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	Command            []string  `json:"command,omitempty"` // is not shown to a caller that has not logged in
}

func (n *node) reportStatus(w http.ResponseWriter, r *http.Request) {
	report := selfReport{
		Address: n.Advertise, Joined: control.HasIdentity(n.Dir),
		Peers:    slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.Join, control.KnownNodes(n.Dir))))),
		DiskFull: n.disk.Full(), Damaged: n.damage.found.Load(), TrustsDisk: n.TrustDisk,
		SetAside: exists(filepath.Join(n.Dir, damagedDir)), KeptAside: exists(filepath.Join(n.Dir, damagedDir, keepFile)),
	}
	if why := n.etcdUnusable.Load(); why != nil && *why != nil {
		report.EtcdUnusable = (*why).Error()
	}
	if err := n.readiness(); err != nil {
		report.NotReady = err.Error()
	}
	if n.credentials != nil {
		report.CertificateExpires = n.credentials.Expires()
	}
	if !isAnonymous(r) {
		report.Command = n.Command
	}
	if n.started.Load() && !n.leaving.Load() {
		_, broken := n.replicas.Condition()
		report.Serving, report.BrokenReplicas = n.leases.Check() == nil, len(broken)
		report.ReplicasAwait = n.addressesOf(r.Context(), slices.Sorted(maps.Keys(n.replicas.Awaited())))
		report.CutLinks = n.addressesOf(r.Context(), n.transport.CutLinks())
		report.LacksWrites = n.replicas.LackingWrites()
		report.TimeMembers, report.DiskHangs = n.clock.Members(), n.replicas.DiskHangs()
		if report.Serving {
			report.countInvalidIndexes(n.leases.Latest())
		}
		if report.Serving && n.lacksTimeQuorum(r.Context()) {
			report.TimeAwaits = n.addressesOf(r.Context(), report.TimeMembers)
		}
	}
	if silent := n.etcdAwaits.Load(); silent != nil && !report.Serving {
		report.EtcdAwaits = *silent
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(report)
}

func (r *selfReport) countInvalidIndexes(schema *catalog.Schema) {
	for _, table := range schema.Tables() {
		for _, index := range table.Indexes {
			switch {
			case !index.State.Reads() || schema.Superseded(index):
			case schema.Suspect(index):
				r.SuspectIndexes++
			case index.Unique && schema.Invalid(index).MisplacesRows():
				r.UnfitIndexes++
			}
		}
	}
}

func (n *node) lacksTimeQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	return n.clock.Confirm(ctx) != nil
}

func (n *node) addressesOf(ctx context.Context, nodes []base.NodeID) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for _, id := range nodes {
		if address, err := n.plane.Address(ctx, id); err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
