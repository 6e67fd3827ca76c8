package e2e

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// onlyHold returns where the one held snapshot shows at the source.
func (s *site) onlyHold() string {
	paths, err := filepath.Glob(s.btrfs.Config().Snapshots + "/farsnap-*")
	require.NoError(s.t, err)
	require.Len(s.t, paths, 1)
	return paths[0]
}

func TestDeduplicationCostsNothingAndAnEditCostsOneFile(t *testing.T) {
	s := newSite(t)
	twin, other := s.write("twin", 1<<20), s.write("other", 1<<20)
	s.write("dir/edited", 1<<20)
	require.NoError(t, os.WriteFile(s.live("deduplicated"), twin, 0o644))
	s.up()
	hold, view := s.onlyHold(), s.mount("worker-0")

	s.btrfs.Deduplicate(s.live("twin"), hold+"/deduplicated")
	s.btrfs.Btrfs("balance", "start", "--full-balance", s.btrfs.Mount)
	s.requireFile(view+"/deduplicated", twin)
	s.requireFile(view+"/twin", twin)
	s.Run("source", "verify", "--listing")
	s.write("dir/edited", 1<<20)
	s.snapshot()
	var status struct {
		Source struct {
			FilesScanned int `json:"files_scanned"`
		}
	}
	s.RunJSON(&status, "source", "status")
	require.Equal(t, 6, status.Source.FilesScanned, "only the first snapshot was scanned")

	shell(t, `btrfs property set -ts "$1" ro false; echo X | dd of="$1/dir/edited" conv=notrunc`, hold)
	_, err := os.ReadFile(view + "/dir/edited")
	require.ErrorIs(t, err, syscall.EIO)
	s.requireFile(view+"/other", other)
	s.awaitStatus("source", `jobs get errors for them: "dir/edited"`)
	s.Run("worker-0", "unmount", view)
	s.awaitStatus("source", "all is well")
}

func setXattrs(t *testing.T, path string, count, nameBytes, valueBytes int) {
	for i := range count {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		require.NoError(t, unix.Setxattr(path, fmt.Sprintf("user.%0*d", nameBytes, i), value, 0))
	}
}

func TestHugeXattrsCostOnlyTheirFiles(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl")
	for _, driver := range []string{"btrfs", "directory"} {
		t.Run(driver, func(t *testing.T) {
			s := newSite(t)
			data := s.write("values", 100)
			for _, name := range []string{"names", "carried", "links/0", "acl/0"} {
				require.NoError(t, os.MkdirAll(filepath.Dir(s.live(name)), 0o755))
				require.NoError(t, os.WriteFile(s.live(name), data, 0o644))
			}
			shell(t, `cd "$1"; setfacl -m u:4242:- values names links/0; setfacl -m "$(seq -f u:%g:- -s , 4242 5500)" acl/0`, s.btrfs.Subvolume)
			setXattrs(t, s.live("values"), 300, 4, 15_000)
			setXattrs(t, s.live("names"), 350, 200, 1)
			setXattrs(t, s.live("carried"), 200, 4, 15_000)
			setXattrs(t, s.live("links/0"), 200, 4, 15_000)
			for dir, links := range map[string]int{"links": 65_000, "acl": 1000} {
				for i := 1; i < links; i++ {
					require.NoError(t, os.Link(s.live(dir+"/0"), s.live(fmt.Sprint(dir, "/", i))))
				}
			}
			snapshots := 0
			siteSnapshot := func() {
				snapshots++
				s.btrfs.Btrfs("subvolume", "snapshot", "-r", s.btrfs.Subvolume, fmt.Sprint(s.btrfs.Mount, "/site-", snapshots))
			}
			omitted := []string{"values", "links/0", "links/64999", "acl/0"}
			if siteSnapshot(); driver == "btrfs" {
				s.up()
			} else {
				omitted = append(omitted, "names") // which only btrfs's own tree can list
				s.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: s.btrfs.Mount + "/site-*"}, Workers: 1})
			}
			t.Logf("the source peaked at %d MB", s.peakMemory("source")/1e6)
			assert.Less(t, s.peakMemory("source"), int64(2<<30))

			view := s.mount("worker-0")
			readableBy := func(uid uint32, name string) bool {
				cat := exec.Command("cat", filepath.Join(view, name))
				cat.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
				return cat.Run() == nil
			}
			for _, name := range omitted {
				s.requireFile(filepath.Join(view, name), data)
				_, err := unix.Listxattr(filepath.Join(view, name), nil)
				assert.ErrorIs(t, err, syscall.EIO, name)
				_, err = unix.Getxattr(filepath.Join(view, name), "user.0000", nil)
				assert.ErrorIs(t, err, syscall.EIO, name)
				assert.False(t, readableBy(4242, name), "the ACL of %s", name)
				assert.Equal(t, !strings.HasPrefix(name, "acl"), readableBy(1234, name), name)
			}
			size, err := unix.Getxattr(view+"/carried", "user.0199", nil)
			require.NoError(t, err)
			assert.Equal(t, 15_000, size)

			s.awaitStatus("source", `too large to replicate, so asking for them gives an error: "`)
			shell(t, `cd "$1"; rm -r names links acl`, s.btrfs.Subvolume)
			siteSnapshot()
			s.snapshot()
			require.NoError(t, s.Kill("source"))
			require.NoError(t, s.Start(t.Context(), "source"))
			s.awaitStatus("source", `gives an error: "values"`+"\n")
			for i := range 200 {
				require.NoError(t, unix.Removexattr(s.live("values"), fmt.Sprintf("user.%04d", i)))
			}
			siteSnapshot()
			s.snapshot()
			s.awaitStatus("source", "all is well")
			_, err = unix.Getxattr(s.mount("worker-0")+"/values", "user.0299", nil)
			require.NoError(t, err)
		})
	}
}

// A 32-bit program's listing ends with EOVERFLOW at the first larger inode number.
func TestNestedSubvolumesHaveInodeNumbersOf32Bits(t *testing.T) {
	s := newSite(t)
	shell(t, `cd "$1"; seq 50 | xargs touch; for name in .snapshots b c; do btrfs subvolume create $name; done`, s.btrfs.Subvolume)
	s.up()
	view := s.mount("worker-0")
	listed := func(dir string) map[string]uint64 {
		fd, err := unix.Open(dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(fd)
		inos, buf := map[string]uint64{}, make([]byte, 64<<10)
		for {
			n, err := unix.Getdents(fd, buf)
			require.NoError(t, err)
			if n == 0 {
				return inos
			}
			for rest := buf[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[16:]):] { // struct linux_dirent64
				inos[unix.ByteSliceToString(rest[19:])] = binary.NativeEndian.Uint64(rest)
			}
		}
	}
	top := listed(view)
	delete(top, "..")
	require.Len(t, top, 54)
	distinct := map[uint64]bool{}
	for name, ino := range top {
		var st unix.Stat_t
		require.NoError(t, unix.Lstat(filepath.Join(view, name), &st))
		assert.Equal(t, ino, st.Ino, name)
		assert.Less(t, ino, uint64(1<<32), name)
		distinct[ino] = true
	}
	assert.Len(t, distinct, len(top))
	assert.Equal(t, map[string]uint64{".": top[".snapshots"], "..": top["."]}, listed(view+"/.snapshots"))
}
