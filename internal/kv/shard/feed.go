package shard

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

// A change feed asks a shard for the versions of a period. The change log answers that cheaply, but is written only
// up to a time that some feed has asked for, so it stops by itself when the last has gone. For a period that it does not
// cover, as before a child's split, the shard scans its versions.

// These belong to format version 6. They are safe to repeat.
var (
	CoverMethod   = transport.NewMethod[CoverRequest, CoverReply](165, "shard.cover").FailFast()
	ChangesMethod = transport.NewMethod[ChangesRequest, ChangesReply](166, "shard.changes").FailFast()
)

// changesPageBytes bounds what one request reads, and so its reply.
const changesPageBytes = 256 << 10

// A Coverage says that the change log lists every write of the commits in (After, Through].
type Coverage struct{ After, Through base.Timestamp }

// Wire implements wire.Message.
func (v *Coverage) Wire(c *wire.Codec) {
	wire.Int(c, &v.After)
	wire.Int(c, &v.Through)
}

// feedState is the replicated state that feeds need.
type feedState struct {
	ListUntil base.Timestamp // a commit that is stored from now on is listed, if it is no later than this
	Covered   Coverage
}

func (s *feedState) Wire(c *wire.Codec) {
	wire.Int(c, &s.ListUntil)
	s.Covered.Wire(c)
}

func feedKey(shard base.ShardID) []byte { return store.RecordKey(shard, feedKind, nil) }

func (a *applier) applyFeedState(s *feedState) {
	next := &a.next.feed
	next.ListUntil = max(next.ListUntil, s.ListUntil)
	if s.Covered.Through > next.Covered.Through {
		next.Covered = s.Covered
	}
	a.pinState = a.next
	a.setRecord(feedKey(a.id), next)
}

// A CoverRequest asks for a Coverage that reaches a time in the future.
type CoverRequest struct {
	Shard   base.ShardID
	Through base.Timestamp
}

// Wire implements wire.Message.
func (r *CoverRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Int(c, &r.Through)
}

// A CoverReply answers a CoverRequest.
type CoverReply struct {
	shardapi.Redirect
	Covered Coverage
}

// Wire implements wire.Message.
func (r *CoverReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	r.Covered.Wire(c)
}

func (l *leader) cover(ctx context.Context, through base.Timestamp) (*CoverReply, error) {
	if l.isClosed() {
		return nil, errNotLeader
	}
	if err := l.proposeAndWait(ctx, &command{Feed: &feedState{ListUntil: through}}); err != nil {
		return nil, err
	}
	// As in openSideLog, every commit that is not listed is then at or below l.highest.
	if err := l.awaitIntents(ctx, func(*intent) bool { return true }); err != nil {
		return nil, err
	}
	covered := Coverage{After: l.highest, Through: through}
	if earlier := l.state.feed.Covered; l.highest <= earlier.Through {
		covered.After = earlier.After
	}
	return &CoverReply{Covered: covered}, l.proposeAndWait(ctx, &command{Feed: &feedState{Covered: covered}})
}

// A ChangeSource says where a shard finds the answer to a ChangesRequest.
type ChangeSource uint8

const (
	// FromLog is for a period that a Coverage includes.
	FromLog ChangeSource = iota
	// FromVersions is for any period, and reads the whole of the indexes.
	FromVersions
	// FromSnapshot gives all the rows as of the period's end, as if they were inserted then.
	FromSnapshot
)

// A ChangesRequest asks for a page of the changes to some indexes in (After, Through], in any order.
type ChangesRequest struct {
	Shard          base.ShardID
	Indexes        []base.IndexID // in ascending order
	After, Through base.Timestamp
	Source         ChangeSource
	From           ChangesCursor // zero for the first page
	Dated          bool          // each Change is to have its Follows; only nodes of wire.V7 ask that
}

// Wire implements wire.Message.
func (r *ChangesRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Slice(c, &r.Indexes, wire.Uint[base.IndexID])
	wire.Int(c, &r.After)
	wire.Int(c, &r.Through)
	wire.Uint(c, &r.Source)
	r.From.Wire(c)
	if c.Since(wire.V7, r.Dated) {
		c.Bool(&r.Dated)
	}
}

// A ChangesCursor is a position among the versions, or else the key of a record in the change log, of which Done writes have been read.
// It means the same on every replica.
type ChangesCursor struct {
	store.Position
	Done int
}

// Wire implements wire.Message.
func (p *ChangesCursor) Wire(c *wire.Codec) {
	p.Position.Wire(c)
	wire.Int(c, &p.Done)
}

// A ChangesReply answers a ChangesRequest.
type ChangesReply struct {
	shardapi.Redirect
	Changes []Change
	Next    *ChangesCursor // nil after the last page
}

