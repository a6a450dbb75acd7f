package backfill

import (
	"net"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill/bulk"
)

// The sender of a copy tries again after any error that is not permanent.
func TestAFinalErrorIsPermanentAtTheSenderOfACopy(t *testing.T) {
	s := newService(t, Config{Placement: oneShard{}}, 1<<20)
	open := func(conn net.Conn) *bulk.Session {
		session, err := s.openTransfer(t.Context(), handover{Peer: bulk.Peer{Conn: conn}}, func(*bulk.Progress) bool { return true })
		must(t, err)
		t.Cleanup(session.Close)
		return session
	}
	near, far := net.Pipe()
	sender, receiver := open(near), open(far)
	answered := make(chan error)
	go func() { answered <- receiver.Answer(pgerr.New(pgerr.DivisionByZero, "division by zero")) }()
	if err := sender.AwaitAnswer(); !pgerr.Is(err, pgerr.DivisionByZero) || !isPermanent(err) {
		t.Errorf("received %v", err)
	}
	must(t, near.Close())
	must(t, <-answered)
}
