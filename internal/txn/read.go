package txn

import (
	"context"
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// maxPartsPerCall keeps a node's reply, of up to a megabyte and a row for each
// part, well inside a frame.
const maxPartsPerCall = 16

// A Scan asks for one page of an index's keys in [Start, End) on one shard.
// A nil bound is open.
type Scan struct {
	Shard                store.ShardID
	Index                store.IndexID
	Start, End           []byte
	Reverse              bool
	MaxEntries, MaxBytes int // of what is returned; 0 leaves it to the shard
	Program              []byte
}

// Get returns the entry of each key at the snapshot, with one call to each
// node concerned. An absent key's entry has Time 0.
func (t *Txn) Get(ctx context.Context, keys []Key) ([]Entry, error) {
	entries := make([]Entry, len(keys))
	for left := groupByShard(len(keys), func(i int) store.ShardID { return keys[i].Shard }); len(left) > 0; {
		parts := make([]shard.ReadPart, len(left))
		for p, group := range left {
			parts[p] = shard.ReadPart{Shard: keys[group[0]].Shard, Spans: make([]shard.Span, len(group))}
			for j, i := range group {
				parts[p].Spans[j] = shard.Under(keys[i].Index, keys[i].Bytes)
			}
		}
		replies, err := t.db.read(ctx, t.snapshot, parts)
		if err != nil {
			return nil, err
		}
		for p, reply := range replies {
			for j, entry := range reply.Entries {
				i := left[p][j]
				entry.Key = keys[i].Bytes
				entries[i] = entry
				t.noteRead(parts[p].Shard, parts[p].Spans[j])
			}
			left[p] = left[p][len(reply.Entries):]
		}
		left = slices.DeleteFunc(left, func(group []int) bool { return len(group) == 0 })
	}
	return entries, nil
}

// Scan returns one page for each scan, at the snapshot.
func (t *Txn) Scan(ctx context.Context, scans []Scan) ([]Page, error) {
	parts := make([]shard.ReadPart, len(scans))
	for i, s := range scans {
		parts[i] = shard.ReadPart{
			Shard:  s.Shard,
			Spans:  []shard.Span{{Index: s.Index, Start: s.Start, End: s.End}},
			Paging: &shard.Paging{Reverse: s.Reverse, MaxEntries: s.MaxEntries, MaxBytes: s.MaxBytes, Program: s.Program},
		}
	}
	replies, err := t.db.read(ctx, t.snapshot, parts)
	if err != nil {
		return nil, err
	}
	pages := make([]Page, len(scans))
	for i, reply := range replies {
		pages[i] = reply.Page
		covered := parts[i].Spans[0]
		if reply.Resume != nil && scans[i].Reverse {
			covered.Start = reply.Resume
		} else if reply.Resume != nil {
			covered.End = reply.Resume
		}
		t.noteRead(scans[i].Shard, covered)
	}
	return pages, nil
}

// groupByShard returns the numbers 0 to n-1 in groups of one shard, in the
// order of the shards.
func groupByShard(n int, shardOf func(i int) store.ShardID) (groups [][]int) {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return int(shardOf(a)) - int(shardOf(b)) })
	for start, end := 0, 1; start < n; end++ {
		if end == n || shardOf(order[end]) != shardOf(order[start]) {
			groups, start = append(groups, order[start:end]), end
		}
	}
	return groups
}

// A readCall is the parts of a read that go to one node.
type readCall struct {
	node    transport.NodeID
	numbers []int
	request shard.ReadRequest
	reply   *shard.ReadReply
	err     error
}

// read has each part answered by its shard's leader.
func (db *DB) read(ctx context.Context, at clock.Timestamp, parts []shard.ReadPart) ([]shard.ReadPartReply, error) {
	replies := make([]shard.ReadPartReply, len(parts))
	left := make([]int, len(parts))
	for i := range left {
		left[i] = i
	}
	var seen clock.Timestamp
	for s := (search{}); ; {
		calls := db.planCalls(at, parts, left)
		inParallel(len(calls), func(i int) {
			call := &calls[i]
			call.reply, call.err = shard.ReadMethod.Call(ctx, db.transport, call.node, &call.request)
		})
		left = left[:0]
		for _, call := range calls {
			if call.err != nil && !unreachable(call.err) {
				return nil, call.err
			}
			for j, i := range call.numbers {
				if replies[i] = (shard.ReadPartReply{}); call.err == nil {
					replies[i] = call.reply.Parts[j]
				}
				if call.err != nil || replies[i].Needed {
					db.missed(parts[i].Shard, call.node, replies[i].Leader)
					left = append(left, i)
				}
				seen = max(seen, replies[i].Seen)
			}
		}
		if len(left) == 0 {
			return replies, db.reveal(ctx, seen)
		}
		if err := db.pause(ctx, &s, parts[left[0]].Shard); err != nil {
			return nil, err
		}
	}
}

// planCalls sorts the numbered parts by the node that is thought to lead them.
func (db *DB) planCalls(at clock.Timestamp, parts []shard.ReadPart, numbers []int) (calls []readCall) {
	filling := map[transport.NodeID]int{}
	for _, i := range numbers {
		node := db.leaderOf(parts[i].Shard)
		c, ok := filling[node]
		if !ok || len(calls[c].numbers) == maxPartsPerCall {
			c, filling[node] = len(calls), len(calls)
			calls = append(calls, readCall{node: node, request: shard.ReadRequest{At: at}})
		}
		calls[c].numbers = append(calls[c].numbers, i)
		calls[c].request.Parts = append(calls[c].request.Parts, parts[i])
	}
	return calls
}
