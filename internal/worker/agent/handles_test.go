package agent_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAHandleNeedsOneNameInTheSubtree(t *testing.T) {
	dirs := []string{"a", "b", "c"}
	r := newRig(t, func(top string) {
		write(t, top+"/file", 0o644, root, []byte("linked"))
		for _, dir := range dirs {
			require.NoError(t, os.Link(top+"/file", mkdir(t, top+"/"+dir+"/below", 0o755, root)+"/file"))
		}
		mkdir(t, top+"/without", 0o755, root)
	})
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, r.mount(t, root)+"/file", 0)
	require.NoError(t, err)
	openIn := func(subtree string) error {
		top, err := unix.Open(r.mount(t, root, "--subtree", subtree), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(top)
		fd, err := unix.OpenByHandleAt(top, handle, unix.O_CLOEXEC)
		if err == nil {
			unix.Close(fd)
		}
		return err
	}
	for _, dir := range dirs {
		assert.NoError(t, openIn(dir), dir)
	}
	assert.ErrorIs(t, openIn("without"), unix.ESTALE)
}
