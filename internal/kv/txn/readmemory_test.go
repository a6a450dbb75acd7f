package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/quota"
)

func TestSerializableReadsStayWithinTheirMemory(t *testing.T) {
	c, memory := start(t), quota.New(1<<20)
	c.db(1).readMemory = memory
	txns, kept := make([]*Txn, 30), 0
	for i := range txns {
		txns[i] = c.begin(1, Serializable)
		for n := range 200 {
			txns[i].NoteRead(key(0, fmt.Sprintf("%01000d", n)))
		}
		for _, span := range txns[i].reads[0] {
			kept += len(span.Start)
		}
	}
	if int64(kept) > memory.Limit() || len(txns[0].reads[0]) != 200 {
		t.Errorf("the transactions keep %d bytes of keys, and the first has %d spans", kept, len(txns[0].reads[0]))
	}

	must(c.commit(2, insert(key(0, fmt.Sprintf("%01000d", 7)), "")))
	for _, txn := range []*Txn{txns[0], txns[len(txns)-1]} { // with exact spans, and without
		must(txn.Get(c.ctx, nil, []Key{key(1, "other")}))
		if _, err := txn.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{insert(key(1, "a"), "")}}); !pgerr.Is(err, pgerr.SerializationFailure) {
			t.Errorf("a commit after a change to what it had read: %v", err)
		}
	}

	greedy := txns[1]
	for index := range base.IndexID(10000) {
		greedy.noteRead(base.ShardID(index%100), shardapi.Span{Index: index})
	}
	_, getErr := greedy.Get(c.ctx, nil, []Key{key(0, "a")})
	_, scanErr := greedy.Scan(c.ctx, []Scan{{Index: rows}})
	if !pgerr.Is(getErr, pgerr.OutOfMemory) || !pgerr.Is(scanErr, pgerr.OutOfMemory) {
		t.Errorf("reads after too many indexes: %v and %v", getErr, scanErr)
	}
	for _, txn := range txns {
		txn.Rollback()
	}
	if memory.Used() != 0 {
		t.Errorf("%d bytes are still charged", memory.Used())
	}
}
