package change

import "testing"

// Every other job may be waiting for a shard, and the shard for the note of its loss.
func TestAFullQueueHasRoomToNoteALoss(t *testing.T) {
	js := new(Jobs)
	for _, other := range []kind{createIndex, dropIndex} {
		if note, full := js.queueLimit(new(newJob(noteLoss, ""))), js.queueLimit(new(newJob(other, ""))); note <= full {
			t.Errorf("a loss is noted only with fewer than %d active jobs, but %q can make %d", note, other, full)
		}
	}
}
