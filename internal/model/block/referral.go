package block

// ReferralSize is the length of an encoded Referral.
const ReferralSize = IDSize + DigestSize

// Referral is what the source sends in place of a copy's frame.
type Referral struct {
	First  ID     // a block that was sent before, and likely has the same contents
	Digest Digest // of the copy's contents
}

// Append appends the encoding of r.
func (r *Referral) Append(dst []byte) []byte { return append(r.First.Append(dst), r.Digest[:]...) }

// UnpackReferrals decodes referrals that lie end to end.
func UnpackReferrals(packed []byte) (referrals []Referral, _ error) {
	for ; len(packed) > 0; packed = packed[ReferralSize:] {
		first, err := ParseID(packed)
		if err != nil || len(packed) < ReferralSize {
			return nil, ErrDamaged
		}
		referrals = append(referrals, Referral{first, Digest(packed[IDSize:])})
	}
	return referrals, nil
}
