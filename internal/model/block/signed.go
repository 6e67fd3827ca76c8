package block

import "encoding/binary"

// MaxProofSize bounds a store's proof of a frame.
const MaxProofSize = 3 << 10

// AppendProof appends a proof, after its length.
func AppendProof(dst, proof []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(proof))), proof...)
}

// ParseProof returns what AppendProof wrote at the start of src, and the bytes after it.
func ParseProof(src []byte) (proof, rest []byte, err error) {
	if len(src) < 2 {
		return nil, nil, ErrDamaged
	}
	n := int(binary.BigEndian.Uint16(src))
	if n > min(len(src)-2, MaxProofSize) {
		return nil, nil, ErrDamaged
	}
	return src[2 : 2+n], src[2+n:], nil
}

// AppendSigned appends a frame with a store's proof of it, as workers pass them on.
func AppendSigned(dst []byte, f Frame, proof []byte) []byte {
	return AppendProof(append(dst, f...), proof)
}

// ParseSigned is Parse for what AppendSigned wrote. The caller still has to check the proof.
func ParseSigned(src []byte) (f Frame, proof, rest []byte, err error) {
	if f, rest, err = Parse(src); err == nil {
		proof, rest, err = ParseProof(rest)
	}
	return f, proof, rest, err
}
