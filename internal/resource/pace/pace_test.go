package pace

import (
	"context"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBucketsRoundTrip(t *testing.T) {
	for bucket := range buckets {
		if start := bucketStart(bucket); bucketOf(start) != bucket || bucket > 0 && bucketOf(start-1) != bucket-1 {
			t.Errorf("bucket %d starts at %v, which falls in %d", bucket, start, bucketOf(start))
		}
	}
}

// settle runs a controller for 8 cores against a foreground that takes 2 ms,
// except that slow(share) of a signal's samples take 30 ms. It returns the
// share's mean once it has settled.
func settle(signal int, slow func(share float64) float64) float64 {
	c := newController(8)
	const quiet, settling, measured = 100, 200, 200
	var share, sum float64
	for i := range quiet + settling + measured {
		var r reading
		for s := range r.latencies {
			r.latencies[s][bucketOf(2*time.Millisecond)] = 1000
		}
		if i >= quiet {
			r.used, r.building = share, true
			r.latencies[signal][bucketOf(30*time.Millisecond)] = 1000 * slow(share)
		}
		share = c.step(&r)
		if i >= quiet+settling {
			sum += share
		}
	}
	return sum / measured
}

func TestShareSettlesWhereHarmBegins(t *testing.T) {
	for signal := range signals {
		for _, spare := range []float64{1, 5} {
			got := settle(signal, func(share float64) float64 { return max(0, share-spare) / 10 })
			if math.Abs(got-spare) > 0.25 {
				t.Errorf("signal %d with %v spare cores: share %.2f", signal, spare, got)
			}
		}
	}
}

func TestShareHasAMinimumAndAMaximum(t *testing.T) {
	if got := settle(readSignal, func(float64) float64 { return 1 }); got != 8.0/minShareDivisor {
		t.Errorf("under hopeless load the share is %v", got)
	}
	if got := settle(readSignal, func(float64) float64 { return 0 }); got != 8 {
		t.Errorf("without harm the share is %v", got)
	}
}

// The foreground goes from 2 ms to 4 when the job begins, whatever the share.
func TestLatencyThatStaysAtTheMinimumShareRaisesTheLimit(t *testing.T) {
	const spare = 3
	c := newController(8)
	var share float64
	for i := range 600 {
		var r reading
		if i < 100 {
			r.latencies[readSignal][bucketOf(2*time.Millisecond)] = 1000
		} else {
			r.used, r.building = share, true
			r.latencies[readSignal][bucketOf(4*time.Millisecond)] = 1000
			r.latencies[readSignal][bucketOf(30*time.Millisecond)] = 100 * max(0, share-spare)
		}
		share = c.step(&r)
	}
	if math.Abs(share-spare) > 0.5 {
		t.Errorf("share %.2f with %d spare cores", share, spare)
	}
}

// The foreground was swamped for two seconds, shortly before the job.
func TestASlowSpellBeforeAJobDoesNotRaiseTheLimit(t *testing.T) {
	const spare = 1
	c := newController(8)
	var share float64
	for i := range 400 {
		var r reading
		r.latencies[readSignal][bucketOf(2*time.Millisecond)] = 1000
		if i >= 200 {
			r.used, r.building = share, true
			r.latencies[readSignal][bucketOf(10*time.Millisecond)] = 100 * max(0, share-spare)
		} else if i >= 120 && i < 160 {
			r.latencies[readSignal][bucketOf(30*time.Millisecond)] = 1000
		}
		share = c.step(&r)
	}
	if math.Abs(share-spare) > 0.25 {
		t.Errorf("share %.2f with %d spare core", share, spare)
	}
}

// Every signal has a tail that the background does not cause, and a tick holds
// too few samples to tell it from one that it does.
func TestNoiseAloneDoesNotStarveTheBackground(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newController(8)
	var share float64
	for i := range 600 {
		var r reading
		for s := range r.latencies {
			for range 50 {
				latency := time.Millisecond
				if random.Float64() < tailFraction/2 {
					latency = time.Second
				}
				r.latencies[s][bucketOf(latency)]++
			}
		}
		if i >= 300 {
			r.used, r.building = share, true
		}
		share = c.step(&r)
	}
	if share < 4 {
		t.Errorf("share %.2f", share)
	}
}

func TestNoForegroundMeansNoLimit(t *testing.T) {
	c := newController(8)
	r := reading{used: 8, building: true}
	r.latencies[syncSignal][buckets-1] = 5
	for range idleTicks {
		c.step(&r)
	}
	if got := c.step(&r); !math.IsInf(got, 1) {
		t.Errorf("share %v", got)
	}
	r.requested = true
	if got := c.step(&r); got >= c.most {
		t.Errorf("share %v while serving another node's client", got)
	}
}

// spin runs eight workers for a second of a synctest bubble's time, and
// returns the cores that they used.
func spin(g *Governor, full bool) float64 {
	end := time.Now().Add(time.Second)
	var slices atomic.Int64
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for w := g.NewWorker(); time.Now().Before(end); w.Yield(full) {
				time.Sleep(slice)
				slices.Add(1)
			}
		})
	}
	workers.Wait()
	return float64(slices.Load()) * slice.Seconds()
}

