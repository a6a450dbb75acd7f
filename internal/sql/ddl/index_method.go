package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/inverted"
)

// builtAs says which kind of index serves the queries of each of PostgreSQL's access methods.
var builtAs = map[string]string{"btree": "btree", "hash": "btree", "brin": "btree", "gin": "gin", "gist": "gin"}

// methodOptions tune how PostgreSQL stores an index, and mean nothing here.
var methodOptions = map[string][]string{"gin": {"fastupdate", "gin_pending_list_limit"}, "brin": {"pages_per_range", "autosummarize"}, "gist": {"buffering"}}

// checkMethod refuses what an index's access method cannot do.
func checkMethod(s *pg.IndexStmt) error {
	lacks := func(what string) error {
		return pgerr.New(pgerr.FeatureNotSupported, "access method %q does not support %s", s.AccessMethod, what)
	}
	switch {
	case s.AccessMethod == "btree":
		return nil
	case builtAs[s.AccessMethod] == "":
		return pgerr.Unsupported("the index access method %q", s.AccessMethod)
	case s.Unique:
		return lacks("unique indexes")
	case len(s.IndexIncludingParams) > 0:
		return lacks("included columns")
	}
	for _, item := range s.IndexParams {
		if element := item.GetIndexElem(); element.Ordering != pg.SortByDir_SORTBY_DEFAULT {
			return lacks("ASC/DESC options")
		} else if element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			return lacks("NULLS FIRST/LAST options")
		}
	}
	return nil
}

// NoteMethod tells the client if an index is of another kind than it has asked for.
func NoteMethod(s *pg.IndexStmt, notice func(*pgerr.Error)) {
	if method := builtAs[s.AccessMethod]; method != s.AccessMethod {
		notice(pgerr.New(pgerr.SuccessfulCompletion, "the index is built with the access method %q, in place of %q", method, s.AccessMethod))
	}
}

// indexKey binds a key, with an operator class of an access method.
func indexKey(binder *bind.Binder, method string, element *pg.IndexElem, scope bind.Scope) (catalog.Key, error) {
	if method == "btree" || method == "hash" {
		return logical.IndexKey(binder, element, scope)
	}
	bare := proto.CloneOf(element)
	bare.Opclass, bare.Opclassopts = nil, nil
	key, err := logical.IndexKey(binder, bare, scope)
	if err != nil || method == "brin" {
		return key, err
	}
	var class string
	if len(element.Opclass) > 0 {
		class = bind.BuiltinName(element.Opclass)
	}
	if method == "gist" {
		if class != "gist_trgm_ops" && !key.Expr.Type.Is(datum.TSVector) {
			return key, pgerr.Unsupported(`the index access method "gist", but for searching text,`)
		}
		class = strings.Replace(class, "gist", "gin", 1)
	}
	key.Tokens, err = tokensNamed(binder, class, key.Expr.Type)
	return key, err
}

// tokensNamed is inverted.Named among the classes that the database has.
func tokensNamed(binder *bind.Binder, name string, t datum.Type) (inverted.Class, error) {
	class, err := inverted.Named(name, t)
	if err == nil && binder.Lacks(class.Extension()) && name == "" && t.IsString() {
		return inverted.None, inverted.Undefined(name, t).
			WithHint("For LIKE and similarity, add gin_trgm_ops. For words, index to_tsvector. For equality beside another key, create the extension btree_gin.")
	} else if err == nil && binder.Lacks(class.Extension()) {
		return inverted.None, bind.InExtension(inverted.Undefined(name, t), class.Extension())
	}
	return class, err
}

// checkTokens refuses an inverted index that would serve only equality, since its maker most likely has left out an operator class.
func checkTokens(index *catalog.Index) error {
	if t := index.Keys[0].Expr.Type; len(index.Keys) == 1 && index.Keys[0].Tokens == inverted.Whole && t.IsString() {
		return pgerr.New(pgerr.UndefinedObject, `data type %s has no default operator class for access method "gin"`, t.Base()).
			WithHint("For LIKE and similarity, add gin_trgm_ops. For words, index to_tsvector. For equality, leave out USING gin.")
	}
	return nil
}

// retokenize gives a key of an inverted index the class for its new type.
func retokenize(binder *bind.Binder, key *catalog.Key) (err error) {
	var class string
	if !key.Tokens.IsDefault() {
		class = key.Tokens.Name(key.Expr.Type)
	}
	if same, err := inverted.Named(class, key.Expr.Type); err != nil || same == key.Tokens {
		return err
	}
	key.Tokens, err = tokensNamed(binder, class, key.Expr.Type)
	return err
}
