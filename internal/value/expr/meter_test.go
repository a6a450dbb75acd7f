package expr

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/value/datum"
)

// largeArguments returns values of a type that make functions allocate a lot.
func largeArguments(t datum.Type) []*Expr {
	const length = 64 << 10
	switch {
	case t == AnyArray || t == AnyType:
		nulls := datum.NewArray(make([]datum.Datum, length))
		tiny, _ := datum.ParseText(datum.Numeric.ArrayType(), "{"+strings.Repeat("1e-16000,", 100)+"0}", nil)
		return []*Expr{NewConst(nulls, datum.Text.ArrayType()), NewConst(tiny, datum.Numeric.ArrayType())}
	case t == AnyElement || t.IsString() || t.Is(datum.Bytea):
		var values []*Expr
		for _, s := range []string{"", "'", "g", "escape", "base64", "%L", strings.Repeat(`'"\`, length/3), strings.Repeat("é ", length/3), strings.Repeat("%", length)} {
			values = append(values, text(s))
		}
		return values
	case t.Is(datum.JSON) || t.Is(datum.JSONB):
		var values []*Expr
		for _, s := range []string{
			"[" + strings.Repeat("0,", length/2) + "0]", `"` + strings.Repeat(`\n`, length/2) + `"`, "{" + strings.Repeat(`"\n":{},`, length/8) + `"a":1}`,
			strings.Repeat("[", 200) + strings.Repeat("0,", length/8) + "0" + strings.Repeat("]", 200),
		} {
			d, _ := datum.ParseText(t, s, nil)
			values = append(values, NewConst(d, t))
		}
		return values
	case t == datum.Text.ArrayType():
		return []*Expr{NewConst(datum.NewArray(slices.Repeat([]datum.Datum{datum.NewText("0")}, length/4)), t)}
	case t == AnyEnum:
		enum := &datum.EnumType{Values: []datum.EnumValue{datum.NewEnumValue("a", nil, 0)}}
		return []*Expr{NewConst(datum.Null, enum.Type())}
	case t.IsInteger():
		return []*Expr{bigint(100)}
	}
	one, err := datum.ParseText(t, "2000-01-01", nil)
	if err != nil {
		one, _ = datum.ParseText(t, "1", nil)
	}
	return []*Expr{NewConst(one, t)}
}

func argumentLists(types []datum.Type) [][]*Expr {
	if len(types) == 0 {
		return [][]*Expr{nil}
	}
	var lists [][]*Expr
	for _, rest := range argumentLists(types[1:]) {
		for _, first := range largeArguments(types[0]) {
			lists = append(lists, append([]*Expr{first}, rest...))
		}
	}
	return lists
}

// A function that is added without a true cost fails here. It is given a small
// quota, and must either be refused or allocate in proportion to that.
func TestNoFunctionAllocatesFarMoreThanItReserves(t *testing.T) {
	const pool, garbageFactor = 128 << 10, 6
	build, _ := debug.ReadBuildInfo()
	underRace := slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	matchesOften := regexp.MustCompile(`^regexp_(count|matches|split)|^!?~\*?_A`)
	functions := maps.Clone(builtins.bySignature)
	maps.Copy(functions, setFunctions.bySignature)
	for _, signature := range slices.Sorted(maps.Keys(functions)) {
		f := functions[signature]
		if strings.HasPrefix(f.Name, "regexp_") && len(f.Args) > 3 {
			continue // its garbage grows with the matches; the form without flags stands for it
		}
		if underRace && matchesOften.MatchString(f.Name) {
			continue // the race detector makes sync.Pool drop the matcher's buffers
		}
		for _, args := range argumentLists(f.Args) {
			env := &Env{Meter: Meter{Context: t.Context(), Memory: quota.New(pool).Account(0)}}
			env.Yield = func() error { return errors.New("long enough") }
			env.sliceBegan = time.Now()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := NewCall(f, args...).Eval(env, nil)
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; allocated > garbageFactor*pool || pgerr.Is(err, pgerr.InternalError) {
				t.Errorf("%s allocated %d KB, and gave %.80v", signature, allocated>>10, err)
				break
			}
		}
	}
}

func TestLongLoopsObeyTheContext(t *testing.T) {
	long, cause := strings.Repeat("é", 1<<20), errors.New("cancelled")
	array := NewConst(datum.NewArray(slices.Repeat([]datum.Datum{datum.NewText("1e100000")}, 400)), datum.Text.ArrayType())
	numbers := func(most, last string) *Expr {
		return NewConst(datum.NewJSONB("["+strings.Repeat(most+", ", 1<<16)+last+"]"), datum.JSONB.Type())
	}
	for _, e := range []*Expr{
		call("btrim(text,text)", text(long), text(strings.Repeat("ü", 1<<20)+"é")),
		call("~~(text,text)", text(long), text("%"+long[:1<<19]+"x")),
		call("~(text,text)", text(long), text(strings.Repeat("é?", 5000)+"y")),
		call("regexp_replace(text,text,text,text)", text(long), text("é*x|é"), text(""), text("g")),
		call("regexp_match(text,text)", text(long[:1<<15]), text("(é*x|é)*")),
		call("@>(jsonb,jsonb)", numbers("1", "2"), numbers("2", "2")),
		call("to_char(timestamp,text)", bigint(0), text(long)),
		{Op: Cast, Type: datum.Numeric.ArrayType(), Args: []*Expr{array}},
	} {
		// The context ends only once the function is well under way.
		ctx, cancel := context.WithCancelCause(t.Context())
		yields := 0
		env := &Env{Meter: Meter{Context: ctx, Yield: func() error {
			yields++
			if yields == 10 {
				cancel(cause)
			}
			return nil
		}}}
		if _, err := e.Eval(env, nil); !errors.Is(err, cause) || !Interrupted(err) {
			t.Errorf("%.40s gave %v", e, err)
		}
		cancel(nil)
	}
}

func TestOnlyTheResultStaysReserved(t *testing.T) {
	pool := quota.New(4 << 20)
	env := &Env{Meter: Meter{Memory: pool.Account(0)}}
	large := call("repeat(text,int4)", text("x"), bigint(1<<20))
	slicesOfLarge := slices.Repeat([]*Expr{call("left(text,int4)", large, bigint(1))}, 100)
	if d, err := call("concat(any)", slicesOfLarge...).Eval(env, nil); err != nil || len(d.Text()) != 100 || env.Held() > chargeStep {
		t.Errorf("got %d bytes and %v, with %d reserved", len(d.Text()), err, env.Held())
	}
	if _, err := call("num_nulls(any)", slices.Repeat([]*Expr{large}, 5)...).Eval(env, nil); !pgerr.Is(err, pgerr.OutOfMemory) || !Interrupted(err) {
		t.Errorf("five values of 1 MB in 4 MB gave %v", err)
	}
	env.Memory.Close()
	if pool.Free() != pool.Limit() {
		t.Errorf("%d bytes were not given back", pool.Limit()-pool.Free())
	}
}

func TestAPanicIsAnError(t *testing.T) {
	broken := NewCall(&Func{Name: "broken", Eval: func(*Env, Args) (datum.Datum, error) { panic("bug") }})
	_, evaluated := broken.Eval(nil, nil)
	_, folded := broken.Fold(new(Env))
	added := (&Aggregate{Name: "max", Args: []*Expr{broken}}).NewAccumulator().Add(new(Env), nil)
	for _, err := range []error{evaluated, folded, added} {
		if !pgerr.Is(err, pgerr.InternalError) || !Interrupted(err) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAPlanKeepsNoLargeConstant(t *testing.T) {
	for count, want := range map[int64]Op{10: Const, 10_000: Call, 10_000_000: Call} {
		if folded, err := call("repeat(text,int4)", text("x"), bigint(count)).Simplify(nil); err != nil || folded.Op != want {
			t.Errorf("%d bytes were simplified to %.40s, %v", count, folded, err)
		}
	}
}

// The search for each match starts in mid-text, where it must still see the character before.
// The × belongs to no word, for Go or for us, but has the automaton search for the edges of one.
func TestGlobalSearchAgreesWithGo(t *testing.T) {
	atoms := rapid.SampledFrom([]string{"a", "×", "^", "$", `\y`, `\Y`, "a*", "(a|a×)", "(a|×a)", "(×)?", ".", "|", " "})
	rapid.Check(t, func(t *rapid.T) {
		s := rapid.StringMatching(`[a× \n]{0,8}`).Draw(t, "text")
		s = strings.Repeat(s, rapid.SampledFrom([]int{1, 1, 1, 3000}).Draw(t, "repeats")) // so that both ways to search are used
		pattern := strings.Join(rapid.SliceOfN(atoms, 0, 4).Draw(t, "pattern"), "")
		twin := regexp.MustCompile("(?m)" + strings.NewReplacer(`\y`, `\b`, `\Y`, `\B`).Replace(pattern))
		twin.Longest()
		replacement, template := `<\1\&\\\x$>`, `<${1}${0}\\x$$>`
		if strings.Contains(pattern, "(a|a×)") { // Go takes the first alternative, and PostgreSQL the longest
			replacement, template = `<\&\\\x$>`, `<${0}\\x$$>`
		}
		var got [][]int
		var replaced []byte
		copied := 0
		byAutomaton := strings.Contains(strings.ToLower(pattern), `\y`) // which finds no groups unasked
		same := func(a, b []int) bool { return slices.Equal(a, b) || byAutomaton && slices.Equal(a[:2], b[:2]) }
		err := eachMatch(new(Env), s, pattern, "gn", byAutomaton, func(bounds []int) error {
			if len(got) == 0 || bounds[1] > got[len(got)-1][1] { // Go skips an empty match right after another
				got = append(got, bounds)
			}
			replaced = twin.ExpandString(append(replaced, s[copied:bounds[0]]...), template, s, bounds)
			copied = bounds[1]
			return nil
		})
		if want := twin.FindAllStringSubmatchIndex(s, -1); err != nil || !slices.EqualFunc(got, want, same) {
			t.Fatalf("got %.60s, %v; want %.60s", fmt.Sprint(got), err, fmt.Sprint(want))
		}
		result, err := call("regexp_replace(text,text,text,text)", text(s), text(pattern), text(replacement), text("gn")).Eval(new(Env), nil)
		if want := string(replaced) + s[copied:]; err != nil || result.Text() != want {
			t.Fatalf("got %.60q, %v; want %.60q", result.Text(), err, want)
		}
	})
}

func TestADeclaredCostMayHaveTwoDigits(t *testing.T) {
	if copies, _ := declaredCost(datum.Text.Type(), "copies=10 slow"); copies != 10 {
		t.Errorf("got %d copies", copies)
	}
}