func TestWorkersTogetherKeepToTheShare(t *testing.T) {
	for _, c := range []struct {
		share, want float64
		full        bool
	}{
		{share: 0.25, want: 0.25},
		{share: 3, want: 3},
		{share: math.Inf(1), want: 8},
		{share: 0.25, full: true, want: 8},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := spin(&Governor{share: c.share, minShare: smallestMinShare}, c.full); math.Abs(got-c.want) > 0.05 {
				t.Errorf("%+v: used %v cores", c, got)
			}
		})
	}
}

func TestWorkersThatBackOffKeepTheMinimumShare(t *testing.T) {
	const ran = offerInterval
	for minShare, want := range map[float64]float64{0.01: float64(ran) / float64(ran+backOff), 0.25: 0.25} {
		g, began := &Governor{share: 4, minShare: minShare}, time.Now()
		now := began
		for range 10000 {
			now = now.Add(ran)
			wait, _ := g.charge(now, ran, pacedJob, true)
			now = now.Add(max(wait, 0))
		}
		if got := float64(g.used) / float64(now.Sub(began)); math.Abs(got-want) > 0.01 {
			t.Errorf("with a minimum share of %v, a worker whose core is always wanted used %.3f", minShare, got)
		}
	}
}

// Every sleep lasts 6 ms too long, as on a machine whose cores are all taken.
func TestWorkersThatWakeLateKeepTheMinimumShare(t *testing.T) {
	g, began := &Governor{share: smallestMinShare, minShare: smallestMinShare}, time.Now()
	now := began
	for range 10000 {
		now = now.Add(slice)
		if wait, _ := g.charge(now, slice, pacedJob, false); wait > 0 {
			now = now.Add(wait + 6*time.Millisecond)
		}
	}
	if got := float64(g.used) / float64(now.Sub(began)); math.Abs(got-smallestMinShare) > 0.01 {
		t.Errorf("with a minimum share of %v, a worker used %.3f", smallestMinShare, got)
	}
}

func TestMaintenanceIsPacedOnlyBesideAForeground(t *testing.T) {
	for hasForeground, want := range map[bool]time.Duration{false: 100 * slice, true: 400 * slice} {
		synctest.Test(t, func(t *testing.T) {
			g := &Governor{share: 0.25, minShare: smallestMinShare}
			g.hasForeground.Store(hasForeground)
			began, w := time.Now(), g.NewWorker()
			for range 100 {
				time.Sleep(slice)
				w.YieldMaintenance()
			}
			if took := time.Since(began).Round(100 * slice); took != want || g.building {
				t.Errorf("foreground %v: 100 slices took %v, and counted as a job: %v", hasForeground, took, g.building)
			}
		})
	}
}

