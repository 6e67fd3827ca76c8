package slurm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/layer"
)

var games = &pb.Borrower{Uid: 5, Gids: []uint32{60}}

func homeOfGames(t *testing.T) string {
	testenv.NeedRoot(t)
	home := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(home), 0o755))
	require.NoError(t, os.Chown(home, int(games.Uid), -1))
	return home
}

// fakeController has job 1 complete once job 2 has begun. It keeps a job's AdminComment in a file named by its id.
func fakeController(t *testing.T) (comments string) {
	comments = t.TempDir()
	for name, script := range map[string]string{
		"scontrol": `printf %s "${3#AdminComment=}" >"${2#JobId=}"`,
		"squeue": `id=${4#--jobs=}; case $* in
			*--states=COMPLETING*) printf '1|COMPLETING|15|10|20|%s\036\n' "$(cat 1)" ;;
			*exit_code*) id=${5#--jobs=}; printf '%s|RUNNING|0|%s0|0|%s\036\n' $id $id "$(cat $id)" ;;
			*NumNodes*) echo 1 ;;
			*admin_comment*) printf '%s %s\036\n' $id "$(cat $id)" ;;
			*) id=${5#--jobs=}; echo $id 5 kestrel $id N/A N/A 0 RUNNING ;;
			esac`,
	} {
		require.NoError(t, os.WriteFile(comments+"/"+name, fmt.Appendf(nil, "#!/bin/sh\ncd '%s' || exit\n%s\n", comments, script), 0o700))
	}
	t.Setenv("PATH", comments+":"+os.Getenv("PATH"))
	return comments
}

func TestAJobKnowsItsPredecessorByAnyPath(t *testing.T) {
	home, comments := homeOfGames(t), fakeController(t)
	require.NoError(t, os.Symlink(".", home+"/link"))
	require.NoError(t, os.Symlink("new/kept", home+"/short"))
	require.NoError(t, os.WriteFile(comments+"/1", []byte("grant 17"), 0o600))
	cfg := &config.Config{Agent: &config.Agent{Dir: t.TempDir()}}
	require.NoError(t, record{Writable: writable{Dir: []byte(home + "/link/new/kept")}}.save(cfg, "1"))
	require.NoError(t, (&step{job: "1", borrower: games}).awaitPredecessors(t.Context(), cfg, afterlife))
	predecessor := func(dir string) string {
		found, err := findPlace(t.Context(), home+dir, games)
		require.NoError(t, err)
		id, err := (&step{job: "2", borrower: games}).findPredecessor(t.Context(), notesOf(home+dir, found.Inode))
		require.NoError(t, err)
		return id
	}
	for _, dir := range []string{"/link/new/kept/", "/new/kept", "/short", "/short/../kept"} {
		assert.Equal(t, "1", predecessor(dir), dir)
	}
	assert.Empty(t, predecessor("/new/other"))

	noted, err := os.ReadFile(comments + "/1")
	require.NoError(t, err)
	markJob(t.Context(), "1", keepsNote+"0")
	left, _ := os.ReadFile(comments + "/1")
	assert.Equal(t, "grant 17,farsnap:keeps=0", string(left))

	// These are an earlier release's.
	notes := strings.Split(string(noted), ",")
	require.NoError(t, os.WriteFile(comments+"/1", []byte(notes[1]), 0o600))
	assert.Equal(t, "1", predecessor("/link/new/kept"))
	require.NoError(t, os.WriteFile(comments+"/1", []byte(keepsNote+"0,"+notes[2]), 0o600))
	assert.Empty(t, predecessor("/new/kept"))
}

func TestTheAgentGetsADirectoryWithAndWithoutLinks(t *testing.T) {
	home, _ := homeOfGames(t), fakeController(t)
	require.NoError(t, os.Symlink(".", home+"/link"))
	cfg := &config.Config{Agent: &config.Agent{Dir: t.TempDir()}}
	for given, resolved := range map[string]string{"/link/kept": "/kept", "/plain": "/plain"} {
		require.NoError(t, record{Pin: new(""), Writable: writable{Dir: []byte(home + given)}}.save(cfg, "1"))
		for _, which := range []string{"first step", "later step"} {
			s, request := &step{job: "1", alloc: true, borrower: games}, &pb.ViewRequest{Borrower: games}
			require.NoError(t, s.awaitPredecessors(t.Context(), cfg, afterlife))
			var err error
			s.submitted, err = s.record(t.Context(), cfg)
			require.NoError(t, err)
			require.NoError(t, s.askForLayer(cfg, request))
			assert.Equal(t, home+given, string(request.Writable.Keep), which)
			assert.Equal(t, home+resolved, string(request.Writable.Resolved), which)
		}
	}
}

// onWrite is a writer that acts on what it is told.
type onWrite func(string)

func (f onWrite) Write(p []byte) (int, error) {
	f(string(p))
	return len(p), nil
}

func TestARunWaitsForACompletingJob(t *testing.T) {
	home, comments := homeOfGames(t), fakeController(t)
	waits := func(dir string) (waited bool) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, os.WriteFile(comments+"/1", []byte(notesOf(dir, 0)[0]), 0o600))
		err := AwaitCompleting(ctx, dir, onWrite(func(string) { waited = true; cancel() }))
		assert.Equal(t, waited, err != nil, "a wait that is cut short refuses the job")
		return waited
	}
	assert.False(t, waits(home), "no Slurm job has had it")
	_, err := findPlace(t.Context(), home+"/kept", games)
	require.NoError(t, err)
	mark := filepath.Join(home, "kept", layer.SlurmMark)
	require.NoError(t, os.Mkdir(filepath.Dir(mark), 0o700), "a job that may yet be refused leaves nothing there")
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	assert.True(t, waits(home+"/kept"))

	t.Setenv("SLURM_JOB_ID", "1")
	t.Setenv("SLURMD_NODENAME", "worker-0")
	assert.False(t, waits(home+"/kept"), "that is its own job")
	t.Setenv("SLURM_JOB_ID", "")
	t.Setenv("PATH", "")
	assert.False(t, waits(home+"/kept"), "this machine has no Slurm")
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
