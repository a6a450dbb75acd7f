package datum

import (
	"bytes"
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"
)

// keyProperties is all that indexes assume of keys.
func keyProperties(t *rapid.T) {
	typ := rapid.SampledFrom(testTypes).Draw(t, "type")
	order := Order{Desc: rapid.Bool().Draw(t, "desc"), NullsFirst: rapid.Bool().Draw(t, "nulls first")}
	a, b := drawValue(t, typ), drawValue(t, typ)
	keyA, keyB := AppendKey(nil, a, order), AppendKey(nil, b, order)

	want := Compare(a, b)
	if hasNull := a.IsNull() || b.IsNull(); hasNull && order.NullsFirst || !hasNull && order.Desc {
		want = -want
	}
	if got := bytes.Compare(keyA, keyB); got != want {
		t.Fatalf("keys %x and %x compare as %d, but %s and %s as %d", keyA, keyB, got, describe(typ, a), describe(typ, b), want)
	}
	if want != 0 && bytes.HasPrefix(keyA, keyB) {
		t.Fatalf("%x is a prefix of %x", keyB, keyA)
	}
	if first := keyA[0]; (first == 0x00 || first == 0xFF) != a.IsNull() {
		t.Fatalf("the key of %s starts with %#x", describe(typ, a), first)
	}

	both := append(keyA, keyB...)
	if rest, err := SkipKey(both, order); err != nil || !bytes.Equal(rest, keyB) {
		t.Fatalf("skipping the start of %x left %x, %v", both, rest, err)
	}
	decoded, rest, err := DecodeKey(both, typ, order)
	if err != nil || !bytes.Equal(rest, keyB) || Compare(decoded, a) != 0 || typ.KeyIsExact() && decoded != a {
		t.Fatalf("%s came back as %s, leaving %x, %v", describe(typ, a), describe(typ, decoded), rest, err)
	}
}

func TestKeysOrderAsValuesDo(t *testing.T) {
	for range 50 { // each check draws only 100 pairs, among all the types
		rapid.Check(t, keyProperties)
	}
}

func FuzzKeyOrder(f *testing.F) { f.Fuzz(rapid.MakeFuzz(keyProperties)) }

// Keys are stored, so these bytes must never change. Equal values share them.
func TestKeyEncodingIsStable(t *testing.T) {
	for _, c := range []struct {
		typ   Type
		texts []string
		key   string
	}{
		{Int8.Type(), []string{"0"}, "20"},
		{Int2.Type(), []string{"256"}, "220100"},
		{Int8.Type(), []string{"256"}, "220100"},
		{Int4.Type(), []string{"-2"}, "1efe"},
		{Float8.Type(), []string{"0", "-0"}, "3020"},
		{Numeric.Type(), []string{"1.5", "1.500", "15e-1"}, "4321011000"},
		{Numeric.Type(), []string{"-1.5"}, "41defeefff"},
		{Numeric.Type(), []string{"0", "0.000"}, "42"},
		{Char.Type(), []string{"a", "a  "}, "316100"},
		{Bytea.Type(), []string{`\x000102`}, "31010101020200"},
		{Interval.Type(), []string{"1 mon", "30 days", "720 hours"}, "32211e20"},
		{Int4.ArrayType(), []string{"{1,NULL}"}, "332101ff00"},
	} {
		for _, text := range c.texts {
			if key := hex.EncodeToString(AppendKey(nil, must(ParseText(c.typ, text, nil)), Order{})); key != c.key {
				t.Errorf("%s %s has the key %s, want %s", c.typ, text, key, c.key)
			}
		}
	}
}

func FuzzDecodeKey(f *testing.F) {
	for i, seed := range []string{"", "\x28\x01", "\x31a\x01", "\x41\xde\xfe\xef\xff", "\x33\x33\x20", "\x32\x20\x20"} {
		f.Add([]byte(seed), uint8(i), i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, key []byte, typeIndex uint8, desc bool) {
		_, rest, err := DecodeKey(key, testTypes[int(typeIndex)%len(testTypes)], Order{Desc: desc})
		if skipped, skipErr := SkipKey(key, Order{Desc: desc}); err == nil && (skipErr != nil || len(skipped) != len(rest)) {
			t.Fatalf("decoding left %x, but skipping %x, %v", rest, skipped, skipErr)
		}
	})
}

func BenchmarkAppendKey(b *testing.B) {
	key := make([]byte, 0, 64)
	for name, d := range map[string]Datum{"bigint": orderRow[1], "text": orderRow[5], "numeric": orderRow[3]} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				AppendKey(key, d, Order{})
			}
		})
	}
}
