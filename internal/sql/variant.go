package sql

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// maxVariantBytes bounds the memory of a node's variants.
const maxVariantBytes = 8 << 20

// A variantKey names a plan that was made for some of the values of a generic plan's parameters.
type variantKey struct {
	generic uint64 // its serial number
	class   uint64 // see plan.Plan.Class
	lesson  uint64 // the serial number of the lesson that it heeds, or 0
}

// A variantCache evicts at random, as a queryCache does.
type variantCache struct {
	serials atomic.Uint64 // numbers generic plans and lessons

	mu       sync.RWMutex
	variants map[variantKey]variant
	bytes    int
}

type variant struct {
	*plan.Plan
	bytes int
}

func (c *variantCache) get(key variantKey) *plan.Plan {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.variants[key].Plan
}

func (c *variantCache) add(key variantKey, p *plan.Plan, text string) {
	const perPlan, perByteOfText = 2 << 10, 40
	added := variant{p, perPlan + perByteOfText*len(text) + p.Bytes}
	c.mu.Lock()
	defer c.mu.Unlock()
	for victim, old := range c.variants {
		if c.bytes+added.bytes <= maxVariantBytes {
			break
		}
		delete(c.variants, victim)
		c.bytes -= old.bytes
	}
	if c.variants == nil {
		c.variants = map[variantKey]variant{}
	}
	c.variants[key], c.bytes = added, c.bytes+added.bytes-c.variants[key].bytes
}

const (
	maxLessons = 16
	// lessonLife is how long a lesson is heeded. The data changes, so the plan that it ruled out then gets another try.
	lessonLife = 10 * time.Minute
	// A lesson applies to a whole class of values once streakLessons of the last 2*streakLessons executions have taught one.
	streakLessons = 4
)

// A lesson records the paths that cost far more than was estimated, when a query ran with some values.
// It holds for those values alone: one buyer with a million orders must not cost the others their index.
type lesson struct {
	serial   uint64
	args     uint64 // a hash of the values
	class    uint64
	general  bool // it holds for the whole class
	observed map[plan.PathID]float64
	learned  time.Time
	run      uint64 // the query's count of executions at that time
}

// A history is what a query's executions have taught. Most queries have none.
type history struct {
	lessons atomic.Pointer[[]lesson] // the newest first
	runs    atomic.Uint64            // counted only while there are lessons
}

var argumentSeed = maphash.MakeSeed()

func hashOf(args []datum.Datum) (hash uint64) {
	for _, arg := range args {
		hash = hash*31 + maphash.Comparable(argumentSeed, arg)
	}
	return hash
}

// find returns the lesson for an execution, or the zero lesson.
func (h *history) find(args []datum.Datum, class uint64) lesson {
	lessons := h.lessons.Load()
	if lessons == nil {
		return lesson{}
	}
	h.runs.Add(1)
	hash := hashOf(args)
	for i, l := range *lessons {
		if time.Since(l.learned) > lessonLife {
			if i == 0 {
				h.lessons.CompareAndSwap(lessons, nil)
			}
			break
		}
		if l.args == hash || l.general && l.class == class {
			return l
		}
	}
	return lesson{}
}

// learn adds what an execution observed to the lesson that it ran under. Of two at once, one may be lost.
func (h *history) learn(serial uint64, under lesson, args []datum.Datum, class uint64, observed map[plan.PathID]float64) {
	l := lesson{serial: serial, args: hashOf(args), class: class, observed: map[plan.PathID]float64{}, learned: time.Now(), run: h.runs.Load()}
	maps.Copy(l.observed, under.observed)
	maps.Copy(l.observed, observed)
	lessons := []lesson{l}
	if old := h.lessons.Load(); old != nil {
		lessons = append(lessons, slices.DeleteFunc(slices.Clone(*old), func(other lesson) bool { return other.args == l.args && !other.general })...)
	}
	streak := 0
	for _, other := range lessons {
		if other.class == class && l.run-other.run < 2*streakLessons {
			streak++
		}
	}
	lessons[0].general = streak >= streakLessons
	lessons = lessons[:min(len(lessons), maxLessons)]
	h.lessons.Store(&lessons)
}