// Wire implements wire.Message.
func (r *ChangesReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Messages(c, &r.Changes)
	wire.Optional(c, &r.Next)
}

// A Change is what a commit did to a key. A record of a transcript has its value in After, though it never Exists.
type Change struct {
	Index              base.IndexID
	Time               base.Timestamp
	Existed, Exists    bool
	Key, Before, After []byte
	Follows            base.Timestamp // the time of the key's previous version, if the request is Dated
}

// Wire implements wire.Message.
func (x *Change) Wire(c *wire.Codec) {
	wire.Uint(c, &x.Index)
	wire.Int(c, &x.Time)
	c.Flags(&x.Existed, &x.Exists)
	c.Bytes(&x.Key)
	c.Bytes(&x.Before)
	c.Bytes(&x.After)
	if c.Since(wire.V7, x.Follows != 0) {
		wire.Int(c, &x.Follows)
	}
}

func (l *leader) changes(ctx context.Context, req *ChangesRequest) (*ChangesReply, error) {
	var spans []shardapi.Span
	for _, index := range req.Indexes {
		spans = append(spans, shardapi.PrefixSpan(index, nil))
	}
	if err := l.admitRead(ctx, req.Through, spans); err != nil {
		return nil, err
	}
	page := changesPage{ChangesRequest: req, room: changesPageBytes}
	err := l.runUnlocking(func() (err error) {
		if page.reader, err = l.host.store.NewReader(l.id); err != nil {
			return err
		}
		defer page.reader.Close()
		if req.Source == FromLog {
			return page.readLog(l.host.store)
		}
		return page.readVersions()
	})
	if err != nil {
		return nil, err
	}
	return &page.reply, l.checkReadable(l.state, req.After, spans)
}

// A changesPage is a ChangesReply in the making.
type changesPage struct {
	*ChangesRequest
	reader *store.Reader
	room   int // in bytes
	reply  ChangesReply
}

func (p *changesPage) readLog(s *store.Store) error {
	start, done := p.From.Key, p.From.Done
	if len(start) == 0 {
		start = changesFrom(p.Shard, p.After+1)
	}
	return scanRecords(s, start, changesFrom(p.Shard, p.Through+1), func(key, value []byte) (bool, error) {
		var written changes
		err := wire.Unmarshal(value, &written)
		for ; err == nil && done < len(written); done++ {
			if p.room <= 0 {
				p.reply.Next = &ChangesCursor{store.Position{Key: bytes.Clone(key)}, done}
				return false, nil
			}
			p.room -= store.VersionOverhead
			if _, wanted := slices.BinarySearch(p.Indexes, written[done].Index); wanted {
				err = p.add(written[done].Index, written[done].Key, changesTime(key))
			}
		}
		done = 0
		return true, err
	})
}

func (p *changesPage) readVersions() error {
	from := p.From.Position
	if i, wanted := slices.BinarySearch(p.Indexes, from.Index); i == len(p.Indexes) {
		return nil
	} else if !wanted {
		from = store.Position{Index: p.Indexes[i]}
	}
	after := p.After
	if p.Source == FromSnapshot {
		after = p.Through
	}
	var found []store.Position
	next, err := p.reader.History(from, after, p.Through, p.room, func(index base.IndexID, v store.Version) {
		switch _, wanted := slices.BinarySearch(p.Indexes, index); {
		case wanted && p.Source == FromSnapshot:
			p.reply.Changes = append(p.reply.Changes, Change{Index: index, Time: p.Through, Exists: true, Key: bytes.Clone(v.Key), After: bytes.Clone(v.Value)})
		case wanted && v.Time > after:
			found = append(found, store.Position{Index: index, Key: bytes.Clone(v.Key), Time: v.Time})
		}
	})
	for ; err == nil && len(found) > 0; found = found[1:] {
		if p.room <= 0 { // the versions before them are wide
			next = &found[0]
			break
		}
		err = p.add(found[0].Index, found[0].Key, found[0].Time)
	}
	if next != nil {
		p.reply.Next = &ChangesCursor{Position: *next}
	}
	return err
}

// add looks up a version, and the one before it.
func (p *changesPage) add(index base.IndexID, key []byte, at base.Timestamp) error {
	v, err := p.reader.Get(index, key, at)
	if err != nil || v.Time != at { // a replay's record has the time of its last write only
		return err
	}
	c := Change{Index: index, Time: at, Exists: v.Live, Key: bytes.Clone(key), After: bytes.Clone(v.Value)}
	v, err = p.reader.Older()
	c.Existed, c.Before = v.Live, bytes.Clone(v.Value)
	if p.Dated {
		c.Follows = v.Time
	}
	if c.Existed || c.Exists || len(c.After) > 0 {
		p.reply.Changes, p.room = append(p.reply.Changes, c), p.room-len(c.Key)-len(c.Before)-len(c.After)
	}
	return err
}
