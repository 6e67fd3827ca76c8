package view

import "farsnap/internal/model/tree"

// NoteCramped does what a plan for dir does when the stores have no room for it.
func (v *View) NoteCramped(dir tree.Ino) { v.policies.starting.noteCramped(dir) }

// Yields reports whether look-ahead in dir takes only spare room.
func (v *View) Yields(dir tree.Ino) bool { return v.policies.starting.yields(dir) }

// GuessedBlocks returns how many blocks a wait for a file in dir would bring.
func (v *View) GuessedBlocks(file, dir tree.Ino) int {
	return len(v.policies.nearby.nearest(missedFile{file, dir}))
}
