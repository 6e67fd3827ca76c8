package command

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"farsnap/internal/model/tree"
)

// claim is what the program has said of a file. Of several, the highest counts.
type claim uint8

const (
	unnamed claim = iota
	keptBytes
	anyChange
)

// claims are the program's answer. They don't change once the visits have begun.
type claims struct {
	inodes       map[tree.Ino]claim
	paths, trees map[string]claim
	toPath       map[string]map[string]bool // for a directory's path, its names that lead to those
}

func (t *top) parse(records []string) (claims, error) {
	c := claims{inodes: map[tree.Ino]claim{}, paths: map[string]claim{}, trees: map[string]claim{}, toPath: map[string]map[string]bool{}}
	for i, record := range records {
		if err := c.note(t, record); err != nil {
			return c, fmt.Errorf("record %d of the program's changes is %.300q: %w", i+1, record, err)
		}
	}
	return c, nil
}

func (c claims) note(t *top, record string) error {
	said := anyChange
	if rest, same := strings.CutPrefix(record, "same-bytes "); same {
		record, said = rest, keptBytes
	}
	kind, name, _ := strings.Cut(record, " ")
	if n, err := strconv.ParseUint(name, 10, 62); kind == "inode" && err == nil && n > 0 {
		ino := t.number(n)
		c.inodes[ino] = max(c.inodes[ino], said)
		return nil
	}
	if kind != "path" && kind != "tree" || !filepath.IsLocal(name) {
		return errors.New("expected `inode NUMBER`, or `path` or `tree` and a relative path within the snapshot")
	}
	name = path.Clean(name)
	c.paths[name] = max(c.paths[name], said)
	c.paths[path.Dir(name)] = max(c.paths[path.Dir(name)], said)
	if kind == "tree" {
		c.trees[name] = max(c.trees[name], said)
	}
	for name != "." && add(c.toPath, path.Dir(name), path.Base(name)) {
		name = path.Dir(name)
	}
	return nil
}

// add reports whether the member is new.
func add[K, V comparable](sets map[K]map[V]bool, key K, member V) bool {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	had := sets[key][member]
	sets[key][member] = true
	return !had
}

// markWays finds the way to each inode that the program or an audit has named, and to the stand-ins, whose paths Gaps needs.
func (w *worker) markWays(ctx context.Context) error {
	inos := slices.AppendSeq(slices.Collect(maps.Keys(w.inodes)), maps.Keys(w.doubted))
	if err := w.older.Inos(tree.FirstMadeUp, tree.LastIno, func(ino tree.Ino) bool { inos = append(inos, ino); return true }); err != nil {
		return err
	}
	slices.Sort(inos)
	return inShares(ctx, w, slices.Compact(inos), func(w *worker, inos []tree.Ino) error {
		for _, ino := range inos {
			if err := w.markWay(ino); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *worker) markWay(ino tree.Ino) error {
	w.steps.Add(1)
	links, err := w.older.Links(ino)
	if err != nil || ino == tree.Root {
		return err
	}
	for _, l := range links {
		w.mu.Lock()
		first := len(w.toInode[l.Parent]) == 0
		w.toInode[l.Parent] = append(w.toInode[l.Parent], l.Name)
		w.mu.Unlock()
		if first {
			if err := w.markWay(l.Parent); err != nil {
				return err
			}
		}
	}
	return nil
}
