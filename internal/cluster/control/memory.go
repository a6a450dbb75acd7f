package control

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/storage/disk"
)

// The operator's etcd may come back empty, on an old snapshot, or with another cluster's data, and under its old
// ID. So a node remembers how far it has seen etcd get, and checks each member that it connects to before it uses it.
//
// The revision alone would not do. Whoever else writes to that etcd raises it, and so may a restore. So the node
// also remembers when its landmarks were last written: keys that are never deleted, and that only the cluster writes.

const (
	// memoryFile is in the node's directory.
	memoryFile = "etcd-seen.json"
	// waiver, in place of its content, has the node accept an old etcd at its start, so that the operator can take a backup.
	waiver = "off"
	// memoryInterval is how far the revision in that file may lag. A landmark is written at once.
	memoryInterval = time.Second
)

// A progress is the content of memoryFile.
type progress struct {
	Revision  int64
	Landmarks map[string]int64 // the revisions of their last writes
	Checksum  uint32
}

func (p progress) checksum() uint32 {
	p.Checksum = 0
	return crc32.ChecksumIEEE([]byte(encode(p)))
}

// A memory holds what a node has seen of the operator's etcd.
type memory struct {
	dir    string
	waived bool
	due    chan struct{} // a landmark has moved

	mu   sync.Mutex
	seen progress
	// savedMark is the landmark of markKey that is in the file.
	savedMark int64
	nextSave  chan struct{} // closed and replaced after each write
}

// A refusal says why a member of etcd must not be used.
type refusal struct{ error }

// loadMemory remembers nothing if the file is missing or damaged, or the directory is in no cluster.
func loadMemory(dir string, id identity) (*memory, error) {
	m := &memory{dir: dir, due: make(chan struct{}, 1), nextSave: make(chan struct{}), seen: progress{Landmarks: map[string]int64{}}}
	data, err := os.ReadFile(filepath.Join(dir, memoryFile))
	if disk.MayPass(err) {
		return nil, err
	}
	m.waived = strings.TrimSpace(string(data)) == waiver
	var stored progress
	if id.Cluster != 0 && json.Unmarshal(data, &stored) == nil && stored.Checksum == stored.checksum() {
		m.seen.Revision = stored.Revision
		maps.Copy(m.seen.Landmarks, stored.Landmarks)
	}
	return m, nil
}

// GuardsEtcd reports whether etcd is the operator's, and must be refused if it has gone back.
func (p *Plane) GuardsEtcd() bool { return p.memory != nil && !p.memory.waived }

// NoteLandmark has the node refuse an operator's etcd that lacks a write to a key. The key must never be deleted.
func (p *Plane) NoteLandmark(key string, revision int64) {
	m := p.memory
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if revision > m.seen.Landmarks[key] {
		m.seen.Landmarks[key] = revision
		select {
		case m.due <- struct{}{}:
		default:
		}
	}
}

