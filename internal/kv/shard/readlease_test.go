package shard

import (
	"testing"
	"time"
)

func TestAReadLeaseOutlastsSlowRenewalsAndThenShrinks(t *testing.T) {
	const took = 300 * time.Millisecond
	span := nextLeaseSpan(minLeaseSpan, took)
	if span < 2*took+renewalPeriod {
		t.Errorf("a lease of %v lapses between renewals that take %v", span, took)
	}
	span = nextLeaseSpan(span, time.Minute)
	if span != maxLeaseSpan {
		t.Errorf("after a stall, a successor would wait for %v", span)
	}
	for range 10 * time.Second / renewalPeriod {
		span = nextLeaseSpan(span, time.Millisecond)
	}
	if span != minLeaseSpan {
		t.Errorf("ten seconds later the lease still lasts %v", span)
	}
}
