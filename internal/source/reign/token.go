package reign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/stuck"
)

// patience is how long a step waits for the shared file system.
const patience = 10 * time.Second

// token is an empty file. Its name has all of this, so that one rename both changes it and proves the reign.
type token struct {
	name  string
	step  uint64 // makes each name new
	given uint64 // the highest number of any snapshot
}

const (
	tokenName   = "token%d-%d-%d" // Format 1 has more after that.
	tokenFormat = 2
)

func newToken(step, given uint64) token {
	return token{fmt.Sprintf(tokenName, tokenFormat, step, given), step, given}
}

// tokenIn answers ErrLost if dir has none.
func tokenIn(dir string) (token, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return token{}, err
	}
	for _, e := range entries {
		t, format := token{name: e.Name()}, 0
		if _, err := fmt.Sscanf(t.name, tokenName, &format, &t.step, &t.given); err != nil {
			continue
		} else if format > tokenFormat {
			return t, fmt.Errorf("%s has format %d; run the release that wrote it", filepath.Join(dir, t.name), format)
		}
		return t, nil
	}
	return token{}, ErrLost
}

// Reign is one machine's time as the taker. Its methods may be called at once.
type Reign struct {
	Holder
	place       Place
	dir         string
	givenBefore uint64
	calls       *stuck.Calls // one at a time, which guards token
	token       token
	seen        map[mark]time.Time // when LateReleases first saw each
}

func newReign(p Place, h Holder, t token) *Reign {
	return &Reign{Holder: h, place: p, dir: p.folder(h.Number), givenBefore: t.given, token: t, calls: stuck.New("source.catalog_copy", patience, 1)}
}

// Folder returns the reign's own directory, which stands in for source.catalog_copy.
func (r *Reign) Folder() string { return r.dir }

// Gate is for changes to files outside the reign's folder. The next reign removes it before it begins.
func (r *Reign) Gate() durable.Gate { return durable.Gate(filepath.Join(r.dir, gateDir)) }

// Bequeath saves a small state file for the next reign, at a path in a subdirectory of Folder.
func (r *Reign) Bequeath(ctx context.Context, name string, format int, state any) error {
	path := filepath.Join(r.dir, name)
	if err := r.Confirm(ctx); err != nil {
		return err
	}
	err := r.calls.Do(ctx, func() error {
		return r.place.withRoom(func() error {
			if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			return cmp.Or(durable.Save(path, format, state), durable.SyncDir(r.dir))
		})
	})
	return cmp.Or(err, r.Confirm(ctx))
}

// GivenBefore returns the highest number that an earlier reign may have given to a snapshot.
func (r *Reign) GivenBefore() uint64 { return r.givenBefore }

// Confirm shows that the reign lasted until some time during the call.
func (r *Reign) Confirm(ctx context.Context) error { return r.Give(ctx, 0) }

// Give comes before a snapshot gets its number, which no later reign then gives.
func (r *Reign) Give(ctx context.Context, number uint64) error {
	return r.calls.Do(ctx, func() error {
		err := r.rename(r.token, number)
		if errors.Is(err, fs.ErrNotExist) { // A file server may have lost a rename that wasn't synced, or made one that seemed to fail.
			var found token
			if found, err = tokenIn(r.dir); err == nil {
				err = r.rename(found, number)
			}
		}
		return err
	})
}

func (r *Reign) rename(was token, given uint64) error {
	next := newToken(max(was.step, r.token.step)+1, max(was.given, r.token.given, given))
	err := os.Rename(filepath.Join(r.dir, was.name), filepath.Join(r.dir, next.name))
	if err == nil && next.given > min(was.given, r.token.given) {
		err = durable.SyncDir(r.dir)
	}
	if err == nil {
		r.token = next
	}
	return err
}
