// Package frozen holds each release to the directories that earlier ones wrote.
// They are zip files in a package's testdata/frozen, and are never replaced.
package frozen

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
)

const (
	archives = "testdata/frozen"
	// freezeVariable names an archive to add, of what this release writes.
	freezeVariable = "FARSNAP_FREEZE"
)

// Format is a disk format, with a sample of data.
type Format struct {
	// Write puts the sample in an empty directory.
	Write func(t *testing.T, dir string)
	// Read opens dir as a daemon would, and requires that all of the sample is there.
	// It returns the error of opening.
	Read func(t *testing.T, dir string) error
	// Supersede gives dir the version that follows this release's. It is nil for a
	// format that has none of its own.
	Supersede func(t *testing.T, dir string)
}

// Test reads what this release writes and a copy of each archive, and checks that
// a later version is refused with nothing touched.
func (f Format) Test(t *testing.T) {
	fresh := t.TempDir()
	f.Write(t, fresh)
	if name := os.Getenv(freezeVariable); name != "" {
		freeze(t, fresh, filepath.Join(archives, name+".zip"))
	}
	require.NoError(t, f.Read(t, fresh))

	paths, _ := filepath.Glob(filepath.Join(archives, "*.zip"))
	require.NotEmpty(t, paths, "set %s to add the first archive", freezeVariable)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { require.NoError(t, f.Read(t, thaw(t, path))) })
	}
	if f.Supersede != nil {
		dir := thaw(t, paths[len(paths)-1])
		f.Supersede(t, dir)
		RequireRefused(t, dir, func() error { return f.Read(t, dir) })
	}
}

// RequireRefused requires that open refuses dir as a later release's, and changes nothing in it.
func RequireRefused(t *testing.T, dir string, open func() error) {
	before := contents(t, dir)
	require.ErrorContains(t, open(), "run the release that wrote it")
	require.Equal(t, before, contents(t, dir))
}

// StateFile returns the Supersede of a directory whose version is in a state file
// of package durable, which now has that format.
func StateFile(name string, format int) func(*testing.T, string) {
	return func(t *testing.T, dir string) {
		require.NoError(t, durable.Save(filepath.Join(dir, name), format+1, "from a later release"))
	}
}

func freeze(t *testing.T, dir, path string) {
	require.NoFileExists(t, path, "an archive is never replaced")
	for name, data := range contents(t, dir) {
		require.False(t, bytes.Contains(data, []byte(filepath.Dir(dir))), "%s has a path of this machine", name)
	}
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	require.NoError(t, errors.Join(w.AddFS(os.DirFS(dir)), w.Close(), os.MkdirAll(archives, 0o755)))
	require.NoError(t, os.WriteFile(path, archive.Bytes(), 0o644))
}

func thaw(t *testing.T, path string) (dir string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, archive))
	return dir
}

func contents(t *testing.T, dir string) map[string][]byte {
	all := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		all[name] = nil
		if err == nil && !entry.IsDir() {
			all[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return all
}
