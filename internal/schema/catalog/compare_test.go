package catalog

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// harmlessFields has the paths of all the fields that may change unnoticed. A path also stands for those below it.
var harmlessFields = strings.Fields(`
	.Comment .Revision .Alteration .Sequence.Comment .Columns.Comment .Columns.Sequence.Comment .Triggers.Comment
	.Checks.Comment .Checks.State .ForeignKeys.Comment .ForeignKeys.State .ForeignKeys.Losses .ForeignKeys.Index
	.Indexes.Name .Indexes.Comment .Indexes.ConstraintComment .Indexes.Invisible .Indexes.ReadableAt .Indexes.Losses
	.Indexes.Sound .Indexes.RoutedBy .Indexes.Precursors.ID .Indexes.Precursors.From .Indexes.Precursors.Until`)

// Reflection finds every stored field of a definition, also one that is added later, and changes it by itself.
func TestAChangeToAnyFieldIsHarmfulUnlessItIsListed(t *testing.T) {
	var paths []string
	eachField(reflect.ValueOf(new(Table)).Elem(), "", func(path string, _ func()) { paths = append(paths, path) })
	for _, listed := range harmlessFields {
		if !slices.Contains(paths, listed) {
			t.Errorf("%s is listed as harmless, and is no field", listed)
		}
	}
	for _, changed := range paths {
		before, after := new(Table), new(Table)
		eachField(reflect.ValueOf(before).Elem(), "", func(string, func()) {})
		eachField(reflect.ValueOf(after).Elem(), "", func(path string, change func()) {
			if path == changed {
				change()
			}
		})
		harmless := slices.Contains(harmlessFields, changed)
		if alike, sameDigest := before.ActsLike(after), before.Digest() == after.Digest(); alike != harmless || sameDigest != harmless {
			t.Errorf("%s: ActsLike is %v, and the same digest %v; want %v", changed, alike, sameDigest, harmless)
		}
	}
}

// eachField gives every pointer and list under v one element, and shows visit each field with a way to change it.
func eachField(v reflect.Value, path string, visit func(path string, change func())) {
	set := func(to any) { visit(path, func() { v.Set(reflect.ValueOf(to).Convert(v.Type())) }) }
	switch v.Type() { // these lead back to themselves, or have their own encoding
	case reflect.TypeFor[*expr.Expr]():
		set(expr.NewColumn(1, datum.Int8.Type()))
		return
	case reflect.TypeFor[datum.Type]():
		set(datum.Int8.Type())
		return
	case reflect.TypeFor[*Alteration]():
		set(new(Alteration))
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		eachField(v.Elem(), path, visit)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		eachField(v.Index(0), path, visit)
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				eachField(v.Field(i), path+"."+field.Name, visit)
			}
		}
	case reflect.Map:
		entries := reflect.MakeMap(v.Type())
		entries.SetMapIndex(reflect.Zero(v.Type().Key()), reflect.Zero(v.Type().Elem()))
		set(entries.Interface())
	case reflect.Bool:
		set(true)
	case reflect.String:
		set("other")
	default:
		set(1)
	}
}

func TestWhatJobsKeepInADefinitionIsHarmless(t *testing.T) {
	bigint := datum.Int8.Type()
	before := &Table{Columns: []Column{{Name: "id", Type: bigint}}, Indexes: []*Index{{ID: 1, Primary: true}}}
	for name, change := range map[string]func(*Table){
		"an index":              func(t *Table) { t.Indexes = append(t.Indexes, &Index{ID: 2, Unique: true}) },
		"a check that retires":  func(t *Table) { t.Checks = []Check{{State: Dropping}} },
		"a failed job's column": func(t *Table) { t.Columns = append(t.Columns, Column{Type: bigint}); t.DropColumn(1) },
	} {
		after := before.Clone()
		change(after)
		if !before.ActsLike(after) || before.Digest() != after.Digest() {
			t.Errorf("%s is taken for harmful", name)
		}
	}
	dropped := before.Clone()
	dropped.DropColumn(0)
	if before.ActsLike(dropped) || before.ActsLike(nil) || (*Table)(nil).Digest() != 0 {
		t.Error("a drop is taken for harmless")
	}
}
