package store

import "slices"

// A new store has nothing to recheck. But one of its dirs that it can't use at first may turn out to have an earlier release's blocks.

// lookAtDisks returns the dirs that began without blocks, whether some are yet to be seen, and whether any other has come with blocks.
func (r *recheck) lookAtDisks() (clean []string, unseen, filled bool) {
	clean = slices.Clone(r.state.Load().Clean)
	for _, d := range r.disks() {
		switch {
		case slices.Contains(clean, d.Dir):
		case d.Out != nil:
			unseen = true
		case d.CameFilled:
			filled = true
		default:
			clean = append(clean, d.Dir)
		}
	}
	return clean, unseen, filled
}

func (r *recheck) lateDiskHasBlocks() (filled bool) {
	if len(r.state.Load().Clean) > 0 && r.disks != nil {
		_, _, filled = r.lookAtDisks()
	}
	return filled
}

func (r *recheck) takeInDisks() {
	known := len(r.state.Load().Clean)
	if known == 0 {
		return
	}
	clean, unseen, filled := r.lookAtDisks()
	if unseen && !filled && len(clean) == known {
		return
	}
	_ = r.update(func(state *recheckState) { // Otherwise the next start looks again.
		if state.Clean = nil; filled {
			state.Due = allBlocks
		} else if unseen {
			state.Clean = clean
		}
	})
}
