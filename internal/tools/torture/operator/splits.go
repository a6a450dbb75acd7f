package operator

import (
	"context"
	"math/rand/v2"
	"time"

	"ledgerline/internal/tools/torture/nemesis"
)

// The coverage events of splits.
const (
	SplitDone      = "split-done"
	splitCancelled = "split-cancelled"
)

// maxShards keeps a run from spending all its time on heartbeats.
const maxShards = 32

// SplitOnce adds two shards, and requires the job to succeed. It is for a cluster with no faults.
func (o *Operator) SplitOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, o.clients.WaitTimeout)
	defer cancel()
	s := &worker{o, o.clients.NewConsole(), ctx, ctx, nil}
	defer s.Close()
	var status string
	for status == "" && nemesis.Sleep(ctx, pollGap) { // the request may have gone to a node that has yet to join
		status = s.split(2, nil)
	}
	if status != "done" {
		o.clients.Recorder.Incident("split", "a split on a healthy cluster has the status %q", status)
	}
}

// BeginSplits adds a few shards at a time, until the caller calls end. Some jobs are paused, paced or cancelled.
func (o *Operator) BeginSplits(ctx context.Context) (end func()) {
	working, stop := context.WithCancel(ctx)
	s := &worker{o, o.clients.NewConsole(), working, working, rand.New(rand.NewPCG(o.clients.Seed, 1<<37))}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer s.Close()
		for nemesis.Sleep(working, s.upTo(2*time.Second)) {
			calls := [][]string{nil, nil, nil, {"cancel_job($1)"}, {"pause_job($1)"}, {"pause_job($1)", "cancel_job($1)"}, {"set_pace($1, 'full')"}}
			s.split(1+s.random.IntN(3), calls[s.random.IntN(len(calls))])
		}
	}()
	return func() {
		stop()
		<-ended
	}
}

// split begins a job that adds some shards, makes some calls about it, and returns its last status.
func (s *worker) split(more int, calls []string) (status string) {
	before, err := s.Shards()
	if err != nil || len(before)+more > maxShards {
		return ""
	}
	id, err := s.SplitShards(len(before) + more)
	if err != nil {
		return ""
	}
	for _, call := range calls {
		nemesis.Sleep(s.working, s.upTo(time.Second))
		s.Steer(call, id)
	}
	for status != "done" && status != "failed" && status != "cancelled" && nemesis.Sleep(s.working, pollGap) {
		status = s.JobStatus(id)
		if status == "paused" {
			s.Steer("resume_job($1)", id)
		}
	}
	switch status {
	case "done":
		s.count(SplitDone)
	case "cancelled":
		s.count(splitCancelled)
	}
	return status
}
