package control_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
)

// joinAmong joins two of a cluster's founders: the first, and the one with the given ID.
func joinAmong(t *testing.T, founders, id int) (first, other *control.Plane) {
	etcd := controltest.Start(t)
	var addresses []string
	for i := range founders {
		addresses = append(addresses, fmt.Sprintf("founder%d.test:5433", i))
	}
	first = etcd.Join(control.Config{Address: addresses[0], Join: addresses})
	return first, etcd.Join(control.Config{Address: addresses[id-1], Join: addresses})
}

func TestAThousandNodesAskNoMoreOftenThanAHundred(t *testing.T) {
	t.Parallel()
	for founders, want := range map[int]time.Duration{3: time.Second, 100: time.Second, 1000: 10 * time.Second} {
		if _, p := joinAmong(t, founders, 2); p.ScaleInterval(time.Second) != want {
			t.Errorf("among %d nodes, a second becomes %v", founders, p.ScaleInterval(time.Second))
		}
	}
}

// A timedReader reports when each read begins.
type timedReader struct {
	clientv3.KV
	reads chan time.Time
}

func (r timedReader) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if key == "roles/distant" {
		select {
		case r.reads <- time.Now():
		default:
		}
	}
	return r.KV.Get(ctx, key, options...)
}

// If a candidate polled whenever the term that it last saw could have expired, every node of a
// large cluster would ask etcd about every role every two seconds.
func TestAHighRankedCandidateSeldomPollsALiveRole(t *testing.T) {
	t.Parallel()
	first, distant := joinAmong(t, 41, 41)
	leading := make(chan struct{}, 1)
	defer async.Spawn(func(ctx context.Context) {
		first.Lead(ctx, "distant", func(ctx context.Context, _ control.Term) {
			select {
			case leading <- struct{}{}:
			default:
			}
			<-ctx.Done()
		})
	})()
	<-leading
	reader := timedReader{distant.KV, make(chan time.Time, 2)}
	defer async.Spawn(func(ctx context.Context) {
		distant.WithKV(reader).Lead(ctx, "distant", func(context.Context, control.Term) {})
	})()
	if earlier, later := <-reader.reads, <-reader.reads; later.Sub(earlier) < 3*time.Second {
		t.Errorf("it looked again after %v", later.Sub(earlier))
	}
}
