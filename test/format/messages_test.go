package format

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/value/expr"
)

const (
	samplesPerType = 3
	triesPerSample = 200
	maxSampleDepth = 7
)

// messageTypes returns the types that declare a Wire method, with every instance of those that are generic.
func messageTypes(t *testing.T) map[string]reflect.Type {
	messages := map[string]reflect.Type{}
	inspectSources(func(pkg string, n ast.Node) {
		method, ok := n.(*ast.FuncDecl)
		if !ok || method.Recv == nil || method.Name.Name != "Wire" {
			return
		}
		receiver, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(method.Recv.List[0].Type), "*"), "[")
		declared, before := pkg+"."+receiver, len(messages)
		for name, typ := range serverTypes() {
			if name == declared || strings.HasPrefix(name, declared+"[") {
				messages[name] = typ
			}
		}
		if len(messages) == before {
			t.Errorf("%s can have no golden encoding, as the linker has dropped it: is it used?", declared)
		}
	})
	return messages
}

// Each line of the golden file is a type, an encoding, and the fields that it
// decodes to. A rewrite keeps every encoding that still decodes, so renaming a
// field changes no bytes there. It adds samples of a type, or of a version of a
// type, that has none.
func TestMessages(t *testing.T) {
	kept := map[string][][]byte{}
	for _, line := range readLines("messages") {
		fields := strings.Fields(line)
		kept[fields[0]] = append(kept[fields[0]], must(hex.DecodeString(fields[1])))
	}
	messages := messageTypes(t)
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		typ := messages[name]
		samples := slices.DeleteFunc(kept[name], func(data []byte) bool { return !roundTrips(typ, data) })
		known := slices.Clone(samples)
		for _, data := range generate(typ) {
			if !slices.ContainsFunc(known, func(old []byte) bool { return old[0] == data[0] }) {
				samples = append(samples, data)
			}
		}
		if len(samples) == 0 {
			t.Errorf("no random %s is valid: add one to validValues", name)
		}
		for _, data := range samples {
			value := reflect.New(typ)
			check(wire.Unmarshal(data, value.Interface().(wire.Message)))
			lines = append(lines, fmt.Sprintf("%s %x %s", name, data, describe(value)))
		}
	}
	golden(t, "messages", lines)
}

func roundTrips(typ reflect.Type, data []byte) bool {
	m := reflect.New(typ).Interface().(wire.Message)
	return data != nil && wire.Unmarshal(data, m) == nil && bytes.Equal(encode(m), data)
}

// encode returns nil for a value that breaks its type's invariants so that it cannot be encoded.
func encode(m wire.Message) []byte {
	defer func() { _ = recover() }()
	return wire.Marshal(m)
}

// generate returns valid encodings of random values. Each is the longest of many,
// so that few fields are absent. They depend on a type's shape, not on its names.
func generate(typ reflect.Type) (samples [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for range samplesPerType {
		var longest []byte
		for try := range triesPerSample {
			value := reflect.New(typ)
			fill(value.Elem(), random, try%5, 0)
			data := encode(value.Interface().(wire.Message))
			if len(data) > len(longest) && roundTrips(typ, data) {
				longest = data
			}
		}
		if longest != nil && !slices.ContainsFunc(samples, func(data []byte) bool { return bytes.Equal(data, longest) }) {
			samples = append(samples, longest)
		}
	}
	return samples
}

// validValues has a value of each type whose invariants a random one never meets.
var validValues = []any{
	shardapi.Pack(
		shardapi.Write{Key: shardapi.Key{Index: 1, Bytes: []byte("a")}, Value: []byte("v"), Op: shardapi.Put, Expect: 9, Replaces: true},
		shardapi.Write{Key: shardapi.Key{Index: 2, Bytes: []byte("bc")}, Op: shardapi.Delete},
		shardapi.Write{Key: shardapi.Key{Index: 3, Bytes: []byte("de")}, Op: shardapi.Check, UniqueLen: 1},
	),
	expr.Aggregate{Name: "sum", Args: []*expr.Expr{id}, Filter: expr.NewIsNull(name), Type: id.Type},
}

// fill gives v a random value. It leaves each part zero with a chance of zeros in 8.
func fill(v reflect.Value, random *rand.Rand, zeros, depth int) {
	if depth > maxSampleDepth || depth > 0 && random.IntN(8) < zeros {
		return
	}
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // to set unexported fields
	for _, valid := range validValues {
		if reflect.TypeOf(valid) == v.Type() {
			v.Set(reflect.ValueOf(valid))
			return
		}
	}
	number := 1 + random.IntN(60)
	if v.Type().Size() == 1 { // most likely an enumeration
		number = 1 + number%6
	}
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(number%2 == 0)
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(uint64(number))
	case v.CanFloat():
		v.SetFloat(float64(number))
	case kind == reflect.String:
		v.SetString(fmt.Sprint("s", number))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random, zeros, depth+1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), random, zeros, depth+1)
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random, zeros, depth+1)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random, zeros, depth+1)
		}
	}
}

// describe prints the parts of v that are not zero.
func describe(v reflect.Value) string {
	var parts []string
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		return describe(v.Elem())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			parts = append(parts, describe(v.Index(i)))
		}
		return fmt.Sprint(parts)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if !v.Field(i).IsZero() {
				parts = append(parts, v.Type().Field(i).Name+":"+describe(v.Field(i)))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	case kind == reflect.Bool:
		return fmt.Sprint(v.Bool())
	case v.CanInt():
		return fmt.Sprint(v.Int())
	case v.CanUint():
		return fmt.Sprint(v.Uint())
	case v.CanFloat():
		return fmt.Sprint(v.Float())
	case kind == reflect.String:
		return fmt.Sprintf("%q", v.String())
	}
	return v.Kind().String()
}
