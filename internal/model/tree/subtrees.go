package tree

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// MaxSubtreesBytes bounds a pin's Subtrees.
const MaxSubtreesBytes = 1024

// Subtrees is the directories that a pin shows: their paths from the top of the tree, with a NUL
// between two. It is empty for the whole tree. A pin's are clean, so equal sets are equal strings.
//
// A view of one subtree has that for its top. A view of several has the tree's top, and of
// the rest only the directories that lead to them.
type Subtrees string

// JoinSubtrees takes paths as a user has written them.
func JoinSubtrees(paths ...string) Subtrees { return Subtrees(strings.Join(paths, "\x00")) }

// Paths returns at least one, which is empty for the whole tree.
func (s Subtrees) Paths() []string { return strings.Split(string(s), "\x00") }

// HashSubtree names one of those paths in the stores' labels, so it must never change.
func HashSubtree(path string) uint64 { return xxh3.HashString(path) }

// Several reports whether there is more than one.
func (s Subtrees) Several() bool { return strings.Contains(string(s), "\x00") }

// Clean returns the paths in order, each once, and without needless slashes and dots.
func (s Subtrees) Clean() (Subtrees, error) {
	paths := s.Paths()
	for i, p := range paths {
		if p == "" && s.Several() {
			return "", errors.New("one of the subtrees is empty; check the variable that it comes from")
		} else if slices.Contains(strings.Split(p, "/"), "..") { // After a symbolic link, dropping it would name another directory.
			return "", fmt.Errorf("%.300q is not a subtree; give a path from the top of the tree, without \"..\"", p)
		}
		paths[i] = strings.TrimPrefix(path.Clean("/"+p), "/")
	}
	if slices.Sort(paths); paths[0] == "" {
		return "", nil
	}
	clean := JoinSubtrees(slices.Compact(paths)...)
	switch {
	case len(clean) <= MaxSubtreesBytes:
		return clean, nil
	case clean.Several():
		return "", fmt.Errorf("the subtrees' paths may have %d bytes in all, and these have %d; pin a directory above some of them", MaxSubtreesBytes, len(clean))
	}
	return "", fmt.Errorf("a subtree's path may have %d bytes, and this one has %d; pin a directory above it", MaxSubtreesBytes, len(clean))
}

// Top returns the path of a view's top directory.
func (s Subtrees) Top() string {
	if s.Several() {
		return ""
	}
	return string(s)
}

// Contain reports whether a clean path from the top of the tree is one of the subtrees, or lies in one.
func (s Subtrees) Contain(p string) bool {
	for top := range strings.SplitSeq(string(s), "\x00") {
		if rest, found := strings.CutPrefix(p, top); top == "" || found && (rest == "" || rest[0] == '/') {
			return true
		}
	}
	return false
}

// Quoted is for messages.
func (s Subtrees) Quoted() string {
	paths := s.Paths()
	for i, p := range paths {
		paths[i] = strconv.Quote("/" + p)
	}
	return strings.Join(paths, ",")
}
