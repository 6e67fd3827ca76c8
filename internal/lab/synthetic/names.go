package synthetic

import (
	"path"
	"strconv"
	"strings"
)

var (
	words = strings.Fields(`sample run batch frame scan trace model train eval test raw clean merged final
		align reads tile patch field mesh probe signal spectrum cell tissue embed token shard epoch step layer
		image label mask depth flow grid climate ocean wind proton lattice sweep trial subject session config
		result metric summary index cache table event track cluster sparse dense linear util base core`)
	dataExtensions   = strings.Fields(".json .npy .png .jpg .csv .parquet .h5 .tif .txt .pt .fastq.gz .nc .dat .log")
	sharedExtensions = strings.Fields(".py .py .py .py .cpython-312.pyc .cpython-312.pyc .pyi .h .so .txt")
)

// appendDirName appends a name that is unique in d's area. No file's name is like
// it, since it has no dot.
func (t Tree) appendDirName(b []byte, d dir) []byte {
	if d.n == 0 {
		return append(b, d.name...)
	}
	b = append(append(b, pick(hash(d.key, -d.n), words)...), '_')
	if d.kind == sharedArea {
		b = appendSyllables(b, d.key, d.n)
	} else {
		b = strconv.AppendInt(b, d.n, 10)
	}
	if t.moved(d) {
		b = append(b, "_old"...)
	}
	return b
}

// appendName appends the name in one of a cell's slots, which is unique in the
// area. Of data directories, half number their files, a quarter name them by a
// digest, and a quarter use words.
func (h *home) appendName(b []byte, c *cell, slot int) []byte {
	serial := 2*(c.number-h.firstCell) + int64(slot%2)
	random := hash(c.key, slot%2)
	extension := pick(h.style>>16, dataExtensions)
	switch {
	case h.kind == bigArea:
		return append(b, path.Base([...]string{BigRandom, BigText}[slot])...)
	case h.kind == sharedArea:
		b = appendSyllables(append(append(b, pick(random, words)...), '_'), h.key, serial)
		extension = pick(random>>16, sharedExtensions)
	case h.style>>62 < 2:
		b = appendDigits(append(append(b, pick(h.style, words)...), '_'), uint64(serial), 10, 7)
	case h.style>>62 == 2:
		b = appendDigits(b, random, 16, 11)
		b = appendDigits(b, uint64(serial)*golden+h.style, 16, 5) // unique below 1<<20
	default:
		b = append(append(b, pick(random, words)...), '_')
		b = append(append(b, pick(random>>16, words)...), '-')
		b = strconv.AppendInt(b, serial, 10)
		extension = pick(random>>32, dataExtensions)
	}
	if slot == 2 {
		b = append(b, ".v2"...)
	}
	return append(b, extension...)
}

// appendDigits appends the lowest digits of n.
func appendDigits(b []byte, n, base uint64, digits int) []byte {
	b = append(b, make([]byte, digits)...)
	for i := 1; i <= digits; i++ {
		b[len(b)-i] = "0123456789abcdef"[n%base]
		n /= base
	}
	return b
}

// appendSyllables appends a made-up word that differs for each n.
func appendSyllables(b []byte, key uint64, n int64) []byte {
	for rest := uint64(n) + 64; rest > 0; rest /= 64 {
		key = key*29 + rest%64*37
		b = append(b, "bcdfghklmnprstvz"[key%16], "aeio"[key/16%4])
	}
	return b
}
