package workload

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"ledgerline/internal/tools/workload/report"
)

const (
	pingBytes    = 128
	pingPeers    = 4
	pingWarmUps  = 3 // to each peer, uncounted, since a path's first packets can be slow
	pingCount    = 100
	pingInterval = 40 * time.Millisecond
	pingTimeout  = 10 * time.Second // for all of a peer's answers, beyond the intervals

	// ceilingTrips is the limit on p99 latency, as a multiple of the bare round trip between machines.
	ceilingTrips = 5
)

func echo(conn net.Conn) {
	var message [pingBytes]byte
	for {
		if _, err := io.ReadFull(conn, message[:]); err != nil {
			return
		}
		if _, err := conn.Write(message[:]); err != nil {
			return
		}
	}
}

// ping measures a bare round trip, from every client to a few others.
func (c *coordinator) ping(context.Context) error {
	live := c.clients.live()
	peers := make(map[*remote][]string)
	for i, r := range live {
		for peer := range pingPeers {
			peers[r] = append(peers[r], live[(i+1+peer*(len(live)-1)/pingPeers)%len(live)].address)
		}
	}
	var merged report.Stats
	call(live, "Ping", pingCount*pingInterval+2*pingTimeout+c.ClientTimeout, func(r *remote) any { return peers[r] },
		func(_ *remote, stats *report.Stats) { merged.Merge(stats) })
	trips := merged.Reads()
	c.result.RoundTrip = &trips
	c.result.CeilingMillis = max(c.result.CeilingMillis, ceilingTrips*trips.P99)
	if merged.Failed > 0 {
		return errors.New("a peer did not answer: " + merged.Examples[0])
	}
	return nil
}

// Ping times round trips to other clients, which it counts as reads.
func (s *Session) Ping(peers []string, stats *report.Stats) error {
	var mu sync.Mutex
	var pinging sync.WaitGroup
	for i, peer := range peers {
		pinging.Go(func() {
			time.Sleep(time.Duration(i) * pingInterval / pingPeers)
			trips, err := timeTrips(s.ctx, peer)
			mu.Lock()
			defer mu.Unlock()
			for n, trip := range trips {
				stats.Record(time.Duration(n)*pingInterval, trip, false)
			}
			if err != nil {
				stats.RecordError(err, false)
			}
		})
	}
	pinging.Wait()
	return nil
}

func timeTrips(ctx context.Context, peer string) (trips []time.Duration, err error) {
	conn, err := dialClient(ctx, peer, wantsEcho, pingTimeout)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(pingCount*pingInterval + pingTimeout))
	var message [pingBytes]byte
	for i := range pingWarmUps + pingCount {
		time.Sleep(pingInterval)
		sent := now()
		if _, err = conn.Write(message[:]); err == nil {
			_, err = io.ReadFull(conn, message[:])
		}
		if err != nil {
			break
		} else if i >= pingWarmUps {
			trips = append(trips, now()-sent)
		}
	}
	return trips, err
}
