// Package labtest gives tests a lab of real processes.
package labtest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/site"
)

// commandTime bounds one command, so that a hang fails its test by name.
const commandTime = 3 * time.Minute

// raceReport begins what the race detector prints.
const raceReport = "WARNING: DATA RACE"

// DetectRaces gives a package's labs the race detector whenever its tests have it. It
// suits no test that bounds the daemons' memory or needs them to keep a pace.
var DetectRaces bool

// raceOptions keeps each command from lingering for a second.
var raceOptions = "atexit_sleep_ms=0 " + os.Getenv("GORACE")

var plainBinary, racingBinary = binary(false), binary(true)

// binary builds farsnap once. The go command keeps what it runs in its build cache, so
// all test processes share one build and leave nothing behind.
func binary(race bool) func() ([]byte, error) {
	return sync.OnceValues(func() ([]byte, error) {
		return exec.Command("go", "run", fmt.Sprint("-race=", race), "-exec=cat", "farsnap/cmd/farsnap").Output()
	})
}

// labProgram is Program, with the race detector as DetectRaces says.
func labProgram(t testing.TB) string {
	if !DetectRaces || !testenv.Racing() {
		return Program(t)
	}
	require.NoError(t, os.Setenv("GORACE", raceOptions))
	return install(t, racingBinary)
}

// Dir returns a temporary directory that every user can enter.
func Dir(t testing.TB) string {
	dir := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o755))
	return dir
}

// Lab is a lab that lasts for one test.
type Lab struct {
	*lab.Cluster
	t testing.TB
}

// Up starts a lab. Without a source in the options it has a small synthetic one.
// A data race in one of its processes fails the test.
func Up(t testing.TB, options lab.Options) *Lab {
	t.Helper()
	if options.Btrfs == nil && options.ZFS == nil && options.Directory == nil && options.Synthetic == nil {
		options.Synthetic = &config.Synthetic{Files: 2000, Seed: 1}
	}
	options.AcceptOneCopy = options.AcceptOneCopy || options.Stores == 1
	dir := Dir(t)
	if options.Program == "" {
		options.Program = labProgram(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), commandTime)
	defer cancel()
	t.Cleanup(func() { judgeLogs(t, dir) })
	c, err := lab.Up(ctx, dir, options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Down()) })
	return &Lab{Cluster: c, t: t}
}

// judgeLogs looks for races, and prints the logs' ends if the test has failed.
func judgeLogs(t testing.TB, dir string) {
	const excerpt = 4000
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if _, report, raced := bytes.Cut(text, []byte(raceReport)); raced {
			t.Errorf("%s has a data race:%s", filepath.Base(path), report[:min(len(report), excerpt)])
		} else if t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(path), text[max(len(text)-excerpt, 0):])
		}
	}
}

// Program returns the path of a farsnap binary that every user can run.
func Program(t testing.TB) string { return install(t, plainBinary) }

func install(t testing.TB, build func() ([]byte, error)) string {
	binary, err := build()
	require.NoError(t, err, "build farsnap")
	path := filepath.Join(Dir(t), "farsnap")
	// Another test's fork would keep the file open for writing, and exec would fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, binary, 0o755))
	return path
}

// Command returns a farsnap command that uses the named process's config.
func (l *Lab) Command(as string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), commandTime)
	l.t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, l.Options.Program, args...)
	cmd.Env, cmd.Dir = append(os.Environ(), "FARSNAP_CONFIG="+l.Config(as)), "/"
	return cmd
}

// Run runs such a command, which must succeed, and returns its output.
func (l *Lab) Run(as string, args ...string) string {
	l.t.Helper()
	return Output(l.t, l.Command(as, args...))
}

// Output runs any command, which must succeed, and returns its output.
func Output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	require.NoError(t, err, "%q: %s", cmd.Args, &stderr)
	return string(output)
}

// RunJSON is Run with --json, and decodes the output into report.
func (l *Lab) RunJSON(report any, as string, args ...string) {
	l.t.Helper()
	require.NoError(l.t, json.Unmarshal([]byte(l.Run(as, append(args, "--json")...)), report))
}

// Site connects as worker 0, for the rest of the test.
func (l *Lab) Site() *site.Site {
	l.t.Helper()
	cfg, err := config.Load(l.WorkerConfig(0))
	require.NoError(l.t, err)
	s, err := site.FromConfig(cfg)
	require.NoError(l.t, err)
	l.t.Cleanup(s.Close)
	return s
}

// Moved returns how many bytes crossed the link to the destination during do.
func (l *Lab) Moved(do func()) int64 {
	l.t.Helper()
	before, err := l.Link(l.t.Context(), lab.LinkStats)
	require.NoError(l.t, err)
	do()
	after, err := l.Link(l.t.Context(), lab.LinkStats)
	require.NoError(l.t, err)
	return after.BytesToDestination - before.BytesToDestination
}
