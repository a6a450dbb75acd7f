package backfill

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestCheckIndexCountsExactly",
		"TestTrapBadRowFailsTheJob",
		"TestSuccessorKeepsIngestedSSTs",
		"TestTheWorkerProcessDiesWithItsNode",
	)
}
