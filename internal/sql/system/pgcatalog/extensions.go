package pgcatalog

import (
	"cmp"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/inverted"
)

// This file has what the catalogs say of inverted indexes, and of extensions.

const (
	ginMethod     = 2742
	firstGinClass = 10300
)

// has reports whether the database has an extension. It has the empty one.
func (s *snapshot) has(extension string) bool {
	return extension == "" || s.schema.HasExtension(s.schema.Database(s.path.Database), extension)
}

func (s *snapshot) fillExtensions(w *writer) {
	add := w.columns("oid extname extowner extnamespace extrelocatable extversion")
	for i, e := range catalog.Extensions {
		if s.has(e.Name) {
			add(extensionOID(i), e.Name, AdministratorOID, cmp.Or(s.namespaceOID(catalog.PublicName), catalogNamespace), true, e.Version)
		}
	}
}

// extensionOID is above those of the schema's objects. pg_dump would take a low one for a part of every database, and leave it out.
func extensionOID(position int) uint32 { return 1<<32 - 16 + uint32(position) }

func (s *snapshot) fillAvailableExtensions(w *writer) {
	add := w.columns("name default_version installed_version")
	for _, e := range catalog.Extensions {
		add(e.Name, e.Version, choose[any](s.has(e.Name), e.Version, nil))
	}
}

func (s *snapshot) fillSearchConfigs(w *writer) {
	const defaultParser = 3722
	add := w.columns("oid cfgname cfgnamespace cfgowner cfgparser")
	for _, config := range datum.SearchConfigs() {
		add(config.OID, config.Name, catalogNamespace, AdministratorOID, defaultParser)
	}
}

// ginClassOID has one class for the whole values of each kind, and then the others.
func ginClassOID(class inverted.Class, kind datum.Kind) uint32 {
	if class == inverted.Whole {
		return firstGinClass + uint32(kind)
	}
	return firstGinClass + 100 + uint32(class)
}

func (s *snapshot) ginClasses() (classes []operatorClass) {
	types := []datum.Type{datum.Text.ArrayType()}
	for _, kind := range datum.Kinds() {
		if t := kind.Type(); !t.IsSystem() && kind != datum.Unknown && kind != datum.Void {
			types = append(types, t)
		}
	}
	for _, t := range types {
		for _, class := range inverted.ClassesOf(t) {
			if (class != inverted.Trigrams || t.Is(datum.Text)) && s.has(class.Extension()) {
				classes = append(classes, operatorClass{ginClassOID(class, t.Kind), class.Name(t), choose(t.Array, anyArrayOID, t.OID()), class.IsDefault()})
			}
		}
	}
	return classes
}
