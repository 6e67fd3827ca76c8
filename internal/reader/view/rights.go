package view

import (
	"context"
	"sync"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// Restrict keeps the view's guesses to what a user may list and read, since its counters would
// tell them of other files. Call it before any read.
func (v *View) Restrict(user access.User) { v.rights = user }

func (v *View) mayGuess(a *tree.Attr) bool { return v.rights.MayOpen(a) }

// mayGuessIn is for a directory that the job has come through.
func (v *View) mayGuessIn(dir tree.Ino) bool {
	if v.rights.UID == 0 {
		return true
	}
	e, err := v.dirEntry(v.ctx, dir)
	return err == nil && v.mayGuess(&e.Attr)
}

// walkGuessable is Walk over what the view may guess at. After an error, part of that is still worth having.
func (v *View) walkGuessable(ctx context.Context, dir tree.Ino, visit func(path []byte, e *tree.Entry) (descend bool)) {
	if v.mayGuessIn(dir) {
		_ = v.Walk(ctx, dir, func(path []byte, e *tree.Entry) (bool, error) { return v.mayGuess(&e.Attr) && visit(path, e), nil })
	}
}

// maxEntered bounds the directories that are remembered. They are forgotten all at once.
const maxEntered = 1 << 16

// entered has the directories that the job has looked up itself, and whose names are thus no secret from its user.
type entered struct {
	mu   sync.Mutex
	dirs map[tree.Ino]bool
}

func (e *entered) add(dir tree.Ino) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.dirs == nil || len(e.dirs) == maxEntered {
		e.dirs = map[tree.Ino]bool{}
	}
	e.dirs[dir] = true
}

func (e *entered) has(dir tree.Ino) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.dirs[dir]
}
