package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// If most disks of a shard go back to old copies, its replicas cannot tell that from a power cut. But its
// partners can: the other participants of its commits. So each shard stores the last commits that it shares
// with each partner. Once its replicas have restarted, a shard is compared with all others (txn.Comparisons).
//
// A shard loses only the end of its log. So of two commits, a partner need not be asked for the one that
// committed before the other was made: the partner has logged that one first.

const (
	// maxPartners bounds the partners for which a shard stores one commit. They are the next ones among
	// the participants, taken as a ring. If some lose the commit, one that keeps it precedes one of those.
	maxPartners = 4
	// maxShared bounds the concurrent commits that are stored for one partner.
	maxShared = 16
)

// A sharedCommit is a commit that a shard has in common with a partner.
type sharedCommit struct {
	id   shardapi.ID
	time base.Timestamp
}

func (s *sharedCommit) Wire(c *wire.Codec) {
	s.id.Wire(c)
	wire.Int(c, &s.time)
}

// sharedCommits are those of one partner, by time.
type sharedCommits []sharedCommit

func (s *sharedCommits) Wire(c *wire.Codec) { wire.Messages(c, (*[]sharedCommit)(s)) }

// with adds some commits, and drops those that another follows in the partner's log.
func (s sharedCommits) with(commits ...sharedCommit) sharedCommits {
	var lastMade base.Timestamp
	for _, commit := range commits {
		lastMade = max(lastMade, commit.id.Time)
	}
	followed := func(c sharedCommit) bool { return c.time < lastMade }
	s = append(slices.DeleteFunc(s, followed), slices.DeleteFunc(commits, followed)...)
	slices.SortFunc(s, func(a, b sharedCommit) int { return cmp.Compare(a.time, b.time) })
	return slices.Delete(s, 0, max(len(s)-maxShared, 0))
}

func sharedKey(shard, partner base.ShardID) []byte {
	return store.RecordKey(shard, sharedKind, binary.BigEndian.AppendUint32(nil, uint32(partner)))
}

// share notes a commit for its partners. storeShared must follow.
func (a *applier) share(attempt *shardapi.Attempt, at base.Timestamp) {
	all := attempt.Participants
	own, _ := slices.BinarySearch(all, a.id)
	for step := 1; step < len(all) && step <= maxPartners; step++ {
		partner := all[(own+step)%len(all)]
		a.unstored.commits[partner] = append(a.unstored.commits[partner], sharedCommit{attempt.ID, at})
	}
	if len(all) > 1 {
		fault.Reach("shard.shared")
	}
}

func (a *applier) storeShared() {
	for partner, commits := range a.unstored.commits {
		if len(commits) == 0 {
			delete(a.unstored.commits, partner)
			continue
		}
		a.shared[partner], a.unstored.commits[partner] = a.shared[partner].with(commits...), commits[:0]
		a.setRecord(sharedKey(a.id, partner), new(a.shared[partner]))
	}
}

// storedShared returns the stored commits by partner.
func (m *machine) storedShared() (map[base.ShardID]sharedCommits, error) {
	shared := map[base.ShardID]sharedCommits{}
	lo, hi := store.RecordSpan(m.id, sharedKind)
	err := scanRecords(m.host.store, lo, hi, func(key, value []byte) (bool, error) {
		var commits sharedCommits
		err := wire.Unmarshal(value, &commits)
		shared[base.ShardID(binary.BigEndian.Uint32(store.RecordName(key)))] = commits
		return true, err
	})
	return shared, err
}

// A CompareRequest asks a shard what it shares with some partners, or whether it has some commits.
type CompareRequest struct {
	Shard    base.ShardID
	Partners []base.ShardID // sorted
	Commits  []shardapi.ID  // that partners share with it
}

// Wire implements wire.Message.
func (r *CompareRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Slice(c, &r.Partners, wire.Uint)
	wire.Messages(c, &r.Commits)
}

// LossMark returns a commit that nobody has made. A shard that is asked for it accepts no earlier attempt from then on,
// and stores a receipt as it does for a build. So it cannot lose any more of the commits before that time unnoticed.
func LossMark(at base.Timestamp) shardapi.ID { return shardapi.ID{Time: at} }

// A CompareReply answers a CompareRequest.
type CompareReply struct {
	shardapi.Redirect
	Shared []shardapi.Reference // each names a partner, and a commit that it must have
	Lost   bool                 // the shard lacks one of the request's commits
}

// Wire implements wire.Message.
func (r *CompareReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Messages(c, &r.Shared)
	c.Bool(&r.Lost)
}

func (l *leader) compare(ctx context.Context, req *CompareRequest) (*CompareReply, error) {
	reply := new(CompareReply)
	for _, id := range req.Commits {
		if l.intents.find(id) != nil { // its result may depend on a shard that is down
			continue
		}
		result, err := l.statusOrAbort(ctx, id)
		if err == nil && id == LossMark(id.Time) {
			err = l.runUnlocking(func() error { return l.keepReceipt(ctx) })
		}
		if err != nil {
			return nil, err
		}
		reply.Lost = reply.Lost || result.Status == shardapi.Aborted
	}
	if len(req.Partners) == 0 {
		return reply, nil
	}
	if len(l.unstoredResults) > 0 { // any proposal is applied with a checkpoint
		if err := l.proposeAndWait(ctx, &command{}); err != nil {
			return nil, err
		}
	}
	return reply, l.runUnlocking(func() error {
		shared, err := l.storedShared()
		for _, partner := range slices.Sorted(maps.Keys(shared)) {
			if _, wanted := slices.BinarySearch(req.Partners, partner); wanted {
				for _, commit := range shared[partner] {
					reply.Shared = append(reply.Shared, shardapi.Reference{Shard: partner, ID: commit.id})
				}
			}
		}
		return err
	})
}

// Hold keeps this node from serving the data of a shard until Compared is called. It reports false if
// the shard is held already.
func (h *Host) Hold(shard base.ShardID) bool {
	_, held := h.held.Swap(shard, true)
	return !held
}

// Compared ends the Hold of a shard.
func (h *Host) Compared(shard base.ShardID) { h.held.Delete(shard) }

// NoteUnserved records that a shard's present leader does not serve it either: it has not answered a comparison,
// or the shard has lost writes.
func (h *Host) NoteUnserved(shard base.ShardID) { h.held.CompareAndSwap(shard, true, false) }

// ServedBetterElsewhere reports whether a shard is held, and as far as the comparison knows its present leader serves it.
func (h *Host) ServedBetterElsewhere(shard base.ShardID) bool {
	answers, _ := h.held.Load(shard)
	return answers == true
}

func (l *leader) isHeld() bool {
	_, held := l.host.held.Load(l.id)
	return held
}
