package selection

import (
	"iter"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const env, firstDir tree.Ino = 3, 100

type input struct {
	tree.Stub
	Holes tree.Holes
}

func order(files []input) iter.Seq[block.ID] {
	s := New(Fill{Dir: env})
	for _, file := range files {
		a := tree.Attr{FileID: tree.FileID{Ino: file.Ino}, Mode: 0o100644, Size: file.Size, Version: file.Version, Holes: file.Holes}
		s.Add(&tree.Entry{Link: tree.Link{Parent: env}, Attr: a}, false)
	}
	return s.Blocks()
}

func TestAFillBeginsWithFilesLikeThoseReadAndNearThem(t *testing.T) {
	s, ino := New(Fill{Dir: env}), firstDir
	add := func(dir tree.Ino, name string, mode uint32, opened bool) tree.Ino {
		ino++
		s.Add(&tree.Entry{Link: tree.Link{Parent: dir, Name: name}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: mode, Size: 1}}, opened)
		return ino
	}
	const dir, file = 0o40755, 0o100644
	header, far, near := add(env, "z.h", file, false), add(add(env, "other", dir, false), "a.so", file, false), add(env, "b.so.2", file, false)
	add(env, "libz.so.1.3", file, true)
	var got []tree.Ino
	for id := range s.Blocks() {
		got = append(got, id.Stub.Ino)
	}
	assert.Equal(t, []tree.Ino{near, far, header}, got)
}

func TestAFillTakesSmallFilesFirstAndOnlyTheStartOfLargeOnes(t *testing.T) {
	small, middling, large := tree.Stub{Ino: 1, Size: 1000}, tree.Stub{Ino: 9, Size: FileStart + 1}, tree.Stub{Ino: 5, Size: 1 << 30}
	ids := slices.Collect(order([]input{{Stub: large}, {Stub: middling}, {Stub: small}, {Stub: middling}}))
	want := block.Span(block.Span([]block.ID{{Stub: small}}, middling, 0, FileStart), large, 0, FileStart)
	assert.Equal(t, append(want, block.ID{Stub: middling, Index: 4}), ids)
}

func TestAFillLeavesOutHoles(t *testing.T) {
	file := input{Stub: tree.Stub{Ino: 9, Size: WholeBelow}, Holes: tree.HolesAt(tree.Range{Start: block.Size, End: WholeBelow - block.Size})}
	assert.Equal(t, []block.ID{{Stub: file.Stub}, {Stub: file.Stub, Index: WholeBelow/block.Size - 1}}, slices.Collect(order([]input{file})))
}

func TestAFillListsOnlyTheBlocksThatAreTaken(t *testing.T) {
	files := make([]input, 60_000)
	for i := range files {
		files[i].Stub = tree.Stub{Ino: tree.Ino(i), Size: WholeBelow}
	}
	blocks := order(files)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for id := range blocks {
		if id.Stub.Ino == 1000 {
			break
		}
	}
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20))
}

func TestAFillLeavesOutForeignFilesThoughTheJobHasReadNoTwoAlike(t *testing.T) {
	s := New(Fill{Dir: env})
	for i := range tree.Ino(300) {
		e := tree.Entry{Link: tree.Link{Parent: env, Name: "a.jpg"}, Attr: tree.Attr{FileID: tree.FileID{Ino: firstDir + i}, Mode: 0o100644, Size: 512 << 10}}
		if i == 0 {
			e.Name = "train.py"
		}
		s.Add(&e, i == 0)
	}
	assert.Empty(t, slices.Collect(s.Blocks()))
}

// BenchmarkOrderingAnEnvironment is the time from a fill's listing to its first block.
func BenchmarkOrderingAnEnvironment(b *testing.B) {
	for b.Loop() {
		s := New(Fill{Dir: env})
		for i := range tree.Ino(44_000) {
			e := tree.Entry{Link: tree.Link{Parent: firstDir + i/11*11, Name: "a.py"}, Attr: tree.Attr{FileID: tree.FileID{Ino: firstDir + i}, Mode: 0o100644, Size: int64(i * 7919 % 65_521)}}
			if i%11 == 0 {
				e.Parent, e.Mode = env, 0o40755
			}
			s.Add(&e, i == 5)
		}
		s.Blocks()
	}
}
