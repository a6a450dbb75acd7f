package transport_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/net/transport"
)

// Each handler waits until all have begun, which takes a reader that goes on reading.
func TestABlockedHandlerDelaysNoOtherCall(t *testing.T) {
	_, a, b := pair(t)
	calls := make([]transport.Pending[blob, blob], 20)
	var begun sync.WaitGroup
	begun.Add(len(calls))
	all := make(chan struct{})
	other.Handle(b, func(_ context.Context, _ base.NodeID, request *blob) (*blob, error) {
		begun.Done()
		<-all
		return request, nil
	})
	for i := range calls {
		calls[i] = other.Start(t.Context(), a, 2, &blob{fmt.Append(nil, i)})
	}
	begun.Wait()
	close(all)
	for i, call := range calls {
		if got, err := call.Wait(t.Context()); err != nil || string(got.data) != fmt.Sprint(i) {
			t.Errorf("call %d got %v, %v", i, got, err)
		}
	}
}

// The first call is answered only by the handler of the second, for a remote caller and for a local one.
func TestAnAnswerMayComeLater(t *testing.T) {
	_, a, b := pair(t)
	for _, from := range []*transport.Transport{a, b} {
		var owed atomic.Pointer[func(*blob, error)]
		other.HandleAsync(b, func(_ context.Context, request *blob, answer func(*blob, error)) {
			if first := owed.Swap(&answer); first != nil {
				(*first)(request, nil)
				answer(nil, errors.New("second"))
			}
		})
		results := make(chan string, 2)
		for range 2 {
			go func() {
				reply, err := other.Call(t.Context(), from, 2, &blob{[]byte("first")})
				if err != nil {
					reply = &blob{[]byte(err.Error())}
				}
				results <- string(reply.data)
			}()
		}
		if got := []string{<-results, <-results}; !slices.Contains(got, "first") || !slices.Contains(got, "second") {
			t.Errorf("the calls ended with %q", got)
		}
	}
}
