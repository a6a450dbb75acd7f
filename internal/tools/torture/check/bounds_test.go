package check

import (
	"testing"
	"time"

	. "ledgerline/internal/tools/torture/history"
)

func TestOnlyAWriteThatEndsWithAReceiptMayTakeLonger(t *testing.T) {
	sync := func(node int, s Span) []*ReceiptSync {
		return []*ReceiptSync{{Span: s, Node: node, AnswerBy: s.Return + time.Second}}
	}
	for _, c := range []struct {
		name  string
		write Span
		syncs []*ReceiptSync
		late  bool
	}{
		{"within the bound", span(10, 14), nil, false},
		{"no receipt", span(10, 15), nil, true},
		{"its receipt", span(10, 15), sync(1, span(14, 14.5)), false},
		{"over both bounds", span(10, 17), sync(1, span(16, 16.5)), true},
		{"another node's receipt", span(10, 15), sync(2, span(14, 14.5)), true},
		{"a sync from before it", span(10, 15), sync(1, span(9, 14.5)), true},
		{"a sync long before its answer", span(10, 15), sync(1, span(11, 12)), true},
		{"a sync that outlasts it", span(10, 15), sync(1, span(14, 16)), true},
	} {
		t.Run(c.name, func(t *testing.T) {
			judge := &checker{counts: map[string]int{}, History: &History{
				Bounds: Bounds{Write: 4 * time.Second, WriteWithReceipt: 6 * time.Second}, FaultFreeUntil: time.Minute,
				Transactions: []*Transaction{{Span: c.write, Node: 1, Private: true}}, ReceiptSyncs: c.syncs,
			}}
			judge.checkBounds()
			if late := len(judge.violations) > 0; late != c.late {
				t.Errorf("got the violations %v, want one: %v", judge.violations, c.late)
			}
		})
	}
}
