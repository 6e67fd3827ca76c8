package agent_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/local"
)

// feignColdCrowd has many of alice's views wait for the source at the end of the saved list, until the test ends.
func (r *rig) feignColdCrowd(t *testing.T) {
	cfg, err := config.Load(r.Config(worker))
	require.NoError(t, err)
	s, err := site.FromConfig(cfg)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	_, blocks := r.savedList()
	report := func(view uint64) error {
		_, err := s.HomeLists().Report(t.Context(), &pb.PathReport{View: view, Job: fmt.Sprint(view), User: alice, Path: blocks, Cold: true, LookAhead: true, FurtherLeases: 15})
		return err
	}
	for view := range uint64(200) {
		require.NoError(t, report(view))
	}
	go func() {
		for monitor.Sleep(t.Context(), time.Second) {
			_ = report(0) // It fails as the test ends.
		}
	}()
}

func TestACrowdLooksUpNamesWhileItsFrontIsCold(t *testing.T) {
	order, fill := environment(t)
	r := newRig(t, fill)
	const listed = 60
	r.learn(t, order[:listed])
	r.restart(t)
	r.feignColdCrowd(t)
	p := r.runProgram(t, "", "--look-ahead")
	requests := func() float64 { return r.counter(t, "farsnap_fuse_requests_total") }
	for read := 0; requests() < modules; read++ {
		require.Less(t, read, listed-1, "nobody has looked up the names that the list lacks")
		p.read(t, order[read])
		time.Sleep(time.Duration(read) * tick)
	}
	var before float64
	for ; before != requests(); time.Sleep(time.Second) {
		before = requests()
	}
	var dir string
	for _, pid := range local.Descendants(p.Process.Pid) {
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.HasPrefix(string(command), "sh\x00-c\x00"+importer) {
			dir = fmt.Sprintf("/proc/%d/cwd", pid)
		}
	}
	for _, path := range order[listed:] {
		require.FileExists(t, filepath.Join(dir, path))
		_, err := os.Lstat(filepath.Join(dir, path+".so"))
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	assert.Less(t, requests()-before, float64(modules-listed), "each file would cost two")
	assert.LessOrEqual(t, r.stats(t).Prefetch.Runner.FetchedBytes, listed*moduleBytes, "a prelude reads no file")
}
