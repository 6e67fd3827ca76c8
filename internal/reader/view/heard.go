package view

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// newsInterval lets news of the job's files gather. Each round wakes several threads.
const newsInterval = 10 * time.Millisecond

// heard has the files that a front's loader may push, until the job opens them.
type heard struct {
	listening atomic.Bool

	mu    sync.Mutex // It also keeps the job's files in order.
	from  *shift     // or nil
	files map[tree.Link]expected
}

type expected struct {
	stub   tree.Stub
	pushed bool
	habits []habit // that the loader has followed for it
}

// expect takes files in directories that a shift's loader watches.
func (h *heard) expect(s *shift, files []surveyed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	} else if h.from != s {
		h.from, h.files = s, make(map[tree.Link]expected, len(files))
		h.listening.Store(true)
	}
	for _, f := range files {
		if _, known := h.files[f.name]; !known && len(h.files) < 2*maxSurveyed {
			h.files[f.name] = expected{stub: f.stub}
		}
	}
}

// claim reports whether a file is to be pushed now. One that the job has opened isn't, since its reads would then go unheard.
func (h *heard) claim(name tree.Link, habits []habit) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	file, known := h.files[name]
	if !known || file.pushed {
		return false
	}
	h.files[name] = expected{file.stub, true, habits}
	return true
}

// listen returns when a shift has ended.
func (u *guiding) listen(s *shift) {
	for monitor.Sleep(s.ctx, newsInterval) {
		s.AwaitNews()
		u.hear()
	}
	h := &u.heard
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.from == s {
		h.from, h.files = nil, nil
		h.listening.Store(false)
	}
}

// hearing puts the files that the job has read from the kernel before one that it reads from the view.
func (u *guiding) hearing(_ context.Context, e readEvent) readEvent {
	u.hear()
	return e
}

// hear tells the policies of the pushed files that the job has opened, as if it had read them whole.
func (u *guiding) hear() {
	h := &u.heard
	if !h.listening.Load() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.from == nil {
		return
	}
	now, useful := time.Now(), false
	h.from.News(func(name tree.Link) {
		file := h.files[name]
		if delete(h.files, name); !file.pushed {
			return
		}
		for _, habit := range file.habits { // Nothing shows whether the job has kept to it, and its followers must have the lookup.
			if tried, fits := habit.apply(name.Name); fits {
				u.trail.look(name.Parent, tried)
			}
		}
		ids := blocksOf(file.stub, make([]block.ID, 0, surveyedFile/block.Size))
		if first, _ := u.follow.noteRead(ids, name, now); first {
			u.credit(file.stub.Size)
		}
		for _, id := range ids {
			u.view.host.memory.Touch(id)
		}
		useful = true
	})
	if useful {
		h.from.idle.Reset(loaderIdle)
	}
}
