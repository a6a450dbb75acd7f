package change

import (
	"reflect"
	"testing"
)

// Package json leaves out, with no error, a field whose name two embedded structs have.
func TestNoTwoPartsOfARecordHaveAFieldOfOneName(t *testing.T) {
	record := reflect.TypeFor[job]()
	for part := range record.Fields() {
		if !part.Anonymous {
			t.Fatalf("%s is not embedded, so the record is not flat", part.Name)
		}
		for field := range part.Type.Fields() {
			if _, unique := record.FieldByName(field.Name); !unique {
				t.Errorf("%s is in %s and in another part", field.Name, part.Name)
			}
		}
	}
}
