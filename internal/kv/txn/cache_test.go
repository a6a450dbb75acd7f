package txn

import "testing"

func TestACachedWriteKeepsItsTime(t *testing.T) {
	c := start(t)
	alone, joint := key(0, "alone"), key(0, "joint")
	for k, writes := range map[*Key][]Write{
		&alone: {insert(alone, "new")},
		&joint: {insert(joint, "new"), insert(key(1, "elsewhere"), "new")},
	} {
		at := must(c.commit(1, writes...))
		if before, then := must(c.readAt(2, at-1, *k)), must(c.readAt(2, at, *k)); before != "" || then != "new" {
			t.Errorf("%q was %q just before its commit, and %q at it", k.Bytes, before, then)
		}
	}
}
