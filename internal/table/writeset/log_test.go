package writeset

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/resource/quota"
)

// Runs of rising keys, long enough to fill chunks, among others and rollbacks.
func TestTheBufferFindsEachRowsLastWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, table := Buffer{memory: quota.New(1 << 40)}, new(Table)
		keyOf := func(k int) []byte { return []byte{byte(k >> 8), byte(k)} }
		var written []int
		for range 8 {
			first := rapid.IntRange(0, 2*logChunkWrites).Draw(t, "first")
			for k := range rapid.IntRange(0, logChunkWrites).Draw(t, "run") {
				key := keyOf(first + k)
				if err := b.Add(Write{Table: table, Key: key}, b.Last(table, key)); err != nil {
					t.Fatal(err)
				}
				written = append(written, first+k)
			}
			if rapid.Bool().Draw(t, "rollback") {
				written = written[:rapid.IntRange(0, len(written)).Draw(t, "savepoint")]
				b.Truncate(len(written), 0)
			}
			lengths := map[int]int{} // of the log, just after a key's last write
			for position, k := range written {
				lengths[k] = position + 1
			}
			for k := range 3 * logChunkWrites {
				if got := b.Last(table, keyOf(k)); got != lengths[k]-1 {
					t.Fatalf("key %d is at %d, want %d", k, got, lengths[k]-1)
				}
			}
			if table.latest.rows != len(lengths) {
				t.Fatalf("%d rows, want %d", table.latest.rows, len(lengths))
			}
		}
	})
}
