package agent_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab/labtest"
)

const describeTree = `find . -type d -printf '%p %m\n' -o -printf '%p %y %m %n %l\n' -type f -exec cksum {} + | sort;`

// randomWrites returns a script, many of whose commands fail. Its few names are in turn files, directories and links.
func randomWrites(random *rand.Rand, commands int) string {
	kinds := []string{
		"mkdir -p A", "mkdir -p A", "echo N >A", "echo N >>A", "echo N >>A", "rm A", "rm -r A", "rm -r A; mkdir A", "rm -r A; echo N >A",
		"[ -f A ] && mv -fT A B", "[ ! -e B -a ! -L B ] && case B in A/*) ;; *) mv -T A B;; esac", "mv -T A moved; mv -T B A; mv -T moved B; rm -rf moved",
		"[ ! -L A ] && ln -fT A B", "echo N >A && ln -fT A B", "ln -sT /nowhere/N A", "truncate -s N A", "echo N | dd of=A bs=1 seek=N conv=notrunc",
		"fallocate -p -o 4096 -l N A", "chmod 750 A",
	}
	name := func() (name string) {
		for range 1 + random.IntN(2) + random.IntN(4)/3 {
			name = path.Join(name, []string{"f", "old", "a", "a.b"}[random.IntN(4)])
		}
		return name
	}
	var script strings.Builder
	for range commands {
		fill := strings.NewReplacer("A", name(), "B", name(), "N", fmt.Sprint(1+random.IntN(200_000)))
		fmt.Fprintf(&script, "{ %s; } 2>/dev/null || true\n", fill.Replace(kinds[random.IntN(len(kinds))]))
	}
	return script.String()
}

func TestAKeptDirectoryIsLikeAPlainOne(t *testing.T) {
	testenv.NeedPrograms(t, "fallocate")
	const seeds, jobs = 3, 8
	r := newWritableRig(t)
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, plain, keep := rand.New(rand.NewPCG(seed, 0)), labtest.Dir(t)+"/plain", "--writable="+emptyDir(t, alice)
			ok(t, exec.Command("cp", "-a", r.source, plain))
			for range jobs {
				script := "cd alice;" + describeTree + randomWrites(random, 1+random.IntN(60)) + describeTree
				require.Equal(t, ok(t, as(alice, exec.Command("env", "-C", plain, "sh", "-ec", script))), ok(t, r.job(script, keep)), script)
			}
			require.NoError(t, os.RemoveAll(plain))
		})
	}
}

// Each job is started while the last still runs. That then ends, or is killed, alone or with its agent.
func TestAChainOfJobsIsLikeAPlainDirectory(t *testing.T) {
	testenv.NeedPrograms(t, "fallocate")
	const seeds, jobs = 2, 8
	r := newWritableRig(t)
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, plain, keep := rand.New(rand.NewPCG(seed, 1)), labtest.Dir(t)+"/plain", "--writable="+emptyDir(t, alice)
			ok(t, exec.Command("cp", "-a", r.source, plain))
			endLast := func() {}
			for range jobs {
				script, own := "cd alice; "+describeTree+randomWrites(random, random.IntN(40)), r.apart(t)
				job := start(t, own.job("{ "+script+"} >$HOME/seen; GATE", keep))
				endLast()
				awaitFile(t, own.home+"/waiting")
				want := ok(t, as(alice, exec.Command("env", "-C", plain, "sh", "-ec", script)))
				require.Equal(t, want, ok(t, exec.Command("cat", own.home+"/seen")), script)
				endLast = []func(){
					func() { own.openGate(t); require.Zero(t, job.wait(t), job.output.String()) },
					func() { kill(t, job) },
					func() { r.restart(t, func() { kill(t, job) }) },
				}[random.IntN(3)]
			}
			endLast()
			require.Equal(t, ok(t, as(alice, exec.Command("env", "-C", plain, "sh", "-ec", describeTree))), ok(t, r.job(describeTree, keep)))
		})
	}
}
