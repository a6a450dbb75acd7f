package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ledgerline/internal/transport"
)

const (
	// IdentityFile and EtcdDir are what this package keeps in a node's directory.
	IdentityFile = "identity.json"
	EtcdDir      = "etcd"

	// format is the version of everything in a node's directory.
	format = 1
)

// An identity says whose a directory is. It is written once the node has
// joined, before any data. That of a new directory has no Cluster.
type identity struct {
	Format   int
	Cluster  uint64 `json:",string"`
	Node     transport.NodeID
	Address  string
	Founders []string
	Join     []string // as last given, and found to lead to this cluster
}

func readIdentity(dir string) (identity, error) {
	var id identity
	path := filepath.Join(dir, IdentityFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return id, nil
	} else if err != nil {
		return id, err
	}
	err = json.Unmarshal(data, &id)
	if id.Format > format {
		return id, fmt.Errorf("directory %s has format %d, and this version of Ledgerline reads only up to %d", dir, id.Format, format)
	}
	if err != nil || id.Cluster == 0 || len(id.Founders) == 0 {
		return id, fmt.Errorf("%s is damaged: empty the directory, and the node will rebuild it from its peers", path)
	}
	return id, nil
}

// write replaces the directory's identity, atomically and durably.
func (id identity) write(dir string) error {
	data, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, IdentityFile)
	draft := path + ".new"
	if err := os.WriteFile(draft, data, 0o600); err != nil {
		return err
	}
	if err := syncPath(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return syncPath(dir)
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// isLoneFounder reports whether the node founded a cluster by itself. Only such
// a node may change its address.
func (id identity) isLoneFounder() bool { return id.Node == 1 && len(id.Founders) == 1 }
