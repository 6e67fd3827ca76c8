package warm_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/warm"
)

// These views are not the one of runner's subtree, as all others are.
const wholeTree, ofAnotherPin = "whole", "refused"

// runner starts a site, and returns a function that runs a verb there for a user who owns nothing.
// The files' sizes are powers of ten, so a sum says which were counted.
func runner(t *testing.T, subtree string) func(pb.WarmVerb, ...*pb.WarmTarget) (warm.Report, error) {
	source := t.TempDir()
	top := filepath.Join(source, "snapshot-1")
	for _, dir := range []string{"", "data", "data/deep", "links", "sets", "sets/own", "far"} {
		require.NoError(t, os.Mkdir(filepath.Join(top, dir), 0o755))
	}
	for name, size := range map[string]int{"data/a.tar": 1, "data/deep/b.tar": 10, "data/c.txt": 100, "other": 1000, "data/secret": 10_000, "sets/own/empty": 0} {
		require.NoError(t, os.WriteFile(filepath.Join(top, name), make([]byte, size), 0o644))
	}
	require.NoError(t, os.Chmod(filepath.Join(top, "data/secret"), 0o600))
	for name, target := range map[string]string{
		"links/relative": "../data/a.tar", "links/absolute": "/tank/other", "data/out": "../other",
		"sets/linked": "../data", "sets/own/up": "/tank/sets", "far/top": "..", "far/deep": "../data/deep", "far/out": "/elsewhere", "far/gone.tar": "gone",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(top, name)))
	}
	require.NoError(t, lab.FinishCopy(top))

	site := labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: source + "/snapshot-*"}, Catalogs: 1, Stores: 1, Copies: 1}).Site()
	leases, err := lease.NewManager(site, "")
	require.NoError(t, err)
	t.Cleanup(leases.Close)
	open := func(subtree string) *view.View {
		pin, err := leases.Acquire(t.Context(), lease.Request{Subtree: subtree, Owner: lease.OwnerOf(uint32(os.Getuid()))})
		require.NoError(t, err)
		v, err := view.NewHost(site, 16<<20).Open(t.Context(), pin, view.Options{})
		require.NoError(t, err)
		t.Cleanup(v.Close)
		return v
	}
	v, whole := open(subtree), open("")

	return func(verb pb.WarmVerb, targets ...*pb.WarmTarget) (warm.Report, error) {
		parts := slices.Collect(slices.Chunk(targets, 1000))
		parts = slices.Concat(parts, [][]*pb.WarmTarget{nil}, parts, [][]*pb.WarmTarget{nil})
		task := warm.Task{
			Site: site, Verb: verb, SourcePath: "/tank", Progress: func(warm.Report) {},
			Open: func(_ context.Context, id string) (*view.View, error) {
				switch id {
				case wholeTree:
					return whole, nil
				case ofAnotherPin:
					return nil, os.ErrPermission
				}
				return v, nil
			},
			May: func(file *tree.Attr, bit access.Bit) bool { return file.Mode&uint32(bit) != 0 },
			Next: func() (part []*pb.WarmTarget, err error) {
				if part, parts = parts[0], parts[1:]; part == nil {
					return nil, io.EOF
				}
				return part, nil
			},
		}
		return task.Run(t.Context())
	}
}

func argument(path string) *pb.WarmTarget { return &pb.WarmTarget{Path: []byte(path)} }

