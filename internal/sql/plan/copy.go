package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
)

// A CopyFormat is the way that COPY writes rows.
type CopyFormat uint8

// The formats of COPY.
const (
	CopyText CopyFormat = iota
	CopyCSV
	CopyBinary
)

// Copy describes the data of a COPY, with every option checked and filled in.
type Copy struct {
	In       bool // FROM STDIN, not TO STDOUT
	Table    string
	Columns  []Column
	Format   CopyFormat
	Encoding *charset.Charset // nil for UTF-8

	Delimiter, Quote, Escape            byte
	Null                                string
	Header, MatchHeader                 bool
	Styles                              datum.Styles
	ForceQuote, ForceNotNull, ForceNull []bool // by column
}

func (p *planner) copy(s *pg.CopyStmt) (node Node, err error) {
	if s.Filename != "" || s.IsProgram {
		return nil, pgerr.Unsupported("COPY with a file or a program on the server").WithHint(`Use STDIN, STDOUT or psql's \copy.`)
	}
	c := &Copy{In: s.IsFrom, Table: s.Relation.GetRelname(), Encoding: p.Encoding}
	if c.In {
		node, err = p.copyIn(s, c)
	} else {
		node, err = p.copyOut(s, c)
	}
	if err != nil {
		return nil, err
	}
	p.plan.Command, p.plan.Copy, p.plan.Columns = "COPY", c, nil
	return node, c.setOptions(s.Options)
}

func (p *planner) copyIn(s *pg.CopyStmt, c *Copy) (Node, error) {
	if s.WhereClause != nil {
		return nil, pgerr.Unsupported("COPY FROM with WHERE")
	}
	builder := logical.NewBuilder(&p.binder, &p.Input)
	insert, err := builder.CopyIn(s.Relation, syntax.Names(s.Attlist))
	if err != nil {
		return nil, err
	}
	c.Columns = insert.Columns
	return p.optimize(builder, logical.Result{Node: insert.Node})
}

