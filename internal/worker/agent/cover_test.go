package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
)

func TestNothingCoversAView(t *testing.T) {
	r := newRig(t, func(top string) { write(t, top+"/hello", 0o644, root, []byte("hello")) })

	t.Run("of a job, though mounts are shared", func(t *testing.T) {
		machine, signals := emptyDir(t, root), emptyDir(t, alice)
		require.NoError(t, unix.Mount("machine", machine, "tmpfs", 0, "mode=755"))
		require.NoError(t, unix.Mount("", machine, "", unix.MS_SHARED, ""))
		at := mkdir(t, mkdir(t, machine+"/data", 0o755, root)+"/projects", 0o755, root)
		job := start(t, r.farsnap(alice, "run", "--at", at, "--", "sh", "-c",
			fmt.Sprintf("touch %s/ready; until [ -e %[1]s/go ]; do sleep 0.1; done; cat %s/hello", signals, at)))
		awaitFile(t, signals+"/ready")
		ok(t, r.farsnap(root, "mount", machine+"/data"))
		defer func() { ok(t, r.farsnap(root, "unmount", machine+"/data")) }()
		write(t, signals+"/go", 0o644, root, nil)
		assert.Zero(t, job.wait(t))
		assert.Equal(t, "hello", waitNotice.ReplaceAllString(job.output.String(), ""))
	})
	t.Run("of a job whose path is a link", func(t *testing.T) {
		machine, signals := emptyDir(t, root), emptyDir(t, alice)
		require.NoError(t, unix.Mount("machine", machine, "tmpfs", 0, "mode=755"))
		require.NoError(t, unix.Mount("", machine, "", unix.MS_SHARED, ""))
		at := mkdir(t, machine+"/data", 0o755, root) + "/projects"
		require.NoError(t, os.Symlink(emptyDir(t, root), at))
		job := start(t, r.farsnap(alice, "run", "--at", at, "--", "sh", "-c",
			fmt.Sprintf("touch %s/ready; until [ -e %[1]s/go ]; do sleep 0.1; done; cat %s/hello", signals, at)))
		awaitFile(t, signals+"/ready")
		ok(t, r.farsnap(root, "mount", machine+"/data"))
		defer func() { ok(t, r.farsnap(root, "unmount", machine+"/data")) }()
		write(t, signals+"/go", 0o644, root, nil)
		assert.Zero(t, job.wait(t))
		assert.Equal(t, "hello", waitNotice.ReplaceAllString(job.output.String(), ""))
	})
	t.Run("of a mount, from above", func(t *testing.T) {
		inner := r.mount(t, root)
		refused(t, r.farsnap(root, "mount", filepath.Dir(inner)), "already mounted")
		ok(t, r.farsnap(root, "unmount", inner))
	})
	t.Run("of a mount, by one that was asked for at the same time", func(t *testing.T) {
		dir := emptyDir(t, root)
		require.NoError(t, r.Pause("catalog-0"))
		var racing []*background
		for range 6 {
			racing = append(racing, start(t, r.farsnap(root, "mount", dir)))
		}
		// Each has passed the first look at the directory once it has asked for a pin.
		require.Eventually(t, func() bool {
			asked, _ := os.ReadDir(r.config(t).Agent.Dir + "/pins/unnamed")
			return len(asked) >= len(racing)
		}, soon, tick)
		require.NoError(t, r.Resume("catalog-0"))
		failed := 0
		for _, mount := range racing {
			failed += mount.wait(t)
		}
		assert.Equal(t, len(racing)-1, failed)
		assert.Len(t, mountsBelow(t, dir), 1)
	})
}

func TestAJobWhoseDirectoryIsRemovedFails(t *testing.T) {
	r := newRig(t, func(string) {})
	at, signals := emptyDir(t, alice), emptyDir(t, alice)
	job := start(t, r.farsnap(alice, "run", "--at", at, "--", "sh", "-c", "touch "+signals+"/ready; exec sleep 1000"))
	awaitFile(t, signals+"/ready")
	require.NoError(t, os.Remove(at))
	assert.NotZero(t, job.wait(t))
	assert.Contains(t, job.output.String(), "was removed while the job ran")
}