func TestTheVerbs(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	must := func(verb pb.WarmVerb, targets ...*pb.WarmTarget) warm.Report {
		report, err := run(verb, targets...)
		require.NoError(t, err)
		return report
	}
	const estimate, hydrate, evict = pb.WarmVerb_WARM_VERB_ESTIMATE, pb.WarmVerb_WARM_VERB_WARM, pb.WarmVerb_WARM_VERB_EVICT

	for path, bytes := range map[string]int64{"data": 111, "/tank/data/deep": 10, "data/**/*.tar": 11, "links": 1001, "data/**": 1111} {
		assert.Equal(t, bytes, must(estimate, argument(path)).Bytes, path)
	}
	report := must(estimate, argument("data"), argument("data/a.tar"))
	assert.EqualValues(t, 3, report.Files, "a file that is named twice counts once")
	assert.EqualValues(t, 1, report.Denied)
	assert.EqualValues(t, 1, report.UnfollowedLinks)

	_, err := run(hydrate, append(slices.Repeat([]*pb.WarmTarget{argument("other")}, 20_000), argument("missing"))...)
	require.ErrorContains(t, err, `"missing"`)
	assert.EqualValues(t, 1111, must(estimate, argument("/")).MissingBytes, "a bad argument stops all, and an estimate fetches nothing")

	report = must(hydrate, &pb.WarmTarget{Path: []byte("missing"), Line: 1}, &pb.WarmTarget{Path: []byte("data"), Line: 2})
	assert.EqualValues(t, 1, report.BadLines)
	assert.EqualValues(t, 1000, must(estimate, argument("/")).MissingBytes, "a bad line of a list stops no other")

	assert.EqualValues(t, 10, must(evict, argument("data/deep")).EvictedBytes)
	assert.EqualValues(t, 1010, must(estimate, argument("/")).MissingBytes)
}

func TestGlobsGoThroughALinkAndBracesMayHaveSlashes(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	for path, want := range map[string]struct{ bytes, unfollowed int64 }{
		"sets/**/*.tar": {1, 2}, "far/**/*.tar": {10, 3}, "data/{.,nope}/*.tar": {1, 0}, "data/{nope,**}/*.tar": {11, 0}, `{d\ata/a.tar,other}`: {1001, 0},
		"{data/deep,other}": {1010, 0}, "da{ta/{a,deep/*},y/x}.tar": {11, 0}, "{data/deep,data}/*.tar": {11, 0}, "{other/,data/c.txt}": {100, 0},
	} {
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, argument(path))
		assert.NoError(t, err, path)
		assert.Equal(t, []int64{want.bytes, want.unfollowed}, []int64{report.Bytes, report.UnfollowedLinks}, path)
	}
	for path, message := range map[string]string{"{data/deep": "has no", "[{/]": "has no", "{data,}/": "no name", "*/{,deep}/x": "no name", "{/tank/other,data/deep}": "slash", strings.Repeat("{data/..,links/..}/", 40): "choices"} {
		_, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, argument(path))
		assert.ErrorContains(t, err, message, path)
	}
}

func TestWhatLiesAboveASubtreeIsNotTakenForItsTop(t *testing.T) {
	t.Parallel()
	run := runner(t, "sets/own")
	_, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, argument("sets/own/up/empty"))
	assert.ErrorContains(t, err, "isn't in this view")

	report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "job", Path: []byte("/sets")})
	assert.NoError(t, err)
	assert.EqualValues(t, 1, report.Files)
	_, err = run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "job", Path: []byte("/empty")})
	assert.ErrorContains(t, err, "shows only")
}

func TestAPathMayHaveEightKiB(t *testing.T) {
	report, err := runner(t, "")(pb.WarmVerb_WARM_VERB_ESTIMATE, argument(strings.Repeat("./", 4090)+"other"))
	require.NoError(t, err)
	assert.EqualValues(t, 1000, report.Bytes)
}

func TestALineThatNamesAnotherFileFromTheTopIsRefused(t *testing.T) {
	run := runner(t, "")
	for fromTop, bad := range map[string]bool{"other": false, "absent": false, "data/c.txt": true} {
		report, _ := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "mount", Path: []byte("other"), FromTop: []byte(fromTop), Line: 1})
		assert.Equal(t, bad, report.BadLines > 0, fromTop)
	}
}

