package catalog

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
)

func TestAKeyIsUnprovenAfterALoss(t *testing.T) {
	schema := &Schema{losses: 1}
	old, validated := &Table{ForeignKeys: []ForeignKey{{ID: 7}}}, &Table{ForeignKeys: []ForeignKey{{ID: 7, Losses: 1}}}
	old.Columns, validated.Columns = make([]Column, 1), make([]Column, 1)
	old.ForeignKeys[0].Columns, validated.ForeignKeys[0].Columns = []int{0}, []int{0}
	if schema.Reported(old.ForeignKeys[0]).State != NotValid || schema.Reported(validated.ForeignKeys[0]).State != Valid {
		t.Error("the key is not shown as valid just when it has been proven since the loss")
	}
	if got := validated.UnprovenReferences(old); !slices.Equal(got, []base.IndexID{7}) {
		t.Errorf("the validation would check the keys %v", got)
	}
	if got := old.UnprovenReferences(old); got != nil {
		t.Errorf("any other change would check the keys %v", got)
	}
}
