package wire

import "github.com/zeebo/blake3"

// A proof lets a frame pass through any worker, however long after its store has evicted it:
//
//	length of the signature (1) | signature | certificate

func frameDigest(frame []byte) [32]byte {
	sum := blake3.Sum256(frame)
	return blake3.Sum256(append([]byte("farsnap frame 1\x00"), sum[:]...))
}

// Prove returns this process's proof of a frame.
func (id *Identity) Prove(frame []byte) ([]byte, error) {
	certificate, signature, err := id.Sign(frameDigest(frame))
	return append(append([]byte{byte(len(signature))}, signature...), certificate...), err
}

// CheckProof checks what Prove returned.
func (v *Verifier) CheckProof(frame, proof []byte) error {
	if len(proof) == 0 || len(proof) <= int(proof[0]) {
		return ErrSignature
	}
	end := 1 + int(proof[0])
	return v.Verify(frameDigest(frame), proof[end:], proof[1:end])
}
