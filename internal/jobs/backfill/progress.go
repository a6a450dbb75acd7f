package backfill

import (
	"sync"
	"time"
)

const (
	scanningPhase = "scanning table"
	loadingPhase  = "loading index"

	// scanWeight is the part of a build's time that goes to its scans.
	scanWeight = 0.4
	// Each entry is then handled loadPasses times: to sort, write and verify it.
	loadPasses = 3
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
	// Rows and seconds in the recent past, each fading over rateWindow.
	recentRows, recentSeconds float64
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

func (m *progressMeter) read(now time.Time, done counters) Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := Progress{Phase: scanningPhase, RowsTotal: max(m.rows, done.Scanned), SecondsLeft: -1}
	worked := scanWeight * float64(done.Scanned)
	if m.loading {
		loaded := min(1, float64(done.Handled)/float64(max(1, loadPasses*m.entries)))
		p.Phase, p.RowsTotal = loadingPhase, m.rows
		worked = float64(m.rows) * (scanWeight + (1-scanWeight)*loaded)
	}
	p.RowsDone = min(max(int64(worked), m.rowsDone), p.RowsTotal)

	elapsed := now.Sub(m.lastRead)
	fade := max(0, 1-float64(elapsed)/float64(rateWindow))
	m.recentRows = m.recentRows*fade + float64(p.RowsDone-m.rowsDone)
	m.recentSeconds = m.recentSeconds*fade + elapsed.Seconds()
	m.rowsDone, m.lastRead = p.RowsDone, now
	if m.recentRows >= 1 {
		p.SecondsLeft = float64(p.RowsTotal-p.RowsDone) * m.recentSeconds / m.recentRows
	}
	return p
}
