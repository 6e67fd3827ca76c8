package control

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

func TestFrozen(t *testing.T) {
	t.Parallel()
	const nowhere = "127.0.0.1:0" // A lone node dials nobody, so its disk needs no real address.
	nodeIn := func(t *testing.T, dir string) *testNode {
		n := planCluster(t, 1, time.Hour).nodes[0]
		n.cfg.Node.Dir, n.cfg.Node.Advertise, n.cfg.Node.Catalog.PeerAdvertise = dir, nowhere, nowhere
		n.c.settings.Catalogs = []string{nowhere}
		return n
	}
	store := &pb.Member{Name: "store", Address: nowhere}
	rule := &pb.Rule{Owner: alice, Name: []byte("list\xff"), Gids: []uint32{7}, Paths: pb.PackPaths([]string{"/a", "/b/*"})}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			n := nodeIn(t, dir)
			n.c.start(n)
			n.publish(0, 1)
			_, err := n.tryPin(&pb.PinRequest{Id: "live-id", Name: "live", Subtree: []byte("projects/\xff")})
			require.NoError(t, err)
			n.pin("ended")
			require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "ended", Caller: alice}))
			n.publish(1, 2)
			var moving []*pb.Pin
			require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(n.c.ctx, []*pb.Pin{{Id: "live-id"}}); return err }))
			require.NoError(t, settle(func() error { return n.NoteFirstCopies(n.c.ctx, moving) }))
			require.NoError(t, settle(func() error { return n.AbandonMove(n.c.ctx, moving) }))
			require.NoError(t, n.changeRules(&pb.RuleChange{Put: []*pb.Rule{rule}}))
			require.NoError(t, settle(func() error { return n.Hear(n.c.ctx, 3, nil) }))
			_, err = retry(n.c.ctx, n.as(pki.Store).Enrol, store)
			require.NoError(t, err)
			n.c.eventually(func(t *assert.CollectT) { assert.Len(t, n.Site().GetStores(), 1) })
			n.tell(&pb.DismissRequest{Witnesses: true})
			n.do(func(tx *quorum.Tx) { markUnwitnessed(tx, triedKey+"/live-id") }) // No store takes a record, so the mark stays.
			n.do(func(tx *quorum.Tx) { assert.Positive(t, getInt(tx, "~remembered")) })
			n.stop()
		},
		Read: func(t *testing.T, dir string) error {
			own, err := openSiteCopy(filepath.Join(dir, "control", "site.json"))
			if err != nil {
				return err
			}
			n := nodeIn(t, dir)
			n.c.start(n)
			defer n.stop()
			if !slices.Contains([]string{"1.zip", "2.zip", "3.zip", "4.zip"}, filepath.Base(t.Name())) {
				n.do(func(tx *quorum.Tx) {
					assert.Equal(t, 1, tx.Count(unwitnessedPrefix+triedKey), "the last try still asks for its record")
					assert.Equal(t, thisSpan(tx).Epoch, rememberedFrom(tx), "no witness has yet shown that this start is no restore")
				})
			}
			n.enrolAll(n.c.newStores(2)...)
			_, err = retry(n.c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Witnesses: true}) // The archive has no store's copy.
			require.NoError(t, err)
			state := n.pins()
			require.True(t, snapshot(2).Same(state.Head.Tree()))
			require.Len(t, state.Pins, 1)
			pin := state.Pins[0]
			if !slices.Contains([]string{"1.zip", "2.zip", "3.zip"}, filepath.Base(t.Name())) {
				move := pin.FirstCopies.GetAfter() + 1
				require.True(t, pin.CopiedTo == 2 && move >= pin.Revision && pin.HasAbandoned(move) && pin.NeedsFirstCopy(move), "%v", pin)
				pin.CopiedTo, pin.FirstCopies, pin.Abandoned = 0, nil, nil
			}
			require.True(t, proto.Equal(pin, &pb.Pin{
				Id: "live-id", Name: "live", Snapshot: pb.FromSnapshot(snapshot(1)), Subtree: []byte("projects/\xff"), Owner: alice,
				Hold: 1, CreatedUnix: pin.CreatedUnix, Revision: pin.Revision, Sharing: pin.Sharing, Site: pin.Site, Changed: pin.Changed,
				Unclaimed: true, LapsesInSeconds: pin.LapsesInSeconds,
			}), "%v", pin)
			require.InDelta(t, time.Hour.Seconds(), pin.LapsesInSeconds, 600, "it has its lifetime")
			require.Greater(t, state.Revision, pin.Revision)
			require.Equal(t, "live-id", n.granted(&pb.PinRequest{Name: "live", Claim: "live-id"}).Id)
			n.requireRefused(&pb.PinRequest{Name: "new"}, pb.NamesUnknown)
			n.tell(&pb.DismissRequest{Names: true})
			if siteWide := strings.HasSuffix(t.Name(), "/1.zip"); siteWide { // Bob's job may have begun on it, so he gets neither it nor another tree.
				_, err = n.pinAs(bob, "live", asItIs)
				requireRefusal(t, err, codes.FailedPrecondition, "is now its owner's")
			} else if !strings.HasSuffix(t.Name(), "/2.zip") {
				require.Equal(t, rule.Gids, n.rules().ByKey[rule.Key()].GetGids())
				var packed map[string][]byte
				require.NoError(t, settle(func() (err error) { packed, err = n.RulePaths(n.c.ctx, []string{rule.Key()}); return err }))
				paths, _ := pb.UnpackPaths(packed[rule.Key()])
				require.Equal(t, []string{"/a", "/b/*"}, paths)
			}
			_, err = n.pinAs(bob, "@1001/live", asItIs)
			requireRefusal(t, err, codes.PermissionDenied, "isn't shared")
			_, err = n.tryPin(&pb.PinRequest{Name: "ended"})
			requireRefusal(t, err, codes.FailedPrecondition, "was ended")
			_, err = retry(n.c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Snapshot: 3})
			requireRefusal(t, err, codes.FailedPrecondition, "the source has had snapshot 3")
			agreed, err := retry(n.c.ctx, n.asStore("then").Enrol, &pb.Member{Name: "then", Address: nowhere})
			require.NoError(t, err)
			for _, site := range []*pb.Site{own.site, agreed} {
				require.Equal(t, []string{"a"}, names(site.GetCatalogs()))
				require.True(t, proto.Equal(store, site.Stores[0]))
				require.Equal(t, time.Hour.Milliseconds(), site.PinLifetimeMillis)
			}
			return nil
		},
		Supersede: frozen.StateFile("control/site.json", siteFormat),
	}.Test(t)
}
