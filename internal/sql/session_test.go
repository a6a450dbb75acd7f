package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/tablelock"
)

// statusClient remembers parameters. Any other call panics.
type statusClient struct {
	Client
	parameters map[string]string
}

func (c statusClient) ParameterStatus(name, value string) { c.parameters[name] = value }
func (statusClient) Complete(Tag) error                   { return nil }

func connect(t *testing.T, params map[string]string) (*Session, map[string]string) {
	t.Helper()
	client := statusClient{parameters: map[string]string{}}
	var config Config
	config.TableLocks = new(tablelock.Service)
	config.Queries = &querystats.Service{Store: querystats.NewStore(1 << 20)}
	s, err := New(config).Connect(Login{Internal: true}, params, client)
	if err != nil {
		t.Fatal(err)
	}
	return s, client.parameters
}

func TestAPanicFailsOnlyItsTransaction(t *testing.T) {
	s, _ := connect(t, nil)
	if err := s.Query(t.Context(), "BEGIN; SHOW TimeZone"); !pgerr.Is(err, pgerr.InternalError) || s.Status() != 'E' {
		t.Fatalf("got %v in state %c", err, s.Status())
	}
	if err := s.Query(t.Context(), "ROLLBACK"); err != nil || s.Status() != 'I' {
		t.Fatalf("got %v in state %c", err, s.Status())
	}
}

func TestTheClientIsToldOfSettings(t *testing.T) {
	s, told := connect(t, map[string]string{"user": "ann", "options": `-c application_name=a\ b --statement-timeout=5s`})
	if told["session_authorization"] != "ann" || s.settings.StatementTimeout.Seconds() != 5 {
		t.Errorf("at the start: %v, with a timeout of %v", told, s.settings.StatementTimeout)
	}
	for _, step := range [][2]string{
		{"SET application_name = c", "c"},
		{"BEGIN; SET application_name = d", "d"},
		{"ROLLBACK", "c"},
		{"RESET application_name", "a b"},
	} {
		if err := s.Query(t.Context(), step[0]); err != nil || told["application_name"] != step[1] {
			t.Errorf("after %s: %q, %v", step[0], told["application_name"], err)
		}
	}
}

func TestTheCacheIsBounded(t *testing.T) {
	e := New(Config{})
	for i := range 600 {
		if _, err := e.plans.parse(fmt.Sprintf("SELECT '%01000d'", i), nil); err != nil {
			t.Fatal(err)
		}
	}
	held := 0
	for key := range e.plans.ordinary.queries {
		held += len(key.text) + entryOverhead
	}
	if held > maxCachedText || held < maxCachedText/2 {
		t.Errorf("it holds %d bytes of text, and may hold %d", held, maxCachedText)
	}
}
