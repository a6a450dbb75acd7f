package membership

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestWrongDirectoriesAreRefused",
		"TestLoneNodeMayMoveToAnotherPort",
		"TestNodesJoinAndKeepTheirIDs",
	)
}
