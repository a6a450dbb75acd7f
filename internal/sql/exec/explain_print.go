package exec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base/stage"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// A report is all that EXPLAIN has found. It can be printed after its transaction has ended.
type report struct {
	options *plan.Explain
	top     *step
	work    table.Work
	began   time.Time      // the execution
	waits   *stage.Account // of the client's statement, which for an EXPLAIN in a routine is the call
}

// printingBytes returns at least the bytes that printing adds to the text of s and its inputs. Their
// indentation grows with the square of the plan's height.
func (r *report) printingBytes(s *step, indent int) (bytes int) {
	if s.title != "" {
		indent += len("->  ") + 2
		bytes = indent * (2 + len(s.details))
	}
	if r.options.JSON {
		const otherLines, longestEscape = 16, len(`\u0000`)
		bytes += indent * otherLines
		for _, detail := range s.details {
			for _, item := range detail.items {
				bytes += longestEscape * len(item)
			}
		}
	}
	for _, input := range s.inputs {
		bytes += r.printingBytes(input, indent)
	}
	return bytes
}

// print gives the times as they are now.
func (r *report) print() (operator, error) {
	if r.options.JSON {
		return fromRows([][]datum.Datum{{datum.NewText(r.json())}}), nil
	}
	var rows [][]datum.Datum
	for _, line := range r.lines() {
		rows = append(rows, []datum.Datum{datum.NewText(line)})
	}
	return fromRows(rows), nil
}

// times returns the milliseconds before the execution, and those since. The waits are of both.
func (r *report) times() (planning, execution float64, waits stage.Totals) {
	now := time.Now()
	took, waits := r.waits.Read(now)
	return milliseconds(max(took-now.Sub(r.began), 0)), milliseconds(now.Sub(r.began)), waits
}

func (r *report) lines() []string {
	lines := r.appendLines(nil, r.top, "", "")
	if w := r.work; r.options.Analyze && r.options.Costs {
		lines = append(lines, fmt.Sprintf("Work: cost=%.0f calls=%d requests=%d entries=%d fetches=%d shards=%d",
			w.Cost(), w.Calls, w.Requests, w.Entries, w.Fetches, w.Shards))
	}
	if !r.options.Analyze || !r.options.Summary {
		return lines
	}
	planning, execution, waits := r.times()
	line := "Waits:"
	for cause, d := range waits {
		line += fmt.Sprintf(" %v=%.3f", stage.Cause(cause), milliseconds(d))
	}
	return append(lines, line+" ms", fmt.Sprintf("Planning Time: %.3f ms", planning), fmt.Sprintf("Execution Time: %.3f ms", execution))
}

// appendLines prints s and its inputs. arrow is empty for the topmost step that is shown.
func (r *report) appendLines(lines []string, s *step, indent, arrow string) []string {
	if s.label {
		arrow = ""
	}
	if s.title != "" {
		lines = append(lines, indent+arrow+s.title+r.figures(s))
		indent, arrow = indent+strings.Repeat(" ", len(arrow)+2), "->  "
		for _, detail := range s.details {
			lines = append(lines, indent+detail.name+": "+strings.Join(detail.items, ", "))
		}
	}
	for _, input := range s.inputs {
		lines = r.appendLines(lines, input, indent, arrow)
	}
	return lines
}

// figures returns what was expected of a step, and what it did.
func (r *report) figures(s *step) (text string) {
	if e := s.estimate; e != nil && r.options.Costs {
		text = fmt.Sprintf("  (cost=%.2f..%.2f rows=%.0f)", e.Startup, e.Cost, e.Rows)
	}
	if a := s.actual; a != nil {
		text += " (actual"
		if r.options.Timing {
			text += fmt.Sprintf(" time=%.3f..%.3f", a.msEach(a.startup), a.msEach(a.total))
		}
		text += fmt.Sprintf(" rows=%d loops=%d)", a.rowsEach(), a.runs)
	}
	return text
}

// json has PostgreSQL's shape and names, which tools rely on.
func (r *report) json() string {
	w := newJSONWriter()
	w.nest("", "[]", func() {
		w.nest("", "{}", func() {
			r.writeStep(w, "Plan", r.top.root(), "")
			if r.options.Analyze && r.options.Costs {
				w.value("Work", r.work)
			}
			if r.options.Analyze && r.options.Summary {
				planning, execution, waits := r.times()
				w.nest("Waits", "{}", func() {
					for cause, d := range waits {
						w.number(stage.Cause(cause).String(), milliseconds(d), 3)
					}
				})
				w.number("Planning Time", planning, 3)
				w.number("Execution Time", execution, 3)
			}
		})
	})
	return w.text.String()
}

