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
	"golang.org/x/sys/unix"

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

// Jobs overlap, and some are killed. A plain directory gets their scripts in the order of their ends. Each has
// a directory of its own, in which the others only open files, and all replace and remove the same few files.
func TestOverlappingJobsAreLikeAPlainDirectory(t *testing.T) {
	testenv.NeedPrograms(t, "fallocate", "mkfs.ext4")
	const seeds, events, lanes = 2, 24, 3
	base := newRig(t, func(top string) {
		for lane := range lanes {
			for _, dir := range []string{"", "/old"} {
				write(t, mkdir(t, fmt.Sprint(top, "/", lane, dir), 0o755, alice)+"/f", 0o644, alice, []byte("source\n"))
			}
			write(t, fmt.Sprint(mkdir(t, top+"/shared", 0o755, alice), "/", lane), 0o644, alice, []byte("source\n"))
		}
	})
	r := writableRig{base, emptyDir(t, alice), emptyDir(t, alice)}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, plain, keep := rand.New(rand.NewPCG(seed, 1)), labtest.Dir(t)+"/plain", "--writable="+emptyDir(t, alice)
			ok(t, exec.Command("cp", "-a", r.source, plain))
			inPlain := func(script string) string {
				return ok(t, as(alice, exec.Command("env", "-C", plain, "sh", "-ec", script)))
			}
			var ends [lanes]func()
			for event := range events + lanes {
				lane := random.IntN(lanes)
				if event >= events {
					lane = event - events
				}
				if end := ends[lane]; end != nil {
					end()
					ends[lane] = nil
				} else if event < events {
					script := fmt.Sprintf("echo %d >shared/%d\n", event, random.IntN(lanes+1))
					if name := fmt.Sprint("shared/", random.IntN(lanes+1)); unix.Access(plain+"/"+name, 0) == nil {
						script += "rm -f " + name + "\n"
					}
					script += fmt.Sprintf("for f in $(find . -type f); do : <>$f; done; cd %d\n%s", lane, randomWrites(random, random.IntN(40)))
					want := inPlain(describeTree)
					job, finish := r.gated(t, "{ "+describeTree+" } >"+r.home+"/seen\n"+script+"GATE", keep)
					require.Equal(t, want, ok(t, exec.Command("cat", r.home+"/seen")), "event %d", event)
					if random.IntN(3) == 0 {
						finish = func() { kill(t, job) }
					}
					ends[lane] = func() { finish(); inPlain(script) }
				}
			}
			require.Equal(t, inPlain(describeTree), ok(t, r.job(describeTree, keep)))
		})
	}
}
