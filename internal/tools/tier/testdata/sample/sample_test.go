package sample

import (
	"flag"
	"testing"

	"ledgerline/internal/tools/tier"
)

var _ = flag.Bool("rewrite", false, "stands for any flag of a package's own")

func TestMain(m *testing.M) { tier.Quick(m, "TestNamed", "TestCases/named", "TestMarked") }

func TestNamed(t *testing.T)    {}
func TestNamedNot(t *testing.T) {}
func TestMarked(t *testing.T)   { tier.Long(t) }

func TestCases(t *testing.T) {
	t.Run("named", func(*testing.T) {})
	t.Run("other", func(*testing.T) {})
}
