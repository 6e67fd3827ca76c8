package source

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/publish"
	"farsnap/internal/source/recovery"
	"farsnap/internal/source/retain"
)

func TestFrozen(t *testing.T) {
	snapshot := func(n uint64) tree.Snapshot {
		return tree.Snapshot{Number: n, UUID: uuid.UUID{0: 0xff, 15: byte(n)}, Digest: tree.Digest{Hi: -n, Lo: n}, Taken: time.Unix(int64(n), 1), Entries: 9}
	}
	book := &pb.SourceLedger{Highest: 7, Destinations: map[string]*pb.DestinationLedger{
		"east": {
			Adopted: pb.FromSnapshot(snapshot(4)), Acknowledged: pb.FromSnapshot(snapshot(6)), Offer: pb.FromSnapshot(snapshot(7)),
			Needs: []*pb.Need{{Hold: 5, Pins: []*pb.Claim{{Job: "job", User: "alice", Snapshot: 2}}}},
		},
		"west": {Retired: true},
	}}
	mostFree := map[uuid.UUID]int64{snapshot(5).UUID: 1<<53 + 1}
	// These came with the third sample.
	later, broken := proto.CloneOf(book), snapshot(2).UUID
	later.Broken, later.Destinations["east"].Site = [][]byte{broken[:]}, []byte("the site's id")
	later.Destinations["east"].Needs[0].Uuid = later.Destinations["east"].Adopted.Uuid
	later.Spared = []*pb.Need{{Uuid: broken[:], Pins: book.Destinations["east"].Needs[0].Pins}}
	later.Destinations["west"].Decided = 1800000000
	newest := driver.Snapshot{UUID: snapshot(7).UUID, Age: driver.Age{Time: time.Unix(7, 1).UTC(), FileSystem: "tank", Transaction: 1<<53 + 1, Series: "daily", Rank: "07"}}
	// This came with the fourth.
	ways := tree.Ways{{{Attr: tree.Attr{Mode: 0o40750, UID: 7, GID: 8}}}}
	// These came with the fifth.
	later.Destinations["west"].Unserved = true
	moved := homes{"btrfs", map[uuid.UUID]string{broken: "the directory driver"}} // the seventh
	// These came with the tenth.
	later.Pruned = later.Broken
	resumed := pauseRecord{Decided: 1 << 51}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			s := &daemon{cfg: &config.Source{Dir: dir}, ledger: later, history: tree.History{snapshot(7)}, held: []driver.Snapshot{newest}}
			require.NoError(t, s.guard.Load(dir))
			s.savePublished()
			require.NoError(t, s.recordLocked("east", func(*pb.DestinationLedger) {}))
			require.NoError(t, recovery.NoteAncestors(s.cfg.Dir, tree.History{snapshot(1), snapshot(3)}))
			retain.SaveMostFree(dir, mostFree)
			require.NoError(t, errors.Join(moved.save(dir), savePause(dir, resumed)))
			require.NoError(t, publish.WaysRecord{broken: []byte(ways.Encode()), newest.UUID: {}}.Save(dir))
			require.NoError(t, publish.MarkWaysStale(dir))
			s.backup.Shelter = shelterIn{dir: dir}
			s.keepUnserved(t.Context(), func([]string) []string { return []string{"west"} })
			s.sheltered.number = 7
			require.NoError(t, s.shelterPass(t.Context(), dir))
		},
		Read: func(t *testing.T, dir string) error {
			loaded, err := ledger.Load(dir)
			if err != nil {
				return err
			}
			s, want := &daemon{cfg: &config.Source{Dir: dir}, ledger: &pb.SourceLedger{}}, book
			require.NoError(t, errors.Join(s.guard.Load(dir), s.loadRoll(), s.pause.load(dir)))
			_, earlier := os.Stat(filepath.Join(dir, ".farsnap-ways.stale"))
			fifth := earlier == nil
			if loaded.Identity != "" {
				want, loaded.Identity = proto.CloneOf(later), ""
				want.Destinations["west"].Unserved = fifth
				if tenth := s.pause.recorded; tenth {
					require.Equal(t, resumed, s.pause.record())
				} else {
					want.Pruned = nil
				}
				require.Equal(t, newest.Age, s.guard.Floor(snapshot(7), nil))
			}
			require.True(t, proto.Equal(want, loaded), "%v", loaded)
			require.Equal(t, want.Destinations["east"].Site, s.ledger.Destinations["east"].GetSite(), "the roll")
			require.Equal(t, want.Destinations["west"].Decided, s.ledger.Destinations["west"].GetDecided(), "the roll")
			for n, reclaimed := range []bool{false, true, false, true, false} {
				require.Equal(t, reclaimed, recovery.IsAncestor(s.cfg.Dir, snapshot(uint64(n))), n)
			}
			kept, err := publish.LoadWays(dir)
			require.NoError(t, err)
			if _, absent := os.Stat(filepath.Join(dir, ".farsnap-ways.json")); absent == nil {
				require.Equal(t, ways, tree.DecodeWays(kept[broken]))
				require.Contains(t, kept, newest.UUID)
				require.Empty(t, tree.DecodeWays(kept[newest.UUID]))
			}
			if fifth {
				require.Equal(t, tree.RootOnly, tree.DecodeWays(kept[uuid.Nil]), "the record is stale")
				wiped := &daemon{cfg: &config.Source{Dir: t.TempDir()}, ledger: &pb.SourceLedger{}}
				marker, _, err := ledger.FindGiven(dir)
				require.NoError(t, errors.Join(err, wiped.shelterPass(t.Context(), dir)))
				require.Equal(t, ledger.RollOf(later), wiped.roll)
				if marker != "" { // It came with the eighth sample.
					require.EqualValues(t, 7, wiped.givenBefore)
				}
			}
			if unserved, err := loadUnserved(dir); !errors.Is(err, os.ErrNotExist) { // It came with a later sample.
				require.Equal(t, []string{"west"}, unserved)
			}
			if last, err := loadHomes(dir); !errors.Is(err, os.ErrNotExist) {
				require.Equal(t, moved, last)
			}
			meter, err := retain.LoadMeter(dir)
			if _, absent := os.Stat(filepath.Join(dir, "free.json")); absent == nil { // The first release had none.
				require.Equal(t, mostFree, meter.MostFree)
			}
			return err
		},
		Supersede: frozen.StateFile(ledger.File, ledger.Format),
	}.Test(t)
}

type shelterIn struct {
	driver.Defaults
	dir string
}

func (d shelterIn) Shelter(_ context.Context, _ bool, use func(string) error) error {
	return use(d.dir)
}
