package agent_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver/history"
)

func TestFileSystem(t *testing.T) {
	big := noise(1, 3<<20+17)
	r := newRig(t, func(top string) {
		_, err := history.NewMutator(mkdir(t, top+"/random", 0o755, root), 7).Mutate(600)
		require.NoError(t, err)
		for i := range 3000 {
			write(t, fmt.Sprintf("%s/%04d", mkdir(t, top+"/wide", 0o755, root), i), 0o644, root, nil)
		}
		write(t, top+"/big", 0o644, alice, big)
		write(t, top+"/"+strings.Repeat("\xff", 255), 0o644, root, []byte("long"))
		write(t, top+"/old", 0o644, root, nil)
		require.NoError(t, unix.UtimesNano(top+"/old", []unix.Timespec{{}, {Sec: -1e9, Nsec: 5}}))
		require.NoError(t, unix.Setxattr(top+"/old", "trusted.secret", []byte("1"), 0))
		require.NoError(t, unix.Mknod(top+"/device", unix.S_IFCHR|0o600, int(unix.Mkdev(4000, 70000))))
		require.NoError(t, unix.Mknod(top+"/null", unix.S_IFCHR|0o666, int(unix.Mkdev(1, 3))))
		program, err := os.ReadFile("/usr/bin/id")
		require.NoError(t, err)
		write(t, top+"/id", 0o755|os.ModeSetuid, root, program)
		write(t, top+"/private", 0o600, alice, []byte("private"))
		write(t, top+"/shared", 0o600, root, []byte("shared"))
		setACL(t, top+"/shared", 8, staff, 4, 0)
		write(t, top+"/barred", 0o644, root, []byte("barred"))
		setACL(t, top+"/barred", 2, bob, 0, 4)
	})
	view := r.mount(t, root)

	t.Run("shared mapping of a cold file", func(t *testing.T) {
		f, err := os.Open(view + "/big")
		require.NoError(t, err)
		defer f.Close()
		mapped, err := unix.Mmap(int(f.Fd()), 0, len(big), unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		defer unix.Munmap(mapped) //nolint:errcheck // the mapping is known to exist
		assert.Equal(t, big[2<<20], mapped[2<<20])
		assert.True(t, string(big) == string(mapped))
	})
	t.Run("equals the source", func(t *testing.T) {
		want, err := history.Walk(r.source)
		require.NoError(t, err)
		got, err := history.Walk(view)
		require.NoError(t, err)
		assert.NoError(t, want.Compare(got))
	})
	t.Run("absent names", func(t *testing.T) {
		for _, name := range []string{"absent", "absent", ".go-fuse-epoll-hack", "wide/3000"} {
			_, err := os.Lstat(filepath.Join(view, name))
			assert.ErrorIs(t, err, fs.ErrNotExist, name)
		}
		_, err := os.Lstat(filepath.Join(view, strings.Repeat("x", 256)))
		assert.ErrorIs(t, err, unix.ENAMETOOLONG)
	})
	t.Run("seekdir", func(t *testing.T) {
		fresh := r.mount(t, root)
		for _, offset := range []int64{2502, 1, 0, 1002} {
			want := map[int64]string{2502: "2500", 1: "..", 0: ".", 1002: "1000"}[offset]
			fd, err := unix.Open(fresh+"/wide", unix.O_RDONLY|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			_, err = unix.Seek(fd, offset, 0)
			require.NoError(t, err)
			var entry unix.Dirent
			_, err = unix.Getdents(fd, unsafe.Slice((*byte)(unsafe.Pointer(&entry)), unsafe.Sizeof(entry)))
			require.NoError(t, err)
			require.NoError(t, unix.Close(fd))
			var stat unix.Stat_t
			require.NoError(t, unix.Lstat(fresh+"/wide/"+want, &stat))
			assert.Equal(t, want, unix.BytePtrToString((*byte)(unsafe.Pointer(&entry.Name))))
			assert.Equal(t, stat.Ino, entry.Ino)
			assert.Equal(t, offset+1, entry.Off)
		}
	})
	t.Run("working directory", func(t *testing.T) {
		assert.Equal(t, view+"/wide", ok(t, exec.Command("sh", "-c", `cd "$0/wide" && /bin/pwd -P`, view)))
	})
	t.Run("read-only, nosuid and nodev", func(t *testing.T) {
		assert.ErrorIs(t, os.WriteFile(view+"/new", nil, 0o644), unix.EROFS)
		assert.Equal(t, fmt.Sprint(alice), ok(t, as(alice, exec.Command(view+"/id", "-u"))))
		_, err := os.Open(view + "/null")
		assert.ErrorIs(t, err, unix.EACCES)
		var stat unix.Statfs_t
		require.NoError(t, unix.Statfs(view, &stat))
		assert.Greater(t, stat.Files, uint64(3000))
	})
	t.Run("modes and ACLs", func(t *testing.T) {
		for _, c := range []struct {
			file            string
			allowed, denied uint32
		}{{"private", alice, bob}, {"shared", bob, alice}, {"barred", alice, bob}} {
			assert.Equal(t, c.file, ok(t, as(c.allowed, exec.Command("cat", view+"/"+c.file))))
			refused(t, as(c.denied, exec.Command("cat", view+"/"+c.file)), "Permission denied")
		}
	})
}

func TestListingsFollowTheJob(t *testing.T) {
	const dirs, each = 60, 100
	r := newRig(t, func(top string) {
		for i := range dirs * each {
			write(t, fmt.Sprintf("%s/%d", mkdir(t, fmt.Sprint(top, "/", i/each), 0o755, root), i), 0o644, root, make([]byte, i%7))
		}
	})
	sizes := func(top string) []string {
		lines := strings.Split(ok(t, exec.Command("find", top, "-type", "f", "-printf", `%P %s\n`)), "\n")
		slices.Sort(lines)
		return lines
	}
	want := sizes(r.source)
	for _, browsed := range []bool{false, true} {
		view := r.mount(t, root)
		if browsed {
			require.Len(t, strings.Fields(ok(t, exec.Command("find", view, "-type", "f"))), dirs*each)
			before := r.lookups(t)
			require.FileExists(t, fmt.Sprint(view, "/9/", 9*each+50)) // The last directory was listed bare.
			require.Greater(t, r.lookups(t), before)
		}
		before := r.lookups(t)
		assert.Equal(t, want, sizes(view))
		assert.Less(t, r.lookups(t)-before, dirs*each/4, "browsed first: %v", browsed)
	}
}

// lookups returns how many names the agent has been asked for.
func (r *rig) lookups(t *testing.T) (n int) {
	reply, err := http.Get("http://" + r.config(t).Status.Listen + "/metrics")
	require.NoError(t, err)
	defer reply.Body.Close()
	page, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(page), `farsnap_fuse_requests_total{operation="lookup"}`)
	_, err = fmt.Sscan(rest, &n)
	require.NoError(t, err)
	return n
}
