package backfill

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shard"
)

// errSidelined ends a try, but not its task, which a later try on that node would take over.
var errSidelined = shard.ErrDiskHangs

// handlePoll starts this node's tasks, and answers once all are done, one has failed, or MaxWait has passed.
func (s *Service) handlePoll(ctx context.Context, request *pollRequest) (*pollReply, error) {
	local, err := s.join(ctx, &request.Spec)
	if err != nil {
		return nil, err
	}
	local.polls.Add(1)
	local.unreachable.Store(&request.Unreachable)
	local.setControls(request.Spec.Controls)
	var companions []jobID
	for i := range request.Companions {
		if c, err := s.join(ctx, &request.Companions[i]); err == nil {
			companions = append(companions, c.id)
		}
	}
	local.companions.Store(&companions)
	if len(companions) > 0 {
		fault.Reach("backfill.companions")
	}
	local.abandon(request.Superseded)
	mine := slices.DeleteFunc(slices.Clone(request.Tasks), func(a assignment) bool { return a.Node != s.config.Transport.Self() })
	tasks, err := local.start(request.Kind, mine, request.Scanners)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, request.MaxWait)
	defer cancel()
	var waits sync.WaitGroup
	for _, t := range tasks {
		waits.Go(func() {
			if t.wait(ctx) != nil {
				cancel()
			}
		})
	}
	waits.Wait()

	answer, sidelined := &pollReply{Counters: local.counters()}, s.config.Shards.Sidelined()
	for i, t := range tasks {
		if t.ended() {
			answer.Ended = append(answer.Ended, t.report(mine[i]))
		} else if t.delivering.Load() && s.onlyCopyIsFull(mine[i].Shard) {
			answer.Ended = append(answer.Ended, taskReport{Shard: mine[i].Shard, Try: mine[i].Try, Final: errCannotLoad})
		} else if sidelined {
			answer.Ended = append(answer.Ended, taskReport{Shard: mine[i].Shard, Try: mine[i].Try, Problem: errSidelined.Error()})
		} else if t.queued.Load() {
			answer.Queued = append(answer.Queued, mine[i].Try)
		} else if t.delivering.Load() {
			answer.Delivering = append(answer.Delivering, mine[i].Try)
		}
	}
	answer.deferDuplicates()
	return answer, nil
}

// deferDuplicates leaves further lists of duplicates to the next poll, once the reply has a page of them.
// The replies to the owner's commits would wait behind those of many shards.
func (n *pollReply) deferDuplicates() {
	size := 0
	n.Ended = slices.DeleteFunc(n.Ended, func(e taskReport) bool {
		if e.Result == nil || len(e.Result.Duplicates) == 0 {
			return false
		}
		full := size >= pageBytes
		for _, pair := range e.Result.Duplicates {
			size += len(pair.First) + len(pair.Second)
		}
		return full
	})
}

func (t *task) report(a assignment) taskReport {
	e := taskReport{Shard: a.Shard, Try: a.Try}
	switch {
	case t.err == nil:
		e.Result = new(t.result)
	case isPermanent(t.err):
		e.Final = pgerr.From(t.err)
	default:
		e.Problem = t.err.Error()
	}
	return e
}

func (local *localWork) counters() counters {
	c := counters{
		Scanned: local.scanned.Load(), Handled: local.handled.Load(),
		Worked: local.service.governor.Worked() - local.workedBefore, Polls: local.polls.Load(), Pulls: local.pulls.Load(),
		PulledBytes: local.pulledBytes.Load(), CopiedBytes: local.copiedBytes.Load(),
	}
	c.ScanTime, c.LoadTime = time.Duration(local.scanTime.Load()), time.Duration(local.loadTime.Load())
	return c
}
