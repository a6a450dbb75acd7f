package backfill

import (
	"context"
	"crypto/rand"
	"errors"
	"net"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/pace"
)

// Files and entries travel on streams that two nodes open, and then hand to their worker processes. So those need no port
// and no certificate of their own, a transfer ends when the nodes lose each other, and neither node touches its bytes.
//
// A stream begins with a request. If it has TLS, the request carries a secret (see bulk.Peer), and is acknowledged with
// an empty frame, which is the last that the nodes' TLS carries.

// A handover is one end of a stream, ready for a session.
type handover struct {
	bulk.Peer
	socket *transport.Detached // nil if the stream stays in this process
}

// sendRequest begins a stream. The secret is a field of the request.
func (s *Service) sendRequest(stream net.Conn, request wire.Message, secret *[]byte) (handover, error) {
	if _, encrypted := transport.CanDetach(stream); encrypted && s.config.Version() >= wire.V7 {
		*secret = make([]byte, bulk.SecretBytes)
		rand.Read(*secret)
	}
	err := bulk.SendFrame(stream, request)
	if err == nil && len(*secret) > 0 {
		err = bulk.ReceiveFrame(stream, new(wire.Empty))
	}
	if err != nil {
		return handover{}, err
	}
	return handOver(stream, *secret)
}

// receiveRequest is the other end of sendRequest.
func receiveRequest(stream net.Conn, request wire.Message, secret *[]byte) (handover, error) {
	err := bulk.ReceiveFrame(stream, request)
	if err == nil && len(*secret) > 0 {
		err = bulk.SendFrame(stream, new(wire.Empty))
	}
	if err != nil {
		return handover{}, err
	}
	return handOver(stream, *secret)
}

func handOver(stream net.Conn, secret []byte) (handover, error) {
	can, encrypted := transport.CanDetach(stream)
	if !can && len(secret) > 0 {
		return handover{}, errors.New("the other node has detached a stream that this one cannot")
	} else if !can || encrypted && len(secret) == 0 {
		return handover{Peer: bulk.Peer{Conn: stream}}, nil
	}
	socket, err := transport.Detach(stream)
	if err != nil {
		return handover{}, err
	}
	return handover{bulk.Peer{Conn: socket, File: socket.File, Secret: secret}, socket}, nil
}

func (h handover) moved(sent, received int64) error {
	if h.socket == nil {
		return nil
	}
	return h.socket.Moved(sent, received)
}

// openTransfer opens a session that moves, checks or writes back files, with a peer unless h is zero. It is shown each
// report, and says whether to go at full pace. Only a receiver is charged for the bytes, and holds its sender back.
// Unlike other work, a transfer needs no slot, and goes on while its job is paused.
func (s *Service) openTransfer(ctx context.Context, h handover, fullPace func(*bulk.Progress) bool) (*bulk.Session, error) {
	pacer := s.governor.NewWorker()
	return s.workers.OpenWith(h.Peer, bulk.Setup{Layout: *s.config.Placement.Layout()}, func(p *bulk.Progress) (bool, error) {
		full := fullPace(p)
		pacer.Account(ctx, pace.Use{WorkerCPU: p.Worked, Written: p.Written, Copied: p.Received}, full)
		if err := h.moved(p.Sent, p.Received); err != nil {
			return false, err
		}
		return full, context.Cause(ctx)
	})
}

func (local *localWork) isFullPace(*bulk.Progress) bool { return local.fullPace.Load() }
