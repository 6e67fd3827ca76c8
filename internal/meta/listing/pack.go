package listing

import (
	"encoding/binary"
	"math/rand/v2"

	"farsnap/internal/model/tree"
)

// A large page is compressed alone, when it is loaded. Small pages wouldn't compress
// alone, so runs of them are compressed together, and the runs are cached too.
const (
	largePage = 2 << 10
	// usualRun and maxRun are in bytes before compression.
	usualRun = 32 << 10
	maxRun   = 128 << 10
)

// keep gives p its contents. All pages that others follow count as large, and so stay in order.
func (p *page) keep(encoded tree.EncodedPage) {
	if p.size = encoded.Size(); p.size >= largePage || p.next != "" {
		p.pack = tree.Pack(encoded)
	} else {
		p.encoded = encoded
	}
}

// endsRun picks pages at random, in proportion to their size. The page itself decides,
// so two replies that have the same stretch of pages cut it alike, wherever they began.
func endsRun(p *page) bool { return int(rand.NewPCG(p.id, 0).Uint64()%usualRun) < p.size }

// pack returns the packs of a reply.
func (s *Service) pack(pages []*page) (packs [][]byte) {
	var run []tree.EncodedPage
	var ids []byte
	size := 0
	endRun := func() {
		pack, _ := s.packs.get(string(ids), func(key string) ([]byte, int, error) {
			pack := tree.Pack(run...)
			return pack, cap(pack) + len(key), nil
		})
		packs, run, ids, size = append(packs, pack), run[:0], ids[:0], 0
	}
	for _, p := range pages {
		if p.pack != nil {
			packs = append(packs, p.pack)
			continue
		}
		run, ids, size = append(run, p.encoded), binary.AppendUvarint(ids, p.id), size+p.size
		if size >= maxRun || endsRun(p) {
			endRun()
		}
	}
	if len(run) > 0 {
		endRun()
	}
	return packs
}
