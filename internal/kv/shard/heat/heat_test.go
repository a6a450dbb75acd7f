package heat

import (
	"encoding/binary"
	"testing"
	"time"
)

// Of 100,000 uses a second, every eighth is of one key, and no other key comes twice.
func TestAHotKeyIsFoundAmongColdOnesAndThenForgotten(t *testing.T) {
	var m Meter
	now, next := time.Unix(1, 0), uint64(1)
	pass := func(seconds, usesPerTick int) {
		for range 10 * seconds {
			m.Age(now)
			for i := range usesPerTick {
				next++
				m.Count(1, binary.AppendUvarint(nil, next*uint64(min(i%8, 1))), 16)
			}
			now = now.Add(100 * time.Millisecond)
		}
	}
	pass(13, 10_000)
	keys := m.Keys(now, 100)
	if m.Rate(now) != 100_000 || len(keys) != 1 || string(keys[0].Bytes) != "\x00" || keys[0].Rate < 11_000 || keys[0].Rate > 14_000 {
		t.Errorf("the rate is %d, and the keys are %v", m.Rate(now), keys)
	}
	pass(10, 0)
	if keys := m.Keys(now, 1); m.Rate(now) != 0 || keys != nil {
		t.Errorf("after a rest, the rate is %d, and the keys are %v", m.Rate(now), keys)
	}
}

func BenchmarkCount(b *testing.B) {
	var m Meter
	key := make([]byte, 16)
	for i := uint64(0); b.Loop(); i++ {
		binary.BigEndian.PutUint64(key[8:], i)
		m.Count(1, key, 64)
	}
}
