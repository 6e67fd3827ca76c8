package sim

import (
	"debug/elf"
	"path"
	"syscall"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// madeTree is a namespace that a test lays out itself.
type madeTree struct {
	*namespace
	byPath         map[string]*tree.Entry
	incompressible bool
}

// layOut gives the site another tree, before any view has read.
func (r rig) layOut(build func(madeTree)) {
	t := madeTree{byPath: map[string]*tree.Entry{}, namespace: &namespace{
		entries: map[tree.Ino]*tree.Entry{}, children: map[tree.Ino][]*tree.Entry{}, pages: map[tree.PageStart]page{},
	}}
	t.byPath["."] = t.enter(tree.Link{Parent: tree.Root, Name: "top"}, syscall.S_IFDIR|0o755, 0)
	build(t)
	for _, e := range t.entries {
		if e.IsDir() {
			t.paginate(e.Ino)
		}
	}
	r.wan.mu.Lock()
	defer r.wan.mu.Unlock()
	r.files, r.wan.files = t.namespace, t.namespace
}

// makeCode has files begin as programs and libraries do.
func (r rig) makeCode(files []*tree.Entry) {
	start, isStart := append([]byte(elf.ELFMAG), make([]byte, block.Size)...), map[block.ID]bool{}
	for _, file := range files {
		isStart[block.ID{Stub: file.Stub()}] = true
	}
	r.frame = func(id block.ID) block.Frame {
		if isStart[id] {
			return block.Seal(nil, id, start[:id.Len()], block.Plain)
		}
		return hole(id)
	}
}

// file adds a file, and the directories above it.
func (t madeTree) file(name string, size int64) *tree.Entry {
	return t.add(name, syscall.S_IFREG|0o644, size)
}

func (t madeTree) add(name string, mode uint32, size int64) *tree.Entry {
	if t.byPath[name] == nil {
		dir := t.add(path.Dir(name), syscall.S_IFDIR|0o755, 0)
		t.byPath[name] = t.enter(tree.Link{Parent: dir.Ino, Name: path.Base(name)}, mode, size)
	}
	return t.byPath[name]
}

func (t madeTree) enter(link tree.Link, mode uint32, size int64) *tree.Entry {
	ino := tree.Root + 1 + tree.Ino(len(t.entries))
	if t.incompressible {
		ino += dataDir // See wireLength.
	}
	e := &tree.Entry{Link: link, Attr: tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: mode, Size: size, Version: version}}
	t.entries[ino], t.children[link.Parent] = e, append(t.children[link.Parent], e)
	return e
}
