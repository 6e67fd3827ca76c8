package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
)

// Publication is what Publish did.
type Publication struct {
	Path      string    `json:"path"`
	Published time.Time `json:"published"`
	// Already says that the directory had been published as it is, and keeps its place in the order.
	Already bool `json:"already"`
}

// Publish puts a finished copy on disk and seals it, so that a source may adopt it. It needs no running source.
func Publish(ctx context.Context, path string) (Publication, error) {
	dir, err := abspath.Of(path)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	var done Publication
	if err == nil {
		done, err = publishAt(ctx, dir)
	}
	if err != nil {
		return done, fmt.Errorf("publish %q: %w", path, err)
	}
	return done, nil
}

func publishAt(ctx context.Context, dir string) (Publication, error) {
	folder := filepath.Dir(dir)
	if folder == dir {
		return Publication{}, errors.New("it is the root directory; give the top of a copy")
	}
	around, err := lstat(folder)
	if err != nil {
		return Publication{}, err
	}
	t, err := openTop(dir)
	if err != nil {
		return Publication{}, err
	}
	defer t.Close()
	if err := unix.Access(folder, unix.W_OK); err != nil {
		return Publication{}, fmt.Errorf("can't write its seal in %q: %w; run this as that directory's owner, where it is writable", folder, err)
	}
	k, err := parsePattern(filepath.Join(folder, "*")).kindOf(dir, t)
	if err != nil {
		return Publication{}, err
	}
	found, err := t.settle(ctx, k)
	if err != nil {
		return Publication{}, err
	}
	var topChanged int64
	if t.mount != around.Mnt_id && t.Subvolume == none && k != plainCopy {
		topChanged = t.ctime.Time().UnixNano()
	}
	// A repeated call mustn't move an old copy ahead of newer ones. Images that differ can have one fingerprint.
	if old, _ := sealOf(dir, around.Uid); old != nil && old.isOf(t.identity) && old.isUnchanged(found) && cmp.Or(old.TopChanged, topChanged) == cmp.Or(topChanged, old.TopChanged) && k != image {
		return Publication{dir, old.Published, true}, durable.SyncDir(folder)
	}
	last, ofMounts, orphans, err := sealsIn(folder, around.Uid)
	if err != nil {
		return Publication{}, err
	}
	next := seal{later(time.Now().UTC(), last.Add(time.Nanosecond)), t.Birth, t.Subvolume, topChanged, found}
	// A mount's seal goes by name, so one that has rotated has left it behind. The last one's tree may just be unchanged.
	i := slices.IndexFunc(ofMounts, func(old *seal) bool {
		return old.TopChanged == topChanged && old.isOf(t.identity) && old.isUnchanged(found)
	})
	rotated := i >= 0 && topChanged != 0 && k != image && ofMounts[i].Published.Before(last)
	if rotated {
		next.Published = ofMounts[i].Published
	}
	path, err := sealPath(dir)
	if err == nil && topChanged != 0 { // This copy outlasts the next use of the name.
		err = durable.SaveForAll(fmt.Sprint(path, "-", next.Published.UnixNano()), sealFormat, next)
	}
	if err == nil {
		err = durable.SaveForAll(path, sealFormat, next)
	}
	if err != nil {
		return Publication{}, err
	}
	for orphan := range orphans {
		_ = os.Remove(orphan) // It does no harm, and the next call tries again.
	}
	return Publication{dir, next.Published, rotated}, nil
}

// settle syncs a tree between two walks, which must agree.
func (t *top) settle(ctx context.Context, k kind) (fingerprint, error) {
	before, err := t.fingerprint(ctx)
	if err == nil {
		err = t.awaitWrites(ctx, k)
	}
	var after fingerprint
	if err == nil {
		// From a tick after the last change, any write must change a ctime.
		monitor.Sleep(ctx, min(t.tick(), t.tick()-time.Since(time.Unix(0, before.Changed))))
		after, err = t.fingerprint(ctx)
	}
	if errors.Is(err, errChanging) || err == nil && after != before {
		err = errors.New("it is still being written; publish it once the copying has succeeded")
	}
	return after, err
}

func (t *top) fingerprint(ctx context.Context) (f fingerprint, err error) {
	err = walkPast(ctx, t, ".", func(e entry) error {
		f.add(e)
		return visitNothing(e)
	}, func(uint64, error) error {
		f.Partial = true
		return nil
	})
	return f, err
}

// keptMountSeals is how many seals of mounts outlast their mount points. Nothing shows whether a device is gone.
const keptMountSeals = 1024

// sealsIn returns the time of the last publication in a folder, the seals of mounts there, latest first, and the seals whose directories are gone.
func sealsIn(folder string, owner uint32) (last time.Time, ofMounts []*seal, orphans map[string]bool, err error) {
	before, err := lstat(folder)
	if err != nil {
		return last, nil, nil, err
	}
	entries, err := os.ReadDir(folder)
	orphans = map[string]bool{}
	named := map[string]*seal{}
	for _, e := range entries {
		if path := filepath.Join(folder, e.Name()); isSeal(e.Name()) {
			if s, err := loadSeal(path, owner); err == nil {
				last, orphans[path] = later(last, s.Published), true
				if strings.HasPrefix(e.Name(), namedSeal) {
					named[path] = s
				}
			}
		}
	}
	for _, e := range entries {
		if !e.IsDir() {
			continue
		}
		dir := filepath.Join(folder, e.Name())
		delete(orphans, mountSealPath(dir))
		path, unknown := sealPath(dir)
		if delete(orphans, path); unknown != nil {
			clear(orphans)
		}
	}
	latest := slices.SortedFunc(maps.Keys(named), func(a, b string) int { return named[b].Published.Compare(named[a].Published) })
	for _, path := range latest[:min(len(latest), keptMountSeals)] {
		ofMounts = append(ofMounts, named[path])
		delete(orphans, path)
	}
	if after, unknown := lstat(folder); unknown != nil || after.Ctime != before.Ctime { // A rotation may have hidden one.
		clear(orphans)
	}
	return last, ofMounts, orphans, err
}
