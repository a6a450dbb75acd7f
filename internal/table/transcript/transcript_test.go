package transcript

import (
	"bytes"
	"testing"
)

func FuzzParseKey(f *testing.F) {
	f.Add(Key{Hash: 1, Transcript: 2, Number: 3}.AppendTo(nil))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, stored []byte) {
		key, err := ParseKey(stored)
		if isSame := bytes.Equal(key.AppendTo(nil), stored); isSame != (err == nil) {
			t.Errorf("%x gives %+v, %v", stored, key, err)
		}
	})
}
