package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// resultsRig has a project of alice's in its tree, and her home on the shared file system.
type resultsRig struct {
	*rig
	at, home string
}

func newResultsRig(t *testing.T) resultsRig {
	at := labtest.Dir(t)
	r := newRig(t, func(top string) {
		write(t, mkdir(t, top+"/project/old", 0o755, alice)+"/result", 0o644, alice, []byte("old\n"))
		write(t, mkdir(t, top+"/project", 0o755, alice)+"/code", 0o644, alice, []byte("code\n"))
		write(t, mkdir(t, top+"/data", 0o755, root)+"/cold", 0o644, root, noise(1, 1<<20))
		mkdir(t, top+"/private/inner", 0o755, bob)
		mkdir(t, top+"/private", 0o700, bob)
		for i := range 3000 {
			write(t, fmt.Sprint(mkdir(t, top+"/wide", 0o755, root), "/", i), 0o644, root, nil)
		}
		for link, target := range map[string]string{"near": "old", "absolute": at + "/data", "away": "/scratch/alice", "dangling": "../made/later", "loop": "loop"} {
			require.NoError(t, os.Symlink(target, top+"/project/"+link))
		}
	})
	return resultsRig{r, at, mkdir(t, labtest.Dir(t)+"/home", 0o755, alice)}
}

// run has alice run a script at the top of the view, from her home.
func (r resultsRig) run(script string, flags ...string) *exec.Cmd {
	cmd := r.farsnap(alice, append(append([]string{"run", "--at", r.at}, flags...), "--", "sh", "-ec", "cd $FARSNAP_ROOT; "+script)...)
	cmd.Dir, cmd.Env = r.home, append(cmd.Environ(), "HOME="+r.home, "PROGRAM="+r.Options.Program)
	return cmd
}

func (r resultsRig) read(t *testing.T, path string) string {
	text, err := os.ReadFile(r.home + "/" + path)
	require.NoError(t, err)
	return string(text)
}

func TestResultsAsUsersTypeThem(t *testing.T) {
	r := newResultsRig(t)
	for i, c := range []struct{ flag, path, dir string }{
		{"out=a", "out", "a"},
		{"./project//x/y/=~/b/c/", "project/x/y", "b/c"},
		{r.at + "/project/../data/out=" + r.home + "/d", "data/out", "d"},
		{"lr=0.1/a, b=" + r.home + "/e=f, g", "lr=0.1/a, b", "e=f, g"},
		{`"x=y"=h=i`, "x=y", "h=i"},
		{"\xff=\xfe", "\xff", "\xfe"},
		{"project/near/new=j", "project/old/new", "j"},
		{"project/absolute/../up=k", "up", "k"},
		{"project/dangling=l", "project/dangling", "l"},
		{"project/away=m", "project/away", "m"},
	} {
		ok(t, r.run(fmt.Sprintf("echo %d >'%s/file'", i, c.path), "--results", c.flag))
		assert.Equal(t, fmt.Sprintln(i), r.read(t, c.dir+"/file"), c.flag)
	}
	ok(t, r.run("echo 1 >out/outer; echo 2 >out/logs/x/inner", "--results=out/logs/x=inner", "--results=out=outer", "--results=out/=outer/"))
	assert.Equal(t, "1\n2\n", r.read(t, "outer/outer")+r.read(t, "inner/inner"))
	ok(t, r.run("echo 3 >out/file", "--subtree=project", "--results=out=one"))
	ok(t, r.run("echo 4 >other/out/file", "--subtree=project", "--subtree=data", "--results=other/out=two"))
	assert.Equal(t, "3\n4\n", r.read(t, "one/file")+r.read(t, "two/file"))
	hiding := start(t, r.run("ls project/old", "--results=project/near=a"))
	require.Zero(t, hiding.wait(t))
	assert.Contains(t, hiding.output.String(),
		fmt.Sprintf(`farsnap: "%s/project/old" shows the results in "%s/a", which hide what the snapshot has there`+"\nfile\n", r.at, r.home))

	require.NoError(t, os.Symlink(r.at+"/project", r.home+"/link"))
	for flags, reason := range map[string]string{
		"":                                     "is empty",
		"out":                                  "no default place",
		"out=a=b":                              `several "="`,
		"/=a":                                  "the whole view",
		"project/..=a":                         "the whole view",
		"/elsewhere=a":                         "outside the view",
		"project/code=a":                       "has a file at",
		"project/code/x=a":                     "has a file at",
		"absent/../x=a":                        "has no directory",
		"project/loop=a":                       "too many levels",
		"project/away/x=a":                     "give the link itself",
		"private/inner/x=a":                    "you may not enter",
		"private/absent/x=a":                   "you may not enter",
		strings.Repeat("x/", 200) + "=a":       "128 names",
		"out=link/new --writable":              "lies in the view",
		"out=/etc":                             "permission denied",
		"out=a/file":                           "not a directory",
		"out=$SCRATCH/a":                       "nothing expands",
		"project/old=a --results=link/near=b/": "two directories",
	} {
		refused(t, r.run("echo ran", strings.Fields("--results="+flags)...), reason)
	}
}

