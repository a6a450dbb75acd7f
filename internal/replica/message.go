package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

var batches = transport.NewOneWay[batch](10, "raft")

// A batch is what one node has to say to another, for all their groups.
type batch struct {
	run       uint64 // the sender's
	number    uint64 // counts its batches to this peer in that run
	messages  []message
	inquiries []inquiry
	reports   []report

	bytes int // of the messages' entries; not sent
}

// messageOverhead is what a message with a few entries takes beside their data.
const messageOverhead = 64

// Wire implements wire.Message.
func (b *batch) Wire(c *wire.Codec) {
	c.Reserve(b.bytes + messageOverhead*len(b.messages))
	wire.Uint(c, &b.run)
	wire.Uint(c, &b.number)
	wire.Messages(c, &b.messages)
	wire.Messages(c, &b.inquiries)
	wire.Messages(c, &b.reports)
}

// A message is a Raft message between two nodes, less what the connection says.
type message struct {
	shard      store.ShardID
	kind       raftpb.MessageType
	term       uint64
	logTerm    uint64
	index      uint64
	commit     uint64
	rejectHint uint64
	reject     bool
	able       bool // in the reply to a heartbeat: the sender could lead
	full       bool // likewise: its disk is full
	unhurried  bool // in an append: no client waits for its last entry
	lent       bool // in the order to start an election: see lend.go
	load       load // in the reply to a heartbeat: the sender's
	context    []byte
	entries    []*raftpb.Entry // from index+1 on

	from, to uint64 // not sent
}

func newMessage(shard store.ShardID, m *raftpb.Message) message {
	return message{
		shard: shard, kind: m.GetType(), term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(),
		rejectHint: m.GetRejectHint(), reject: m.GetReject(), context: m.GetContext(), entries: m.GetEntries(),
	}
}

// forRaft returns m as Raft takes it. The result points into m.
func (m *message) forRaft(from, to transport.NodeID) *raftpb.Message {
	m.from, m.to = uint64(from), uint64(to)
	return &raftpb.Message{
		From: &m.from, To: &m.to, Type: &m.kind, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index, Commit: &m.commit,
		RejectHint: &m.rejectHint, Reject: &m.reject, Context: m.context, Entries: m.entries,
	}
}

func (m *message) isFromLeader() bool {
	return m.kind == raftpb.MsgApp || m.kind == raftpb.MsgHeartbeat || m.kind == raftpb.MsgTimeoutNow
}

func (m *message) isVoteRequest() bool {
	return m.kind == raftpb.MsgPreVote || m.kind == raftpb.MsgVote
}

// logEnd returns the last entry of the candidate that sent a vote request.
func (m *message) logEnd() entryID { return entryID{m.index, m.logTerm} }

// Wire implements wire.Message.
func (m *message) Wire(c *wire.Codec) {
	wire.Uint(c, &m.shard)
	wire.Int(c, &m.kind)
	wire.Uint(c, &m.term)
	wire.Uint(c, &m.logTerm)
	wire.Uint(c, &m.index)
	wire.Uint(c, &m.commit)
	wire.Uint(c, &m.rejectHint)
	c.Bool(&m.reject)
	c.Bool(&m.able)
	c.Bool(&m.full)
	c.Bool(&m.unhurried)
	switch m.kind {
	case raftpb.MsgTimeoutNow:
		c.Bool(&m.lent)
	case raftpb.MsgHeartbeatResp:
		m.load.Wire(c)
	}
	c.Bytes(&m.context)
	index := m.index
	wire.Slice(c, &m.entries, func(c *wire.Codec, e **raftpb.Entry) {
		if index++; c.Decoding() {
			*e = emptyEntry(index)
		}
		term, kind, data := (*e).GetTerm(), (*e).GetType(), (*e).GetData()
		wire.Uint(c, &term)
		wire.Int(c, &kind)
		c.Bytes(&data)
		if c.Decoding() {
			*(*e).Term, *(*e).Type, (*e).Data = term, kind, data
		}
	})
}

// emptyEntry makes an entry and the fields that it points to in one allocation.
func emptyEntry(index uint64) *raftpb.Entry {
	e := &struct {
		raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: index}
	e.Index, e.Term, e.Type = &e.index, &e.term, &e.kind
	return &e.Entry
}
