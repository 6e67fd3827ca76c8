package pb

import (
	"slices"

	"farsnap/internal/model/tree"
)

const (
	// PlanBatchBytes is the length of a plan's full batch.
	PlanBatchBytes = 32 << 20
	// MaxPlanGrant is the most that one PlanRequest can buy.
	MaxPlanGrant = 4 * PlanBatchBytes
	// MaxCoverSample is the most files in a CoverWish.
	MaxCoverSample = 1024
)

// SetOpened sorts the files, and puts them in the wish.
func (w *PlanWish) SetOpened(files []tree.Ino) {
	slices.Sort(files)
	var last tree.Ino
	for _, file := range slices.Compact(files) {
		w.OpenedSteps, last = append(w.OpenedSteps, uint64(file-last)), file
	}
}

// Opened undoes SetOpened.
func (w *PlanWish) Opened() []tree.Ino {
	files := make([]tree.Ino, len(w.OpenedSteps))
	var last tree.Ino
	for i, step := range w.OpenedSteps {
		last += tree.Ino(step)
		files[i] = last
	}
	return files
}
