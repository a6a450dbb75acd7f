package shard

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

func TestAPartnerIsAskedForEveryCommitThatMayBeItsLast(t *testing.T) {
	var commits sharedCommits
	add := func(made, committed base.Timestamp, want ...base.Timestamp) {
		t.Helper()
		commits = commits.with(sharedCommit{shardapi.ID{Time: made}, committed})
		var got []base.Timestamp
		for _, commit := range commits {
			got = append(got, commit.time)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("it keeps the commits at %v, want %v", got, want)
		}
	}
	add(10, 20, 20)
	add(15, 18, 18, 20)
	add(20, 30, 20, 30)
	add(31, 32, 32)
	for i := range base.Timestamp(2 * maxShared) {
		commits = commits.with(sharedCommit{shardapi.ID{Time: 33}, 100 - i})
	}
	if len(commits) != maxShared || commits[maxShared-1].time != 100 {
		t.Errorf("of many concurrent commits it keeps %v", commits)
	}
}
