package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/storage/store"
)

// To validate a filtered read, the leader must look at every entry of an index, and no write
// may wait for that. So the gateway has it scan the index before the commit attempt, a page
// for each ValidateRequest, with nothing latched. Meanwhile the leader queues the keys that
// other commits change, and checks those too. The attempt then latches the index, and has
// only the rest of the queue to check.

// advanceValidations does a bounded part of the validation of each of a transaction's
// filtered reads. It latches nothing.
func (l *leader) advanceValidations(ctx context.Context, req *shardapi.ValidateRequest) (*shardapi.ValidateReply, error) {
	if err := l.runUnlocking(func() error { return admission.Yield(ctx) }); err != nil {
		return nil, err
	}
	reply := new(shardapi.ValidateReply)
	for _, read := range req.Reads {
		v := l.validations.find(req.Txn, read)
		if v == nil {
			v, reply.Started = l.validations.start(req.Txn, read), true
		}
		if v == nil {
			return nil, &shardapi.Refusal{Reason: shardapi.Busy}
		}
		if v.busy {
			return nil, errWaitTimeout // the gateway has repeated a call that is still running
		}
		if err := l.advanceValidation(ctx, v, read, req.Snapshot); err != nil {
			return nil, err
		}
		reply.Scanning = reply.Scanning || !v.scanned
		reply.Behind = reply.Behind || v.queuedKeys > validationPageKeys()/4
	}
	return reply, nil
}

// advanceValidation checks a page of the queued keys, and the next page of the scan.
func (l *leader) advanceValidation(ctx context.Context, v *readValidation, read shardapi.FilteredRead, snapshot base.Timestamp) error {
	page := validationPage{read: read, snapshot: snapshot, keys: v.dequeue(validationPageKeys()), scanned: v.scanned, resume: v.resume}
	v.busy = true
	err := l.runUnlocking(func() error { return page.check(ctx, l.machine) })
	v.busy = false
	if err != nil {
		l.validations.drop(v) // the keys that were dequeued have not all been checked
		return err
	}
	v.scanned, v.resume = page.scanned, page.resume
	return nil
}

// requireValidations refuses an attempt unless little is left to check of each of its filtered
// reads. It spares writers a wait for an attempt that finishValidations would refuse.
func (l *leader) requireValidations(req *shardapi.PrepareRequest) error {
	for _, read := range req.Filtered {
		v := l.validations.find(req.Txn, read)
		if v == nil || !v.scanned || v.queuedKeys > validationPageKeys() {
			return l.unvalidated(read)
		}
	}
	return nil
}

func (l *leader) unvalidated(read shardapi.FilteredRead) *shardapi.Refusal {
	return &shardapi.Refusal{Reason: shardapi.Unvalidated, Key: shardapi.Key{Shard: l.id, Index: read.Index}}
}

// finishValidations checks the keys that are still queued for the filtered reads of a latched
// intent. It adds their whole indexes to the intent's reads, so that the result stays true
// until the intent ends.
//
// It adds them first, and then waits for the writes that were in flight. In the other order it
// might never find a moment at which a busy table has none.
func (l *leader) finishValidations(ctx context.Context, in *intent, reads []shardapi.FilteredRead) error {
	var whole []shardapi.Span
	for _, read := range reads {
		whole = append(whole, shardapi.Span{Index: read.Index})
	}
	l.intents.addReads(in, whole)
	for _, other := range l.intents.matching(func(other *intent) bool { return other != in && other.changes.overlapsAny(whole) }) {
		for !other.ended {
			if err := l.awaitConflict(ctx, in, other); err != nil {
				return err
			}
		}
	}
	for _, read := range reads {
		v := l.validations.find(in.Txn, read)
		if v == nil || !v.scanned {
			return l.unvalidated(read)
		}
		for v.busy || v.queuedKeys > 0 {
			if v.busy { // with a call that the gateway gave up on, whose keys may yet conflict
				return l.unvalidated(read)
			}
			if err := l.advanceValidation(ctx, v, read, in.Snapshot); err != nil {
				return err
			}
		}
	}
	return nil
}

// A validationPage is the part of a validation that is done with one view of the store.
type validationPage struct {
	read     shardapi.FilteredRead
	snapshot base.Timestamp
	keys     []prefixList

	// check moves the scan on. These are as in validation.
	scanned bool
	resume  []byte

	reducer Reducer
	past    *store.Reader
}

// check returns a Refusal if the read would give another result for one of the page's entries.
func (p *validationPage) check(ctx context.Context, m *machine) (err error) {
	p.reducer, err = m.host.pushdowns.Reducer(ctx, p.read.Pushdown, nil)
	if err != nil {
		return err
	}
	defer p.reducer.Close()
	present, err := m.host.store.NewReader(m.id)
	if err != nil {
		return err
	}
	defer present.Close()
	p.past, err = m.host.store.NewReader(m.id)
	if err != nil {
		return err
	}
	defer p.past.Close()
	if err := m.checkReadable(m.current(), p.snapshot, nil); err != nil {
		return err
	}
	for _, keys := range p.keys {
		for i := range keys.len() {
			key := keys.at(i).Start
			newest, err := present.Get(p.read.Index, key, store.Newest)
			if err == nil {
				err = p.compare(ctx, key, newest)
			}
			if err != nil {
				return err
			}
		}
	}
	if p.scanned {
		return nil
	}
	return p.scan(ctx, present)
}

func (p *validationPage) scan(ctx context.Context, present *store.Reader) error {
	fault.Reach("shard.validation-scan")
	cursor := present.Scan(p.read.Index, p.resume, nil, store.Newest, false)
	for left := validationPageKeys(); cursor.Step(); left-- {
		if left == 0 {
			p.resume = bytes.Clone(cursor.Key)
			return nil
		}
		if err := p.compare(ctx, cursor.Key, cursor.Version); err != nil {
			return err
		}
	}
	p.scanned = true
	return cursor.Err()
}

// compare compares the newest version of a key with the one at the snapshot.
func (p *validationPage) compare(ctx context.Context, key []byte, newest store.Version) error {
	if newest.Time <= p.snapshot {
		return nil
	}
	old, err := p.past.Get(p.read.Index, key, p.snapshot)
	if err != nil || reduceAlike(p.reducer, key, old, newest) {
		return err
	}
	return cmp.Or(context.Cause(ctx), error(&shardapi.Refusal{Reason: shardapi.ReadChanged, Seen: newest.Time}))
}

// reduceAlike reports whether a Reducer gives the same result for two versions of a key.
// If it fails on either, the read would not give the same result again.
func reduceAlike(reducer Reducer, key []byte, a, b store.Version) bool {
	var results [2][]shardapi.Entry
	for i, version := range [...]store.Version{a, b} {
		if !version.Live {
			continue
		}
		err := reducer.Add(shardapi.Entry{Key: key, Value: version.Value}, func(e shardapi.Entry) {
			results[i] = append(results[i], shardapi.Entry{Key: bytes.Clone(e.Key), Value: bytes.Clone(e.Value)})
		})
		if err != nil {
			return false
		}
	}
	return slices.EqualFunc(results[0], results[1], func(a, b shardapi.Entry) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) })
}
