package locktable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/base"
)

// conflicts is the table in PostgreSQL's manual.
var conflicts = map[Mode][]Mode{
	KeyShare:    {Update},
	Share:       {NoKeyUpdate, Update},
	NoKeyUpdate: {Share, NoKeyUpdate, Update},
	Update:      {KeyShare, Share, NoKeyUpdate, Update},
}

func TestModesConflictAsInPostgresAlsoAfterATransferAndInTheHistory(t *testing.T) {
	for held, conflicting := range conflicts {
		for asked := range conflicts {
			table := New[int](nil)
			table.TryAcquire(1, row, Request[int]{Txn: 1, Mode: held})
			table.Confirm(1)
			next := New(table.Transfer())
			got := []bool{
				!table.HadNoRival(1, row, 2, asked),
				table.TryAcquire(1, row, Request[int]{Txn: 2, Mode: asked}) == 1,
				next.TryAcquire(1, row, Request[int]{Txn: 2, Mode: asked}) == 1,
			}
			if slices.Contains(got, !slices.Contains(conflicting, asked)) {
				t.Errorf("whether mode %d keeps out %d, by the history, the table and its successor: %v", held, asked, got)
			}
		}
	}
}

// No two transactions have conflicting modes, and nobody waits but for one that is in its way.
func TestRandomRequestsInAllModes(t *testing.T) {
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), New[int](nil)
		granted, waiting := map[int][]Mode{}, map[int]*Waiter[int]{}
		hasRival := func(txn int, mode Mode) bool {
			for other, modes := range granted {
				if other != txn && slices.ContainsFunc(modes, func(m Mode) bool { return slices.Contains(conflicts[mode], m) }) {
					return true
				}
			}
			return false
		}
		note := func(txn int, mode Mode) {
			if hasRival(txn, mode) {
				t.Fatalf("seed %d: %d got mode %d beside %v", seed, txn, mode, granted)
			}
			granted[txn] = append(granted[txn], mode)
		}
		for step := range 200 {
			txn := 1 + random.IntN(5)
			request := Request[int]{Txn: txn, Mode: Mode(random.IntN(4)), Since: base.Timestamp(step)}
			switch {
			case waiting[txn] != nil: // it times out
				table.Dequeue(waiting[txn])
				delete(waiting, txn)
			case random.IntN(3) == 0:
				table.Release(txn)
				delete(granted, txn)
			case table.TryAcquire(1, row, request) == txn:
				note(txn, request.Mode)
			default:
				waiting[txn], _ = table.Enqueue(1, row, request)
			}
			for txn, w := range waiting {
				select {
				case <-w.Ready():
					if table.Dequeue(w) != txn {
						t.Fatalf("seed %d: %d was woken without its lock", seed, txn)
					}
					note(txn, w.Mode)
					delete(waiting, txn)
				default:
				}
			}
			for txn, w := range waiting {
				if blocker := table.Blocker(txn, false); !hasRival(txn, w.Mode) || granted[blocker] == nil {
					t.Fatalf("seed %d: %d waits for %d to get mode %d, beside %v", seed, txn, blocker, w.Mode, granted)
				}
			}
		}
		for _, w := range waiting {
			table.Dequeue(w)
		}
		for txn := range 6 {
			table.Release(txn)
		}
		checkEmpty(t, table)
	}
}

func TestSharersThatAlwaysOverlapDoNotStarveAWaiter(t *testing.T) {
	for shared, wanted := range map[Mode]Mode{KeyShare: Update, Share: NoKeyUpdate} {
		const writer = -1
		table, last := New[int](nil), 1
		share := func(txn int) Request[int] { return Request[int]{Txn: txn, Mode: shared, Patient: true} }
		table.TryAcquire(1, row, share(last))
		starving, _ := table.Enqueue(1, row, Request[int]{Txn: writer, Mode: wanted})
		for ; table.TryAcquire(1, row, share(last+1)) == last+1; last++ {
			if last > maxOvertakers {
				t.Fatalf("%d sharers have passed the waiter", last)
			}
			table.Release(last)
		}
		if impatient := last + 2; table.TryAcquire(1, row, Request[int]{Txn: impatient, Mode: shared}) != impatient {
			t.Error("a request that cannot wait was held back")
		}
		table.Release(last + 2)
		delayed, _ := table.Enqueue(1, row, share(last+1))
		if blocker := table.Blocker(last+1, false); blocker != 0 {
			t.Errorf("the delay is an edge to %d", blocker)
		}
		table.Release(last)
		if got := table.Dequeue(starving); got != writer {
			t.Errorf("the writer still waits for %d", got)
		}
		table.Release(writer)
		if got := table.Dequeue(delayed); got != last+1 {
			t.Errorf("the sharer still waits for %d", got)
		}
		table.Release(last + 1)
		checkEmpty(t, table)
	}
}
