package layer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

func TestAnUnsavedLayerIsKnownByEitherPath(t *testing.T) {
	at := func(keep, resolved string) Spec { return Spec{Keep: []byte(keep), Resolved: []byte(resolved)} }
	for name, c := range map[string]struct {
		earlier, next Spec
		refused       bool
	}{
		"the link has moved":       {at("/link/kept", "/disk/kept"), at("/link/kept/", "/spare/kept"), true},
		"a run follows":            {at("/link/kept", "/disk/kept"), at("/disk/kept", ""), true},
		"a run came first":         {at("/disk/kept", ""), at("/link/kept", "/disk/kept"), true},
		"two links":                {at("/link/kept", "/disk/kept"), at("/other/kept", "/disk/kept"), true},
		"an earlier release's job": {at("/link/kept", ""), at("/link/kept", "/disk/kept"), true},
		"another directory":        {at("/disk/kept", ""), at("/disk/other", ""), false},
		"no directory":             {at("/disk/kept", ""), at("", ""), false},
	} {
		c.earlier.JobFile = "1.json"
		s := &Set{layers: map[string]*layer{"id": {Spec: c.earlier, state: state{Stage: unsaved}, whole: true}}}
		assert.Equal(t, c.refused, s.awaitEarlier(t.Context(), c.next) != nil, name)
	}
}

func TestOnlyASlurmJobsCopyInMarksItsDirectory(t *testing.T) {
	testenv.NeedRoot(t)
	keep := t.TempDir()
	load := func(jobFile, subtree string) error {
		l := &layer{Spec: Spec{GIDs: []uint32{0}, Keep: []byte(keep), Lower: t.TempDir(), JobFile: jobFile, Base: Base{Subtree: []byte(subtree)}}, dir: t.TempDir()}
		require.NoError(t, os.MkdirAll(l.path(upperDir), 0o700))
		require.NoError(t, os.MkdirAll(l.path(topDir), 0o700))
		return l.load(t.Context(), Request{})
	}
	require.NoError(t, load("", ""))
	require.ErrorContains(t, load("1.json", "other"), "give that subtree")
	assert.NoFileExists(t, filepath.Join(keep, SlurmMark))
	require.NoError(t, load("1.json", ""))
	assert.FileExists(t, filepath.Join(keep, SlurmMark))
}
