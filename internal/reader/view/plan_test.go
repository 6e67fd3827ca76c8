package view_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

// TestAPlanWaitsForTheLinkOnAnyNode has a job finish earning a plan with hydrated files while the link is cut, so that the plan stays.
func TestAPlanWaitsForTheLinkOnAnyNode(t *testing.T) {
	t.Parallel()
	const files, hydrated, opened, size = 100, 40, 20, 100
	name := func(i int) string { return fmt.Sprintf("file.%dx", i) } // No guess brings a file of another kind.
	r := &rig{t: t, source: t.TempDir()}
	top := r.write("snapshot-1", "beside")
	require.NoError(t, os.Mkdir(filepath.Join(top, "env"), 0o755))
	for i := range files {
		require.NoError(t, os.WriteFile(filepath.Join(top, "env", name(i)), fmt.Appendf(nil, "%*d", size, i), 0o644))
	}
	r.finish(top)
	r.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: r.source + "/snapshot-*"}, Catalogs: 3, Stores: 1, Copies: 1})
	r.site = r.Site()
	var err error
	r.leases, err = lease.NewManager(r.site, "")
	require.NoError(t, err)
	t.Cleanup(r.leases.Close)
	v, err := r.tryOpen(view.NewHost(r.site, 64<<20), lease.Request{Subtree: string(tree.JoinSubtrees("env", "sub/dir"))}, view.Options{LookAhead: true})
	require.NoError(t, err)
	readRange := func(from, to int) {
		for i := from; i < to; i++ {
			got, err := read(t.Context(), v, r.find(v, "env", name(i)))
			require.NoError(t, err)
			require.EqualValues(t, fmt.Sprintf("%*d", size, i), got)
		}
	}
	// awaitPlan returns the node that runs one, or with false waits until none does.
	awaitPlan := func(wanted bool) (node string, plan *pb.PlanReport) {
		require.Eventually(t, func() bool {
			plan = nil
			for _, a := range r.site.Survey(t.Context()).Catalogs {
				for _, p := range a.Report.GetPlans() {
					node, plan = a.Member.Name, p
				}
			}
			return wanted == (plan != nil)
		}, time.Minute, 10*time.Millisecond)
		return node, plan
	}
	beside := r.find(v, "sub", "dir", "file")
	ids := []block.ID{{Stub: beside.Stub()}}
	for i := range hydrated {
		file := r.find(v, "env", name(i))
		ids = append(ids, block.ID{Stub: file.Stub()})
	}
	_, err = v.Warm(t.Context(), ids)
	require.NoError(t, err)
	_, err = read(t.Context(), v, beside)
	require.NoError(t, err)
	readRange(files-1, files)
	_, err = r.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	readRange(0, opened)
	first, plan := awaitPlan(true)
	assert.Equal(t, "env", string(plan.Path), "the view doesn't show all of what lies above")
	require.Eventually(t, func() bool { return v.Stats().Prefetch.Region.FetchedBytes >= (hydrated-opened)*size },
		time.Minute, 10*time.Millisecond, "hydrated files don't wait for the cold ones of their batch")

	require.NoError(t, r.Kill(first))
	second, _ := awaitPlan(true)
	assert.NotEqual(t, first, second)
	_, err = r.Link(t.Context(), lab.LinkHeal)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return v.Stats().Prefetch.Region.FetchedBytes >= (files-opened-1)*size }, time.Minute, 10*time.Millisecond)
	awaitPlan(false)
	readRange(opened, files)
	assert.EqualValues(t, 1, v.Stats().ColdWaits)
}

func TestWhatAPlanHadNoRoomForDoesNotComeInParts(t *testing.T) {
	t.Parallel()
	r := &rig{t: t, source: t.TempDir()}
	top := r.write("snapshot-1", "beside")
	for _, class := range []string{"cats", "dogs"} {
		require.NoError(t, os.MkdirAll(filepath.Join(top, "set", class), 0o755))
		for i := range 10 {
			require.NoError(t, os.WriteFile(filepath.Join(top, "set", class, fmt.Sprint(i, ".jpg")), fmt.Append(nil, class, i), 0o644))
		}
	}
	r.finish(top)
	r.Lab = labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: r.source + "/snapshot-*"}, Catalogs: 1, Stores: 1, Copies: 1})
	r.site = r.Site()
	var err error
	r.leases, err = lease.NewManager(r.site, "")
	require.NoError(t, err)
	t.Cleanup(r.leases.Close)
	v, err := r.tryOpen(view.NewHost(r.site, 64<<20), lease.Request{}, view.Options{LookAhead: true})
	require.NoError(t, err)

	cats, cat := r.find(v, "set", "cats").Ino, r.find(v, "set", "cats", "0.jpg").Ino
	require.NotZero(t, v.GuessedBlocks(cat, cats))
	require.False(t, v.Yields(cats))

	v.NoteCramped(r.find(v, "set").Ino)
	v.NoteCramped(r.find(v, "set", "dogs").Ino)
	assert.Zero(t, v.GuessedBlocks(cat, cats))
	assert.True(t, v.Yields(cats), "a small part needs room too, even at the job's start")
	assert.False(t, v.Yields(r.find(v, "sub").Ino))
}
