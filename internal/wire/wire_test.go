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
