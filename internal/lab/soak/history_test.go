package soak_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	projects, filesEach = 30, 200
	changesEach         = 300           // of a snapshot
	logSize, logLine    = 2 << 20, 1000 // of the file that grows, which some projects have
)

// contents are the first bytes of a random stream, so a file that grows keeps them.
type contents struct {
	seed uint64
	size int
}

func (c contents) bytes() []byte {
	data := make([]byte, c.size)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(c.seed))
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// files is one snapshot's, by path.
type files map[string]contents

// history changes a live tree at random, and knows what is in it.
type history struct {
	testing.TB
	top    string
	random *rand.Rand
	live   files
}

func newHistory(t testing.TB, top string, random *rand.Rand) *history {
	h := &history{TB: t, top: top, random: random, live: files{}}
	for p := range projects {
		require.NoError(t, os.Mkdir(filepath.Join(top, project(p)), 0o755))
		for range filesEach {
			h.rewrite(h.newName(p))
		}
		if p%5 == 0 {
			h.live[project(p)+"/log"] = contents{seed: random.Uint64()}
			h.grow(project(p)+"/log", logSize)
		}
	}
	return h
}

func project(n int) string { return fmt.Sprint("project-", n) }

func (h *history) newName(p int) string { return fmt.Sprintf("%s/%x", project(p), h.random.Uint64()) }

// rewrite gives one file in a hundred several blocks.
func (h *history) rewrite(name string) {
	c := contents{h.random.Uint64(), h.random.IntN(16 << 10)}
	if h.random.IntN(100) == 0 {
		c.size = h.random.IntN(1 << 20)
	}
	h.live[name] = c
	require.NoError(h, os.WriteFile(filepath.Join(h.top, name), c.bytes(), 0o644))
}

func (h *history) grow(name string, by int) {
	c := h.live[name]
	c.size += by
	h.live[name] = c
	file, err := os.OpenFile(filepath.Join(h.top, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	require.NoError(h, err)
	_, err = file.Write(c.bytes()[c.size-by:])
	require.NoError(h, err)
	require.NoError(h, file.Close())
}

// change makes one snapshot's changes, and returns the tree as it then is.
func (h *history) change() files {
	names := slices.Sorted(maps.Keys(h.live))
	h.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for i, name := range names {
		switch other := h.newName(h.random.IntN(projects)); {
		case path.Base(name) == "log":
			h.grow(name, logLine)
		case i >= changesEach:
		case i%10 == 0:
			require.NoError(h, os.Rename(filepath.Join(h.top, name), filepath.Join(h.top, other)))
			h.live[other] = h.live[name]
			delete(h.live, name)
		case i%10 == 1:
			require.NoError(h, os.Remove(filepath.Join(h.top, name)))
			delete(h.live, name)
			h.rewrite(other)
		default:
			h.rewrite(name)
		}
	}
	return maps.Clone(h.live)
}

// below returns the files of a subtree, by their paths in it.
func (all files) below(subtree string) files {
	if subtree == "" {
		return all
	}
	some := files{}
	for name, c := range all {
		if rest, found := strings.CutPrefix(name, subtree+"/"); found {
			some[rest] = c
		}
	}
	return some
}

// checkNames fails unless a view lists just these files.
func (all files) checkNames(view fs.FS) error {
	var listed []string
	err := fs.WalkDir(view, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			listed = append(listed, name)
		}
		return err
	})
	if slices.Sort(listed); err == nil && !slices.Equal(listed, slices.Sorted(maps.Keys(all))) {
		return fmt.Errorf("its %d files aren't the snapshot's %d", len(listed), len(all))
	}
	return err
}

func (all files) checkFile(view fs.FS, name string) error {
	data, err := fs.ReadFile(view, name)
	if err == nil && !bytes.Equal(data, all[name].bytes()) {
		return fmt.Errorf("%s has wrong bytes", name)
	}
	return err
}
