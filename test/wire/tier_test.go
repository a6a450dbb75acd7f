package wire

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) {
	tier.Quick(m,
		"TestStartup",
		"TestSimpleQueries",
		"TestExtendedQueries",
		"TestPgxInEveryMode",
		"TestCancel",
		"TestCopyOutAndBackInEveryFormat",
		"TestABadMessageIsOnlyAnError",
	)
}
