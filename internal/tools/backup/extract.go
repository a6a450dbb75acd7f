package backup

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file takes one table's definitions out of a backup's, and points them at another schema.

const (
	namePart      = `(?:[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*|(?:"[^"]*")+)`
	callsSequence = `(?:pg_catalog\.)?(?:next|set)val\('`
)

var (
	namePartPattern = regexp.MustCompile(namePart)
	dottedName      = regexp.MustCompile(`^` + namePart + `(?:\.` + namePart + `){0,2}$`)
	sequenceCall    = regexp.MustCompile(`^` + callsSequence)
	// mention matches a name with its schema, the argument of nextval or setval, which lacks that in public, and other text.
	mention = regexp.MustCompile(callsSequence + `(?:[^']|'')*'|'[^']*'|` + namePart + `(?:\.` + namePart + `\(?)?`)

	// These match the statements that belong to a table alone. The group is the object that each makes or changes.
	makesIndex   = subject(`CREATE (?:UNIQUE )?INDEX `+namePart+` ON `, ` `)
	changesTable = subject(`ALTER TABLE `, ` (?:ADD CONSTRAINT `+namePart+` CHECK|ALTER `+namePart+` SET DEFAULT) `)
	changesPiece = subject(`(?:ALTER INDEX|ALTER SEQUENCE|CREATE (?:UNLOGGED )?SEQUENCE) `, ` (?:SET \(|OWNED BY|AS) ?`)
	ownsSequence = subject(`ALTER SEQUENCE `+namePart+`\.`+namePart+` OWNED BY `, `\.`)
	// The name of a foreign key's parent is followed by its columns, and so is no mention, as a function's is none.
	refersTo = subject(`(?s:ALTER TABLE .* REFERENCES )`, `\(`)
)

func subject(before, after string) *regexp.Regexp {
	return regexp.MustCompile(`^` + before + `(` + namePart + `\.` + namePart + `)` + after)
}

// A tableName says where a table is, or an index or a sequence.
type tableName struct{ database, schema, name string }

// splitName reads a name as SQL writes it.
func splitName(text string) (parts []string) {
	for _, part := range namePartPattern.FindAllString(text, -1) {
		if part[0] == '"' {
			part = strings.ReplaceAll(part[1:len(part)-1], `""`, `"`)
		} else {
			part = strings.Map(lowerASCII, part)
		}
		parts = append(parts, part)
	}
	return parts
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

// beside reads a name, whose missing parts are those of n.
func (n tableName) beside(text string) tableName {
	parts := append([]string{n.database, n.schema, n.name}, splitName(text)...)
	all := [3]string(parts[:3])
	copy(all[3-len(parts[3:]):], parts[3:])
	return tableName{all[0], all[1], all[2]}
}

// typed is beside for a name that the user has given.
func (n tableName) typed(text string) (tableName, error) {
	if !dottedName.MatchString(text) {
		return n, fmt.Errorf(`%q is no name of a table; write it as in SQL, such as orders, shop.orders or '"Order lines"'`, text)
	}
	return n.beside(text), nil
}

var inMainPublic = tableName{database: mainDatabase, schema: "public"}

// listedName reads the Name of a definition or the Table of a part.
func listedName(listed string) tableName { return inMainPublic.beside(quoted(listed)) }

func quote(part string) string { return `"` + strings.ReplaceAll(part, `"`, `""`) + `"` }

func (n tableName) String() string { return quote(n.database) + "." + n.local() }

// local is for a statement that follows enter.
func (n tableName) local() string { return quote(n.schema) + "." + quote(n.name) }

func (n tableName) enter() string {
	return "SET LOCAL ledgerline.database = " + quote(n.database) + "; "
}

var entersDatabase = regexp.MustCompile(`SET LOCAL ledgerline\.database = (` + namePart + `); `)

// split returns the database in which a definition runs, the settings that come before its command, and the command.
func (d definition) split() (in tableName, settings, command string) {
	in, settings = inMainPublic, entering.FindString(d.Statement)
	if database := entersDatabase.FindStringSubmatch(settings); database != nil {
		in.database = splitName(database[1])[0]
	}
	return in, settings, d.Statement[len(settings):]
}

// isAbout reports whether a definition is of some form, and about one of some objects.
func (d definition) isAbout(form *regexp.Regexp, objects ...tableName) bool {
	in, _, command := d.split()
	found := form.FindStringSubmatch(command)
	return found != nil && slices.Contains(objects, in.beside(found[1]))
}

// moved returns a definition whose names of some objects are in another schema, and whether it has any such name.
func (d definition) moved(objects []tableName, schema string) (_ definition, mentions bool) {
	in, settings, command := d.split()
	d.Statement = settings + mention.ReplaceAllStringFunc(command, func(found string) string {
		text, call := found, sequenceCall.FindString(found)
		if call != "" {
			text = strings.ReplaceAll(found[len(call):len(found)-1], "''", "'")
		}
		if !dottedName.MatchString(text) || call == "" && len(splitName(text)) != 2 || !slices.Contains(objects, in.beside(text)) {
			return found
		}
		object := in.beside(text)
		object.schema, mentions = schema, true
		if call != "" {
			return call + strings.ReplaceAll(object.local(), "'", "''") + "'"
		}
		return object.local()
	})
	return d, mentions
}

// ownedSequences returns those that are made by statements of their own, and then given to a table.
func ownedSequences(definitions []definition, table tableName) (sequences []tableName) {
	for _, d := range definitions {
		if d.Kind == "sequence" && d.isAbout(ownsSequence, table) {
			sequences = append(sequences, listedName(d.Name))
		}
	}
	return sequences
}

// extract returns the definitions that make and change nothing but a table, its indexes and its sequences, all moved to a schema.
// related has the statements that tie the table to other objects, or give it an owner, privileges or options.
func extract(definitions []definition, table tableName, pieces []tableName, schema string) (own []definition, related []string) {
	objects := append(slices.Clone(pieces), table)
	for _, d := range definitions {
		moved, mentions := d.moved(objects, schema)
		_, _, command := d.split()
		switch isIndex := d.Kind == "index" && d.isAbout(makesIndex, table); {
		case !mentions && !d.isAbout(refersTo, table):
		case d.Kind == "table" && listedName(d.Name) == table, isIndex:
			name := listedName(d.Name)
			objects = append(objects, name)
			name.schema = schema
			moved.Name = name.String()
			own = append(own, moved)
		case d.isAbout(changesTable, table), d.isAbout(changesPiece, objects...), setvalCall.MatchString(command):
			own = append(own, moved)
		case d.Kind == "grant":
			related = append(related, slices.DeleteFunc(d.parts(), func(grant string) bool {
				_, mentions := definition{Statement: grant}.moved(objects, schema)
				return !mentions
			})...)
		case d.Kind != "table":
			related = append(related, d.Statement)
		}
	}
	return own, related
}
