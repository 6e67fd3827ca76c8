// Package quorumtest lets tests put a catalog node back from an image of its disk.
package quorumtest

import (
	"io/fs"
	"os"
	"reflect"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// Image returns a copy of a running node's directory at one moment. The node can't tell it from its own files.
func Image(t testing.TB, dir string) string {
	for last := (fstest.MapFS)(nil); ; {
		files, err := read(os.DirFS(dir))
		if err != nil { // A file was replaced meanwhile.
			require.ErrorIs(t, err, fs.ErrNotExist)
		} else if reflect.DeepEqual(files, last) {
			image := t.TempDir()
			require.NoError(t, os.CopyFS(image, files))
			return image
		}
		last = files
	}
}

// read leaves out the mark, which would show a copy.
func read(dir fs.FS) (fstest.MapFS, error) {
	files := fstest.MapFS{}
	return files, fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || entry.Name() == "mark.json" {
			return err
		}
		data, err := fs.ReadFile(dir, path)
		files[path] = &fstest.MapFile{Data: data}
		return err
	})
}
