package extsort

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ledgerline/internal/storage/spool"
)

type record struct{ key, value []byte }

// keyShapes are the inputs that a radix sort finds hard.
var keyShapes = map[string]func(*rand.Rand) []byte{
	"integers": func(r *rand.Rand) []byte { return binary.BigEndian.AppendUint64(nil, r.Uint64()>>r.IntN(64)) },
	"equal":    func(*rand.Rand) []byte { return []byte("always the very same key") },
	"zeros":    func(r *rand.Rand) []byte { return make([]byte, r.IntN(20)) },
	"high":     func(r *rand.Rand) []byte { return bytes.Repeat([]byte{0xff}, r.IntN(20)) },
	"prefixed": func(r *rand.Rand) []byte { return fmt.Appendf(bytes.Repeat([]byte("p"), 200), "%d", r.IntN(500)) },
	"skewed": func(r *rand.Rand) []byte {
		key := []byte("nearly all")
		if r.IntN(1000) == 0 {
			key[r.IntN(len(key))] = byte(r.Int())
		}
		return key
	},
	"two letters": func(r *rand.Rand) []byte {
		key := make([]byte, r.IntN(30))
		for i := range key {
			key[i] = byte(r.IntN(2))
		}
		return key
	},
}

func TestAgreesWithStableSort(t *testing.T) {
	for shape, newKey := range keyShapes {
		// In memory, in one merge, and in many passes of two runs each.
		for _, memory := range []int{64 << 20, 400 << 10, 4 << 10} {
			for _, count := range []int{0, 1, 30, 20_000} {
				t.Run(fmt.Sprint(shape, "/", memory, "/", count), func(t *testing.T) {
					random := rand.New(rand.NewPCG(uint64(memory), uint64(count)))
					records := make([]record, count)
					for i := range records {
						records[i] = record{newKey(random), fmt.Append(nil, i)}
					}
					checkSort(t, records, memory)
				})
			}
		}
	}
}

// Few keys have a value, so short and long records mix. Shapes that are mostly short go through the sample sort, and the others into runs.
func TestBlocksOfManyRecordsAgreeWithStableSort(t *testing.T) {
	for shape, newKey := range keyShapes {
		random := rand.New(rand.NewPCG(3, 4))
		sorter := New(Config{Memory: 64 << 20, Space: spool.NewSpace(t.TempDir(), 0)})
		records := make([]record, 2*maxBucketItems+1)
		for some := range slices.Chunk(records, 1000) {
			var block []byte
			for i := range some {
				some[i].key = newKey(random)
				if random.IntN(20_000) == 0 {
					some[i].value = fmt.Append(nil, random.Int())
				}
				block = spool.AppendRecord(block, some[i].key, some[i].value)
			}
			if added, err := sorter.AddBlock(slices.Clip(block)); added != len(some) || err != nil {
				t.Fatalf("%s: %d records of %d were added: %v", shape, added, len(some), err)
			}
		}
		checkSorted(t, sorter, records)
		sorter.Close()
	}
}

func TestRecordsLargerThanMemory(t *testing.T) {
	big := make([]byte, 3*blockBytes)
	checkSort(t, []record{{[]byte("b"), big}, {big, nil}, {nil, nil}, {[]byte("a"), big}}, 1<<10)
}

func checkSort(t *testing.T, records []record, memory int) {
	sorter := New(Config{Memory: memory, Space: spool.NewSpace(t.TempDir(), 100<<10)})
	defer sorter.Close()
	for _, r := range records {
		if err := sorter.Add(r.key, r.value); err != nil {
			t.Fatal(err)
		}
		if held := len(sorter.records); sorter.input.count > 1 && held > memory {
			t.Fatalf("the buffer holds %d bytes of %d", held, memory)
		}
	}
	checkSorted(t, sorter, records)
}

