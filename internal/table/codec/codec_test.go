package codec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// The columns of the test's table, whose primary key is (tenant, id).
const tenant, id, buyer, price, note = 0, 1, 2, 3, 4

var columns = []catalog.Column{
	{Name: "tenant", Type: datum.Text.Type()}, {Name: "id", Type: datum.Int8.Type()}, {Name: "buyer", Type: datum.Int8.Type()},
	{Name: "price", Type: datum.Numeric.Type()}, {Name: "note", Type: datum.Text.Type()},
}

func column(slot int) *expr.Expr { return expr.NewColumn(slot, columns[slot].Type) }

func keys(slots ...int) (keys []catalog.Key) {
	for _, slot := range slots {
		keys = append(keys, catalog.Key{Expr: column(slot)})
	}
	return keys
}

// compileIndex returns the only secondary index of a new table.
func compileIndex(index catalog.Index) *Index {
	index.ID, index.Name = 2, "secondary"
	if !index.Routed() {
		index.Routing = []int{0}
	}
	primary := &catalog.Index{ID: 1, Name: "primary", Keys: keys(tenant, id), Primary: true, Unique: true, Routing: []int{0}}
	return NewTable(&catalog.Table{Name: "orders", Columns: columns, Indexes: []*catalog.Index{primary, &index}}).Secondary[0]
}

func newRow(buyerValue datum.Datum, noteText string) []datum.Datum {
	return []datum.Datum{datum.NewText("acme"), datum.NewInt(7), buyerValue, datum.Null, datum.NewText(noteText)}
}

func primaryEntry(x *Index, row []datum.Datum) (key, stored []byte) {
	key, _, _ = x.table.Primary.AppendKey(nil, nil, row)
	stored, _ = x.table.AppendRow(nil, row)
	return key, stored
}

func derive(x *Index, row []datum.Datum) (Entry, bool, error) {
	key, value := primaryEntry(x, row)
	return x.NewDeriver().Derive(new(expr.Env), key, value)
}

func drawRow(t *rapid.T) []datum.Datum {
	orNull := func(d datum.Datum) datum.Datum {
		return rapid.SampledFrom([]datum.Datum{d, d, datum.Null}).Draw(t, "or null")
	}
	text := rapid.StringOfN(rapid.SampledFrom([]rune("\x01\x02ab")), 0, 2, -1)
	number, _ := datum.ParseText(datum.Numeric.Type(), rapid.SampledFrom([]string{"1", "1.00", "-2.5", "0"}).Draw(t, "price"), nil)
	return []datum.Datum{
		datum.NewText(text.Draw(t, "tenant")), datum.NewInt(rapid.Int64().Draw(t, "id")),
		orNull(datum.NewInt(rapid.Int64Range(-1, 1).Draw(t, "buyer"))), orNull(number), orNull(datum.NewText(text.Draw(t, "note"))),
	}
}

func drawIndex(t *rapid.T) *Index {
	slots := rapid.SliceOfN(rapid.IntRange(0, note), 1, 3)
	index := catalog.Index{Keys: keys(slots.Draw(t, "keys")...), Include: slots.Draw(t, "include")[1:], Unique: rapid.Bool().Draw(t, "unique")}
	for i := range index.Keys {
		index.Keys[i].Order = datum.Order{Desc: rapid.Bool().Draw(t, "desc"), NullsFirst: rapid.Bool().Draw(t, "nulls first")}
	}
	index.Local = !index.Unique && rapid.Bool().Draw(t, "local")
	if !index.Local {
		index.Routing = rapid.SliceOfNDistinct(rapid.IntRange(0, len(index.Keys)-1), 1, -1, rapid.ID).Draw(t, "routing")
	}
	return compileIndex(index)
}

func TestAnEntryGivesBackItsRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, row := drawIndex(t), drawRow(t)
		e, ok, err := derive(x, row)
		if !ok || err != nil {
			t.Fatal(ok, err)
		}
		rowKey, _ := primaryEntry(x, row)
		value, primaryKey, hasNull, err := x.Split(e.Key)
		if err != nil || !bytes.Equal(primaryKey, rowKey) {
			t.Fatalf("the key %x ends in %x, not in %x: %v", e.Key, primaryKey, rowKey, err)
		}
		if unique := x.Unique && !hasNull; unique && e.UniqueLen != len(value) || !unique && e.UniqueLen != 0 {
			t.Fatalf("UniqueLen is %d for the value %x", e.UniqueLen, value)
		}
		wanted := rapid.SliceOf(rapid.SampledFrom(x.covered)).Draw(t, "wanted")
		var sent Reader
		if err := wire.Unmarshal(wire.Marshal(x.Reader(wanted)), &sent); err != nil {
			t.Fatal(err)
		}
		got := make([]datum.Datum, len(row))
		if err := sent.Read(e.Key, e.Value, got); err != nil {
			t.Fatal(err)
		}
		for _, slot := range wanted {
			if got[slot] != row[slot] { // identical, so 1.00 must not come back as 1
				t.Fatalf("%s came back as %v, not %v", columns[slot].Name, got[slot], row[slot])
			}
		}
	})
}

func TestRoutingColumnsAlonePickTheShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, row, other := drawIndex(t), drawRow(t), drawRow(t)
		withRow := x.Local
		for _, position := range x.Routing {
			slot, _ := x.Keys[position].Column()
			other[slot], withRow = row[slot], withRow || row[slot].IsNull()
		}
		e, _, _ := derive(x, row)
		twin, _, _ := derive(x, other)
		want := twin.Hash
		if withRow {
			rowKey, _ := primaryEntry(x, row)
			want, _ = x.table.Primary.Hash(rowKey)
		}
		if e.Hash != want {
			t.Fatalf("the hash is %x, not %x", e.Hash, want)
		}
	})
}

// Entries are on disk, so a change to their bytes or their hash is a change of format.
func TestTheFormatIsStable(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(buyer), Include: []int{note}})
	e, _, _ := derive(x, newRow(datum.NewInt(300), "hi"))
	if got, want := fmt.Sprintf("%x %x %x", e.Key, e.Value, e.Hash), "22012c3161636d65002107 8b026869 7545cf5a00545b4a"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAPartialIndexOmitsRows(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(note), Predicate: expr.NewCompare(expr.Greater, column(buyer), expr.NewConst(datum.NewInt(0), datum.Int8.Type()))})
	for value, want := range map[datum.Datum]bool{datum.NewInt(1): true, datum.NewInt(0): false, datum.Null: false} {
		if _, ok, err := derive(x, newRow(value, "")); ok != want || err != nil {
			t.Errorf("buyer %v: %v, %v", value, ok, err)
		}
	}
}

func TestSizeLimits(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(note)})
	const framing = 2
	if _, _, err := derive(x, newRow(datum.Null, strings.Repeat("x", MaxKeyBytes-framing))); err != nil {
		t.Errorf("the longest key: %v", err)
	}
	if _, _, err := derive(x, newRow(datum.Null, strings.Repeat("x", MaxKeyBytes-framing+1))); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("too long a key: %v", err)
	}
	if _, err := x.table.AppendRow(nil, newRow(datum.Null, strings.Repeat("x", MaxRowBytes))); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("too long a row: %v", err)
	}
}

func TestDescribe(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(buyer, note), Unique: true})
	e, _, _ := derive(x, newRow(datum.NewInt(-3), "x y"))
	if got, want := x.Describe(e.Key), (Description{"buyer, note", "-3, x y", "tenant, id", "acme, 7"}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := x.Duplicate(e.Key[:e.UniqueLen]).Detail; got != "Key (buyer, note)=(-3, x y) already exists." {
		t.Error(got)
	}
}

func TestDerivingDoesNotAllocate(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(buyer, note), Include: []int{price}})
	key, stored := primaryEntry(x, newRow(datum.NewInt(5), "note"))
	d, env := x.NewDeriver(), new(expr.Env)
	if n := testing.AllocsPerRun(100, func() { _, _, _ = d.Derive(env, key, stored) }); n != 0 {
		t.Errorf("%v allocations for each row", n)
	}
}

func BenchmarkDerive(b *testing.B) {
	x := compileIndex(catalog.Index{Keys: keys(buyer)})
	key, stored := primaryEntry(x, newRow(datum.NewInt(123456), strings.Repeat("n", 100)))
	d, env := x.NewDeriver(), new(expr.Env)
	for b.Loop() {
		_, _, _ = d.Derive(env, key, stored)
	}
}

func TestAHeavyValueIsFoundInItsParts(t *testing.T) {
	const parts = 7
	rapid.Check(t, func(t *rapid.T) {
		x, row := drawIndex(t), drawRow(t)
		plain, _, _ := derive(x, row)
		x.Heavy = []catalog.HeavyValue{{Hash: plain.Hash, Parts: parts}}
		e, _, _ := derive(x, row)
		rest := e.Key
		for fields, field := range x.Fields {
			rest, _ = datum.SkipKey(rest, field.Order)
			if fields+1 < x.RoutingFields() {
				continue
			}
			prefix := e.Key[:len(e.Key)-len(rest)]
			hashes, err := x.AppendHashes(nil, prefix)
			if err == nil && !slices.Contains(hashes, e.Hash) || len(hashes) > parts {
				t.Fatalf("the entry is at %x, and its first %d fields lead to %x", e.Hash, fields+1, hashes)
			}
			if hash, _ := x.Hash(prefix); len(prefix) == e.UniqueLen && (hash != e.Hash || len(hashes) != 1) {
				t.Fatalf("the entry is at %x, and its unique value at %x or %x", e.Hash, hash, hashes)
			}
		}
	})
}
