package transport_test

import (
	"bytes"
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
)

// patientPair is pair, with connections that outlast a stall of the machine.
func patientPair(t *testing.T) (a, b *transport.Transport) {
	network := transporttest.NewNetwork(t)
	network.NoFalseSuspicion = true
	a, b = network.Start(1), network.Start(2)
	serveEcho(b)
	awaitEcho(t, a)
	return a, b
}

func TestAnInlineHandlerMayAnswerFailOrDecline(t *testing.T) {
	a, b := patientPair(t)
	echo.HandleInline(b, func(from base.NodeID, request *blob, answer transport.Answer[blob]) bool {
		switch string(request.data) {
		case "answer":
			answer.Send(&blob{fmt.Append(nil, "inline for ", from)}, nil)
		case "later":
			go answer.Send(&blob{[]byte("at last")}, nil)
		case "fail":
			answer.Send(nil, pgerr.New(pgerr.DivisionByZero, "failed"))
		default:
			return false
		}
		return true
	})
	for request, want := range map[string]string{"answer": "inline for 1", "later": "at last", "decline": "decline"} {
		if got, err := echo.Call(t.Context(), a, 2, &blob{[]byte(request)}); err != nil || string(got.data) != want {
			t.Errorf("%s: got %v, %v", request, got, err)
		}
	}
	if _, err := echo.Call(t.Context(), a, 2, &blob{[]byte("fail")}); !pgerr.Is(err, pgerr.DivisionByZero) {
		t.Errorf("got %v", err)
	}
	if got, err := echo.Call(t.Context(), b, 2, &blob{[]byte("answer")}); err != nil || string(got.data) != "answer" {
		t.Errorf("the node's own call got %v, %v", got, err)
	}
}

// The replies are more than the queue holds, and their buffer is used again as soon as Send returns.
func TestInlineRepliesSurviveAFullQueue(t *testing.T) {
	a, b := patientPair(t)
	const count, size = 4, 17 << 20
	var owed []transport.Answer[blob]
	echo.HandleInline(b, func(_ base.NodeID, _ *blob, answer transport.Answer[blob]) bool {
		owed = append(owed, answer)
		if len(owed) == count {
			reply := blob{make([]byte, size)}
			for i, answer := range owed {
				reply.data[0] = byte(i)
				answer.Send(&reply, nil)
			}
		}
		return true
	})
	var calls []transport.Pending[blob, blob]
	for range count {
		calls = append(calls, echo.Start(t.Context(), a, 2, &blob{}))
	}
	for i, call := range calls {
		if got, err := call.Wait(t.Context()); err != nil || len(got.data) != size || got.data[0] != byte(i) {
			t.Errorf("reply %d is wrong: %v", i, err)
		}
	}
}

func TestAMessageThatIsSentLaterArrivesAloneAndInOrder(t *testing.T) {
	a, b := patientPair(t)
	arrived := make(chan byte, 3)
	note.Handle(b, func(_ base.NodeID, m *blob) { arrived <- m.data[0] })
	note.SendLater(a, 2, &blob{[]byte{1}})
	note.Send(a, 2, &blob{[]byte{2}})
	got := []byte{<-arrived, <-arrived}
	note.SendLater(a, 2, &blob{[]byte{3}})
	got = append(got, <-arrived)
	if !bytes.Equal(got, []byte{1, 2, 3}) {
		t.Errorf("got %v", got)
	}
}
