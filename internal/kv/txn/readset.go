package txn

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// maxReadSpans bounds what a transaction remembers of its reads on one shard. Beyond it,
// the transaction counts as having read the whole of each index. That can cause a
// needless 40001, but never a missed one.
const maxReadSpans = 512

// maxReadBoundBytes bounds each end of such a span, in the same way. The spans go into the log with the commit.
const maxReadBoundBytes = 1 << 10

// A readSet is what a SERIALIZABLE transaction has read. If it writes, the
// shards check at its commit that none of that has changed since its snapshot,
// so it could as well have run at that instant. If it only reads, it ran at
// its snapshot.
type readSet map[base.ShardID][]shardapi.Span

// AssumeEmpty has a SERIALIZABLE transaction validate a span on every shard, as if it had read it there.
// The caller must know by other means that the span has no keys at the snapshot, and never will have.
func (t *Txn) AssumeEmpty(span shardapi.Span) {
	for _, id := range t.db.Layout().Live() {
		t.noteRead(id, span)
	}
}

// NoteRead has a SERIALIZABLE transaction validate the keys that begin with the given one, as if it had read them.
func (t *Txn) NoteRead(prefix Key) {
	t.noteRead(prefix.Shard, shardapi.PrefixSpan(prefix.Index, prefix.Bytes))
}

// SpansRead returns the distinct spans of an index that were read on any shard. Their order
// is the same at every call, since a shard recognizes a filtered read by its bytes.
func (t *Txn) SpansRead(index base.IndexID) (distinct []shardapi.Span) {
	type bounds struct {
		prefix     bool
		start, end string
	}
	seen := map[bounds]bool{}
	for _, id := range slices.Sorted(maps.Keys(t.reads)) {
		for _, s := range t.reads[id] {
			b := bounds{s.Prefix, string(s.Start), string(s.End)}
			if s.Index == index && !seen[b] {
				seen[b], distinct = true, append(distinct, s)
			}
		}
	}
	return distinct
}

// SetFilteredReads has the commit validate these on every shard, beside the spans that were read.
// Commit is refused as Unvalidated until ValidateFilteredReads has done most of that work.
func (t *Txn) SetFilteredReads(reads []shardapi.FilteredRead) {
	t.filtered = reads
	if len(reads) == 0 {
		return
	}
	for _, id := range t.db.Layout().Live() {
		if t.reads[id] == nil {
			t.reads[id] = []shardapi.Span{} // so that the shard takes part
		}
	}
}

// These bound the validation of filtered reads. Past any of them the commit fails with 40001.
const (
	// maxValidations bounds the calls of ValidateFilteredReads. Another is needed if writes
	// pile up, or a leader changes, between one and the attempt that follows.
	maxValidations = 16
	// maxValidationScans bounds how often one call has a shard begin its scan. It begins again
	// under a new leader, and when its queue of changed keys overflows.
	maxValidationScans = 4
	// maxCatchUpRounds bounds the rounds in which the scans are complete, but some shard still
	// has many changed keys to check.
	maxCatchUpRounds = 256
)

// ValidateFilteredReads has every shard scan the indexes of the filtered reads for conflicts.
// That takes time in proportion to their size, but latches nothing and needs no schema lease.
//
// Each round asks all the shards, even those whose scans are complete, so that they keep up
// with the writes and are all ready for the attempt at the same time.
func (t *Txn) ValidateFilteredReads(ctx context.Context) error {
	t.validated++
	if t.validated > maxValidations {
		return errContention
	}
	if err := t.beginLocking(); err != nil {
		return err
	}
	live := t.db.Layout().Live()
	shards := len(live)
	for _, id := range live {
		t.mayLockOn(id)
	}
	replies, errs, scans := make([]*shardapi.ValidateReply, shards), make([]error, shards), make([]int, shards)
	for catchUpRounds := 0; catchUpRounds < maxCatchUpRounds; {
		inParallel(shards, func(i int) {
			req := &shardapi.ValidateRequest{Shard: live[i], Txn: t.id, Snapshot: t.snapshot, Reads: t.filtered}
			replies[i], errs[i] = askForTxn(ctx, t.db, req.Shard, shardapi.ValidateMethod, req)
		})
		if err := cmp.Or(errs...); err == ErrRetired {
			t.validated-- // the next attempt is refused, and has the new shards validate
			return nil
		} else if err != nil {
			return err
		}
		var scanning, behind bool
		for i, reply := range replies {
			if reply.Started {
				scans[i]++
			}
			switch r := reply.Refusal; {
			case r != nil && r.Reason == shardapi.ReadChanged:
				return cmp.Or(t.db.commitWait(ctx, r.Seen), error(errReadChanged))
			case r != nil || scans[i] > maxValidationScans:
				return errContention
			}
			scanning, behind = scanning || reply.Scanning, behind || reply.Behind
		}
		if !scanning && !behind {
			return nil
		}
		if !scanning {
			catchUpRounds++
		}
	}
	return errContention
}

func (t *Txn) noteRead(id base.ShardID, span shardapi.Span) {
	if t.isolation == Serializable {
		t.addRead(id, span)
	}
}

func (t *Txn) addRead(id base.ShardID, span shardapi.Span) {
	if t.reads == nil {
		t.reads, t.readCharge.account = readSet{}, t.db.readMemory.Account(readAllowance)
	}
	spans := t.reads[id]
	if slices.ContainsFunc(spans, func(s shardapi.Span) bool { return s.Index == span.Index && isWholeIndex(s) }) {
		return
	}
	if t.readCharge.coarse {
		span = shardapi.Span{Index: span.Index}
	}
	if len(span.Start) > maxReadBoundBytes {
		span.Start = span.Start[:maxReadBoundBytes]
	}
	if len(span.End) > maxReadBoundBytes {
		span.End = shardapi.PrefixSpan(span.Index, span.End[:maxReadBoundBytes]).Limit()
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	t.reads[id] = append(spans, span)
	t.readCharge.bytes += spanBytes(span)
	if len(spans) >= maxReadSpans && !t.readCharge.coarse {
		t.widenReads(id)
	}
	t.chargeReads()
}

// widenReads has the transaction count as having read the whole of each index that it has read on a shard.
func (t *Txn) widenReads(id base.ShardID) {
	for _, s := range t.reads[id] {
		t.readCharge.bytes -= spanBytes(s)
	}
	t.reads[id] = wholeIndexes(t.reads[id])
	t.readCharge.bytes += len(t.reads[id]) * spanBytes(shardapi.Span{})
}

// forgetReads comes at the end of a transaction.
func (t *Txn) forgetReads() {
	if t.reads != nil {
		t.readCharge.account.Close()
		t.reads, t.readCharge = nil, readCharge{}
	}
}

func isWholeIndex(s shardapi.Span) bool { return len(s.Start) == 0 && len(s.End) == 0 }
