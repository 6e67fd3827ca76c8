package prefetch

import "slices"

// heads are a view's latest runs from the start of a file, oldest first. Two that were left at about the
// same place say that the job samples its files, and will leave the next there too.
type heads []head

type head struct {
	*run
	size int64 // of its file
}

func (h *heads) add(r *run, size int64) {
	*h = append(slices.Delete(*h, 0, len(*h)/maxParts), head{r, size})
}

// likelyEnd has no answer once the run has gone further, so a wrong one costs a single wait.
func (h heads) likelyEnd(r *run) (end int64, ok bool) {
	for _, earlier := range slices.Backward(h) {
		switch {
		case earlier.last >= r.first: // It may be far from its end.
		case earlier.size <= opening || earlier.end < opening/2: // It had no window beyond the opening.
		case earlier.end >= earlier.size:
			return 0, false
		case end == 0:
			end = earlier.end
		default:
			alike := max(end-earlier.end, earlier.end-end) <= 2*runSlack
			end = max(end, earlier.end) + runSlack // The kernel reads further at some times than at others.
			return end, alike && r.end <= end
		}
	}
	return 0, false
}
