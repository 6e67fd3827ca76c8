package catalog

// Clone opens a copy of the catalog in dir, which must not exist. The copy shares its
// tables with the original, so it costs little until that changes.
func (c *Catalog) Clone(dir string) (*Catalog, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	defer c.release()
	if err := db.Flush(); err != nil { // There is no log for the copy to replay.
		return nil, c.check(err)
	}
	if err := db.Checkpoint(c.fs.PathJoin(dir, formatDir)); err != nil {
		return nil, err
	}
	return Open(dir, c.options)
}
