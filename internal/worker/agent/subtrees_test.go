package agent_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSeveralSubtreesKeepTheirPathsAndHideTheRest(t *testing.T) {
	r := newRig(t, func(top string) {
		for _, dir := range []string{"envs/torch/lib", "envs/other", "sets/a,b", "sets/c", "closed/inner", "else"} {
			write(t, mkdir(t, top+"/"+dir, 0o755, root)+"/f", 0o644, root, []byte(dir))
		}
		mkdir(t, top+"/closed", 0o700, alice)
		require.NoError(t, os.Symlink("../../sets/a,b/f", top+"/envs/torch/link"))
	})
	both := []string{"--subtree", "sets/a,b", "--subtree", "/envs/torch/"}
	run := func(uid uint32, script string, flags ...string) *exec.Cmd {
		return r.farsnap(uid, slices.Concat([]string{"run", "--at", emptyDir(t, root)}, flags, []string{"sh", "-c", "cd $FARSNAP_ROOT; " + script})...)
	}
	const list, shown = "find . | LC_ALL=C sort | xargs", ". ./envs ./envs/torch ./envs/torch/lib ./envs/torch/lib/f ./envs/torch/link ./sets ./sets/a,b ./sets/a,b/f"

	assert.Equal(t, shown+"\nsets/a,b", ok(t, run(alice, "test ! -e else -a ! -e sets/c && "+list+"; cat envs/torch/link", both...)))
	assert.Equal(t, shown, ok(t, run(alice, list, append(both, "--subtree", "envs/torch/lib")...)), "one may lie in another")
	refused(t, run(alice, "", "--subtree", "envs", "--subtree", "stes"), `no directory "stes"`)
	refused(t, run(alice, "", "--subtree", "envs", "--subtree", ""), "is empty")
	refused(t, run(alice, "", "--subtree", strings.Repeat("a", 600), "--subtree", strings.Repeat("b", 600)), "1024 bytes in all")
	refused(t, run(bob, "", "--subtree", "envs", "--subtree", "closed/inner"), "may not enter")

	ok(t, r.farsnap(alice, append([]string{"pin", "job"}, both...)...))
	assert.Contains(t, ok(t, r.farsnap(alice, "pins")), `"/envs/torch","/sets/a,b"`)
	assert.NotContains(t, ok(t, r.farsnap(bob, "pins", "--json")), "torch")
	assert.Equal(t, shown, ok(t, run(alice, list, "--pin", "job", "--subtree", "envs/torch", "--subtree", "sets/a,b")))
	refused(t, run(alice, "", "--pin", "job", "--subtree", "envs/torch"), "leave out --subtree")
	assert.Contains(t, ok(t, r.farsnap(alice, "warm", "--pin", "job", "/")), "2 files")
	refused(t, r.farsnap(alice, "warm", "--pin", "job", "sets/c"), `has no "c" there`)

	// Each subtree of a mount has the guard of its own directories, also under the next agent.
	mount := r.mount(t, alice, "--subtree", "closed/inner", "--subtree", "sets/c")
	r.restart(t)
	assert.Equal(t, "sets/c", ok(t, as(bob, exec.Command("cat", mount+"/sets/c/f"))))
	assert.Equal(t, "closed/inner", ok(t, as(alice, exec.Command("cat", mount+"/closed/inner/f"))))
	refused(t, as(bob, exec.Command("cat", mount+"/closed/inner/f")), "Permission denied")
	assert.NoDirExists(t, mount+"/envs")

	top, err := os.Open(mount)
	require.NoError(t, err)
	defer top.Close()
	whole := r.mount(t, root)
	for path, want := range map[string]error{"sets/c/f": nil, "sets": nil, "sets/a,b/f": unix.ESTALE, "else": unix.ESTALE} {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, whole+"/"+path, 0)
		require.NoError(t, err)
		fd, err := unix.OpenByHandleAt(int(top.Fd()), handle, unix.O_CLOEXEC)
		if assert.Equal(t, want, err, path); err == nil {
			unix.Close(fd)
		}
	}
}
