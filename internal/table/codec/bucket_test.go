package codec

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func rangedPrimary(width int64, order datum.Order) *Index {
	key := catalog.Key{Expr: expr.NewColumn(0, datum.Int8.Type()), Order: order}
	primary := &catalog.Index{Keys: []catalog.Key{key}, Primary: true, Unique: true, Routing: []int{0}, BucketWidth: width}
	return NewTable(&catalog.Table{ID: 7, Columns: []catalog.Column{{Type: key.Expr.Type}}, Indexes: []*catalog.Index{primary}}).Primary
}

func TestAKeyLiesWithinItsBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order := datum.Order{Desc: rapid.Bool().Draw(t, "desc"), NullsFirst: rapid.Bool().Draw(t, "nulls first")}
		x := rangedPrimary(rapid.Int64Range(1, math.MaxInt64).Draw(t, "width"), order)
		for _, value := range []datum.Datum{datum.Null, datum.NewInt(math.MinInt64), datum.NewInt(math.MaxInt64), datum.NewInt(rapid.Int64().Draw(t, "value"))} {
			key := datum.AppendKey(nil, value, order)
			b, err := x.BucketOf(key)
			first, last := x.BucketsBetween(key, append(slices.Clip(key), 0))
			inside := bytes.Compare(x.AppendBucketStart(nil, b), key) <= 0 && (b > MaxBucket || bytes.Compare(key, x.AppendBucketStart(nil, b+1)) < 0)
			if err != nil || !inside || first != b || last != b || b.IsNull() != value.IsNull() {
				t.Fatalf("%x is in bucket %d, and found from %d to %d; %v", key, b, first, last, err)
			}
		}
	})
}

// A rising key must always be written to several shards, and must never fill one to twice the mean, once the mean is two buckets.
func TestARisingKeyFillsAllShardsEvenly(t *testing.T) {
	const width = 128
	x := rangedPrimary(width, datum.Order{})
	for _, shards := range []int{8, 100, 800} {
		rows, recent, largest, worst := make([]int, shards), map[base.ShardID]bool{}, 0, 0.0
		for id := 1; id <= 12*shards*width; id++ {
			hash, err := x.Hash(datum.AppendKey(nil, datum.NewInt(int64(id)), datum.Order{}))
			shard := base.ShardOf(hash, shards)
			rows[shard], recent[shard] = rows[shard]+1, true
			largest = max(largest, rows[shard])
			if id%width == 0 {
				if err != nil || len(recent) < min(shards*5/8, BucketSlots) {
					t.Fatalf("the last %d rows went to %d of %d shards; %v", width, len(recent), shards, err)
				}
				clear(recent)
			}
			if id >= 2*shards*width {
				worst = max(worst, float64(largest*shards)/float64(id))
			}
		}
		t.Logf("on %d shards, the largest had at most %.2f times the mean", shards, worst)
		if worst > 2 {
			t.Fail()
		}
	}
}

// Stored rows lie where these hashes put them, so they must never change.
func TestTheHashesOfARangeStayAsTheyAre(t *testing.T) {
	var got []uint64
	for _, order := range []datum.Order{{}, {Desc: true}} {
		for _, id := range []int64{-1, 1, 1 << 40} {
			hash, _ := rangedPrimary(4096, order).Hash(datum.AppendKey(nil, datum.NewInt(id), order))
			got = append(got, hash>>32)
		}
	}
	if want := []uint64{0x34d2ee49, 0x34d2ee49, 0x2e901c51, 0x34d2ee49, 0x1dbd8daa, 0xd94d39fb}; !slices.Equal(got, want) {
		t.Errorf("got %#v", got)
	}
}
