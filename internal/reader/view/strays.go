package view

import (
	"context"
	"path"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
)

// A job may jump to a part of its list that no order has looked up, as when it resumes an epoch. Its reads then
// stray from all orders, and each of those searches its list for a run of lines that name them.

const (
	// An order searches after leastStrays in a row, and after twice as many each time that it finds nothing.
	leastStrays, mostStrays = 64, 1 << 16
	maxStrays               = 256
	// A run of runLines shows the job's place, if each is within maxStride of the last. Another shuffle of the same files has none.
	runLines, maxStride = 8, 16
	// maxDoubtful bounds the runs that one search looks up although their directories have other names, as through a link.
	maxDoubtful = 256
)

type stray struct{ file, dir tree.Ino }

type search struct{ strays, failures int }

// missed takes a file that belongs to no order, and that the job has had to ask a store for.
func (a *ordering) missed(file, dir tree.Ino) {
	if !a.any.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.strays, stray{file, dir}) {
		return
	}
	a.strays = append(slices.Delete(a.strays, 0, len(a.strays)/maxStrays), stray{file, dir})
	for _, o := range a.orders {
		if o.search.strays++; o.search.strays >= min(leastStrays<<min(o.search.failures, 16), mostStrays) {
			o.search.strays = 0
			monitor.Signal(o.lost)
		}
	}
}

// awaitJump returns the line to which the job has jumped, once it has, or false when the order ends.
// It looks past the line at which the job last was before it looks at the start.
func (o *Order) awaitJump(last int64) (line int64, found bool) {
	a := o.all
	for !found && await(o.ctx, o.lost) == nil {
		a.mu.Lock()
		strays := slices.Clone(a.strays)
		a.mu.Unlock()
		sought := a.view.nameStrays(o.ctx, strays)
		if line, found = sought.findIn(o.ctx, o.list, last); !found && last > 0 {
			line, found = sought.findIn(o.ctx, o.list, 0)
		}
		a.mu.Lock()
		if o.search.failures++; found {
			o.search, a.strays = search{}, nil
		}
		a.mu.Unlock()
		select {
		case <-o.lost: // It was for the same strays.
		default:
		}
	}
	return line, found
}

// namedStrays has some files by number, by name, and by name with that of their directory.
type namedStrays struct {
	files map[tree.Ino]bool
	names map[string]bool
	paths map[[2]string]bool
}

func (v *View) nameStrays(ctx context.Context, strays []stray) namedStrays {
	n := namedStrays{map[tree.Ino]bool{}, map[string]bool{}, map[[2]string]bool{}}
	for _, s := range strays {
		if reply, err := v.askStat(ctx, s.file); err == nil && reply.Found {
			e, _ := reply.Tree() // Without a name it is found nowhere.
			dir, _ := v.walk.linkOf(s.dir)
			n.files[s.file], n.names[e.Name], n.paths[[2]string{dir.Name, e.Name}] = true, true, true
		}
	}
	return n
}

// findIn returns the first line of the first run that names these files.
func (n namedStrays) findIn(ctx context.Context, list List, from int64) (line int64, found bool) {
	var run []int64
	doubtful := 0
	for line, name := range list.Paths(from) {
		dir, name := path.Split(name)
		if line%lookupBatch == 0 && ctx.Err() != nil {
			break
		} else if !n.names[name] {
			continue
		} else if len(run) > 0 && line-run[len(run)-1] > maxStride {
			run = run[:0]
		}
		if run = append(slices.Delete(run, 0, len(run)/runLines), line); len(run) < runLines {
			continue
		}
		if !n.paths[[2]string{path.Base(dir), name}] {
			if doubtful++; doubtful > maxDoubtful {
				continue
			}
		}
		if n.begin(ctx, list, run[0]) {
			return run[0], true
		}
	}
	return 0, false
}

// begin reports whether a list goes on with a run of these files.
func (n namedStrays) begin(ctx context.Context, list List, from int64) bool {
	seen, left := map[tree.Ino]bool{}, runLines*maxStride
	for file := range list.Files(ctx, from) {
		if n.files[file.Ino] {
			seen[file.Ino] = true
		}
		if left--; left == 0 || len(seen) == runLines {
			break
		}
	}
	return len(seen) == runLines
}
