package transport

import (
	"testing"

	"ledgerline/internal/base/wire"
)

func TestAPeerIsAcceptedIfItsVersionsOverlapOurs(t *testing.T) {
	for versions, want := range map[wire.Range]handshakeResult{
		{Oldest: wire.Oldest - 1, Newest: wire.Oldest - 1}: otherVersion,
		{Oldest: wire.Oldest - 1, Newest: wire.Oldest}:     accepted,
		{Oldest: wire.Newest, Newest: wire.Newest + 1}:     accepted,
		{Oldest: wire.Newest + 1, Newest: wire.Newest + 2}: otherVersion,
	} {
		if got := new(Transport).checkHello(hello{Magic: [len(Magic)]byte([]byte(Magic)), Versions: versions}); got != want {
			t.Errorf("a peer with versions %v: got answer %d, want %d", versions, got, want)
		}
	}
}
