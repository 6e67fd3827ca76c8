package list

import "farsnap/internal/model/tree"

// Task is what an errand does with its path.
type Task uint8

// The tasks. Each leaves its answer in the kernel.
const (
	LookUp Task = iota
	List
	Read
)

// Errand is a call that a runner makes before the job does.
type Errand struct {
	Task Task
	Path string // from the view's top, through directories alone
	// A read has the file's directory, and a part of the file.
	Dir  tree.Ino
	Part tree.Range
	// ShortDir has the directory listed before its first read, which spares the lookups of its files.
	ShortDir bool
}
