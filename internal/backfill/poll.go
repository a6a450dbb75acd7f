package backfill

import (
	"context"
	"slices"
	"sync"

	"ledgerline/internal/pgerr"
)

// handlePoll starts this node's tasks, and answers once all are done, one has
// failed, or the owner's patience is over.
func (s *Service) handlePoll(ctx context.Context, request *poll) (*news, error) {
	j, err := s.join(&request.Order)
	if err != nil {
		return nil, err
	}
	j.polls.Add(1)
	j.silent.Store(&request.Silent)
	j.steer(request.Order.Steering)
	j.abandon(request.Beaten)
	mine := slices.DeleteFunc(slices.Clone(request.Tasks), func(a assignment) bool { return a.Node != s.config.Transport.Self() })
	tasks, err := j.start(request.Step, mine, request.Scanners)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, request.Patience)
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

	answer := &news{Tally: j.tally()}
	for i, t := range tasks {
		if t.ended() {
			answer.Ended = append(answer.Ended, t.ending(mine[i]))
		}
	}
	return answer, nil
}

func (t *task) ending(a assignment) ending {
	e := ending{Shard: a.Shard, Try: a.Try}
	switch {
	case t.err == nil:
		e.Result = &t.result
	case isFinal(t.err):
		e.Final = pgerr.From(t.err)
	default:
		e.Trouble = t.err.Error()
	}
	return e
}

func (j *job) tally() tally {
	return tally{
		Scanned: j.scanned.Load(), Handled: j.handled.Load(),
		Worked: j.service.governor.Worked() - j.workedBefore, Polls: j.polls.Load(), Pulls: j.pulls.Load(),
		PulledBytes: j.pulledBytes.Load(), CopiedBytes: j.copiedBytes.Load(),
	}
}