// awaitMark waits until the file has a mark or a later one, and returns the highest that the node has seen.
func (m *memory) awaitMark(ctx context.Context, mark int64) (highest int64, _ error) {
	for {
		m.mu.Lock()
		highest, saved, next := m.seen.Landmarks[markKey], m.savedMark, m.nextSave
		m.mu.Unlock()
		if saved >= mark {
			return highest, nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (m *memory) noteSaved(saved progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.nextSave)
	m.savedMark, m.nextSave = saved.Landmarks[markKey], make(chan struct{})
}

// lastLandmark returns the highest revision of any landmark but the mark.
func (m *memory) lastLandmark() (last int64) {
	for key, revision := range m.recall().Landmarks {
		if key != markKey {
			last = max(last, revision)
		}
	}
	return last
}

func (m *memory) noteRevision(revision int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seen.Revision = max(m.seen.Revision, revision)
}

func (m *memory) recall() progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	return progress{Revision: m.seen.Revision, Landmarks: maps.Clone(m.seen.Landmarks)}
}

// keepSaving keeps memoryFile current, and writes it once more when ctx ends.
func (m *memory) keepSaving(ctx context.Context) {
	var saved string
	save := func() {
		seen := m.recall()
		seen.Checksum = seen.checksum()
		if text := encode(seen); text == saved {
			return
		} else if err := m.write(text); err != nil {
			slog.Debug("cannot record etcd's progress for now", "error", err)
		} else {
			saved = text
			m.noteSaved(seen)
		}
	}
	defer save()
	for ctx.Err() == nil {
		save()
		select {
		case <-ctx.Done():
		case <-m.due:
		case <-time.After(memoryInterval):
		}
	}
}

// write overwrites the file if the disk has no room for a new one, since the DROP that makes room waits for the notaries.
// The text is padded to one sector, which a disk writes whole, and so leaves nothing of the one before.
func (m *memory) write(text string) error {
	path, sector := filepath.Join(m.dir, memoryFile), fmt.Appendf(nil, "%-512s", text)
	if disk.Replace(vfs.Default, path, sector) == nil {
		return nil
	}
	return disk.Rewrite(vfs.Default, path, sector, 0)
}

// check returns a refusal unless a member has the given cluster, and all that the node has seen of it.
// Its reads are linearizable, so a member that only lags passes.
func (m *memory) check(ctx context.Context, member pb.KVClient, cluster uint64) error {
	if cluster == 0 {
		return nil
	}
	seen := m.recall()
	reply, err := member.Range(ctx, &pb.RangeRequest{Key: []byte(keyPrefix + clusterKey)})
	if err != nil {
		return err
	}
	if len(reply.Kvs) == 0 {
		return refusal{errUnknownCluster(m.dir)}
	}
	var record Cluster
	if err := etcdclient.StripChecksum(reply.Kvs[0]); err != nil {
		return refusal{err}
	}
	if json.Unmarshal(reply.Kvs[0].Value, &record) != nil || record.ID != cluster {
		return refusal{errOtherCluster(m.dir, cluster, record.ID)}
	}
	if reply.Header.Revision < seen.Revision {
		return m.goneBack(seen.Revision)
	}
	for _, key := range slices.Sorted(maps.Keys(seen.Landmarks)) {
		reply, err := member.Range(ctx, &pb.RangeRequest{Key: []byte(keyPrefix + key), KeysOnly: true})
		if err != nil {
			return err
		}
		if len(reply.Kvs) == 0 || reply.Kvs[0].ModRevision < seen.Landmarks[key] {
			return m.goneBack(seen.Landmarks[key])
		}
	}
	return nil
}

func (m *memory) goneBack(lacks int64) error {
	return GoneBack(fmt.Sprintf("revision %d, which this node has seen", lacks))
}

// GoneBack returns the error for an operator's etcd that lacks something.
func GoneBack(lacks string) error {
	return refusal{fmt.Errorf("etcd has gone back: it lacks %s; give it its latest data, or if that is gone for good, "+
		"write %q to %s in each node's directory and move the data to a new cluster by a backup", lacks, waiver, memoryFile)}
}

// guardEtcd returns the client's guard. A refusal aborts a node's start. A running node goes on looking
// for its etcd, as if that were down.
func (p *Plane) guardEtcd(cfg Config, abort func(error)) etcdclient.Guard {
	var mu sync.Mutex
	var warned time.Time
	return etcdclient.Guard{Saw: p.memory.noteRevision, Admit: func(ctx context.Context, member pb.KVClient) bool {
		err := p.memory.check(ctx, member, p.identity.Load().Cluster)
		_, refused := err.(refusal)
		mu.Lock()
		defer mu.Unlock()
		if cfg.Unusable != nil && (refused || err == nil) && ctx.Err() == nil {
			cfg.Unusable(err)
		}
		if refused && time.Since(warned) >= warningInterval {
			warned = time.Now()
			slog.Error("this node refuses its etcd", "reason", err)
			abort(err)
		}
		return err == nil
	}}
}
