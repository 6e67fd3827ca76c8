package mounts

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

func TestAPathIsPrivateOnlyBelowADirectoryThatKeepsOthersOut(t *testing.T) {
	testenv.NeedRoot(t)
	const user = 4001
	dir, err := os.MkdirTemp("/tmp", "") // That of a test lies in a closed one.
	require.NoError(t, err)
	defer os.Remove(dir)
	for _, c := range []struct {
		owner   int
		mode    os.FileMode
		private bool
	}{{user, 0o700, true}, {0, 0o744, true}, {user, 0o710, false}, {user, 0o701, false}, {user + 1, 0o700, false}} {
		require.NoError(t, errors.Join(os.Chown(dir, c.owner, c.owner), os.Chmod(dir, c.mode)))
		assert.Equal(t, c.private, Table{}.closedAbove(dir+"/jobs/view", user) != nil, c)
		assert.Empty(t, Table{}.closedAbove(dir, user), "a mount hides its own mount point")
	}
}
