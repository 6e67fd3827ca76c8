package omission

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/command"
	"farsnap/internal/source/driver/command/commandtest"
	"farsnap/internal/source/driver/history"
	"farsnap/internal/source/publish"
)

type doubter struct{ doubts driver.Doubts }

func (*doubter) Suspect(uuid.UUID)       {}
func (d *doubter) Doubts() driver.Doubts { return d.doubts }

// The program leaves out a part of every other list. Each wrong name must be told, and the next snapshot must be right without a scan.
func TestRandomOmissionsAreToldAndMended(t *testing.T) {
	ctx, fs, state := t.Context(), btrfstest.New(t, 2<<30), t.TempDir()
	folder, filter, work := fs.Mount+"/holds", filepath.Join(state, "filter"), fs.Subvolume+"/above/work"
	require.NoError(t, os.Mkdir(folder, 0o700))
	require.NoError(t, os.MkdirAll(work, 0o755))
	answer := fmt.Sprintf(`"$@" | grep -z inode | sed -zf %s >%[1]s.out; cat %[1]s.out; printf 'end %%d\0' "$(grep -zc . %[1]s.out)"`, filter)
	program := []string{"bash", "-c", commandtest.Script("changes", answer), "-", "../../../deploy/command/btrfs-snapshots", fs.Subvolume, folder}
	d, err := command.Open(config.Command{Program: program, Tree: fs.Subvolume}, state, "test", driver.FolderIn(state, "", ""))
	require.NoError(t, err)
	c, err := catalog.Open(filepath.Join(state, "catalog"), catalog.Options{})
	require.NoError(t, err)
	defer c.Close()
	publisher, audits := publish.New(&config.Source{Dir: state}, d, c), &doubter{}
	d.UseCatalog(publisher.Listing)
	d.UseAudit(audits)

	const seed = 1
	mutator, random, sums, findings := history.NewMutator(work, seed), rand.New(rand.NewPCG(seed, 0)), map[tree.Stub]uint64{}, 0
	for number := uint64(1); number <= 9; number++ {
		lies, drop := number%2 == 0, ""
		if number == 2 {
			drop = "d"
		} else if lies {
			drop = fmt.Sprintf("%d~%dd", 1+random.IntN(2), 1+random.IntN(3))
		}
		require.NoError(t, os.WriteFile(filter, []byte(drop), 0o600))
		_, err := mutator.Mutate(60)
		require.NoError(t, err)
		taken, err := d.Take(ctx)
		require.NoError(t, err)
		next := publish.Next{Snapshot: tree.Snapshot{Number: number, UUID: taken.UUID, Taken: taken.Taken}}
		if number == 1 {
			require.NoError(t, publisher.Scan(ctx, next))
		} else {
			require.NoError(t, publisher.Diff(ctx, c.Newest(), next))
		}
		listing, err := c.At(c.Newest().Version())
		require.NoError(t, err)
		defer listing.Close()
		finding := Finding{Listing: listing}
		difference, err := publisher.Compare(ctx, c.Newest(), func(int64, int64) {}, finding.Add)
		require.NoError(t, err)
		require.True(t, lies || difference == "", difference)
		audits.doubts = finding.Doubts()
		verdicts, _, err := finding.Trace(ctx, c, d, c.Snapshots(), 1)
		require.NoError(t, err)
		told := map[string]bool{}
		for _, verdict := range verdicts {
			require.True(t, verdict.Last%2 == 0 || verdict.IsEmpty(), "a right snapshot was blamed: %v", verdict)
		}
		for _, n := range verdicts[len(verdicts)-1].Names {
			told[string(n.Path)] = true
		}
		findings += len(told)

		truth, err := history.Walk(filepath.Join(d.PathOf(taken.UUID), "above/work"))
		require.NoError(t, err)
		for name, n := range truth {
			name = filepath.Join("above/work", name)
			refused := false
			for above := name; above != "."; above = filepath.Dir(above) {
				refused = refused || told[above]
			}
			if refused {
				continue
			}
			e, err := listing.Resolve(name)
			require.NoError(t, err, name)
			if sum, known := sums[e.Stub()]; e.IsRegular() {
				require.True(t, !known || sum == n.Sum, "%q has a stale stub in snapshot %d", name, number)
				sums[e.Stub()] = n.Sum
			}
		}
	}
	require.NotZero(t, findings)
}
