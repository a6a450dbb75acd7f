package locktable

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ledgerline/internal/base/wire"
)

// maxTransferBytes bounds a lock transfer, in which a lock takes its key and about lockOverhead. The
// largest holders are left out. They are usually bulk loads, which do not rely on their locks.
const (
	maxTransferBytes = 8 << 20
	lockOverhead     = 4
)

// Held is the locks of one transaction, as one leader transfers them to the next.
// To be encoded, *T must be a wire.Message.
type Held[T comparable] struct {
	holder T
	keys   []grantKey
	stamp  uint32 // 0 unless the gateway knows it; new in wire.V8
}

// Wire implements wire.Message.
func (h *Held[T]) Wire(c *wire.Codec) {
	any(&h.holder).(wire.Message).Wire(c)
	wire.Messages(c, &h.keys)
	if c.Since(wire.V8, h.stamp != 0) {
		wire.Uint(c, &h.stamp)
	}
}

func (k *grantKey) Wire(c *wire.Codec) {
	wire.Uint(c, &k.index)
	c.String(&k.key)
	if c.Since(wire.V6, k.mode != NoKeyUpdate) {
		wire.Uint(c, &k.mode)
	}
}

// Transfer returns the confirmed locks, for the next leader to pass to New. Waiters
// are left out: they ask that leader again, and their Since keeps them in order.
//
// The result lists the holders of a lock in their order. So a transaction appears once more for
// each lock in which it is not the first.
func (t *Table[T]) Transfer() []Held[T] { return t.transfer(maxTransferBytes) }

// TransferAll is Transfer without its bound, for a table that FitsTransfer has just accepted.
func (t *Table[T]) TransferAll() []Held[T] { return t.transfer(math.MaxInt) }

// FitsTransfer reports whether Transfer would leave no confirmed lock out.
func (t *Table[T]) FitsTransfer() bool {
	size := 0
	for _, h := range t.byHolder {
		if h.confirmed {
			size += h.size()
		}
	}
	return size <= maxTransferBytes
}

func (h *holding[T]) size() (bytes int) {
	for _, l := range slices.Concat(h.locks, h.shared) {
		bytes += len(l.key.key) + lockOverhead
	}
	return bytes
}

func (t *Table[T]) transfer(left int) (transferred []Held[T]) {
	var behind [maxHolders][]Held[T] // by position among a lock's holders
	smallestFirst := func(a, b *holding[T]) int { return cmp.Compare(len(a.locks)+len(a.shared), len(b.locks)+len(b.shared)) }
	for _, h := range slices.SortedFunc(maps.Values(t.byHolder), smallestFirst) {
		size := h.size()
		if !h.confirmed || size > left {
			continue
		}
		left -= size
		first := Held[T]{holder: h.txn}
		if h.stampKnown {
			first.stamp = h.stamp
		}
		for _, l := range h.locks {
			key := grantKey{l.key, l.modeOf(h)}
			if i := l.position(h.txn); i > 0 {
				behind[i] = append(behind[i], Held[T]{h.txn, []grantKey{key}, first.stamp})
			} else {
				first.keys = append(first.keys, key)
			}
		}
		for _, l := range h.shared {
			first.keys = append(first.keys, grantKey{l.key, l.sharers[l.shareOf(h.txn)].mode})
		}
		transferred = append(transferred, first)
	}
	return append(transferred, slices.Concat(behind[:]...)...)
}

// New returns a table that holds the transferred locks, if any. None of them is released early.
func New[T comparable](transferred []Held[T]) *Table[T] {
	t := &Table[T]{byKey: map[lockKey]*lock[T]{}, byHolder: map[T]*holding[T]{}, waiting: map[T]*Waiter[T]{}, absent: map[T]*Waiter[T]{}, hot: hotKeys{}, history: history[T]{}}
	for _, held := range transferred {
		for _, key := range held.keys {
			l := t.byKey[key.lockKey]
			if l == nil {
				l = t.add(key.lockKey)
			}
			t.grant(l, held.holder, key.mode)
		}
		if h := t.byHolder[held.holder]; h != nil && held.stamp != 0 {
			h.stamp, h.stampKnown = held.stamp, true
		}
	}
	for _, h := range t.byHolder {
		h.confirmed, h.transferred = true, true
	}
	return t
}
