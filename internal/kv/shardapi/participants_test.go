package shardapi

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

func TestParticipantsSurviveTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent, received Attempt
		id, gaps := rapid.IntRange(0, 1000).Draw(t, "first"), rapid.IntRange(1, rapid.IntRange(1, 30).Draw(t, "widest gap"))
		for range rapid.IntRange(0, 100).Draw(t, "count") {
			sent.Participants = append(sent.Participants, base.ShardID(id))
			id += gaps.Draw(t, "gap")
		}
		if err := wire.Unmarshal(wire.Marshal(&sent), &received); err != nil || !slices.Equal(received.Participants, sent.Participants) {
			t.Fatalf("sent %v, received %v, error %v", sent.Participants, received.Participants, err)
		}
	})
}

func TestManyParticipantsTakeABitEach(t *testing.T) {
	var a Attempt
	for id := range base.ShardID(800) {
		a.Participants = append(a.Participants, id)
	}
	if size := len(wire.Marshal(&a)); size > attemptOverhead+800/8 {
		t.Errorf("an attempt on 800 shards takes %d bytes", size)
	}
}
