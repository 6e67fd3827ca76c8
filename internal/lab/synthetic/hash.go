package synthetic

import "math/bits"

const golden = 0x9e3779b97f4a7c15

// hash derives an independent random value from a key and a number.
func hash[N int | int64 | uint64](key uint64, n N) uint64 {
	x := key + (uint64(n)+1)*golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// fraction turns a hash into a number in [0, 1).
func fraction(h uint64) float64 { return float64(h>>11) / (1 << 53) }

// pick turns a hash into one of the choices.
func pick[T any](h uint64, choices []T) T { return choices[(h&0xffff)*uint64(len(choices))>>16] }

// shuffle is a random permutation of [0, n) that takes no memory: a Feistel
// network on the next even power of two, repeated until the result is in range.
type shuffle struct {
	key  uint64
	n    int64
	half int
}

const shuffleRounds = 4

func newShuffle(key uint64, n int64) shuffle {
	return shuffle{key: key, n: n, half: (bits.Len64(uint64(n-1)) + 1) / 2}
}

func (s shuffle) round(i int, x int64) int64 {
	h := (uint64(x)<<2 | uint64(i) ^ s.key) * golden
	return int64((h ^ h>>32) * golden >> (64 - s.half))
}

func (s shuffle) forward(x int64) int64 {
	for {
		left, right := x>>s.half, x&(1<<s.half-1)
		for i := range shuffleRounds {
			left, right = right, left^s.round(i, right)
		}
		if x = left<<s.half | right; x < s.n {
			return x
		}
	}
}

func (s shuffle) back(x int64) int64 {
	for {
		left, right := x>>s.half, x&(1<<s.half-1)
		for i := shuffleRounds - 1; i >= 0; i-- {
			left, right = right^s.round(i, left), left
		}
		if x = left<<s.half | right; x < s.n {
			return x
		}
	}
}

// curve is a distribution, given as the values at rising quantiles from 0 to 1
// and straight between them. Unlike math.Pow and math.Exp it gives the same
// bits on every processor, which a source and its checkers must agree on.
type curve []struct{ quantile, value float64 }

func (c curve) at(quantile float64) int64 {
	i := 1
	for c[i].quantile < quantile {
		i++
	}
	low, high := c[i-1], c[i]
	return int64(low.value) + int64((high.value-low.value)*(quantile-low.quantile)/(high.quantile-low.quantile))
}

func (c curve) mean() (sum float64) {
	for i := 1; i < len(c); i++ {
		sum += (c[i].quantile - c[i-1].quantile) * (c[i].value + c[i-1].value) / 2
	}
	return sum
}
