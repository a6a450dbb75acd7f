package stage

import (
	"context"
	"testing"
)

func BenchmarkStage(b *testing.B) {
	b.RunParallel(func(pb *testing.PB) {
		ctx, cancel := context.WithCancel(WithAccount(b.Context(), new(Account)))
		defer cancel()
		for pb.Next() {
			Read.Begin(ctx).End()
		}
	})
}
