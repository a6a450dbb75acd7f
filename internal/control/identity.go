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

	"ledgerline/internal/transport"
)

// IdentityFiles and EtcdDir are what this package keeps in a node's directory.
var IdentityFiles = []string{"identity.json", "identity.copy.json"}

const (
	// EtcdDir holds the embedded etcd's files.
	EtcdDir = "etcd"

	// format is the version of everything in a node's directory.
	format = 1
)

// An identity says whose a directory is. It is first written once the node has
// joined, before any data. That of a new directory has no Cluster.
type identity struct {
	Format   int
	Cluster  uint64 `json:",string"`
	Node     transport.NodeID
	Address  string
	Founders []string
	Join     []string // as last given, and found to lead to this cluster
	Members  []string `json:",omitempty"` // of the embedded etcd, as last heard of
	Checksum uint32
}

// ErrIdentityDamaged reports that neither copy of a directory's identity is sound.
var ErrIdentityDamaged = errors.New("the node's identity is damaged, so it cannot tell whose the directory is")

func (id identity) checksum() uint32 {
	id.Checksum = 0
	return crc32.ChecksumIEEE([]byte(encode(id)))
}

// HasIdentity reports whether a directory says which cluster it belongs to.
func HasIdentity(dir string) bool {
	id, _ := readIdentity(dir)
	return id.Cluster != 0
}

// readIdentity returns the first sound copy.
func readIdentity(dir string) (_ identity, complaint error) {
	for _, name := range IdentityFiles {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return identity{}, err
		}
		var id identity
		switch err := json.Unmarshal(data, &id); {
		case id.Format > format:
			complaint = fmt.Errorf("directory %s has format %d, and this version of Ledgerline reads only up to %d", dir, id.Format, format)
		case err == nil && id.Checksum == id.checksum():
			return id, nil
		default:
			complaint = cmp.Or(complaint, fmt.Errorf("%s: %w", dir, ErrIdentityDamaged))
		}
	}
	return identity{}, complaint
}

// write replaces each copy of the directory's identity, atomically and durably.
func (id identity) write(dir string) error {
	id.Checksum = id.checksum()
	data, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	for _, name := range IdentityFiles {
		path := filepath.Join(dir, name)
		draft := path + ".new"
		if err := errors.Join(os.WriteFile(draft, data, 0o600), syncPath(draft)); err != nil {
			return err
		}
		if err := os.Rename(draft, path); err != nil {
			return err
		}
	}
	return syncPath(dir)
}

// amendIdentity changes the node's identity, and once it has joined, that on disk.
func (p *Plane) amendIdentity(dir string, amend func(*identity)) error {
	p.amending.Lock()
	defer p.amending.Unlock()
	id := *p.identity.Load()
	amend(&id)
	defer p.identity.Store(&id)
	if !p.joined {
		return nil
	}
	return id.write(dir)
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// isLoneFounder reports whether the node founded a cluster by itself, and has the
// only etcd. Only such a node may change its address.
func (id identity) isLoneFounder() bool {
	return id.Node == 1 && len(id.Founders) == 1 && len(id.Members) <= 1
}
