package durable_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
)

func TestOnlyAReadErrorThatLastsIsDamage(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		sound, _ := saved(t)
		path := sound + ".link"
		require.NoError(t, os.Symlink("/proc/self/mem", path)) // Reading its start gives EIO.
		var got state
		require.ErrorIs(t, durable.Load(path, 1, &got), durable.ErrDamaged)

		time.AfterFunc(2500*time.Millisecond, func() { _ = os.Rename(sound, path) })
		require.NoError(t, durable.Load(path, 1, &got))
		require.Equal(t, sample, got)
	})
}
