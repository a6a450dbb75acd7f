package shard

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/rowcache"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/storage/store"
)

// A large join, or a cascade, asks for thousands of short spans in key order, and for each only once. So those of one shard
// share a Reader, whose iterator need only move on a little, and they leave no heads in the row cache.

// minBatchScans is the size from which a call is taken for that.
const minBatchScans = 2 * maxInlineQuestions

// A scanReader is the Reader and the time slice of one or more scans, which were all admitted before it was opened.
type scanReader struct {
	reader    *store.Reader // nil while it is closed, which a pushdown may cause by yielding
	timeSlice admission.TimeSlice
}

func (r *scanReader) closeReader() {
	if r.reader != nil {
		r.reader.Close()
		r.reader = nil
	}
}

func isBatch(scans []shardapi.Scan) bool {
	return len(scans) >= minBatchScans && !slices.ContainsFunc(scans, func(s shardapi.Scan) bool { return s.Search != nil || s.SkipsOverdue })
}

func (h *Host) answerBatch(ctx context.Context, at base.Timestamp, scans []shardapi.Scan, answers []shardapi.Answer[shardapi.Page]) error {
	bounds := []int{0} // of the runs of one shard
	for i := 1; i <= len(scans); i++ {
		if i == len(scans) || scans[i].Shard != scans[i-1].Shard {
			bounds = append(bounds, i)
		}
	}
	return spreadAfter(0, len(bounds)-1, func(run int) error {
		scans, answers := scans[bounds[run]:bounds[run+1]], answers[bounds[run]:bounds[run+1]]
		redirect, seen, err := h.serveRead(scans[0].Shard, func(l *leader) error { return l.readPages(ctx, at, scans, answers) })
		for i := 0; redirect.Redirected && i < len(answers); i++ {
			answers[i] = shardapi.Answer[shardapi.Page]{Redirect: redirect, Seen: seen}
		}
		return err
	})
}

func (l *leader) readPages(ctx context.Context, at base.Timestamp, scans []shardapi.Scan, answers []shardapi.Answer[shardapi.Page]) error {
	spans := make([]shardapi.Span, len(scans))
	for i := range scans {
		spans[i] = scans[i].Span()
		if err := l.admitRead(ctx, at, spans[i:i+1]); err != nil {
			return err
		}
		l.countRead(scans[i].Index, at)
		l.traffic.noteRead(scans[i].Index, scans[i].Start)
	}
	return l.runUnlocking(func() error {
		shared := new(scanReader)
		defer shared.closeReader()
		uncached := func(p *pageWriter) (bool, error) { return p.takeHead(new(rowcache.Head)) }
		for i := range scans {
			if err := l.machine.scanWith(ctx, shared, at, spans[i:i+1], &scans[i], uncached, &answers[i]); err != nil {
				return err
			}
			withholdIfWide(&scans[i], &answers[i])
			if shared.timeSlice.Expired(ctx) || shared.reader != nil && shared.reader.TurnIsOver() {
				shared.closeReader()
				if err := shared.timeSlice.Wait(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
