package raftlog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestAppendsWithinTheSyncIntervalShareASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = time.Second
		config, syncs := testConfig(vfs.NewMem()), new(atomic.Int64)
		config.SyncInterval = func() time.Duration { return interval }
		config.Synced = func([]GroupID) { syncs.Add(1) }
		l := mustOpen(t, config)
		g := l.Group(1)
		appendNext := func() {
			g.Append(State{Term: 1}, []*raftpb.Entry{entry(g.last()+1, 1)})
			synctest.Wait()
		}
		expect := func(when string, wantSyncs int64, wantDurable bool) {
			t.Helper()
			took, writing := l.Writing()
			if took != 0 {
				t.Errorf("%s: a write that has not begun has taken %v", when, took)
			}
			if durable := l.Durable() == l.End(); syncs.Load() != wantSyncs || durable != wantDurable || writing {
				t.Errorf("%s: %d syncs, durable %v, writing %v", when, syncs.Load(), durable, writing)
			}
		}

		appendNext()
		expect("after the first append", 1, true)
		for range 5 {
			appendNext()
		}
		expect("within the interval", 1, false)
		time.Sleep(interval)
		synctest.Wait()
		expect("at its end", 2, true)
		time.Sleep(interval)
		appendNext()
		expect("after an idle interval", 3, true)
		check(t, l.Close())
	})
}
