package link

import "encoding/binary"

const sampleSize, samples, pageSize = 512, 8, 4096

// looksRandom reports whether, in each of a few samples, two bytes are about as
// seldom equal as in noise. The samples may all miss a sparse file's holes, so no page may begin with zeros.
func looksRandom(data []byte) bool {
	if len(data) < sampleSize || hasZeroPage(data) {
		return false
	}
	const pairsInNoise = sampleSize * (sampleSize - 1) / 2 / 256
	for at := 0; at+sampleSize <= len(data); at += max(pageSize/2, len(data)/samples) {
		var seen [256]uint16
		pairs := 0
		for _, b := range data[at : at+sampleSize] {
			pairs += int(seen[b])
			seen[b]++
		}
		if pairs > pairsInNoise*5/4 {
			return false
		}
	}
	return true
}

func hasZeroPage(data []byte) bool {
	for at := 0; at+8 <= len(data); at += pageSize {
		if binary.NativeEndian.Uint64(data[at:]) == 0 {
			return true
		}
	}
	return false
}
