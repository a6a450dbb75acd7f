package bulk

import (
	"testing"

	"ledgerline/internal/base"
)

func TestDigestIgnoresOrderAndNothingElse(t *testing.T) {
	checkDigest(t, Hashing{})
	checkDigest(t, Hashing{ByWords: true})
}

func checkDigest(t *testing.T, hashing Hashing) {
	type entry struct {
		shard      base.ShardID
		key, value string
	}
	of := func(entries ...entry) (d Digest) {
		for _, e := range entries {
			var part Digest
			part.add(hashing, e.shard, []byte(e.key), []byte(e.value))
			d.Merge(part)
		}
		return d
	}
	want := of(entry{0, "a", "x"}, entry{1, "b", "y"})
	if of(entry{1, "b", "y"}, entry{0, "a", "x"}) != want {
		t.Error("order matters")
	}
	for name, got := range map[string]Digest{
		"traded values": of(entry{0, "a", "y"}, entry{1, "b", "x"}),
		"traded shards": of(entry{1, "a", "x"}, entry{0, "b", "y"}),
		"another key":   of(entry{0, "a", "x"}, entry{1, "c", "y"}),
		"a longer key":  of(entry{0, "a", "x"}, entry{1, "b\x00", "y"}),
		"a lost value":  of(entry{0, "a", "x"}, entry{1, "b", ""}),
	} {
		if got == want {
			t.Errorf("%s went unnoticed", name)
		}
	}
	for key := "k"; len(key) < 20; key += "k" {
		for i := range key {
			if of(entry{key: key}) == of(entry{key: key[:i] + "j" + key[i+1:]}) {
				t.Errorf("byte %d of %d went unnoticed", i, len(key))
			}
		}
	}
}
