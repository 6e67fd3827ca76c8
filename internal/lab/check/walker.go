package check

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"path"
	"time"

	"github.com/google/uuid"
	"golang.org/x/time/rate"
)

const (
	batchCalls = 1000
	slowCall   = time.Second
	// Of a large file a walker reads only so many pieces and the last, so that
	// clients meet at the same blocks.
	firstPieces = 6
	// A stream is well past the start of a run, which a view fetches at once.
	streamSize = 12 << 20
	// A walker remembers this many directories, and so many names of each.
	maxListings, maxChildren = 4096, 4096
)

// walker is one thread of a client. It knows a tree only from its answers.
type walker struct {
	record *recorder
	rand   *rand.Rand
	pace   *rate.Limiter
	// former has listings from earlier views, whose names may have gone or changed.
	former map[string][]child
	// browsing leaves out the reads.
	browsing bool

	subject  subject
	whole    wholeReads
	batch    calls
	listings map[string][]child
	failures int
	large    file // the last that it met in this view
}

// file is a regular file of a view.
type file struct {
	path string
	size int64
}

// enter starts on a new view. The caller flushes when it has done.
func (w *walker) enter(view uuid.UUID, s subject) {
	w.subject, w.batch, w.failures, w.large = s, calls{View: view}, 0, file{}
	w.former, w.listings = w.listings, map[string][]child{}
}

// readingWhole returns s, but with each piece of a mount read in one call.
func (w *walker) readingWhole(s subject) subject {
	if m, isMount := s.(mounted); isMount {
		w.whole.mounted = m
		return &w.whole
	}
	return s
}

func (w *walker) flush() {
	w.record.add(entry{Calls: &w.batch})
	w.batch.Calls = nil
}

func (w *walker) ask(q question) reply {
	_ = w.pace.Wait(context.Background()) // can't fail without a deadline
	began := time.Now()
	r, err := ask(w.subject, q)
	c := call{Question: q, Answer: r.answer, Millis: time.Since(began).Milliseconds()}
	if err != nil || c.Millis >= slowCall.Milliseconds() {
		c.At = time.Now().UnixNano()
	}
	if err != nil {
		c.Err = err.Error()
		w.failures++
		time.Sleep(retryPause / 10)
	}
	if w.batch.Calls = append(w.batch.Calls, c); len(w.batch.Calls) == batchCalls {
		w.flush()
	}
	return r
}

// walk goes down from the top at random. If it ends at a regular file, it reads a
// piece, and returns that question if it was answered.
func (w *walker) walk() (question, bool) {
	for at := "."; ; {
		children, listed := w.listings[at]
		if !listed || w.rand.IntN(max(8, len(children)/16)) == 0 {
			r := w.ask(question{Verb: list, Path: at})
			start := w.rand.IntN(max(len(r.children)-maxChildren, 0) + 1)
			children = r.children[start:min(start+maxChildren, len(r.children))]
			if r.Exists && len(w.listings) < maxListings {
				w.listings[at] = append([]child(nil), children...)
			}
		}
		switch w.rand.IntN(16) {
		case 0:
			children = []child{{name: "absent", kind: fs.ModeIrregular}}
		case 1, 2:
			children = w.former[at]
		}
		if len(children) == 0 {
			w.ask(question{Verb: stat, Path: at})
			return question{}, false
		}
		at = path.Join(at, children[w.rand.IntN(len(children))].name)
		if at == hostileTree {
			return question{}, false
		}
		switch r := w.ask(question{Verb: stat, Path: at}); {
		case r.attr.IsRegular() && !w.browsing:
			if r.attr.Size >= streamSize {
				w.large = file{at, r.attr.Size}
			}
			last := r.attr.Size / pieceSize
			q := question{read, at, w.rand.Int64N(min(last, firstPieces) + 1)}
			if q.Piece == firstPieces {
				q.Piece = last
			}
			return q, w.ask(q).Exists
		case !r.attr.IsDir():
			return question{}, false
		}
	}
}

// stream reads the first so many bytes of a file in order, and returns how many it got.
func (w *walker) stream(path string, size int64) (got int64) {
	for piece := int64(0); piece*pieceSize < size && got == piece*pieceSize; piece++ {
		got += w.ask(question{read, path, piece}).Length
	}
	return got
}