func (p *planner) copyOut(s *pg.CopyStmt, c *Copy) (Node, error) {
	statement := s.Query
	if statement == nil {
		query := &pg.SelectStmt{
			Op:         pg.SetOperation_SETOP_NONE,
			FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: s.Relation}}},
		}
		var err error
		if query.TargetList, err = p.copiedTargets(s); err != nil {
			return nil, err
		}
		statement = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
	}
	node, err := p.statement(statement)
	c.Columns, c.Styles = p.plan.Columns, p.Styles
	if err == nil && c.Columns == nil && s.Query != nil {
		return nil, pgerr.New(pgerr.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	return node, err
}

// copiedTargets returns the select list of a COPY of a relation.
func (p *planner) copiedTargets(s *pg.CopyStmt) (targets []*pg.Node, _ error) {
	names := syntax.Names(s.Attlist)
	if relation, err := p.Input.Relation(s.Relation); err == nil && relation.Table != nil {
		columns, err := logical.CopiedColumns(relation.Table, names)
		if err != nil {
			return nil, err
		}
		names = nil
		for _, column := range columns {
			names = append(names, column.Name)
		}
	} else if len(names) == 0 {
		return []*pg.Node{logical.StarTarget}, nil
	}
	for _, name := range names {
		targets = append(targets, pg.MakeResTargetNodeWithVal(logical.ColumnRef(name), -1))
	}
	return targets, nil
}

// copyOptions lists the options, and the formats that have each.
var copyOptions = map[string][]CopyFormat{
	"format": {CopyText, CopyCSV, CopyBinary}, "freeze": {CopyText, CopyCSV, CopyBinary}, "encoding": {CopyText, CopyCSV, CopyBinary},
	"delimiter": {CopyText, CopyCSV}, "null": {CopyText, CopyCSV}, "header": {CopyText, CopyCSV},
	"quote": {CopyCSV}, "escape": {CopyCSV}, "force_quote": {CopyCSV}, "force_not_null": {CopyCSV}, "force_null": {CopyCSV},
}

var copyFormats = []string{CopyText: "text", CopyCSV: "csv", CopyBinary: "binary"}

func (c *Copy) setOptions(list []*pg.Node) error {
	seen := map[string]bool{}
	for _, item := range list {
		option := item.GetDefElem()
		switch name := option.Defname; {
		case copyOptions[name] == nil:
			return bind.At(pgerr.New(pgerr.SyntaxError, "option %q not recognized", name), option.Location)
		case seen[name]:
			return bind.At(pgerr.New(pgerr.SyntaxError, "conflicting or redundant options"), option.Location)
		case name == "format":
			format := slices.Index(copyFormats, TextOption(option))
			if format < 0 {
				return pgerr.New(pgerr.InvalidParameterValue, "COPY format %q not recognized", TextOption(option))
			}
			c.Format = CopyFormat(format)
		}
		seen[option.Defname] = true
	}
	c.Delimiter, c.Null = '\t', `\N`
	if c.Format == CopyCSV {
		c.Delimiter, c.Null, c.Quote = ',', "", '"'
	}
	n := len(c.Columns)
	c.ForceQuote, c.ForceNotNull, c.ForceNull = make([]bool, n), make([]bool, n), make([]bool, n)
	for _, item := range list {
		if err := c.setOption(item.GetDefElem()); err != nil {
			return err
		}
	}
	if c.Encoding != nil && c.Format == CopyBinary {
		return errCopyEncoding(c.Encoding.Name)
	}
	c.Escape = cmp.Or(c.Escape, c.Quote)
	return c.check()
}

func (c *Copy) setOption(option *pg.DefElem) (err error) {
	name, value := option.Defname, TextOption(option)
	if !slices.Contains(copyOptions[name], c.Format) {
		return pgerr.New(pgerr.FeatureNotSupported, "COPY %s is not available in %s mode", name, copyFormats[c.Format])
	}
	switch name {
	case "delimiter", "quote", "escape":
		if len(value) != 1 {
			return pgerr.New(pgerr.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
		}
		*map[string]*byte{"delimiter": &c.Delimiter, "quote": &c.Quote, "escape": &c.Escape}[name] = value[0]
	case "null":
		c.Null = value
	case "header":
		c.MatchHeader = strings.EqualFold(value, "match") && c.In
		if c.MatchHeader {
			c.Header = true
			return nil
		}
		c.Header, err = BoolOption(option)
	case "freeze": // it only concerns VACUUM, so it has no effect
		_, err = BoolOption(option)
	case "encoding":
		return c.setEncoding(value)
	case "force_quote":
		return c.mark(c.ForceQuote, option, !c.In)
	case "force_not_null":
		return c.mark(c.ForceNotNull, option, c.In)
	case "force_null":
		return c.mark(c.ForceNull, option, c.In)
	}
	return err
}

// mark sets the flags of the columns that an option names.
func (c *Copy) mark(flags []bool, option *pg.DefElem, allowed bool) error {
	if !allowed {
		return pgerr.New(pgerr.FeatureNotSupported, "COPY %s is not available in this direction", option.Defname)
	}
	for i := range flags {
		flags[i] = option.Arg.GetAStar() != nil
	}
	for _, name := range syntax.Names(option.Arg.GetList().GetItems()) {
		i := slices.IndexFunc(c.Columns, func(column Column) bool { return column.Name == name })
		if i < 0 {
			return pgerr.New(pgerr.InvalidColumnReference, "%s column %q not referenced by COPY", strings.ToUpper(option.Defname), name)
		}
		flags[i] = true
	}
	return nil
}

// check refuses options under which a line could be read in two ways.
func (c *Copy) check() error {
	var problem string
	switch delimiter := string(c.Delimiter); {
	case strings.ContainsAny(delimiter+c.Null, "\r\n"):
		problem = "COPY delimiter and null representation cannot use newline or carriage return"
	case c.Format == CopyText && strings.ContainsAny(delimiter, `\.abcdefghijklmnopqrstuvwxyz0123456789`):
		problem = "COPY delimiter cannot be \"" + delimiter + "\""
	case c.Format == CopyCSV && c.Delimiter == c.Quote:
		problem = "COPY delimiter and quote must be different"
	case strings.Contains(c.Null, delimiter), c.Format == CopyCSV && strings.IndexByte(c.Null, c.Quote) >= 0:
		problem = "COPY delimiter and quote must not appear in the NULL specification"
	default:
		return nil
	}
	return pgerr.New(pgerr.InvalidParameterValue, "%s", problem)
}
