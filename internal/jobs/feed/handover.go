package feed

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/storage/extsort"
)

// A handover orders the updates of one step so that each follows those whose unique values it takes.
// It sees them twice, in the same order, and knows them by their numbers in that.
type handover struct {
	announced, seen int32
	givers          map[uint64]int32 // by the hash of the value
	takers          map[uniqueKey][]taker

	turns  []int32 // by update
	sorter *extsort.Sorter
}

type taker struct {
	value  uint64
	update int32
}

func (h *handover) reset() {
	if h.sorter != nil {
		h.sorter.Close()
	}
	*h = handover{}
}

func (h *handover) announce(keys []uniqueKey, freed, taken []uniqueValue) {
	if h.givers == nil {
		h.givers, h.takers = map[uint64]int32{}, map[uniqueKey][]taker{}
	}
	for _, value := range freed {
		h.givers[value.hash] = h.announced
	}
	for _, value := range taken {
		key := keys[value.key]
		h.takers[key] = append(h.takers[key], taker{value.hash, h.announced})
	}
	h.announced++
}

// assignTurns orders the updates by one key after another, the surest first. It leaves out, and returns, each that would close a circle.
// No order would help a subscriber that has such a key as well as those before it, and the others must not be stopped.
func (h *handover) assignTurns(at base.Timestamp) (circular []uniqueKey) {
	keys := slices.SortedFunc(maps.Keys(h.takers), func(a, b uniqueKey) int {
		return cmp.Or(cmp.Compare(a.standingAt(at), b.standingAt(at)), olderFirst(a, b))
	})
	var served []taker
	h.turns = h.sort(nil)
	for _, key := range keys {
		more := append(served, h.takers[key]...)
		if turns := h.sort(more); turns != nil {
			served, h.turns = more, turns
		} else {
			circular = append(circular, key)
		}
	}
	h.givers, h.takers = nil, nil
	return circular
}

// sort returns turns in which some takers follow their givers, or nil if there are none.
func (h *handover) sort(takers []taker) []int32 {
	awaited, heirs := make([]int32, h.announced), map[int32][]int32{}
	for _, t := range takers {
		if giver, found := h.givers[t.value]; found {
			awaited[t.update]++
			heirs[giver] = append(heirs[giver], t.update)
		}
	}
	var ready []int32
	for update := range h.announced {
		if awaited[update] == 0 {
			ready = append(ready, update)
		}
	}
	turns := make([]int32, h.announced)
	for i := 0; i < len(ready); i++ {
		turns[ready[i]] = int32(i)
		for _, heir := range heirs[ready[i]] {
			awaited[heir]--
			if awaited[heir] == 0 {
				ready = append(ready, heir)
			}
		}
	}
	if len(ready) < len(turns) {
		return nil
	}
	return turns
}

// warnOfCircles tells the operator, once for each Reader, what helps a subscriber that cannot apply the open transaction.
func (d *delivery) warnOfCircles(keys []uniqueKey) {
	for _, key := range keys {
		if key.standingAt(d.transaction.At) == held && !d.hasWarned {
			d.hasWarned = true
			slog.Warn("rows have exchanged unique values; if the subscriber reports a duplicate, publish insert, update and delete until it has passed them",
				"slot", d.claim.Name, "index", key.Name)
		}
	}
}

// handOn keeps an update for its turn, and sends them all after the last.
func (d *delivery) handOn(c *shard.Change) error {
	h := &d.handover
	if h.seen == 0 {
		circular := h.assignTurns(d.transaction.At)
		d.warnOfCircles(circular)
		h.sorter = extsort.New(extsort.Config{Memory: readerBytes - sortBytes, Space: d.service.Spill}) // no page is on its way now
	}
	turn := h.turns[h.seen]
	h.seen++
	d.key, d.value = binary.BigEndian.AppendUint32(d.key[:0], uint32(turn)), wire.Append(d.value[:0], c)
	if err := h.sorter.Add(d.key, d.value); err != nil || h.seen < h.announced {
		return err
	}
	defer h.reset()
	sorted, err := h.sorter.Sort()
	if err != nil {
		return err
	}
	for next := new(shard.Change); sorted.Next(); {
		if err := wire.Unmarshal(sorted.Value(), next); err != nil {
			return err
		}
		if err := d.send(handingOn, next); err != nil {
			return err
		}
	}
	return sorted.Err()
}
