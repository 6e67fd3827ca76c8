package list

import "farsnap/internal/model/tree"

// Errand is one name for a loader to put in the kernel, with some of its file's pages.
type Errand struct {
	Path string // from the view's top, through directories alone
	// File is zero for a name that the job will only look up.
	File tree.Stub
	// Part may be empty. It starts on a page, and lies within one block.
	Part tree.Range
	// Watch is the directory at Path, if the view is to hear which of its files are opened. The loader clears it if it won't.
	Watch tree.Ino

	// Pushed is set by the loader, to the bytes that the kernel has taken.
	Pushed int64
}

// Hands is how many batches of errands a loader runs at once.
const Hands = 6
