package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/replica/loadbalance"
	"ledgerline/internal/net/transport"
)

var batches = transport.NewOneWay[batch](10, "raft")

// A batch carries one node's messages to another, for all the groups that they share.
type batch struct {
	startEpoch uint64 // the sender's
	number     uint64 // a sequence number for this peer, since the sender's start
	messages   []message
	requests   []recoveryRequest
	responses  []recoveryResponse

	bytes int // of the messages' entries; not sent
}

// messageOverhead is the encoded size of a message with a few entries, without their data.
const messageOverhead = 64

// Wire implements wire.Message.
func (b *batch) Wire(c *wire.Codec) {
	c.Reserve(b.bytes + messageOverhead*len(b.messages))
	wire.Uint(c, &b.startEpoch)
	wire.Uint(c, &b.number)
	wire.Messages(c, &b.messages)
	wire.Messages(c, &b.requests)
	wire.Messages(c, &b.responses)
}

// A message is a Raft message between two nodes. The connection supplies its sender and receiver.
type message struct {
	shard      base.ShardID
	kind       raftpb.MessageType
	term       uint64
	logTerm    uint64
	index      uint64
	commit     uint64
	rejectHint uint64
	reject     bool
	able       bool             // in MsgHeartbeatResp: the sender could lead
	full       bool             // in MsgHeartbeatResp: the sender's disk is full
	stopping   bool             // in MsgHeartbeatResp: the sender is stopping; elsewhere sent by version 2, and ignored
	forLoad    bool             // in MsgTimeoutNow: this is a load-based transfer
	load       loadbalance.Load // in MsgHeartbeatResp: the sender's load
	pause      int64            // in MsgHeartbeat: the ticks until the next, if the group quiesces; new in wire.V6
	context    []byte
	entries    []*raftpb.Entry // from index+1 on

	from, to uint64 // not sent
}

func newMessage(shard base.ShardID, m *raftpb.Message) message {
	return message{
		shard: shard, kind: m.GetType(), term: m.GetTerm(), logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(),
		rejectHint: m.GetRejectHint(), reject: m.GetReject(), context: m.GetContext(), entries: m.GetEntries(),
	}
}

// A raftInput is the space in which a group builds the messages that it gives to Raft, which would
// otherwise be allocated for every entry. Raft keeps none of these messages, and copies a proposed entry.
type raftInput struct {
	message  raftpb.Message
	entries  []*raftpb.Entry
	kind     raftpb.EntryType
	proposer uint64
}

var proposalType = raftpb.MsgProp.Enum()

func (in *raftInput) propose(node *raft.RawNode, self base.NodeID, kind raftpb.EntryType, commands ...[]byte) error {
	for len(in.entries) < len(commands) {
		in.entries = append(in.entries, &raftpb.Entry{Type: &in.kind})
	}
	entries := in.entries[:len(commands)]
	for i, e := range entries {
		e.Data = commands[i]
	}
	in.proposer, in.kind = uint64(self), kind
	in.message = raftpb.Message{Type: proposalType, From: &in.proposer, Entries: entries}
	err := node.Step(&in.message)
	for _, e := range entries {
		e.Data = nil
	}
	return err
}

// deliver gives Raft a peer's message. Raft may keep pointers into m. It fails only on messages from
// non-members, which are dropped.
func (in *raftInput) deliver(node *raft.RawNode, from, to base.NodeID, m *message) {
	m.from, m.to = uint64(from), uint64(to)
	in.message = raftpb.Message{
		From: &m.from, To: &m.to, Type: &m.kind, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index, Commit: &m.commit,
		RejectHint: &m.rejectHint, Reject: &m.reject, Context: m.context, Entries: m.entries,
	}
	_ = node.Step(&in.message)
	in.message = raftpb.Message{}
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
	c.Bool(&m.stopping)
	switch m.kind {
	case raftpb.MsgTimeoutNow:
		c.Bool(&m.forLoad)
	case raftpb.MsgHeartbeat:
		if c.Since(wire.V6, m.pause != 0) {
			wire.Int(c, &m.pause)
		}
	case raftpb.MsgHeartbeatResp:
		m.load.Wire(c)
	}
	c.Bytes(&m.context)
	index := m.index
	wire.Slice(c, &m.entries, func(c *wire.Codec, e **raftpb.Entry) {
		index++
		if c.Decoding() {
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
