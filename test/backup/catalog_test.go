package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/value/expr"
)

// notCopied lists the fields that say how an object came to be, or where its entries lie, and not what it means.
// No statement sets an extension's owner, so PostgreSQL's dumps lose that too.
var notCopied = strings.Fields(`
	Table.Offline Table.Revision Table.Alteration Table.Rewritten Table.CopiedAt Table.Converted Table.RedefinedIn Table.RedefinedAt Column.NamedIn Column.RedefinedIn
	Column.Dropped Column.HadNulls Column.Missing Column.Filled Column.LaterDefault Column.DefaultAt Check.NotNull ForeignKey.Losses
	Sequence.Restart View.Renamed View.Checked Routine.Overloaded Trigger.EnabledAt Scope.Node Installation.Owner
	Index.Heavy Index.Published Index.ReadableAt Index.Round Index.Losses Index.NewRegexps Index.Sound Index.KeepsDuplicates Index.Machine
	Index.SinceRevision Index.UntilRevision Index.Origin Index.LockedAs Index.PrecedesPrimary Index.Precursors Index.RoutedBy Index.Replaces Index.Hidden
	Index.ForTarget Index.Loaded Index.Asserts`)

// storedCatalog returns the tables and the roles that an etcd has.
func storedCatalog(t *testing.T, etcd *controltest.Etcd) (records []any) {
	client := must(clientv3.New(clientv3.Config{Endpoints: []string{etcd.Address}}))
	defer client.Close()
	for _, kv := range must(client.Get(t.Context(), "", clientv3.WithPrefix())).Kvs {
		var record any
		if key := string(kv.Key); strings.Contains(key, "catalog/tables/") {
			record = new(catalog.Table)
		} else if strings.Contains(key, "catalog/roles/") {
			record = new(catalog.Role)
		} else {
			continue
		}
		must(0, etcdclient.StripChecksum(kv))
		must(0, json.Unmarshal(kv.Value, record))
		records = append(records, record)
	}
	return records
}

// A description has a line for each value in a catalog, with names in place of ids.
type description struct {
	names map[string]string // by id
	isSet map[string]bool   // by field
	lines []string
}

func describeCatalog(records []any) *description {
	d := &description{names: map[string]string{}, isSet: map[string]bool{}}
	for range 2 { // the first finds the names
		d.lines = nil
		for _, record := range records {
			v := reflect.ValueOf(record).Elem()
			d.add(d.names[fmt.Sprint(v.FieldByName("ID"))], v)
		}
	}
	slices.Sort(d.lines)
	return d
}

func (d *description) add(path string, v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[*expr.Expr]() && !v.IsNil():
		d.lines = append(d.lines, fmt.Sprint(path, " = ", v.Interface(), " ", d.spell(reflect.ValueOf(v.Interface().(*expr.Expr).Type))))
	case v.Kind() == reflect.Pointer && !v.IsNil():
		d.add(path, v.Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			label := fmt.Sprint(i)
			if index, ok := v.Index(i).Interface().(*catalog.Index); ok { // they are built in any order
				label = index.Name
			}
			d.add(path+"/"+label, v.Index(i))
		}
	case v.Kind() == reflect.Map:
		for key, value := range v.Seq2() {
			d.add(path+"/"+d.spell(key), value)
		}
	case v.Kind() == reflect.Struct && v.Type().PkgPath() == reflect.TypeFor[catalog.Table]().PkgPath():
		if id, name := v.FieldByName("ID"), v.FieldByName("Name"); id.IsValid() && name.Kind() == reflect.String && !id.IsZero() {
			d.names[fmt.Sprint(id)] = largeNumber.ReplaceAllString(name.String(), "") // a routine's has the ids of its types
		}
		for field, value := range v.Fields() {
			if name := v.Type().Name() + "." + field.Name; field.IsExported() && !slices.Contains(notCopied, name) {
				d.isSet[name] = d.isSet[name] || !value.IsZero()
				if field.Name != "ID" {
					d.add(path+"."+field.Name, value)
				}
			}
		}
	case !v.IsZero():
		d.lines = append(d.lines, path+" = "+d.spell(v))
	}
}

// spell prints a value of any other type. An id is a uint32, or else is the only kind of large number in the test's schema.
func (d *description) spell(v reflect.Value) string {
	pointer := reflect.New(v.Type()) // which has the methods for JSON
	pointer.Elem().Set(v)
	text := string(must(json.Marshal(pointer.Interface())))
	if name, isID := d.names[text]; isID && v.Kind() == reflect.Uint32 {
		return name
	}
	return largeNumber.ReplaceAllStringFunc(text, func(id string) string { return d.names[id] })
}

var largeNumber = regexp.MustCompile(`\d{8,}`)

// Whoever adds a field to the catalog must have every_field.sql set it, or decide that a restored cluster does not need it.
func TestARestoredCatalogHasEveryFieldOfItsSource(t *testing.T) {
	t.Parallel()
	var catalogs [2]*description
	dir := t.TempDir()
	for i := range catalogs {
		etcd := controltest.Start(t)
		c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--etcd", etcd.Address}})
		if i == 0 {
			conn := c.Node(1).Connect()
			for statements := range strings.SplitSeq(string(must(os.ReadFile("testdata/every_field.sql"))), "\n\n") {
				conn.Do(statements)
			}
			must(backup.Backup(t.Context(), options(c, dir)))
		} else {
			restoreWhole(t, options(c, dir))
		}
		catalogs[i] = describeCatalog(storedCatalog(t, etcd))
	}
	source, restored := catalogs[0], catalogs[1]
	for _, field := range slices.Sorted(maps.Keys(source.isSet)) {
		if !source.isSet[field] {
			t.Errorf("no object of the source has %s", field)
		}
	}
	if lost, gained := without(source.lines, restored.lines), without(restored.lines, source.lines); len(lost)+len(gained) > 0 || len(source.lines) < 300 {
		t.Errorf("of %d values, the restore has lost:\n%s\nand gained:\n%s", len(source.lines), strings.Join(lost, "\n"), strings.Join(gained, "\n"))
	}
}
