package transport_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"ledgerline/internal/transport"
)

// Each handler waits until all have begun, which takes a reader that goes on reading.
func TestABriefHandlerThatWaitsHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(context.Context, <-chan struct{}){
		"on its context": func(ctx context.Context, all <-chan struct{}) {
			select {
			case <-all:
			case <-ctx.Done():
			}
		},
		"having said so": func(ctx context.Context, all <-chan struct{}) { transport.Linger(ctx); <-all },
		"unawares":       func(_ context.Context, all <-chan struct{}) { <-all },
	} {
		t.Run(name, func(t *testing.T) {
			_, a, b := pair(t)
			calls := make([]transport.Pending[blob, blob], 20)
			var begun sync.WaitGroup
			begun.Add(len(calls))
			all := make(chan struct{})
			other.HandleBriefly(b, func(ctx context.Context, _ transport.NodeID, request *blob) (*blob, error) {
				begun.Done()
				wait(ctx, all)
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
		})
	}
}

func TestGivingUpCancelsABriefHandler(t *testing.T) {
	_, a, b := pair(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	other.HandleBriefly(b, func(ctx context.Context, _ transport.NodeID, _ *blob) (*blob, error) {
		cancel()
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	})
	if _, err := other.Call(ctx, a, 2, &blob{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	<-cancelled
}
