package e2e

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// site is a lab whose source is a btrfs subvolume.
type site struct {
	*labtest.Lab
	t     *testing.T
	btrfs *btrfstest.FS
}

// newSite makes the subvolume. The test fills it, and then calls up.
func newSite(t *testing.T) *site {
	t.Parallel()
	testenv.NeedFUSE(t)
	return &site{t: t, btrfs: btrfstest.New(t, 2<<30+int64(*hugeEntries)<<10)}
}

func (s *site) up() {
	source := s.btrfs.Config()
	s.Lab = labtest.Up(s.t, lab.Options{Btrfs: &source, RTT: config.Duration(60 * time.Millisecond), Workers: 2})
}

// live returns a path in the live subvolume.
func (s *site) live(name string) string { return filepath.Join(s.btrfs.Subvolume, name) }

// write fills a live file with random bytes, and returns them.
func (s *site) write(name string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(s.live(name)), 0o755))
	require.NoError(s.t, os.WriteFile(s.live(name), data, 0o644))
	return data
}

func (s *site) snapshot() { s.Run("source", "snapshot", "--wait") }

// mount mounts a view on a worker until the test ends.
func (s *site) mount(worker string, flags ...string) string {
	path := labtest.Dir(s.t)
	s.Run(worker, append([]string{"mount", path}, flags...)...)
	s.t.Cleanup(func() { _ = s.Command(worker, "unmount", path).Run() }) // The test may have done so.
	return path
}

func (s *site) requireFile(path string, want []byte) {
	s.t.Helper()
	got, err := os.ReadFile(path)
	require.NoError(s.t, err)
	require.True(s.t, string(want) == string(got), "%s has other bytes", path)
}

// held returns the numbers of the snapshots that the source holds.
func (s *site) held() (numbers []uint64) {
	var holds []struct{ Number uint64 }
	s.RunJSON(&holds, "source", "holds")
	for _, hold := range holds {
		numbers = append(numbers, hold.Number)
	}
	return numbers
}

func (s *site) link(action lab.LinkAction) {
	_, err := s.Link(s.t.Context(), action)
	require.NoError(s.t, err)
}

// shell runs a script that must succeed, and returns all that it printed.
func shell(t *testing.T, script string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
