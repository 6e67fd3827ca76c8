package catalog

import "farsnap/internal/model/tree"

// StoredKeys counts all that Pebble holds.
func (c *Catalog) StoredKeys() (n int) {
	it, _ := c.db.NewIter(nil)
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		n++
	}
	return n
}

// Arriving runs fn as if the newest snapshot's ingest had yet to return.
func (c *Catalog) Arriving(fn func()) {
	newest := c.Newest()
	c.editSnapshots(func(list []tree.Snapshot) []tree.Snapshot { return list[:len(list)-1] })
	fn()
	c.editSnapshots(func(list []tree.Snapshot) []tree.Snapshot { return append(list, newest) })
}

// RotatingOften has Pebble begin a new manifest every few edits.
func (o Options) RotatingOften() Options {
	o.manifestBytes = 1
	return o
}
