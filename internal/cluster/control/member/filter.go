package member

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/cluster/control/peerhttp"
)

// A member filters the Raft messages that it receives in three states:
//
//   - While it is isolated after a restart, it takes none (min_log.go).
//   - While it has a minimum log position, it takes none that could elect a log below that.
//   - While it is a learner, it takes only committed entries. The leader counts a learner's
//     earlier acknowledgments as soon as it has applied the promotion. The learner could
//     otherwise have the last copy of a committed entry, on a disk that does not let it be elected.
//
// etcd has no hook for that. Messages reach a member in two ways: on streams that it opens
// to its peers, and as POST requests when there is no stream. It can inspect only the
// second kind. So its peers refuse it every stream for as long as it filters.

const (
	// postedPath and streamPath are etcd's, for the two ways. Snapshots are posted below postedPath.
	postedPath = "/raft"
	streamPath = "/raft/stream/"
	// maxMessageBytes is ample for etcd's batch of 1 MB, or for one entry of the largest size.
	maxMessageBytes = 2<<20 + etcdclient.MaxRequestBytes
)

// filters reports whether the member is in one of the three states.
func (s *server) filters() bool { return s.minLog.Load() != nil || s.isLearner() }

// isLearner reports whether a newcomer has yet to apply its promotion. etcd's own record
// of the members counts only once it has applied the entry that added the newcomer.
func (s *server) isLearner() bool {
	if !s.newcomer {
		return false
	}
	if s.isReplaying(s.addedBy) {
		return true
	}
	own := s.etcd.Cluster().Member(s.etcd.MemberID())
	return own == nil || own.IsLearner
}

// isReplaying reports whether a newcomer has yet to apply the log up to a commit index. Until then
// it cannot tell whether it is a learner there.
//
// etcd's applied index ignores a snapshot until the next entry has been applied, and the leader may
// need this member in order to commit that entry. So a snapshot that shows it as a voter counts too.
func (s *server) isReplaying(commit uint64) bool {
	if !s.newcomer || s.etcd.AppliedIndex() >= commit {
		return false
	}
	// Finding the snapshot takes reading the whole log, which is too slow for each message of a replay.
	// etcd's commit index, once it has one, is at least that of any snapshot.
	if committed := s.etcd.CommittedIndex(); committed != 0 && committed < commit {
		return true
	}
	snapshot, err := lastSnapshot(s.etcd.Cfg.WALDir())
	return err != nil || snapshot.GetIndex() < commit || !slices.Contains(snapshot.GetConfState().GetVoters(), uint64(s.etcd.MemberID()))
}

// servePeer passes another member's request on to etcd, unless it could take a message
// past this member's filter or past the caller's.
func (s *server) servePeer(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.HasPrefix(r.URL.Path, streamPath):
		id, err := types.IDFromString(path.Base(r.URL.Path))
		if err == nil && s.etcd.IsIDRemoved(uint64(id)) {
			break // etcd's refusal is how a learner finds out that it has been removed
		}
		caller := peerhttp.Gather[status](r.Context(), s.dial, []string{hostOf(r.Header.Get("X-PeerURLs"))}, statusPath, slowRequestTimeout)
		if len(caller) == 0 || !caller[0].Recovered {
			http.Error(w, "the caller may have to filter its messages", http.StatusServiceUnavailable)
			return
		}
	case r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, postedPath) && s.isolated.Load():
		fault.Reach("member.vote-withheld")
		http.Error(w, "this member has yet to begin a new term", http.StatusServiceUnavailable)
		return
	case r.URL.Path == "/members":
		fault.Reach("member.asked-for-members")
	case r.URL.Path == snapshotPath:
		s.serveSnapshot(w, r)
		return
	case r.URL.Path == postedPath && s.filters():
		s.serveFiltered(w, r)
		return
	}
	s.peers.ServeHTTP(w, r)
}

func (s *server) serveFiltered(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
	var message raftpb.Message
	if err != nil || proto.Unmarshal(body, &message) != nil {
		http.Error(w, "cannot read the message", http.StatusBadRequest)
		return
	}
	if minLog := s.minLog.Load(); minLog != nil && electsBelow(&message, *minLog) {
		fault.Reach("member.vote-withheld")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	// Raft holds a forwarded proposal until it knows a leader. Four of them would take up all the
	// requests that their sender may have under way, and if that is the leader, it could never say so.
	if message.GetType() == raftpb.MsgProp && !s.isLeader() {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	uncommitted := message.GetType() == raftpb.MsgApp && committedEntries(&message) < len(message.GetEntries())
	if uncommitted && (s.isLearner() || s.isReplaying(message.GetCommit())) {
		message.Entries = message.Entries[:committedEntries(&message)]
		body, _ = proto.Marshal(&message) // it has just been decoded
	}
	// A heartbeat names a commit index that its sender believes this member to have. One from before
	// the member lost its disk may still be on its way, and Raft panics on it. An empty member has
	// no term by which to know that heartbeat for an old one, and has nothing to commit.
	if message.GetType() == raftpb.MsgHeartbeat && s.etcd.CommittedIndex() == 0 {
		message.Commit = nil
		body, _ = proto.Marshal(&message)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	s.peers.ServeHTTP(w, r)
}

// committedEntries returns how many of an append's entries its sender has committed.
func committedEntries(m *raftpb.Message) int {
	return int(min(uint64(len(m.GetEntries())), max(m.GetCommit(), m.GetIndex())-m.GetIndex()))
}

// electsBelow reports whether a message could help to elect a log below the receiver's minimum log
// position. The receiver's own candidacy is stopped at the pre-vote. A leadership transfer skips the
// pre-vote, but only for a successor that has the leader's whole log.
func electsBelow(m *raftpb.Message, minLog position) bool {
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return position{m.GetLogTerm(), m.GetIndex()}.compare(minLog) < 0
	case raftpb.MsgPreVoteResp:
		return !m.GetReject()
	}
	return false
}
