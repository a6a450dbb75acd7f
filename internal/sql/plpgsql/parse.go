package plpgsql

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"unsafe"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxNesting bounds that of blocks, loops and conditions. The C parser has a bound of its own, which its stack can take.
const maxNesting = 100

var errTooDeep = pgerr.New(pgerr.StatementTooComplex, "a function's statements are nested too deeply").WithDetail("The limit is %d levels.", maxNesting)

// A Program is a parsed body.
type Program struct {
	// Footprint estimates its memory, and Height is how deeply its statements are nested.
	Footprint, Height int

	name     string
	isSQL    bool
	conflict bind.Conflict
	pins     bind.Pins
	body     []*statement
	// These serve only the parsing.
	datums   []wrapped[target]
	sections [][]declaration
	shadows  shadows
}

// A Query is an SQL statement of a program. An expression is one that selects it.
type Query struct {
	Text      string
	Footprint int
	Role      Role
	names     []string // its identifiers and parameters, in order: only these can be variables
	lone      string   // set if it selects just a name
	isRow     bool     // it selects the fields of a row constructor
}

// UnmarshalJSON reads the parser's form.
func (q *Query) UnmarshalJSON(data []byte) error {
	var node wrapped[struct{ Query string }]
	err := json.Unmarshal(data, &node)
	if _, inner := node.open(); inner != nil {
		q.Text = inner.Query
	}
	return err
}

// newQuery takes a statement that syntax.Split has accepted.
func newQuery(text string) *Query {
	q, tokens := &Query{Text: text}, syntax.Tokens(text)
	for _, t := range tokens {
		if t.Name != "" {
			q.names = append(q.names, t.Name)
		}
	}
	slices.Sort(q.names)
	q.names, q.Footprint = slices.Compact(q.names), int(syntax.Footprint(text, len(tokens)))
	if len(tokens) == 2 {
		q.lone = tokens[1].Name
	}
	return q
}

func newExpression(text string) *Query {
	tokens := syntax.Tokens(text)
	isRow := len(tokens) > 0 && tokens[0].Is("row")
	if isRow {
		tokens = tokens[1:]
	}
	if len(tokens) > 2 && tokens[0].Is("(") && find(tokens[1:], ")") == len(tokens)-2 && (isRow || isList(tokens[1:len(tokens)-1])) {
		q := newQuery("SELECT " + text[tokens[0].End():tokens[len(tokens)-1].Start])
		q.isRow, q.lone = true, ""
		return q
	}
	return newQuery("SELECT " + text)
}

// isList reports whether the inside of some brackets is several expressions. A subquery has one of its keywords before any comma.
func isList(tokens []syntax.Token) bool {
	comma := find(tokens, ",")
	return comma < len(tokens) && find(tokens, "select", "order", "union", "intersect", "except") > comma &&
		!tokens[0].Is("with") && !(tokens[0].Is("values") && tokens[1].Is("("))
}

// find returns the position of the first of some words outside any brackets, or the number of tokens.
func find(tokens []syntax.Token, words ...string) int {
	depth := 0
	for i, t := range tokens {
		switch {
		case depth == 0 && t.Is(words...):
			return i
		case t.Is("(", "["):
			depth++
		case t.Is(")", "]"):
			depth--
		}
	}
	return len(tokens)
}

// wrapped is how the parser writes a node: as an object whose one key is its kind.
type wrapped[T any] map[string]*T

func (w wrapped[T]) open() (kind string, node *T) {
	for kind, node = range w {
	}
	return strings.TrimPrefix(strings.TrimPrefix(kind, "PLpgSQL_"), "stmt_"), node
}

// A statement has the fields of every kind of statement, of their branches and of their options, under the parser's names.
type statement struct {
	Lineno int
	Label  string

	Body, Stmts, Action []wrapped[statement]
	Then                []wrapped[statement] `json:"then_body"`
	Else                []wrapped[statement] `json:"else_body"`
	CaseElse            []wrapped[statement] `json:"else_stmts"`
	Elsifs              []wrapped[statement] `json:"elsif_list"`
	Whens               []wrapped[statement] `json:"case_when_list"`
	Handlers            []wrapped[statement] `json:"exc_list"`
	Exceptions          wrapped[statement]
	Conditions          []wrapped[statement]

	Expr, Cond, Lower, Upper, Step, Query, Sqlstmt, Dynquery *Query
	Tested                                                   *Query `json:"t_expr"`
	Params                                                   []*Query

	Var, Target   wrapped[target]
	Varno, Curvar int
	TestedVarno   int `json:"t_varno"`

	Strict, Reverse bool
	IsExit          bool `json:"is_exit"`
	HaveElse        bool `json:"have_else"`
	IsMove          bool `json:"is_move"`
	IsStacked       bool `json:"is_stacked"`

	Slice, Direction int
	HowMany          int64 `json:"how_many"`
	CursorOptions    int   `json:"cursor_options"`

	Level    int `json:"elog_level"`
	Condname string
	Message  json.RawMessage // a string in RAISE, and an expression in ASSERT
	Options  []wrapped[struct {
		Kind int `json:"opt_type"`
		Expr *Query
	}]
	Items []wrapped[struct {
		Kind   string
		Target int
		names  []string
	}] `json:"diag_items"`

	// Program.finish sets these.
	kind                      string
	body, branches, otherwise []*statement
	declarations              []declaration
	targets                   [][]string // dotted names
	subscript                 *Query     // of the target of an assignment
	cursor                    string
	format                    *string
}

