package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pb"
)

var someDay = time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)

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
		minute   time.Duration
		unlisted string
	}{
		{"four stores", siteOf(100, 101, "abcd"), 0, ""},
		{"one is retired", siteOf(100, 102, "abc"), 1, ""},
		{"the catalog nodes are wiped", siteOf(200, 201, ""), 2, "bc"},
		{"two enrol", siteOf(200, 203, "ab"), 3, "c"},
		{"a catalog node lags", siteOf(200, 202, "a"), 4, "cb"},
		{"one of those is retired", siteOf(200, 204, "a"), 5, "c"},
		{"the catalog nodes restart", siteOf(300, 301, "a"), 61, "c"},
		{"a pin lifetime has passed", siteOf(300, 302, "a"), 62, ""},
	} {
		known, err := loadKnownStores(dir)
		require.NoError(t, err)
		names := ""
		for _, s := range known.update(step.site, "a", someDay.Add(step.minute*time.Minute)) {
			names += s.Name
		}
		require.Equal(t, step.unlisted, names, step.what)
		known.save()
	}
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			known, err := loadKnownStores(&config.Node{Dir: dir})
			require.NoError(t, err)
			known.update(siteOf(100, 101, "abc"), "a", someDay)
			known.update(siteOf(1<<53, 1<<53+1, "ab"), "a", someDay)
			known.save()
		},
		Read: func(t *testing.T, dir string) error {
			known, err := loadKnownStores(&config.Node{Dir: dir})
			if err == nil {
				require.Equal(t, []knownStore{
					{Name: "c", Address: "c:7400", Epoch: 100, Revision: 101, Until: someDay.Add(time.Hour)},
					{Name: "b", Address: "b:7400", Epoch: 1 << 53, Revision: 1<<53 + 1},
				}, known.list)
			}
			return err
		},
		Supersede: frozen.StateFile(knownFile, knownFormat),
	}.Test(t)
}
