package catalog

import (
	"path"

	"farsnap/internal/model/tree"
)

// Paths names links for a message. It gives the bare name where the catalog lacks the directory.
func (c *Catalog) Paths(snapshot tree.Snapshot, links []tree.Link) (paths []string) {
	reader, err := c.At(snapshot.Version())
	if err == nil {
		defer reader.Close()
	}
	for _, link := range links {
		var dir string
		if err == nil {
			dir, _ = reader.Path(link.Parent)
		}
		paths = append(paths, path.Clean(path.Join(dir, link.Name)))
	}
	return paths
}
