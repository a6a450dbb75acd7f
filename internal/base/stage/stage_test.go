package stage

import (
	"testing"
	"time"
)

func BenchmarkStage(b *testing.B) {
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			Read.End(time.Now())
		}
	})
}
