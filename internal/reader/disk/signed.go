package disk

import (
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

// A block that this worker keeps for others has a store's proof with it. That covers the frame, so
// such a block is never written again unpacked.

// Wants notes that a job lacks a block with its proof, and reports whether there is room for that.
func (c *Cache) Wants(job evict.Job, id block.ID) bool {
	n, size := c.nameOf(id), int64(pagesFor(id.Len())*pageSize)
	f, full := c.folderFor(n, size)
	return f != nil && f.admits(job, n, size, full)
}

// PutSigned is Put for a block that the cache wants, with a checked proof of up to block.MaxProofSize.
func (c *Cache) PutSigned(job evict.Job, frame block.Frame, proof []byte) {
	w := c.newWrite(job, frame)
	w.trailer, w.form = block.AppendProof(nil, proof), w.form|signed
	if f, _ := c.folderFor(w.name, w.size()); f != nil {
		f.drive.awaitRoom()
		f.enqueue(w)
	}
}

// GetSigned returns the blocks that it has with proofs, each as block.AppendSigned writes it, and the others.
func (c *Cache) GetSigned(job evict.Job, ids []block.ID, buffers mem.BufferPool) (found mem.BufferSlice, lacking []block.ID) {
	var fetches []*fetch
	for _, id := range ids {
		n := c.nameOf(id)
		var f *fetch
		if r, listed := c.find(n); listed && r.is(signed) {
			f = startFetch(job, id, n, r, 0, r.pages()*payloadSize)
		}
		if f != nil {
			fetches = append(fetches, f)
		} else {
			lacking = append(lacking, id)
		}
	}
	for _, f := range fetches {
		if buffer := f.signed(buffers); buffer != nil {
			found = append(found, buffer)
			f.segment.folder.policy.Hit(f.segment.unit, job, int64(f.count*pageSize))
		} else {
			lacking = append(lacking, f.id)
		}
		f.release()
	}
	return found, lacking
}

// signed returns nil if the fetch has failed. Plain contents make the same frame again.
func (f *fetch) signed(buffers mem.BufferPool) mem.Buffer {
	pages := f.checked(0, f.count*payloadSize)
	if pages == nil {
		return nil
	}
	buffer := buffers.Get(block.HeaderSize + f.count*payloadSize)
	if f.is(packed) {
		copyPayload((*buffer)[:f.count*payloadSize], pages, 0)
	} else {
		payload := (*buffer)[block.HeaderSize:]
		copyPayload(payload, pages, 0)
		block.Seal((*buffer)[:0], f.id, payload[:f.id.Len()], block.Plain)
	}
	_, _, padding, err := block.ParseSigned(*buffer)
	if err != nil {
		return nil
	}
	*buffer = (*buffer)[:len(*buffer)-len(padding)]
	return mem.NewBuffer(buffer, buffers)
}