// A target is a variable, a field of one, or a list of those.
type target struct {
	Refname, Fieldname string
	Recparentno        int
	Dno, Lineno        int
	label              string // of the block that declares it
	Fields             []struct {
		Name  string
		Varno int
	}
}

// Parse parses the body of a routine. It charges a meter meanwhile.
func Parse(r *catalog.Routine, meter *expr.Meter) (*Program, error) {
	parts, err := syntax.Split(nil, r.Body) // which bounds the depth of its SQL
	if err != nil {
		return nil, err
	}
	p := &Program{name: r.Name, isSQL: r.Language == catalog.SQL, pins: bind.BodyPins(r)}
	for _, part := range parts {
		p.Footprint += int(part.Footprint()) + int(unsafe.Sizeof(statement{}))
	}
	defer meter.ReleaseTo(meter.Held())
	if err := meter.Reserve(2 * p.Footprint); err != nil {
		return nil, err
	}
	if p.isSQL {
		return p, p.parseSQL(r, parts)
	}
	body, err := p.prepare(r.Body)
	if err != nil {
		return nil, err
	}
	tree, err := pg.ParsePlPgSqlToJSON(header(r) + expr.QuoteLiteral(body))
	if failure, ok := errors.AsType[*parser.Error](err); ok {
		return nil, parseError(failure.Message)
	}
	var functions []wrapped[struct {
		Datums []wrapped[target]
		Action wrapped[statement]
	}]
	if err == nil {
		err = json.Unmarshal([]byte(tree), &functions)
	}
	if err != nil {
		return nil, parseError(err.Error())
	}
	_, function := functions[0].open()
	p.datums, p.shadows = function.Datums, newShadows(r.Name, function.Datums)
	p.body, err = p.finishAll(0, []wrapped[statement]{function.Action})
	p.datums, p.sections, p.shadows = nil, nil, shadows{}
	return p, err
}

// parseError goes by the message, since the parser does not pass its codes on.
func parseError(message string) error {
	code := pgerr.SyntaxError
	switch {
	case strings.HasPrefix(message, "memory exhausted"), strings.HasSuffix(message, "max depth"):
		return errTooDeep
	case strings.HasPrefix(message, "unrecognized exception condition"):
		code = pgerr.UndefinedObject
	case strings.HasSuffix(message, "is declared CONSTANT"):
		code = pgerr.ErrorInAssignment
	}
	return pgerr.New(code, "%s", message)
}

// header returns the start of a CREATE FUNCTION that tells the parser the names of the parameters, and which are rows.
func header(r *catalog.Routine) string {
	var params []string
	for _, p := range r.Params {
		text := "int"
		if p.Type.Row != 0 || p.Type.Pseudo == catalog.RecordType {
			text = "a.row" // it takes any qualified type for a row's
		}
		if p.Name != "" {
			text = quote(p.Name) + " " + text
		}
		params = append(params, text)
	}
	result := "SETOF int"
	if r.Result.Pseudo == catalog.TriggerType {
		result = "trigger"
	}
	return "CREATE FUNCTION " + quote(r.Name) + "(" + strings.Join(params, ", ") + ") RETURNS " + result + " LANGUAGE plpgsql AS "
}

func quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// parseSQL makes a program that runs some statements, and returns what the last one does.
func (p *Program) parseSQL(r *catalog.Routine, parts []syntax.Statement) error {
	p.conflict = bind.UseColumn
	for _, part := range parts {
		q := newQuery(part.Text)
		if err := checkSyntax(q); err != nil {
			return err
		}
		p.body = append(p.body, &statement{kind: "perform", Expr: q})
	}
	switch {
	case r.Result.Scalar != nil && r.Result.Scalar.Is(datum.Void):
	case len(p.body) == 0:
		return errResultMismatch
	default:
		p.body[len(p.body)-1].kind = "result"
	}
	return nil
}

// Returned is the expression that the program returns, if it does nothing else. Otherwise it is "".
func (p *Program) Returned() string {
	body := p.body
	if len(body) == 1 && body[0].kind == "block" && len(body[0].declarations)+len(body[0].branches) == 0 {
		body = body[0].body
	}
	if len(body) == 0 || body[0].kind != "result" && body[0].kind != "return" || body[0].Expr == nil || body[0].Expr.isRow {
		return ""
	}
	tree, _ := syntax.Parse(body[0].Expr.Text)
	if syntax.Selected(tree) == nil {
		return ""
	}
	text, _ := syntax.DeparseExpr(syntax.Selected(tree))
	return text
}

