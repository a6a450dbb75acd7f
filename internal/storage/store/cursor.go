package store

import (
	"bytes"

	"ledgerline/internal/base"
)

// maxSteps is how many versions of one key a cursor walks over before it
// seeks past the rest. A hot row can have hundreds of thousands.
const maxSteps = 8

// A Cursor visits the keys of a span in order, each as of one time.
type Cursor struct {
	Version // of the current key

	reader  *Reader
	index   base.IndexID
	live    uint64 // how many such keys it has met
	at      base.Timestamp
	reverse bool
	started bool
	ahead   bool   // the iterator has left the current key already
	bare    []byte // a copy of the current key, for when it has
	value   []byte
	err     error
}

// Scan returns a cursor over the keys of an index in [start, end), placed
// before the first. A nil bound is open. The cursor is valid until the Reader is next used.
func (r *Reader) Scan(index base.IndexID, start, end []byte, at base.Timestamp, reverse bool) *Cursor {
	r.endScan()
	r.lo, r.hi = appendKeySpan(r.lo[:0], r.hi[:0], r.shard, index, start, end)
	r.iter.SetBounds(r.lo, r.hi)
	r.iter.ResetStats()
	r.bounded = true
	r.cursor = Cursor{reader: r, index: index, at: at, reverse: reverse}
	return &r.cursor
}

// Next moves to the next key that is live at the cursor's time.
func (c *Cursor) Next() bool {
	for c.Step() {
		if c.Live {
			return true
		}
	}
	return false
}

// Step moves to the next key that has any version at all, live or not, so
// that its caller can bound the work done.
func (c *Cursor) Step() bool {
	if c.err != nil || !c.advance() {
		return false
	}
	if c.reverse {
		c.findVersionBackward()
	} else {
		c.findVersionForward()
	}
	if c.Live {
		c.live++
	}
	return c.err == nil && (c.reader.iter.Valid() || c.Err() == nil) // Error asks every level
}

// Err returns the error that ended the scan early, if any.
func (c *Cursor) Err() error {
	if c.err != nil {
		return c.err
	}
	return c.reader.iter.Error()
}

// advance moves the iterator to the first version that it meets of the next key.
func (c *Cursor) advance() bool {
	iter := c.reader.iter
	switch {
	case !c.started:
		c.started = true
		if c.reverse {
			return iter.Last()
		}
		return iter.First()
	case c.ahead:
		return iter.Valid()
	default:
		return iter.Valid() && iter.NextPrefix()
	}
}

// findVersionForward finds the version that is visible at the cursor's time, starting from the newest.
func (c *Cursor) findVersionForward() {
	iter := c.reader.iter
	c.ahead = false
	if timeOf(iter.Key()) > c.at {
		c.remember()
		for steps := 0; c.onKey() && timeOf(iter.Key()) > c.at; steps++ {
			if steps < maxSteps {
				iter.Next()
			} else {
				c.seekVisible()
			}
		}
		c.ahead = !c.onKey()
		if c.ahead {
			return
		}
	}
	c.Version, c.err = c.reader.version()
}

// findVersionBackward finds the version that is visible at the cursor's time, starting from the
// oldest. It leaves the iterator on the key before.
func (c *Cursor) findVersionBackward() {
	iter := c.reader.iter
	c.ahead = true
	c.remember()
	for steps := 0; c.onKey(); steps++ {
		if steps == maxSteps {
			c.seekVisible()
			if c.onKey() {
				c.copyVersion()
			}
			if c.err == nil {
				c.err = iter.Error() // the next seek would clear it
			}
			iter.SeekLT(c.bare)
			return
		}
		if timeOf(iter.Key()) <= c.at {
			c.copyVersion()
		}
		iter.Prev()
	}
}

// remember makes the key under the iterator the current one, with no version yet.
func (c *Cursor) remember() {
	c.bare = append(c.bare[:0], bareOf(c.reader.iter.Key())...)
	c.Version = Version{Key: c.bare[versionHeaderLen : len(c.bare)-1]}
}

func (c *Cursor) onKey() bool {
	iter := c.reader.iter
	return iter.Valid() && bytes.Equal(bareOf(iter.Key()), c.bare)
}

func (c *Cursor) seekVisible() {
	r := c.reader
	r.scratch = appendSuffix(append(r.scratch[:0], c.bare...), c.at, liveMarker)
	r.iter.SeekGE(r.scratch)
}

func (c *Cursor) copyVersion() {
	v, err := c.reader.version()
	if err != nil {
		c.err = err
	}
	c.value = append(c.value[:0], v.Value...)
	c.Value, c.Time, c.Live = c.value, v.Time, v.Live
}
