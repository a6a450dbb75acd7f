package wire

import "testing"

func BenchmarkAppend(b *testing.B) {
	b.ReportAllocs()
	var data []byte
	for b.Loop() {
		data = Append(data[:0], &full)
	}
}

func BenchmarkUnmarshal(b *testing.B) {
	b.ReportAllocs()
	data := Marshal(&full)
	for b.Loop() {
		if err := Unmarshal(data, new(sample)); err != nil {
			b.Fatal(err)
		}
	}
}
