package member

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/cluster/control/peerhttp"
)

// A running member takes a checkpoint every few thousand entries and after each change of the
// membership, and stores each snapshot that it receives as one. A checksum would certify whatever
// damage the database had when it was copied. So each copy is first compared with what its source
// holds in memory: the index of all keys with their revisions, and the membership.

const (
	digestPath   = "/etcd/digest"
	snapshotPath = "/raft/snapshot" // etcd's

	checkpointPoll = 50 * time.Millisecond
	// checkpointRest is how many times as long as a checkpoint took a member waits before the next.
	checkpointRest = 20
	// A start replays the log since the newest checkpoint. So a member takes one without a rest when large
	// entries have made that log longer than this, and much longer than a checkpoint.
	maxReplayBytes = 64 << 20
	// A copy may differ from memory because a change of the membership came between the two.
	// After maxMismatches in a row, the database must be damaged.
	maxMismatches = 5
	// checkpointRetry spaces out attempts that fail for another reason, such as a full disk.
	checkpointRetry = 5 * time.Second
	// maxCompactionPause bounds how long a leader puts off its compactions for the receiver of a snapshot.
	maxCompactionPause = time.Minute
	// snapshotSilence is how long a member waits for more of a snapshot, as etcd's own listener would. It
	// can store no other meanwhile, and a sender that is cut off never ends its connection.
	snapshotSilence = 5 * time.Second
)

// checkpoints is a running member's record of its checkpoints.
type checkpoints struct {
	sync.Mutex        // held while one is written
	newest     uint64 // the highest applied index of any
	members    []memberInfo
}

// takeCheckpoints runs until ctx ends. It stops the member if its database is damaged, and the
// next start then repairs it.
func (s *server) takeCheckpoints(ctx context.Context) {
	var recorded uint64
	var notBefore, restUntil time.Time
	segment := s.logSegment() // at the last checkpoint
	current := segment
	for mismatches := 0; sleep(ctx, checkpointPoll); {
		if applied := s.etcd.AppliedIndex(); applied > recorded && writeApplied(s.etcd.Cfg.DataDir, applied) == nil {
			recorded, current = applied, s.logSegment()
		}
		began := time.Now()
		entries, newest := uint64(snapshotEvery), s.newestCheckpoint()
		if (current-segment)*walSegmentSize > max(maxReplayBytes, 2*s.etcd.Backend().SizeInUse()) {
			entries, restUntil = 1, began
		}
		if began.Before(notBefore) || began.Before(restUntil) {
			continue
		}
		switch err := s.checkpoint(entries); {
		case err == nil:
			mismatches, restUntil = 0, time.Now().Add(checkpointRest*time.Since(began))
			if s.newestCheckpoint() > newest {
				segment = current
			}
		case errors.Is(err, mvcc.ErrCompacted): // the next attempt has a later revision
		case !errors.Is(err, errDamaged):
			slog.Warn("cannot take a checkpoint of etcd's database for now", "error", err)
			notBefore = time.Now().Add(checkpointRetry)
		case mismatches < maxMismatches:
			mismatches++
		default:
			s.fatal.report(err.Error())
			return
		}
	}
}

// logSegment returns the number of the log's newest file, or 0 if it cannot tell.
func (s *server) logSegment() (sequence int64) {
	if names, _ := fileutil.ReadDir(s.etcd.Cfg.WALDir(), fileutil.WithExt(".wal")); len(names) > 0 {
		fmt.Sscanf(names[len(names)-1], "%016x-", &sequence)
	}
	return sequence
}

func (s *server) newestCheckpoint() uint64 {
	s.checkpoints.Lock()
	defer s.checkpoints.Unlock()
	return s.checkpoints.newest
}

// checkpoint takes a checkpoint, if the membership has changed since the last, or the given number of
// entries have been applied.
func (s *server) checkpoint(entries uint64) error {
	s.checkpoints.Lock()
	defer s.checkpoints.Unlock()
	// etcd replaces its database while it installs a snapshot. That is over once it has applied a later entry.
	applied, members := s.etcd.AppliedIndex(), s.members()
	if applied <= s.checkpoints.newest || applied < s.checkpoints.newest+entries && slices.Equal(members, s.checkpoints.members) {
		return nil
	}
	if applied < s.membership.Index {
		return nil // a member that has joined holds later members in memory than its database does
	}
	c, digest, err := s.copyWithDigest()
	defer os.Remove(c.path) // unless it is committed
	if err != nil {
		return err
	}
	if digest != c.digest || !slices.Equal(members, newMembership(0, c.members, 0, "").Members) {
		return fmt.Errorf("%w: it differs from what the member holds in memory", errDamaged)
	}
	if _, err := readLogFrom(s.etcd.Cfg.DataDir, c.record(), new(status)); err != nil {
		return fmt.Errorf("the log cannot be read from entry %d on: %w", c.applied.Index, err)
	}
	if err := c.commit(); err != nil {
		return err
	}
	s.checkpoints.newest, s.checkpoints.members = c.applied.Index, members
	return c.removeBefore(s.etcd.Cfg.DataDir)
}

func (s *server) members() []memberInfo {
	return newMembership(0, s.etcd.Cluster().Members(), 0, "").Members
}

