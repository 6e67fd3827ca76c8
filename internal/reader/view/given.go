package view

import (
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// maxGiven bounds the files that a runner has been sent to, and that the job hasn't opened.
const maxGiven = 1 << 17

// given has the blocks that a runner has been sent for, until the job comes to them.
//
// News names a file and not a part of it, and a mapping makes none. So a block counts as read once
// its file has been opened and the job has come as far along the list.
type given struct {
	*guiding
	runner Runner

	// hearing keeps the job's reads in order. It comes before mu, which a runner's reads take too.
	hearing sync.Mutex
	closed  bool
	reached []givenBlock // here to spare an allocation

	mu     sync.Mutex
	byName map[tree.Link]*givenFile // those that the job hasn't opened
	byIno  map[tree.Ino]*givenFile  // the same
	route  []givenBlock             // those of the list that the job hasn't passed, in order
}

type givenFile struct {
	name   tree.Link
	blocks []block.ID
	served int64 // bytes
	opened bool
	habits []habit // that the runner has followed for it
}

type givenBlock struct {
	id   block.ID
	file *givenFile
}

// errands are those that are about to be sent.
type errands []list.Errand

func (g *given) send(ctx context.Context, batch *errands) error {
	defer func() { *batch = (*batch)[:0] }()
	return g.runner.Send(ctx, *batch)
}

// give adds the errand that reads a stop's block, and before a file's first those that habits suggest.
// onRoute says that it is the next of the list.
func (g *given) give(batch *errands, s stop, habits []habit, onRoute bool) {
	id, name := s.id, s.name
	g.follow.Lock()
	read, opened := g.follow.Seen(id), g.follow.Seen(block.ID{Stub: id.Stub})
	g.follow.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if read || len(g.byIno) >= maxGiven {
		return
	}
	file := g.byIno[id.Stub.Ino]
	if file == nil {
		if file = (&givenFile{name: name, opened: opened, habits: habits}); !opened {
			g.byIno[id.Stub.Ino], g.byName[name] = file, file
		}
	}
	if onRoute {
		g.route = append(g.route, givenBlock{id, file})
	}
	if !slices.Contains(file.blocks, id) {
		file.blocks = append(file.blocks, id)
		*batch = append(*batch, list.Errand{Task: list.Read, Path: s.path, Dir: name.Parent, ShortDir: s.shortDir, Part: tree.Range{Start: id.Offset(), End: id.Offset() + int64(id.Len())}})
		if id.Index == 0 {
			*batch = appendHabits(*batch, s.path, file.habits)
		}
	}
}

// appendHabits adds the lookups that a job would make before it opens a file.
func appendHabits(batch errands, file string, habits []habit) errands {
	for _, h := range habits {
		if tried, fits := h.apply(file); fits {
			batch = append(batch, list.Errand{Task: list.LookUp, Path: tried})
		}
	}
	return batch
}

// served counts bytes that the runner has read. They are the job's once it has opened their file.
func (g *given) served(ino tree.Ino, bytes int64) {
	g.view.stats.runner.FetchedBytes.Add(bytes)
	g.mu.Lock()
	defer g.mu.Unlock()
	if file := g.byIno[ino]; file != nil {
		file.served += bytes
	} else {
		g.credit(bytes)
	}
}

func (g *given) credit(bytes int64) {
	g.view.stats.runner.ReadBytes.Add(bytes)
	g.view.stats.read.Add(bytes)
	g.view.budget.Earn(bytes)
}

func (u *guiding) reading(_ context.Context, e readEvent) readEvent {
	u.hearRunner(e.file.Ino)
	return e
}

// hearRunner tells the policies what the job has read from the kernel's cache. reading has the
// file, if any, that it is about to read from the view itself.
func (u *guiding) hearRunner(reading ...tree.Ino) {
	g := u.given.Load()
	if g == nil {
		return
	}
	g.hearing.Lock()
	defer g.hearing.Unlock()
	if g.closed {
		return
	}
	g.reached = g.reached[:0]
	g.runner.News(func(name tree.Link) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.openLocked(g.byName[name])
	})
	g.mu.Lock()
	for _, ino := range reading {
		g.openLocked(g.byIno[ino])
	}
	g.passLocked(0)
	g.mu.Unlock()
	now := time.Now()
	for _, b := range g.reached {
		for _, h := range b.file.habits { // Nothing shows whether the job has kept to it, and its followers must have the lookup.
			if tried, fits := h.apply(b.file.name.Name); fits && b.id.Index == 0 {
				u.trail.look(b.file.name.Parent, tried)
			}
		}
		u.view.host.memory.Touch(b.id)
		u.follow.noteRead([]block.ID{b.id}, b.file.name, now)
	}
}

// openLocked notes that the job has opened a file, unless that is nil.
func (g *given) openLocked(file *givenFile) {
	if file == nil {
		return
	}
	delete(g.byName, file.name)
	delete(g.byIno, file.blocks[0].Stub.Ino)
	g.view.stats.runnerOpened.Add(1)
	g.credit(file.served)
	file.opened = true
	for at, skipped := 0, 0; at < len(g.route) && skipped < list.Reach; at++ {
		if g.route[at].file == file {
			g.passLocked(at)
			return
		} else if !g.route[at].file.opened {
			skipped++
		}
	}
	for _, id := range file.blocks {
		g.reached = append(g.reached, givenBlock{id, file})
	}
}

// passLocked moves the job past so many blocks of the route, and those of open files that follow.
func (g *given) passLocked(blocks int) {
	for ; len(g.route) > 0 && (blocks > 0 || g.route[0].file.opened); g.route, blocks = g.route[1:], blocks-1 {
		if g.route[0].file.opened {
			g.reached = append(g.reached, g.route[0])
		}
	}
}

func (g *given) close() {
	g.hearing.Lock()
	g.closed = true
	g.hearing.Unlock()
	g.runner.Close()
}
