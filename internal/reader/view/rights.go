package view

import (
	"context"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// Restrict keeps the view's guesses to what a user may list and read, since its counters would
// tell them of other files. Call it before any read.
func (v *View) Restrict(user access.User) { v.rights = user }

func (v *View) mayGuess(a *tree.Attr) bool {
	return v.rights.May(a, access.Read) && (!a.IsDir() || v.rights.May(a, access.Search))
}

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
