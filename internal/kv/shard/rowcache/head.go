package rowcache

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

const (
	// MaxPrefixBytes is the longest prefix that may have a head.
	MaxPrefixBytes = 63
	// MaxHeadEntries is the most entries that a head may want.
	MaxHeadEntries = 100

	// An entry of a head is timestamp(8) value length(2) key length(1) key… value….
	headEntryHeaderLen = 11
	// A head is stored as its count, wanted, state and length of Rest in a byte each, Rest, and its entries.
	headHeaderLen = 4
)

// A Head is all the live entries in the first part of a scan of the keys with some prefix. It passes
// over deleted keys, so the front of a queue costs the same however many jobs have gone through it.
// Writes keep it up to date. One that they have worn down is continued, and not read again.
type Head struct {
	Reverse bool
	// Wanted is how many entries it keeps at most.
	Wanted int
	// Newest is at or above the timestamp of every version in that part, so the Head is right as of any later one.
	Newest base.Timestamp
	// Rest is the start of the other keys, or in reverse their end. It is empty if that is the scan's own.
	Rest []byte

	state   headState
	count   int
	entries []byte
}

type headState uint8

const (
	partial  headState = iota
	crammed            // the next entry did not fit
	complete           // there are no other keys
)

// Complete reports whether the Head has all that the scan would find.
func (h *Head) Complete() bool { return h.state == complete }

// Len returns the number of entries.
func (h *Head) Len() int { return h.count }

// Lacks reports whether the Head has fewer than n entries, and could take more.
func (h *Head) Lacks(n int) bool { return h.state == partial && h.count < n }

// Clone returns a Head that shares no memory with h.
func (h *Head) Clone() Head {
	clone := *h
	clone.Rest, clone.entries = bytes.Clone(h.Rest), bytes.Clone(h.entries)
	return clone
}

// All yields the entries in the order of the scan.
func (h *Head) All(yield func(store.Version) bool) {
	for rest := h.entries; len(rest) > 0; {
		keyEnd := headEntryHeaderLen + int(rest[10])
		end := keyEnd + int(binary.LittleEndian.Uint16(rest[8:]))
		at := base.Timestamp(binary.LittleEndian.Uint64(rest))
		if !yield(store.Version{Key: rest[headEntryHeaderLen:keyEnd:keyEnd], Value: rest[keyEnd:end:end], Time: at, Live: true}) {
			return
		}
		rest = rest[end:]
	}
}

// Add continues the Head with the newest version of the scan's next key. It reports false if it takes no more.
func (h *Head) Add(v store.Version) bool {
	if len(v.Key) > maxKeyBytes || v.Live && !h.push(v) {
		h.state = crammed
		return false
	}
	h.Newest = max(h.Newest, v.Time)
	h.setRest(v.Key, !h.Reverse)
	return h.count < h.Wanted
}

// End says that the scan has no next key.
func (h *Head) End() { h.state, h.Rest = complete, nil }

func (h *Head) push(v store.Version) bool {
	if len(h.entries)+headEntryHeaderLen+len(v.Key)+len(v.Value) > MaxValueBytes {
		return false
	}
	h.entries = binary.LittleEndian.AppendUint64(h.entries, uint64(v.Time))
	h.entries = append(binary.LittleEndian.AppendUint16(h.entries, uint16(len(v.Value))), byte(len(v.Key)))
	h.entries = append(append(h.entries, v.Key...), v.Value...)
	h.count++
	return true
}

// setRest puts the bound at a key, or just above it.
func (h *Head) setRest(key []byte, above bool) {
	h.Rest = append(h.Rest[:0], key...)
	if above {
		h.Rest = append(h.Rest, 0)
	}
}

// Covers reports whether a key with the prefix lies in the Head's part of the scan.
func (h *Head) Covers(key []byte) bool {
	return h.state == complete || len(h.Rest) > 0 && (bytes.Compare(key, h.Rest) < 0) != h.Reverse
}

func (x *Index) headName(prefix []byte, reverse bool) name {
	if reverse {
		return name{x.number, reverseKind, prefix}
	}
	return name{x.number, forwardKind, prefix}
}

// Head returns the head of a prefix, which covers nothing if none is cached. Only a Clone may be changed.
func (x *Index) Head(prefix []byte, reverse bool) Head {
	if x.isOpen() {
		if e := x.cache.find(x.headName(prefix, reverse)); e != nil {
			*e.flags() |= usedFlag
			return headOf(e)
		}
	}
	return Head{Reverse: reverse}
}

func headOf(e entry) Head {
	b := e.value()
	restEnd := headHeaderLen + int(b[3])
	return Head{
		Reverse: e.name().kind == reverseKind, Newest: e.time(),
		count: int(b[0]), Wanted: int(b[1]), state: headState(b[2]), Rest: b[headHeaderLen:restEnd], entries: b[restEnd:],
	}
}

// FillHead caches a head that was cloned when the ticket was taken, and has been continued from the store.
func (x *Index) FillHead(prefix []byte, h *Head, t Ticket) {
	stale := false
	if x.writtenSince(t, func(key []byte) { stale = stale || bytes.HasPrefix(key, prefix) && h.Covers(key) }) && !stale {
		n := x.headName(prefix, h.Reverse)
		x.prefixes[n.kind-forwardKind] |= 1 << len(prefix)
		x.setHead(x.cache.find(n), n, h)
	}
}

func (x *Index) setHead(old entry, n name, h *Head) {
	c := x.cache
	c.scratch = append(c.scratch[:0], byte(h.count), byte(h.Wanted), byte(h.state), byte(len(h.Rest)))
	c.scratch = append(append(c.scratch, h.Rest...), h.entries...)
	x.set(old, n, 0, h.Newest, c.scratch)
}

// patchHeads brings a write to each head that covers its key.
func (x *Index) patchHeads(v store.Version) {
	c := x.cache
	for direction, lengths := range x.prefixes {
		for ; lengths != 0 && bits.TrailingZeros64(lengths) <= len(v.Key); lengths &= lengths - 1 {
			n := name{x.number, forwardKind + kind(direction), v.Key[:bits.TrailingZeros64(lengths)]}
			if e := c.find(n); e != nil {
				if old := headOf(e); old.Covers(v.Key) {
					c.patched.patch(&old, v)
					x.setHead(e, n, &c.patched)
				}
			}
		}
	}
}

// patch makes h what old is after a write.
func (h *Head) patch(old *Head, v store.Version) {
	*h = Head{Reverse: old.Reverse, Wanted: old.Wanted, Rest: h.Rest[:0], entries: h.entries[:0]}
	if len(v.Key) > maxKeyBytes {
		return
	}
	h.Newest, h.Rest, h.state = max(old.Newest, v.Time), append(h.Rest, old.Rest...), old.state
	if !v.Live && h.state == crammed {
		h.state = partial
	}
	keep := func(e store.Version, certain bool) bool {
		if !e.Live || certain && h.count < h.Wanted && h.push(e) {
			return true
		}
		h.state = partial
		h.setRest(e.Key, h.Reverse)
		return false
	}
	// A key that has no entry may have a tombstone, as new as old.Newest.
	pending, certain := true, v.Time >= old.Newest
	for e := range old.All {
		if order := bytes.Compare(v.Key, e.Key); order == 0 {
			pending = false
			if v.Time > e.Time {
				e = v
			}
		} else if pending && (order < 0) != h.Reverse {
			pending = false
			if !keep(v, certain) {
				return
			}
		}
		if !keep(e, true) {
			return
		}
	}
	if pending {
		keep(v, certain)
	}
}