// root returns the first step that is shown, with the subplans of the projections above it among its inputs.
func (s *step) root() *step {
	if s.title != "" || len(s.inputs) == 0 {
		return s
	}
	root := *s.inputs[0].root()
	root.inputs = slices.Concat(root.inputs, s.inputs[1:])
	return &root
}

func (r *report) writeStep(w *jsonWriter, name string, s *step, label string) {
	w.nest(name, "{}", func() {
		if s.identity == nil {
			w.value("Node Type", s.title)
		}
		for _, p := range s.identity {
			w.value(p.name, p.items[0])
		}
		if label != "" {
			w.value("Subplan Name", label)
		}
		r.writeFigures(w, s)
		var alternatives []string
		for _, detail := range s.details {
			switch text := strings.Join(detail.items, ", "); {
			case detail.name == "Or": // which may repeat
				alternatives = append(alternatives, text)
			case strings.HasSuffix(detail.name, " Key"), strings.HasSuffix(detail.name, " Indexes"):
				w.value(detail.name, detail.items)
			default:
				w.value(detail.name, text)
			}
		}
		if alternatives != nil {
			w.value("Or", alternatives)
		}
		if slices.ContainsFunc(s.inputs, func(input *step) bool { return input.shown().title != "" }) {
			w.nest("Plans", "[]", func() { r.writeInputs(w, s, "") })
		}
	})
}

// writeInputs looks through the steps that are not shown, and gives a label to the step beneath it.
func (r *report) writeInputs(w *jsonWriter, s *step, label string) {
	for _, input := range s.inputs {
		switch {
		case input.label:
			r.writeInputs(w, input, input.title)
		case input.title == "":
			r.writeInputs(w, input, label)
		default:
			r.writeStep(w, "", input, label)
		}
	}
}

func (r *report) writeFigures(w *jsonWriter, s *step) {
	if e := s.estimate; r.options.Costs {
		w.number("Startup Cost", e.Startup, 2)
		w.number("Total Cost", e.Cost, 2)
		w.number("Plan Rows", e.Rows, 0)
	}
	if a := s.actual; a != nil {
		if r.options.Timing {
			w.number("Actual Startup Time", a.msEach(a.startup), 3)
			w.number("Actual Total Time", a.msEach(a.total), 3)
		}
		w.value("Actual Rows", a.rowsEach())
		w.value("Actual Loops", a.runs)
	}
}

// A jsonWriter keeps the order of an object's members, which encoding/json does not for a map.
type jsonWriter struct {
	text    bytes.Buffer
	encoder *json.Encoder
	depth   int
	follows bool // the next member is not the first
}

func newJSONWriter() *jsonWriter {
	w := new(jsonWriter)
	w.encoder = json.NewEncoder(&w.text)
	w.encoder.SetEscapeHTML(false)
	return w
}

// member begins a member. An array's has no name.
func (w *jsonWriter) member(name string) {
	if w.follows {
		w.text.WriteByte(',')
	}
	if w.depth > 0 {
		w.newLine()
	}
	if name != "" {
		w.text.WriteString(`"` + name + `": `)
	}
	w.follows = true
}

func (w *jsonWriter) newLine() { w.text.WriteString("\n" + strings.Repeat("  ", w.depth)) }

func (w *jsonWriter) nest(name, brackets string, members func()) {
	w.member(name)
	w.text.WriteByte(brackets[0])
	w.depth, w.follows = w.depth+1, false
	members()
	w.depth, w.follows = w.depth-1, true
	w.newLine()
	w.text.WriteByte(brackets[1])
}

func (w *jsonWriter) value(name string, value any) {
	w.member(name)
	_ = w.encoder.Encode(value) // strings and integers cannot fail
	w.text.Truncate(w.text.Len() - len("\n"))
}

func (w *jsonWriter) number(name string, n float64, decimals int) {
	w.member(name)
	fmt.Fprintf(&w.text, "%.*f", decimals, min(n, math.MaxFloat64))
}
