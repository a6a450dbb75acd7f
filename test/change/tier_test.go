package change

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestPreparedStatementsFollowEveryState",
		"TestBuildIgnoresLocks",
		"TestOtherChangesDuringABuild",
		"TestLastMomentDuplicateLosesTheRace",
		"TestUniquenessOnTheWayDown",
		"TestTrapTwoRowsRaceForOneValue",
		"TestUncommittedDuplicateMeetsTheIndexAtCommit",
		"TestTrapDroppedKeysOutlastTheirReaders",
	)
}
