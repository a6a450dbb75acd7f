package plpgsql

// The parser drops the label from a target such as outer.x, and gives the number of the variable. It numbers
// them in the order of the text. So Program.finish follows the declarations, and gives a hidden variable its label back.

// shadows has the parser's variables by name.
type shadows struct {
	ahead   map[string][]*target // whose declarations are yet to come
	visible map[string][]*target // the innermost last
}

func newShadows(routine string, datums []wrapped[target]) shadows {
	s := shadows{map[string][]*target{}, map[string][]*target{}}
	for _, node := range datums {
		switch kind, t := node.open(); {
		case kind != "var" && kind != "rec":
		case t.Lineno == 0: // a parameter
			t.label = routine
		default:
			s.ahead[t.Refname] = append(s.ahead[t.Refname], t)
		}
	}
	return s
}

// declare makes the next variable of a name visible, until leave.
func (s shadows) declare(label, name string) (leave func()) {
	outer := s.visible[name]
	if ahead := s.ahead[name]; len(ahead) > 0 {
		ahead[0].label = label
		s.ahead[name], s.visible[name] = ahead[1:], append(outer, ahead[0])
	}
	return func() { s.visible[name] = outer }
}

// nameOf returns the dotted name that finds a variable from here.
func (s shadows) nameOf(t *target) []string {
	if visible := s.visible[t.Refname]; t.label != "" && len(visible) > 0 && visible[len(visible)-1] != t {
		return []string{t.label, t.Refname}
	}
	return []string{t.Refname}
}
