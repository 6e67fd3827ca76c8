package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

func siteOf(epoch, revision int64, stores string) *pb.Site {
	site := &pb.Site{Epoch: epoch, Revision: revision, PinLifetimeMillis: time.Hour.Milliseconds()}
	for _, name := range stores {
		site.Stores = append(site.Stores, &pb.Member{Name: string(name), Address: string(name) + ":7400"})
	}
	return site
}

func TestAStoreIsUnlistedOnlyIfItWasNotRetired(t *testing.T) {
	dir := &config.Node{Dir: t.TempDir()}
	for _, step := range []struct {
		what     string
		site     *pb.Site
		unlisted string
	}{
		{"four stores", siteOf(100, 101, "abcd"), ""},
		{"one is retired", siteOf(100, 102, "abc"), ""},
		{"the catalog nodes are wiped", siteOf(200, 201, ""), "bc"},
		{"two enrol", siteOf(200, 203, "ab"), "c"},
		{"a catalog node lags", siteOf(200, 202, "a"), "cb"},
		{"one of those is retired", siteOf(200, 204, "a"), "c"},
		{"the catalog nodes restart", siteOf(300, 301, "a"), "c"},
		{"the site changes again", siteOf(300, 302, "a"), "c"},
		{"the operator gives it up", &pb.Site{Epoch: 300, Revision: 303, Retired: []string{"c"}}, ""},
	} {
		known, err := loadKnownStores(dir)
		require.NoError(t, err)
		names := ""
		for _, s := range known.update(step.site, "a") {
			names += s.Name
		}
		require.Equal(t, step.unlisted, names, step.what)
		require.NoError(t, known.save())
	}
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			known, err := loadKnownStores(&config.Node{Dir: dir})
			require.NoError(t, err)
			known.update(siteOf(100, 101, "abc"), "a")
			known.update(siteOf(1<<53, 1<<53+1, "ab"), "a")
			require.NoError(t, known.save())
		},
		Read: func(t *testing.T, dir string) error {
			known, err := loadKnownStores(&config.Node{Dir: dir})
			if err == nil {
				require.Equal(t, []knownStore{
					{Name: "c", Address: "c:7400", Epoch: 100, Revision: 101},
					{Name: "b", Address: "b:7400", Epoch: 1 << 53, Revision: 1<<53 + 1},
				}, known.list)
			}
			return err
		},
		Supersede: frozen.StateFile(knownFile, knownFormat),
	}.Test(t)
}

// A store that was down may get its list from a catalog node that was down too, and has no majority.
func TestAStoreWithAnOldListOfStoresTakesNothingForGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, added := r.nodes[0], r.plan()
	old := n.roster.Load()
	added.start()
	r.settle()
	ids := r.ordered(files(50, 100), n)[:1]
	r.doom(ids, driver.ErrGone)

	current := n.roster.Swap(old)
	gone := r.readLater(ids)
	r.eventually("an answer or a report", func() bool {
		return len(gone) > 0 || strings.Contains(fmt.Sprint(n.Report().Problems), errOldList.Error())
	})
	require.Empty(t, gone)
	added.plant(ids) // only now, so that no repair gives n a copy
	n.roster.Store(current)
	assert.Empty(t, <-gone)
}

func TestAStoreThatKnowsOfNoOthersAdvisesNoRetirement(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n := r.plan()
	s, err := open(n.cfg, r.identity(n.cfg), n.fs, r.timing) // One that ran would end the report, since no read waits.
	require.NoError(t, err)
	defer s.Close()
	s.noteDoubt(r.ctx, errSiteUnknown)
	assert.Contains(t, fmt.Sprint(s.Report().Problems), "dismiss --stores")
	assert.NotContains(t, fmt.Sprint(s.Report().Problems), "retire")
}
