package agent_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestADirectoryAboveTheSourceGuardsViews(t *testing.T) {
	testenv.NeedFUSE(t)
	t.Parallel()
	fs := btrfstest.New(t, 256<<20)
	write(t, mkdir(t, fs.Subvolume+"/sub", 0o755, root)+"/notes", 0o644, root, []byte("secret"))
	source := fs.Config()
	r := &rig{Lab: labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Stores: 1, Workers: 1})}
	cat := func(uid uint32, path string) *exec.Cmd { return as(uid, exec.Command("cat", path)) }
	assert.Equal(t, "secret", ok(t, cat(alice, r.mount(t, root)+"/sub/notes")))

	ok(t, r.farsnap(root, "pin", "before", "--share"))

	// Nothing in the tree changes.
	setACL(t, fs.Mount, 8, staff, 1, 0)
	r.Run(lab.Source, "snapshot", "--wait")
	whole, sub, at := r.mount(t, root), r.mount(t, bob, "--subtree=sub"), emptyDir(t, alice)
	guarded := func() {
		t.Helper()
		for _, path := range []string{whole + "/sub/notes", sub + "/notes"} {
			assert.Equal(t, "secret", ok(t, cat(bob, path)))
			refused(t, cat(alice, path), "Permission denied")
		}
	}
	guarded()
	for _, verb := range [][]string{{"mount", at}, {"mount", at, "--subtree=missing"}, {"run", "--at", at, "--", "true"}, {"estimate", "sub"}} {
		refused(t, r.farsnap(alice, verb...), "above the tree's top")
	}
	assert.Equal(t, "secret", ok(t, r.farsnap(bob, "run", "--at", at, "--", "cat", at+"/sub/notes")))
	refused(t, r.farsnap(alice, "run", "--at", at, "--pin", "@root/before", "--", "true"), "above the tree's top")
	refused(t, cat(alice, r.mount(t, root, "--pin=before")+"/sub/notes"), "Permission denied")
	r.Run(lab.Source, "verify", "--listing")

	// The top's attributes are still the source's own.
	size, err := unix.Listxattr(whole, nil)
	require.NoError(t, err)
	assert.Zero(t, size)
	fsys, err := client.Open(t.Context(), r.Config(worker), client.Options{})
	require.NoError(t, err)
	defer fsys.Close()
	top, err := fsys.Stat(".")
	require.NoError(t, err)
	assert.Empty(t, top.Sys().(*client.Attr).Xattrs)

	require.NoError(t, r.Kill(worker))
	require.NoError(t, r.Start(t.Context(), worker))
	guarded()

	// The top changes, and what is above it doesn't.
	write(t, fs.Subvolume+"/new", 0o644, root, []byte("new"))
	r.Run(lab.Source, "snapshot", "--wait")
	refused(t, cat(alice, r.mount(t, root)+"/new"), "Permission denied")

	require.NoError(t, unix.Mount(fs.Subvolume, emptyDir(t, root), "", unix.MS_BIND, ""))
	r.Run(lab.Source, "snapshot", "--wait")
	assert.Equal(t, "new", ok(t, cat(alice, r.mount(t, root)+"/new")), "she now has a way at the source")
}

func TestAnEarlierAgentsMountIsGuardedFromAbove(t *testing.T) {
	testenv.NeedFUSE(t)
	t.Parallel()
	closed := mkdir(t, labtest.Dir(t)+"/closed", 0o700, bob)
	write(t, mkdir(t, closed+"/copies/1", 0o755, root)+"/notes", 0o644, root, []byte("secret"))
	require.NoError(t, lab.FinishCopy(closed+"/copies/1"))
	r := &rig{Lab: labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: closed + "/copies/*"}, Catalogs: 1, Stores: 1, Workers: 1})}
	view := r.mount(t, root)
	require.NoError(t, r.Kill(worker))
	records, _ := filepath.Glob(r.config(t).Agent.Dir + "/views/*.json")
	require.Len(t, records, 1)
	var record map[string]json.RawMessage
	require.NoError(t, durable.LoadSince(records[0], 1, 99, &record))
	var guard struct{ Above []json.RawMessage }
	require.NoError(t, json.Unmarshal(record["guard"], &guard))
	record["root"] = withWaysOf(t, record["root"], guard.Above[0])
	delete(record, "guard")
	delete(record, "above_checked")
	require.NoError(t, durable.Save(records[0], 1, record))
	require.NoError(t, r.Start(t.Context(), worker))
	refused(t, as(alice, exec.Command("cat", view+"/notes")), "Permission denied")
	assert.Equal(t, "secret", ok(t, exec.Command("cat", view+"/notes")))
}

// withWaysOf returns a record's root as an agent that knows nothing of ways would write it.
func withWaysOf(t *testing.T, root, above json.RawMessage) json.RawMessage {
	decode := func(text json.RawMessage) tree.Entry {
		var reply pb.EntryReply
		require.NoError(t, json.Unmarshal(text, &reply))
		e, err := reply.Tree()
		require.NoError(t, err)
		return e
	}
	top, dir := decode(root), decode(above)
	top.SetWays(dir.Ways())
	text, err := json.Marshal(pb.FromEntry(&top))
	require.NoError(t, err)
	return text
}

func TestAPinThatIsListedAgainKeepsItsGuards(t *testing.T) {
	testenv.NeedFUSE(t)
	t.Parallel()
	fs := btrfstest.New(t, 256<<20)
	write(t, mkdir(t, fs.Subvolume+"/sub", 0o755, root)+"/notes", 0o644, root, []byte("secret"))
	source := fs.Config()
	r := &rig{Lab: labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Stores: 1, Workers: 1})}
	// Each pin's snapshot differs in this from the one after it.
	for _, step := range []struct {
		pin  string
		mode uint32
	}{{"open", 0o755}, {"closed", 0o700}} {
		require.NoError(t, unix.Chmod(fs.Mount, step.mode))
		r.Run(lab.Source, "snapshot", "--wait")
		ok(t, r.farsnap(root, "pin", step.pin, "--share"))
	}
	require.NoError(t, unix.Chmod(fs.Mount, 0o711))
	r.Run(lab.Source, "snapshot", "--wait")
	require.NoError(t, r.Kill(worker))
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, r.Wipe(who))
	}
	for _, who := range []string{lab.Source, "catalog-0", worker} {
		require.NoError(t, r.Start(t.Context(), who))
	}
	at := emptyDir(t, alice)
	cat := func(pin string) *exec.Cmd {
		return r.farsnap(alice, "run", "--at", at, "--pin", "@root/"+pin, "--", "cat", at+"/sub/notes")
	}
	r.Run(lab.Source, "snapshot", "--wait")
	assert.Equal(t, "secret", ok(t, cat("open")))
	refused(t, cat("closed"), "above the tree's top")
}
