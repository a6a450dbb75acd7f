package control_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
)

func TestFoundingToleratesFewAbsentFoundersButNotMany(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	var addresses []string
	for i := range 10 {
		addresses = append(addresses, fmt.Sprintf("founder%d.test:5433", i))
	}
	join := func(i int) *control.Plane { return etcd.Join(control.Config{Address: addresses[i], Join: addresses}) }
	first := join(1)
	for i := 2; i < 9; i++ {
		join(i)
	}
	etcd.Join(control.Config{Address: "latecomer.test:5433"}) // does not count as a founder

	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if nodes, err := first.AwaitFounders(brief, 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with two of ten absent: %v, %v", nodes, err)
	}
	join(9)
	if nodes := must(first.AwaitFounders(t.Context(), time.Millisecond)); len(nodes) != 9 || nodes[0].ID != 2 || nodes[8].ID != 10 {
		t.Errorf("with one of ten absent: %v", nodes)
	}
}

func TestOnlyAFewFoundersReadTheRegistry(t *testing.T) {
	t.Parallel()
	planes := controltest.Start(t).Found(12, control.Config{})
	var readers atomic.Int32
	var founding sync.WaitGroup
	for _, p := range planes {
		founding.Go(func() {
			err := p.Bootstrap(t.Context(), "founder-count", func(founders []control.Node) string {
				readers.Add(1)
				return fmt.Sprint(len(founders))
			})
			if reply := must(p.Get(t.Context(), "founder-count")); err != nil || len(reply.Kvs) != 1 || string(reply.Kvs[0].Value) != "12" {
				t.Errorf("node %d found %v: %v", p.Self(), reply.Kvs, err)
			}
		})
	}
	founding.Wait()
	if readers.Load() > 5 {
		t.Errorf("%d nodes read every other's entry", readers.Load())
	}
}
