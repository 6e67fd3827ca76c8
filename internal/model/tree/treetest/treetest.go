// Package treetest gives tests a short notation for snapshots.
package treetest

import (
	"strconv"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Snapshot reads a name such as "3". "3'" is another snapshot with the same
// number, and "" is the empty tree.
func Snapshot(name string) tree.Snapshot {
	if name == "" {
		return tree.Snapshot{}
	}
	number, err := strconv.ParseUint(strings.TrimRight(name, "'"), 10, 64)
	if err != nil {
		panic(err)
	}
	return tree.Snapshot{Number: number, UUID: uuid.NewSHA1(uuid.Nil, []byte(name))}
}

// History reads names with spaces between them.
func History(names string) (h tree.History) {
	for name := range strings.FieldsSeq(names) {
		h = append(h, Snapshot(name))
	}
	return h
}
