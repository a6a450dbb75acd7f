// Journalindex writes journal/INDEX.md from the entries themselves, so that nobody has to edit it.
// Run it in the project's root. With -check it changes nothing, and fails if the index is out of date.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	indexPath = "journal/INDEX.md"
	tableHead = "| Entry | Title | Status |\n|--:|---|---|\n"
)

var (
	titleLine   = regexp.MustCompile(`^# (.+)`)
	statusLine  = regexp.MustCompile(`(?m)^Status: (.+?)\.?$`)
	subjectLine = regexp.MustCompile(`(?m)^Subject: (.+?)\.?$`)
)

type entry struct {
	number                       int
	file, title, status, subject string
	key, bug                     bool
}

func main() {
	check := flag.Bool("check", false, "only check that the index is up to date")
	flag.Parse()
	if err := run(*check); err != nil {
		fmt.Fprintln(os.Stderr, "journalindex:", err)
		os.Exit(1)
	}
}

func run(check bool) error {
	text, err := index(os.DirFS("journal"))
	if err != nil {
		return err
	}
	if !check {
		return os.WriteFile(indexPath, []byte(text), 0o644)
	}
	stored, err := os.ReadFile(indexPath)
	if err == nil && string(stored) != text {
		return errors.New(indexPath + " is out of date: run go run ./internal/tools/journalindex")
	}
	return err
}

// index returns the text of the index: the key decisions, and then each subject's entries by number, with its bugs apart.
func index(journal fs.FS) (string, error) {
	subjects, listed, err := readSubjects(journal)
	if err != nil {
		return "", err
	}
	files, err := fs.Glob(journal, "[0-9]*.md")
	if err != nil {
		return "", err
	}
	bySubject := map[string][]entry{}
	for _, file := range files {
		e, err := readEntry(journal, file)
		if err != nil {
			return "", fmt.Errorf("%s: %w", file, err)
		}
		if filed, ok := listed[e.number]; ok {
			e.subject, e.key, e.bug = filed.subject, filed.key, filed.bug
		}
		if !slices.Contains(subjects, e.subject) {
			return "", fmt.Errorf("%s: it needs a line \"Subject: ...\" with a subject from subjects.txt", file)
		}
		bySubject[e.subject] = append(bySubject[e.subject], e)
	}

	var key, all strings.Builder
	for _, subject := range subjects {
		var decisions, bugs strings.Builder
		slices.SortStableFunc(bySubject[subject], func(a, b entry) int { return a.number - b.number })
		for _, e := range bySubject[subject] {
			row := fmt.Sprintf("| [%d](%s) | %s |", e.number, e.file, cell(e.title))
			table := &decisions
			if e.bug {
				table = &bugs
			}
			fmt.Fprintf(table, "%s %s |\n", row, cell(e.status))
			if e.key {
				fmt.Fprintf(&key, "%s %s |\n", row, subject)
			}
		}
		fmt.Fprintf(&all, "\n## %s\n\n%s%s", subject, tableHead, decisions.String())
		if bugs.Len() > 0 {
			fmt.Fprintf(&all, "\n### Bugs that independent checks found\n\n%s%s", tableHead, bugs.String())
		}
	}
	return "# The journal by subject\n\nThis page is generated. [README.md](README.md) says how.\n" +
		"\n## Key decisions\n\n| Entry | Title | Subject |\n|--:|---|---|\n" + key.String() + all.String(), nil
}

func cell(text string) string { return strings.ReplaceAll(text, "|", `\|`) }

// readSubjects returns the subjects in order, and what that file says of each entry that it lists.
func readSubjects(journal fs.FS) (subjects []string, listed map[int]entry, err error) {
	text, err := fs.ReadFile(journal, "subjects.txt")
	if err != nil {
		return nil, nil, err
	}
	listed = map[int]entry{}
	subject := ""
	for line := range strings.SplitSeq(string(text), "\n") {
		switch {
		case line == "" || line[0] == '#':
		case line[0] != '\t':
			subject = line
			subjects = append(subjects, subject)
		default:
			numbers, bug := strings.CutPrefix(line[1:], "bugs:")
			for word := range strings.FieldsSeq(numbers) {
				digits, key := strings.CutSuffix(word, "*")
				number, err := strconv.Atoi(digits)
				if err != nil {
					return nil, nil, fmt.Errorf("subjects.txt: %w", err)
				}
				listed[number] = entry{subject: subject, key: key, bug: bug}
			}
		}
	}
	return subjects, listed, nil
}

func readEntry(journal fs.FS, file string) (entry, error) {
	text, err := fs.ReadFile(journal, file)
	if err != nil {
		return entry{}, err
	}
	find := func(line *regexp.Regexp) string {
		if match := line.FindSubmatch(text); match != nil {
			return string(match[1])
		}
		return ""
	}
	e := entry{file: file, title: find(titleLine), status: find(statusLine), subject: find(subjectLine)}
	if e.title == "" || e.status == "" {
		return e, errors.New("it needs a title, and a line \"Status: ...\"")
	}
	e.subject, e.bug = strings.CutSuffix(e.subject, " (bug)")
	digits, _, _ := strings.Cut(file, "-")
	e.number, err = strconv.Atoi(digits)
	return e, err
}
