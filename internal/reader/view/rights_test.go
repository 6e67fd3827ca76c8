package view_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/model/access"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
)

func TestLookAheadHasItsUsersRights(t *testing.T) {
	const open, secret = 40, 100_000
	r := up(t)
	top := r.write("next", "new")
	for i := range open {
		require.NoError(t, os.WriteFile(fmt.Sprint(top, "/", i), []byte("x"), 0o644))
	}
	require.NoError(t, os.Mkdir(top+"/closed", 0o700))
	require.NoError(t, os.Mkdir(top+"/unlisted", 0o711))
	for name, mode := range map[string]os.FileMode{"closed/1": 0o644, "unlisted/1": 0o644, "private": 0o600} {
		require.NoError(t, os.WriteFile(filepath.Join(top, name), make([]byte, secret), mode))
	}
	require.NoError(t, os.Rename(r.finish(top), filepath.Join(r.source, "snapshot-2")))
	r.Run(lab.Source, "snapshot", "--wait")
	v, err := r.tryOpen(view.NewHost(r.site, 64<<20), lease.Request{}, view.Options{LookAhead: true})
	require.NoError(t, err)
	v.Restrict(access.User{UID: 61002})
	for i := range open / 2 {
		_, err := read(t.Context(), v, r.find(v, fmt.Sprint(i)))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return v.Stats().LookAheadBytes > 0 }, 20*time.Second, time.Millisecond)
	assert.Less(t, v.Stats().LookAheadBytes, int64(secret))
}
