package stats

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/sample"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// indexSampleRows is enough to meet a few equal values in a column that has millions of distinct ones.
const indexSampleRows = 16 << 10

// An Index is what a sample of a table says about an index that need not exist.
type Index struct {
	TableRows, TableBytes float64 // the latter before compression
	Entries, EntryBytes   float64 // likewise
	StoredBytes           float64 // of one copy, on disk
	MostCommonShare       float64 // of the entries, that have one value of the first key
	Duplicates            bool    // two entries of the sample have the same keys, without NULLs
}

// An indexEntry is an entry of the sample.
type indexEntry struct {
	key, value          []byte
	firstField, routing int // the lengths of these prefixes of key
	weight              float64
}

// EstimateIndex samples a table for an index whose routing has been chosen.
func EstimateIndex(ctx context.Context, shards sample.Shards, files *store.Store, t *catalog.Table, index *catalog.Index, env *expr.Env) (estimate Index, err error) {
	rows, tableRows, err := sample.Draw(ctx, shards, t, indexSampleRows, sample.ShardsAtOnce)
	if err == nil && len(rows) == 0 && tableRows > 0 {
		err = pgerr.New(pgerr.ProgramLimitExceeded, "the rows of %q are too wide to sample", t.Name)
	}
	if err != nil || len(rows) == 0 {
		return estimate, err
	}
	with := *t
	with.Indexes = []*catalog.Index{t.Primary(), index}
	format := codec.NewTable(&with).Secondary[0]
	deriver, sampled := format.NewDeriver(), 0.0
	for _, row := range rows {
		sampled += float64(row.Weight)
	}
	estimate.TableRows = tableRows
	var entries []indexEntry
	seen, mark := map[string]bool{}, env.Held()
	for _, row := range rows {
		weight := float64(row.Weight) * tableRows / sampled
		estimate.TableBytes += weight * float64(len(row.Key)+len(row.Value))
		derived, err := deriver.Entries(env, row.Key, row.Value)
		if err != nil { // the build would fail too
			return estimate, err
		}
		if len(derived) == 0 {
			continue
		}
		e := derived[len(entries)%len(derived)] // of a row's many entries, one stands for all
		weight *= float64(len(derived))
		mark += 3 * (len(e.Key) + len(e.Value))
		if err := env.Reserve(max(mark-env.Held(), 0)); err != nil {
			return estimate, err
		}
		env.ReleaseTo(mark)
		keys, _, hasNull, _ := format.Split(e.Key)
		estimate.Duplicates, seen[string(keys)] = estimate.Duplicates || !index.Inverted() && !hasNull && seen[string(keys)], true
		estimate.Entries, estimate.EntryBytes = estimate.Entries+weight, estimate.EntryBytes+weight*float64(len(e.Key)+len(e.Value))
		entries = append(entries, indexEntry{
			bytes.Clone(e.Key), bytes.Clone(e.Value), prefixLength(index, e.Key, 1), prefixLength(index, e.Key, format.RoutingFields()), weight,
		})
	}
	if len(entries) == 0 {
		return estimate, nil
	}
	slices.SortFunc(entries, func(a, b indexEntry) int { return bytes.Compare(a.key, b.key) })
	estimate.MostCommonShare = mostCommon(entries, estimate.Entries) / estimate.Entries
	perEntry, err := storedSize(files, denseRun(entries, branching(entries, estimate.Entries, len(shards.Layout().Live()), index.Local)))
	estimate.StoredBytes = perEntry * estimate.Entries
	return estimate, err
}

// prefixLength returns the length of the first few of an index's own fields in a key.
func prefixLength(index *catalog.Index, key []byte, fields int) int {
	rest := key
	for _, field := range index.Keys[:min(fields, len(index.Keys))] {
		rest, _ = datum.SkipKey(rest, field.Order)
	}
	return len(key) - len(rest)
}

