package layer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
)

func TestACopyGoesToTheDirectoryThatItsJobStartedWith(t *testing.T) {
	own, other := uuid.UUID{1}, uuid.UUID{2}
	dirOf := func(id uuid.UUID) []byte {
		dir := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(dir, ownDir), 0o700))
		require.NoError(t, durable.Save(filepath.Join(dir, manifestFile), format, manifest{ID: id}))
		return []byte(dir)
	}
	for name, c := range map[string]struct {
		given, resolved  []byte
		elsewhere, stays bool
	}{
		"the link leads to another":    {given: dirOf(other), resolved: dirOf(own), stays: true},
		"the link is gone":             {given: []byte(t.TempDir() + "/gone"), resolved: dirOf(own), stays: true},
		"it has moved with a copy":     {given: dirOf(own), resolved: dirOf(own)},
		"the directory was made again": {given: dirOf(other), resolved: dirOf(other)},
		"the user has named another":   {given: dirOf(other), resolved: dirOf(own), elsewhere: true},
	} {
		o := receiveOrder{Save: saveOrder{Spec: Spec{Keep: c.given, Resolved: c.resolved}, Elsewhere: c.elsewhere}, Origin: origin{Kept: own}}
		require.Equal(t, string(map[bool][]byte{false: c.given, true: c.resolved}[c.stays]), o.dir(), name)
	}
}