func TestAJobFailsOnceItsPathLeadsElsewhere(t *testing.T) {
	r := newRig(t, func(string) {})
	for name, c := range map[string]struct {
		change string
		fails  bool
	}{
		"a directory above is renamed": {"mv above old && mkdir -p above/at", true},
		"the directory is made again":  {"rmdir above/at && mkdir above/at", true},
		"a link is replaced":           {"mkdir other && ln -s other new && mv -T new link", true},
		"a link is made again":         {"ln -s above/at new && mv -T new link", false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := emptyDir(t, alice)
			mkdir(t, dir+"/above/at", 0o755, alice)
			require.NoError(t, os.Symlink("above/at", dir+"/link"))
			job := start(t, r.farsnap(alice, "run", "--at", dir+"/link", "--", "sh", "-c",
				"touch $0/ready; until [ -e $0/go ]; do sleep 0.01; done; ls $0/link/ || true", dir))
			awaitFile(t, dir+"/ready")
			ok(t, exec.Command("sh", "-c", "cd $0 && "+c.change+" && touch go", dir))
			assert.Equal(t, c.fails, job.wait(t) != 0, "%s", &job.output)
		})
	}
}

func TestAMountWhoseRecordHasNoGuardIsClosedToOthers(t *testing.T) {
	r := newRig(t, func(top string) {
		write(t, mkdir(t, mkdir(t, top+"/closed", 0o700, alice)+"/sub", 0o755, alice)+"/secret", 0o644, alice, []byte("secret"))
		write(t, mkdir(t, mkdir(t, top+"/open", 0o755, alice)+"/sub", 0o755, alice)+"/public", 0o644, alice, []byte("public"))
	})
	closed, open := r.mount(t, alice, "--subtree=closed/sub"), r.mount(t, alice, "--subtree=open/sub")
	require.NoError(t, r.Kill(worker))
	records, _ := filepath.Glob(r.config(t).Agent.Dir + "/views/*.json")
	require.Len(t, records, 2)
	for _, path := range records { // as release 0.1.0 wrote them
		var record map[string]json.RawMessage
		require.NoError(t, durable.LoadSince(path, 1, 99, &record))
		delete(record, "guard")
		delete(record, "above_checked")
		require.NoError(t, durable.Save(path, 1, record))
	}
	for range 2 {
		require.NoError(t, r.Start(t.Context(), worker))
		refused(t, as(bob, exec.Command("cat", closed+"/secret")), "Permission denied")
		assert.Equal(t, "secret", ok(t, as(alice, exec.Command("cat", closed+"/secret"))))
		refused(t, as(bob, exec.Command("cat", open+"/public")), "Permission denied")
		require.NoError(t, r.Kill(worker))
	}
	require.NoError(t, r.Start(t.Context(), worker))
}

func TestPlainDfListsAMount(t *testing.T) {
	r := newRig(t, usersTree(t))
	// df prefers the shorter of two paths.
	dir := mkdir(t, filepath.Join(emptyDir(t, root), strings.Repeat("long", 60)), 0o755, alice)
	ok(t, r.farsnap(alice, "mount", dir))
	defer func() { ok(t, r.farsnap(alice, "unmount", dir)) }()
	// Other tests' mounts may hang, so df gets a namespace without them.
	const script = `findmnt -rnt fuse.farsnap -o SOURCE,TARGET -v | grep -v "^$(findmnt -nvo SOURCE "$0") " | cut -d' ' -f2 | xargs -rn1 umount -cil
		setpriv --reuid "$1" df -t fuse.farsnap --output=target`
	for _, uid := range []int{root, alice} {
		listed, _ := exec.Command("unshare", "-m", "sh", "-c", script, dir, strconv.Itoa(uid)).CombinedOutput()
		assert.Contains(t, string(listed), dir+"\n")
	}
}
