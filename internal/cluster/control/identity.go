package control

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/disk"
)

// IdentityFiles and EtcdDir are what this package keeps in a node's directory.
var IdentityFiles = []string{"identity.json", "identity.copy.json"}

// EtcdDir holds the embedded etcd's files.
const EtcdDir = "etcd"

// An identity records which cluster and node a directory belongs to. It is first written when the
// node has joined, before any data. A new directory's identity has no Cluster.
type identity struct {
	Format   wire.Version // the cluster version, as last heard of
	Cluster  uint64       `json:",string"`
	Node     base.NodeID
	Address  string
	Founders []string
	Join     []string // as last given, and found to lead to this cluster
	Members  []string `json:",omitempty"` // of the embedded etcd, as last heard of
	Checksum uint32
}

// ErrIdentityDamaged reports that neither copy of a directory's identity is intact.
var ErrIdentityDamaged = errors.New("the node's identity is damaged, so it cannot tell which node the directory belongs to")

func (id identity) checksum() uint32 {
	id.Checksum = 0
	return crc32.ChecksumIEEE([]byte(encode(id)))
}

// HasIdentity reports whether a directory says which cluster it belongs to.
func HasIdentity(dir string) bool { return ClusterOf(dir) != 0 }

// ClusterOf returns the ID of a directory's cluster, or 0.
func ClusterOf(dir string) uint64 {
	id, _ := readIdentity(dir)
	return id.Cluster
}

// NodeOf returns the ID of a directory's node, or 0.
func NodeOf(dir string) base.NodeID {
	id, _ := readIdentity(dir)
	return id.Node
}

// KnownNodes returns the addresses of the founders and of etcd's members, as a directory has them.
// A lone founder knows of none: whatever answers at its former address is another database.
func KnownNodes(dir string) []string {
	id, _ := readIdentity(dir)
	if id.isLoneFounder() {
		return nil
	}
	return append(id.Founders, id.Members...)
}

// readIdentity returns the first intact copy of the directory's identity.
func readIdentity(dir string) (_ identity, problem error) {
	for _, name := range IdentityFiles {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return identity{}, err
		}
		var id identity
		err = json.Unmarshal(data, &id)
		// Check the version before the checksum, which covers fields that differ between versions.
		switch unsupported := wire.Supported().Check("directory "+dir, id.Format); {
		case id.Format != 0 && unsupported != nil:
			problem = unsupported
		case err == nil && id.Checksum == id.checksum():
			return id, nil
		default:
			problem = cmp.Or(problem, fmt.Errorf("%s: %w", dir, ErrIdentityDamaged))
		}
	}
	return identity{}, problem
}

// write replaces each copy of the directory's identity, atomically and durably.
func (id identity) write(dir string) error {
	id.Checksum = id.checksum()
	data, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	for _, name := range IdentityFiles {
		if err := disk.Replace(vfs.Default, filepath.Join(dir, name), data); err != nil {
			return err
		}
	}
	return nil
}

// updateIdentity changes the node's identity in memory, and also on disk once the node has joined.
func (p *Plane) updateIdentity(dir string, update func(*identity)) error {
	p.identityMu.Lock()
	defer p.identityMu.Unlock()
	old, wasJoined := p.identity.Load(), p.joined
	id := *old
	update(&id)
	if wasJoined && (id.Cluster != old.Cluster || id.Node != old.Node || id.Format < old.Format) {
		invariant.Violated("the identity of a node that has joined changed from %+v to %+v", *old, id)
	}
	defer p.identity.Store(&id)
	if !p.joined {
		return nil
	}
	return id.write(dir)
}

// isLoneFounder reports whether the node founded a cluster by itself, and has the
// only etcd. Only such a node may change its address.
func (id identity) isLoneFounder() bool {
	return id.Node == 1 && len(id.Founders) == 1 && len(id.Members) <= 1
}
