package bulk

import (
	"testing"

	"ledgerline/internal/tools/tier"
)

func TestMain(m *testing.M) { tier.Quick(m) }
