package feed

import (
	"encoding/binary"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/storage/extsort"
)

// A handover orders the updates of one transaction so that each follows those whose unique values it takes.
// It sees them twice, in the same order, and knows them by their numbers in that.
type handover struct {
	announced, seen int32
	givers          map[uint64]int32 // by the hash of the value
	takers          []taker

	turns  []int32 // by update, counted from 1; 0 for one that can have none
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

func (h *handover) announce(freed, taken []uint64) {
	if h.givers == nil {
		h.givers = map[uint64]int32{}
	}
	for _, value := range freed {
		h.givers[value] = h.announced
	}
	for _, value := range taken {
		h.takers = append(h.takers, taker{value, h.announced})
	}
	h.announced++
}

// assignTurns sorts the updates topologically.
func (h *handover) assignTurns() {
	awaited, heirs := make([]int32, h.announced), map[int32][]int32{}
	for _, t := range h.takers {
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
	h.givers, h.takers, h.turns = nil, nil, make([]int32, h.announced)
	for i := 0; i < len(ready); i++ {
		h.turns[ready[i]] = int32(i + 1)
		for _, heir := range heirs[ready[i]] {
			awaited[heir]--
			if awaited[heir] == 0 {
				ready = append(ready, heir)
			}
		}
	}
}

// handOn keeps an update for its turn, and sends them all after the last.
func (d *delivery) handOn(c *shard.Change) error {
	h := &d.handover
	if h.seen == 0 {
		h.assignTurns()
		h.sorter = extsort.New(extsort.Config{Memory: readerBytes - sortBytes, Space: d.service.Spill}) // no page is on its way now
	}
	turn := h.turns[h.seen]
	if turn == 0 {
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot publish a transaction in which rows of table %q have exchanged unique values", d.tables[c.Index].Name).
			WithHint("Publish insert, update and delete until it has passed. Those rows are then deleted and inserted again.")
	}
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
