// Package backup keeps a copy of a catalog among other files in one directory. A catalog's
// files never change, so each is copied once. docs/formats/source.md has the format.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	prefix    = ".farsnap-catalog"
	indexName = prefix + ".json"
	format    = 1
)

// index is what makes the files a copy. It is replaced in one step.
type index struct {
	Snapshots []*pb.Snapshot    `json:"snapshots"`
	Files     map[string]string `json:"files"` // paths in the catalog, by name here
}

// load takes a damaged index for none.
func load(dir string) (index, error) {
	var x index
	err := durable.Load(filepath.Join(dir, indexName), format, &x)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return index{}, nil
	}
	return x, err
}

// Snapshots returns those of the copy in dir, if there is one.
func Snapshots(dir string) (tree.History, error) {
	x, err := load(dir)
	return pb.History(x.Snapshots), err
}

// Save brings the copy in dir up to date, and returns its snapshots. A failure or a crash
// leaves the last one. It replaces scratch, which is on the catalog's file system. It takes at most
// spare bytes of free space, and uses the room beyond that. Without its gate it can only add files, which the next Save deletes.
func Save(ctx context.Context, c *catalog.Catalog, scratch, dir string, gate durable.Gate, spare int64) (_ tree.History, err error) {
	last, err := load(dir)
	if err != nil {
		return nil, err
	}
	// A crash may have left either.
	if err := cmp.Or(os.RemoveAll(scratch), prune(dir, gate, last)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	snapshots, err := c.Checkpoint(scratch)
	if err != nil {
		return nil, err
	}
	next := index{Snapshots: pb.FromHistory(snapshots), Files: map[string]string{}}
	defer keepFootprint(ctx, dir)()
	if err := cmp.Or(next.add(ctx, scratch, dir, last, spare), durable.SyncDir(dir)); err != nil {
		return nil, errors.Join(err, prune(dir, gate, last))
	}
	if err := WithRoom(dir, func() error { return gate.Save(filepath.Join(dir, indexName), format, next) }); err != nil {
		return nil, err // Either index may be there now.
	}
	return snapshots, prune(dir, gate, next)
}

// add lists the files below from, and copies those that the last copy lacks.
func (x index) add(ctx context.Context, from, dir string, last index, spare int64) error {
	var missing []string
	var bytes int64
	err := fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A catalog that was wiped uses its paths again.
		name := fmt.Sprintf("%s-%x", prefix, xxh3.HashString128(fmt.Sprint(path, " ", info.Size(), " ", info.ModTime().UnixNano())).Bytes())
		x.Files[name] = path
		if kept, err := os.Stat(filepath.Join(dir, name)); err != nil || kept.Size() != info.Size() || last.Files[name] == "" {
			missing, bytes = append(missing, name), bytes+info.Size()
		}
		return nil
	})
	if err == nil && bytes > spare {
		if room := Room(dir); bytes > spare+room-min(room, Slack) {
			return fmt.Errorf("%w: the copy needs %d more bytes, and %d are set aside", unix.ENOSPC, bytes, room)
		}
		err = spend(dir, bytes)
	}
	for i := 0; i < len(missing) && err == nil; i++ {
		err = WithRoom(dir, func() error {
			return copyFile(ctx, filepath.Join(from, x.Files[missing[i]]), filepath.Join(dir, missing[i]))
		})
	}
	return err
}

// keepFootprint returns what gives the room the space that the copy has freed since. The next SetAside reports a failure.
func keepFootprint(ctx context.Context, dir string) func() {
	before := Footprint(dir)
	return func() {
		if Footprint(dir) < before {
			_ = SetAside(ctx, dir, before)
		}
	}
}

// Retire deletes the copy in dir, and keeps its space for the next.
func Retire(ctx context.Context, dir string, gate durable.Gate) error {
	defer keepFootprint(ctx, dir)()
	return Remove(dir, gate)
}

// Restore makes the catalog what the copy in dir was.
func Restore(ctx context.Context, c *catalog.Catalog, dir string) error {
	x, err := load(dir)
	if err != nil {
		return err
	}
	return c.Replace(func(into string) error {
		for name, path := range x.Files {
			to := filepath.Join(into, path)
			if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
				return err
			}
			if err := copyFile(ctx, filepath.Join(dir, name), to); err != nil {
				return err
			}
		}
		return nil
	})
}

// Remove deletes the copy in dir.
func Remove(dir string, gate durable.Gate) error {
	if _, err := load(dir); err != nil {
		return err
	}
	err := gate.Remove(filepath.Join(dir, indexName))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = prune(dir, gate, index{})
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// prune deletes the files that the index doesn't list.
func prune(dir string, gate durable.Gate, x index) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return x.Files[e.Name()] != "" }) {
		if strings.HasPrefix(entry.Name(), prefix+"-") && entry.Type().IsRegular() {
			err = cmp.Or(err, gate.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func copyFile(ctx context.Context, from, to string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Sync(), out.Close())
}

// IsDamage reports whether Restore's error lies in the copy, so that another try would fail too.
func IsDamage(err error) bool {
	return errors.Is(err, catalog.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || durable.IsReadError(err)
}
