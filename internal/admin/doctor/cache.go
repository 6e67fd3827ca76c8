package doctor

import (
	"path/filepath"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/disk"
)

// diskCache finds no failures, since jobs can do without it.
func (r *Report) diskCache(c config.DiskCache) {
	const check, key = "disk cache", "agent.disk.dirs"
	if len(c.Dirs) == 0 {
		r.ok(check, "off, so each epoch comes from the stores; if data may stay on this machine, list its local disks in %s", key)
	}
	for _, dir := range c.Dirs {
		existing, fs, err := diskOf(dir)
		if err == nil {
			err = unix.Access(existing+"/.", unix.W_OK|unix.X_OK)
		}
		room := config.Size(int64(fs.Bavail)*fs.Frsize) + bytesIn(filepath.Join(dir, disk.Folder))
		switch share := c.Capacity / config.Size(len(c.Dirs)); {
		case err != nil:
			r.add(check, Warning, "run as root, or correct "+key, "%s: %v", existing, err)
		case fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.NFS_SUPER_MAGIC:
			r.add(check, Warning, "list directories on local disks in "+key, "%s is in memory or on NFS", dir)
		case room < max(share, config.MinCapacity):
			r.add(check, Warning, "lower agent.disk.capacity, or add space", "%s has room for only %v of the cache", dir, room)
		default:
			r.ok(check, "%s has room for %v", dir, room)
		}
	}
}
