package durable_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
)

type state struct {
	Name   string
	Number uint64
}

// sample has characters that JSON escapes, and a number that a float would round.
var sample = state{Name: "<a&b>\u2028\"", Number: 1<<64 - 1}

func saved(t testing.TB) (path string, text []byte) {
	path = filepath.Join(t.TempDir(), "state.json")
	require.NoError(t, durable.Save(path, 1, sample))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, text
}

func TestSaveReplacesTheFileAndLeavesNoOther(t *testing.T) {
	path, _ := saved(t)
	var got state
	require.NoError(t, durable.Load(path, 1, &got))
	assert.Equal(t, sample, got)

	require.NoError(t, durable.Save(path, 1, state{Number: 2}))
	require.Error(t, durable.Save(path, 1, func() {}))
	require.NoError(t, durable.Load(path, 1, &got))
	assert.Equal(t, state{Number: 2}, got)

	files, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, files, 1)
	info, err := files[0].Info()
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestLoadTellsAbsenceFromDamageAndFromAnotherFormat(t *testing.T) {
	path, text := saved(t)
	var got state
	require.ErrorIs(t, durable.Load(path+".other", 1, &got), fs.ErrNotExist)

	err := durable.Load(path, 2, &got)
	require.ErrorContains(t, err, "has format 1")
	require.NotErrorIs(t, err, durable.ErrDamaged)

	for i := range len(text) - 1 { // The last byte is a newline.
		require.NoError(t, os.WriteFile(path, text[:i], 0o600))
		require.ErrorIs(t, durable.Load(path, 1, &got), durable.ErrDamaged, "cut at %d", i)
		text[i] ^= 1
		require.NoError(t, os.WriteFile(path, text, 0o600))
		require.ErrorIs(t, durable.Load(path, 1, &got), durable.ErrDamaged, "flip at %d", i)
		text[i] ^= 1
	}
	assert.Zero(t, got)
}

func FuzzLoad(f *testing.F) {
	path, text := saved(f)
	f.Add(text)
	f.Add([]byte(`null`))
	f.Add([]byte(`{"format":1,"state":{},"checksum":""}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		require.NoError(t, os.WriteFile(path, text, 0o600))
		var got state
		if durable.Load(path, 1, &got) == nil {
			assert.Equal(t, sample, got)
		}
	})
}