// mostCommon returns how many entries have the commonest first field. A value that is seen only a few times counts as an average one.
func mostCommon(sorted []indexEntry, total float64) (most float64) {
	values, once := 0.0, 0.0
	for start := 0; start < len(sorted); {
		end, weight, first := start, 0.0, sorted[start].key[:sorted[start].firstField]
		for ; end < len(sorted) && bytes.HasPrefix(sorted[end].key, first); end++ {
			weight += sorted[end].weight
		}
		if end-start >= commonCount {
			most = max(most, weight)
		}
		values++
		if end-start == 1 {
			once++
		}
		start = end
	}
	return max(most, total/distinctOf(float64(len(sorted)), values, once, total))
}

// An index takes less space on disk than its entries do, mostly because neighbours share the start of their keys.
// The entries of a sample lie far apart, so they share less than the real ones will. The functions below estimate how
// the real keys branch, make up a run of keys that branch in that way, and write it as the build would.

// branching returns, for each length, the share of a shard's entries whose key differs from the one before within that length.
func branching(sorted []indexEntry, total float64, shards int, local bool) (shares []float64) {
	const maxLength = 256
	shared, longest := make([]int, len(sorted)+1), 0 // shared[i] is with the entry before i
	for i, e := range sorted {
		if i > 0 {
			shared[i] = crbytes.CommonPrefix(sorted[i-1].key, e.key)
		}
		longest = max(longest, len(e.key))
	}
	// distinct estimates the distinct prefixes in the index, given the length of each entry's.
	distinct := func(length func(e *indexEntry) int) float64 {
		values, once := 0.0, 0.0
		for i := range sorted {
			if n := length(&sorted[i]); shared[i] < n {
				values++
				if shared[i+1] < n {
					once++
				}
			}
		}
		return distinctOf(float64(len(sorted)), values, once, total)
	}
	prefixes := make([]float64, min(longest, maxLength)) // by length, from 1
	for i := range prefixes {
		prefixes[i] = distinct(func(*indexEntry) int { return i + 1 })
		if i > 0 {
			prefixes[i] = min(max(prefixes[i], prefixes[i-1]), 256*prefixes[i-1])
		}
	}
	// A prefix that is shorter than what routes an entry is stored again on each shard that has it.
	routed := total
	if !local {
		routed = distinct(func(e *indexEntry) int { return e.routing })
	}
	for _, count := range prefixes {
		shares = append(shares, min(1, max(count, min(count*float64(shards), routed))/total))
	}
	return shares
}

// denseRun returns sorted entries, each of which takes the start of its key from a neighbour and the rest from the sample.
func denseRun(sorted []indexEntry, branching []float64) []indexEntry {
	// Within a cluster the keys come from nearby parts of the sample, so that fields which go together still do.
	const clusterEntries = 512
	random, run := rand.New(rand.NewPCG(0, 0)), make([]indexEntry, 0, len(sorted))
	for cluster := range slices.Chunk(sorted, clusterEntries) {
		previous := cluster[0].key
		for _, i := range random.Perm(len(cluster)) {
			e := cluster[i]
			length, _ := slices.BinarySearch(branching, random.Float64())
			length = min(length, len(previous)-1, len(e.key)-1)
			e.key = slices.Concat(previous[:length], e.key[length:])
			if e.key[length] == previous[length] {
				e.key[length]++
			}
			run, previous = append(run, e), e.key
		}
	}
	slices.SortFunc(run, func(a, b indexEntry) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(run, func(a, b indexEntry) bool { return bytes.Equal(a.key, b.key) })
}

// storedSize returns what an entry takes in a file.
func storedSize(files *store.Store, run []indexEntry) (float64, error) {
	size, err := files.MeasureVersions(func(add func(key, value []byte) error) (err error) {
		for i := 0; i < len(run) && err == nil; i++ {
			err = add(run[i].key, run[i].value)
		}
		return err
	})
	return float64(size) / float64(len(run)), err
}
