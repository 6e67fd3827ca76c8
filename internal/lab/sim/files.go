package sim

import (
	"fmt"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// The jobs' own files lie in dataDir, which is too large to measure, and are numbered after it.
	dataDir tree.Ino = 1 << 62
	// maxCoarse keeps a file that stands for several small, as the policy sees it.
	maxCoarse = 768 << 10
)

var version = tree.Version{Number: 1}

// namespace is the benchmark's shared set. Only programs changes, before a burst starts.
type namespace struct {
	model    synthetic.Tree
	coarse   map[tree.Ino]int64 // how many more of the benchmark's files one stands for
	copies   map[tree.Ino]bool  // the files of all environments but the first
	entries  map[tree.Ino]*tree.Entry
	children map[tree.Ino][]*tree.Entry
	pages    map[tree.PageStart]page
	programs map[int][]*tree.Entry
}

type page struct {
	pack    []byte
	entries int
	next    []tree.PageStart
}

// namespaces spares a process that plays many scenarios much of its time.
var namespaces = map[Scenario]*namespace{}

func namespaceOf(s Scenario) (n *namespace, err error) {
	key := Scenario{Files: s.Files, Seed: s.Seed, Coarse: s.Coarse, Similar: s.Similar}
	if namespaces[key] == nil {
		namespaces[key], err = newNamespace(key)
	}
	return namespaces[key], err
}

func newNamespace(s Scenario) (*namespace, error) {
	model, err := synthetic.New(synthetic.Spec{Files: s.Files, Seed: s.Seed, Similar: s.Similar})
	if err != nil {
		return nil, err
	}
	n := &namespace{
		model: model.At(0), coarse: map[tree.Ino]int64{}, copies: map[tree.Ino]bool{}, programs: map[int][]*tree.Entry{},
		entries: map[tree.Ino]*tree.Entry{}, children: map[tree.Ino][]*tree.Entry{}, pages: map[tree.PageStart]page{},
	}
	err = n.addEnvironment(synthetic.SharedSet, s)
	for i := 2; s.Similar && i <= synthetic.Programs && err == nil; i++ {
		err = n.addEnvironment(fmt.Sprint(synthetic.SharedSet, "-", i), s)
	}
	for _, e := range n.entries {
		if e.IsDir() {
			n.paginate(e.Ino)
		}
	}
	return n, err
}

func (n *namespace) addEnvironment(name string, s Scenario) error {
	top, err := n.model.Lookup(name)
	if err != nil {
		return err
	}
	n.entries[top.Ino] = &top.Entry
	n.entries[dataDir] = &tree.Entry{Link: tree.Link{Parent: tree.Root, Name: "data"}, Attr: tree.Attr{FileID: tree.FileID{Ino: dataDir}, Mode: top.Mode}}
	random := rand.New(rand.NewPCG(s.Seed, 1))
	for _, found := range n.model.Walk(&top) {
		e := found.Entry
		e.Version, e.Holes = version, ""
		if e.IsRegular() && e.Size < maxCoarse {
			times := min(int64(s.Coarse), maxCoarse/max(e.Size, 1))
			if random.Int64N(times) > 0 {
				continue
			}
			e.Size, n.coarse[e.Ino] = e.Size*times, times-1
		}
		n.entries[e.Ino], n.children[e.Parent] = &e, append(n.children[e.Parent], &e)
		n.copies[e.Ino] = name != synthetic.SharedSet
	}
	return nil
}

// crossingLength is what a block takes of the link.
func (n *namespace) crossingLength(id block.ID) int64 {
	if n.copies[id.Stub.Ino] {
		return wireLength(id, storedRatio*differingShare)
	}
	return storedLength(id)
}

