package sql

import (
	"cmp"
	"context"

	"ledgerline/internal/base/pgerr"
)

// doubtCatalogError replaces an error about names or rights with 57P03, if the catalog may be that of an old copy of the operator's etcd.
func (e *Engine) doubtCatalogError(err error) error {
	code := pgerr.From(err).Code
	if class := code[:2]; code == pgerr.SyntaxError || class != "42" && class != "3D" && class != "3F" {
		return err
	}
	return cmp.Or(e.Leases.AwaitNotaries(context.Background()), err)
}
