package tree

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxPackBytes bounds a pack before compression. One page takes under 4 MiB.
const maxPackBytes = 8 << 20

type packer struct {
	zstd           *zstd.Encoder
	column, packed []byte
}

type unpacker struct {
	zstd    *zstd.Decoder
	columns []byte
	parser  pageParser
}

// The constructors fail only on bad options.
var (
	packers = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(1))
		return &packer{zstd: e}
	}}
	unpackers = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPackBytes))
		return &unpacker{zstd: d}
	}}
)

// Pack compresses pages together, as two zstd frames. The first has the length of all
// their names columns, and those. The second has their rows columns.
func Pack(pages ...EncodedPage) []byte {
	w := packers.Get().(*packer)
	defer packers.Put(w)
	length := 0
	for _, p := range pages {
		length += len(p.names)
	}
	w.column = binary.AppendUvarint(w.column[:0], uint64(length))
	for _, p := range pages {
		w.column = append(w.column, p.names...)
	}
	w.packed = w.zstd.EncodeAll(w.column, w.packed[:0])
	w.column = w.column[:0]
	for _, p := range pages {
		w.column = append(w.column, p.rows...)
	}
	w.packed = w.zstd.EncodeAll(w.column, w.packed)
	return bytes.Clone(w.packed)
}

// Unpack returns the pages of some packs. They share no memory with the packs, or
// with each other.
func Unpack(packs ...[]byte) (pages []*Page, err error) {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	for _, pack := range packs {
		if u.columns, err = u.zstd.DecodeAll(pack, u.columns[:0]); err != nil {
			return nil, ErrMalformed
		}
		if pages, err = u.parser.parse(pages, u.columns); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// parse appends the pages of one pack after decompression.
func (d *pageParser) parse(pages []*Page, columns []byte) ([]*Page, error) {
	d.rows = reader{buf: columns}
	d.names = reader{buf: d.rows.bytes()}
	for {
		p, err := d.next()
		if err != nil {
			return nil, err
		}
		pages = append(pages, p)
		if len(d.names.buf)+len(d.rows.buf) == 0 {
			return pages, nil
		}
	}
}
