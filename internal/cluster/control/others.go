package control

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/storage/disk"
)

// othersFile lists the other nodes of the cluster, in the directory of a node that has been a member
// of etcd. A cold start must hear from most of those that are staying: see package member.
const othersFile = "nodes.json"

// An othersRecord is the content of othersFile. A damaged address would be dialled, and awaited for ever.
type othersRecord struct {
	Addresses []string
	Leaving   []string `json:",omitempty"` // or gone; these are not among the Addresses
	Checksum  uint32
}

func newOthersRecord(staying, leaving []string) othersRecord {
	return othersRecord{staying, leaving, crc32.ChecksumIEEE([]byte(encode(staying) + strings.Join(leaving, " ")))}
}

// loadOthers returns no node if the file is missing or damaged. The other members still go by their own.
func loadOthers(dir string) (othersRecord, error) {
	data, err := os.ReadFile(filepath.Join(dir, othersFile))
	if disk.MayPass(err) {
		return othersRecord{}, err
	}
	var record othersRecord
	if json.Unmarshal(data, &record) != nil || record.Checksum != newOthersRecord(record.Addresses, record.Leaving).Checksum {
		return othersRecord{}, nil
	}
	return record, nil
}

// readOthers is loadOthers for a caller that then writes the file again.
func readOthers(dir string) othersRecord {
	record, _ := loadOthers(dir)
	return record
}

func writeOthers(dir string, record othersRecord) error {
	return disk.Replace(vfs.Default, filepath.Join(dir, othersFile), []byte(encode(record)))
}

// recordOthers keeps othersFile current from when this node is a member, until ctx ends.
func (p *Plane) recordOthers(ctx context.Context, leaving func(base.NodeID) bool) {
	for !slices.Contains(p.Members(), p.self.Address) {
		if !async.Sleep(ctx, reconcileInterval) {
			return
		}
	}
	updates := make(chan Update)
	defer async.Spawn(func(ctx context.Context) {
		p.Watch(ctx, nodesPrefix, func(update Update) {
			select {
			case updates <- update:
			case <-ctx.Done():
			}
		})
	})()
	registered, recorded := map[base.NodeID]string{}, readOthers(p.dir)
	for {
		select {
		case <-ctx.Done():
			return
		case update := <-updates:
			for _, change := range update.Changes {
				if node := (Node{}); json.Unmarshal(change.Value, &node) == nil {
					registered[node.ID] = node.Address
				}
			}
		case <-time.After(reconcileInterval): // a node may have begun to leave
		}
		var staying, left []string
		for _, id := range slices.Sorted(maps.Keys(registered)) {
			if id != p.self.ID && !leaving(id) {
				staying = append(staying, registered[id])
			} else if id != p.self.ID {
				left = append(left, registered[id])
			}
		}
		others := newOthersRecord(staying, left)
		if len(registered) == 0 || slices.Equal(staying, recorded.Addresses) && slices.Equal(left, recorded.Leaving) {
			continue
		}
		if err := writeOthers(p.dir, others); err != nil {
			slog.Debug("cannot record the cluster's nodes for now", "error", err)
			continue
		}
		recorded = others
	}
}
