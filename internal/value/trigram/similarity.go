package trigram

import "slices"

// Similarity returns the share of two texts' trigrams that both have.
func Similarity(a, b string) float32 {
	var few [2][64]Trigram
	left, right := Distinct(Append(few[0][:0], a)), Distinct(Append(few[1][:0], b))
	shared, rest := 0, right
	for _, t := range left {
		for len(rest) > 0 && rest[0] < t {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0] == t {
			shared++
		}
	}
	return share(shared, len(left), len(right))
}

func share(shared, left, right int) float32 {
	if shared == 0 {
		return 0
	}
	return float32(shared) / float32(left+right-shared)
}

func (t Trigram) beginsWord() bool { return t>>runeBits == padding }
func (t Trigram) endsWord() bool   { return t&runeMask == ' ' }

// An extent is a run of a text's trigrams, from some position to the one that has been reached.
type extent struct {
	start            int
	distinct, shared int // trigrams, and those of them that the word has
}

// WordSimilarity returns the greatest Similarity of a word to a run of a text's trigrams, which with wholeWords
// must begin and end with words of the text. Like pg_trgm it is greedy: the start of the run never moves back.
// It reports its work to step, since that can grow with the square of the text.
func WordSimilarity(word, text string, wholeWords bool, step func(work int)) (best float32) {
	wanted, sequence := Distinct(Append(nil, word)), Append(nil, text)
	known := Distinct(slices.Clone(sequence))
	ids, shares := make([]int, len(sequence)), make([]int, len(known))
	for i, t := range sequence {
		ids[i], _ = slices.BinarySearch(known, t)
		if _, isWanted := slices.BinarySearch(wanted, t); isWanted {
			shares[ids[i]] = 1
		}
	}
	latest := slices.Repeat([]int{-1}, len(known)) // each one's last position within the run
	run, begun := extent{}, wholeWords
	for end, id := range ids {
		if !begun && shares[id] == 0 {
			run.start++
			continue
		}
		begun = true
		if latest[id] < 0 {
			run.distinct, run.shared = run.distinct+1, run.shared+shares[id]
		}
		latest[id] = end
		if wholeWords && !sequence[end].endsWord() || !wholeWords && shares[id] == 0 {
			continue
		}
		step(8 * (end - run.start))
		start, score := run.start, share(run.shared, len(wanted), run.distinct)
		for shorter := run; shorter.start <= end; shorter.start++ {
			if s := share(shorter.shared, len(wanted), shorter.distinct); s > score && (!wholeWords || sequence[shorter.start].beginsWord()) {
				run, score = shorter, s
			}
			if first := ids[shorter.start]; latest[first] == shorter.start {
				shorter.distinct, shorter.shared = shorter.distinct-1, shorter.shared-shares[first]
			}
		}
		for best = max(best, score); start < run.start; start++ {
			if latest[ids[start]] == start {
				latest[ids[start]] = -1
			}
		}
	}
	return best
}
