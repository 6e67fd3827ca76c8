package link

const sampleSize, samples = 512, 8

// looksRandom reports whether, in each of a few samples, two bytes are about as
// seldom equal as in noise.
func looksRandom(data []byte) bool {
	if len(data) < sampleSize {
		return false
	}
	const pairsInNoise = sampleSize * (sampleSize - 1) / 2 / 256
	for at := 0; at+sampleSize <= len(data); at += max(sampleSize, len(data)/samples) {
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