func checkSorted(t *testing.T, sorter *Sorter, records []record) {
	sorted, err := sorter.Sort()
	if err != nil {
		t.Fatal(err)
	}
	slices.SortStableFunc(records, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	for i, want := range records {
		if !sorted.Next() || !bytes.Equal(sorted.Key(), want.key) || !bytes.Equal(sorted.Value(), want.value) {
			t.Fatalf("record %d is %x=%q, want %x=%q (error %v)", i, sorted.Key(), sorted.Value(), want.key, want.value, sorted.Err())
		}
	}
	if sorted.Next() || sorted.Err() != nil {
		t.Fatalf("after the last record: %x, %v", sorted.Key(), sorted.Err())
	}
}

// However late Yield fails, the caller must not mistake a part for the whole.
func TestYieldEndsTheSort(t *testing.T) {
	const count = 20_000
	stop := errors.New("stop")
	for allowed := 0; ; allowed++ {
		calls := 0
		sorter := New(Config{Memory: 200 << 10, Space: spool.NewSpace(t.TempDir(), 1<<20), Yield: func() error {
			calls++
			if calls > allowed {
				return stop
			}
			return nil
		}})
		seen, err := sortIntegers(sorter, count)
		if calls <= allowed {
			if seen != count || err != nil || allowed == 0 {
				t.Fatalf("%d records, error %v, after %d yields", seen, err, calls)
			}
			return
		}
		if !errors.Is(err, stop) {
			t.Fatalf("yield %d failed, but the sort returned %v", allowed, err)
		}
	}
}

// sortIntegers sorts keys shaped like index entries, a value and then a row's
// key, and returns how many came back.
func sortIntegers(sorter *Sorter, count int) (seen int, err error) {
	defer sorter.Close()
	random := rand.New(rand.NewPCG(1, 2))
	key := make([]byte, 16)
	for i := range count {
		binary.BigEndian.PutUint64(key, random.Uint64N(1<<21))
		binary.BigEndian.PutUint64(key[8:], uint64(i))
		if err := sorter.Add(key, nil); err != nil {
			return 0, err
		}
	}
	sorted, err := sorter.Sort()
	if err != nil {
		return 0, err
	}
	for sorted.Next() {
		seen++
	}
	return seen, sorted.Err()
}

func BenchmarkSort(b *testing.B) {
	const count = 2_000_000
	for _, memory := range []int{1 << 20, 4 << 20, 16 << 20, 128 << 20} {
		b.Run(fmt.Sprint(memory>>20, "MB"), func(b *testing.B) {
			space := spool.NewSpace(b.TempDir(), 1<<30)
			for b.Loop() {
				if _, err := sortIntegers(New(Config{Memory: memory, Space: space}), count); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/count, "ns/record")
		})
	}
}

func TestForksShareTheRangesOfABuffer(t *testing.T) {
	const wanted = 2
	const count = wanted * minRangeBlocks * blockBytes / itemBytes
	sorter := New(Config{Memory: 64 << 20, Space: spool.NewSpace(t.TempDir(), 0)})
	defer sorter.Close()
	keyOf := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte("a prefix"), uint32(n)) }
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		_ = sorter.Add(keyOf(n), nil) // Split has the error too
	}
	ranges, err := sorter.Split(wanted)
	if err != nil || len(ranges) != wanted || sorter.Runs() > 0 {
		t.Fatalf("%d ranges and %d runs: %v", len(ranges), sorter.Runs(), err)
	}
	got := make([][][]byte, wanted)
	var merging sync.WaitGroup
	for i, keys := range ranges {
		merging.Go(func() {
			for sorted := sorter.Fork(nil).Merge(keys); sorted.Next(); {
				got[i] = append(got[i], bytes.Clone(sorted.Key()))
			}
		})
	}
	merging.Wait()
	all := slices.Concat(got...)
	for n := range max(count, len(all)) {
		if n >= min(count, len(all)) || !bytes.Equal(all[n], keyOf(n)) {
			t.Fatalf("key %d of %d is wrong", n, len(all))
		}
	}
}

func TestForksAndRangesTileTheInput(t *testing.T) {
	const forks, each, wanted = 3, 4000, 4
	padding := make([]byte, (wanted+1)*minRangeBlocks*blockBytes/(forks*each))
	for shape, newKey := range keyShapes {
		sorter := New(Config{Memory: 2 << 20, Space: spool.NewSpace(t.TempDir(), 1<<30)})
		var want []string
		var adding sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for range forks {
			for range each {
				want = append(want, string(newKey(random)))
			}
			fork, keys := sorter.Fork(nil), want[len(want)-each:]
			adding.Go(func() {
				for _, key := range keys {
					_ = fork.Add([]byte(key), padding) // Flush has the error too
				}
				if err := fork.Flush(); err != nil {
					t.Error(err)
				}
			})
		}
		adding.Wait()
		ranges, err := sorter.Split(wanted)
		if err != nil || shape == "integers" && len(ranges) != wanted {
			t.Fatalf("%s: %d ranges, %v", shape, len(ranges), err)
		}
		var got []string
		for _, keys := range ranges {
			before := len(got)
			for sorted := sorter.Fork(nil).Merge(keys); sorted.Next(); {
				got = append(got, string(sorted.Key()))
			}
			if before > 0 && len(got) > before && got[before] == got[before-1] {
				t.Errorf("%s: the key %x is in two ranges", shape, got[before])
			}
		}
		slices.Sort(want)
		if !slices.Equal(got, want) {
			t.Errorf("%s: the ranges hold %d keys, which are not the %d in order", shape, len(got), len(want))
		}
		sorter.Close()
	}
}
