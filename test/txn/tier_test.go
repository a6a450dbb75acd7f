package txn

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestScripts/shards=8,indexed=true",
		"TestForeignKeys",
		"TestAnAcknowledgedWriteIsSeenAtOnceOnEveryNode",
		"TestTransfersKeepTheirTotalInEverySnapshot",
		"TestAUniqueValueNeverHasTwoRows",
		"TestSerializableKeepsAnInvariantThatNoConstraintKnows",
	)
}
