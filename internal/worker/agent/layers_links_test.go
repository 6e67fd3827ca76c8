package agent_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab/labtest"
)

// newLinkedRig has three files of alice's with several names each. She can't replace those in `fixed`.
func newLinkedRig(t *testing.T) writableRig {
	testenv.NeedPrograms(t, "mkfs.ext4")
	r := newRig(t, func(top string) {
		ok(t, exec.Command("env", "-C", top, "sh", "-ec", fmt.Sprintf(`umask 022; mkdir -p alice/old/a alice/a/f fixed far/away many; mkdir -m 700 closed
			echo 1 >alice/f; echo 2 >alice/old/old; echo 3 >fixed/a; head -c 40M /dev/urandom >alice/old/a/big
			for name in alice/old/f alice/a/f/f far/away/f; do ln alice/f $name; done
			ln alice/old/old alice/a/a; ln alice/old/old alice/a.b; ln fixed/a fixed/b; ln fixed/a alice/a/old
			echo 4 >far/own; ln far/own closed/secret; echo 5 >many/0; for n in $(seq 1000); do ln many/0 many/$n; done
			mv alice/old/a/big far; ln far/big far/big2; chown -R %d:%[1]d alice far many; chmod 750 far/away`, alice)))
	})
	return writableRig{r, emptyDir(t, alice), emptyDir(t, alice)}
}

func TestHardLinkedFiles(t *testing.T) {
	r := newLinkedRig(t)
	t.Run("all names show a change, also once the kernel has forgotten them", func(t *testing.T) {
		const look = "stat -c '%a %h %i' alice/moved alice/new far/away/f | uniq | cut -d' ' -f1,2; cat alice/moved far/away/f"
		for _, flag := range []string{"--writable", "--writable=" + emptyDir(t, alice)} {
			job, finish := r.gated(t, "cd alice; echo job >>f; chmod 600 old/f; ln a/f/f new; mv f moved; cd ..; GATE; "+look, flag)
			r.restart(t, func() {})
			r.forget(t)
			finish()
			assert.Contains(t, job.output.String(), "600 5\n1\njob\n1\njob\n")
			assert.Equal(t, 1, strings.Count(job.output.String(), "600 "), job.output.String())
		}
	})
	t.Run("jobs find them as in a plain directory", func(t *testing.T) {
		testenv.NeedPrograms(t, "fallocate")
		// It names each file's first name, in place of a count that may include those which an earlier job has removed.
		describe := strings.NewReplacer("find .", "find alice fixed far/away", "%n ", "").Replace(describeTree) +
			`find alice fixed far/away -type f -printf '%p %i\n' | sort | awk '!($2 in first) { first[$2] = $1 } { print $1, first[$2] }';`
		for seed := range uint64(3) {
			random, plain, keep := rand.New(rand.NewPCG(seed, 2)), labtest.Dir(t)+"/plain", "--writable="+emptyDir(t, alice)
			ok(t, exec.Command("cp", "-a", r.source, plain))
			for range 5 {
				script := describe + "cd alice;" + randomWrites(random, 1+random.IntN(25)) + "cd ..;"
				script += []string{"", "", "echo x >>fixed/b;", "echo y >>far/away/f;"}[random.IntN(4)] + describe
				require.Equal(t, ok(t, as(alice, exec.Command("env", "-C", plain, "sh", "-ec", script))), ok(t, r.job(script, keep)), script)
			}
			require.NoError(t, os.RemoveAll(plain))
		}
	})
	t.Run("a change is kept though its name has gone, and the view with it", func(t *testing.T) {
		keep := smallDir(t, "1m")
		refused(t, r.job("seq 300000 >>alice/f; rm alice/f", "--writable="+keep), "no space")
		other := emptyDir(t, alice)
		ok(t, r.farsnap(alice, "layers", "save", r.awaitLayer(t, "unsaved"), "--to", other))
		assert.Equal(t, "300000\n3\n750", ok(t, r.job("tail -1 far/away/f; stat -c %h alice/old/f; stat -c %a far/away", "--writable="+other)))
	})
	t.Run("no name is kept that didn't change, or that the user can't reach", func(t *testing.T) {
		keep := emptyDir(t, alice)
		ok(t, r.job(": <>alice/f; rm alice/a.b; echo job >>far/own", "--writable="+keep))
		assert.Equal(t, "./far/own", ok(t, exec.Command("env", "-C", keep, "find", "-name", ".farsnap-layer", "-prune", "-o", "-type", "f", "-print")))
	})
	t.Run("a kept removal takes no room", func(t *testing.T) {
		keep := "--writable=" + emptyDir(t, alice)
		ok(t, r.farsnap(alice, "run", "--at", r.at, keep, "--writable-size=64MiB", "rm", r.at+"/far/big"))
		assert.Equal(t, "away\nbig2\nown", ok(t, r.job("ls far", keep)))
	})
	t.Run("a file with too many names to keep can only be removed", func(t *testing.T) {
		refused(t, r.job("echo job >>many/1", "--writable="+emptyDir(t, alice)), "Too many links")
		ok(t, r.job("rm many/*", "--writable="+emptyDir(t, alice)))
		assert.Equal(t, "5\njob", ok(t, r.job("echo job >>many/1; cat many/2", "--writable")))
	})
}

func TestNoLaterMappingGivesOldBytes(t *testing.T) {
	testenv.NeedPrograms(t, "python3")
	r := newOddWritableRig(t)
	// The descriptor is from before the script, and its pages are cached.
	mapAfter := func(name, script, kind string) string {
		return fmt.Sprintf(`export HOME; cd alice; exec 5<%s; cat %[1]s >/dev/null; %s; `, name, script) +
			python(fmt.Sprintf(`m = mmap.mmap(5, 6, %s, mmap.PROT_READ); m.madvise(mmap.MADV_WILLNEED); print(m[:].decode())`, kind))
	}
	const shared, private = "mmap.MAP_SHARED", "mmap.MAP_PRIVATE"
	for _, script := range []string{
		mapAfter("f", "echo SOURCE 1<>f", shared),
		mapAfter("f", "echo SOURCE >f", private),
		mapAfter("f", "chmod 600 f; echo SOURCE 1<>f", shared),
		mapAfter("linked", "echo SOURCE 1<>twin", private),
	} {
		output, err := r.job(script+" || true", "--writable").CombinedOutput()
		require.Error(t, err, "%s", output)
		assert.Contains(t, string(output), "would give old bytes")
	}
	assert.Equal(t, "source", ok(t, r.job(mapAfter("f", "touch -c f", private), "--writable")))
	assert.Equal(t, "SOURCE", ok(t, r.job("cd alice; exec 5<f; echo SOURCE 1<>f; cat <&5", "--writable")))
	assert.Equal(t, "SOURCE", ok(t, r.job(": >>alice/f; "+mapAfter("f", "echo SOURCE 1<>f", shared), "--writable")))

	job := r.startToGate(t, mapAfter("f", "echo SOURCE 1<>f; GATE", shared), "--writable", "--pin=p")
	r.restart(t, func() {})
	for _, flag := range []string{"--writable", "--writable=" + emptyDir(t, alice)} {
		assert.Equal(t, "source", ok(t, r.job(mapAfter("f", "true", shared), flag, "--pin=p")))
	}
	ok(t, r.farsnap(alice, "run", "--at", r.at, "--pin=p", "cat", r.at+"/alice/f"))
	r.openGate(t)
	assert.NotZero(t, job.wait(t))
	assert.Contains(t, job.output.String(), "would give old bytes")
}