func (n *namespace) paginate(dir tree.Ino) {
	left := n.children[dir]
	slices.SortFunc(left, func(a, b *tree.Entry) int { return strings.Compare(a.Name, b.Name) })
	for start, more := (tree.PageStart{Dir: dir}), true; more; {
		var b tree.PageBuilder
		var p page
		for b.Reset(start, tree.WithAttrs); len(left) > 0 && !b.Full(); left = left[1:] {
			b.Add([]byte(left[0].Name), &left[0].Attr)
			if left[0].IsDir() {
				p.next = append(p.next, tree.PageStart{Dir: left[0].Ino})
			}
		}
		this := start
		if more = len(left) > 0; more {
			start = b.Next()
			p.next = append(p.next, start)
		}
		p.entries = b.Len()
		p.pack = tree.Pack(b.Finish(more))
		n.pages[this] = p
	}
}

// program returns the files that a program reads, in its order.
func (n *namespace) program(number int) []*tree.Entry {
	if n.programs[number] == nil {
		for _, read := range n.model.ProgramReads(number) {
			if e := n.entries[read.File.Ino]; e != nil {
				n.programs[number] = append(n.programs[number], e)
			}
		}
	}
	return n.programs[number]
}

// standsFor returns how many of the benchmark's files one stands for.
func (n *namespace) standsFor(file tree.Stub) float64 { return float64(1 + n.coarse[file.Ino]) }

func (n *namespace) measure(dir tree.Ino) *pb.MeasureReply {
	if dir == tree.Root || dir == dataDir {
		return &pb.MeasureReply{TooLarge: true}
	}
	size := &pb.MeasureReply{Files: make([]int64, 64), Bytes: make([]int64, 64)}
	for todo := []tree.Ino{dir}; len(todo) > 0; todo = todo[1:] {
		for _, e := range n.children[todo[0]] {
			size.Entries++
			if e.IsDir() {
				todo = append(todo, e.Ino)
			} else if i := bits.Len64(uint64(e.Size)); e.IsRegular() {
				size.Files[i], size.Bytes[i] = size.Files[i]+1, size.Bytes[i]+e.Size
			}
		}
	}
	return size
}

func (n *namespace) list(r *pb.ListRequest) *pb.ListReply {
	var todo []tree.PageStart
	for _, start := range r.Starts {
		todo = append(todo, tree.PageStart{Dir: tree.Ino(start.Dir), After: string(start.After)})
	}
	reply := &pb.ListReply{}
	for budget := max(int(r.Budget), 1); len(todo) > 0 && budget > 0; todo = todo[1:] {
		if p, found := n.pages[todo[0]]; found {
			reply.Packs, todo, budget = append(reply.Packs, p.pack), append(todo, p.next...), budget-p.entries
		}
	}
	return reply
}

// Stat, Path, List and Close implement plans.Tree.
func (n *namespace) Stat(ino tree.Ino) (tree.Entry, error) {
	if e := n.entries[ino]; e != nil {
		return *e, nil
	}
	return tree.Entry{}, fs.ErrNotExist
}

func (n *namespace) Path(ino tree.Ino) (string, error) { return n.entries[ino].Name, nil }

func (n *namespace) List(dir tree.Ino, after string, fn func([]byte, *tree.Attr) bool) error {
	for _, e := range n.children[dir] {
		if e.Name > after && !fn([]byte(e.Name), &e.Attr) {
			break
		}
	}
	return nil
}

func (*namespace) Close() {}

// ownFile returns the i-th file of a worker's data.
func ownFile(worker, i int, size int64) *tree.Entry {
	ino := dataDir + 1 + tree.Ino(worker)<<24 + tree.Ino(i)
	return &tree.Entry{Link: tree.Link{Parent: dataDir}, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: 0o100644, Size: size, Version: version}}
}

// wireLength returns what a block's frame would weigh, if the shared set compressed by that ratio.
func wireLength(id block.ID, ratio float64) int64 {
	if id.Stub.Ino > dataDir {
		ratio = 1
	}
	return block.HeaderSize + int64(float64(id.Len())*ratio)
}

func storedLength(id block.ID) int64 { return wireLength(id, storedRatio) }

// hole returns the frame that stands for a block.
func hole(id block.ID) block.Frame { return block.Seal(nil, id, nil, block.Plain) }

// zeros is the memory that every hole's contents share. A read into it copies nothing.
var zeros, _ = hole(block.ID{Stub: tree.Stub{Size: block.Size}}).Contents(nil)
