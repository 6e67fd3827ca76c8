package btrfs

const (
	// A chunk of data takes a tenth of a device, up to largestStripe.
	largestStripe = 1 << 30
	// btrfs keeps small, medium and large extents in separate chunks. So new files of the source's may
	// take two, and the site's files and the metadata must each still get one.
	spareChunks = 4
)

// deviceInfo is struct btrfs_ioctl_dev_info_args.
type deviceInfo struct {
	id              uint64
	_               [16]byte
	allocated, size uint64
	_               [4056]byte
}

// Cramped implements driver.Sheltering. Once all is allocated to chunks, metadata can't grow, and
// every write may fail however much those have free.
func (d *Driver) Cramped() bool {
	filesystem, err := filesystemOf(d.dir())
	var unallocated, chunk uint64
	for id := uint64(1); err == nil && id <= filesystem.lastDevice; id++ {
		if device := (deviceInfo{id: id}); ioctl(d.dir(), iocDevInfo, &device) == nil { // Removed devices leave gaps.
			unallocated += device.size - min(device.allocated, device.size)
			chunk += min(device.size/10, largestStripe)
		}
	}
	return unallocated < spareChunks*chunk
}