func (p *Program) finishAll(depth int, lists ...[]wrapped[statement]) (all []*statement, _ error) {
	p.Height = max(p.Height, depth)
	if depth > maxNesting {
		return nil, errTooDeep
	}
	for _, node := range slices.Concat(lists...) {
		kind, s := node.open()
		s.kind, all = kind, append(all, s)
		if err := p.finish(s, depth+1); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// finish makes a statement ready to run.
func (p *Program) finish(s *statement, depth int) (err error) {
	if _, section := s.Exceptions.open(); section != nil {
		s.Handlers = section.Handlers
	}
	p.restoreDeclarations(s)
	for _, d := range s.declarations {
		defer p.shadows.declare(s.Label, d.name)()
	}
	if _, counter := s.Var.open(); s.kind == "fori" || s.kind == "forc" {
		defer p.shadows.declare(s.Label, counter.Refname)()
	}
	if s.body, err = p.finishAll(depth, s.Body, s.Stmts, s.Action, s.Then); err != nil {
		return err
	}
	if s.branches, err = p.finishAll(depth-1, s.Elsifs, s.Whens, s.Handlers); err != nil {
		return err
	}
	if s.otherwise, err = p.finishAll(depth, s.Else, s.CaseElse); err != nil {
		return err
	}
	s.targets = slices.Concat(p.namesOf(s.Var), p.namesOf(s.Target))
	if err := p.finishByKind(s); err != nil {
		return err
	}
	expressions := slices.Concat([]*Query{s.Expr, s.Cond, s.Lower, s.Upper, s.Step, s.Dynquery, s.Tested, s.subscript}, s.Params)
	for _, node := range s.Options {
		_, option := node.open()
		expressions = append(expressions, option.Expr)
	}
	for _, q := range expressions {
		if q != nil {
			*q = *newExpression(q.Text)
		}
	}
	if s.Query != nil {
		s.Query = newQuery(s.Query.Text)
	}
	if s.kind == "perform" {
		s.Expr = s.Query
	}
	return nil
}

// finishByKind leaves a statement's fixed SQL in Query, and the expression that gives its dynamic SQL in Dynquery.
func (p *Program) finishByKind(s *statement) error {
	switch s.kind {
	case "assign":
		return s.splitAssignment()
	case "execsql":
		s.Query = s.Sqlstmt
	case "perform", "call":
		s.Query, s.Expr = s.Expr, nil
	case "dynexecute", "dynfors":
		s.Dynquery, s.Query = s.Query, nil
	case "case":
		s.targets = p.namesOf(p.datums[s.TestedVarno])
	case "foreach_a":
		s.targets = p.namesOf(p.datums[s.Varno])
		if s.Slice != 0 {
			return pgerr.Unsupported("FOREACH ... SLICE")
		}
	case "open", "fetch", "close", "forc":
		_, cursor := p.datums[s.Curvar].open()
		s.cursor = cursor.Refname
	case "return_next":
		if s.Expr == nil || !strings.HasPrefix(s.Expr.Text, nextMark) {
			return pgerr.New(pgerr.SyntaxError, "syntax error in RETURN NEXT")
		}
		s.Expr.Text = s.Expr.Text[len(nextMark):]
		if len(syntax.Tokens(s.Expr.Text)) == 0 {
			s.Expr = nil
		}
	case "getdiag":
		for _, node := range s.Items {
			_, item := node.open()
			item.names = p.namesOf(p.datums[item.Target])[0]
		}
	case "raise":
		if s.Message != nil {
			return json.Unmarshal(s.Message, &s.format)
		}
	case "assert":
		if s.Message != nil {
			return json.Unmarshal(s.Message, &s.Expr)
		}
	}
	return nil
}

func (p *Program) namesOf(node wrapped[target]) (names [][]string) {
	switch kind, t := node.open(); kind {
	case "var":
		return [][]string{p.shadows.nameOf(t)}
	case "rec": // a statement has a copy
		_, t = p.datums[t.Dno].open()
		return [][]string{p.shadows.nameOf(t)}
	case "recfield":
		return [][]string{append(p.namesOf(p.datums[t.Recparentno])[0], t.Fieldname)}
	case "row":
		for _, field := range t.Fields {
			name := p.namesOf(p.datums[field.Varno])[0]
			if label, qualified := strings.CutSuffix(field.Name, "."+strings.Join(name, ".")); qualified {
				name = append([]string{label}, name...)
			}
			names = append(names, name)
		}
	}
	return names
}

// splitAssignment takes the target off the text, which the parser has checked.
func (s *statement) splitAssignment() error {
	text := s.Expr.Text
	tokens := syntax.Tokens(text)
	name := []string{tokens[0].Name}
	for tokens = tokens[1:]; tokens[0].Is("."); tokens = tokens[2:] {
		name = append(name, tokens[1].Name)
	}
	if tokens[0].Is("[") {
		end := 1 + find(tokens[1:], "]")
		s.subscript, tokens = &Query{Text: text[tokens[0].End():tokens[end].Start]}, tokens[end+1:]
	}
	if !tokens[0].Is(":", "=") {
		return pgerr.Unsupported("an assignment to a part of an element")
	}
	s.targets, s.Expr.Text = [][]string{name}, text[tokens[find(tokens, "=")].End():]
	return nil
}
