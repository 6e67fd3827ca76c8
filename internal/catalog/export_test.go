package catalog

// StoredKeys counts all that Pebble holds.
func (c *Catalog) StoredKeys() (n int) {
	it, _ := c.db.NewIter(nil)
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		n++
	}
	return n
}