// copyWithDigest copies the database, and returns the digest that the copy must have. It fails with
// mvcc.ErrCompacted if a compaction has just removed the copy's revision.
func (s *server) copyWithDigest() (c checkpoint, digest uint64, err error) {
	database := s.etcd.Backend().Snapshot()
	revision, err := inspectRevision(database.(buckets)) // etcd's snapshot is a transaction of bbolt
	if err != nil {
		return c, 0, errors.Join(err, database.Close())
	}
	// The digest cannot wait for the copy, which may outlast several compactions. Nor may the copy wait for
	// the digest: a commit that grows the file blocks all reads until the snapshot is closed.
	var reading errgroup.Group
	reading.Go(func() (err error) {
		digest, err = s.digest(revision)
		if errors.Is(err, mvcc.ErrFutureRev) {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		return err
	})
	c, err = copyDatabase(s.etcd.Cfg.DataDir, local, database)
	database.Close()
	err = cmp.Or(err, reading.Wait())
	return c, digest, err
}

// digest returns the digest of the keys at a revision. It reads only etcd's index, which is in memory.
func (s *server) digest(revision int64) (digest uint64, err error) {
	all, err := s.etcd.KV().Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision, FastKeysOnly: true})
	if err != nil {
		return 0, err
	}
	for _, kv := range all.KVs {
		digest += hashKey(kv)
	}
	return digest, nil
}

// serveDigest tells the receiver of a snapshot whether that has the right digest. If it has not, this
// member checks its own database, by taking a checkpoint.
func (s *server) serveDigest(w http.ResponseWriter, r *http.Request) {
	revision, _ := strconv.ParseInt(r.FormValue("revision"), 10, 64)
	digest, err := s.digest(revision)
	// A leader that is over its quota compacts more often than it can send a snapshot. So it pauses until
	// the receiver asks about the next.
	if errors.Is(err, mvcc.ErrCompacted) {
		s.compactAfter.Store(new(time.Now().Add(maxCompactionPause)))
	} else {
		s.compactAfter.Store(nil)
	}
	right := err == nil && r.FormValue("digest") == fmt.Sprint(digest)
	if !right {
		s.checkpoints.Lock()
		s.checkpoints.members = nil
		s.checkpoints.Unlock()
	}
	json.NewEncoder(w).Encode(right)
}

// serveSnapshot stores a leader's snapshot as a checkpoint before etcd sees it, because etcd then
// discards the log that leads to it.
func (s *server) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	r.Body = timedBody{r.Body, http.NewResponseController(w)}
	var header bytes.Buffer
	message, err := readMessage(io.TeeReader(r.Body, &header))
	if err != nil || r.Header.Get("X-Etcd-Cluster-ID") != s.etcd.Cluster().ID().String() {
		http.Error(w, "this is no snapshot of this cluster", http.StatusBadRequest)
		return
	}
	database, err := s.storeSnapshot(r, message.GetSnapshot().GetMetadata())
	if err != nil {
		slog.Warn("refused a snapshot of etcd's database", "error", err)
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer database.Close()
	r.Body = io.NopCloser(io.MultiReader(&header, database))
	s.peers.ServeHTTP(w, r)
}

// A timedBody is a request's body whose reads fail after snapshotSilence.
type timedBody struct {
	io.ReadCloser
	conn *http.ResponseController
}

func (b timedBody) Read(p []byte) (int, error) {
	b.conn.SetReadDeadline(time.Now().Add(snapshotSilence))
	n, err := b.ReadCloser.Read(p)
	if err == nil || err == io.EOF {
		b.conn.SetReadDeadline(time.Time{}) // it would end the request's context while the snapshot is checked
	}
	return n, err
}

// readMessage reads the Raft message that precedes the database in a snapshot.
func readMessage(r io.Reader) (*raftpb.Message, error) {
	var length uint64
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(r, int64(min(length, maxMessageBytes))))
	message := new(raftpb.Message)
	return message, errors.Join(err, proto.Unmarshal(encoded, message))
}

// storeSnapshot makes a checkpoint of the rest of a request, and opens it.
func (s *server) storeSnapshot(r *http.Request, snapshot *raftpb.SnapshotMetadata) (*os.File, error) {
	s.checkpoints.Lock()
	defer s.checkpoints.Unlock()
	if installed, err := newestCheckpoint(s.etcd.Cfg.DataDir); err == nil {
		installed.removeBefore(s.etcd.Cfg.DataDir) // a member that is always behind takes none of its own
	}
	c, err := copyDatabase(s.etcd.Cfg.DataDir, received, bufio.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	defer os.Remove(c.path) // unless it is committed
	// A sender of an earlier version gives no answer.
	sender := []string{hostOf(r.Header.Get("X-PeerURLs"))}
	answers := peerhttp.Gather[bool](r.Context(), s.dial, sender, fmt.Sprint(digestPath, "?revision=", c.revision, "&digest=", c.digest), slowRequestTimeout)
	members := logTail{voterIDs: snapshot.GetConfState().GetVoters(), learnerIDs: snapshot.GetConfState().GetLearners()}
	if slices.Contains(answers, false) || c.applied != (position{snapshot.GetTerm(), snapshot.GetIndex()}) ||
		!members.isSnapshotOf(newMembership(0, c.members, 0, "").Members) {
		return nil, fmt.Errorf("it differs from what %s holds in memory", sender[0])
	}
	if err := c.commit(); err != nil {
		return nil, err
	}
	s.checkpoints.newest = max(s.checkpoints.newest, c.applied.Index)
	return os.Open(c.path)
}
