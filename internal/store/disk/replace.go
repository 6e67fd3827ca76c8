package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/model/block"
)

// Replace stores a frame in place of one that passes its checksum but has the wrong
// bytes, evacuated or not. It returns once the new one is synced.
func (d *Disk) Replace(frame block.Frame) error {
	if err := d.spoil(frame.ID()); err != nil {
		return err
	}
	written := make(chan error, 1)
	d.Put(frame, 0, Bulk, func(err error) { written <- err })
	err := <-written
	if err != nil {
		d.doubts.Add(1) // An evacuated block may now be missing.
	}
	return err
}

// spoil drops a block and overwrites its header, so that an index rebuilt from the
// segments can't bring it back.
func (d *Disk) spoil(id block.ID) error {
	d.labelMu.Lock() // Eviction neither moves the frame nor deletes its segment meanwhile.
	defer d.labelMu.Unlock()
	at, seg, ok := d.locate(id)
	if !ok {
		return nil
	}
	if err := d.spareEchoesLocked(id); err != nil {
		return err
	}
	d.dropAt(id, at)
	file, err := d.opts.FS.OpenReadWrite(d.path(seg.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, block.HeaderSize), int64(at.offset))
	return errors.Join(err, file.SyncData(), file.Close())
}