func TestAPathThatWasMadeIsItsJobsAlone(t *testing.T) {
	r := newResultsRig(t)
	const look = "ls -f wide | sort -u | wc -l; stat -c %h wide; find project -name away -printf %y"
	links := ok(t, r.run("stat -c %h wide", "--pin=p"))
	plain := ok(t, r.run(look, "--pin=p"))
	job := start(t, r.run(look+" >wide/a/b/before; touch wide/c/ready; until [ -e wide/c/go ]; do sleep 0.05; done; ls wide/a; "+look+"; touch wide/a/b/after",
		"--pin=p", "--results=wide/a/b=first", "--results=wide/c=gate", "--results=project/away=away"))
	awaitFile(t, r.home+"/gate/ready")
	assert.Equal(t, plain, ok(t, r.run(look, "--pin=p")))
	assert.Equal(t, "3002\n"+links+"\nl", plain)
	assert.Equal(t, "d", r.read(t, "first/before"))
	assert.Empty(t, mountsBelow(t, r.at))

	require.NoError(t, r.Kill(worker))
	require.NoError(t, r.Start(t.Context(), worker))
	write(t, r.home+"/gate/go", 0o644, alice, nil)
	require.Zero(t, job.wait(t), "%s", &job.output)
	assert.Regexp(t, `(?m)^b\n3004\n[14]\nd$`, job.output.String())
	assert.FileExists(t, r.home+"/first/after")
}

func TestResultsBesideOtherFeatures(t *testing.T) {
	r := newResultsRig(t)
	t.Run("a kept layer gets neither the results nor their path", func(t *testing.T) {
		layer := []string{"--pin=p", "--writable=kept", "--writable-size=32MiB"}
		ok(t, r.run("echo a >project/lock; echo b >project/runs/7/model", append(layer, "--results=project/runs/7=run")...))
		assert.Equal(t, "b\n", r.read(t, "run/model"))
		assert.Equal(t, "a", ok(t, r.run("cat project/lock; ! test -e project/runs", layer...)))
		ok(t, r.run("mkdir project/saved; touch project/saved/model; rm -r project/old", layer...))
		said, err := r.run("true", append(layer, "--results=project/saved=run", "--results=new=outer", "--results=new/inner=run")...).CombinedOutput()
		require.NoError(t, err)
		assert.Regexp(t, `saved" shows .* what the job's layer has there`, string(said))
		assert.Equal(t, 1, strings.Count(string(said), "which hide"))
		assert.Equal(t, "b", ok(t, r.run("cat project/old/model", append(layer, "--results=project/old=run")...)))
	})
	t.Run("warm, a record, and a job in a job", func(t *testing.T) {
		ok(t, r.run(`$PROGRAM warm project; cat project/code >project/out/copy; cd project
			$PROGRAM run --at $FARSNAP_ROOT --pin p --results inner=$HOME/inner -- touch inner/file; ! test -e inner`,
			"--pin=p", "--record=list", "--results=project/out=out"))
		assert.Equal(t, "code\n", r.read(t, "out/copy"))
		assert.Contains(t, r.read(t, "list"), "project/code")
		assert.FileExists(t, r.home+"/inner/file")
	})
	t.Run("the bind only adds restrictions", func(t *testing.T) {
		below := mkdir(t, r.home+"/mounts/below", 0o755, alice)
		mkdir(t, r.home+"/mounts", 0o755, alice)
		write(t, below+"/hidden", 0o644, alice, nil)
		require.NoError(t, unix.Mount("cover", below, "tmpfs", unix.MS_RDONLY|unix.MS_NOEXEC, ""))
		defer func() { _ = unix.Unmount(below, unix.MNT_DETACH) }()
		assert.Regexp(t, `^rw,nosuid,nodev.*\nro,nosuid,nodev,noexec[^\n]*$`, ok(t, r.run("ls out/below; findmnt -Rrno VFS-OPTIONS $PWD/out", "--results=out=mounts")))
	})
	t.Run("a failed read still fails the job", func(t *testing.T) {
		job := start(t, r.run("touch out/ready; until [ -e out/go ]; do sleep 0.05; done; cat data/cold >out/copy || true", "--pin=ended", "--results=out=failed"))
		awaitFile(t, r.home+"/failed/ready")
		r.link(t, lab.LinkCut)
		ok(t, r.farsnap(alice, "unpin", "ended"))
		write(t, r.home+"/failed/go", 0o644, alice, nil)
		assert.Equal(t, 1, job.wait(t), "%s", &job.output)
	})
}
