package backfill

import (
	"math"
	"sync"
	"time"

	"ledgerline/internal/jobs/backfill/bulk"
)

const (
	scanningPhase = "scanning table"
	loadingPhase  = "loading index"

	// usualScanWeight is the part of a build's time that goes to its scans, unless the nodes forecast another.
	usualScanWeight = 0.4
	// rateWindow is about how far back the speed is taken from.
	rateWindow = 5 * time.Second
)

// Progress is how far a build has come. A row counts as done in part when it
// is scanned, and wholly once its entry is verified.
type Progress struct {
	RowsDone, RowsTotal int64
	SecondsLeft         float64 // negative if unknown
	Phase               string
	WaitingFor          string // a shard whose task is delayed, and why
	// Task is what the shards are doing, and Shards has a ShardProgress for each.
	Task, Shards string `json:",omitempty"`
	// RowsChanged is a bulk job's, whose RowsDone are those that it has read.
	RowsChanged int64 `json:",omitzero"`
}

// A progressMeter turns the nodes' counters into Progress. The counters count repeated work twice,
// and lose what a restarted node had done, so the meter keeps progress from passing the end or
// going back.
type progressMeter struct {
	mu            sync.Mutex
	loading       bool
	rows, entries int64 // until loading, rows is an estimate and entries is unknown
	rowsDone      int64
	lastRead      time.Time
	last          stages
	// What was done in the recent past and how long that took, each fading over rateWindow.
	recent        stages
	recentSeconds float64
}

// stages counts the rows that have been scanned, and those whose entries have been loaded.
type stages struct{ scanned, loaded float64 }

func (s stages) weighed(scanWeight float64) float64 {
	return scanWeight*s.scanned + (1-scanWeight)*s.loaded
}

func newProgressMeter(now time.Time, estimatedRows int64) *progressMeter {
	return &progressMeter{rows: estimatedRows, lastRead: now}
}

// scanned notes the table's true size, at the end of the scans.
func (m *progressMeter) scanned(rows, entries int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loading, m.rows, m.entries = true, rows, entries
}

// read takes the nodes' counters as they were at some time. Time in which the job is paused says nothing about its speed.
func (m *progressMeter) read(at time.Time, done counters, paused bool) Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := Progress{Phase: scanningPhase, RowsTotal: max(m.rows, done.Scanned), SecondsLeft: -1}
	now := stages{scanned: float64(done.Scanned)}
	if m.loading {
		p.Phase, p.RowsTotal = loadingPhase, m.rows
		now = stages{float64(m.rows), float64(m.rows) * min(1, float64(done.Handled)/float64(max(1, bulk.LoadUnits*m.entries)))}
	}
	scanWeight := usualScanWeight
	if done.ScanTime > 0 {
		scanWeight = float64(done.ScanTime) / float64(done.ScanTime+done.LoadTime)
	}
	worked := now.weighed(scanWeight)
	p.RowsDone = min(max(int64(math.Round(worked)), m.rowsDone), p.RowsTotal)

	if elapsed := at.Sub(m.lastRead); !paused {
		fade := math.Exp(-float64(elapsed) / float64(rateWindow))
		m.recent.scanned = m.recent.scanned*fade + max(0, now.scanned-m.last.scanned)
		m.recent.loaded = m.recent.loaded*fade + max(0, now.loaded-m.last.loaded)
		m.recentSeconds = m.recentSeconds*fade + elapsed.Seconds()
	}
	m.rowsDone, m.lastRead, m.last = p.RowsDone, at, now
	if recent := m.recent.weighed(scanWeight); recent >= 1 {
		p.SecondsLeft = max(0, float64(p.RowsTotal)-worked) * m.recentSeconds / recent
	}
	return p
}
