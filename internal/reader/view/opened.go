package view

import (
	"slices"
	"sync"

	"farsnap/internal/model/tree"
)

// maxOpened is as many files as a region has at most.
const maxOpened = 1 << 18

// openedFiles are the last that the job has opened, which a plan is told of.
type openedFiles struct {
	mu    sync.Mutex
	files []tree.Ino
	next  int // to be replaced, once there are maxOpened
}

func (o *openedFiles) add(file tree.Ino) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.files) < maxOpened {
		o.files = append(o.files, file)
		return
	}
	o.files[o.next] = file
	o.next = (o.next + 1) % maxOpened
}

func (o *openedFiles) all() []tree.Ino {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.files)
}
