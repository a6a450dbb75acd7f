package wire

import (
	"reflect"
	"testing"
)

type sample struct {
	Small    uint8
	Signed   int64
	Flag     bool
	Name     string
	Data     []byte
	Numbers  []uint32
	Children []sample
	Next     *sample
}

func (s *sample) Wire(c *Codec) {
	Uint(c, &s.Small)
	Int(c, &s.Signed)
	c.Bool(&s.Flag)
	c.String(&s.Name)
	c.Bytes(&s.Data)
	Slice(c, &s.Numbers, Uint)
	Messages(c, &s.Children)
	Optional(c, &s.Next)
}

var full = sample{
	Small: 255, Signed: -1 << 63, Flag: true, Name: "é", Data: []byte{0, 1},
	Numbers: []uint32{0, 1 << 31}, Children: []sample{{}, {Name: "b"}}, Next: &sample{Signed: 7},
}

func TestRoundTrip(t *testing.T) {
	var got sample
	if err := Unmarshal(Marshal(&full), &got); err != nil || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v, %v; want %+v", got, err, full)
	}
}

func TestTruncatedOrPaddedInputIsRefused(t *testing.T) {
	data := Marshal(&full)
	for n := range data {
		if Unmarshal(data[:n], new(sample)) == nil {
			t.Errorf("accepted the first %d of %d bytes", n, len(data))
		}
	}
	if Unmarshal(append(data, 0), new(sample)) == nil {
		t.Error("accepted a trailing byte")
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(Marshal(&full))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sample
		if Unmarshal(data, &first) != nil {
			return
		}
		if err := Unmarshal(Marshal(&first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}

// An evolved message gained Second in the version after First, and Third in the next.
type evolved struct {
	Second, Base, Third uint
	Children            []evolved
}

func (e *evolved) Wire(c *Codec) {
	if c.Since(First+1, e.Second != 0) {
		Uint(c, &e.Second)
	}
	Uint(c, &e.Base)
	if c.Since(First+2, e.Third != 0) {
		Uint(c, &e.Third)
	}
	Messages(c, &e.Children)
}

func TestAMessageHasTheLowestVersionThatCanRepresentIt(t *testing.T) {
	for _, test := range []struct {
		message evolved
		want    []byte
	}{
		{evolved{Base: 7}, []byte{2, 7, 0}},
		{evolved{Second: 8, Base: 7}, []byte{3, 8, 7, 0}},
		{evolved{Base: 7, Third: 9}, []byte{4, 0, 7, 9, 0}},
		{evolved{Base: 7, Children: []evolved{{Base: 6}, {Second: 8}}}, []byte{3, 0, 7, 2, 0, 6, 0, 8, 0, 0}},
	} {
		data := Append([]byte("before"), &test.message)[len("before"):]
		if !reflect.DeepEqual(data, test.want) {
			t.Errorf("%+v is encoded as %v, want %v", test.message, data, test.want)
		}
		var got evolved
		if err := unmarshal(data, &got, First+2); err != nil || !reflect.DeepEqual(got, test.message) {
			t.Errorf("%+v became %+v, %v", test.message, got, err)
		}
		if unmarshal(data, new(evolved), Version(data[0]-1)) == nil {
			t.Errorf("an older binary accepted %+v", test.message)
		}
	}
}
