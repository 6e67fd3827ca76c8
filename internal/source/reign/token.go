package reign

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"farsnap/internal/base/durable"
)

// patience is how long a step waits for the shared file system.
const patience = 10 * time.Second

var errHung = errors.New("source.catalog_copy doesn't answer")

// token is an empty file. Its name has all of this, so that one rename both changes it and proves the reign.
type token struct {
	step      uint64    // makes each name new
	given     uint64    // the highest number of any snapshot
	releasing uint64    // the key of the hold that is being released, or 0
	barred    [6]uint64 // the keys of the releases that earlier reigns left unfinished, latest first
}

const tokenName = "token1-%d-%d-%x-%x-%x-%x-%x-%x-%x" // 1 is the format

func (t token) name() string {
	b := t.barred
	return fmt.Sprintf(tokenName, t.step, t.given, t.releasing, b[0], b[1], b[2], b[3], b[4], b[5])
}

// tokenIn answers ErrLost if dir has none.
func tokenIn(dir string) (t token, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return t, err
	}
	for _, e := range entries {
		b := &t.barred
		_, err := fmt.Sscanf(e.Name(), tokenName, &t.step, &t.given, &t.releasing, &b[0], &b[1], &b[2], &b[3], &b[4], &b[5])
		if err == nil && t.name() == e.Name() {
			return t, nil
		}
	}
	return token{}, ErrLost
}

// inherited returns the token as the next reign gets it.
func (t token) inherited() token {
	if t.releasing != 0 && !slices.Contains(t.barred[:], t.releasing) {
		copy(t.barred[1:], t.barred[:])
		t.barred[0] = t.releasing
	}
	t.releasing = 0
	return t
}

// Reign is one machine's time as the taker. Its methods may be called at once.
type Reign struct {
	Holder
	dir   string
	first token
	token chan token // whoever is renaming it has taken it out
}

func newReign(p Place, h Holder, t token) *Reign {
	r := &Reign{Holder: h, dir: p.folder(h.Number), first: t, token: make(chan token, 1)}
	r.token <- t
	return r
}

// Folder returns the reign's own directory, which stands in for source.catalog_copy.
func (r *Reign) Folder() string { return r.dir }

// Gate is for changes to files outside the reign's folder. The next reign removes it before it begins.
func (r *Reign) Gate() durable.Gate { return durable.Gate(filepath.Join(r.dir, gateDir)) }

// GivenBefore returns the highest number that an earlier reign may have given to a snapshot.
func (r *Reign) GivenBefore() uint64 { return r.first.given }

// Confirm shows that the reign lasted until some time during the call.
func (r *Reign) Confirm(ctx context.Context) error { return r.step(ctx, func(*token) {}) }

// Give comes before a snapshot gets its number, which no later reign then gives.
func (r *Reign) Give(ctx context.Context, number uint64) error {
	return r.step(ctx, func(t *token) { t.given = max(t.given, number) })
}

// Release implements driver.Fence.
func (r *Reign) Release(ctx context.Context, key uint64, release func() error) error {
	if err := r.step(ctx, func(t *token) { t.releasing = key | 1 }); err != nil {
		return err
	}
	err := release()
	_ = r.step(context.WithoutCancel(ctx), func(t *token) { t.releasing = 0 }) // A failure only leaves it barred.
	return err
}

// Barred implements driver.Fence.
func (r *Reign) Barred(key uint64) bool { return slices.Contains(r.first.barred[:], key|1) }

// step renames the token. One that is given up on may still happen, so at most one thread hangs.
func (r *Reign) step(ctx context.Context, change func(*token)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errHung)
	defer cancel()
	done := make(chan error, 1)
	select {
	case t := <-r.token:
		go func() {
			done <- r.rename(&t, change)
			r.token <- t
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *Reign) rename(t *token, change func(*token)) error {
	was, next := *t, *t
	change(&next)
	next.step++
	err := os.Rename(filepath.Join(r.dir, was.name()), filepath.Join(r.dir, next.name()))
	if errors.Is(err, fs.ErrNotExist) { // A file server may have lost a rename that wasn't synced, or made one that seemed to fail.
		if was, err = tokenIn(r.dir); err == nil {
			next.step = max(next.step, was.step) + 1
			err = os.Rename(filepath.Join(r.dir, was.name()), filepath.Join(r.dir, next.name()))
		}
	}
	if was.step = next.step; err == nil && (was != next || t.given != next.given) {
		err = durable.SyncDir(r.dir)
	}
	if err == nil {
		*t = next
	}
	return err
}
