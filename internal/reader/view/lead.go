package view

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A lone stream from the disk goes only as fast as its one thread can make pages. So a loader leads
// it, and makes them on other cores. It leaves out the last page of each leadStep, by which the view
// hears how far the job has come.

const (
	leadStep = 4 << 20
	// leadBlocks are given to one hand.
	leadBlocks = 2
	// The loader works from minLead to maxLead ahead of the job.
	minLead, maxLead = 2 << 20, 4 * leadStep
	// A stream that has been silent for leadPause makes way for another.
	leadPause = 100 * time.Millisecond
)

// leading is the stream that a loader leads.
type leading struct {
	stretches chan stretch // nil unless the view has loaders

	mu       sync.Mutex
	file     tree.Stub
	at, sent int64 // how far the job has read, and the loader has been sent
	gained   int64 // where the job last went through the loader's pages, or the stream began
	heard    time.Time
}

type stretch struct {
	file tree.Stub
	tree.Range
}

// caughtUp notes a read, and returns what the job has read from the loader's pages since its last.
func (l *leading) caughtUp(file tree.Stub, read tree.Range, now time.Time) (unheard tree.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if file != l.file || read.End <= l.at || read.Start > l.sent {
		return unheard
	} else if read.Start > l.at {
		unheard, l.gained = tree.Range{Start: l.at, End: read.Start}, read.Start
	}
	l.at, l.heard = read.End, now
	return unheard
}

// extend may queue a stretch for the loader. A job that gains nothing, as with O_DIRECT, gets no more for a while.
func (l *leading) extend(file tree.Stub, at int64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if over := l.at+leadStep >= l.file.Size || now.Sub(l.heard) > leadPause; over && at+maxLead < file.Size {
		l.file, l.at, l.sent, l.gained, l.heard = file, at, at, at, now
	}
	next := tree.Range{Start: max(l.sent, at+minLead), End: min((at+maxLead)/leadStep*leadStep, file.Size)}
	if file != l.file || at != l.at || next.Len() <= 0 || at > l.gained+maxLead {
		return
	}
	select {
	case l.stretches <- stretch{file, next}:
		l.sent = next.End
	default:
	}
}

// ahead returns the part of a stretch that the job has yet to reach.
func (l *leading) ahead(s stretch) tree.Range {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.file != l.file {
		return tree.Range{}
	}
	return tree.Range{Start: max(s.Start, l.at+minLead), End: s.End}
}

func (u *guiding) mayLead(e *readEvent) bool {
	return u.view.host.disk != nil && u.lead.stretches != nil && e.file.Size > maxLead && e.file.Holes == ""
}

// catchUp tells read-ahead of what the job has read behind its loader, so that it goes on where the disk lacks blocks.
func (u *guiding) catchUp(ctx context.Context, e readEvent) readEvent {
	if u.mayLead(&e) {
		if unheard := u.lead.caughtUp(e.file.Stub, e.part, e.at); unheard.Len() > 0 {
			u.credit(unheard.Len())
			u.ahead.reading(ctx, readEvent{file: e.file, dir: e.dir, part: unheard, at: e.at})
		}
	}
	return e
}

func (u *guiding) askForLead(_ context.Context, e readEvent) readEvent {
	if e.streaming() && u.mayLead(&e) && u.view.host.disk.Has(block.ID{Stub: e.file.Stub, Index: (e.part.End + minLead) / block.Size}) {
		u.lead.extend(e.file.Stub, e.part.End, e.at)
	}
	return e
}

// leadStreams sends the loader for the blocks of each stretch that the disk has.
func (u *guiding) leadStreams() {
	v := u.view
	var file tree.Stub
	var path string
	for {
		var s stretch
		select {
		case s = <-u.lead.stretches:
		case <-v.ctx.Done():
			return
		}
		if s.file != file {
			file, path = s.file, u.pathOfFile(s.file.Ino)
		}
		part := u.lead.ahead(s)
		for ids := range slices.Chunk(block.Span(nil, file, part.Start, part.End), leadBlocks) {
			if errands := u.leadErrands(path, ids); len(errands) > 0 {
				u.spawn(func() { u.load(errands) })
			}
		}
	}
}

// pathOfFile returns "" if it can't tell.
func (u *guiding) pathOfFile(ino tree.Ino) string {
	v := u.view
	if file, err := v.Stat(v.ctx, ino); err == nil {
		if path, known := v.pathOf(file.Link, map[tree.Ino]string{v.root.Ino: ""}); known {
			return path
		}
	}
	return ""
}

func (u *guiding) leadErrands(path string, ids []block.ID) (errands []list.Errand) {
	for _, id := range ids {
		pages := wholeOf(id)
		if pages.End%leadStep == 0 {
			pages.End -= int64(os.Getpagesize())
		}
		if path != "" && u.view.host.disk.Has(id) {
			errands = append(errands, list.Errand{Path: path, File: id.Stub, Part: pages})
		}
	}
	return errands
}