func TestEveryWayIntoAnInnerViewMeansItsFiles(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	inner := []*pb.InnerView{
		{At: []byte("data/deep"), View: "inner", Inner: []*pb.InnerView{{At: []byte("data"), View: "third", Root: []byte("sets/own")}}},
		{At: []byte("only/in/a/layer"), View: "inner"},
	}
	for path, bytes := range map[string]int64{
		"far/deep/other": 1000, "links/../data/deep/other": 1000, "data/*/other": 1000, "data/**/other": 1000,
		"data": 1101, "far/deep/data": 0, "far/deep/../c.txt": 100,
		"far/deep/sets/own/up/../data/c.txt": 100, // An absolute link leads back to the outer view.
	} {
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "outer", Path: []byte(path), Inner: inner})
		require.NoError(t, err, path)
		assert.Equal(t, bytes, report.Bytes, path)
	}
}

func TestAViewOnADirectoryOfTheJobsOwnIsWalked(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	inner := []*pb.InnerView{
		{At: []byte("sets/own/made/too"), View: "inner", Root: []byte("data/deep")},
		{At: []byte("other"), View: "inner", Root: []byte("data")}, // in place of a file
	}
	for path, bytes := range map[string]int64{
		"sets": 10, "sets/own": 10, "sets/own/*/*/b.*": 10, "sets/own/**/b.tar": 10, "sets/own/made/../../../data/c.txt": 100,
		"oth*": 111, "data/out/c.txt": 100,
	} {
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "outer", Path: []byte(path), Inner: inner})
		assert.NoError(t, err, path)
		assert.Equal(t, bytes, report.Bytes, path)
	}
	_, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "outer", Path: []byte("sets/own/made/absent"), Inner: inner})
	assert.ErrorContains(t, err, "has no")
}

func TestALinkLeadsOutOfAnInnerView(t *testing.T) {
	t.Parallel()
	run := runner(t, "links")
	estimate := func(outer, path string) (warm.Report, error) {
		around := &pb.OuterView{View: outer, Inner: []*pb.InnerView{{At: []byte("links"), View: "inner"}}, Point: []byte("/tank/links"), OwnPoint: []byte("/tank")}
		return run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "inner", Path: []byte(path), Outer: around})
	}
	for path, bytes := range map[string]int64{"relative": 1, "absolute": 1000, "*": 1001, "": 1001, "../links/../data/c.txt": 100} {
		report, err := estimate(wholeTree, path)
		assert.NoError(t, err, path)
		assert.Equal(t, []int64{bytes, 0}, []int64{report.Bytes, report.UnfollowedLinks}, path)
	}
	for _, path := range []string{"rel*", "abs*"} {
		_, err := estimate(ofAnotherPin, path)
		assert.ErrorContains(t, err, "a link leads out", path)
	}
}

func TestALinkThatStaysInAnInnerViewNeedsNoOuterOne(t *testing.T) {
	t.Parallel()
	run := runner(t, "sets")
	for _, point := range []string{"/tank/sets", "/mnt/sets"} {
		outer := &pb.OuterView{View: ofAnotherPin, Point: []byte(point), OwnPoint: []byte(filepath.Dir(point))}
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "inner", Path: []byte("own/up/own/empty"), Outer: outer})
		assert.NoError(t, err, point)
		assert.EqualValues(t, 1, report.Files, point)
	}
}

func TestALinkLeadsToTheOuterViewOnlyWhereThatIsMounted(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	// The link leads to "other", which the outer view has in two places with other sizes.
	inner := []*pb.InnerView{{At: []byte("other"), View: "third", Root: []byte("data/deep")}, {At: []byte("sets/other"), View: "third", Root: []byte("data")}}
	for point, bytes := range map[string]int64{"/mnt": 1000, "/tank": 111} {
		outer := &pb.OuterView{View: wholeTree, Inner: inner, Point: []byte(point + "/next"), OwnPoint: []byte(point), OwnRoot: []byte("/sets")}
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "inner", Path: []byte("links/absolute"), Outer: outer})
		assert.NoError(t, err, point)
		assert.Equal(t, bytes, report.Bytes, point)
	}
}

