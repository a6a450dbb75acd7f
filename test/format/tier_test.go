package format

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestValuesInRowsAndKeys",
		"TestExpressionTrees",
		"TestStoreKeys",
		"TestIndexEntries",
		"TestJSONRecords",
		"TestSSTLayout",
		"TestRaftLogFrames",
		"TestMethodNumbers",
		"TestEnumerations",
		"TestMessages",
		"TestDataWithoutAVersionIsRefused",
	)
}
