package layer

import (
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

const (
	// MinSize is that of the smallest layer.
	MinSize = 32 << 20
	// A job that asks for no size gets one part in defaultShare of what its user may still take, with one more part for
	// each layer that the user has. So one job gets much, and a job for each core of a large worker still starts.
	defaultShare   = 8
	maxDefaultSize = 16 << 30
	// agentsRoom stays free whatever the limit, since no view starts on a full disk.
	agentsRoom = 256 << 20
)

// room is the worker's disk as one user finds it. A layer's whole size is set aside at its start:
// an image that found the disk full would lose writes that it had accepted.
type room struct {
	limit       int64 // agent.writable_limit, or 0
	free        int64
	own, others int64 // the sizes of the layers that exist
	jobs        int64 // how many are the user's own
}

// grant returns the size of a new layer. A user may take half of what other users have left, so
// that none can shut the others out.
func (r room) grant(asked int64) (int64, error) {
	usable := r.free + r.own + r.others
	limit := r.limit
	if limit == 0 {
		limit = usable / 2
	}
	left := max((min(limit, usable-agentsRoom)-r.others)/2-r.own, 0)
	size := asked
	if asked == 0 {
		size = min(max(left/(defaultShare+r.jobs), MinSize), maxDefaultSize) &^ (1<<20 - 1)
	}
	switch {
	case size < MinSize:
		return 0, fmt.Errorf("--writable-size is too small; give at least %s", humanize.IBytes(MinSize))
	case size > left:
		return 0, fmt.Errorf("--writable needs %s of this worker's disk, and you may take %s more; give a smaller --writable-size, "+
			"end what `farsnap layers` lists, or ask the operator for more room (agent.writable_limit)", humanize.IBytes(uint64(size)), humanize.IBytes(uint64(left)))
	}
	return size, nil
}

func freeSpace(path string) (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return int64(stat.Bavail) * stat.Bsize, os.NewSyscallError("statfs", err)
}