func TestManyInnerViewsShareTheirOuterOne(t *testing.T) {
	t.Parallel()
	run := runner(t, "links")
	var inner []*pb.InnerView
	var targets []*pb.WarmTarget
	for i := range 300 {
		inner = append(inner, &pb.InnerView{At: fmt.Appendf(nil, "run-%d", i), View: "inner"})
	}
	for _, in := range inner {
		outer := &pb.OuterView{View: wholeTree, Inner: inner, Point: []byte("/tank/" + string(in.At)), OwnPoint: []byte("/tank")}
		targets = append(targets, &pb.WarmTarget{View: "inner", Path: []byte("relative"), Outer: outer})
	}
	report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, targets...)
	require.NoError(t, err)
	assert.EqualValues(t, 1, report.Bytes)
}

func TestALinkLeadsOutOfABoundDirectory(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	// The view's "sets" is bound in the outer one's "data", where the directory "deep" covers "data/data".
	outer := &pb.OuterView{
		View: wholeTree, Inner: []*pb.InnerView{{At: []byte("data/data"), View: "third", Root: []byte("data/deep")}},
		Dir: []byte("/data"), Point: []byte("/mnt/data/sets"), Root: []byte("/sets"), OwnPoint: []byte("/mnt"),
	}
	for path, bytes := range map[string]int64{
		"sets/linked": 10, "sets/own/../linked": 10, "sets/own/../../c.txt": 100,
		"sets/own/up/linked": 111, // An absolute link has left both mounts.
	} {
		report, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "inner", Path: []byte(path), Outer: outer})
		assert.NoError(t, err, path)
		assert.Equal(t, bytes, report.Bytes, path)
	}
}

func TestADirectoryThatOnlyTheJobHasIsRefused(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	inner := []*pb.InnerView{{At: []byte("sets/own/made/too"), View: "inner", Root: []byte("data/deep")}}
	for path, why := range map[string]string{
		"sets/own/made": "only your job has", "sets/own/made/*": "only your job has", "sets/own/made/**": "only your job has",
		"sets/own/ma*": "nothing that you may see",
	} {
		_, err := run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "outer", Path: []byte(path), Inner: inner})
		assert.ErrorContains(t, err, why, path)
	}
}

func TestALinkToARefusedViewSpoilsOnlyItsLine(t *testing.T) {
	t.Parallel()
	run := runner(t, "links")
	outer := &pb.OuterView{View: ofAnotherPin, Point: []byte("/tank/links"), OwnPoint: []byte("/tank")}
	for _, verb := range []pb.WarmVerb{pb.WarmVerb_WARM_VERB_ESTIMATE, pb.WarmVerb_WARM_VERB_WARM} {
		for _, path := range []string{"relative", "absolute", "."} { // Only the walk of "." meets a link.
			report, err := run(verb,
				&pb.WarmTarget{View: "inner", Path: []byte(path), Line: 1, Outer: outer},
				&pb.WarmTarget{View: wholeTree, Path: []byte("data/c.txt"), Line: 2})
			assert.NoError(t, err, path)
			assert.EqualValues(t, 100, report.Bytes, path)
			if assert.Len(t, report.FirstBadLines, 1, path) {
				assert.Regexp(t, "^line 1 of the list: .* a link leads out", report.FirstBadLines[0])
			}
		}
	}
}

func TestAnAbsoluteLinkLeadsWhereTheMountsSay(t *testing.T) {
	t.Parallel()
	run := runner(t, "")
	estimate := func(path, point string) (warm.Report, error) {
		outer := &pb.OuterView{View: ofAnotherPin, Point: []byte(point), OwnPoint: []byte("/tank")}
		return run(pb.WarmVerb_WARM_VERB_ESTIMATE, &pb.WarmTarget{View: "inner", Path: []byte(path), Outer: outer})
	}
	report, err := estimate("sets/own/up/other", "/tank/sets")
	assert.NoError(t, err, "the link leads to the inner view's mount point, and so to its top")
	assert.EqualValues(t, 1000, report.Bytes)
	_, err = estimate("links/absolute", "/tank/next")
	assert.ErrorContains(t, err, "a link leads out")
}
