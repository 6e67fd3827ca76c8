package source

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

type witnessDriver struct {
	driver.Driver
	driver.Witness
}

func (witnessDriver) NoteDestinations([]string) error { return nil }

func TestAnUpgradedSiteHearsOfNoNumberThatItWasNeverOffered(t *testing.T) {
	for _, witness := range []bool{false, true} {
		t.Run(fmt.Sprint("witness ", witness), func(t *testing.T) {
			var dir string
			// start returns a run that finds a catalog and a record beside the holds with those numbers.
			start := func(newest, given uint64, site string) *daemon {
				book, err := ledger.Load(dir)
				require.NoError(t, err)
				s := &daemon{cfg: &config.Source{Dir: dir}, backup: catalogcopy.Copy{Shelter: shelterIn{dir: t.TempDir()}}, written: ledger.Writer{Saved: book}, original: ledger.IsOriginal(dir, book), givenBefore: given, history: tree.History{{Number: newest}}}
				if s.ledger = (ledger.Entry{Name: "east", Site: []byte(site)}).Enrol(book); witness {
					s.driver = witnessDriver{}
				}
				s.findUnserved(t.Context())
				return s
			}
			fromRelease := func() {
				dir = t.TempDir()
				require.NoError(t, durable.Save(filepath.Join(dir, ledger.File), ledger.Format, &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"east": {}}}))
			}
			fromRelease()
			start(2, 0, "")
			require.Zero(t, start(3, 3, "").givenToLocked("east"))
			require.Zero(t, start(4, 4, "").givenToLocked("east"))
			require.EqualValues(t, 4, start(4, 4, "").givenToLocked("west"), "the ledger knows nothing of it")

			original := dir
			dir = t.TempDir()
			require.NoError(t, os.CopyFS(dir, os.DirFS(original)))
			require.Equal(t, witness, start(4, 4, "").givenToLocked("east") == 0, "a copy, or a reboot")
			require.EqualValues(t, 4, start(4, 4, "id").givenToLocked("east"), "it has called")

			dir = original
			require.EqualValues(t, 6, start(4, 6, "").givenToLocked("east"), "an old source.dir")
			require.EqualValues(t, 7, start(7, 7, "").givenToLocked("east"), "and its second start")
			fromRelease()
			require.EqualValues(t, 6, start(2, 6, "").givenToLocked("east"), "a backup from before the upgrade")
			require.EqualValues(t, 7, start(7, 7, "").givenToLocked("east"), "and its second start")
		})
	}
}

func TestAShelterTellsARebootInTheUpgradeFromAnOldImage(t *testing.T) {
	dir, shelter := t.TempDir(), shelterIn{dir: t.TempDir()}
	require.NoError(t, durable.Save(filepath.Join(dir, ledger.File), ledger.Format, &pb.SourceLedger{Destinations: map[string]*pb.DestinationLedger{"east": {}, "west": {}}}))
	boot := func(given uint64) *daemon {
		book, err := ledger.Load(dir)
		require.NoError(t, err)
		s := &daemon{cfg: &config.Source{Dir: dir}, backup: catalogcopy.Copy{Shelter: shelter}, ledger: book, written: ledger.Writer{Saved: book}, givenBefore: given, history: tree.History{{Number: 3}}}
		s.findUnserved(t.Context())
		return s
	}
	boot(0)
	s := boot(3)
	require.Zero(t, s.givenToLocked("east"))
	s.noteServed(t.Context(), "east") // The ledger stays as it was, like an image from before.
	s = boot(3)
	require.EqualValues(t, 3, s.givenToLocked("east"))
	require.Zero(t, s.givenToLocked("west"))
	s.noteServed(t.Context(), "west")
	require.NoFileExists(t, filepath.Join(shelter.dir, unservedFile))
}

func TestASourceThatRecallsNoNumberVouchesForNoHeadUntilItHasLooked(t *testing.T) {
	type follower struct {
		driver.Driver
		driver.Reholder
	}
	s := &daemon{driver: follower{}, history: tree.History{{Number: 1}}}
	require.Greater(t, s.givenToLocked("east"), uint64(1))
	s.loop.looked, s.loop.firstFound = true, 1
	require.EqualValues(t, 1, s.givenToLocked("east"))
}
