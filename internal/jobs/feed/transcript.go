package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/transcript"
)

// This file reads the transcripts (package transcript) of a period. Each step of a transcript is sent as if it were a
// transaction's outcome, in the phases of order.go. The outcome of a row that a transcript has is left out.

// firstAlias is above every id of an index. A definition from a header is known in the period by an alias from there on,
// since one primary index may have had several.
const firstAlias = store.GateIndex + 1<<16

// A transcriptID tells a period's transcripts apart.
type transcriptID struct {
	at     base.Timestamp
	number uint64
}

// A refill is a primary index whose rows all arrive by a Replacement or a Load.
type refill struct {
	at    base.Timestamp
	index base.IndexID
}

// transcripts is what a period knows from their headers.
type transcripts struct {
	aliases  map[transcriptID][]base.IndexID // by Definition; 0 if it is not published
	defined  int
	refills  map[refill]bool
	replaced map[catalog.TableID]bool // the tables of all Replacements
}

// gatherHeaders comes before any row is gathered. It adds the Replacements and the Loads to the sorter.
func (p *period) gatherHeaders(ctx context.Context) error {
	p.transcripts = transcripts{
		aliases: map[transcriptID][]base.IndexID{}, refills: map[refill]bool{}, replaced: map[catalog.TableID]bool{},
	}
	var snapshots []snapshot
	err := p.fetch(ctx, []base.ShardID{p.headerShard}, p.request(shard.FromLog, store.TranscriptHeaderIndex), func(c *shard.Change) error {
		var header transcript.Header
		key, err := transcript.ParseKey(c.Key)
		if err == nil {
			err = json.Unmarshal(c.After, &header)
		}
		if err != nil {
			return fmt.Errorf("decoding the header of a transcript: %w", err)
		}
		p.bytes += len(c.After)
		aliases := p.define(header.Definitions)
		p.aliases[transcriptID{c.Time, key.Transcript}] = aliases
		if err := p.checkDefinitions(c.Time, aliases); err != nil {
			return err
		}
		for _, r := range header.Replacements {
			more, err := p.addReplacement(step{c.Time, key.Transcript, r.Step}, r, aliases)
			snapshots = append(snapshots, more...)
			if err != nil {
				return err
			}
		}
		for _, load := range header.Loads {
			if alias := aliases[load.Definition]; p.tables[alias].operations&Insert != 0 {
				rows := snapshot{step{c.Time, key.Transcript, load.Step}, filling, map[base.IndexID]base.IndexID{p.tables[alias].Primary.ID: alias}, c.Time}
				if !load.Committed {
					rows.readAt--
				}
				snapshots, p.refills[refill{c.Time, p.tables[alias].Primary.ID}] = append(snapshots, rows), true
			}
		}
		return nil
	})
	for i := 0; i < len(snapshots) && err == nil; i++ {
		err = p.gatherSnapshot(ctx, snapshots[i])
	}
	return err
}

// define adds the published ones of a header's definitions to the period's tables, and returns their aliases.
func (p *period) define(definitions []catalog.Excerpt) []base.IndexID {
	aliases := make([]base.IndexID, 1+len(definitions))
	for i, excerpt := range definitions {
		schema := excerpt.Schema()
		t := schema.TableByID(excerpt.Table().ID)
		operations := p.selected.operationsOn(schema, t)
		if operations == 0 {
			continue
		}
		alias := firstAlias + base.IndexID(p.defined)
		p.defined++
		aliases[1+i], p.tables[alias] = alias, published{codec.NewTable(t), schema, operations}
		p.refilled[alias] = p.tables[alias]
		p.addKeys(alias, nil)
	}
	return aliases
}

// checkDefinitions is checkParts for the definitions that a table has had within one transaction.
func (p *period) checkDefinitions(at base.Timestamp, aliases []base.IndexID) (err error) {
	last := map[catalog.TableID]*catalog.Table{}
	for _, alias := range aliases {
		if t, isPublished := p.tables[alias]; isPublished && err == nil {
			err = p.checkParts(at, cmp.Or(last[t.ID], t.Table.Table), t.Table.Table)
			last[t.ID] = t.Table.Table
		}
	}
	return err
}

// addReplacement does for a transcript what gatherReplaced does for the catalog's history. It returns the rows to gather.
func (p *period) addReplacement(in step, r transcript.Replacement, aliases []base.IndexID) (snapshots []snapshot, _ error) {
	var truncated, deleted []transcript.Replaced
	for _, table := range r.Tables {
		alias := aliases[table.Definition]
		t, isPublished := p.tables[alias]
		if !isPublished {
			continue
		}
		p.replaced[t.ID] = true
		sendsAgain := t.operations == AllOperations || t.operations == anyRow && table.GainsVolatileDefault
		switch {
		case t.operations&Truncate != 0 && (!r.Refill || sendsAgain):
			truncated = append(truncated, table)
		case r.Refill && sendsAgain:
			deleted = append(deleted, table)
		}
		if r.Refill {
			p.refills[refill{in.at, t.Primary.ID}] = true
		}
		if r.Refill && sendsAgain {
			snapshots = append(snapshots, snapshot{in, filling, map[base.IndexID]base.IndexID{t.Primary.ID: alias}, in.at})
		}
		if err := p.add(in, forgetting, 0, &shard.Change{Index: alias}); err != nil {
			return nil, err
		}
	}
	truncated, more := divideTruncated(p, truncated, func(table transcript.Replaced) (catalog.TableID, []catalog.TableID) {
		return p.tables[aliases[table.Definition]].ID, table.Children
	})
	for _, table := range append(deleted, more...) {
		if former := aliases[table.Former]; former != 0 {
			snapshots = append(snapshots, snapshot{in, emptying, map[base.IndexID]base.IndexID{p.tables[former].Primary.ID: former}, in.at})
		}
		if err := p.add(in, retracting, 0, &shard.Change{Index: aliases[table.Definition]}); err != nil {
			return nil, err
		}
	}
	var relations []Relation
	for _, table := range truncated {
		relations = append(relations, p.tables[aliases[table.Definition]].relation())
	}
	return snapshots, p.addTruncation(in, relations)
}

// addWrite adds a record of store.TranscriptIndex to the sorter.
func (p *period) addWrite(record *shard.Change) error {
	var w transcript.Write
	key, err := transcript.ParseKey(record.Key)
	if err == nil {
		err = wire.Unmarshal(record.After, &w)
	}
	aliases := p.aliases[transcriptID{record.Time, key.Transcript}]
	if err == nil && w.Definition != 0 && int(w.Definition) >= len(aliases) {
		err = wire.ErrMalformed
	}
	if err != nil {
		return fmt.Errorf("decoding a write of a transcript: %w", err)
	}
	if w.Definition != 0 {
		w.Index = aliases[w.Definition]
	}
	t, isPublished := p.tables[w.Index]
	if !isPublished || !p.selected[0].hashes().Contains(key.Hash) {
		return nil
	}
	in := step{record.Time, key.Transcript, w.Step}
	listed := shard.Change{Index: w.Index, Key: w.Key}
	if p.replaced[t.ID] {
		listed.Existed, listed.Exists, listed.Before, listed.After = w.Existed, w.Exists, w.Before, w.After
	}
	if err := p.add(in, listing, key.Number, &listed); err != nil {
		return err
	}
	c := shard.Change{Index: w.Index, Existed: w.Existed, Exists: w.Exists, Key: w.Key, Before: w.Before, After: w.After}
	return p.addChange(in, key.Number, &c)
}
