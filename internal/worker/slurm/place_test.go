package slurm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
)

var games = &pb.Borrower{Uid: 5, Gids: []uint32{60}}

func homeOfGames(t *testing.T) string {
	testenv.NeedRoot(t)
	home := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(home), 0o755))
	require.NoError(t, os.Chown(home, int(games.Uid), -1))
	return home
}

// fakeController lists each job as running on one node.
func fakeController(t *testing.T) {
	dir := t.TempDir()
	const squeue = `#!/bin/sh
case $* in
*NumNodes*) echo 1 ;;
*) id=${5#--jobs=}; echo $id 5 kestrel $id N/A N/A 0 RUNNING ;;
esac
`
	require.NoError(t, os.WriteFile(dir+"/squeue", []byte(squeue), 0o700))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

func TestTheAgentGetsADirectoryWithoutLinks(t *testing.T) {
	fakeController(t)
	home := homeOfGames(t)
	require.NoError(t, os.Symlink(".", home+"/link"))
	cfg := &config.Config{Agent: &config.Agent{Dir: t.TempDir()}}
	for given, resolved := range map[string]string{"/link/kept": "/kept", "/plain": "/plain"} {
		require.NoError(t, record{Pin: new(""), Writable: writable{Dir: []byte(home + given)}}.save(cfg, "1"))
		for _, which := range []string{"first step", "later step"} {
			s, request := &step{job: "1", alloc: true, borrower: games}, &pb.ViewRequest{Borrower: games}
			_, err := s.placeKept(t.Context(), cfg, afterlife)
			require.NoError(t, err)
			s.submitted, err = s.record(t.Context(), cfg)
			require.NoError(t, err)
			require.NoError(t, s.askForLayer(cfg, request))
			assert.Equal(t, home+resolved, string(request.Writable.Keep), which)
		}
	}
}

func TestAWrappersChildHoldsNoCommand(t *testing.T) {
	gate := t.TempDir() + "/gate"
	require.NoError(t, unix.Mkfifo(gate, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := command(ctx, "sh", "-c", `cat "$0"; true`, gate)
		ended <- err
	}()
	holder, err := os.OpenFile(gate, os.O_WRONLY, 0) // It returns once the child runs.
	require.NoError(t, err)
	defer holder.Close()
	cancel()
	rescue := time.AfterFunc(time.Minute, func() { holder.Close() })
	require.Error(t, <-ended)
	assert.True(t, rescue.Stop(), "it waited for the child")
}

func TestOnlyTheUserFollowsTheirPath(t *testing.T) {
	home := homeOfGames(t)
	require.NoError(t, os.MkdirAll(home+"/roots/secret", 0o700))
	for _, dir := range []string{"/roots/secret", "/roots/new"} {
		found, err := findPlace(t.Context(), home+dir, games)
		require.NoError(t, err)
		assert.Zero(t, found, dir)
	}
	assert.NoDirExists(t, home+"/roots/new")

	inherited, err := unix.Open("/", unix.O_PATH, 0)
	require.NoError(t, err)
	defer unix.Close(inherited)
	found, err := findPlace(t.Context(), fmt.Sprint("/proc/self/fd/", inherited, home), games)
	require.NoError(t, err)
	assert.Zero(t, found, "it has root's descriptor")
}

func TestAHungDirectoryFailsItsJob(t *testing.T) {
	testenv.NeedFUSE(t)
	home := homeOfGames(t)
	silent, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(silent)
	require.NoError(t, unix.Mount("silent", home, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=5,group_id=60", silent)))
	defer func() { _ = unix.Unmount(home, unix.MNT_DETACH) }()
	ctx, cancel := context.WithTimeout(t.Context(), retryInterval)
	defer cancel()
	_, err = findPlace(ctx, home+"/kept", games)
	require.ErrorContains(t, err, "didn't answer")
	assert.NotErrorAs(t, err, &outageError{})
}
