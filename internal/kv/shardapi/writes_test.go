package shardapi

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/wire"
)

func TestWritesUnpackAsTheyWerePacked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := rapid.SliceOfN(rapid.Make[Write](), 0, 5).Draw(t, "writes")
		for i := range writes {
			w := &writes[i]
			w.Shard, w.Hash, w.Op, w.UniqueLen = 0, 0, w.Op%(Check+1), int(uint(w.UniqueLen)%uint(len(w.Bytes)+1))
		}
		packed := Pack(writes...)
		var received Writes
		if err := wire.Unmarshal(wire.Marshal(&packed), &received); err != nil {
			t.Fatal(err)
		}
		var got []Write
		for w := range received.All() {
			got = append(got, w)
		}
		if fmt.Sprint(got) != fmt.Sprint(writes) {
			t.Fatalf("got %v", got)
		}
	})
}

func TestAWriteThatIsCutShortIsRefused(t *testing.T) {
	packed := Pack(Write{Key: Key{Index: 300, Bytes: []byte("key")}, Value: []byte("value"), Expect: 1 << 40, UniqueLen: 2})
	for n := 1; n < len(packed); n++ {
		if wire.Unmarshal(wire.Marshal(new(packed[:n])), new(Writes)) == nil {
			t.Errorf("%d of %d bytes were accepted", n, len(packed))
		}
	}
}

func TestAWideWriteFitsItsSize(t *testing.T) {
	w := &Write{Key: Key{Index: 1000, Bytes: []byte("key")}, Value: make([]byte, 3<<20), Expect: Absent}
	if packed := Writes(nil).Append(w); len(packed) > w.Size() {
		t.Errorf("it takes %d bytes, and was given %d", len(packed), w.Size())
	}
}
