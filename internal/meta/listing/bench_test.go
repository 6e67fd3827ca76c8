package listing

import (
	"flag"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

var (
	benchFiles = flag.Int64("files", 5_000_000, "files in the synthetic tree")
	benchTree  = flag.String("tree", "/usr", "a real directory for BenchmarkRealNames")
)

// BenchmarkList gives a node's CPU time and bytes for the listings of a burst.
func BenchmarkList(b *testing.B) {
	d, err := synthetic.Open(config.Synthetic{Files: *benchFiles, Seed: 7}, b.TempDir())
	require.NoError(b, err)
	defer d.Close()
	c, err := catalog.Open(b.TempDir(), catalog.Options{CacheSize: 64 << 20})
	require.NoError(b, err)
	defer c.Close()
	taken, err := d.Take(ctx)
	require.NoError(b, err)
	s, err := c.Fold(ctx, tree.Snapshot{Number: 1, UUID: taken.UUID}, catalog.Full, func(emit driver.Emit) error { return d.Scan(ctx, taken.UUID, emit) })
	require.NoError(b, err)

	for _, shape := range []struct {
		name, top string
		detail    tree.Detail
	}{{"names", "projects", tree.NamesOnly}, {"attrs", "projects", tree.WithAttrs}, {"shared", synthetic.SharedSet, tree.WithAttrs}} {
		top, err := d.Model().At(0).Lookup(shape.top)
		require.NoError(b, err)
		warm := New(c, 4<<30, nil)
		requests, entries, pages := requestsFor(b, warm, s, top.Ino, shape.detail)
		for name, service := range map[string]func() *Service{"cached": func() *Service { return warm }, "cold": func() *Service { return New(c, 256<<20, nil) }} {
			b.Run(shape.name+"/"+name, func(b *testing.B) {
				start, sent := cpuNanos(b), 0
				for b.Loop() {
					s := service()
					for _, request := range requests {
						reply, err := s.List(ctx, request)
						require.NoError(b, err)
						message, err := proto.Marshal(reply)
						require.NoError(b, err)
						sent += len(message)
					}
				}
				b.ReportMetric(float64(cpuNanos(b)-start)/float64(b.N*entries), "cpu-ns/entry")
				b.ReportMetric(float64(sent)/float64(b.N*entries), "bytes/entry")
				b.ReportMetric(float64(entries)/float64(pages), "entries/page")
			})
		}
	}
}

// requestsFor returns requests that bring a subtree, and what they bring.
func requestsFor(b *testing.B, service *Service, s tree.Snapshot, top tree.Ino, detail tree.Detail) (requests []*pb.ListRequest, entries, pages int) {
	sent := map[tree.PageStart]bool{}
	for missing := firstPages(top); len(missing) > 0; {
		request := pb.NewListRequest(s.Version(), missing[:min(len(missing), 256)], detail, maxBudget)
		reply, err := service.List(ctx, request)
		var found []tree.PageStart
		for _, p := range unpack(b, reply, err) {
			entries, pages, sent[p.PageStart] = entries+p.Len(), pages+1, true
			if p.More {
				found = append(found, p.Next())
			}
			var a tree.Attr
			for i := range p.Len() {
				if p.Attr(i, &a); a.IsDir() {
					found = append(found, tree.PageStart{Dir: a.Ino})
				}
			}
		}
		requests = append(requests, request)
		missing = slices.DeleteFunc(append(found, missing...), func(start tree.PageStart) bool { return sent[start] })
	}
	return requests, entries, pages
}

// BenchmarkRealNames gives the bytes of a real tree's pages, whose names the synthetic
// ones only imitate.
func BenchmarkRealNames(b *testing.B) {
	dirs := map[string][]tree.Entry{}
	var order []string
	require.NoError(b, filepath.WalkDir(*benchTree, func(path string, e fs.DirEntry, err error) error {
		var st syscall.Stat_t
		if err != nil || syscall.Lstat(path, &st) != nil {
			return nil //nolint:nilerr // Whatever can be read will do.
		}
		if e.IsDir() {
			order = append(order, path)
		}
		dirs[filepath.Dir(path)] = append(dirs[filepath.Dir(path)], tree.Entry{Link: tree.Link{Name: e.Name()}, Attr: tree.Attr{
			FileID: tree.FileID{Ino: tree.Ino(st.Ino)}, Mode: st.Mode, UID: st.Uid, GID: st.Gid, Nlink: 1, Size: st.Size, Blocks: st.Blocks,
			Mtime: tree.Time{Sec: st.Mtim.Sec, Nsec: uint32(st.Mtim.Nsec)}, Ctime: tree.Time{Sec: st.Ctim.Sec, Nsec: uint32(st.Ctim.Nsec)},
		}})
		return nil
	}))
	for name, detail := range map[string]tree.Detail{"names": tree.NamesOnly, "attrs": tree.WithAttrs} {
		b.Run(name, func(b *testing.B) {
			var entries, plain, alone, sent int
			for b.Loop() {
				var pages []*page
				var builder tree.PageBuilder
				for i, dir := range order {
					for run := range slices.Chunk(dirs[dir], tree.PageEntries) {
						builder.Reset(tree.PageStart{Dir: tree.Ino(i)}, detail)
						for _, e := range run {
							builder.Add([]byte(e.Name), &e.Attr)
						}
						p := &page{id: uint64(len(pages))}
						encoded := builder.Finish(false)
						p.keep(encoded)
						pages, entries = append(pages, p), entries+len(run)
						plain, alone = plain+p.size, alone+len(tree.Pack(encoded))
					}
				}
				for _, pack := range New(nil, 0, nil).pack(pages) {
					sent += len(pack)
				}
			}
			b.ReportMetric(float64(entries)/float64(b.N), "entries/op")
			b.ReportMetric(float64(plain)/float64(entries), "plain-bytes/entry")
			b.ReportMetric(float64(alone)/float64(entries), "alone-bytes/entry")
			b.ReportMetric(float64(sent)/float64(entries), "bytes/entry")
		})
	}
}

func cpuNanos(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
