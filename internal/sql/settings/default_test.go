package settings

import (
	"testing"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

func TestADefaultThatOlderNodesWouldIgnoreWaitsForTheUpgrade(t *testing.T) {
	for setting, waits := range map[catalog.Setting]bool{
		{Name: "DateStyle", Value: "ISO, DMY"}: true, {Name: "client_encoding", Value: "LATIN1"}: true,
		{Name: "DateStyle", Value: "ISO"}: false, {Name: "client_encoding", Value: "UTF8"}: false,
	} {
		if before, after := CheckDefault(setting, wire.V6), CheckDefault(setting, wire.V7); (before != nil) != waits || after != nil {
			t.Errorf("%v gives %v before the upgrade, and %v after it", setting, before, after)
		}
	}
}
