package change

import (
	"context"

	"ledgerline/internal/schema/catalog"
)

// Setval sets a sequence's counter, and returns once no node will hand out values that it had reserved before.
func (js *Jobs) Setval(ctx context.Context, sequence string, v catalog.Setval) error {
	id, err := js.submit(ctx, job{Kind: setval, Statement: "setval", Name: sequence, Setval: &v})
	if err != nil {
		return err
	}
	return js.Wait(ctx, id)
}