// The Raft log's fsync is slow whenever a job writes more than the disk has to spare.
func TestDiskWritesSettleWhereTheLogsSyncSuffers(t *testing.T) {
	for _, spare := range []float64{60e6, 400e6} {
		disk := newDiskRate(8)
		var now time.Time
		var written float64
		for i := range 600 {
			r := reading{requested: true, building: i >= 100}
			r.latencies[syncSignal][bucketOf(time.Millisecond)] = 1000
			written = 0
			for end := now.Add(tick); r.building && now.Before(end); written += 128 << 10 {
				now = now.Add(max(disk.charge(now, 128<<10), time.Microsecond))
			}
			r.latencies[syncSignal][bucketOf(30*time.Millisecond)] = 1000 * max(0, written/tick.Seconds()/spare-1)
			disk.step(r, tick)
		}
		if got := written / tick.Seconds(); math.Abs(got/spare-1) > 0.3 {
			t.Errorf("with %.0f bytes a second to spare, the job writes %.0f", spare, got)
		}
	}
}

func TestTheWorkersShareStaysBetweenItsLeastAndTheSpareCores(t *testing.T) {
	c := newWorkerCPURate(8).control
	for _, spare := range []struct{ bound, want float64 }{{3, 3}, {0.2, 2}, {5, 5}} {
		c.bound(spare.bound)
		var share float64
		for range 100 {
			share = c.step(&reading{requested: true, building: true, used: share})
		}
		if share != spare.want {
			t.Errorf("with %v spare cores the share is %v", spare.bound, share)
		}
	}
}

func TestAJobHasPrecedenceOnlyForItsFirstSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(Governor)
		g.hasRequests.Store(true)
		for _, length := range []time.Duration{2 * precedence, precedence / 2} {
			for began := time.Now(); time.Since(began) < length; time.Sleep(tick) {
				g.NewWorker().Account(t.Context(), Use{WorkerCPU: slice}, true)
				if age := time.Since(began); g.PrefersJob() != (age < precedence) {
					t.Fatalf("after %v the job is preferred: %t", age, g.PrefersJob())
				}
			}
			time.Sleep(jobGapTicks * tick)
			if g.PrefersJob() {
				t.Error("a job that has ended is preferred")
			}
		}
	})
}

func TestLongChargesKeepToTheShare(t *testing.T) {
	disk, began := rate{share: 1e6}, time.Now()
	now := began
	for range 100 {
		now = now.Add(disk.charge(now, 10e6))
	}
	if took := now.Sub(began); took < 980*time.Second || took > 1000*time.Second {
		t.Errorf("1,000 MB at 1 MB a second took %v", took)
	}
}

func TestAJobDelaysOnlyItself(t *testing.T) {
	const share = 0.25
	for i, field := range reflect.VisibleFields(reflect.TypeFor[Use]()) {
		synctest.Test(t, func(t *testing.T) {
			// A count of nanoseconds or of bytes then stands for the same time.
			g := &Governor{share: share, minShare: share, workerCPU: rate{share: share}, disk: rate{share: share * 1e9}, copies: rate{share: share * 1e9}}
			g.hasForeground.Store(true)
			useOf := func(d time.Duration) (use Use) {
				reflect.ValueOf(&use).Elem().Field(i).SetInt(int64(d))
				return use
			}
			within := func(most time.Duration, what string, wait func()) {
				began := time.Now()
				wait()
				if time.Since(began) > most {
					t.Errorf("after a minute of %s, %s has waited for %v", field.Name, what, time.Since(began))
				}
			}
			ctx, cancel := context.WithCancel(t.Context())
			g.NewWorker().Account(ctx, useOf(10*slice), false) // after a long rest, the first charge is free
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				g.NewWorker().Account(ctx, useOf(time.Minute), false)
			}()
			synctest.Wait()
			flush := g.NewWorker()
			time.Sleep(slice)
			within(10*slice, "a flush", flush.YieldMaintenance)
			within(maxSharedWait+50*slice, "another job", func() { g.NewWorker().Account(ctx, useOf(10*slice), false) })
			within(maxSharedWait, "a deletion", func() { g.AccountDeletion(1000) })
			select {
			case <-ended:
				t.Errorf("after a minute of %s, the job itself has not waited", field.Name)
			case <-time.After(time.Minute):
			}
			cancel()
			within(0, "a cancelled job", func() { <-ended })
		})
	}
}
